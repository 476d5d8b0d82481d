//! Checks the signatures of a stream's items away from the matcher, and hands them to it in order.

use std::future::poll_fn;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::Status;
use veil_api::trading::Rejection;
use veil_market::{OVERLOADED, SentOpen, ToExchange};
use veil_monitor::Stage;

use super::line::{Turn, Waiting};
use super::stream::Stream;
use crate::matcher::{Checked, Chunk, Verdict};

/// An `Open` that waits for credit is looked at this often, to see whether its time is up.
const RECHECK: Duration = Duration::from_millis(10);
/// The sequencers remember a declined ticket, and no note pays for that.
const DECLINE_COST: usize = 10;

/// Returns once the stream's line is closed and empty.
pub async fn check(stream: &Stream, matcher: &mpsc::Sender<Chunk>) -> Result<(), Status> {
    while poll_fn(|context| stream.line.lock().poll_any(context)).await {
        let turn = poll_fn(|context| stream.line.lock().poll_turn(context, Instant::now()));
        let Ok(Turn { items, dropped, signatures, credit }) = timeout(RECHECK, turn).await else {
            continue;
        };
        dropped.into_iter().for_each(|number| stream.reject(number, Rejection::Overloaded));
        let Some(first) = items.first() else { continue };
        let (came, began) = (first.since, Instant::now());
        Stage::Line.record(began - came, items.len());
        let judged = judge(stream, items).await;
        Stage::FirstCheck.record_since(began, signatures);

        let checked_at = Instant::now();
        let mut items = Vec::with_capacity(judged.len());
        for item in judged {
            match item {
                Err(number) => stream.reject(number, Rejection::Unsigned),
                Ok(Checked { number, verdict: Verdict::Declined(..), .. })
                    if stream.client.charge(DECLINE_COST, checked_at).is_err() =>
                {
                    stream.reject(number, Rejection::RateLimited);
                }
                Ok(checked) => items.push(checked),
            }
        }
        let sent = matcher.send(Chunk {
            items,
            outbox: stream.outbox.clone(),
            client: stream.client.clone(),
            quota: stream.quota.clone(),
            credit,
            came,
            checked_at,
        });
        sent.await.map_err(|_| Status::unavailable("this member is stopping"))?;
    }
    Ok(())
}

/// A request that is not signed gives only its number.
async fn judge(stream: &Stream, items: Vec<Waiting>) -> Vec<Result<Checked, u64>> {
    let mut opens = Vec::new();
    let mut requests = Vec::new();
    for item in &items {
        match &item.message {
            ToExchange::Open(SentOpen::Plain(open)) if !item.is_shed => opens.push(open.clone()),
            ToExchange::Request(signed) => requests.push(signed.clone()),
            _ => {}
        }
    }
    let chain = stream.shared.chain;
    let are_signed = stream.check(requests.len(), move || {
        Vec::from_iter(requests.iter().map(|signed| signed.is_signed(&chain)))
    });
    let (verdicts, are_signed) = tokio::join!(stream.check_orders(opens), are_signed);
    let mut verdicts = verdicts.into_iter();
    let mut are_signed = are_signed.into_iter();
    let judge = |item| {
        let Waiting { number, trader, message, is_over_limit, is_shed, is_delegated, .. } = item;
        let special = match &message {
            ToExchange::Request(_) if are_signed.next() != Some(true) => return Err(number),
            ToExchange::Open(open) => {
                let reason = match open {
                    _ if is_shed => Some(OVERLOADED),
                    SentOpen::Plain(_) => verdicts.next().and_then(Result::err),
                    SentOpen::Sealed(sealed) => sealed.check(&chain).err(),
                };
                reason.map(|reason| Verdict::Declined(Box::new(*open.ticket()), reason))
            }
            ToExchange::Set(set) if is_delegated => Some(Verdict::Delegated(*set)),
            _ => None,
        };
        Ok(Checked {
            number,
            trader,
            verdict: special.unwrap_or(Verdict::Sound { message, is_over_limit }),
        })
    };
    items.into_iter().map(judge).collect()
}

//! Gathers a stream's answers and the bulletin's news into messages.

use std::collections::BTreeSet;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tonic::Status;
use veil_api::trading::MESSAGE_BYTES_FULL;
use veil_api::trading::proto::{Item, MemberMessage, Rejected};
use veil_market::{Answer, FromExchange, Pair};
use veil_protocol::Encoded;

use super::ration::{FRESH, Ration};
use super::stream::Stream;
use crate::audience::Outgoing;
use crate::bulletin::Reader;

pub type Messages = mpsc::Sender<Result<MemberMessage, Status>>;

/// Returns once the client has gone.
pub async fn write(stream: &Stream, mut challenge: Bytes, mut reader: Reader, messages: &Messages) {
    let mut bulletin = stream.shared.bulletin.subscribe();
    let mut ration = Ration::new(Instant::now());
    loop {
        let ready = Instant::now();
        let Ok(room) = messages.reserve().await else { return };
        let now = Instant::now();
        let answers = Vec::from(stream.outbox.take(MESSAGE_BYTES_FULL));
        let mut message = gather(&answers);
        message.challenge = std::mem::take(&mut challenge);
        let mut news = {
            let latest = bulletin.borrow_and_update();
            if ration.is_spent(now) && reader.knows_term(&latest) {
                reader.skim(&latest, BTreeSet::from_iter(answers.iter().filter_map(market_of)))
            } else {
                let news = reader.read(&latest);
                message.has_more_prices = reader.lacks_prices(&latest);
                ration.take(news.len(), stream.shared.bulletin.receiver_count(), now);
                news
            }
        };
        let is_rationed = ration.makes_prices_old(stream.shared.bulletin.receiver_count(), now);
        // A client that was not reading has missed the prices that changed again meanwhile.
        news.extend(reader.note_ration(is_rationed || now > ready + FRESH));
        message.news = encode_all(&news).collect();
        if reader.lacks_prices(&bulletin.borrow()) {
            bulletin.mark_changed();
        }
        if message != MemberMessage::default() {
            message.spacing_nanos =
                stream.line.lock().tell_spacing(now.into_std()).as_nanos() as u64;
            room.send(Ok(message));
        }
        drop((answers, news));
        let news_due = now + Ration::pause(stream.shared.bulletin.receiver_count());
        let has_news = async {
            sleep_until(news_due).await;
            let _ = bulletin.changed().await;
        };
        tokio::select! {
            () = stream.outbox.filled.notified() => {}
            () = has_news => {}
            () = messages.closed() => return,
        };
    }
}

fn gather(answers: &[Outgoing]) -> MemberMessage {
    let mut items = Vec::with_capacity(answers.len());
    let mut rejections = Vec::new();
    for answer in answers {
        match answer {
            Outgoing::Item(trader, item) => items.push((*trader, item)),
            Outgoing::Rejected(item, rejection) => rejections.push((*item, rejection)),
        }
    }
    let bodies = encode_all(items.iter().map(|(_, item)| *item));
    let reasons = encode_all(rejections.iter().map(|(_, rejection)| *rejection));
    let rejected = rejections.iter().zip(reasons);
    MemberMessage {
        items: items.iter().zip(bodies).map(|(&(trader, _), body)| Item { trader, body }).collect(),
        rejected: rejected.map(|(&(item, _), rejection)| Rejected { item, rejection }).collect(),
        ..MemberMessage::default()
    }
}

/// That of an order which has opened or ended, or the one whose price was asked for.
fn market_of(outgoing: &Outgoing) -> Option<Pair> {
    let signed = match outgoing {
        Outgoing::Item(_, FromExchange::Answer(signed)) => signed,
        Outgoing::Item(_, FromExchange::Priced(pair)) => return Some(*pair),
        _ => return None,
    };
    let row = match &signed.answer {
        Answer::Open(row) => row,
        Answer::Ended(ended) => ended.row.as_ref()?,
        _ => return None,
    };
    Some(row.ticket.order.market.pair())
}

/// The encodings share one buffer.
fn encode_all<'a, T: Encoded + 'a>(
    values: impl IntoIterator<Item = &'a T>,
) -> impl Iterator<Item = Bytes> {
    let mut buffer = Vec::new();
    let lengths = Vec::from_iter(values.into_iter().map(|value| {
        let start = buffer.len();
        value.encode_onto(&mut buffer);
        buffer.len() - start
    }));
    let mut buffer = Bytes::from(buffer);
    lengths.into_iter().map(move |length| buffer.split_to(length))
}

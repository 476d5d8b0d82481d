//! Freeing what quotes' notes hold beyond their quotes, such as proceeds, once something else needs it.
//!
//! That takes a move, which ends the quote. So it is cancelled, and its rest is put back on a note
//! that just fits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, join_all};
use tokio::time::timeout;
use veil_api::exchange::{BATCH_ITEMS_MAX, Ending, Report};

use super::refilling::GAP_MAX;
use super::{Arrival, News, Quote, Quoter, Requote, Requoted, Shared, StandingQuote};
use crate::wallet::orders::within;
use crate::{Command, Error, Outcome, Wallet};

/// The call that has a name may be waiting for one of the caller's.
const TURN_PATIENCE: Duration = Duration::from_secs(1);

impl Quoter {
    /// Runs the command that `make` gives, which can use all funds that no quote needs.
    pub async fn run<E: From<Error> + Send + 'static>(
        &self,
        make: impl AsyncFnOnce(&mut Wallet) -> Result<Command, E> + Send + 'static,
    ) -> Result<(Command, Outcome), E> {
        self.shared.run(self.arrival(), make).await
    }
}

impl Shared {
    pub(super) async fn run<E: From<Error> + Send + 'static>(
        self: &Arc<Self>,
        arrival: Arrival,
        make: impl AsyncFnOnce(&mut Wallet) -> Result<Command, E> + Send + 'static,
    ) -> Result<(Command, Outcome), E> {
        let first = async move |wallet: &mut Wallet| {
            let command = make(wallet).await?;
            wallet.ask_for_trims();
            Ok::<_, E>((command.clone(), wallet.run(command).await))
        };
        let (command, mut outcome) = self.with_wallet(arrival, first).await??;
        if let Err(Error::InQuotes(names)) = &outcome.result {
            self.trim(names.clone()).await;
            let again = command.clone();
            outcome =
                self.with_wallet(arrival, async move |wallet| wallet.run(again).await).await?;
        }
        self.look_again.notify_one();
        Ok((command, outcome))
    }

    /// It is boxed because a call that sets quotes may trim others.
    pub(super) fn trim(self: &Arc<Self>, names: Vec<String>) -> BoxFuture<'static, ()> {
        let trim = |names: &[String]| tokio::spawn(self.clone().trim_some(names.into()));
        let trims = join_all(names.chunks(BATCH_ITEMS_MAX).map(trim));
        Box::pin(async { drop(trims.await) })
    }

    async fn trim_some(self: Arc<Self>, names: Vec<String>) -> Option<()> {
        let turns = timeout(TURN_PATIENCE, self.take_turns(names.iter())).await.ok()?;
        let (client, arrival) = (self.client().ok()?, self.arrival());
        let take_off = async |name: &String| {
            // One that an earlier cancel has ended reads just like one that this has, and must stay off.
            let id = self.board.lock().unstopped(name)?;
            within(client.is_open(id)).await.ok().filter(|is_open| *is_open)?;
            let (id, quote, signed_at) = {
                let mut board = self.board.lock();
                let slot = board.slot(name);
                let [live] = &slot.orders[..] else { return None };
                let found = (live.order.id, live.quote, live.signed_at);
                slot.make_way(true);
                found
            };
            let report = self.cancel(&client, id).await.ok()??;
            let used = if quote.refills { 0 } else { report.fills.try_into().ok()? };
            let left = Quote { fills: quote.fills.checked_sub(used)?, ..quote };
            let rest = self
                .rest_of(&left, report.filled, signed_at)
                .await
                .filter(|_| report.ending == Some(Ending::Cancelled))?;
            self.board.lock().slot(name).trim();
            let Report { filled, ending, .. } = report;
            let old =
                StandingQuote { name: name.clone(), id, quote, filled, ending, is_certain: true };
            Some((Requote { name: name.clone(), quote: Some(rest) }, old))
        };
        let (changes, ended): (Vec<_>, Vec<_>) =
            join_all(names.iter().map(take_off)).await.into_iter().flatten().unzip();
        let id = format!("trim {}", rand::random::<u64>()).parse().ok()?;
        let call = self.board.lock().calls.identify(&id, &changes);
        let arrival = Arrival { until: Some(Instant::now() + GAP_MAX), ..arrival };
        let quoted = self.requote_in_turn(call, arrival, &changes, turns).await;
        // The feed has called each replaced, and nobody else hears of a refusal.
        for (index, old) in ended.into_iter().enumerate() {
            if !quoted.as_ref().is_ok_and(|it| matches!(it.results[index], Requoted::Placed(_))) {
                self.tell([News::Quote(old)]);
            }
        }
        Some(())
    }
}

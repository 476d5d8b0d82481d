//! The quoter's cancels. They need only the exchange, and wait for no other call.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use veil_api::exchange::{ExchangeClient, Market, OrderId};

use super::{Placing, Quoter};
use crate::recovery::off_thread;
use crate::wallet::orders::{Cancel, CancelledAhead, Canceller};
use crate::{Error, Order, RequestId};

/// A fill that has just been made takes a look by the wallet to get into the record.
const RECORD_PATIENCE: Duration = Duration::from_secs(2);

impl Quoter {
    /// Takes the quotes of one market or of all off the book, and refuses those of calls under way.
    pub async fn cancel_quotes(&self, market: Option<Market>) -> Result<Vec<OrderId>, Error> {
        let orders = self.stop(Placing::Quotes, market);
        if !orders.is_empty() {
            let client = self.shared.client()?;
            try_join_all(orders.iter().map(|id| self.shared.cancel(&client, *id))).await?;
        }
        self.shared.confirm_no_leftovers().await?;
        Ok(orders)
    }

    /// Takes orders and quotes off the book, and refuses those of calls under way. If the result has
    /// no outcome, [give it to the wallet](crate::Wallet::finish_cancel).
    pub async fn cancel_ahead(
        &self,
        cancel: &Cancel,
        id: &RequestId,
    ) -> Result<CancelledAhead, Error> {
        let (shared, chain) = (&self.shared, *self.rollup().chain());
        let canceller = Canceller { vault: &shared.vault, cancel, id: Some(id) };
        if let Some(earlier) = canceller.earlier(&chain)? {
            return Ok(earlier);
        }
        let sent = if cancel.order.is_none() {
            self.stop(Placing::Orders, cancel.market)
        } else {
            Vec::new()
        };
        let named = cancel.order.as_ref().filter(|_| cancel.hard);
        let quoted = named.map(|name| shared.board.lock().notes_of(|id| name.fits(id)));
        let knows_all = shared.open_other_lines();
        let cancel_at = async |client: Result<ExchangeClient, Error>, sent| {
            Ok::<_, Error>(canceller.cancel_at(client?, sent).await?)
        };
        let at_others = shared.others_once_tried().into_iter();
        let at_others = join_all(at_others.map(async |it| cancel_at(it.await, Vec::new()).await));
        let (at_first, mut each) = tokio::join!(cancel_at(shared.client(), sent), at_others);
        each.insert(0, at_first);
        let mut ahead = canceller.gather(each);
        ahead.is_whole &= knows_all;
        ahead.backing.quoted =
            quoted.zip(ahead.order).and_then(|(mut all, id)| all.remove(&id)).unwrap_or_default();
        // The wallet spends the notes only of the orders that it is told of.
        if cancel.order.is_none() && !cancel.hard {
            ahead.leave_out(|order| shared.board.lock().is_quote(order));
        }
        self.look_again();
        if ahead.is_whole && !cancel.hard {
            self.check_fills(&mut ahead.orders).await;
        }
        // A disk that hangs must not take the threads that later cancels need.
        let (shared, cancel, id) = (shared.clone(), cancel.clone(), id.clone());
        let conclude = move || {
            Canceller { vault: &shared.vault, cancel: &cancel, id: Some(&id) }
                .conclude(&chain, ahead)
        };
        off_thread(conclude).await
    }

    /// Leaves each order only the fills that the record has, with the amounts of the owner's notes.
    /// How an order has ended is unknown unless those bear its exchange out.
    async fn check_fills(&self, orders: &mut [Order]) {
        let (record, mut told) = (&self.shared.record, self.shared.told.subscribe());
        let has_all = |_: &u64| {
            let (record, mut fills) = (record.lock(), orders.iter().flat_map(|it| &it.fills));
            fills.all(|fill| record.has(&fill.spent, fill.receipt.as_ref()))
        };
        let _ = timeout(RECORD_PATIENCE, told.wait_for(has_all).map(drop)).await;
        let record = record.lock();
        orders.iter_mut().for_each(|order| record.check(order));
    }

    /// Returns what has been sent already.
    fn stop(&self, placing: Placing, market: Option<Market>) -> Vec<OrderId> {
        let mut board = self.shared.board.lock();
        board.switches.stop(placing, market);
        board.sent(market, placing)
    }
}

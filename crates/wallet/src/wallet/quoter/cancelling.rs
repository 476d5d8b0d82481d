//! The quoter's cancels. They need only the exchange, and wait for no other call.

use futures::future::try_join_all;
use veil_api::exchange::{Market, OrderId};

use super::{Placing, Quoter};
use crate::wallet::orders::{Cancel, CancelledAhead, Canceller, OrderName};
use crate::{Error, RequestId};

impl Quoter {
    /// Takes the quotes of one market or of all off the book, and refuses those of calls under way.
    pub async fn cancel_quotes(&self, market: Option<Market>) -> Result<Vec<OrderId>, Error> {
        let orders = self.stop(Placing::Quotes, market);
        if !orders.is_empty() {
            let client = self.shared.client()?;
            try_join_all(orders.iter().map(|id| self.shared.cancel(&client, *id))).await?;
        }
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
        if let Some(order) = cancel.order.as_ref().and_then(OrderName::whole) {
            shared.board.lock().stop_rest_of(order);
        }
        let sent = if cancel.order.is_none() {
            self.stop(Placing::Orders, cancel.market)
        } else {
            Vec::new()
        };
        let others =
            Vec::from_iter(shared.terms.borrow().connection.exchanges.iter().skip(1).cloned());
        let mut ahead = canceller
            .send(shared.client().ok().map(|own| (own, sent)), &others, &shared.seed)
            .await;
        ahead.is_whole &= shared.client().is_ok() && !*shared.has_other_venues.lock();
        // The wallet spends the notes only of the orders that it is told of.
        if cancel.order.is_none() && !cancel.hard {
            ahead.leave_out(|order| shared.board.lock().is_quote(order));
        }
        self.look_again();
        canceller.conclude(&chain, ahead)
    }

    /// Returns what has been sent already.
    fn stop(&self, placing: Placing, market: Option<Market>) -> Vec<OrderId> {
        let mut board = self.shared.board.lock();
        board.switches.stop(placing, market);
        board.sent(market, placing)
    }
}

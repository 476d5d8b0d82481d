//! Makes each trade on an exchange, as a maker's quote and a taker's immediate order.
//!
//! Quotes stand outside the prices that trade. For each trade, three messages in a row move its
//! maker's quote to the trade's price, place the taker's order, and move the quote back. So the
//! exchange's own matching makes the workload's trades, and the model that checks direct swaps checks
//! these too. `offers.rs` says when a taker meets another trade's quote instead. Each trader's own desk
//! makes its messages, and checks its fills.

mod crossing;
mod making;
mod markets;
mod offers;
mod quote;
mod requoting;
mod sold;
mod state;

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::timeout;
use veil_desk::Input;
use veil_protocol::{Fee, Receipt};

use self::crossing::Deal;
use self::quote::Sale;
pub(crate) use self::state::ThroughExchange;
use crate::events::{Departure, Reason, Turn};
use crate::setback::{NEVER_ENDED, ONE_SIDED, PATIENCE, Setback};
use crate::venue::Venue;
use crate::workload::Trade;

impl Venue for ThroughExchange {
    async fn attempt(
        self: &Arc<Self>,
        _: Turn,
        trade: &mut Trade,
        departure: &mut Departure,
    ) -> Result<Receipt, Reason> {
        let swap = self.pit.swap(trade);
        swap.need(Fee::ZERO)?;
        let mut sale = Sale::new(trade.maker.trader, trade.taker.trader, swap);
        sale.is_spaced = self.brokerage.take_room(sale.market)?;
        self.brokerage.wake(sale.taker);
        let made = self.make(sale, departure).await;
        self.brokerage.report_moves(&self.pit.events);
        match made {
            Ok(Deal { receipt, maker, paid }) => {
                trade.maker.trader = maker;
                trade.taker.amount = paid;
                Ok(receipt)
            }
            Err(Setback::Other(reason)) => Err(reason),
            // This waits for other trades, so it comes only once this one holds nothing.
            Err(Setback::Short(trader, funds)) => {
                self.free(trader, funds).await;
                Err(Reason::Undone)
            }
        }
    }

    async fn close(&self) {
        let cancel_all =
            |maker| self.brokerage.work(maker, |desk| desk.handle(Input::Guard(false)));
        let closing = async {
            join_all(self.makers.all().into_iter().map(cancel_all)).await;
            self.brokerage.close().await;
        };
        if timeout(PATIENCE, closing).await.is_err() {
            self.broken(NEVER_ENDED);
        }
        if self.sold.has_unclaimed() {
            self.broken(ONE_SIDED);
        }
        self.brokerage.report_moves(&self.pit.events);
    }
}

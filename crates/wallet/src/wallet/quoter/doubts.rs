//! Finding out what became of changes that got no answer, before anything else touches their names.

use std::sync::Arc;

use veil_api::exchange::{ExchangeClient, ExchangeError, Report};

use super::board::Doubt;
use super::{Requoted, Shared};
use crate::Error;
use crate::wallet::orders::ran_its_course;

impl Shared {
    /// Settles each name once no call has it.
    pub(super) fn settle_in_turn(self: &Arc<Self>, client: &ExchangeClient, names: Vec<String>) {
        for name in names {
            let mut board = self.board.lock();
            let turn = board.turn(&name);
            // One may take seconds, and calls would queue behind them all.
            if std::mem::replace(&mut board.slot(&name).awaits_settling, true) {
                continue;
            }
            let (shared, client) = (self.clone(), client.clone());
            tokio::spawn(async move {
                let _turn = turn.lock().await;
                shared.board.lock().slot(&name).awaits_settling = false;
                let _ = shared.settle(&shared.client().unwrap_or(client), &name).await;
            });
        }
    }

    /// Brings a name up to date, and saves the result of its unanswered change. The caller holds its turn.
    pub(super) async fn settle(
        self: &Arc<Self>,
        client: &ExchangeClient,
        name: &str,
    ) -> Result<(), ExchangeError> {
        let (orders, doubt) = {
            let mut board = self.board.lock();
            let slot = board.slot(name);
            slot.is_in_doubt = true;
            (slot.order_ids(), slot.unanswered)
        };
        for order in orders {
            self.resolve(client, order).await?;
        }
        if let Some(doubt) = doubt {
            let result = self.find_out(client, doubt).await?;
            if let (&Requoted::Placed(order), Some(quote)) = (&result, doubt.quote) {
                self.board.lock().slot(name).last_set = Some((order, quote, doubt.arrival));
            }
            let noted = self.board.lock().calls.note_result(&doubt.call, doubt.index, result);
            noted.map_err(|error| ExchangeError::Unreachable(error.to_string()))?;
        }
        let mut board = self.board.lock();
        let slot = board.slot(name);
        (slot.is_in_doubt, slot.unanswered, slot.unheard_since) = (false, None, None);
        Ok(())
    }

    /// For a change of an earlier quoter, whose first exchange may have been another.
    pub(super) async fn find_out_anywhere(
        self: &Arc<Self>,
        first: &ExchangeClient,
        doubt: Doubt,
    ) -> Result<Requoted, ExchangeError> {
        let mut result = self.find_out(first, doubt).await?;
        for other in self.others_once_tried() {
            if !matches!(result, Requoted::Placed(_)) {
                let other = other.await.map_err(|it| ExchangeError::Unreachable(it.to_string()))?;
                result = self.find_out(&other, doubt).await?;
            }
        }
        Ok(result)
    }

    /// Ends a change that was interrupted. It places nothing more, and leaves no old price.
    pub(super) async fn find_out(
        self: &Arc<Self>,
        client: &ExchangeClient,
        doubt @ Doubt { call, index, quote, before, .. }: Doubt,
    ) -> Result<Requoted, ExchangeError> {
        let placed = self.resolve(client, call.order(index)).await?;
        let mut found = placed.filter(|report| !was_turned_away(report));
        if let Some(old) = before.filter(|_| found.is_none()) {
            let is_moved = |it: &_| self.has_moved(&doubt, it);
            found = self.resolve(client, old).await?.filter(is_moved);
            if found.is_none() {
                // Until the order has ended, the move can still arrive and trade.
                found = self.cancel(client, old).await?.filter(|it| is_moved(it) && it.fills > 0);
            }
        }
        Ok(match (found, quote) {
            (Some(report), _) => Requoted::Placed(report.id),
            (None, None) => Requoted::Cancelled,
            (None, Some(_)) => Requoted::refused(&Error::Interrupted),
        })
    }

    /// Only a price that the order did not have before shows that. To set it to the same price
    /// changes nothing, so that can always count as not done.
    pub(super) fn has_moved(&self, doubt: &Doubt, report: &Report) -> bool {
        doubt.quote.is_some_and(|quote| quote.price == report.order.price)
            && self.board.lock().calls.is_moving(&doubt.call, doubt.index)
    }
}

pub(super) fn was_turned_away(report: &Report) -> bool {
    report.fills == 0 && report.ending.as_ref().is_some_and(|it| !ran_its_course(it))
}

//! Lets suspended orders trade again, at their owner's word.

use std::sync::Arc;

use veil_market::{Ask, OrderId, REQUEST_IDS_MAX, Request, RequestFault};

use super::state::{Desk, Errand};
use crate::call::{Call, Outcome};
use crate::pace::Pace;

impl Desk {
    /// Returns `false` if the call has to wait.
    pub(super) fn resume(&mut self, call: &Call, orders: &[OrderId]) -> bool {
        if orders.len() > REQUEST_IDS_MAX {
            self.finish(call.id, Outcome::Failed(RequestFault::Oversized.into()));
            return true;
        }
        let Some(moment) = self.moment_to_decide() else { return false };
        if self.is_sweeping(None) || !self.search.has_searched_this_era() {
            return false;
        }
        // A restore may have brought back an order that this folder has cancelled.
        let wanted = orders.iter().filter_map(|id| self.orders.get(*id));
        let rows = wanted.filter(|order| !order.is_cancelled).filter_map(|order| order.open_row());
        let ask = Ask::Resume(rows.map(|row| row.ticket.id).collect());
        // The log takes no word that the owner gave before the latest break.
        let as_of = self.clock.at(call.given()).min(moment.time);
        let nonce = self.next_number();
        let request = Request { trader: self.trader.public(), era: moment.era, as_of, nonce, ask };
        let signed = Arc::new(request.sign(self.chain_id(), &self.trader));
        self.errands.insert(
            nonce,
            Errand { signed, made: self.now, pace: Pace::default(), callers: vec![call.id] },
        );
        true
    }
}

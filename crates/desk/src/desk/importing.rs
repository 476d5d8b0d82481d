//! Puts what a folder of release 0.4.0 knew into the history.

use veil_market::{Cause, Decline, Time};

use super::state::Desk;
use crate::call::{Status, Summary};
use crate::io::Legacy;
use crate::names::{order_id, place_again_id, request_tag};
use crate::order::Order;
use crate::record::{Fact, Past, Subject};

impl Desk {
    pub(super) fn import(&mut self, Legacy { fills, orders, calls }: Legacy) {
        for fill in fills {
            if fill.sequence == self.journal.last_fill() + 1 {
                self.journal.add_fill(fill);
            }
        }
        for mut summary in orders {
            // A cancel needs no conversion, so it may have come first.
            if let Some(known) = self.order(summary.id)
                && summary.status == Status::Ended(Some(Cause::Upgraded))
                && known.status != summary.status
            {
                summary.status = Status::Ended(Some(Cause::Cancelled));
            }
            let was_cancelled = matches!(
                summary.status,
                Status::Ended(Some(Cause::Cancelled | Cause::Replaced | Cause::TimerFired))
            );
            if was_cancelled {
                self.bar_placing_again(&summary);
            }
            let past = Past {
                summary: summary.clone(),
                request_tag: None,
                generation: 0,
                run: None,
                seen: Time(0),
                refusal: None,
                withdrawn: None,
                signed_on: Vec::new(),
                may_go_on: false,
            };
            self.journal.put(Subject::Order(summary.id), Fact::Order(Box::new(past)));
        }
        for (request_id, wish, outcome) in calls {
            let id = order_id(&self.seed, self.chain_id(), &request_id);
            let request_tag = request_tag(&self.seed, &request_id, &wish.terms());
            self.journal.put(Subject::Call(id), Fact::Call { request_tag, outcome });
        }
    }

    /// The folder that placed `old` may not know of its cancel, and learns of it from the log.
    pub(super) fn bar_placing_again(&mut self, old: &Summary) {
        let id = order_id(&self.seed, self.chain_id(), &place_again_id(old.id, 0));
        let has_time_left = old.terms.is_some_and(|(_, terms)| terms.expiry > self.chain.height);
        if has_time_left && self.order(id).is_none() {
            let mut order = Order::undescribed(self.trader.public(), id);
            order.refuse(Decline::Cancelled.into());
            self.admit(order);
        }
    }
}

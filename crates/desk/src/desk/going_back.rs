//! Follows a log whose clock has gone back, as when one that was ahead is rebuilt under corrected clocks.
//!
//! The desk orders answers by their times, so it must drop each time that the log has yet to reach.

use std::time::Duration;

use veil_market::Moment;

use super::state::Desk;
use crate::order::Position;

impl Desk {
    /// The log has replied at this `moment` to the request with this `nonce`.
    pub(super) fn confirm_clock(&mut self, nonce: u64, moment: Moment) {
        // A named sweep has the nonces of its earlier runs too, so its reply may be an old one.
        let errand = self.errands.get(&nonce).filter(|it| it.signed.request.sweep_id().is_none());
        let Some((asked_in, made)) = errand.map(|it| (it.signed.request.era, it.made)) else {
            return;
        };
        let may_be_ahead = self.clock.confirm(asked_in, moment, self.now);
        self.clock.bound(made, moment.time, self.now);
        if !may_be_ahead {
            return;
        }
        let before = Position { time: moment.time - Duration::from_micros(1), index: 0 };
        let ahead = self.orders.iter().filter(|order| self.clock.is_in_future(order.seen.time));
        for id in Vec::from_iter(ahead.map(|order| order.id)) {
            let order = self.orders.stir(id).expect("it was just listed");
            order.seen = before;
            order.work.is_in_doubt = true;
        }
        if self.clock.has_lost(asked_in) {
            self.calls.fences.take_back_to(before.time);
            self.first_term = None;
            self.search_anew();
            let passed_over = self.links.values_mut().filter_map(|link| link.passed_over.take());
            for (stream, term) in Vec::from_iter(passed_over) {
                self.follow_leader(stream, term);
            }
        }
    }
}

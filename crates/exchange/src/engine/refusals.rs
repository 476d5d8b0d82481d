//! What a taker carries from a refused match until its next fill.
//!
//! The sequencer may bar a refused action for good, so the two orders must meet in another. And a
//! refusal is only a gateway's word, so the match can still trade until the taker's note is spent.

use veil_api::exchange::Ending;
use veil_protocol::Refusal;

use super::command::OrderKey;
use super::deal::TAKER;
use super::flow::Match;
use super::{Engine, Serial};

/// Each bar takes an outage of its own, so more than these are a gateway's lies.
const BARS_MAX: u8 = 8;

impl Engine {
    pub(super) fn note_refusal(&mut self, taker: Serial) {
        if let Some(refused) = &mut self.refused {
            refused.entry(self.book[taker].key).or_insert(0);
        }
    }

    pub(super) fn forget_refusals(&mut self, key: OrderKey) {
        self.refused.as_mut().map(|refused| refused.remove(&key));
    }

    /// The next try has its legs the other way round, and each second one is half as large.
    pub(super) fn note_bar(&mut self, made: &Match) {
        let taker = &mut self.book[made.orders[TAKER]];
        let is_given_up = match self.refused.as_mut().and_then(|it| it.get_mut(&taker.key)) {
            // One that builds on an earlier match changes with that one.
            Some(_) if taker.whole_note() != Some(made.legs[TAKER].note()) => false,
            Some(bars) => {
                *bars += 1;
                taker.refused_before = *bars % 2 == 1;
                *bars >= BARS_MAX
            }
            None => {
                taker.refused_before |= made.first == 0;
                made.first != 0
            }
        };
        if is_given_up {
            self.end(made.orders[TAKER], Ending::Refused(Refusal::RefusedBefore));
        }
    }

    /// How often the taker's next match is to be halved.
    pub(super) fn halvings(&self, taker: Serial) -> u8 {
        self.bars(taker).map_or(0, |bars| bars / 2)
    }

    /// Has a taker that is about to end say so, if a refused match of its could still trade.
    pub(super) fn own_up_to_refusal(&mut self, taker: Serial) {
        let order = &self.book[taker];
        if !order.may_rest()
            && !matches!(order.stop, Some(Ending::Refused(Refusal::Unavailable { .. })))
            && self.bars(taker).is_some()
        {
            self.book[taker].stop = Some(Ending::UnmatchedAfterRefusal);
        }
    }

    /// `None` unless the order's next link has been in a refused match.
    fn bars(&self, taker: Serial) -> Option<u8> {
        let order = &self.book[taker];
        self.refused.as_ref()?.get(&order.key).copied().filter(|_| order.in_flight == 0)
    }
}

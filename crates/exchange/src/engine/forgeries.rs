//! Keeping forged links from stalling a market.
//!
//! Only a chain's first link is checked on arrival, as most others are never used. A gateway refuses a
//! forged one, and the matches that build on it then wait a second at the sequencer. So once a market
//! has had a forgery, the engine checks each link there before it makes the match.

use veil_api::exchange::Ending;
use veil_protocol::{Breach, Fill, Leg};

use super::deal::{Deal, MAKER, Obstacle, TAKER};
use super::queue::Pair;
use super::{Engine, Serial};

/// A check doubles the engine's work for a fill, so it ends this long after the last forgery.
const WARY_MS: u64 = 3_600_000;

impl Engine {
    pub(super) fn note_forgery(&mut self, pair: Pair) {
        // Entries up to version 3 must replay as they did.
        if self.refused.is_some() {
            self.forgeries.insert(pair, self.clock.now());
        }
    }

    pub(super) fn check_links(
        &mut self,
        orders: [Serial; 2],
        deal: Deal,
    ) -> Result<Deal, Obstacle> {
        let pair = self.book[orders[MAKER]].place.pair;
        let is_wary = self.forgeries.get(&pair).is_some_and(|at| self.clock.now() - at < WARY_MS);
        let is_forged = |side: &usize| {
            let order = &self.book[orders[*side]];
            is_wary && !self.is_sound(&order.leg(), deal.fills[*side])
        };
        match [MAKER, TAKER].into_iter().find(is_forged) {
            Some(side) => {
                self.note_forgery(pair);
                Err(Obstacle(side, Ending::Refused(Breach::Unsigned.into())))
            }
            None => Ok(deal),
        }
    }

    pub(super) fn is_sound(&self, leg: &Leg, fill: Fill) -> bool {
        leg.fill(fill).is_ok() && leg.signed.is_signed(&self.chain)
    }
}

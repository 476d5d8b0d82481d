//! The sweeps that the desk has heard of. The log refuses each ticket that is dated before one.

use std::collections::BTreeMap;
use std::time::Duration;

use veil_market::{Pair, TICKET_LIFETIME, Time};

/// Each has its time and its market, and when the desk heard of it if it is this start's own.
#[derive(Default)]
pub(crate) struct Fences(BTreeMap<(Time, Option<Pair>), Option<Duration>>);

impl Fences {
    /// The first word of a sweep counts, as a copy of a reply finds no request.
    pub fn see(&mut self, market: Option<Pair>, at: Time, own: Option<Duration>) {
        let known = self.0.entry((at, market)).or_default();
        *known = known.or(own);
        while self.0.first_key_value().is_some_and(|((old, _), _)| *old + TICKET_LIFETIME < at) {
            self.0.pop_first();
        }
    }

    /// The log's clock has gone back to `time`.
    pub fn take_back_to(&mut self, time: Time) {
        self.0.retain(|(at, _), _| *at <= time);
    }

    /// The date for a call in `market` that was `given` at that local time, and so at about this `date`.
    ///
    /// It passes the desk's own sweeps, which came before it. But a later date would also take it past
    /// another device's sweep. So it passes one that it has waited for only if the desk has been
    /// `listening` meanwhile, and has heard of no other.
    pub fn pass(&self, market: Pair, given: Duration, date: Time, listening: bool) -> Time {
        let since = |date: Time| {
            let later = self.0.range((date + Duration::from_micros(1), None)..);
            later.filter(|((_, swept), _)| swept.is_none_or(|swept| swept == market))
        };
        let done = since(date).rfind(|(_, heard)| heard.is_some_and(|heard| heard <= given));
        let date = done.map_or(date, |((at, _), _)| *at);
        let own = since(date).take_while(|(_, heard)| listening && heard.is_some());
        own.last().map_or(date, |((at, _), _)| *at)
    }
}

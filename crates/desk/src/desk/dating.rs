//! Dates a call by its arrival, and tells by its own date whether a request id that the log does not know is new.
//!
//! An order opens only once the log's clock has about reached its id's date. So an id that is dated after
//! the log's *horizon* cannot have opened before it, and the log would still know it.

use std::time::Duration;

use veil_market::{
    Ask, DATE_LEAD_MAX, Era, ExchangeId, OrderId, Pair, TICKET_LIFETIME, Term, Time,
};

use super::calls::patience_of;
use super::state::{Desk, Errand, Horizon};
use crate::call::{Call, Failure};
use crate::round_trip::ROUND_TRIP_MAX;

/// The desk asks again once its horizon is this old.
const REFRESH_AFTER: Duration = Duration::from_mins(1);
/// The log keeps the ids since a horizon for twice as long after stating it.
const GOOD_FOR: Duration = Duration::from_mins(10);
/// However busy the log is, it keeps an id for twice this long.
const MEMORY_MIN: Duration = Duration::from_mins(20);

impl Desk {
    /// What is heard later may show a clock that has jumped since.
    pub(super) fn date_on_arrival(&self, call: &Call) -> Option<(Era, Time)> {
        let moment = self.clock.moment().filter(|_| self.clock.was_known_at(call.given()))?;
        Some((moment.era, self.clock.at(call.given())))
    }

    /// The log's time in this `era` when the call was given. `None` if it has to wait.
    ///
    /// A call from before the first answer may come from a command that follows a cancel of all. So
    /// its date errs towards the future, by as much as a request takes to reach the log.
    pub(super) fn date_of(&mut self, call: &Call, era: Era) -> Option<Time> {
        let least = self.clock.at(call.given());
        if let Some((its_era, date)) = self.pending(call.id).dated {
            return Some(if its_era == era { least.min(date) } else { least });
        }
        let most = self.clock.most_at(call.given());
        if most.is_none() {
            self.ask_for_ceiling();
        }
        most.map(|most| most.clamp(least, least + ROUND_TRIP_MAX))
    }

    /// The same for an order at `exchange`, which the desk's own earlier sweeps must not stop.
    pub(super) fn past_own_sweeps(
        &self,
        call: &Call,
        date: Time,
        market: Pair,
        exchange: ExchangeId,
    ) -> Time {
        let link = self.links.get(&exchange).filter(|link| link.leader.is_some());
        let is_listening = link.is_some_and(|link| link.since <= call.given());
        self.calls.fences.pass(market, call.given(), date, is_listening)
    }

    /// Any read will do that was made since the log was first heard.
    fn ask_for_ceiling(&mut self) {
        let will_do = |errand: &Errand| {
            self.clock.was_known_at(errand.made)
                && matches!(errand.signed.request.ask, Ask::Read(_))
        };
        if !self.errands.values().any(will_do) {
            self.run_errand(Ask::Read(Vec::new()), Vec::new());
        }
    }

    /// Why the call must not place an order in this `era`. `None` if it has to wait.
    pub(super) fn check_date(&mut self, call: &Call, era: Era) -> Option<Result<(), Failure>> {
        let Some(date) = call.first_sent else { return Some(Ok(())) };
        let date = date.in_cycle(self.clock.at(self.now).cycle());
        let is_patient = self.now < call.arrived + patience_of(call) / 2;
        let horizon = match self.horizon_in(era)? {
            Some(stated) => stated,
            None => self.infer_horizon(era).or((!is_patient).then_some(Time::NEVER))?,
        };
        let latest = self.clock.at(self.now) + DATE_LEAD_MAX;
        if date < horizon {
            return Some(Err(Failure::TooOld));
        } else if date <= latest {
            return Some(Ok(()));
        }
        let can_wait = is_patient && date < latest + TICKET_LIFETIME;
        (!can_wait).then_some(Err(Failure::ClockAhead))
    }

    pub(super) fn see_horizon(&mut self, era: Era, time: Option<Time>) {
        self.horizon = Some(Horizon { era, time, heard: self.now });
    }

    pub(super) fn see_term(&mut self, term: Term) {
        // The earliest term of the latest era stays.
        let stays = |first: Term| (first.era == term.era) == (first.began < term.began);
        self.first_term = self.first_term.filter(|first| stays(*first)).or(Some(term));
    }

    /// A log below format level 3 states no horizon. But each of its breaks ends every term.
    fn infer_horizon(&self, era: Era) -> Option<Time> {
        let term = self.first_term.filter(|term| term.era == era)?;
        Some(term.began.max(self.clock.at(self.now) - MEMORY_MIN))
    }

    /// It asks the log if it has no recent answer.
    fn horizon_in(&mut self, era: Era) -> Option<Option<Time>> {
        let cycle = self.clock.at(self.now).cycle();
        let holds = |known: &Horizon| known.time.is_none_or(|time| time.cycle() >= cycle);
        let known = self.horizon.filter(|known| known.era == era).filter(holds);
        let younger_than = |age| known.filter(|known| self.now < known.heard + age);
        let (fresh, good) = (younger_than(REFRESH_AFTER), younger_than(GOOD_FOR));
        if fresh.is_none() {
            self.keep_reading(vec![OrderId::HORIZON]);
        }
        good.map(|known| known.time)
    }
}

pub(super) fn asks_for_horizon(ask: &Ask) -> bool {
    matches!(ask, Ask::Read(ids) if *ids == [OrderId::HORIZON])
}

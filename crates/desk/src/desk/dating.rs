//! Tells by its date whether a request id that the log does not know is new.
//!
//! An order opens only once the log's clock has about reached its id's date. So an id that is dated after
//! the log's *horizon* cannot have opened before it, and the log would still know it.

use std::time::Duration;

use veil_market::{Ask, DATE_LEAD_MAX, Era, OrderId, TICKET_LIFETIME, Term, Time};

use super::calls::patience_of;
use super::state::{Desk, Horizon};
use crate::call::{Call, Failure};

/// The desk asks again once its horizon is this old.
const REFRESH_AFTER: Duration = Duration::from_mins(1);
/// The log keeps the ids since a horizon for twice as long after stating it.
const GOOD_FOR: Duration = Duration::from_mins(10);
/// However busy the log is, it keeps an id for twice this long.
const MEMORY_MIN: Duration = Duration::from_mins(20);

impl Desk {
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
        let mut asks = self.errands.values().map(|errand| &errand.signed.request.ask);
        if fresh.is_none() && !asks.any(asks_for_horizon) {
            self.run_errand(Ask::Read(vec![OrderId::HORIZON]), Vec::new());
        }
        good.map(|known| known.time)
    }
}

pub(super) fn asks_for_horizon(ask: &Ask) -> bool {
    matches!(ask, Ask::Read(ids) if *ids == [OrderId::HORIZON])
}

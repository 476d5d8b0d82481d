//! The table's latest entries, for a member that has lost its replica or leader and goes on at this one.
//!
//! An image of a million rows takes seconds to send and load, and the member cannot lead meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use veil_market::{Entry, Event, ExchangeId, Moment};
use veil_orders::{Audience, Told};

/// About 60 MB, and half a second of the busiest log.
const EVENTS_MAX: usize = 1 << 16;
/// What an entry takes beside its events, in the same unit.
const ENTRY_WEIGHT: usize = 4;

/// An entry with its events for everyone, as one signature covers all of its answers.
pub type WholeEntry = (Moment, Vec<(Audience, Event)>);

pub struct RecentEntries {
    /// That of the entry before the first.
    start: Moment,
    entries: VecDeque<Arc<Told>>,
    weight: usize,
}

impl RecentEntries {
    pub fn after(start: Moment) -> Self {
        Self { start, entries: VecDeque::new(), weight: 0 }
    }

    pub fn push(&mut self, told: Arc<Told>) {
        self.weight += ENTRY_WEIGHT + told.event_count();
        self.entries.push_back(told);
        while let Some(oldest) = self.entries.pop_front_if(|_| self.weight > EVENTS_MAX) {
            self.weight -= ENTRY_WEIGHT + oldest.event_count();
            self.start = oldest.moment;
        }
    }

    /// Those that concern `exchange`. `None` unless it knows the entry that the member has `reached`.
    pub fn since(&self, reached: Moment, exchange: ExchangeId) -> Option<Vec<Entry>> {
        let entry =
            |told: &Arc<Told>| Entry { moment: told.moment, events: told.events_for(exchange) };
        Some(self.later(reached, exchange)?.map(entry).collect())
    }

    /// The same for a leader, whose entries must be signed.
    pub fn whole_since(&self, reached: Moment, exchange: ExchangeId) -> Option<Vec<WholeEntry>> {
        Some(self.later(reached, exchange)?.map(|it| (it.moment, it.events())).collect())
    }

    fn later(
        &self,
        reached: Moment,
        exchange: ExchangeId,
    ) -> Option<impl Iterator<Item = &Arc<Told>>> {
        let passed = self.entries.partition_point(|entry| entry.moment.time <= reached.time);
        let last_passed = passed.checked_sub(1).map_or(self.start, |at| self.entries[at].moment);
        let later = self.entries.range(passed..).filter(move |entry| entry.concerns(exchange));
        (last_passed == reached).then_some(later)
    }
}

#[cfg(test)]
mod tests {
    use veil_market::{Claim, MemberId, Time};
    use veil_orders::Input;
    use veil_orders::testing::MemoryLog;

    use super::*;

    #[test]
    fn only_a_member_whose_entry_is_still_known_gets_the_later_ones() {
        let mut log = MemoryLog::default();
        let exchange = ExchangeId(0);
        let first = log.table.moment();
        let mut recent = RecentEntries::after(first);
        let mut claim = |recent: &mut RecentEntries| {
            let inputs = [Input::Claim(Claim { exchange, member: MemberId(1) }).into()];
            recent.push(log.table.apply(&mut log.rollup, log.now, &inputs).unwrap().told);
            log.table.moment()
        };
        let count = |recent: &RecentEntries, reached| Some(recent.since(reached, exchange)?.len());

        let moments = [first, claim(&mut recent), claim(&mut recent)];
        assert_eq!(moments.map(|reached| count(&recent, reached)), [2, 1, 0].map(Some));
        assert_eq!(count(&recent, Moment { time: Time::NEVER, ..first }), None);
        assert!(recent.since(first, ExchangeId(1)).unwrap().is_empty());
        (0..EVENTS_MAX / ENTRY_WEIGHT).for_each(|_| _ = claim(&mut recent));
        assert_eq!(moments.map(|reached| count(&recent, reached)), [None; 3]);
    }
}

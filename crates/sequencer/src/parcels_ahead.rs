//! The parcels that gateways send a follower while its log is behind.
//!
//! A link may carry little more than the log grows by. A follower that had to take every entry whole
//! would then never catch up. With these, it needs whole only those that it was away for.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use veil_api::limits::CACHED_FOR;
use veil_disk::Memory;

use crate::parcel::{Contents, ParcelId};

/// What an action of a parcel takes, with its share of the buffer that it came in.
const ACTION_BYTES: u64 = 1500;

pub struct ParcelsAhead {
    by_id: HashMap<ParcelId, (Instant, Arc<Contents>)>,
    /// The oldest first.
    arrivals: VecDeque<ParcelId>,
    actions: usize,
    actions_max: usize,
    is_behind: bool,
}

impl ParcelsAhead {
    /// It may take a third of the memory. With 32 GiB, that is 150 s at 50,000 trades a second.
    pub fn new() -> Self {
        let bytes = Memory::now().map_or(0, |memory| memory.total_bytes / 3);
        let (by_id, arrivals) = Default::default();
        let actions_max = (bytes / ACTION_BYTES) as usize;
        Self { by_id, arrivals, actions: 0, actions_max, is_behind: true }
    }

    /// Whether the log has yet to reach the parcels that are arriving.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn get(&self, id: &ParcelId) -> Option<Arc<Contents>> {
        self.by_id.get(id).map(|(_, contents)| contents.clone())
    }

    pub fn add(&mut self, contents: &Arc<Contents>, now: Instant) {
        if self.is_behind && !self.by_id.contains_key(&contents.id) {
            self.by_id.insert(contents.id, (now, contents.clone()));
            self.arrivals.push_back(contents.id);
            self.actions += contents.actions.len();
            self.forget(|_| false);
        }
    }

    /// Takes note that an entry with the parcel `id` is being applied, and whether that `is_recent`.
    pub fn applying(&mut self, id: &ParcelId, is_recent: bool) {
        self.is_behind = !is_recent;
        let reached = self.by_id.get(id).map(|(arrived, _)| *arrived);
        self.forget(|arrived| is_recent || Some(arrived + CACHED_FOR) < reached);
    }

    fn forget(&mut self, is_passed: impl Fn(Instant) -> bool) {
        while let Some((arrived, oldest)) = self.arrivals.front().map(|id| &self.by_id[id])
            && (self.actions > self.actions_max || is_passed(*arrived))
        {
            self.actions -= oldest.actions.len();
            self.by_id.remove(&self.arrivals.pop_front().expect("it has a front"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parcels_are_kept_only_ahead_of_a_log_that_is_behind_and_within_their_memory() {
        let (mut ahead, start) =
            (ParcelsAhead { actions_max: 4, ..ParcelsAhead::new() }, Instant::now());
        let id = |nth: u8| ParcelId::default().map(|_| nth);
        let add = |ahead: &mut ParcelsAhead, nth: u8| {
            let (rules, actions) = (Default::default(), vec![Default::default()]);
            let contents = Contents { id: id(nth), rules, actions, broadcast: true };
            ahead.add(&contents.into(), start + CACHED_FOR * nth.into());
        };
        let kept = |ahead: &ParcelsAhead| {
            Vec::from_iter((0..9).filter(|nth| ahead.get(&id(*nth)).is_some()))
        };
        (0..6).for_each(|nth| add(&mut ahead, nth));
        ahead.applying(&id(0), false);
        assert_eq!(kept(&ahead), [2, 3, 4, 5]);
        ahead.applying(&id(4), false);
        assert_eq!(kept(&ahead), [3, 4, 5]);
        ahead.applying(&id(5), true);
        add(&mut ahead, 6);
        ahead.applying(&id(6), false);
        add(&mut ahead, 7);
        assert_eq!(kept(&ahead), [7]);
    }
}

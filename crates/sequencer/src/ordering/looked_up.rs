//! What the stored sets say of an entry's new orders. A worker looks that up, as each look-up waits
//! several times for memory, or for the disk.

use foldhash::{HashMap, HashSet};
use veil_market::RowId;
use veil_orders::Prepared;
use veil_protocol::Nullifier;

use super::ended_ids::StoredIds;
use crate::history::{History, Probe};

/// The default claims nothing. No verdict depends on what it has.
#[derive(Default)]
pub struct LookedUp {
    pub(super) probes: HashMap<Nullifier, Probe>,
    /// These are not among the first `stored_ids` that ended. The core has the later ones in memory.
    pub(super) absent_ids: HashSet<RowId>,
    pub(super) stored_ids: u64,
}

impl LookedUp {
    /// `stored_ids` is a count of `ids`. It must be no less than that of any earlier entry.
    pub fn new(inputs: &[Prepared], history: &History, ids: &StoredIds, stored_ids: u64) -> Self {
        let new_ids = Vec::from_iter(inputs.iter().flat_map(Prepared::new_ids));
        let mut absent_ids = HashSet::default();
        absent_ids.reserve(new_ids.len());
        absent_ids.extend(ids.absent_among(&new_ids, stored_ids));
        let mut looked_up = Self { probes: HashMap::default(), absent_ids, stored_ids };
        // The core adds a maker's for each fill.
        looked_up
            .probes
            .reserve(new_ids.len() + inputs.iter().map(Prepared::actions_max).sum::<usize>());
        looked_up.probe(inputs.iter().flat_map(Prepared::nullifiers), history);
        looked_up
    }

    /// Looks up those that it has no word on.
    pub(super) fn probe(&mut self, nullifiers: impl Iterator<Item = Nullifier>, history: &History) {
        let new = Vec::from_iter(nullifiers.filter(|it| !self.probes.contains_key(it)));
        self.probes.extend(new.iter().copied().zip(history.probe_all(&new)));
    }
}

//! The state that every replica agrees on: which notes are live, and where each action goes.
//!
//! Its verdicts follow from the log alone. This file judges plain actions, `filling` runs the order
//! table, and `batching` fills batches.

mod backlog;
mod batched;
mod batching;
mod command;
mod draft;
mod ended_ids;
mod filling;
mod frontiers;
mod heights;
mod lineage;
mod looked_up;
mod orders;
mod spent;
mod state;
mod table_entry;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::guide::SpendPlace;
use veil_index::HashIndex;
use veil_market::Era;
use veil_protocol::{Commitment, Height, Nullifier, Refusal, RollupState, Rules, RulesVersion};
use veil_rpc::release::THIRD_LEVEL;

pub use self::backlog::Backlog;
pub use self::batched::Batched;
pub use self::command::{Chore, Command, Entry, FinalBlock};
pub use self::draft::{Draft, LiveNote, Load, Placement};
pub use self::ended_ids::{EndedIds, StoredIds, id_key};
pub use self::filling::ToFile;
pub use self::frontiers::Frontiers;
pub use self::heights::Heights;
pub use self::lineage::{BuilderName, Lineage};
pub use self::looked_up::LookedUp;
pub use self::orders::{Orders, TableRecord, empty_table};
pub use self::spent::NullifierStatus;
use self::spent::Spent;
pub use self::state::{State, Tombstone};
pub use self::table_entry::{CommittedEntry, TableEntry};
use crate::history::{History, Probe};
use crate::parcel::{LegHeader, Prepared};

/// About 60 MB, which anyone can fill. The fourth rules keep as many again for resends of live notes.
const TOMBSTONES_MAX: usize = 1 << 20;
/// An hour. Later expiries get only half of the room, or free resends could take all of it for years.
const NEAR_EXPIRY_BLOCKS: Height = 300;

/// A stored batch and its nullifiers stay in memory for this long, which is longer than nearly any
/// action takes from its probes to its verdict.
const KEPT_AFTER_STORING: Duration = Duration::from_millis(500);

/// Several times what the busiest log spends between two ticks. Dropping them takes under a millisecond.
const TIDIED_NULLIFIERS_MAX: usize = 1 << 13;

/// What this many verdicts need fits well in a core's own cache.
pub const PREFETCHED_ACTIONS: usize = 32;

/// What the ordering state says of one action.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    Placed(Placement),
    Refused(Refusal),
    /// Its notes were spent together, by this very action or by another.
    SpentTogether(SpendPlace),
    /// It was not accepted, and its other copies could not be ruled out.
    Undecided,
    /// It was sent for an era whose refusals and receipts the log may have lost.
    OtherEra,
}

/// What spent a nullifier, or where to look for it.
pub enum Spender {
    /// An exit, or the history that an aged chain starts with.
    Other,
    Recent(Placement, Batched),
    /// Its batch is in a file, or on the ledger.
    Stored(SpendPlace, Nullifier),
}

/// The ordering state of one replica.
pub struct OrderingState {
    state: State,
    /// Those of the open batch.
    rules: Rules,
    /// The notes that exist and are not spent, with their positions in the note tree.
    live: HashIndex<Commitment>,
    spent: Spent,
    orders: Orders,
    /// The latest sealed batches, and when the keeper stored each of the oldest among them.
    recent: VecDeque<Arc<Draft>>,
    stored_at: VecDeque<Instant>,
    /// Of the batches that the keeper has stored.
    frontiers: Frontiers,
    /// Sealed, and not yet taken for the keeper.
    newly_sealed: Vec<(Arc<Draft>, Rules)>,
    tombstones_max: usize,
}

impl OrderingState {
    /// The `orders` go with `state`. All the rest must be those after exactly the sealed batches of `state`.
    pub fn new(
        state: State,
        history: History,
        live: &[LiveNote],
        frontiers: Frontiers,
        orders: Orders,
    ) -> io::Result<Self> {
        let mut ordering = Self {
            rules: state.charter.rules_at(state.height),
            live: HashIndex::new(),
            spent: Spent::new(history, state.sealed_nullifiers()),
            recent: VecDeque::new(),
            stored_at: VecDeque::new(),
            frontiers,
            orders,
            newly_sealed: Vec::new(),
            tombstones_max: TOMBSTONES_MAX,
            state,
        };
        for (position, note) in live {
            ordering.live.insert(*note, *position);
        }
        ordering.reopen_batch()?;
        Ok(ordering)
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    #[cfg(test)]
    pub fn pretend_nullifiers(&mut self, count: u64) {
        self.state.nullifiers = count;
    }

    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Where `note` is, if it may be live. Of one from before a rebuild, only its nullifier can tell.
    pub fn position_of(&self, note: &Commitment) -> io::Result<Option<u64>> {
        match self.live.get(note) {
            Some(position) => Ok(Some(position)),
            None => self.spent.history.position_of_old(note),
        }
    }

    /// All that is in the log and in none of the first `batches`, as far as it is not final.
    pub fn load_after(&self, batches: u64) -> Load {
        let State { backlog, open, inbox, .. } = &self.state;
        let waiting = Load { actions: 0, inbox_entries: inbox.len() };
        backlog.load(open.number.saturating_sub(batches)) + open.load() + waiting
    }

    /// Whether the log has sealed the batches that came to `rollup`. An old copy of it may have sealed
    /// as many, and so may someone else.
    pub fn leads_to(&self, rollup: &RollupState) -> bool {
        self.state.nullifiers_before.get(rollup.batches as usize) == Some(&rollup.nullifiers)
            && !self.frontiers.contradict(rollup)
    }

    /// See [`Heights::previous`].
    pub fn previous_height(&self) -> Height {
        self.state.heights.previous
    }

    /// See [`Heights::lacks`].
    pub fn lacks_height(&self, height: Height) -> bool {
        self.state.heights.lacks(height, self.state.height, &self.state.lineage)
    }

    /// The sealed batches that wait for the keeper.
    pub fn unstored_batches(&self) -> usize {
        self.recent.len() - self.stored_at.len()
    }

    /// Returns one verdict for each action in `command`.
    pub fn apply(&mut self, command: Command) -> io::Result<Vec<Verdict>> {
        let entries = match command {
            Command::Actions(entries) => entries,
            Command::Chore(chore) => return self.do_chore(chore).map(|()| Vec::new()),
        };
        let mut verdicts = Vec::with_capacity(entries.len());
        for entries in entries.chunks(PREFETCHED_ACTIONS) {
            // Accepting an action counts a reference to it, which would wait for memory each time.
            let counts = entries.iter().map(|entry| Arc::strong_count(&entry.action.checked));
            std::hint::black_box(counts.fold(0, usize::wrapping_add));
            let legs = entries.iter().flat_map(|entry| entry.action.legs());
            self.spent.prefetch(legs.clone().map(|leg| &leg.nullifier));
            self.prefetch(legs.flat_map(LegHeader::notes));
            for entry in entries {
                verdicts.push(self.decide(entry)?);
            }
        }
        Ok(verdicts)
    }

    /// The batches sealed since the last call, each with its rules.
    pub fn take_sealed(&mut self) -> Vec<(Arc<Draft>, Rules)> {
        std::mem::take(&mut self.newly_sealed)
    }

    /// Takes note that the next batch is in a file, and its nullifiers are in the history.
    pub fn mark_stored(&mut self, frontiers: Frontiers, now: Instant) {
        self.frontiers = frontiers;
        self.stored_at.push_back(now);
    }

    /// Lets go of some batches that are no longer needed, for another thread to free. No verdict
    /// depends on when this is called.
    pub fn tidy(&mut self, now: Instant) -> Vec<Arc<Draft>> {
        let (mut drafts, mut nullifiers) = (Vec::new(), 0);
        while nullifiers < TIDIED_NULLIFIERS_MAX
            && self.stored_at.pop_front_if(|at| now >= *at + KEPT_AFTER_STORING).is_some()
            && let Some(draft) = self.recent.pop_front()
        {
            self.spent.trim(&draft.effects.nullifiers);
            nullifiers += draft.effects.nullifiers.len();
            drafts.push(draft);
        }
        drafts
    }

    /// Brings what look-ups of `notes` need into the processor's cache.
    pub fn prefetch<'a>(&self, notes: impl Iterator<Item = &'a Commitment>) {
        self.live.prefetch(notes);
    }

    /// The verdict that `action` will get whatever is logged from now on, if there is one. It can be
    /// given without the log, to a resend too.
    pub fn lasting_verdict(&self, action: &Prepared) -> io::Result<Option<Verdict>> {
        let mut spent = [None; 2];
        let spent = &mut spent[..action.legs().len()];
        for (index, leg) in spent.iter_mut().zip(action.legs()) {
            *index = self.spent.index_of(&leg.nullifier, leg.probe)?;
        }
        if let Some(first) = spent[0]
            && spent.iter().zip(first..).all(|(index, next)| *index == Some(next))
            && let NullifierStatus::Spent(place) = self.status_at(first)
        {
            return Ok(Some(Verdict::SpentTogether(place)));
        }
        let spent =
            spent.iter().position(Option::is_some).map(|leg| Refusal::Spent { leg: leg as u8 });
        Ok(spent.or_else(|| self.bar(action)).map(Verdict::Refused))
    }

    /// Whether `action` is likely to have no lasting verdict, given that its inputs are live. It is
    /// far quicker to tell, and wrong only for a note that has just been revoked.
    pub fn looks_fresh(&self, action: &Prepared) -> bool {
        let is_new =
            |leg: &LegHeader| leg.input.is_some() && matches!(leg.probe, Probe::NotAmong(_));
        action.legs().iter().all(is_new) && self.bar(action).is_none()
    }

    /// The lasting refusal of an action whose notes are not spent.
    fn bar(&self, action: &Prepared) -> Option<Refusal> {
        let State { height, tombstones, first_tombstones, .. } = &self.state;
        if action.expiry < *height {
            return Some(Refusal::Expired { height: *height });
        }
        let is_buried = tombstones.contains(&(action.expiry, action.id))
            || (!first_tombstones.is_empty()
                && first_tombstones.contains(&(action.expiry, action.checked.posted().id())));
        is_buried.then_some(Refusal::RefusedBefore)
    }

    /// The first leg whose input is neither live nor `expected`, and that input.
    pub fn missing_input(
        &self,
        action: &Prepared,
        expected: impl Fn(&Commitment) -> bool,
    ) -> io::Result<Option<(u8, Commitment)>> {
        for (leg, input) in (0..).zip(action.legs()).filter_map(|(at, leg)| Some((at, leg.input?)))
        {
            if !expected(&input) && self.position_of(&input)?.is_none() {
                return Ok(Some((leg, input)));
            }
        }
        Ok(None)
    }

    /// Rule M13: the refusal of `action`, if an open order holds one of its notes.
    pub fn hold_on(&self, action: &Prepared) -> Option<Refusal> {
        let leg = action.legs().iter().position(|leg| self.orders.table().holds_key(&leg.key))?;
        Some(Refusal::Held { leg: leg as u8 })
    }

    pub fn era(&self) -> Era {
        self.orders.table().moment().era
    }

    /// Whether an action that names `era` may take effect. The programs of release 0.6.0 name none.
    pub fn takes_era(&self, era: Option<Era>) -> bool {
        era.map_or(self.orders.table().level() < THIRD_LEVEL, |era| era == self.era())
    }

    /// Whether `action` may have been refused by a log that the last fence has given up.
    pub fn may_predate_fence(&self, action: &Prepared) -> io::Result<bool> {
        let earlier_notes = self.state.notes_before_fence;
        let mut may = earlier_notes > 0;
        for input in action.legs().iter().filter_map(|leg| leg.input) {
            may = may && self.position_of(&input)?.is_some_and(|it| it < earlier_notes);
        }
        Ok(may)
    }

    /// Whether a leader may ask for a tombstone with this `expiry`. The log itself knows only the
    /// whole limit, so that old entries keep their verdicts.
    pub fn has_room_for_tombstone(&self, expiry: Height) -> bool {
        let is_far = expiry > self.state.height + NEAR_EXPIRY_BLOCKS;
        self.state.tombstones.len() < self.tombstones_max >> u8::from(is_far)
    }

    /// Whether there is room for one more, counting what is kept for resends of live notes.
    pub fn has_reserve_for_tombstone(&self) -> bool {
        let has_reserve = self.state.charter.version() >= RulesVersion::Fourth;
        self.state.tombstones.len() < self.tombstones_max << u8::from(has_reserve)
    }

    #[cfg(test)]
    pub fn limit_tombstones(&mut self, most: usize) {
        self.tombstones_max = most;
    }

    pub fn status_of(&self, nullifier: &Nullifier, probe: Probe) -> io::Result<NullifierStatus> {
        let index = self.spent.index_of(nullifier, probe)?;
        Ok(index.map_or(NullifierStatus::Unspent, |index| self.status_at(index)))
    }

    pub fn spender(&self, place: SpendPlace, nullifier: Nullifier) -> Spender {
        let open = &self.state.open;
        let first_recent = self.recent.front().map_or(open.number, |draft| draft.number);
        let Some(position) = place.batch.checked_sub(first_recent) else {
            return Spender::Stored(place, nullifier);
        };
        let draft = self.recent.get(position as usize).map_or(open, Arc::as_ref);
        let found = draft.spender(place.nth);
        found.map_or(Spender::Other, |(at, action)| Spender::Recent(at, action.clone()))
    }

    fn status_at(&self, index: u64) -> NullifierStatus {
        let starts = &self.state.nullifiers_before;
        let (Ok(next) | Err(next)) =
            starts.binary_search_by(|start| start.cmp(&index).then(std::cmp::Ordering::Less));
        let Some(batch) = next.checked_sub(1) else { return NullifierStatus::SpentBeforeGenesis };
        NullifierStatus::Spent(SpendPlace { batch: batch as u64, nth: index - starts[batch] })
    }

    fn decide(&mut self, Entry { action, resend, decline }: &Entry) -> io::Result<Verdict> {
        if let Some(verdict) = self.lasting_verdict(action)? {
            return Ok(verdict);
        }
        // The rules changed on its way here. Its next copy is checked under the new ones.
        if decline.is_none() && action.parcel.rules != self.rules {
            return Ok(Verdict::Undecided);
        }
        let missing = self.missing_input(action, |_| false)?;
        let unknown_note = missing.map(|(leg, _)| Refusal::UnknownNote { leg });
        let Some(refusal) = decline.clone().or(unknown_note).or_else(|| self.hold_on(action))
        else {
            return self.accept(action).map(Verdict::Placed);
        };
        if *resend {
            if !self.has_reserve_for_tombstone() {
                return Ok(Verdict::Undecided);
            }
            self.state.tombstones.insert((action.expiry, action.id));
        }
        Ok(Verdict::Refused(refusal))
    }
}

//! The state machine under the receipt path: which notes are live, and where each action goes.
//!
//! It is deterministic. It has no clock, and knows of the ledger only what the log says.

mod history;
mod spent;
mod state;
mod table;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::hint::black_box;
use std::io;
use std::sync::Arc;

use veil_api::gateway::Spend;
use veil_api::sequencer::Placement;
use veil_protocol::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, CheckedAction, Commitment, Height, InboxEntry, Nullifier,
    Refusal,
};
use veil_store::NullifierReader;

pub use self::history::{Clearance, History};
pub use self::spent::SpentIn;
pub use self::state::{Draft, State};
use self::table::Table;
use crate::command::{Command, Entry};

/// About 60 MB. While there are this many, resends that cannot be accepted stay unknown.
const TOMBSTONES_MAX: usize = if cfg!(test) { 64 } else { 1 << 20 };

/// What this many verdicts need fits well in a core's own cache.
pub const PREFETCHED_ACTIONS: usize = 32;

/// What the book says of one action.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    Placed(Placement),
    Refused(Refusal),
    /// Its notes were spent together, by this very action or by another.
    SpentTogether(SpentIn),
    /// It was not accepted, and its other copies could not be ruled out.
    Undecided,
}

/// The ordering state of one replica.
pub struct Book {
    state: State,
    /// The nullifiers of built batches.
    history: History,
    /// The index of each later nullifier. A batch leaves here only after it has entered `history`,
    /// so no verdict depends on how far the builder has come.
    recent: Table<Nullifier, u64>,
    unbuilt: VecDeque<Arc<Draft>>,
    /// The actions in `unbuilt`.
    queued_actions: usize,
    /// Sealed, and not yet taken for the builder.
    newly_sealed: Vec<Arc<Draft>>,
}

impl Book {
    /// `history` must hold the nullifiers of exactly the sealed batches of `state`.
    pub fn new(state: State, history: NullifierReader) -> io::Result<Self> {
        let open = &state.open;
        let mut spent = Vec::new();
        for exit in open.inbox.iter().filter_map(InboxEntry::exit) {
            if history.index_of(&exit.nullifier)?.is_none() {
                spent.push(exit.nullifier);
            }
        }
        spent.extend(open.actions.iter().flat_map(CheckedAction::spends).map(|it| it.nullifier));
        let recent = spent.into_iter().zip(state.sealed_nullifiers()..).collect();
        let history = History::new(history, state.sealed_nullifiers());
        Ok(Self {
            state,
            history,
            recent,
            unbuilt: VecDeque::new(),
            queued_actions: 0,
            newly_sealed: Vec::new(),
        })
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// A copy of the state that takes about two milliseconds to make, whatever its size.
    pub fn snapshot(&mut self) -> State {
        self.state.live.share();
        self.state.clone()
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// The logged inbox entries that are in no built batch yet.
    pub fn unbuilt_inbox_entries(&self) -> usize {
        self.state.inbox.len() + self.drafts().map(|draft| draft.inbox.len()).sum::<usize>()
    }

    /// The accepted actions that are in no built batch yet.
    pub fn unbuilt_actions(&self) -> usize {
        self.queued_actions + self.state.open.actions.len()
    }

    /// Returns one verdict for each action in `command`.
    pub fn apply(&mut self, command: Command) -> io::Result<Vec<Verdict>> {
        match command {
            Command::Actions { height, entries } => {
                self.reach(height)?;
                return self.decide_all(entries);
            }
            Command::Observe { height, final_batches, inbox_from, inbox } => {
                self.reach(height)?;
                self.state.final_batches = self.state.final_batches.max(final_batches);
                self.log_inbox(inbox_from, inbox)?;
            }
            Command::Seal { batch } => {
                if batch == self.state.open.number && !self.state.open.is_empty() {
                    self.next_batch()?;
                }
            }
        }
        Ok(Vec::new())
    }

    /// The batches sealed since the last call.
    pub fn take_sealed(&mut self) -> Vec<Arc<Draft>> {
        std::mem::take(&mut self.newly_sealed)
    }

    /// Lets go of the oldest unbuilt batch, whose `nullifiers` are now in the history.
    pub fn mark_built(&mut self, nullifiers: &[Nullifier]) {
        self.queued_actions -= self.unbuilt.pop_front().map_or(0, |draft| draft.actions.len());
        self.history.extend(nullifiers.len());
        for nullifier in nullifiers {
            self.recent.remove(nullifier);
        }
    }

    /// Brings what the next few verdicts need into the processor's cache. Here the misses overlap,
    /// while each verdict would wait for its own.
    pub fn prefetch<'a>(&self, actions: impl Iterator<Item = &'a CheckedAction> + Clone) {
        let actions = actions.take(PREFETCHED_ACTIONS);
        let spends = actions.clone().flat_map(CheckedAction::spends);
        let successors = actions.flat_map(|it| it.posted().legs()).map(|leg| &leg.commitment);
        let notes = spends.clone().filter_map(|spend| spend.input.as_ref()).chain(successors);
        black_box(spends.filter(|spend| self.recent.contains(&spend.nullifier)).count());
        black_box(notes.filter(|note| self.state.live.contains(note)).count());
    }

    /// The verdict that `action` will get whatever is logged from now on, if there is one. It can be
    /// given without the log, to a resend too.
    pub fn lasting_verdict(
        &self,
        action: &CheckedAction,
        clearance: Clearance,
    ) -> io::Result<Option<Verdict>> {
        let mut spent = [None; 2];
        let spent = &mut spent[..action.spends().len()];
        for (index, spend) in spent.iter_mut().zip(action.spends()) {
            *index = self.index_of(&spend.nullifier, clearance)?;
        }
        if let Some(first) = spent[0]
            && spent.iter().zip(first..).all(|(index, next)| *index == Some(next))
            && let Some(place) = self.place_of(first)
        {
            return Ok(Some(Verdict::SpentTogether(place)));
        }
        let State { height, tombstones, .. } = &self.state;
        let refusal = if let Some(leg) = spent.iter().position(Option::is_some) {
            Refusal::Spent { leg: leg as u8 }
        } else if action.action().expiry() < *height {
            Refusal::Expired { height: *height }
        } else if !tombstones.is_empty() && tombstones.contains(&tombstone_of(action)) {
            Refusal::RefusedBefore
        } else {
            return Ok(None);
        };
        Ok(Some(Verdict::Refused(refusal)))
    }

    /// The first leg whose input is neither live nor `expected`, and that input.
    pub fn missing_input(
        &self,
        action: &CheckedAction,
        expected: impl Fn(&Commitment) -> bool,
    ) -> Option<(u8, Commitment)> {
        let inputs =
            (0..).zip(action.spends()).filter_map(|(leg, spend)| Some((leg, spend.input?)));
        inputs.into_iter().find(|(_, input)| !expected(input) && !self.state.live.contains(input))
    }

    pub fn has_room_for_tombstone(&self) -> bool {
        self.state.tombstones.len() < TOMBSTONES_MAX
    }

    /// Whether `nullifier` is spent, and if so where, unless that was before the first batch.
    pub fn find(&self, nullifier: &Nullifier) -> io::Result<Option<Option<SpentIn>>> {
        Ok(self.index_of(nullifier, Clearance::default())?.map(|index| self.place_of(index)))
    }

    /// What is at `place`, if that is in a batch that is not built yet.
    pub fn unbuilt_spend(&self, place: SpentIn) -> Option<Spend<Placement>> {
        let draft = self.drafts().find(|draft| draft.number == place.batch)?;
        let actions = draft.actions.iter().map(CheckedAction::posted);
        Some(place.among(actions, draft.height, draft.paid_exits, draft.first_leg_position))
    }

    fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.unbuilt.iter().map(Arc::as_ref).chain([&self.state.open])
    }

    fn index_of(&self, nullifier: &Nullifier, clearance: Clearance) -> io::Result<Option<u64>> {
        match self.recent.get(nullifier) {
            Some(index) => Ok(Some(index)),
            None => self.history.index_of(nullifier, clearance),
        }
    }

    fn place_of(&self, index: u64) -> Option<SpentIn> {
        let starts = &self.state.nullifiers_before;
        let (Ok(next) | Err(next)) =
            starts.binary_search_by(|start| start.cmp(&index).then(std::cmp::Ordering::Less));
        let batch = next.checked_sub(1)?;
        Some(SpentIn { batch: batch as u64, nullifier: index - starts[batch] })
    }

    fn decide_all(&mut self, entries: Vec<Entry>) -> io::Result<Vec<Verdict>> {
        let (mut verdicts, mut entries) = (Vec::with_capacity(entries.len()), entries.into_iter());
        while entries.len() > 0 {
            self.prefetch(entries.as_slice().iter().map(|entry| &*entry.action));
            for entry in entries.by_ref().take(PREFETCHED_ACTIONS) {
                verdicts.push(self.decide(entry)?);
            }
        }
        Ok(verdicts)
    }

    fn decide(&mut self, entry: Entry) -> io::Result<Verdict> {
        let Entry { action, resend, decline, clearance } = entry;
        if let Some(verdict) = self.lasting_verdict(&action, clearance)? {
            return Ok(verdict);
        }
        let missing = || self.missing_input(&action, |_| false);
        let unknown_note = || missing().map(|(leg, _)| Refusal::UnknownNote { leg });
        let Some(refusal) = decline.or_else(unknown_note) else {
            return self.accept(action).map(Verdict::Placed);
        };
        if resend {
            if !self.has_room_for_tombstone() {
                return Ok(Verdict::Undecided);
            }
            self.state.tombstones.insert(tombstone_of(&action));
        }
        Ok(Verdict::Refused(refusal))
    }

    fn accept(&mut self, action: Box<CheckedAction>) -> io::Result<Placement> {
        let State { open, height, notes, .. } = &mut self.state;
        if open.actions.is_empty() {
            (open.height, open.first_leg_position) = (*height, *notes);
            open.actions.reserve_exact(BATCH_ACTIONS_MAX);
        }
        let index = open.actions.len() as u32;
        let placement =
            Placement { batch: open.number, index, height: open.height, position: *notes };
        for (spend, leg) in action.spends().iter().zip(action.posted().legs()) {
            self.spend(spend.nullifier, spend.input);
            self.create(leg.commitment);
        }
        self.state.open.actions.push(*action);
        if self.state.open.actions.len() == BATCH_ACTIONS_MAX {
            self.next_batch()?;
        }
        Ok(placement)
    }

    fn spend(&mut self, nullifier: Nullifier, note: Option<Commitment>) {
        self.recent.insert(nullifier, self.state.nullifiers);
        self.state.nullifiers += 1;
        if let Some(note) = note {
            self.state.live.remove(&note);
        }
    }

    fn create(&mut self, note: Commitment) {
        self.state.live.insert(note, ());
        self.state.notes += 1;
    }

    fn reach(&mut self, height: Height) -> io::Result<()> {
        if height <= self.state.height {
            return Ok(());
        }
        self.state.height = height;
        let State { tombstones, open, .. } = &mut self.state;
        while tombstones.get_min().is_some_and(|(expiry, _)| *expiry < height) {
            tombstones.remove_min();
        }
        // A batch left open through an outage must not pass its old deadline on to new receipts.
        if !open.actions.is_empty() && height > open.height + 1 {
            self.next_batch()?;
        }
        Ok(())
    }

    /// Two leaders may both log the same entries, so those already here are skipped.
    fn log_inbox(&mut self, from: u64, entries: Vec<InboxEntry>) -> io::Result<()> {
        let Some(known) = self.state.inbox_logged.checked_sub(from) else { return Ok(()) };
        for entry in entries.into_iter().skip(known as usize) {
            self.state.inbox.push_back(entry);
            self.state.inbox_logged += 1;
        }
        if self.state.inbox.len() >= BATCH_INBOX_MAX && !self.state.open.actions.is_empty() {
            self.seal();
        }
        self.take_inbox()
    }

    fn next_batch(&mut self) -> io::Result<()> {
        self.seal();
        self.take_inbox()
    }

    fn seal(&mut self) {
        let State { open, height, nullifiers, nullifiers_before, .. } = &mut self.state;
        if open.actions.is_empty() {
            open.height = *height;
        }
        open.actions.shrink_to_fit();
        self.queued_actions += open.actions.len();
        let next = Draft { number: open.number + 1, ..Draft::default() };
        let sealed = Arc::new(std::mem::replace(open, next));
        nullifiers_before.push_back(*nullifiers);
        self.unbuilt.push_back(sealed.clone());
        self.newly_sealed.push(sealed);
    }

    /// Inbox entries come first in a batch (rule B3), so they wait while the open one has actions.
    fn take_inbox(&mut self) -> io::Result<()> {
        while self.state.open.actions.is_empty()
            && let Some(entry) = self.state.inbox.pop_front()
        {
            if self.state.open.inbox.len() == BATCH_INBOX_MAX {
                self.seal();
            }
            match entry {
                InboxEntry::Deposit(deposit) => self.create(deposit.commitment()),
                InboxEntry::Exit(exit) => {
                    match self.index_of(&exit.nullifier, Clearance::default())? {
                        None => {
                            self.spend(exit.nullifier, Some(exit.commitment));
                            self.state.open.paid_exits += 1;
                        }
                        // A void exit is proven against the parent state, which must hold its nullifier.
                        Some(index) if index >= self.state.sealed_nullifiers() => self.seal(),
                        Some(_) => {}
                    }
                }
            }
            self.state.open.inbox.push(entry);
        }
        Ok(())
    }
}

fn tombstone_of(action: &CheckedAction) -> state::Tombstone {
    (action.action().expiry(), action.posted().id())
}

//! How actions and inbox entries enter the open batch, and when it is sealed.

use std::io;
use std::sync::Arc;

use veil_protocol::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Commitment, Height, InboxEntry, Line, Nullifier, PublicKey,
    QueuedExit,
};
use veil_rpc::release::THIRD_LEVEL;

use super::{Batched, Chore, Draft, OrderingState, Placement, State};
use crate::history::Probe;
use crate::parcel::Prepared;

impl OrderingState {
    pub(super) fn accept(&mut self, action: &Prepared) -> io::Result<Placement> {
        let legs = action.legs().iter().map(|leg| (leg.nullifier, leg.input, leg.successor));
        self.place(Batched::Action(action.checked.clone()), legs)
    }

    /// Each of its `legs` is a nullifier, the input unless that is empty, and the successor.
    pub(super) fn place(
        &mut self,
        action: Batched,
        legs: impl Iterator<Item = (Nullifier, Option<Commitment>, Commitment)>,
    ) -> io::Result<Placement> {
        let State { open, height, notes, .. } = &mut self.state;
        if open.actions.is_empty() {
            (open.height, open.first_leg_position) = (*height, *notes);
        }
        open.positions.push(*notes);
        open.actions.push(action);
        let placement = open.placement(open.actions.len() - 1);
        for (nullifier, input, successor) in legs {
            self.spend(nullifier, input)?;
            self.create(successor);
        }
        if self.state.open.actions.len() == BATCH_ACTIONS_MAX {
            self.next_batch()?;
        }
        Ok(placement)
    }

    pub(super) fn do_chore(&mut self, chore: Chore) -> io::Result<()> {
        match chore {
            Chore::Observe { height, final_batches, charter, open_blocks_max, block } => {
                let state = &mut self.state;
                if height > state.height {
                    state.anchor = block.map(|hash| (height, hash));
                    state.heights.note_step(state.height..height);
                }
                state.final_batches = state.final_batches.max(final_batches);
                if let Some(later) = charter.filter(|it| it.revision > state.charter.revision) {
                    state.charter = later;
                }
                state.backlog.keep(state.open.number.saturating_sub(state.final_batches));
                self.reach(height, open_blocks_max)
            }
            Chore::Inbox { from, entries } => self.log_inbox(from, entries),
            Chore::Seal { batch } if batch == self.state.open.number => {
                let is_void = self.state.open.is_empty()
                    && !self.state.charter.version().allows_empty_batch();
                if is_void { Ok(()) } else { self.next_batch() }
            }
            Chore::Lineage { lineage, inbox_entries } => {
                let state = &mut self.state;
                if lineage.fence > state.lineage.fence {
                    let taken = state.inbox_logged - state.inbox.len() as u64;
                    state.notes_before_fence = state.notes + inbox_entries.saturating_sub(taken);
                }
                let is_third = self.orders.table().level() >= THIRD_LEVEL;
                let logged = &mut self.state.lineage;
                *logged = if is_third { lineage.no_lower_than(logged) } else { lineage };
                Ok(())
            }
            // The state machine carries out a rebuild.
            Chore::Seal { .. } | Chore::Rebuild { .. } => Ok(()),
        }
    }

    /// Repeats what a saved open batch did to the live notes and the nullifiers.
    pub(super) fn reopen_batch(&mut self) -> io::Result<()> {
        let (mut open, saved_notes) = (std::mem::take(&mut self.state.open), self.state.notes);
        let deposits = open.inbox.iter().filter_map(InboxEntry::deposit).count();
        let actions = Batched::all_checked(&open.actions, &self.rules);
        let legs: usize = actions.iter().map(|action| action.spends().len()).sum();
        self.state.notes = saved_notes - (deposits + legs) as u64;
        self.state.nullifiers = self.state.sealed_nullifiers();
        for entry in &open.inbox {
            match entry {
                InboxEntry::Deposit(deposit) => self.create(deposit.commitment()),
                InboxEntry::Exit(exit) => drop(self.pay(exit)?),
                InboxEntry::Closure(line) => drop(self.close(line)?),
            }
        }
        open.positions.clear();
        for action in &actions {
            open.positions.push(self.state.notes);
            for (spend, leg) in action.spends().iter().zip(action.posted().legs()) {
                self.spend(spend.nullifier, spend.input)?;
                self.create(leg.commitment);
            }
        }
        open.effects = std::mem::take(&mut self.state.open.effects);
        self.state.open = open;
        Ok(())
    }

    fn spend(&mut self, nullifier: Nullifier, note: Option<Commitment>) -> io::Result<()> {
        self.spent.insert(nullifier, self.state.nullifiers);
        self.state.nullifiers += 1;
        let effects = &mut self.state.open.effects;
        effects.nullifiers.push(nullifier);
        if let Some(note) = note {
            let old = || self.spent.history.position_of_old(&note).transpose();
            effects.inputs.extend(self.live.remove(&note).map(Ok).or_else(old).transpose()?);
        }
        Ok(())
    }

    fn create(&mut self, note: Commitment) {
        let (position, effects) = (self.state.notes, &mut self.state.open.effects);
        effects.dropped.extend(self.live.insert(note, position));
        effects.created.push((position, note));
        self.state.notes += 1;
    }

    /// Spends the exit's note, or returns the index of the nullifier that makes the exit void.
    /// The note is forgotten either way.
    fn pay(&mut self, exit: &QueuedExit) -> io::Result<Option<u64>> {
        self.state.open.effects.dropped.extend(self.live.remove(&exit.commitment));
        let earlier = self.spent.index_of(&exit.nullifier, Probe::default())?;
        if earlier.is_none() {
            self.spend(exit.nullifier, None)?;
        }
        Ok(earlier)
    }

    /// Parks the line's first step that no sealed batch has spent (rule R5), and returns how many
    /// nullifiers that takes. `None` if the open batch has that nullifier, and so cannot close it.
    fn close(&mut self, line: &Line) -> io::Result<Option<u64>> {
        let index_of = |nullifier: &_| self.spent.index_of(nullifier, Probe::default());
        let sealed = self.state.sealed_nullifiers();
        let step = line.closing_step(|nullifier| {
            index_of(nullifier).map(|index| index.is_some_and(|index| index < sealed))
        })?;
        let Some((parked, _)) = line.closing_exits(step).find(|(_, paid)| *paid) else {
            return Ok(Some(0));
        };
        if index_of(&parked.nullifier)?.is_some() {
            return Ok(None);
        }
        self.spend(parked.nullifier, None)?;
        Ok(Some(1))
    }

    fn reach(&mut self, height: Height, open_blocks_max: Height) -> io::Result<()> {
        let State { height: reached, tombstones, first_tombstones, open, charter, .. } =
            &mut self.state;
        *reached = height.max(*reached);
        for tombstones in [tombstones, first_tombstones] {
            while tombstones.get_min().is_some_and(|(expiry, _)| expiry < reached) {
                tombstones.remove_min();
            }
        }
        self.rules = charter.rules_at(*reached);
        // A batch left open must not pass its old deadline, or a spent key, on to new receipts.
        let is_outdated = height > open.height + open_blocks_max
            || charter.rules_at(open.height) != self.rules
            || (charter.version().lists_spent_keys() && !charter.covers(open.height));
        if is_outdated && !open.actions.is_empty() {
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

    pub(super) fn next_batch(&mut self) -> io::Result<()> {
        self.seal();
        self.take_inbox()
    }

    fn seal(&mut self) {
        let State { open, height, nullifiers, nullifiers_before, charter, backlog, .. } =
            &mut self.state;
        if open.actions.is_empty() {
            open.height = *height;
        }
        backlog.push(open.load(), open.height);
        let next = Draft { number: open.number + 1, ..Draft::default() };
        let sealed = Arc::new(std::mem::replace(open, next));
        nullifiers_before.push_back(*nullifiers);
        self.recent.push_back(sealed.clone());
        let rules = charter.rules_at(sealed.height);
        self.newly_sealed.push((sealed, rules));
    }

    /// Inbox entries come first in a batch (rule B3), so they wait while the open one has actions.
    fn take_inbox(&mut self) -> io::Result<()> {
        let mut weight: usize = self.state.open.inbox.iter().map(InboxEntry::weight).sum();
        while self.state.open.actions.is_empty()
            && let Some(entry) = self.state.inbox.pop_front()
        {
            if weight + entry.weight() > BATCH_INBOX_MAX {
                self.seal();
            }
            match &entry {
                InboxEntry::Deposit(deposit) => self.create(deposit.commitment()),
                InboxEntry::Exit(exit) => match self.pay(exit)? {
                    None => {
                        self.state.open.paid_exits += 1;
                        self.orders.note_exit(exit.nullifier);
                    }
                    // A void exit is proven against the parent state, which must hold its nullifier.
                    Some(index) if index >= self.state.sealed_nullifiers() => self.seal(),
                    Some(_) => {}
                },
                InboxEntry::Closure(line) => loop {
                    match self.close(line)? {
                        Some(parked) => {
                            self.state.open.paid_exits += parked;
                            let key = PublicKey::of_name(&line.owner);
                            break self.orders.note_exit(Nullifier::of_key(&key));
                        }
                        None => self.seal(),
                    }
                },
            }
            let is_new_batch = self.state.open.inbox.is_empty();
            weight = entry.weight() + if is_new_batch { 0 } else { weight };
            self.state.open.inbox.push(entry);
        }
        Ok(())
    }
}

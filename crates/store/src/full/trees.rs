//! Turns inbox entries and actions into the next batch, with all that its prover needs.

use veil_protocol::{
    Batch, CheckedAction, Commitment, Digest, Height, InboxEntry, InputSource, MultiProof,
    RollupState, Rules, SignatureSum, Statement, Witness,
};

use super::NoteTree;
use crate::{Error, NullifierSet};

/// A start inserts at most about this many nullifiers again, which takes two seconds.
const INSERTIONS_PER_CHECKPOINT: u64 = 1 << 19;

/// Both trees, and the state that they are in.
pub struct Trees {
    rules: Rules,
    state: RollupState,
    notes: NoteTree,
    nullifiers: NullifierSet,
    checkpointed_nullifiers: u64,
}

impl Trees {
    pub fn new(
        rules: Rules,
        state: RollupState,
        notes: NoteTree,
        nullifiers: NullifierSet,
    ) -> Self {
        assert_eq!(notes.frontier(), &state.notes, "the note tree is that of the state");
        Self { rules, checkpointed_nullifiers: state.nullifiers, state, notes, nullifiers }
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// For the batches built from now on.
    pub fn set_rules(&mut self, rules: Rules) {
        self.rules = rules;
    }

    pub fn state(&self) -> &RollupState {
        &self.state
    }

    pub fn notes(&self) -> &NoteTree {
        &self.notes
    }

    pub fn nullifiers(&self) -> &NullifierSet {
        &self.nullifiers
    }

    /// Takes note that the ledger's final state has this many nullifiers, so that no start will ask
    /// for fewer. Call it after each batch. Now and then it has another thread save a checkpoint.
    pub fn settled(&mut self, nullifiers: u64) {
        if self.state.nullifiers - self.checkpointed_nullifiers >= INSERTIONS_PER_CHECKPOINT {
            self.checkpointed_nullifiers = self.state.nullifiers;
            let checkpoint = self.nullifiers.checkpoint().reaching_back_to(nullifiers);
            let sync_notes = self.notes.syncer();
            self.nullifiers.in_background(|| sync_notes().and_then(|()| checkpoint.save()));
        }
    }

    /// Applies the next batch and returns its witness, which holds its statement and so the batch.
    /// `positions` says where in the note tree each leg's input is, leaving out the empty ones.
    ///
    /// An exit is paid unless an earlier batch spent its nullifier. A batch that could not be proven
    /// is an error, and changes nothing.
    pub fn build<'a>(
        &mut self,
        height: Height,
        inbox: Vec<InboxEntry>,
        actions: impl IntoIterator<Item = &'a CheckedAction>,
        positions: &[u64],
    ) -> Result<Witness, Error> {
        let actions = &Vec::from_iter(actions)[..];
        if actions.iter().any(|action| action.action().expiry() < height) {
            return Err(Error::Expired);
        }
        let batch = self.draft(height, &inbox, actions)?;
        let mut statement = self.state.advance(&self.rules, inbox, batch)?;

        // Everything that can refuse the batch comes before anything changes.
        let (insertion, opened) = rayon::join(
            || self.nullifiers.prepare(&statement.inserted, &statement.void),
            || self.open_inputs(&statement, actions, positions),
        );
        let ((inputs, note_paths), insertion) = (opened?, insertion?);

        let take_actions = || {
            let private = actions.iter().map(|action| action.action().clone()).collect();
            (private, SignatureSum::of_actions(&self.rules, actions.iter().copied()))
        };
        let (nullifiers, (extended, (actions, signature_sum))) = rayon::join(
            || self.nullifiers.apply(insertion),
            || rayon::join(|| self.notes.extend(&statement.new_notes), take_actions),
        );
        let (nullifiers, ()) = (nullifiers?, extended?);

        statement.batch.signature_sum = signature_sum;
        statement.batch.nullifier_root = self.nullifiers.root();
        statement.next.nullifier_root = self.nullifiers.root();
        self.state = statement.next.clone();
        Ok(Witness { statement, actions, inputs, note_paths, nullifiers })
    }

    /// The batch, all but its signature sum and its nullifier root.
    fn draft(
        &self,
        height: Height,
        inbox: &[InboxEntry],
        actions: &[&CheckedAction],
    ) -> Result<Batch, Error> {
        let spent = self.nullifiers.reader();
        let exits = inbox.iter().filter_map(InboxEntry::exit);
        let exits_paid = exits.map(|exit| Ok(spent.index_of(&exit.nullifier)?.is_none()));
        Ok(Batch {
            number: self.state.batches,
            parent: self.state.root(),
            height,
            inbox_entries: inbox.len().try_into().unwrap_or(u32::MAX),
            exits_paid: exits_paid.collect::<Result<_, Error>>()?,
            actions: actions.iter().map(|action| *action.posted()).collect(),
            signature_sum: SignatureSum([0; 32]),
            nullifier_root: Digest::ZERO,
        })
    }

    /// Where each leg's input is, and the paths of those under the parent's root (rule L1).
    fn open_inputs(
        &self,
        statement: &Statement,
        actions: &[&CheckedAction],
        positions: &[u64],
    ) -> Result<(Vec<InputSource>, MultiProof), Error> {
        let deposits = statement.inbox.iter().filter_map(InboxEntry::deposit).count() as u64;
        let (mut positions, mut under_parent) = (positions.iter(), Vec::new());
        let mut place = |input: Option<Commitment>, successor: u64| {
            let Some(input) = input else { return Some(InputSource::Empty) };
            let position = *positions.next()?;
            let Some(at) = position.checked_sub(statement.parent.notes.leaves()) else {
                under_parent.push((position, input));
                return Some(InputSource::Parent(position));
            };
            let is_there = at < successor && statement.new_notes[at as usize] == input;
            is_there.then_some(InputSource::Batch(at as u32))
        };
        let spends = actions.iter().flat_map(|it| it.spends()).zip(deposits..);
        let inputs = spends.map(|(spend, successor)| place(spend.input, successor));
        let inputs = inputs.collect::<Option<Vec<_>>>().ok_or(Error::UnknownInput)?;

        under_parent.sort_unstable_by_key(|(position, _)| *position);
        let (positions, wanted): (Vec<_>, Vec<_>) = under_parent.into_iter().unzip();
        let (found, paths) = self.notes.open_leaves(&positions)?;
        (found == wanted).then_some((inputs, paths)).ok_or(Error::UnknownInput)
    }
}

//! Turns inbox entries and actions into the next batch, with all that its prover needs.

use std::collections::HashMap;

use veil_protocol::{
    Batch, CheckedAction, Digest, Genesis, Height, InboxEntry, InputSource, MultiProof,
    RollupState, Rules, SignatureSum, Statement, Witness,
};

use crate::{Checkpoint, Error, Location, NoteTree, NullifierSet};

/// Both trees, and the state that they are in.
pub struct Trees {
    rules: Rules,
    state: RollupState,
    notes: NoteTree,
    nullifiers: NullifierSet,
}

impl Trees {
    /// The trees before the first batch.
    pub fn at_genesis(location: &Location, genesis: &Genesis) -> Result<Self, Error> {
        let notes = NoteTree::new(genesis.state.notes.clone());
        Self::open(location, genesis, genesis.state.clone(), notes)
    }

    /// The trees as they were when [`Self::state`] and [`Self::notes`] were saved, and the
    /// [`NullifierSet::key_file`] synced. Any later nullifiers are dropped.
    pub fn open(
        location: &Location,
        genesis: &Genesis,
        state: RollupState,
        notes: NoteTree,
    ) -> Result<Self, Error> {
        let nullifiers = NullifierSet::open(location, &genesis.aged, &state)?;
        Ok(Self::new(genesis.rules(), state, notes, nullifiers))
    }

    pub fn new(
        rules: Rules,
        state: RollupState,
        notes: NoteTree,
        nullifiers: NullifierSet,
    ) -> Self {
        assert_eq!(notes.frontier(), &state.notes, "the note tree is saved with its state");
        Self { rules, state, notes, nullifiers }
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

    /// See [`NullifierSet::checkpoint`].
    pub fn checkpoint(&mut self) -> Checkpoint {
        self.nullifiers.checkpoint()
    }

    /// Applies the next batch and returns its witness, which holds its statement and so the batch.
    ///
    /// An exit is paid unless an earlier batch spent its nullifier. A batch that could not be proven
    /// is an error, and changes nothing.
    pub fn build<'a>(
        &mut self,
        height: Height,
        inbox: Vec<InboxEntry>,
        actions: impl IntoIterator<Item = &'a CheckedAction>,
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
            || self.open_inputs(&statement, actions),
        );
        let ((inputs, note_paths), insertion) = (opened?, insertion?);

        let spent = actions.iter().flat_map(|it| it.spends()).flat_map(|spend| &spend.input);
        let update_notes = || {
            self.notes.extend(&statement.new_notes, |_| true);
            self.notes.forget(spent.chain(statement.exits().map(|(exit, _)| &exit.commitment)));
        };
        let take_actions = || {
            let private = actions.iter().map(|action| action.action().clone()).collect();
            (private, SignatureSum::of_actions(&self.rules, actions.iter().copied()))
        };
        let (nullifiers, ((), (actions, signature_sum))) = rayon::join(
            || self.nullifiers.apply(insertion),
            || rayon::join(update_notes, take_actions),
        );
        let nullifiers = nullifiers?;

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

    /// Where each leg's input is, and the paths of those under the parent's root.
    fn open_inputs(
        &self,
        statement: &Statement,
        actions: &[&CheckedAction],
    ) -> Result<(Vec<InputSource>, MultiProof), Error> {
        let inputs = self.find_inputs(statement, actions)?;
        let under_parent = inputs.iter().filter_map(|input| match input {
            InputSource::Parent(position) => Some(*position),
            InputSource::Empty | InputSource::Batch(_) => None,
        });
        let paths = self.notes.paths(under_parent).ok_or(Error::UnknownInput)?;
        Ok((inputs, paths))
    }

    /// Rule L1, for each leg.
    fn find_inputs(
        &self,
        statement: &Statement,
        actions: &[&CheckedAction],
    ) -> Result<Vec<InputSource>, Error> {
        let made_here: HashMap<_, u32> = statement.new_notes.iter().zip(0..).collect();
        let deposits = statement.inbox.iter().filter_map(InboxEntry::deposit).count() as u32;
        let spends = actions.iter().flat_map(|it| it.spends());
        let find = |(spend, successor): (&veil_protocol::Spend, u32)| {
            let Some(input) = &spend.input else { return Ok(InputSource::Empty) };
            let earlier = made_here.get(input).copied().filter(|index| *index < successor);
            (self.notes.position(input).map(InputSource::Parent))
                .or(earlier.map(InputSource::Batch))
                .ok_or(Error::UnknownInput)
        };
        spends.zip(deposits..).map(find).collect()
    }
}

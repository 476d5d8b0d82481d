//! Brings the trees' files to a wanted state, whatever they hold, from the leaves of its batches.

use std::ops::Range;
use std::sync::Arc;

use veil_disk::durable;
use veil_protocol::{Commitment, Genesis, Nullifier, RollupState};

use crate::key::KeySource;
use crate::spent::KeyFile;
use crate::{Error, Filling, Location, NoteTree, Trees};

/// The files, while they are being added to.
pub struct Refill {
    genesis: Arc<Genesis>,
    nullifiers: Filling,
    notes: NoteTree,
}

impl Refill {
    /// Tells whether the files have as many leaves as a state. They are checked only later.
    pub fn holds(
        location: &Location,
        genesis: &Genesis,
    ) -> Result<impl Fn(&RollupState) -> bool + use<>, Error> {
        durable::create_dir(&location.dir)?;
        let notes = NoteTree::leaves_held(&location.dir, &genesis.state.notes)?;
        let nullifiers = Self::key_file(location, genesis)?.count()? - 1;
        Ok(move |state: &RollupState| {
            state.nullifiers <= nullifiers && state.notes.leaves() <= notes
        })
    }

    /// Goes on from a `state` that the files [hold](Self::holds), and drops what came after it.
    pub fn after(
        location: &Location,
        genesis: &Arc<Genesis>,
        state: &RollupState,
    ) -> Result<Self, Error> {
        let notes =
            NoteTree::open(&location.dir, genesis.state.notes.clone(), state.notes.leaves())?;
        if notes.frontier() != &state.notes {
            return Err(Error::WrongNotes);
        }
        let nullifiers = Filling::after(location, &genesis.aged, state.nullifiers)?;
        Ok(Self { genesis: genesis.clone(), nullifiers, notes })
    }

    /// Reads leaves for another builder to [add](Self::add), unchecked. The files may be open as [`Trees`].
    pub fn read(
        location: &Location,
        genesis: &Genesis,
        nullifiers: Range<u64>,
        notes: Range<u64>,
    ) -> Result<(Vec<Nullifier>, Vec<Commitment>), Error> {
        let mut keys = vec![Default::default(); nullifiers.clone().count()];
        let file = KeyFile::open(&location.key_file(), genesis.aged.count.max(nullifiers.end) + 1)?;
        file.read_keys(nullifiers.start + 1, &mut keys)?;
        let notes = NoteTree::read_leaves(&location.dir, &genesis.state.notes, notes)?;
        Ok((keys.into_iter().map(Nullifier).collect(), notes))
    }

    /// Leaves the files holding nothing.
    pub fn discard(location: &Location) -> Result<(), Error> {
        durable::remove(&location.key_file())?;
        Ok(NoteTree::delete(&location.dir)?)
    }

    /// Takes in the leaves of the next batches.
    pub fn add(&mut self, nullifiers: &[Nullifier], notes: &[Commitment]) -> Result<(), Error> {
        self.nullifiers.add(nullifiers)?;
        Ok(self.notes.extend(notes)?)
    }

    /// Checks both trees against the `state` after the last batch that was added.
    pub fn finish(self, state: RollupState) -> Result<Trees, Error> {
        if self.notes.frontier() != &state.notes {
            return Err(Error::WrongNotes);
        }
        let nullifiers = self.nullifiers.into_set_with_tree(&state)?;
        Ok(Trees::new(self.genesis.rules(), state, self.notes, nullifiers))
    }

    /// It has at least the aged nullifiers.
    fn key_file(location: &Location, genesis: &Genesis) -> Result<KeyFile, Error> {
        match KeyFile::open(&location.key_file(), genesis.aged.count + 1) {
            Err(Error::DamagedKeyFile { .. } | Error::ShortKeyFile { .. }) => {
                KeyFile::create_seeded(&location.key_file(), &genesis.aged)
            }
            opened => opened,
        }
    }
}

impl Trees {
    /// The trees before the first batch.
    pub fn at_genesis(location: &Location, genesis: &Genesis) -> Result<Self, Error> {
        durable::create_dir(&location.dir)?;
        Refill::key_file(location, genesis)?;
        let state = &genesis.state;
        Refill::after(location, &Arc::new(genesis.clone()), state)?.finish(state.clone())
    }
}

//! A state that is made from the ledger alone, when the log no longer leads to the ledger's batches.
//!
//! Nothing public says which notes are spent, so every note until then is kept as an *old note*, and
//! its nullifier alone decides. The files get new names, so that the last snapshot stays whole.

use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::LedgerClient;
use veil_builder::recovery::each_final_batch;
use veil_disk::durable::{self, at};
use veil_protocol::{Aged, Genesis, Height, RollupState};
use veil_store::{Error, Filling, Location, Seal, SpentSet};

use crate::history::old_note_key;
use crate::ordering::{Draft, State};

pub const OLD_NOTES: &str = "old-notes";

/// What a snapshot says of the last rebuild.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Rebuilt {
    /// The final batches that it began from. It is never zero.
    pub batches: u64,
    pub old_notes: Seal,
}

/// A replica's nullifiers, and its old notes with the number of batches that made them.
pub struct Sets {
    pub spent: SpentSet,
    pub old_notes: Option<(u64, SpentSet)>,
}

impl Sets {
    pub fn open(
        location: &Location,
        aged: &Aged,
        seal: &Seal,
        rebuilt: Option<Rebuilt>,
    ) -> Result<Self, Error> {
        let Some(Rebuilt { batches, old_notes }) = rebuilt else {
            return SpentSet::open(location, aged, seal).map(Self::from);
        };
        let [spent_at, old_notes_at] = locations(location, batches);
        let old_notes = SpentSet::open(&old_notes_at, &Aged::default(), &old_notes)?;
        Ok(Self {
            spent: SpentSet::open(&spent_at, aged, seal)?,
            old_notes: Some((batches, old_notes)),
        })
    }
}

impl From<SpentSet> for Sets {
    fn from(spent: SpentSet) -> Self {
        Self { spent, old_notes: None }
    }
}

/// The state after the final block at `height`, whose batches came to `rollup`. Every replica gets
/// the same, as both roots are checked. It waits for the ledger for as long as that takes.
pub async fn from_ledger(
    ledger: &LedgerClient,
    genesis: &Genesis,
    location: &Location,
    height: Height,
    rollup: &RollupState,
) -> Result<(State, Sets), Error> {
    let [spent_at, old_notes_at] = locations(location, rollup.batches);
    let mut spent = Filling::new(&spent_at, &genesis.aged)?;
    let mut old_notes = Filling::new(&old_notes_at, &Aged::default())?;
    let (mut state, mut frontier) = (State::at_genesis(genesis), genesis.state.notes.clone());
    let take = |nullifiers: &[_], notes: &[_]| {
        state.nullifiers += nullifiers.len() as u64;
        state.nullifiers_before.push_back(state.nullifiers);
        frontier.extend(notes);
        spent.add(nullifiers)?;
        old_notes.add(&Vec::from_iter(notes.iter().map(old_note_key)))
    };
    each_final_batch(ledger, 0..rollup.batches, take).await?;

    let wrong =
        || Error::Io(io::Error::other("the ledger's final batches do not lead to its roots"));
    if frontier != rollup.notes {
        return Err(wrong());
    }
    // A replica that reported damage would discard its data.
    let spent = spent.into_set_under(rollup).map_err(|error| match error {
        Error::DamagedKeyFile { .. } => wrong(),
        error => error,
    })?;
    let state = State {
        height,
        final_batches: rollup.batches,
        notes: rollup.notes.leaves(),
        inbox_logged: rollup.inbox_cursor,
        open: Draft { number: rollup.batches, ..Draft::default() },
        ..state
    };
    Ok((state, Sets { spent, old_notes: Some((rollup.batches, old_notes.into_set()?)) }))
}

/// Deletes the key files, but for those of rebuilds from these numbers of batches. Zero stands for none.
pub fn keep_only(location: &Location, rebuilds: &[u64]) -> io::Result<()> {
    let names = |batches: &u64| match batches {
        0 => vec![location.name.clone()],
        _ => locations(location, *batches).map(|it| it.name).into(),
    };
    let kept: Vec<_> = rebuilds.iter().flat_map(names).collect();
    for entry in fs::read_dir(&location.dir).map_err(at(&location.dir))? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if (name.starts_with(&location.name) || name.starts_with(OLD_NOTES))
            && !kept.contains(&name)
        {
            durable::remove(&location.dir.join(name))?;
        }
    }
    Ok(())
}

/// Of the nullifiers and the old notes, after a rebuild from this many `batches`.
fn locations(first: &Location, batches: u64) -> [Location; 2] {
    let old_notes = Location {
        name: format!("{OLD_NOTES}-{batches}"),
        cache_dir: first.cache_dir.join(OLD_NOTES),
        memory_bytes: first.memory_bytes / 2,
        dir: first.dir.clone(),
    };
    [Location { name: format!("{}-{batches}", first.name), ..first.clone() }, old_notes]
}

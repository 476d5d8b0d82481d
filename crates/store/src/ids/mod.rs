//! The ids of ended orders, each with its outcome, so that an id is not used twice.
//!
//! Ids are numbered in the order of the log, and each run of a fixed number is a *generation*. The
//! log remembers the generation that it is filling and the one before. So what it remembers follows
//! from how many ids it has ended, and not from a clock, a disk or how far a replica has stored them.
//!
//! A second such store keeps the orders' final rows, as outcomes of more `BYTES`.

mod generation;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable::{self, at};

use self::generation::{Generation, GenerationReader, GenerationSeal, OUTCOME_BYTES, ReadFile};
use crate::key::Key;
use crate::{Checkpoint, Error, Location};

/// At 30,000 ids a second, a generation lasts five hours. Two take 52 GB.
pub const GENERATION_IDS: NonZeroU64 = NonZeroU64::new(1 << 29).unwrap();

/// A cryptographic hash of an id.
pub type IdKey = Key;

/// What became of an order. The store does not read it.
pub type IdOutcome<const BYTES: usize = OUTCOME_BYTES> = [u8; BYTES];

/// The writer's side of the ids.
pub struct Ids<const BYTES: usize = OUTCOME_BYTES> {
    location: Location,
    generation_ids: NonZeroU64,
    /// One or two, the older first. The last is never full.
    generations: VecDeque<Generation<BYTES>>,
    readers: Arc<ArcSwap<Vec<GenerationReader<BYTES>>>>,
}

/// Looks ids up from any thread, and never waits for the writer. Clones are cheap.
#[derive(Clone)]
pub struct IdReader<const BYTES: usize = OUTCOME_BYTES> {
    generation_ids: NonZeroU64,
    readers: Arc<ArcSwap<Vec<GenerationReader<BYTES>>>>,
}

/// Names the remembered ids and their outcomes. It shows damage, but not forgery.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdsSeal<const BYTES: usize = OUTCOME_BYTES> {
    generation_ids: NonZeroU64,
    older: Option<GenerationSeal<BYTES>>,
    newer: GenerationSeal<BYTES>,
}

impl<const BYTES: usize> Ids<BYTES> {
    /// Starts with no ids. Every replica must be given the same `generation_ids`.
    pub fn create(location: &Location, generation_ids: NonZeroU64) -> Result<Self, Error> {
        Ok(Self::new(location, generation_ids, [Generation::create(location, 0)?].into()))
    }

    /// Opens the ids as they were when they gave this `seal`, and drops later ones.
    pub fn open(location: &Location, seal: &IdsSeal<BYTES>) -> Result<Self, Error> {
        let generations = seal.generations().map(|seal| Generation::open(location, seal));
        Ok(Self::new(location, seal.generation_ids, generations.collect::<Result<_, _>>()?))
    }

    pub fn reader(&self) -> IdReader<BYTES> {
        IdReader { generation_ids: self.generation_ids, readers: self.readers.clone() }
    }

    /// How many ids were ever added, the forgotten ones included.
    pub fn count(&self) -> u64 {
        self.newer().number * self.generation_ids.get() + self.newer().count()
    }

    /// Adds `ids` after the last. The caller knows that none of them is remembered or repeats.
    pub fn append(&mut self, mut ids: &[(IdKey, IdOutcome<BYTES>)]) -> Result<(), Error> {
        while !ids.is_empty() {
            let room = self.generation_ids.get() - self.newer().count();
            let (fitting, rest) = ids.split_at((ids.len() as u64).min(room) as usize);
            self.generations.back_mut().expect("there is a generation").append(fitting)?;
            if fitting.len() as u64 == room {
                self.begin_generation()?;
            }
            ids = rest;
        }
        Ok(())
    }

    /// What [`Self::open`] needs to open the ids as they are now, here or from copies of the files.
    pub fn seal(&self) -> IdsSeal<BYTES> {
        IdsSeal {
            generation_ids: self.generation_ids,
            older: self.generations.iter().nth_back(1).map(Generation::seal),
            newer: self.newer().seal(),
        }
    }

    /// All that a copy needs: some files, and how many bytes of each. Later ids leave those bytes alone.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        self.generations.iter().flat_map(Generation::files).collect()
    }

    /// Save these before each snapshot, so that a start need not read every id. They make only the
    /// keys durable, so a snapshot must still sync all of [`Self::files`].
    pub fn checkpoints(&self) -> Vec<Checkpoint> {
        self.generations.iter().map(Generation::checkpoint).collect()
    }

    /// Deletes the generations that are forgotten, unless the snapshot with this `seal` needs them.
    pub fn delete_unused(&self, seal: &IdsSeal<BYTES>) -> io::Result<()> {
        let current = self.generations.iter().map(|generation| generation.number);
        let used = Vec::from_iter(seal.generations().map(|seal| seal.number).chain(current));
        for dir in [&self.location.dir, &self.location.cache_dir] {
            for entry in fs::read_dir(dir).map_err(at(dir))? {
                let path = entry.map_err(at(dir))?.path();
                match generation::number_of::<BYTES>(&path) {
                    Some(number) if used.contains(&number) => {}
                    Some(_) if path.is_dir() => fs::remove_dir_all(&path).map_err(at(&path))?,
                    Some(_) => durable::remove(&path)?,
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn new(
        location: &Location,
        generation_ids: NonZeroU64,
        generations: VecDeque<Generation<BYTES>>,
    ) -> Self {
        let readers = Arc::default();
        let ids = Self { location: location.clone(), generation_ids, generations, readers };
        ids.publish();
        ids
    }

    fn newer(&self) -> &Generation<BYTES> {
        self.generations.back().expect("there is a generation")
    }

    fn begin_generation(&mut self) -> Result<(), Error> {
        let next = Generation::create(&self.location, self.newer().number + 1)?;
        if self.generations.len() == 2 {
            self.generations.pop_front();
        }
        self.generations.push_back(next);
        self.publish();
        Ok(())
    }

    fn publish(&self) {
        self.readers.store(Arc::new(self.generations.iter().map(Generation::reader).collect()));
    }
}

impl<const BYTES: usize> IdReader<BYTES> {
    /// The outcome of each of `keys` that is stored, and that the log remembers once it has ended
    /// `count` ids. The writer may be behind the log, but never ahead of it.
    pub fn outcomes_of(
        &self,
        keys: &[IdKey],
        count: u64,
    ) -> io::Result<Vec<Option<IdOutcome<BYTES>>>> {
        let oldest = (count / self.generation_ids).saturating_sub(1);
        let mut outcomes = vec![None; keys.len()];
        for reader in self.readers.load().iter().filter(|reader| reader.number >= oldest) {
            for (outcome, found) in outcomes.iter_mut().zip(reader.outcomes_of(keys)?) {
                *outcome = found.or(*outcome);
            }
        }
        Ok(outcomes)
    }
}

impl<const BYTES: usize> IdsSeal<BYTES> {
    /// Whether a copy of the file `name` is sound. `None` if that is no file of these ids.
    pub fn fits(&self, name: &str, read: ReadFile) -> io::Result<Option<bool>> {
        let number = generation::number_of::<BYTES>(Path::new(name));
        let seal = self.generations().find(|seal| Some(seal.number) == number);
        seal.map(|seal| seal.fits(name, read)).transpose()
    }

    fn generations(&self) -> impl Iterator<Item = &GenerationSeal<BYTES>> {
        self.older.iter().chain([&self.newer])
    }
}

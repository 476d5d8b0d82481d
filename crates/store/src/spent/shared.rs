//! What a set's writer shares with other threads: those that look nullifiers up, and those that save it.

use std::io;
use std::sync::{Arc, OnceLock};

use veil_protocol::Nullifier;

use super::checkpoint::{Addition, Checkpoints, Moment};
use super::index::Index;
use crate::file::Place;
use crate::room::{Budget, Footprint};
use crate::{Error, Location};

pub struct Shared {
    pub index: Index,
    pub location: Location,
    /// Where the derived files are. There are checkpoints only if they are kept.
    pub place: Place,
    pub checkpoints: Option<Checkpoints>,
    footprint: Footprint,
    /// The first sign that a file is damaged.
    damage: OnceLock<String>,
}

/// Looks nullifiers up from any thread, and never waits for the writer. Clones are cheap.
///
/// It sees all of an insertion once that has returned, and may see any part of it before.
#[derive(Clone)]
pub struct NullifierReader(pub(super) Arc<Shared>);

/// The set as it was at one moment, ready to be saved on another thread.
#[must_use]
pub struct Checkpoint {
    shared: Arc<Shared>,
    moment: Moment,
}

impl Shared {
    pub fn new(index: Index, location: Location, place: Place, footprint: Footprint) -> Self {
        let checkpoints = match &place {
            Place::Kept(dir) => Some(Checkpoints::new(dir, &index)),
            _ => None,
        };
        Self { index, location, place, checkpoints, footprint, damage: OnceLock::new() }
    }

    pub fn budget(&self, len: u64) -> Budget {
        let mut budget = self.location.budget(len);
        budget.index_is_resident &= matches!(self.place, Place::Kept(_) | Place::Nameless(_));
        budget
    }

    /// Does `work` on the files. Once any has failed other than for lack of room, the set answers
    /// nothing more, and its next start rebuilds it.
    pub fn guard<T>(&self, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if let Some(cause) = self.damage.get() {
            return Err(Error::Withdrawn { cause: cause.clone() });
        }
        work().inspect_err(|error| {
            if !error.is_lack_of_room() && self.damage.set(error.to_string()).is_ok() {
                tracing::error!(%error, "the nullifier set is damaged");
                self.checkpoints.iter().for_each(Checkpoints::withdraw);
            }
        })
    }
}

impl NullifierReader {
    /// How many nullifiers were spent before this one, the aged ones included, or `None` if it is not
    /// spent. Its leaf is at the next position, after the sentinel's.
    pub fn index_of(&self, nullifier: &Nullifier) -> io::Result<Option<u64>> {
        Ok(self.indexes_of([nullifier])?[0])
    }

    /// [`Self::index_of`] for each. It is much quicker than one by one, as their waits overlap.
    pub fn indexes_of<'a>(
        &self,
        nullifiers: impl IntoIterator<Item = &'a Nullifier>,
    ) -> io::Result<Vec<Option<u64>>> {
        let keys = nullifiers.into_iter().map(|nullifier| &nullifier.0);
        let positions = self.0.guard(|| self.0.index.positions_of(keys))?;
        Ok(positions.into_iter().map(|position| position?.checked_sub(1)).collect())
    }

    /// About how many more nullifiers the disks and the memory have room for, if nothing else grows.
    /// It asks the system, so call it once a batch rather than once a trade.
    pub fn room(&self) -> io::Result<u64> {
        self.0.guard(|| Ok(()))?;
        self.0.location.room(&self.0.place, self.0.footprint)
    }
}

impl Checkpoint {
    pub(super) fn new(shared: &Arc<Shared>, index_sweep: u64) -> Self {
        Self { shared: shared.clone(), moment: Moment::of(&shared.index, index_sweep) }
    }

    pub(crate) fn with(mut self, addition: impl Addition + 'static) -> Self {
        self.moment.addition = Some(Box::new(addition));
        self
    }

    /// Keeps a start quick for a set of only `count` nullifiers too, however many checkpoints ago that was.
    pub(crate) fn reaching_back_to(mut self, count: u64) -> Self {
        self.moment.floor_max = count + 1;
        self
    }

    /// It waits for the disk, but insertions do not wait for it.
    pub fn save(self) -> io::Result<()> {
        let Shared { checkpoints, index, .. } = &*self.shared;
        checkpoints.as_ref().map_or(Ok(()), |checkpoints| checkpoints.save(index, self.moment))
    }
}

//! The directory in which an audit keeps its place: its nullifier set, and a bookmark.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::ChainState;
use veil_disk::checked;
use veil_disk::durable::{self, at};
use veil_protocol::{ChainId, Encoded, Format};
use veil_store::Location;

use crate::{Error, LateBatch};

const BOOKMARK_FILE: &str = "bookmark";

/// All that an audit knows after a good block, but for the nullifiers themselves.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Bookmark {
    pub chain: ChainState,
    pub late: Vec<LateBatch>,
}

impl Encoded for Bookmark {
    const FORMAT: Format = Format { name: "bookmark", version: 1, bytes_max: usize::MAX };
}

/// Only one audit has it at a time.
pub struct StateDir {
    path: PathBuf,
    _lock: File,
}

impl StateDir {
    /// Creates the directory if need be.
    pub fn open(path: &Path) -> Result<Self, Error> {
        durable::create_dir(path).map_err(Error::State)?;
        let lock = File::open(path).map_err(at(path)).map_err(Error::State)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(Error::StateInUse(path.to_owned())),
            Err(TryLockError::Error(error)) => Err(Error::State(at(path)(error))),
        }
    }

    pub(crate) fn nullifiers(&self) -> Location {
        Location::new(&self.path)
    }

    /// Refuses the directory of another chain's audit, and that of a node, whose nullifiers it would cut.
    pub(crate) fn claim(&self, chain: &ChainId) -> Result<(), Error> {
        veil_disk::owner::claim(&self.path, &format!("an auditor of chain {chain}"))
            .map_err(Error::State)
    }

    pub(crate) fn read(&self) -> Result<Option<Bookmark>, Error> {
        let contents = match checked::read(&self.path.join(BOOKMARK_FILE)) {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                return Err(self.unusable("its bookmark is damaged"));
            }
            contents => contents.map_err(Error::State)?,
        };
        contents.as_deref().map(Bookmark::decode).transpose().map_err(|cause| self.unusable(cause))
    }

    /// The nullifiers that the bookmark covers must be on disk already.
    pub(crate) fn write(&self, bookmark: &Bookmark) -> Result<(), Error> {
        checked::write(&self.path.join(BOOKMARK_FILE), &bookmark.encode()).map_err(Error::State)
    }

    pub(crate) fn unusable(&self, cause: impl ToString) -> Error {
        Error::UnusableState { dir: self.path.clone(), cause: cause.to_string() }
    }
}

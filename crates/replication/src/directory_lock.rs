//! Taking a member's directories, unless they are in use or hold another's data.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable::{self, at};
use veil_disk::owner;

use crate::error::is_damage;
use crate::files::holds_data;
use crate::{Config, Error, record};

/// Holds a [`Seat`]. Written once the member has first caught up, and removed before anything is
/// discarded.
pub(crate) const SEAT: &str = "owner";
pub(crate) const LOG: &str = "log";

/// A member's place in its group.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seat {
    authority: [u8; 32],
    role: String,
    member: usize,
    /// The number of seats when the directory was first used.
    pub size: usize,
}

pub(crate) struct DirectoryLock {
    pub seat: Seat,
    owner: String,
    /// The data directory and that of the growing files, each with its lock.
    dirs: [(PathBuf, File); 2],
}

impl DirectoryLock {
    pub fn new(config: &Config, group: &str, growing_dir: &Path) -> Result<Self, Error> {
        let (url, member, data_dir) = (config.own_url(), config.member, &config.data_dir);
        let (authority, role) = (url.authority().to_bytes(), url.role().to_string());
        let mut locked = Self {
            owner: format!("{role} {member} of {group}"),
            seat: Seat { authority, role, member, size: config.members.len() },
            dirs: [lock(data_dir)?, lock(growing_dir)?],
        };
        locked.is_marked(data_dir)?;
        let seat = match record::read::<Seat>(&data_dir.join(SEAT)) {
            Err(error) if is_damage(&error) => None,
            seat => seat?,
        };
        locked.seat.size = seat.as_ref().map_or(locked.seat.size, |stored| stored.size);
        if seat.is_some_and(|seat| seat != locked.seat) {
            return Err(unknown_data(data_dir));
        }
        let growing_is_marked = locked.is_marked(growing_dir)?;
        if !data_dir.join(LOG).exists() {
            // Releases up to 0.3.0 left no mark, and a new member would cut their files to nothing.
            if !growing_is_marked && holds_data(growing_dir)? {
                return Err(unknown_data(growing_dir));
            }
            locked.mark()?;
        }
        Ok(locked)
    }

    fn is_marked(&self, dir: &Path) -> Result<bool, Error> {
        owner::check(dir, &self.owner).map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => Error::ForeignData(error.to_string()),
            _ => error.into(),
        })
    }

    /// Data with no mark gets one only after it has opened, which shows that it is this member's.
    pub fn mark(&self) -> io::Result<()> {
        self.dirs.iter().try_for_each(|(dir, _)| owner::claim(dir, &self.owner))
    }

    pub fn dirs(&self) -> [PathBuf; 2] {
        self.dirs.each_ref().map(|(dir, _)| dir.clone())
    }

    /// Should this fail, the locks go with the last handles.
    pub fn release(&self) {
        self.dirs.iter().for_each(|(_, lock)| drop(lock.unlock()));
    }
}

fn lock(dir: &Path) -> Result<(PathBuf, File), Error> {
    durable::create_dir(dir)?;
    let lock = File::open(dir).map_err(at(dir))?;
    match lock.try_lock() {
        Ok(()) => Ok((dir.into(), lock)),
        Err(TryLockError::WouldBlock) => Err(Error::Locked(dir.into())),
        Err(TryLockError::Error(error)) => Err(at(dir)(error).into()),
    }
}

fn unknown_data(dir: &Path) -> Error {
    Error::ForeignData(format!(
        "{} holds the data of another member or cluster; use this member's own directory, or an \
         empty one",
        dir.display()
    ))
}

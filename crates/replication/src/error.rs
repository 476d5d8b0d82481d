use std::{io, path::PathBuf, sync::Arc};

use crate::COMMAND_BYTES_MAX;

/// Why a replica did not start, or stopped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("the replication settings are wrong: {0}")]
    Config(&'static str),
    #[error("{} is in use by another process; stop that one first", .0.display())]
    Locked(PathBuf),
    #[error("{0}")]
    ForeignData(String),
    #[error(
        "the data is damaged ({0}) and there is no other member to copy it from; restore a backup"
    )]
    Damaged(String),
    #[error(
        "this member has moved to {0}, so this machine is no longer part of its group; to undo that, \
         run `veil cluster replace` with this machine's address, copy the whole folder here, and start that"
    )]
    Replaced(String),
    #[error("this member has been removed from its group; delete its folder")]
    Removed,
    #[error(
        "this member has gone on from data that is older than its group's last change of members; \
         empty its data directory, and start it again"
    )]
    LeftBehind,
    /// Another machine may have voted in its place meanwhile, so it must rejoin as at any start.
    #[error("this member has moved away and back, so it must rejoin its group")]
    MovedBack,
    /// It kept running while another disk was trusted. Its next start copies the group's data.
    #[error("the group has given up this member's data, so it must rejoin")]
    GivenUp,
    /// See [`crate::rejoin`](fn@crate::rejoin).
    #[error("the operator has told this member to rejoin its group")]
    Recalled,
    #[error("storage failed: {0}; free or repair the disk, then start the node again")]
    Storage(Arc<io::Error>),
    #[error("replication stopped: {0}; fix that, then start the node again")]
    Halted(String),
    #[error(transparent)]
    Transport(Arc<veil_rpc::Error>),
}

impl Error {
    pub(crate) fn halted(cause: impl ToString) -> Self {
        Self::Halted(cause.to_string())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Storage(Arc::new(error))
    }
}

impl From<veil_rpc::Error> for Error {
    fn from(error: veil_rpc::Error) -> Self {
        Self::Transport(Arc::new(error))
    }
}

/// Why a proposal has no output. Only after [`Unknown`](Self::Unknown) can it still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    #[error("this replica is not leading; try another")]
    NotLeader {
        /// The leader's position among the members, if it is known.
        leader: Option<usize>,
    },
    #[error("too many commands are waiting for the log; retry shortly")]
    Busy,
    #[error("a command of {bytes} bytes is over the limit of {COMMAND_BYTES_MAX}")]
    TooLarge { bytes: usize },
    #[error("leadership ended with the command in flight, so it may or may not be applied")]
    Unknown,
}

/// No majority confirmed in time that this replica is up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica cannot confirm that it is up to date; try another")]
pub struct ReadError;

/// Whether `error` comes of a disk or a quota that is full. It goes by the words, as openraft keeps no
/// more of a cause than those.
pub fn is_full_disk(error: &(dyn std::error::Error + 'static)) -> bool {
    const ENOSPC: i32 = 28;
    const EDQUOT: i32 = 122;
    let signs = [ENOSPC, EDQUOT].map(io::Error::from_raw_os_error);
    let signs = signs.into_iter().chain([io::ErrorKind::StorageFull.into()]);
    let causes = std::iter::successors(Some(error), |cause| cause.source());
    let text = String::from_iter(causes.map(ToString::to_string));
    signs.into_iter().any(|sign| text.contains(&sign.to_string()))
}

/// An error that says stored bytes are wrong, as opposed to out of reach.
pub(crate) fn damage(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

//! Why a replica cannot run.

use std::io;
use std::path::PathBuf;

/// Why a replica cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// A key file belongs to another chain.
    #[error("{0} is not the key named in genesis; use the files of one `veil cluster init`")]
    WrongKey(PathBuf),
    /// A key file, certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// The log or the state machine has failed.
    #[error(transparent)]
    Replication(#[from] veil_replication::Error),
    /// The builder inside cannot start.
    #[error(transparent)]
    Builder(#[from] veil_builder::Error),
    /// The data directory cannot be used.
    #[error(transparent)]
    Io(#[from] io::Error),
}

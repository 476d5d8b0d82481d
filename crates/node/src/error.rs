use std::io;
use std::path::PathBuf;

/// Why a node cannot run.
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
    /// A thread could not start, or has crashed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

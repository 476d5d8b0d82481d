//! What can go wrong with a wallet directory.

use std::io;
use std::path::PathBuf;

/// Why a wallet directory could not be used.
#[derive(Debug, thiserror::Error)]
pub enum VaultError {
    /// No wallet was ever made there.
    #[error("no wallet in {0}; make one with `veil wallet new` or `veil wallet restore`")]
    Missing(PathBuf),
    /// Making a wallet there would destroy a key.
    #[error("{0} already holds a wallet; choose another directory with --wallet")]
    Exists(PathBuf),
    /// An empty passphrase protects nothing.
    #[error("the passphrase is empty; choose one, at the prompt or in VEIL_PASSPHRASE")]
    EmptyPassphrase,
    /// The key file did not open.
    #[error("wrong passphrase; if it is lost, run `veil wallet restore` in a new directory")]
    WrongPassphrase,
    /// Another process kept the lock.
    #[error("another command is using the wallet in {0}; try again when it has finished")]
    Busy(PathBuf),
    /// Another process keeps the wallet's quotes.
    #[error("the wallet in {0} is being served already; stop that `veil wallet serve` first")]
    Served(PathBuf),
    /// Written by a later release.
    #[error("{0} has format version {1}, which this release cannot read; upgrade veil")]
    UnknownVersion(PathBuf, u8),
    /// A file fails its checks.
    #[error("{0} is damaged; run `veil wallet restore` in a new directory")]
    Damaged(PathBuf),
    /// The file system failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

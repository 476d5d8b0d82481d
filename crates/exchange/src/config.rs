//! An exchange member's settings, and why it may not run.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use veil_rpc::{ClientLimits, Identity, NodeUrl, Role};

/// Everything that one member of an exchange needs. It holds none of the operator's keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where traders and the other members connect.
    pub listen: SocketAddr,
    /// Holds the book, encrypted.
    pub data_dir: PathBuf,
    /// The key file that encrypts the book. Every member has the same. Keep it outside `data_dir`.
    pub data_key: PathBuf,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// Where matches are sent. Markets are spread over all of them.
    pub gateways: Vec<NodeUrl>,
    /// Every base-ledger replica. They tell the fee, and which certificates are revoked.
    pub ledgers: Vec<NodeUrl>,
    /// A certificate with the exchange role.
    pub identity: Identity,
    /// The exchange's members. Left out, this is the only one, and its log is in `data_dir`.
    pub replication: Option<veil_replication::Config>,
    /// What one client may use.
    #[serde(default)]
    pub limits: ClientLimits,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// Why a member cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// A key file, certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// The log or the state machine has failed.
    #[error(transparent)]
    Replication(#[from] veil_replication::Error),
    /// The files of release 0.1.0 or 0.2.0 cannot be taken over.
    #[error(
        "cannot take over the book of an earlier release, whose files are unchanged: {0}; check the \
         data key, or bring those files back from a backup"
    )]
    OldBook(io::Error),
    /// A file cannot be removed, or a thread cannot be started.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Config {
    pub(crate) fn replication(&self) -> Result<veil_replication::Config, veil_rpc::Error> {
        if let Some(replication) = &self.replication {
            return Ok(replication.clone());
        }
        let authority = self.gateways.first().ok_or(veil_rpc::Error::NoUrls)?.authority();
        let own = NodeUrl::new(Role::Exchange, &self.listen.to_string(), authority)?;
        Ok(veil_replication::Config::new(self.data_dir.join("raft"), vec![own], 0))
    }
}

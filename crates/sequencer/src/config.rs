//! A sequencer replica's settings.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use veil_builder::Cache;
use veil_rpc::{Identity, NodeUrl};
use veil_store::Location;

/// Everything that one replica needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where gateways, builders, provers and the other replicas connect.
    pub listen: SocketAddr,
    /// Holds the nullifier set and the batches that are not final. It is created if it is missing.
    pub data_dir: PathBuf,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// The key file that encrypts private data. All replicas share it. Keep it outside `data_dir`.
    pub data_key: PathBuf,
    /// The key file that signs posts. A sequencer that has it runs a builder too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_key: Option<PathBuf>,
    /// The key file that signs receipts.
    pub receipt_key: PathBuf,
    /// Every base-ledger replica.
    pub ledgers: Vec<NodeUrl>,
    /// A certificate with the sequencer role.
    pub identity: Identity,
    /// The replica group, and where the log is kept.
    pub replication: veil_replication::Config,
    /// What must stay free.
    #[serde(default)]
    pub reserves: Reserves,
    /// Where the nullifier set's index and a builder's trees are kept. A start rebuilds what is lost.
    #[serde(default)]
    pub cache: Cache,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// New actions are refused while less than this is free. It leaves room to settle what was promised.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reserves {
    /// On each disk that the replica writes to.
    pub disk_mib: u64,
    /// On the machine, or in the process's control group if that is less.
    pub memory_mib: u64,
}

impl Config {
    /// Where the nullifier set is kept.
    pub fn nullifier_location(&self) -> Location {
        self.location(&self.data_dir, "sequencer")
    }

    pub(crate) fn builder_location(&self) -> Location {
        self.location(&self.data_dir.join("builder"), "builder-in-sequencer")
    }

    /// A builder inside takes half of the cache's memory.
    fn location(&self, data_dir: &Path, user: &str) -> Location {
        let whole = self.cache.location(data_dir, &format!("{user}-{}", self.replication.member));
        let users = if self.operator_key.is_some() { 2 } else { 1 };
        Location { memory_bytes: whole.memory_bytes / users, ..whole }
    }
}

impl Default for Reserves {
    fn default() -> Self {
        Self { disk_mib: 1024, memory_mib: 256 }
    }
}

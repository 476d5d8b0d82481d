//! A sequencer replica's settings.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use veil_rpc::{Identity, NodeUrl};
use veil_store::Location;

/// Everything that one replica needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where gateways, provers and the other replicas connect.
    pub listen: SocketAddr,
    /// Holds the nullifier set, the witnesses and the proofs. It is created if it is missing.
    pub data_dir: PathBuf,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// The key file that encrypts private data. All replicas share it. Keep it outside `data_dir`.
    pub data_key: PathBuf,
    /// The key file that signs posts.
    pub operator_key: PathBuf,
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
    /// Where the nullifier set's index and tree are kept. If they are lost, a start rebuilds them.
    #[serde(default)]
    pub cache: Cache,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// 42 bytes a nullifier on disk, and the memory that spares the disk some of its work.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cache {
    /// The default is a third of the machine's memory.
    pub memory_mib: Option<u64>,
    /// The default is inside the data directory.
    pub dir: Option<PathBuf>,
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
    pub(crate) fn nullifier_location(&self) -> Location {
        let default = Location::new(self.data_dir.join("nullifiers"));
        let Cache { memory_mib, dir } = self.cache.clone();
        // Replicas on one machine may be given the same directory.
        let own = |dir: PathBuf| dir.join(format!("sequencer-{}", self.replication.member));
        Location {
            cache_dir: dir.map_or_else(|| self.data_dir.join("cache"), own),
            memory_bytes: memory_mib
                .map_or(default.memory_bytes, |mib| mib.saturating_mul(1 << 20)),
            ..default
        }
    }
}

impl Default for Reserves {
    fn default() -> Self {
        Self { disk_mib: 1024, memory_mib: 256 }
    }
}

//! A builder's settings.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use veil_rpc::{Identity, NodeUrl};
use veil_store::Location;

/// Everything that a builder on its own needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where provers and sequencers connect.
    pub listen: SocketAddr,
    /// How they reach it there. The sequencers pass this on to the provers.
    pub url: NodeUrl,
    /// Holds the trees, which are public and can be made again. It is created if it is missing.
    pub data_dir: PathBuf,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// The key file that signs posts.
    pub operator_key: PathBuf,
    /// Every sequencer replica.
    pub sequencers: Vec<NodeUrl>,
    /// Every base-ledger replica.
    pub ledgers: Vec<NodeUrl>,
    /// A certificate with the builder role.
    pub identity: Identity,
    /// Where the nullifier set's index and tree are kept. If they are lost, a start rebuilds them.
    #[serde(default)]
    pub cache: Cache,
    /// No trades are admitted on this builder's word while less of its disks is free. The default is 1024.
    pub reserve_mib: Option<u64>,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// What is derived from a nullifier set on disk, and the memory that spares the disk some of its work.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cache {
    /// The default is a third of the machine's memory.
    pub memory_mib: Option<u64>,
    /// The default is inside the data directory.
    pub dir: Option<PathBuf>,
}

impl Cache {
    /// The location of the set in `data_dir`. Nodes on one machine may be given the same cache
    /// directory, so each takes a folder of its `own_name` there.
    pub fn location(&self, data_dir: &Path, own_name: &str) -> Location {
        let default = Location::new(data_dir.join("nullifiers"));
        Location {
            cache_dir: self.dir.as_ref().map_or(data_dir.join("cache"), |dir| dir.join(own_name)),
            memory_bytes: (self.memory_mib)
                .map_or(default.memory_bytes, |mib| mib.saturating_mul(1 << 20)),
            ..default
        }
    }
}

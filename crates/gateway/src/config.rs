//! A gateway's settings.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use veil_rpc::{ClientLimits, Identity, NodeUrl};

/// Everything that a gateway needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where traders connect.
    pub listen: SocketAddr,
    /// Where it notes the ledger's latest final block. Releases up to 0.4.0 named none.
    #[serde(default = "default_data_dir")]
    pub data_dir: PathBuf,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// The key file that opens sealed legs.
    pub unsealing_key: PathBuf,
    /// Every sequencer replica.
    pub sequencers: Vec<NodeUrl>,
    /// Every base-ledger replica. They tell which certificates are revoked.
    pub ledgers: Vec<NodeUrl>,
    /// A certificate with the gateway role.
    pub identity: Identity,
    /// What one client may use.
    #[serde(default)]
    pub limits: ClientLimits,
    /// Health checks, metrics and the web page.
    pub monitor: Option<veil_monitor::Config>,
    /// Releases up to 0.4.0 wrote this and `removed`, so both are still accepted. The page goes by
    /// the cluster's list of nodes, which is beside the genesis file.
    #[serde(default, skip_serializing)]
    pub peers: Vec<NodeUrl>,
    /// See `peers`.
    #[serde(default, skip_serializing)]
    pub removed: Vec<String>,
}

fn default_data_dir() -> PathBuf {
    "data".into()
}

//! A gateway's settings.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use veil_rpc::{ClientLimits, Identity, NodeUrl};

/// Everything that a gateway needs. It has no data directory.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where traders connect.
    pub listen: SocketAddr,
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
    /// The ledger's replicas, the builders, the gateways and the exchanges. Only the web page uses them.
    #[serde(default)]
    pub peers: Vec<NodeUrl>,
    /// The names that the page skips as it numbers those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<String>,
}

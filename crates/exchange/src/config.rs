//! A member's settings, and why it may not run.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use veil_market::ExchangeId;
use veil_rpc::{ClientLimits, Identity, NodeUrl};

use crate::candles::CandlesConfig;

/// Everything that one member of an exchange needs. It holds none of the operator's keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where traders and the other members connect.
    pub listen: SocketAddr,
    /// The number in its exchange's name.
    pub exchange: u32,
    /// The chain's genesis file.
    pub genesis: PathBuf,
    /// Every sequencer replica.
    pub sequencers: Vec<NodeUrl>,
    /// Every base-ledger replica. They tell which certificates are revoked.
    pub ledgers: Vec<NodeUrl>,
    /// A certificate with the exchange role, in the name of one of the exchange's members.
    pub identity: Identity,
    /// What one client may use.
    #[serde(default)]
    pub limits: ClientLimits,
    /// Where it keeps past prices.
    #[serde(default, skip_serializing_if = "CandlesConfig::is_default")]
    pub candles: CandlesConfig,
    /// Health checks and metrics.
    pub monitor: Option<veil_monitor::Config>,
}

/// Why a member cannot run.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The genesis file is missing or damaged.
    #[error(transparent)]
    Genesis(#[from] veil_api::GenesisFileError),
    /// A certificate or socket is unusable.
    #[error(transparent)]
    Rpc(#[from] veil_rpc::Error),
    /// A thread cannot be started, or has panicked.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Config {
    pub(crate) fn exchange(&self) -> ExchangeId {
        ExchangeId(self.exchange)
    }
}

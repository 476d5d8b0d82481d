//! Where a node serves its health checks and metrics.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// Where a node reports on itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    /// The limit for each IPv4 address or IPv6 /64 network.
    #[serde(default = "default_rate")]
    pub requests_per_second: NonZeroU32,
    /// The addresses that may read `/metrics`.
    #[serde(default = "this_machine")]
    pub scrapers: Vec<IpAddr>,
    /// The addresses of the proxies that publish the pages, whose visitors are limited one by one.
    #[serde(default = "this_machine", skip_serializing_if = "is_this_machine")]
    pub proxies: Vec<IpAddr>,
    /// Lets anyone read the metrics. It is for an auditor, which knows only what the ledger shows to all.
    #[serde(skip)]
    pub is_public: bool,
}

fn this_machine() -> Vec<IpAddr> {
    vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()]
}

fn is_this_machine(addresses: &[IpAddr]) -> bool {
    addresses == this_machine()
}

pub(crate) fn default_rate() -> NonZeroU32 {
    const { NonZeroU32::new(100).unwrap() }
}

impl Config {
    /// Uses the default limit, and serves metrics only to this machine.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            requests_per_second: default_rate(),
            scrapers: this_machine(),
            proxies: this_machine(),
            is_public: false,
        }
    }
}

//! What each request costs a client, against an allowance for its network address.

use std::num::{NonZeroU16, NonZeroU32};
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use tonic::{Request, Status};
use veil_monitor::{Counter, Monitor};
use veil_rpc::{Clients, Role, caller_role};

use crate::ledger::Errand;
use crate::rationing::Rations;

/// The units that any request costs.
pub const REQUEST: usize = 10;
/// The further units for a page of history or a batch, which can be megabytes.
pub const PAGE: usize = 500;
/// The further units for each batch that an answer is made from.
pub const BATCH: usize = 50;
/// A list costs a unit for each item, or for each this many bytes if that is more.
const UNIT_BYTES: usize = 1024;

/// Limits for each IPv4 address or IPv6 /64 network.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    /// A second's worth may be used at once.
    pub units_per_second: NonZeroU32,
    /// Connections open at once.
    pub connections: NonZeroU16,
    /// The transactions that it may send at once, and then in a year. `None` is a part of the machine's memory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub budget_mib: Option<NonZeroU32>,
}

impl Default for ClientLimits {
    /// Room for one load generator to fund 400,000 traders.
    fn default() -> Self {
        Self {
            units_per_second: const { NonZeroU32::new(200_000).unwrap() },
            connections: veil_rpc::CONNECTIONS_PER_CLIENT,
            budget_mib: None,
        }
    }
}

pub struct Meter {
    clients: Clients,
    rations: Arc<Rations>,
    refused: Counter,
}

impl Meter {
    pub fn new(limits: ClientLimits, rations: Arc<Rations>, monitor: &Monitor) -> Self {
        let refused = Counter::default();
        monitor.register("ledger_limited_requests", "Requests over a rate limit", &refused);
        Self { clients: Clients::with_rate(limits.units_per_second, 0), rations, refused }
    }

    /// Charges for a request and `extra` units.
    pub fn charge<T>(&self, request: &Request<T>, extra: usize) -> Result<(), Status> {
        if goes_free(request) {
            return Ok(());
        }
        let charged = self.clients.of(request)?.charge(REQUEST + extra, Instant::now());
        charged.inspect_err(|_| _ = self.refused.inc())
    }

    /// Charges the memory for a write of this many `bytes`. Its `errand` is sought only if that is short.
    pub async fn ration<T>(
        &self,
        request: &Request<T>,
        bytes: usize,
        errand: impl Future<Output = Option<Errand>>,
    ) -> Result<(), Status> {
        if goes_free(request) {
            return Ok(());
        }
        let Err(refusal) = self.rations.take(request, bytes, Instant::now()) else { return Ok(()) };
        if errand.await.is_some_and(|it| self.rations.take_for(it, bytes, Instant::now())) {
            return Ok(());
        }
        self.refused.inc();
        Err(refusal)
    }
}

/// The sequencer and the admin may share an address with a flood, and deadlines depend on them. Another
/// replica has already charged for what it passes on.
fn goes_free<T>(request: &Request<T>) -> bool {
    matches!(
        caller_role(request),
        Some(Role::Sequencer | Role::Builder | Role::Admin | Role::Ledger)
    )
}

/// The items that an encoded list claims to have.
pub fn items_in(list: &[u8]) -> usize {
    list.first_chunk().map_or(0, |&count| u32::from_le_bytes(count) as usize)
}

/// The units for an encoded list.
pub fn cost_of(list: &[u8]) -> usize {
    items_in(list).min(veil_api::ledger::REQUEST_ITEMS_MAX).max(list.len() / UNIT_BYTES)
}

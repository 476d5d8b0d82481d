//! Watches the links that a leader needs, so that one that has lost any hands over.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use veil_api::ledger::LedgerClient;
use veil_replication::{Need, Replica};
use veil_rpc::CallersSocket;

use crate::builders::Builders;
use crate::driver::CoreHandle;
use crate::ordering::OrderingState;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A link that was stalled at this many of the last 64 checks loses too many packets to be of use. One
/// that is only slow or busy does not stall, so the verdict does not depend on who leads.
const STALLS_MAX: u32 = 16;
/// A caller answers a ping after each quiet second, unless its own end has stalled.
const QUIET_MAX: Duration = Duration::from_millis(1200);

/// Counts gateways or exchanges' members, which keep a call open to every replica. Clones share the counts.
#[derive(Clone, Default)]
pub struct Callers {
    sound: Arc<()>,
    stalling: Arc<()>,
}

impl Callers {
    /// One more counts until this is dropped, as sound unless its `socket` keeps stalling.
    pub async fn count_in(self, socket: Option<CallersSocket>) -> Infallible {
        let (mut _counted, mut stalls) = (Arc::downgrade(&self.sound), 0u64);
        let Some(socket) = socket else { return std::future::pending().await };
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let link = socket.state();
            stalls = stalls << 1 | u64::from(link.is_stalled || link.age_of_last_data > QUIET_MAX);
            let is_sound = stalls.count_ones() < STALLS_MAX;
            _counted = Arc::downgrade(if is_sound { &self.sound } else { &self.stalling });
        }
    }

    fn are_mostly_unreachable(&self) -> bool {
        Arc::weak_count(&self.sound) < Arc::weak_count(&self.stalling).max(1)
    }
}

/// Any one sound link is enough, so that no exchange can move the lead while another works.
pub async fn watch_exchanges(
    replica: Replica<()>,
    core: CoreHandle,
    members: Callers,
) -> Infallible {
    let lists_any = |it: &OrderingState| !it.orders().table().directory().exchanges.is_empty();
    loop {
        let is_cut_off =
            Arc::weak_count(&members.sound) == 0 && core.read(lists_any).await == Some(true);
        replica.set_lacking(Need::Exchange, is_cut_off);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

pub async fn watch(
    replica: Replica<()>,
    ledger: LedgerClient,
    builders: Arc<Builders>,
    gateways: Callers,
) -> Infallible {
    let callers = async {
        loop {
            replica.set_lacking(Need::Builder, builders.working() == 0);
            replica.set_lacking(Need::Gateway, gateways.are_mostly_unreachable());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        never = callers => never,
        never = replica.watch_link(Need::Ledger, || async { ledger.status().await.is_ok() }) => never,
    }
}

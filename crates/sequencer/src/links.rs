//! Watches the links that a leader needs, so that one that has lost any hands over.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use veil_api::ledger::LedgerClient;
use veil_market::ExchangeId;
use veil_replication::{Need, Replica};
use veil_rpc::CallersSocket;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use crate::builders::Builders;
use crate::driver::CoreHandle;
use crate::ordering::OrderingState;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A link that was stalled at this many of the last 64 checks loses too many packets to be of use. One
/// that is only slow or busy does not stall, so the verdict does not depend on who leads.
const STALLS_MAX: u32 = 16;
/// A caller answers a ping after each quiet second, unless its own end has stalled.
const QUIET_MAX: Duration = Duration::from_millis(1200);
/// An exchange can cut itself off from each leader on purpose. While another works, that moves the lead no more often than this.
const LEAD_MIN: Duration = Duration::from_secs(20);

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

/// The members of each exchange. Clones share the counts.
#[derive(Clone, Default)]
pub struct ExchangeLinks(Arc<Mutex<BTreeMap<ExchangeId, Callers>>>);

impl ExchangeLinks {
    pub fn of(&self, exchange: ExchangeId) -> Callers {
        self.0.lock().entry(exchange).or_default().clone()
    }
}

/// One sound link with an exchange is enough. To have none with any is the graver lack, so an exchange
/// that is down for every replica does not hide that.
pub async fn watch_exchanges(
    replica: Replica<()>,
    core: CoreHandle,
    links: ExchangeLinks,
) -> Infallible {
    let list = |it: &OrderingState| {
        Vec::from_iter(it.orders().table().directory().exchanges.keys().copied())
    };
    let mut followed_at = Instant::now();
    loop {
        let listed = core.read(list).await.unwrap_or_default();
        let is_linked = |exchange: &&ExchangeId| Arc::weak_count(&links.of(**exchange).sound) > 0;
        let linked = listed.iter().filter(is_linked).count();
        let leads = core.leading.borrow().is_some();
        followed_at = if leads { followed_at } else { Instant::now() };
        let may_give_way = !leads || followed_at.elapsed() > LEAD_MIN;
        let lacks_some = (1..listed.len()).contains(&linked) && format_level() >= THIRD_LEVEL;
        replica.set_lacking(Need::Exchange, linked == 0 && !listed.is_empty());
        replica.set_lacking(Need::EveryExchange, lacks_some && may_give_way);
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

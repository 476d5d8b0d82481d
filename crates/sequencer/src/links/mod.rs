//! Watches the links that a leader needs, so that one that has lost any hands over.

mod callers;
mod record;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::ledger::LedgerClient;
use veil_replication::{Need, Replica};
use veil_rpc::release::{THIRD_LEVEL, format_level};

use self::callers::Tally;
pub use self::callers::{Callers, ExchangeLinks};
use crate::builders::Builders;
use crate::driver::CoreHandle;
use crate::ordering::OrderingState;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// An exchange can cut itself off from each leader on purpose. While another works, that moves the lead no more often than this.
const LEAD_MIN: Duration = Duration::from_secs(20);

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
        let linked =
            listed.iter().filter(|exchange| links.of(**exchange).check().sound > 0).count();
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
            let Tally { sound, lossy } = gateways.check();
            replica.set_lacking(Need::Gateway, sound < lossy.max(1));
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        never = callers => never,
        never = replica.watch_link(Need::Ledger, || async { ledger.status().await.is_ok() }) => never,
    }
}

//! Watches the links that a leader needs, so that one that has lost any hands over.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use veil_api::ledger::LedgerClient;
use veil_replication::{Need, Replica};

use crate::builders::Builders;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Counts the gateways, each of which keeps a stream open to every replica. Clones share the count.
#[derive(Clone, Default)]
pub struct Gateways(Arc<()>);

impl Gateways {
    /// One more counts until this is dropped.
    pub fn count_in(&self) -> Weak<()> {
        Arc::downgrade(&self.0)
    }

    fn is_empty(&self) -> bool {
        Arc::weak_count(&self.0) == 0
    }
}

pub async fn watch(
    replica: Replica<()>,
    ledger: LedgerClient,
    builders: Arc<Builders>,
    gateways: Gateways,
) -> Infallible {
    let callers = async {
        loop {
            replica.set_lacking(Need::Builder, builders.working() == 0);
            replica.set_lacking(Need::Gateway, gateways.is_empty());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        never = callers => never,
        never = replica.watch_link(Need::Ledger, || async { ledger.status().await.is_ok() }) => never,
    }
}

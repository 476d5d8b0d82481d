//! Notes every block that each ledger replica shows.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::future::select_all;
use parking_lot::Mutex;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_rpc::NodeUrl;

use crate::cluster::POLL;
use crate::files::now_ms;
use crate::record::Sighting;

/// Runs until it is dropped.
pub async fn watch_ledgers(urls: Vec<NodeUrl>, seen: &Mutex<Vec<Sighting>>) -> Result<Infallible> {
    let mut followers = Vec::new();
    for (replica, url) in urls.into_iter().enumerate() {
        let ledger = LedgerClient::new(&[url], None)?.with_patience(Duration::ZERO);
        followers.push(Box::pin(follow(replica, ledger, seen)));
    }
    Ok(select_all(followers).await.0)
}

async fn follow(replica: usize, ledger: LedgerClient, seen: &Mutex<Vec<Sighting>>) -> Infallible {
    let mut last: Option<LedgerStatus> = None;
    loop {
        let status = match &last {
            Some(last) => ledger.next_status(last).await,
            None => ledger.status().await,
        };
        let Ok(status) = status else {
            tokio::time::sleep(POLL).await;
            continue;
        };
        seen.lock().push(Sighting {
            at_ms: now_ms(),
            replica,
            head_height: status.head.height,
            head_hash: hex::encode(status.head.hash().0),
            final_height: status.finalized.height,
            final_hash: hex::encode(status.finalized.hash().0),
        });
        last = Some(status);
    }
}

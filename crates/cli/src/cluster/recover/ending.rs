//! Judges a recovery by what the cluster does once its groups serve again.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use veil_api::ledger::LedgerClient;
use veil_rpc::Role;

use crate::cluster::dir::ClusterDir;
use crate::cluster::rebuild::Progress;
use crate::cluster::status::Status;
use crate::cluster::up::{POLL, START_PATIENCE};

/// It covers a start of the nodes that share the new machines.
const ABSENCE_PATIENCE: Duration = Duration::from_secs(30);

/// Returns once a block that the ledger has yet to make is final.
///
/// Until then a block that it has kept may not be final, and other nodes may not have heard of one that it has lost.
pub(super) async fn await_new_final_block(cluster: &ClusterDir) -> anyhow::Result<()> {
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
    let (mut progress, started, mut first_head) = (Progress::new(), Instant::now(), None);
    loop {
        if let Ok(status) = ledger.status().await
            && (status.settings.stalled
                || status.finalized.height > *first_head.get_or_insert(status.head.height))
        {
            return Ok(());
        }
        ensure!(
            started.elapsed() < START_PATIENCE,
            "the ledger makes no final block; see `veil cluster status`, and run this again"
        );
        progress.wait("waiting for a new final block").await;
    }
}

/// Fails once no node of a role that trading needs is up. Otherwise it never returns.
pub(super) async fn watch_other_roles<T>(cluster: &ClusterDir) -> anyhow::Result<T> {
    let mut complete_at = Instant::now();
    loop {
        let status = Status::of(cluster).await?;
        let is_absent = |role: &Role| {
            let ups = cluster.with_role(*role).map(|node| status.is_up(node));
            !status.verdict.accepting && ups.max() == Some(false)
        };
        match [Role::Gateway, Role::Builder, Role::Prover].into_iter().find(is_absent) {
            Some(role) if complete_at.elapsed() >= ABSENCE_PATIENCE => bail!(
                "the groups have their majorities, but no {role} is up; start one, or replace its \
                 machine with `veil cluster replace`, and run this again"
            ),
            Some(_) => {}
            None => complete_at = Instant::now(),
        }
        tokio::time::sleep(10 * POLL).await;
    }
}

//! `veil demo`: the whole job on this machine, with faults, real proofs and the real block time.
//!
//! Two traders show each step in amounts that a reader can follow. Beside them, a crowd loads the
//! same exchange and is measured.

mod results;
mod trader;

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio::try_join;
use veil_api::ledger::{Fate, LedgerClient};
use veil_auditor::{Storage, Until, audit_ledger};
use veil_load::brokerage::Venues;
use veil_load::workload::Reference;
use veil_load::{DEFAULT_PATIENCE, Options, Phase, Progress, Summary};
use veil_protocol::SigningKey;
use veil_rpc::{Role, keyfile};
use veil_store::Location;

use self::results::Results;
use self::trader::Trader;
use crate::Output;
use crate::cluster::{ChainOptions, ClusterDir, Status, Up};
use crate::load::run_showing_progress;

const CROWD: u32 = 500;
const TRADING: Duration = Duration::from_secs(30);
/// A core proves 67 trades a second at the calibrated cost. The rest is for the crowd's moves, and
/// for every other node.
const RATE_PER_CORE: usize = 10;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(20);
/// What the orders of [`trade_through_faults`] leave them, beside FEE.
const ALICE_ENDS_WITH: &str = "2475 USDC, 1.25 ETH";
const BOB_ENDS_WITH: &str = "2525 USDC, 0.75 ETH";

#[derive(clap::Args)]
pub struct Command {
    /// Keep the cluster's data and logs in this new directory.
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    chain: ChainOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let interrupted = crate::signal::on_interrupt()?;
        let scratch = tempfile::Builder::new().prefix("veil-demo-").tempdir()?;
        let dir = self.dir.unwrap_or_else(|| scratch.path().join("cluster"));
        ensure!(
            !ClusterDir::exists(&dir),
            "{} holds a cluster already; name a new directory",
            dir.display()
        );
        ensure!(
            self.chain.terms.tokens.is_empty(),
            "the demo trades the default tokens; leave --tokens out"
        );
        let up = Up { dir: dir.clone(), chain: self.chain, ..Up::default() };
        // A panic must not leave the nodes running.
        let demonstrating = AssertUnwindSafe(demonstrate(&up, scratch.path())).catch_unwind();
        let results = interrupted.run_until_cancelled(demonstrating).await;
        if ClusterDir::exists(&dir) {
            ClusterDir::open(&dir)?.down().await?;
        }
        let results = results.context("interrupted")?.unwrap_or_else(|panic| resume_unwind(panic));
        let results = results.context("the demo failed")?;
        output.print(&results, &results)
    }
}

async fn demonstrate(up: &Up, scratch: &Path) -> anyhow::Result<Results> {
    let veil = std::env::current_exe()?;
    announce("Starting a base ledger, a sequencer group, an exchange, gateways and provers");
    let cluster = up.run(&veil).await?;
    if let Some(gateway) = cluster.with_role(Role::Gateway).next() {
        notice!("    Watch it at {}", gateway.monitor_url());
    }
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;
    let (alice, bob) = try_join!(
        Trader::create("Alice", &veil, &cluster, scratch),
        Trader::create("Bob", &veil, &cluster, scratch),
    )?;

    announce(format!(
        "Alice, Bob and a crowd of {CROWD} traders deposit, which takes about four blocks"
    ));
    let progress = watch::Sender::default();
    let (load, ()) = try_join!(
        run_crowd(&cluster, &progress),
        trade_through_faults(&veil, &cluster, &ledger, [&alice, &bob], progress.subscribe()),
    )?;

    announce("Switching the whole operator off");
    for node in cluster.nodes().iter().filter(|node| node.role != Role::Ledger) {
        cluster.kill(node).await?;
    }
    announce("Auditing every link of the chain, with no key");
    let audit =
        audit_ledger(&ledger, Storage::Scratch(Location::new(scratch)), Until::CaughtUp, |_| ())
            .await?;
    ensure!(audit.valid, "{audit}");
    announce("Restoring Alice's and Bob's wallets from their phrases and the ledger alone");
    let (restored, _) = try_join!(alice.restore(ALICE_ENDS_WITH), bob.restore(BOB_ENDS_WITH))?;
    Ok(Results { load, audit, restored })
}

/// Returns once the crowd's trades are final, and its balances have been checked.
async fn run_crowd(
    cluster: &ClusterDir,
    progress: &watch::Sender<Progress>,
) -> anyhow::Result<Summary> {
    let rate = (RATE_PER_CORE * veil_prover::slots_for_machine()) as f64;
    let traffic =
        Reference { rate, traders: CROWD, length: TRADING, seed: rand::random(), burst: None };
    let options = Options {
        exchanges: Some(Venues::Homes),
        ledgers: cluster.urls(Role::Ledger),
        gateways: cluster.urls(Role::Gateway),
        out: cluster.path().join("load"),
        patience: DEFAULT_PATIENCE,
        start_at: None,
    };
    let load =
        run_showing_progress(&options, traffic.workload()?, progress, PROGRESS_INTERVAL).await?;
    ensure!(load.broken.is_empty(), "a promise was broken:\n{load}");
    ensure!(load.receipted > 0, "no trade of the crowd got a receipt:\n{load}");
    Ok(load)
}

/// Returns once Alice's and Bob's trades are final.
async fn trade_through_faults(
    veil: &Path,
    cluster: &ClusterDir,
    ledger: &LedgerClient,
    [alice, bob]: [&Trader; 2],
    mut crowd: watch::Receiver<Progress>,
) -> anyhow::Result<()> {
    try_join!(alice.show("fund 5000 USDC"), bob.show("fund 2 ETH"))?;
    crowd.wait_for(|crowd| crowd.phase >= Phase::Trading).await?;

    announce("While the crowd trades, Bob places an order, and Alice takes a part at his price");
    bob.show("sell 1.5 ETH/USDC --price 2000").await?;
    alice.show("buy 1 ETH/USDC --price 2100").await?;

    sleep(TRADING / 6).await;
    restart_leader(veil, cluster).await?;
    announce("Bob's order is still there, and Alice takes the rest");
    alice.show("buy 0.5 ETH/USDC --price 2100").await?;
    announce("Both spend their proceeds at once, before those trades have settled");
    bob.show("buy 0.25 ETH/USDC --price 1900").await?;
    alice.show("sell 0.25 ETH/USDC --price 1900").await?;

    announce("Waiting for proofs and finality, which takes a few minutes with 12-second blocks");
    reorganize(cluster, ledger).await?;
    try_join!(alice.await_final(), bob.await_final())?;
    Ok(())
}

async fn restart_leader(veil: &Path, cluster: &ClusterDir) -> anyhow::Result<()> {
    let status = Status::of(cluster).await?;
    let leader =
        cluster.node(&status.leader(Role::Sequencer).context("no sequencer leads")?.name)?;
    announce(format!("Killing the sequencers' leader, {}, and starting it again", leader.name));
    cluster.kill(leader).await?;
    sleep(TRADING / 10).await;
    cluster.start(veil, leader, false).await
}

/// Undoes the ledger's latest blocks, as soon as they hold a batch of actions.
async fn reorganize(cluster: &ClusterDir, ledger: &LedgerClient) -> anyhow::Result<()> {
    let mut status = ledger.status().await?;
    while status.head.rollup.actions == 0 {
        status = ledger.next_status(&status).await?;
    }
    let admin = SigningKey::from_bytes(&*keyfile::read(&cluster.admin_key_path())?);
    let reorg = ledger.reorg(&admin, 3, Fate::Drop).await?;
    announce(format!(
        "Reorganized the ledger's last {} blocks. Posts that must be made again: {}",
        reorg.blocks, reorg.undone
    ));
    Ok(())
}

fn announce(step: impl std::fmt::Display) {
    notice!("==> {step}");
}

//! `veil demo`: the whole job on this machine, with faults, real proofs and the real block time.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::FutureExt;
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::time::sleep;
use veil_api::ledger::{Fate, LedgerClient};
use veil_auditor::{Report, Storage, Until, audit_ledger};
use veil_load::workload::Reference;
use veil_load::{DEFAULT_PATIENCE, Options, Phase, Progress, Summary};
use veil_protocol::SigningKey;
use veil_rpc::{Role, keyfile};
use veil_store::Location;

use crate::Output;
use crate::cluster::{ChainOptions, ClusterDir, Status, Up};
use crate::load::run_showing_progress;

const TRADERS: u32 = 500;
const TRADING: Duration = Duration::from_secs(30);
/// A core proves 67 trades a second at the calibrated cost. The rest is for every other node.
const RATE_PER_CORE: usize = 20;

#[derive(clap::Args)]
pub struct Command {
    /// Keep the cluster's data and logs in this new directory.
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Serialize)]
struct Results {
    load: Summary,
    audit: Report,
    /// As `veil wallet balance --json` prints it.
    restored: serde_json::Value,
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
        let up = Up { dir: dir.clone(), chain: self.chain, ..Up::default() };
        // A panic must not leave the nodes running.
        let demonstrating = AssertUnwindSafe(demonstrate(&up, scratch.path())).catch_unwind();
        let results = interrupted.run_until_cancelled(demonstrating).await;
        if ClusterDir::exists(&dir) {
            ClusterDir::open(&dir)?.down().await?;
        }
        let results =
            results.context("interrupted")?.unwrap_or_else(|panic| resume_unwind(panic))?;
        output.print(&results, &results)
    }
}

async fn demonstrate(up: &Up, scratch: &Path) -> anyhow::Result<Results> {
    let veil = std::env::current_exe()?;
    announce("Starting a base ledger, a sequencer group, gateways and provers");
    let cluster = up.run(&veil).await?;
    if let Some(gateway) = cluster.with_role(Role::Gateway).next() {
        announce(format!("Watch it at {}", gateway.monitor_url()));
    }
    let ledger = LedgerClient::new(&cluster.urls(Role::Ledger), None)?;

    let rate = (RATE_PER_CORE * veil_prover::slots_for_machine()) as f64;
    announce(format!("{TRADERS} traders deposit, and then make {rate} private swaps a second"));
    let workload =
        Reference { rate, traders: TRADERS, length: TRADING, seed: rand::random(), burst: None };
    let options = Options {
        exchanges: None,
        ledgers: cluster.urls(Role::Ledger),
        gateways: cluster.urls(Role::Gateway),
        out: cluster.path().join("load"),
        patience: DEFAULT_PATIENCE,
        start_at: None,
    };
    let progress = watch::Sender::default();
    let (load, (), ()) = tokio::try_join!(
        run_showing_progress(&options, workload.workload()?, &progress),
        cause_faults(&veil, &cluster, &ledger, progress.subscribe()),
        explain_wait(progress.subscribe()),
    )?;
    ensure!(load.broken.is_empty(), "a promise was broken:\n{load}");

    announce("Switching the whole operator off");
    for node in cluster.nodes().iter().filter(|node| node.role != Role::Ledger) {
        cluster.kill(node).await?;
    }
    announce("Auditing every link of the chain, with no key");
    let audit =
        audit_ledger(&ledger, Storage::Scratch(Location::new(scratch)), Until::CaughtUp, |_| ())
            .await?;
    ensure!(audit.valid, "{audit}");
    announce("Restoring a trader's wallet from its phrase and the ledger alone");
    let restored =
        restore(&veil, &cluster, &options.out.join("phrases.csv"), &scratch.join("wallet")).await?;
    Ok(Results { load, audit, restored })
}

async fn cause_faults(
    veil: &Path,
    cluster: &ClusterDir,
    ledger: &LedgerClient,
    mut progress: watch::Receiver<Progress>,
) -> anyhow::Result<()> {
    progress.wait_for(|progress| progress.phase >= Phase::Trading).await?;
    sleep(TRADING / 4).await;
    let status = Status::of(cluster).await?;
    let leader =
        cluster.node(&status.leader(Role::Sequencer).context("no sequencer leads")?.name)?;
    announce(format!("Killing the leader, {}, and starting it again", leader.name));
    cluster.kill(leader).await?;
    sleep(TRADING / 10).await;
    cluster.start(veil, leader, false).await?;

    let mut status = ledger.status().await?;
    while status.head.rollup.actions == 0 {
        status = ledger.next_status(&status).await?;
    }
    let admin = SigningKey::from_bytes(&*keyfile::read(&cluster.admin_key_path())?);
    let reorg = ledger.reorg(&admin, 3, Fate::Drop).await?;
    announce(format!(
        "Reorganized the last {} blocks, which undid {} posts",
        reorg.blocks, reorg.undone
    ));
    Ok(())
}

async fn explain_wait(mut progress: watch::Receiver<Progress>) -> anyhow::Result<()> {
    progress.wait_for(|progress| progress.phase >= Phase::Settling).await?;
    announce(
        "Waiting for finality. The last batch stays open for up to 11 blocks, and provers yield to \
         all other work on this machine",
    );
    Ok(())
}

/// Runs the commands that an owner would.
async fn restore(
    veil: &Path,
    cluster: &ClusterDir,
    phrases: &Path,
    wallet: &Path,
) -> anyhow::Result<serde_json::Value> {
    let phrases = std::fs::read_to_string(phrases)?;
    let (_, phrase) =
        phrases.lines().last().and_then(|row| row.split_once(',')).context("there is no phrase")?;
    let passphrase = format!("{:032x}", rand::random::<u128>());
    let run = async |verb: &str, input: &str| {
        let mut command = tokio::process::Command::new(veil);
        command
            .args(["wallet", verb, "--json", "--wallet"])
            .arg(wallet)
            .arg("--cluster")
            .arg(cluster.path());
        command.env("VEIL_PASSPHRASE", &passphrase).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn()?;
        child
            .stdin
            .take()
            .context("the wallet takes no input")?
            .write_all(input.as_bytes())
            .await?;
        match child.wait_with_output().await? {
            done if done.status.success() => Ok(serde_json::from_slice(&done.stdout)?),
            _ => bail!("`veil wallet {verb}` failed"),
        }
    };
    let _: serde_json::Value = run("restore", phrase).await?;
    run("balance", "").await
}

fn announce(step: impl std::fmt::Display) {
    notice!("==> {step}");
}

impl std::fmt::Display for Results {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "\n{}\n\n{}\n\nThe restored wallet holds:", self.load, self.audit)?;
        for balance in self.restored["balances"].as_array().into_iter().flatten() {
            let text = |field: &str| balance[field].as_str().unwrap_or_default();
            write!(f, "\n{:>24} {}", text("amount"), text("asset"))?;
        }
        Ok(())
    }
}

//! `veil audit`: verifies every link of the chain, with no key.

use std::fs::File;
use std::io::BufReader;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::Router;
use axum::extract::{self, State};
use axum::http::StatusCode;
use axum::routing::get;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::LedgerClient;
use veil_auditor::{
    BadLink, FrozenSet, Progress, Report, StateDir, Storage, Until, audit_export, audit_ledger,
};
use veil_monitor::{Gauge, Monitor};
use veil_protocol::Nullifier;
use veil_store::Location;

use crate::signal::on_interrupt;
use crate::{Output, Target};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Outlasts a change of leader. A following audit then says that it waits, and tries again.
const FOLLOWING_PATIENCE: Duration = Duration::from_secs(5);

/// The error for a chain that breaks a rule, as opposed to an audit that could not be made.
#[derive(Debug, thiserror::Error)]
#[error("the first bad link is {0}; trust nothing from there on")]
pub struct Invalid(BadLink);

impl Invalid {
    /// `EX_DATAERR`.
    pub const EXIT_STATUS: u8 = 65;
}

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    target: Target,
    /// Audit a file from `veil ledger export` instead of a running ledger.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["ledger", "follow"])]
    file: Option<PathBuf>,
    /// Go on checking new final blocks, until interrupted or until one is bad.
    #[arg(long)]
    follow: bool,
    /// With --follow, serve /health, /ready and /metrics at this address, and after a freeze the
    /// proofs that `veil wallet exit --auditor` asks for.
    #[arg(long, value_name = "IP:PORT", requires = "follow")]
    monitor: Option<SocketAddr>,
    /// Where to keep the auditor's own nullifier set: 28 bytes a nullifier, and 40 more once it
    /// outgrows a third of memory. The default is the system's temporary directory.
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Keep the audit's place and its nullifier set in this directory, and go on from there.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["file", "scratch"])]
    state: Option<PathBuf>,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        crate::vectors::warn_of_shortfall();
        let scratch = Location::new(self.scratch_dir());
        let report = match &self.file {
            Some(path) => tokio::task::block_in_place(|| audit_file(path, &scratch))?,
            None => self.audit_cluster(scratch).await?,
        };
        output.print(&report, &report)?;
        match report.bad_link {
            Some(link) => Err(Invalid(link).into()),
            None => Ok(()),
        }
    }

    async fn audit_cluster(&self, scratch: Location) -> anyhow::Result<Report> {
        let storage = match &self.state {
            Some(dir) => Storage::Kept(StateDir::open(dir)?),
            None => Storage::Scratch(scratch),
        };
        let ledger = LedgerClient::new(&self.target.ledger_urls()?, None)?;
        if !self.follow {
            return Ok(audit_ledger(&ledger, storage, Until::CaughtUp, progress()).await?);
        }
        let (ledger, stop) = (ledger.with_patience(FOLLOWING_PATIENCE), on_interrupt()?);
        let (mut print, mut publish) = (progress(), self.monitored(&stop));
        let report = |progress| {
            publish(&progress);
            print(progress);
        };
        Ok(audit_ledger(&ledger, storage, Until::Cancelled(stop.clone()), report).await?)
    }

    fn scratch_dir(&self) -> PathBuf {
        self.state.clone().or(self.scratch.clone()).unwrap_or_else(std::env::temp_dir)
    }

    /// Serves what the result is told, for as long as that is kept.
    fn monitored(&self, stop: &CancellationToken) -> impl FnMut(&Progress) + use<> {
        let (froze, frozen) = watch::channel(None);
        let pages = Router::new().route("/unspent/{nullifier}", get(unspent).with_state(frozen));
        let public = |at| veil_monitor::Config { is_public: true, ..veil_monitor::Config::new(at) };
        let monitor = Monitor::start_with(self.monitor.map(public), stop, pages);
        let (height, (readiness, ready)) =
            (Gauge::<i64>::default(), watch::channel(Err("starting".into())));
        monitor.register("audit_height", "The last block that was found valid", &height);
        monitor.watch_disks([self.scratch_dir()]);
        monitor.ready_when(move || ready.borrow().clone());
        move |progress| {
            let _serving = &monitor;
            let _ = readiness.send_replace(match progress {
                Progress::Checked(report) => {
                    height.set(report.height.into());
                    Ok(())
                }
                Progress::Frozen(set) => {
                    froze.send_replace(Some(set.clone()));
                    Ok(())
                }
                Progress::Waiting(error) => Err(error.to_string()),
            });
        }
    }
}

/// The proof that a claim needs, in Borsh.
async fn unspent(
    State(frozen): State<watch::Receiver<Option<FrozenSet>>>,
    extract::Path(nullifier): extract::Path<String>,
) -> Result<Vec<u8>, (StatusCode, &'static str)> {
    let nullifier = hex::FromHex::from_hex(nullifier).map(Nullifier);
    let nullifier =
        nullifier.map_err(|_| (StatusCode::BAD_REQUEST, "a nullifier is 56 hex digits\n"))?;
    let set = frozen
        .borrow()
        .clone()
        .ok_or((StatusCode::SERVICE_UNAVAILABLE, "this audit has not reached a freeze\n"))?;
    match tokio::task::spawn_blocking(move || set.prove_absent(&nullifier)).await {
        Ok(Ok(Some(proof))) => Ok(veil_chain::encode(&proof)),
        Ok(Ok(None)) => Err((StatusCode::NOT_FOUND, "that nullifier is spent\n")),
        _ => Err((StatusCode::INTERNAL_SERVER_ERROR, "the nullifier set cannot be read\n")),
    }
}

fn audit_file(path: &Path, scratch: &Location) -> anyhow::Result<Report> {
    let context = || format!("cannot audit {}", path.display());
    let file = File::open(path).with_context(context)?;
    audit_export(BufReader::new(file), scratch, progress()).with_context(context)
}

/// Prints a line now and then, so a short audit prints none.
fn progress() -> impl FnMut(Progress) {
    let mut printed = Instant::now();
    move |progress| match progress {
        Progress::Checked(report) if report.valid && printed.elapsed() >= PROGRESS_INTERVAL => {
            printed = Instant::now();
            let Report { height, batches, actions, late_batches, .. } = *report;
            notice!(
                "valid up to block {height}: {batches} batches ({late_batches} late), {actions} actions"
            );
        }
        Progress::Checked(_) | Progress::Frozen(_) => {}
        Progress::Waiting(error) => notice!("still trying: {error}"),
    }
}

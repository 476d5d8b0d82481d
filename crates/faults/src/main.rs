//! `veil-faults`: long campaigns of fault schedules, and the checker on its own.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use veil_faults::campaign::{Outcome, play_all, seeds};
use veil_faults::record::Sources;
use veil_faults::{Options, Promise, Record, RunDir, Scenario, Schedule, check};
use veil_load::workload::{Burst, Reference, read_trace};

/// Breaks a cluster under load, and checks what its clients saw against every promise.
#[derive(Parser)]
enum Command {
    /// Play seeded schedules, each on a new cluster on this machine.
    Run(Campaign),
    /// Check the output of a `veil load` run that was made anywhere.
    Check(Check),
    /// Check the directory that `run` kept for a seed.
    Recheck { dir: PathBuf },
}

#[derive(clap::Args)]
struct Campaign {
    /// The program to test.
    #[arg(long, value_name = "FILE")]
    veil: PathBuf,
    /// Seeds and ranges without their end, such as 0..200 or 7,31.
    #[arg(long, value_parser = seeds, value_delimiter = ',', default_value = "0..200")]
    seeds: Vec<Range<u64>>,
    /// Schedules at a time. Allow five cores for each. Overloads come last, a quarter as many at a time.
    #[arg(long, value_name = "N", default_value = "1")]
    jobs: NonZeroUsize,
    /// Keeps the directory of each seed that fails.
    #[arg(long, value_name = "DIR", default_value = "faults-out")]
    out: PathBuf,
    /// Keep those that pass as well.
    #[arg(long)]
    keep: bool,
    /// Play these scenarios, overlapping, in place of those that each seed draws.
    #[arg(long, value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// The deadline and the outages scale with it [default: 2s].
    #[arg(long, value_parser = humantime::parse_duration, value_name = "DURATION")]
    block_time: Option<Duration>,
    /// libfaketimeMT.so.1, for clock jumps [default: where Debian installs it].
    #[arg(long, value_name = "FILE")]
    faketime: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Check {
    /// The --out folder of `veil load`.
    #[arg(long, value_name = "OUT")]
    load: PathBuf,
    /// From `veil ledger export`, made after the load had ended.
    #[arg(long, value_name = "FILE")]
    export: PathBuf,
    /// A CSV file with the columns start_ms and end_ms, in Unix time, and optionally kind and what.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Nodes' logs and data, to search for secrets.
    #[arg(long, value_name = "DIR")]
    node_files: Option<PathBuf>,
    /// The trace that the load sent, if it sent one.
    #[arg(long, value_name = "FOLDER", conflicts_with = "Traffic")]
    trace: Option<PathBuf>,
    #[command(flatten)]
    traffic: Traffic,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Reference traffic, as given to `veil load`, in seconds")]
struct Traffic {
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    #[arg(long, default_value_t = 1000)]
    traders: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, requires = "burst_at")]
    burst: Option<f64>,
    #[arg(long, default_value_t = 0)]
    burst_at: u64,
    #[arg(long, default_value_t = 30)]
    burst_seconds: u64,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(campaign) => campaign.run(),
        Command::Check(check) => judge(check.sources()?),
        Command::Recheck { dir } => judge(RunDir(dir).sources()?),
    }
}

impl Campaign {
    fn run(self) -> Result<()> {
        let find = |path: &PathBuf| {
            path.canonicalize().with_context(|| format!("cannot find {}", path.display()))
        };
        let mut options = Options::new(&find(&self.veil)?);
        options.block_time = self.block_time.unwrap_or(options.block_time);
        options.faketime = self.faketime.as_ref().map(find).transpose()?.or(options.faketime);
        let schedule = |seed| match &self.scenarios[..] {
            [] => Schedule::of_seed(seed),
            scenarios => Schedule::with(seed, scenarios),
        };
        let schedules: Vec<_> = self.seeds.iter().cloned().flatten().map(schedule).collect();
        let (planned, out) = (schedules.len(), std::path::absolute(&self.out)?);

        let (signals, stop) = (tokio::runtime::Runtime::new()?, CancellationToken::new());
        signals.spawn(cancel_on_signal(stop.clone()));
        let report = |outcome: &Outcome| println!("{outcome}");
        let outcomes = play_all(&options, schedules, (&out, self.keep), self.jobs, &stop, report)?;

        let verdicts = || outcomes.iter().filter_map(|outcome| outcome.verdict.as_ref().ok());
        let passed = outcomes.iter().filter(|outcome| outcome.passed()).count();
        println!(
            "{passed} of {planned} schedules passed, {} with a scenario skipped: {} receipts, slowest {:.1} blocks",
            outcomes.iter().filter(|outcome| !outcome.skipped.is_empty()).count(),
            verdicts().map(|verdict| verdict.receipts).sum::<usize>(),
            verdicts().map(|verdict| verdict.slowest_blocks).fold(0.0, f64::max),
        );
        let failed = outcomes.iter().filter(|outcome| !outcome.passed());
        let failed: Vec<_> = failed.map(|outcome| outcome.schedule.seed).collect();
        ensure!(passed == planned, "seeds {failed:?} failed; their files are in {}", out.display());
        Ok(())
    }
}

impl Check {
    fn sources(self) -> Result<Sources> {
        let Self { load, export, faults, node_files, trace, traffic } = self;
        let Traffic { rate, traders, seconds, seed, burst, burst_at, burst_seconds } = traffic;
        let [length, start, burst_length] =
            [seconds, burst_at, burst_seconds].map(Duration::from_secs);
        let burst = burst.map(|rate| Burst { rate, start, length: burst_length });
        let workload = match trace {
            Some(folder) => read_trace(&folder)?,
            None => Reference { rate, traders, length, seed, burst }.workload()?,
        };
        Ok(Sources { workload, load, export, faults, node_files, harness: None })
    }
}

fn judge(sources: Sources) -> Result<()> {
    let record = Record::read(sources)?;
    let verdict = check(&record);
    for promise in Promise::all() {
        let result = match verdict.broken.get(&promise) {
            Some(breaches) => format!("BROKEN {} times: {}", breaches.len(), breaches[0]),
            None if promise.is_observed_in(&record) => "kept".into(),
            None => "not observed".into(),
        };
        println!("{:<22}{result}", format!("{promise:?}"));
    }
    println!("{verdict}");
    ensure!(verdict.broken.is_empty(), "a promise was broken");
    Ok(())
}

async fn cancel_on_signal(stop: CancellationToken) -> std::io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = tokio::signal::ctrl_c() => {}
        _ = terminate.recv() => {}
    }
    stop.cancel();
    Ok(())
}

//! Runs a whole cluster on virtual time, network and disks, so that any failure replays from a seed.
//!
//! The nodes are the product's own code. `world` takes the place of their operating system, and the
//! checks are those of `veil-faults`. `docs/testing.md` has the manual.

mod campaign;
mod cluster;
mod faults;
mod logging;
mod proofs;
mod run;
mod schedule;
mod traffic;
mod world;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use veil_rpc::release::{NEWEST_LEVEL, raise_format_level};

use crate::schedule::{Options, Schedule};

/// Runs a whole cluster on virtual time, network and disks.
#[derive(Parser)]
enum Command {
    /// Play many schedules, each in a process of its own, and print those that fail.
    Run {
        /// Such as 0..200,7000.
        #[arg(long, value_parser = veil_faults::campaign::seeds, value_delimiter = ',', required = true)]
        seeds: Vec<Range<u64>>,
        /// Schedules at a time [default: one for each core].
        #[arg(long)]
        jobs: Option<NonZeroUsize>,
        /// Options for `play`.
        #[arg(last = true)]
        options: Vec<String>,
    },
    /// Play one schedule, and print its verdict.
    Play {
        seed: u64,
        /// A new directory in which to leave the nodes' files and their log.
        #[arg(long, value_name = "DIR")]
        keep: Option<PathBuf>,
        #[command(flatten)]
        options: Options,
    },
}

fn main() -> Result<ExitCode> {
    let passed = match Command::parse() {
        Command::Run { seeds, jobs, options } => {
            let jobs = jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            campaign::run(seeds.into_iter().flatten(), jobs, &options)?
        }
        Command::Play { seed, keep, options } => play(Schedule::new(seed, options), keep)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn play(schedule: Schedule, keep: Option<PathBuf>) -> Result<bool> {
    // In memory, since nothing is ever really synced.
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let dir = keep.unwrap_or_else(|| scratch.path().join("run"));
    std::fs::create_dir(&dir)?;
    // A disk's errors name their file and may be sent to a peer, so paths must not depend on the run.
    std::env::set_current_dir(&dir)?;
    let dir = PathBuf::from(".");
    logging::start(&dir.join("nodes.log"))?;
    // Like any new cluster. All nodes share this process, and so its level.
    raise_format_level(NEWEST_LEVEL);
    let (seed, faults) = (schedule.seed, schedule.to_string());
    let chance = seed ^ u64::from(schedule.options.luck) << 24;
    let (passed, summary) = match world::simulate(chance, || run::run(schedule, dir)) {
        Some(Ok(outcome)) => (outcome.passed(), outcome.to_string()),
        Some(Err(error)) => (false, format!("ERROR {error:#}")),
        None => (false, "ERROR the simulator panicked".into()),
    };
    let (result, trace) = (if passed { "pass" } else { "FAIL" }, world::digest());
    println!("seed {seed:<5} {result} trace {trace:016x} {faults}: {summary}");
    Ok(passed)
}

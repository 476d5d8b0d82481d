//! Measures the nullifier set: building it, reopening it, and look-ups beside insertions.
//!
//!     cargo run --release -p veil-store --example nullifiers -- --aged 200000000 DIR

mod common;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use veil_protocol::{Aged, Nullifier, RollupState};
use veil_store::{Location, NullifierReader, NullifierSet, aged};

use self::common::cpu_seconds;

/// The nullifiers in a full batch.
const BATCH: usize = 4_000;

#[derive(Parser)]
struct Args {
    /// Where the files go. They are deleted at the end.
    dir: PathBuf,
    /// The nullifiers to start with.
    #[arg(long, default_value_t = 10_000_000)]
    aged: u64,
    /// The memory budget, in MiB. The default is a third of the machine's.
    #[arg(long)]
    memory_mib: Option<u64>,
    /// The batches to insert.
    #[arg(long, default_value_t = 2_000)]
    batches: usize,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir).with_context(|| args.dir.display().to_string())?;
    let mut location = Location::new(dir.path());
    location.memory_bytes = args.memory_mib.map_or(location.memory_bytes, |mib| mib << 20);
    let aged = Aged { seed: [1; 32], count: args.aged };

    let state = timed("genesis state", || aged::state(&aged, dir.path()))?;
    let mut set = timed("first start", || NullifierSet::open(&location, &aged, &state))?;
    println!("resident: {}; room for {} more", memory("VmRSS:"), set.reader().room()?);

    let done = AtomicBool::new(false);
    let reader = set.reader();
    thread::scope(|scope| {
        let lookups = scope.spawn(|| look_up_until(&reader, &done));
        let inserted = timed("inserting", || insert(&mut set, args.batches));
        done.store(true, Ordering::Relaxed);
        print_latency("look-up", &lookups.join().expect("the reader does not panic")?, 1e3, "µs");
        inserted
    })?;
    println!("resident: {}", memory("VmRSS:"));

    fs::File::open(set.key_file().0)?.sync_data()?;
    let state = RollupState { nullifiers: set.count(), nullifier_root: set.root(), ..state };
    drop((set, reader));
    // Linux forgets the peak so far, which includes making the genesis state with the default budget.
    let _ = fs::write("/proc/self/clear_refs", "5");
    timed("restart", || NullifierSet::open(&location, &aged, &state))?;
    println!("peak resident in the restart: {}", memory("VmHWM:"));
    Ok(())
}

fn insert(set: &mut NullifierSet, batches: usize) -> anyhow::Result<()> {
    let (mut latency, mut total) = (Histogram::new(3)?, Duration::ZERO);
    for _ in 0..batches {
        let nullifiers: Vec<_> = (0..BATCH).map(|_| Nullifier(rand::random())).collect();
        let start = Instant::now();
        set.insert_with_witness(&nullifiers, &[])?;
        latency.record(start.elapsed().as_nanos().try_into()?)?;
        total += start.elapsed();
        ensure!(set.reader().index_of(&nullifiers[BATCH - 1])? == Some(set.count() - 1));
    }
    println!("inserts with a witness: {:.0}/s", (batches * BATCH) as f64 / total.as_secs_f64());
    print_latency("batch", &latency, 1e6, "ms");
    Ok(())
}

/// Times look-ups of unspent nullifiers, in groups with pauses as a sequencer makes them.
fn look_up_until(reader: &NullifierReader, done: &AtomicBool) -> anyhow::Result<Histogram<u64>> {
    let mut latency = Histogram::new(3)?;
    while !done.load(Ordering::Relaxed) {
        for _ in 0..20 {
            let nullifier = Nullifier(rand::random());
            let start = Instant::now();
            ensure!(reader.index_of(&nullifier)?.is_none());
            latency.record(start.elapsed().as_nanos().try_into()?)?;
        }
        thread::sleep(Duration::from_millis(1));
    }
    Ok(latency)
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, cpu_before) = (Instant::now(), cpu_seconds());
    let result = work();
    println!(
        "{what}: {:.1} s, {:.1} CPU-s",
        start.elapsed().as_secs_f64(),
        cpu_seconds() - cpu_before
    );
    result
}

fn print_latency(what: &str, nanos: &Histogram<u64>, per_unit: f64, unit: &str) {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|at| nanos.value_at_quantile(at) as f64 / per_unit);
    println!("{what}: p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} {unit}");
}

fn memory(field: &str) -> String {
    let status = fs::read_to_string("/proc/self/status");
    let line = |status: String| {
        Some(status.lines().find_map(|line| line.strip_prefix(field))?.trim().to_owned())
    };
    status.ok().and_then(line).unwrap_or_else(|| "unknown".into())
}

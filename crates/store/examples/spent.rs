//! Measures a sequencer's spent set at a steady rate, beside a thread that syncs as the log does. Then
//! it restarts the set, and rebuilds it as a replica with a fetched key file would.
//!
//!     cargo run --release -p veil-store --example spent -- --aged 200000000 DIR

mod common;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use hdrhistogram::Histogram;
use veil_protocol::{Aged, BATCH_ACTIONS_MAX, Nullifier};
use veil_store::{Checkpoint, Location, SpentSet};

use self::common::cpu_seconds;

/// About what a sequencer logs between two snapshots.
const BATCHES_PER_CHECKPOINT: u32 = 350;
const LOG_ENTRY_BYTES: usize = 100_000;
const LOG_PAUSE: Duration = Duration::from_millis(2);

#[derive(Parser)]
struct Args {
    /// The files go in a new folder here, which is deleted at the end.
    dir: PathBuf,
    #[arg(long, default_value_t = 10_000_000)]
    aged: u64,
    #[arg(long, default_value_t = 150_000)]
    trades_per_second: u32,
    #[arg(long, default_value_t = 1500)]
    batches: u32,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir)?;
    let (location, aged) = (Location::new(dir.path()), Aged { seed: [1; 32], count: args.aged });
    let mut set = timed("genesis", || SpentSet::at_genesis(&location, &aged))?;
    let rest = || {
        std::thread::sleep(Duration::from_secs(5));
        Ok(())
    };
    beside_a_log("idle", dir.path(), rest)?;
    beside_a_log("appending", dir.path(), || append(&mut set, &args))?;

    let seal = set.seal();
    set.checkpoint().save()?;
    drop(set);
    drop(timed("restart", || SpentSet::open(&location, &aged, &seal))?);
    std::fs::remove_file(dir.path().join("checkpoint"))?;
    drop(timed("rebuild", || SpentSet::open(&location, &aged, &seal))?);
    Ok(())
}

fn append(set: &mut SpentSet, args: &Args) -> anyhow::Result<()> {
    let interval = Duration::from_secs(BATCH_ACTIONS_MAX as u64) / args.trades_per_second;
    let (mut keys, mut stream) =
        (vec![[0; _]; 2 * BATCH_ACTIONS_MAX], blake3::Hasher::new().finalize_xof());
    let (start, cpu_before, mut busy) = (Instant::now(), cpu_seconds(), Duration::ZERO);
    std::thread::scope(|scope| {
        let (to_save, checkpoints) = sync_channel(1);
        let save = |checkpoint: Checkpoint| timed("  checkpoint", || checkpoint.save());
        let saver = scope.spawn(move || checkpoints.into_iter().try_for_each(save));
        for batch in 1..=args.batches {
            stream.fill(keys.as_flattened_mut());
            std::thread::sleep((start + interval * batch).duration_since(Instant::now()));
            let began = Instant::now();
            set.append(&Vec::from_iter(keys.iter().copied().map(Nullifier)))?;
            if batch % BATCHES_PER_CHECKPOINT == 0 {
                to_save.send(set.checkpoint()).ok().context("saving a checkpoint failed")?;
            }
            busy += began.elapsed();
        }
        drop(to_save);
        anyhow::Ok(saver.join().ok().context("saving a checkpoint crashed")??)
    })?;
    let trades = f64::from(args.batches) * BATCH_ACTIONS_MAX as f64;
    let [busy, cpu] = [busy.as_secs_f64(), cpu_seconds() - cpu_before].map(|it| it * 1e6 / trades);
    println!("a trade: {busy:.2} µs of the appending thread, {cpu:.2} CPU-µs with the log's syncs");
    Ok(())
}

/// Prints how long the log's syncs took during `work`.
fn beside_a_log(
    what: &str,
    dir: &Path,
    work: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut log, is_done) = (tempfile::tempfile_in(dir)?, AtomicBool::new(false));
    let mut waits = Histogram::<u64>::new(2)?;
    std::thread::scope(|scope| {
        let logger = scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let start = Instant::now();
                log.write_all(&[1; LOG_ENTRY_BYTES]).and_then(|()| log.sync_data())?;
                waits += start.elapsed().as_micros() as u64;
                std::thread::sleep(LOG_PAUSE);
            }
            io::Result::Ok(())
        });
        let worked = work();
        is_done.store(true, Relaxed);
        logger.join().ok().context("the log crashed")??;
        worked
    })?;
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| waits.value_at_quantile(at) as f64 / 1e3);
    println!("log syncs, {what}: p50 {p50:.1} ms, p99 {p99:.1}, longest {max:.1}");
    Ok(())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, done) = (Instant::now(), work());
    println!("{what}: {:.3} s", start.elapsed().as_secs_f64());
    done
}

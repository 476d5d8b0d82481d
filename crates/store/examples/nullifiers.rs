//! Measures the nullifier set as a replica uses it: each nullifier is looked up, then inserted with a
//! witness, and checkpoints are saved meanwhile. Then it restarts with nothing in the page cache.
//!
//!     cargo run --release -p veil-store --example nullifiers -- --aged 200000000 DIR

mod common;

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use veil_disk::uncached;
use veil_host::background;
use veil_protocol::{Aged, Nullifier};
use veil_store::{Checkpoint, Location, NullifierReader, NullifierSet, aged};

use self::common::cpu_seconds;

/// The nullifiers in a full batch.
const BATCH: usize = 4_000;
/// A replica looks about this many up at once.
const PARCEL: usize = 50;
const LOOK_UP_THREADS: usize = 2;
const BUILDER_THREADS: usize = 4;
/// About as often as a replica takes a snapshot.
const BATCHES_PER_CHECKPOINT: usize = 200;
const BATCHES_PER_REPORT: usize = 1_000;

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
    /// The batches to insert at each rate.
    #[arg(long, default_value_t = 2_000)]
    batches: usize,
    /// The insertions a second to offer, one after another. 0 is as many as the set takes.
    #[arg(long, default_value = "0", value_delimiter = ',')]
    rates: Vec<u32>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir).with_context(|| args.dir.display().to_string())?;
    let mut location = Location::new(dir.path());
    location.memory_bytes = args.memory_mib.map_or(location.memory_bytes, |mib| mib << 20);
    let aged = Aged { seed: [1; 32], count: args.aged };

    let mut state = timed("genesis state", || aged::state(&aged, dir.path()))?;
    let mut set = timed("first start", || NullifierSet::open(&location, &aged, &state))?;
    let mut spent = Vec::new();
    for rate in args.rates {
        println!("offering {rate}/s");
        spent = load(&mut set, args.batches, rate)?;
    }
    let keys: Vec<_> = (0..200_000).map(|_| Nullifier(rand::random())).collect();
    let (reader, start) = (set.reader(), Instant::now());
    keys.chunks(PARCEL).try_for_each(|parcel| check_unspent(&reader, parcel))?;
    println!("look-ups on one thread: {:.0}/s", keys.len() as f64 / start.elapsed().as_secs_f64());

    set.checkpoint().save()?;
    fs::File::open(set.key_file().0)?.sync_data()?;
    (state.nullifiers, state.nullifier_root) = (set.count(), set.root());
    drop((set, reader));
    println!("disk: {:.1} GB", release_files(dir.path())? as f64 / 1e9);
    // Linux forgets the peak so far.
    let _ = fs::write("/proc/self/clear_refs", "5");
    let set = timed("restart", || NullifierSet::open(&location, &aged, &state))?;
    println!("peak resident in the restart: {} MiB", figure("status", "VmHWM:") >> 10);
    let indexes = (set.count() - BATCH as u64..set.count()).map(Some);
    ensure!(set.reader().indexes_of(&spent)?.into_iter().eq(indexes));
    Ok(())
}

/// Returns the last batch.
fn load(set: &mut NullifierSet, batches: usize, rate: u32) -> anyhow::Result<Vec<Nullifier>> {
    let ((looked_up, queue), (to_save, checkpoints)) = (sync_channel(2), sync_channel(1));
    let parcel_every = Duration::from_secs((PARCEL * LOOK_UP_THREADS) as u64).checked_div(rate);
    thread::scope(|scope| {
        let saver = scope.spawn(|| checkpoints.into_iter().try_for_each(Checkpoint::save));
        let readers = [(); LOOK_UP_THREADS].map(|()| {
            let (reader, looked_up) = (set.reader(), looked_up.clone());
            scope.spawn(move || look_up(&reader, &looked_up, parcel_every.unwrap_or_default()))
        });
        drop(looked_up);
        let last = insert(set, batches, queue, to_save);
        let mut latency = Histogram::new(3)?;
        for reader in readers {
            latency.add(reader.join().expect("a reader does not panic")?)?;
        }
        print_latency(&format!("looking up {PARCEL}"), &latency);
        saver.join().expect("the saver does not panic")?;
        last
    })
}

fn look_up(
    reader: &NullifierReader,
    looked_up: &SyncSender<Vec<Nullifier>>,
    parcel_every: Duration,
) -> anyhow::Result<Histogram<u64>> {
    let (mut latency, mut due) = (Histogram::new(3)?, Instant::now());
    loop {
        let batch: Vec<_> = (0..BATCH).map(|_| Nullifier(rand::random())).collect();
        for parcel in batch.chunks(PARCEL) {
            due += parcel_every;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let start = Instant::now();
            check_unspent(reader, parcel)?;
            latency.record(start.elapsed().as_nanos().try_into()?)?;
        }
        if looked_up.send(batch).is_err() {
            return Ok(latency);
        }
    }
}

fn check_unspent(reader: &NullifierReader, nullifiers: &[Nullifier]) -> anyhow::Result<()> {
    ensure!(reader.indexes_of(nullifiers)?.iter().all(Option::is_none));
    Ok(())
}

fn insert(
    set: &mut NullifierSet,
    batches: usize,
    queue: Receiver<Vec<Nullifier>>,
    to_save: SyncSender<Checkpoint>,
) -> anyhow::Result<Vec<Nullifier>> {
    let pool = background::pool("builder", BUILDER_THREADS)?;
    let (mut latency, mut since, mut last) = (Histogram::new(3)?, Usage::now(), Vec::new());
    for (batch, done) in queue.iter().zip(1..=batches) {
        let start = Instant::now();
        pool.install(|| set.insert_with_witness(&batch, &[]))?;
        latency.record(start.elapsed().as_nanos().try_into()?)?;
        last = batch;
        if done % BATCHES_PER_CHECKPOINT == 0 {
            to_save.send(set.checkpoint()).ok().context("saving a checkpoint failed")?;
        }
        if done % BATCHES_PER_REPORT == 0 || done == batches {
            std::mem::replace(&mut since, Usage::now())
                .print(((done - 1) % BATCHES_PER_REPORT + 1) * BATCH);
        }
    }
    print_latency(&format!("inserting {BATCH}"), &latency);
    Ok(last)
}

struct Usage {
    at: Instant,
    /// CPU microseconds, bytes read from the disk and bytes written to it.
    totals: [f64; 3],
}

impl Usage {
    fn now() -> Self {
        let [read, written] = ["read_bytes:", "write_bytes:"].map(|it| figure("io", it) as f64);
        Self { at: Instant::now(), totals: [cpu_seconds() * 1e6, read, written] }
    }

    fn print(&self, insertions: usize) {
        let (now, insertions) = (Self::now(), insertions as f64);
        let [cpu, read, written] = [0, 1, 2].map(|i| (now.totals[i] - self.totals[i]) / insertions);
        println!(
            "  {:.0} insertions/s; each {cpu:.1} CPU-µs, {read:.0} B read, {written:.0} B written; {} MiB resident",
            insertions / self.at.elapsed().as_secs_f64(),
            figure("status", "VmRSS:") >> 10,
        );
    }
}

/// Drops the files from the page cache, and returns their size.
fn release_files(dir: &Path) -> anyhow::Result<u64> {
    fs::read_dir(dir)?.try_fold(0, |bytes, entry| {
        let entry = entry?;
        uncached::release(&entry.path());
        Ok(bytes + entry.metadata()?.len())
    })
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, cpu_before) = (Instant::now(), cpu_seconds());
    let result = work();
    let (seconds, cpu_seconds) = (start.elapsed().as_secs_f64(), cpu_seconds() - cpu_before);
    println!("{what}: {seconds:.1} s, {cpu_seconds:.1} CPU-s");
    result
}

fn print_latency(what: &str, nanos: &Histogram<u64>) {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|at| nanos.value_at_quantile(at) as f64 / 1e6);
    println!("  {what}: p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, max {max:.2} ms");
}

/// A number that Linux keeps for this process, or 0 elsewhere.
fn figure(file: &str, field: &str) -> u64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file)).unwrap_or_default();
    let rest = text.lines().find_map(|line| line.strip_prefix(field));
    rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}

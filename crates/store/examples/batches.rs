//! Measures whole batches of swaps through [`veil_store::Trees`], up to their sealed witnesses.
//!
//!     cargo run --release -p veil-store --example batches -- --aged 200000000 DIR

mod common;

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use veil_disk::DataKey;
use veil_protocol::{BATCH_ACTIONS_MAX, Encoded};
use veil_sample::{Mix, Sample};

use self::common::cpu_seconds;

#[derive(Parser)]
struct Args {
    /// Where the key file goes. It is deleted at the end.
    dir: PathBuf,
    /// The nullifiers and leaves to start with.
    #[arg(long, default_value_t = 10_000_000)]
    aged: u64,
    /// The live notes, spread evenly over the leaves.
    #[arg(long, default_value_t = 574_000)]
    notes: usize,
    #[arg(long, default_value_t = 50)]
    batches: u32,
    /// The threads that build. Several counts share out the batches.
    #[arg(long, default_value = "1,4", value_delimiter = ',')]
    threads: Vec<usize>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut sample = Sample::new_in(&args.dir, 1, args.aged, args.notes)?;
    let mut drawn: Vec<_> =
        (0..args.batches).map(|_| sample.draw(Mix::swaps(BATCH_ACTIONS_MAX))).collect();
    let each = drawn.len() / args.threads.len();
    let (key, mut all) = (DataKey::new([1; 32]), blake3::Hasher::new());

    for threads in args.threads {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
        let pool = pool.thread_name(move |_| format!("builder{threads}")).build()?;
        let [mut building, mut sealing] = [Cost::default(); 2];
        let mut sealed = Vec::new();
        for (inbox, actions) in drawn.drain(..each) {
            let witness =
                building.add(|| pool.install(|| sample.trees.build(1, inbox, &actions)))?;
            sealing.add(|| {
                pool.install(|| key.seal_into(&mut sealed, b"", |to| witness.encode_onto(to)))
            });
            all.update(&witness.encode());
        }
        println!("{threads} threads, witnesses of {} bytes", sealed.len());
        building.print("building", each);
        sealing.print("encoding and sealing", each);
    }
    let start = Instant::now();
    let bytes = sample.trees.notes().encode().len();
    println!("saving the note tree: {:.0?}, {bytes} bytes", start.elapsed());
    all.update(&sample.trees.notes().encode());
    println!("hash of every witness and the note tree: {}", all.finalize());
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct Cost {
    seconds: f64,
    cpu_seconds: f64,
}

impl Cost {
    fn add<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (start, cpu_before) = (Instant::now(), cpu_seconds());
        let result = work();
        self.seconds += start.elapsed().as_secs_f64();
        self.cpu_seconds += cpu_seconds() - cpu_before;
        result
    }

    fn print(self, what: &str, batches: usize) {
        let [wall, cpu] = [self.seconds, self.cpu_seconds].map(|all| all * 1e3 / batches as f64);
        println!("  {what}: {wall:.1} ms a batch, {cpu:.1} CPU-ms");
    }
}

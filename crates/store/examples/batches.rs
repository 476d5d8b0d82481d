//! Measures whole batches of swaps through [`veil_store::Trees`], up to their encoded witnesses.
//!
//!     cargo run --release -p veil-store --example batches -- --aged 200000000 DIR

mod common;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::mpsc::sync_channel;
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use veil_protocol::{BATCH_ACTIONS_MAX, CheckedAction, Encoded, Witness};
use veil_sample::{Mix, Sample};
use veil_store::full::Trees;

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
    #[arg(long, default_value = "8", value_delimiter = ',')]
    threads: Vec<usize>,
}

type Drawn = (Vec<CheckedAction>, Vec<u64>);

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut sample = Sample::new_in(&args.dir, 1, args.aged, args.notes)?;
    let mut drawn = draw(&mut sample, args.batches);
    let (each, mut all) = (drawn.len() / args.threads.len(), blake3::Hasher::new());
    for threads in args.threads {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
        let pool = pool.thread_name(move |_| format!("builder{threads}")).build()?;
        let (start, cpu_before) = (Instant::now(), cpu_seconds());
        let last = build(&mut sample.trees, drawn.drain(..each), &pool)?;
        let [wall, cpu] = [start.elapsed().as_secs_f64(), cpu_seconds() - cpu_before]
            .map(|seconds| seconds * 1e3 / each as f64);
        println!("{threads} threads, witnesses of {} bytes", last.len());
        println!("  building: {wall:.1} ms a batch, {cpu:.1} CPU-ms");
        all.update(&last);
    }
    println!("hash of the last witnesses: {}", all.finalize());
    Ok(())
}

/// Batches of swaps, with the positions that a sequencer would give for their inputs.
fn draw(sample: &mut Sample, batches: u32) -> Vec<Drawn> {
    let (mut made, first) = (HashMap::new(), sample.trees.state().notes.leaves());
    let batch = |_| {
        let (_, actions) = sample.draw(Mix::swaps(BATCH_ACTIONS_MAX));
        let successors = actions.iter().flat_map(|it| it.posted().legs()).map(|leg| leg.commitment);
        made.extend(successors.zip(first + made.len() as u64..));
        let inputs = actions.iter().flat_map(|it| it.spends()).filter_map(|spend| spend.input);
        let positions =
            inputs.map(|note| sample.trees.position(&note).unwrap_or_else(|| made[&note]));
        let positions = positions.collect();
        (actions, positions)
    };
    (0..batches).map(batch).collect()
}

/// As in a builder, another thread encodes each witness meanwhile. Returns the last.
fn build(
    trees: &mut Trees,
    batches: impl Iterator<Item = Drawn>,
    pool: &rayon::ThreadPool,
) -> anyhow::Result<Vec<u8>> {
    std::thread::scope(|scope| {
        let (built, witnesses) = sync_channel::<Witness>(2);
        let encoder = scope.spawn(|| witnesses.into_iter().map(|it| it.encode()).last());
        for (actions, positions) in batches {
            built.send(pool.install(|| trees.build(1, Vec::new(), &actions, &positions))?)?;
        }
        drop(built);
        encoder.join().ok().flatten().context("no witness was encoded")
    })
}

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
use rayon::prelude::*;
use veil_protocol::{Action, BATCH_ACTIONS_MAX, CheckedAction, Encoded, Witness};
use veil_sample::{Mix, Sample};
use veil_store::Trees;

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
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

/// The actions that one thread executes at a time.
const EXECUTED_TOGETHER: usize = 64;

type Drawn<Action> = (Vec<Action>, Vec<u64>);

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let mut sample = Sample::new_in(&args.dir, 1, args.aged, args.notes)?;
    let mut executed = draw(&mut sample, args.batches);
    let bare = executed.split_off(executed.len() / 2).into_iter();
    let bare: Vec<Drawn<_>> = bare
        .map(|(all, at)| (all.into_iter().map(CheckedAction::into_action).collect(), at))
        .collect();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads);
    let pool = pool.thread_name(|_| "trees".into()).build()?;
    let rules = *sample.trees.rules();
    println!("{} threads", args.threads);

    measure("building", &mut sample.trees, executed.into_iter(), &pool)?;
    let execute = |(actions, positions): Drawn<Action>| {
        let chunks = actions.into_par_iter().chunks(EXECUTED_TOGETHER);
        let executed = chunks.flat_map_iter(|actions| Action::execute_all(actions, &rules));
        (pool.install(|| executed.flatten().collect()), positions)
    };
    measure("with execution", &mut sample.trees, bare.into_iter().map(execute), &pool)
}

/// Batches of swaps, with the positions that a sequencer would give for their inputs.
fn draw(sample: &mut Sample, batches: u32) -> Vec<Drawn<CheckedAction>> {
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

/// As in a builder, one thread takes the next batch and another encodes the last witness meanwhile.
fn measure(
    what: &str,
    trees: &mut Trees,
    mut batches: impl ExactSizeIterator<Item = Drawn<CheckedAction>> + Send,
    pool: &rayon::ThreadPool,
) -> anyhow::Result<()> {
    let (count, start, cpu_before) = (batches.len() as f64, Instant::now(), cpu_seconds());
    let last = std::thread::scope(|scope| {
        let ((taken, to_build), (built, witnesses)) = (sync_channel(2), sync_channel::<Witness>(2));
        scope.spawn(move || batches.try_for_each(|batch| taken.send(batch).ok()));
        let encoder = scope.spawn(|| witnesses.into_iter().map(|it| it.encode()).last());
        for (actions, positions) in to_build {
            built.send(pool.install(|| trees.build(1, Vec::new(), &actions, &positions))?)?;
        }
        drop(built);
        encoder.join().ok().flatten().context("no witness was encoded")
    })?;
    let [wall, cpu] =
        [start.elapsed().as_secs_f64(), cpu_seconds() - cpu_before].map(|all| all * 1e3 / count);
    let (bytes, hash) = (last.len(), &blake3::hash(&last).to_hex()[..8]);
    println!("{what}: {wall:.1} ms a batch, {cpu:.1} CPU-ms. Last witness: {bytes} bytes, {hash}");
    Ok(())
}

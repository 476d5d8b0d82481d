//! Measures the note tree under trading.
//!
//!     cargo run --release -p veil-store --example notes

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use p3_field::PrimeCharacteristicRing;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{Aged, Commitment, Element, Elements, Encoded};
use veil_store::{NoteTree, aged};

// The allocator that `veil` uses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The legs in a full batch.
const LEGS: usize = 4_000;

#[derive(Parser)]
struct Args {
    /// The spent leaves to start with.
    #[arg(long, default_value_t = 200_000_000)]
    aged: u64,
    /// The live notes. Each leg replaces one, drawn by about Zipf(1.0).
    #[arg(long, default_value_t = 574_000)]
    notes: usize,
    #[arg(long, default_value_t = 2_000)]
    batches: u32,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let start = Instant::now();
    let mut tree = NoteTree::new(aged::note_frontier(&Aged { seed: [1; 32], count: args.aged }));
    println!("aged frontier: {:.1?}", start.elapsed());
    trade(&mut tree, &args)?;

    let start = Instant::now();
    let bytes = tree.encode();
    println!("encode: {:.0?}, {} bytes a live note", start.elapsed(), bytes.len() / args.notes);
    let start = Instant::now();
    let _decoded = NoteTree::decode(&bytes)?;
    println!("decode: {:.0?}", start.elapsed());
    Ok(())
}

fn trade(tree: &mut NoteTree, args: &Args) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(1);
    let mut live: Vec<_> = (0..args.notes).map(|_| random_note(&mut rng)).collect();
    tree.extend(&live, |_| true);

    let (mut total, mut slowest, mut siblings) = (Duration::ZERO, Duration::ZERO, 0);
    for _ in 0..args.batches {
        let leg = |_| {
            let owner = (args.notes as f64).powf(rng.random()) as usize - 1;
            let successor = random_note(&mut rng);
            (std::mem::replace(&mut live[owner], successor), successor)
        };
        let legs: Vec<_> = (0..LEGS).map(leg).collect();

        let start = Instant::now();
        let under_parent = legs.iter().filter_map(|(input, _)| tree.position(input));
        siblings += tree.paths(under_parent).context("inputs are live")?.siblings.len();
        tree.extend(&Vec::from_iter(legs.iter().map(|(_, successor)| *successor)), |_| true);
        tree.forget(legs.iter().map(|(input, _)| input));
        total += start.elapsed();
        slowest = slowest.max(start.elapsed());
    }
    let (mean, siblings) = (total / args.batches, siblings / args.batches as usize);
    println!(
        "paths, pushing and pruning: {mean:.1?} a batch, at most {slowest:.1?}; {siblings} siblings"
    );
    Ok(())
}

fn random_note(rng: &mut StdRng) -> Commitment {
    Elements(rng.random::<[u32; 8]>().map(Element::from_u32))
}

//! Times the receipt path alone: two gateways and three sequencers over loopback, with TLS and fsync.
//!
//! ```sh
//! cargo run --release -p veil-sequencer --example receipts -- --rate 5000 --seconds 20
//! ```
//!
//! Actions are signed beforehand and nothing is proven, so neither takes cores from the path.

#[path = "../../tests/loopback/cluster.rs"]
#[expect(dead_code, reason = "the tests use more of it")]
mod cluster;
mod threads;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::FutureExt;
use hdrhistogram::Histogram;
use rayon::prelude::*;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use veil_api::ledger::Until;
use veil_api::proving::proto::{Report, proving_client::ProvingClient};
use veil_api::proving::{LEASE, SLOTS_MAX};
use veil_api::sequencer::SequencerStatus;
use veil_chain::{Call, DEPOSIT_NOTES_MAX, NewNote, Transaction};
use veil_protocol::{
    Action, Asset, Balances, Digest, Envelope, Genesis, Lock, SigningKey, Submission,
};
use veil_rpc::Role;
use veil_sample::{Held, Owner};

use crate::cluster::{Cluster, eventually};
use crate::threads::CpuTimes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Pairs of notes that trade with each other. Each pair's actions form one chain.
const CHAINS: usize = 25;
/// Admission is open for 17 block times, less the time of one proof.
const BLOCK_TIME: Duration = Duration::from_secs(4);

/// A receipt, or the kind of refusal.
type Answer<T = ()> = Result<T, &'static str>;

#[derive(Parser)]
struct Args {
    /// Actions a second, evenly spaced.
    #[arg(long, default_value_t = 5000)]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// Nullifiers spent before the chain starts. Each replica needs 30 bytes of disk for each.
    #[arg(long, default_value_t = 1000)]
    aged: u64,
    /// Live notes beside those that trade.
    #[arg(long, default_value_t = 0)]
    notes: usize,
    /// The most actions without an answer. One refusal ends a chain, so set it to find the top rate.
    #[arg(long, default_value_t = 1 << 20)]
    window: usize,
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args = Args::parse();
    let mut cluster = Cluster::aged(args.aged, BLOCK_TIME);
    for config in &mut cluster.sequencer_configs {
        config.replication.tuning = Default::default();
    }
    let mut cluster = cluster.started();
    deposit_idle_notes(&cluster, args.notes).await;
    let notes: [Held; 2 * CHAINS] = cluster.deposit().await;
    let links = (args.rate * args.seconds) as usize / CHAINS;
    let sign =
        |(seed, pair): (usize, &[Held; 2])| chain(&cluster.genesis, seed as u64, pair, links);
    let chains = notes.as_chunks().0.par_iter().enumerate().map(sign);

    let seal = |chain: Vec<_>| chain.into_iter().map(|it| seal(&cluster.genesis, it)).collect();
    let chains = chains.map(seal).collect();
    let clients = [cluster.client(0), cluster.client(1)];
    let submit = |gateway: usize, action: &Submission| {
        clients[gateway].submit(action).map(|it| it.map(drop).map_err(|it| it.kind()))
    };
    measure(&mut cluster, chains, &args, submit).await;
    cluster.sequencers = Default::default();
    // The builders write on for a while, which can make a deletion fail.
    for config in cluster.sequencer_configs.clone() {
        let deleted = async || fs::remove_dir_all(&config.data_dir).ok();
        eventually("a replica's files to go", deleted).await;
    }
}

async fn measure<A, F: Future<Output = Answer> + Send + 'static>(
    cluster: &mut Cluster,
    chains: Vec<Vec<A>>,
    args: &Args,
    submit: impl Fn(usize, &A) -> F,
) {
    let is_settled = |it: &SequencerStatus| it.batches.included == it.batches.sealed;
    cluster.replica_where(|_, it| it.leader && it.batches.included > 0 && is_settled(it)).await;
    cluster.prover = None;
    let _reporting = report_idle_provers(cluster);
    // The pool's claims count once the real prover's lease has run out.
    tokio::time::sleep(LEASE + Duration::from_secs(1)).await;
    println!("replica {} leads; sending", cluster.accepting_leader().await);

    let links = chains[0].len();
    let in_turn = (0..links).flat_map(|link| chains.iter().map(move |chain| &chain[link]));
    let (start, before) = (Instant::now(), CpuTimes::now());
    let waits = tokio::task::block_in_place(|| send(in_turn, args, submit));
    let receipts = print_summary(waits.join_all().await);
    println!("{:.0} receipts a second", receipts as f64 / start.elapsed().as_secs_f64());
    CpuTimes::now().print_since(&before, receipts);
}

async fn deposit_idle_notes(cluster: &Cluster, count: usize) {
    let (key, chain) = (SigningKey::from_bytes(&[9; 32]), cluster.genesis.rules().chain);
    let note = NewNote { lock: Lock(Digest::ZERO), balances: Balances::of(1, &[]).unwrap() };
    let notes = vec![note; count];
    let deposits = notes.chunks(DEPOSIT_NOTES_MAX).map(|notes| Call::Deposit(notes.to_vec()));
    let calls = [Call::Faucet(vec![(Asset::FEE, 1 << 40)])].into_iter().chain(deposits);
    let sign = |(call, nonce)| Transaction::sign(&key, &chain, nonce, call);
    let transactions: Vec<_> = calls.zip(0..).map(sign).collect();
    for outcome in cluster.ledger.client().commit(&transactions, Until::Final).await.unwrap() {
        outcome.unwrap();
    }
}

fn chain(genesis: &Genesis, seed: u64, notes: &[Held; 2], links: usize) -> Vec<Action> {
    let (mut owner, mut notes) = (Owner::new(genesis.rules(), seed), notes.clone());
    let link = |_| {
        // Trading fee tokens away would leave a note unable to pay long before the chain ends.
        let keeps_fees = |(swap, _): &(Action, _)| swap.legs()[0].terms().get_asset != Asset::FEE;
        let mut swaps = std::iter::repeat_with(|| owner.swap(&notes[0], &notes[1]));
        let (action, successors) = swaps.find(keeps_fees).expect("there is no end of swaps");
        notes = successors;
        action
    };
    (0..links).map(link).collect()
}

/// Seals one leg, as in a direct swap between two wallets.
fn seal(genesis: &Genesis, swap: Action) -> Submission {
    let Action::Swap { legs: [maker, taker], first } = swap else { unreachable!() };
    let sealed = genesis.sealing_key.seal(&maker).expect("the key is usable");
    Action::Swap { legs: [Envelope::Sealed(sealed), taker.into()], first }
}

/// Keeps admission open with a pool that takes no work.
fn report_idle_provers(cluster: &Cluster) -> JoinSet<()> {
    let identity = cluster.authority.identity(Role::Prover);
    let attend = |url| {
        let mut replica = ProvingClient::new(veil_rpc::channel(url, Some(&identity)).unwrap());
        async move {
            loop {
                let report = Report { worker: 1, slots: SLOTS_MAX as u32, ..Report::default() };
                let _ = replica.check_in(report).await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    };
    cluster.sequencer_urls().iter().map(attend).collect()
}

/// Sends open-loop. The number of chains is odd, so each link takes the other gateway than its parent.
fn send<'a, A: 'a, F: Future<Output = Answer> + Send + 'static>(
    actions: impl Iterator<Item = &'a A>,
    args: &Args,
    submit: impl Fn(usize, &A) -> F,
) -> JoinSet<Answer<Duration>> {
    let (start, mut waits) = (Instant::now(), JoinSet::new());
    let window = Arc::new(Semaphore::new(args.window));
    for (action, turn) in actions.zip(0..) {
        let due = start + Duration::from_secs(1) * turn / args.rate;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let room = futures::executor::block_on(window.clone().acquire_owned());
        let pending = submit(turn as usize % 2, action);
        waits.spawn(async move {
            let _room = room;
            pending.await.map(|()| due.elapsed())
        });
    }
    waits
}

/// Returns the number of receipts.
fn print_summary(waits: Vec<Answer<Duration>>) -> u64 {
    let mut micros = Histogram::<u64>::new(3).expect("three digits are allowed");
    let mut refusals = BTreeMap::<_, usize>::new();
    for wait in waits {
        match wait {
            Ok(wait) => micros.record(wait.as_micros() as u64).expect("the histogram grows"),
            Err(refusal) => *refusals.entry(refusal).or_default() += 1,
        }
    }
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|q| micros.value_at_quantile(q) as f64 / 1e3);
    println!(
        "{} receipts: p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms",
        micros.len()
    );
    refusals.iter().for_each(|(reason, count)| println!("{count} refused: {reason}"));
    micros.len()
}

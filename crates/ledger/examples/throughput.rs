//! Measures three replicas in this process, with 12-second blocks and real proofs.
//!
//! `cargo run --release -p veil-ledger --example throughput -- [TRADERS] [BATCHES] [PROVERS]`
//!
//! Each prover thread needs 2 GB.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use rayon::prelude::*;
use veil_api::ledger::{Fate, LedgerClient, SettingsChange, Until};
use veil_chain::{Call, NewNote, Transaction};
use veil_protocol::{Asset, BATCH_ACTIONS_MAX, Balances, ChainId, Digest, Lock};
use veil_testkit::TestAuthority;
use veil_testkit::TestLedger;
use veil_testkit::chain::{self as testing, Group, TestRollup, key};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const GROUP_BATCHES: usize = 14;
const SCANS: usize = 50;

// As in `veil`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |at, default| std::env::args().nth(at).map_or(Ok(default), |text| text.parse());
    let (traders, batches, provers) = (argument(1, 400_000)?, argument(2, 120)?, argument(3, 4)?);
    let (dir, mut genesis) = (tempfile::tempdir()?, testing::genesis());
    genesis.ledger.block_time_ms = 12_000;
    let ledger = TestLedger::start(dir.path(), &TestAuthority::new(dir.path()), &genesis, 3);
    let client = ledger.client();

    let mut rollup = TestRollup::new(&dir.path().join("rollup"), &genesis);
    let pieces = prove(&client, &mut rollup, batches, provers).await?;
    post(&client, &pieces).await?;
    scan(&client).await?;
    deposit(&client, &genesis.rules().chain, traders).await
}

/// The pieces of `batches` full batches of swaps.
async fn prove(
    client: &LedgerClient,
    rollup: &mut TestRollup,
    batches: usize,
    provers: usize,
) -> Result<Vec<Transaction>> {
    let (mut notes, deposits) = rollup.deposit(2 * BATCH_ACTIONS_MAX);
    client.commit(&deposits, Until::Final).await?;
    let height = stall(client, true).await?;
    let inbox = client.inbox(0).await?.into_iter().map(|arrival| arrival.entry).collect();
    let mut witnesses = vec![rollup.build(height, inbox, Vec::new())];
    for _ in 0..batches {
        let swap = |pair: &[_]| rollup.owner.swap(&pair[0], &pair[1]);
        let (swaps, successors): (Vec<_>, Vec<_>) = notes.chunks(2).map(swap).unzip();
        notes = successors.concat();
        witnesses.push(rollup.build(height, Vec::new(), swaps));
    }
    let chain = rollup.trees.rules().chain;
    let threads = rayon::ThreadPoolBuilder::new().num_threads(provers).build()?;
    let pieces = |group| testing::pieces(&chain, &Group::prove(group), 1 << 20);
    Ok(threads.install(|| witnesses.par_chunks(GROUP_BATCHES).flat_map_iter(pieces).collect()))
}

/// Sends everything at once, and then has the same blocks built again by a reorg.
async fn post(client: &LedgerClient, pieces: &[Transaction]) -> Result<()> {
    let megabytes = pieces.iter().map(Transaction::size).sum::<u64>() as f64 / 1e6;
    let mut status = client.status().await?;
    let started = Instant::now();
    client.submit(pieces).await?;
    println!("{megabytes:.0} MB of pieces were replicated in {:.2?}", started.elapsed());

    stall(client, false).await?;
    let mut longest_wait = Duration::ZERO;
    while status.head.rollup.batches == 0 {
        let asked = Instant::now();
        status = client.status().await?;
        longest_wait = longest_wait.max(asked.elapsed());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let (batches, megabytes) = (status.head.rollup.batches, status.head.bytes as f64 / 1e6);
    println!(
        "one block took {batches} batches, {megabytes:.0} MB, and held up a read for {longest_wait:.2?}"
    );

    let started = Instant::now();
    client.reorg(&key("admin"), 1, Fate::Keep).await?;
    println!("a reorg rebuilt it in {:.2?}", started.elapsed());
    client.commit(pieces, Until::Final).await?;
    Ok(())
}

async fn scan(client: &LedgerClient) -> Result<()> {
    let (started, mut legs) = (Instant::now(), 0);
    for _ in 0..SCANS {
        legs +=
            client.scan(0).try_fold(0, async |legs, batch| Ok(legs + batch.legs().count())).await?;
    }
    let rate = legs as f64 / started.elapsed().as_secs_f64() / 1e6;
    println!("one client scanned {rate:.1} million legs/s");
    Ok(())
}

/// A faucet and a deposit from each trader's own account.
async fn deposit(client: &LedgerClient, chain: &ChainId, traders: usize) -> Result<()> {
    let funds = [(Asset(4), 1000), (Asset(5), 1000)];
    let balances = Balances::of(1000, &funds).ok_or("two assets fit in a note")?;
    let of_trader = |trader: usize| {
        let key = key(&trader.to_string());
        let deposit = Call::Deposit(vec![NewNote { lock: Lock(Digest::ZERO), balances }]);
        [(0, Call::Faucet(funds.into())), (1, deposit)]
            .map(|(nonce, call)| Transaction::sign(&key, chain, nonce, call))
    };
    let transactions: Vec<_> = (0..traders).into_par_iter().flat_map_iter(of_trader).collect();
    let started = Instant::now();
    let outcomes = client.commit(&transactions, Until::Final).await?;
    let refused = outcomes.iter().filter(|outcome| outcome.is_err()).count();
    println!(
        "{traders} traders' deposits were final in {:.0?}, with {refused} refused",
        started.elapsed()
    );
    Ok(())
}

/// Returns the final height.
async fn stall(client: &LedgerClient, stalled: bool) -> Result<u32> {
    let change = SettingsChange { stalled: Some(stalled), ..Default::default() };
    Ok(client.set(&key("admin"), change).await?.finalized.height)
}

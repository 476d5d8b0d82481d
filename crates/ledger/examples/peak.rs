//! Measures a replica under full blocks, and its start in the middle of them. Only one group is
//! really proven, and the replica checks that one in the place of each that it is sent.
//!
//! `cargo run --release -p veil-ledger --example peak -- [TRADES_PER_S] [BLOCKS] [ACCOUNTS]`

use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::{LedgerClient, Until};
use veil_chain::{Call, Transaction, Verifier};
use veil_protocol::{
    Asset, BATCH_ACTIONS_MAX, Batch, Fee, Genesis, InboxEntry, PostedProof, Statement,
};
use veil_testkit::chain::{self as testing, Group, TestRollup, key};
use veil_testkit::{TestAuthority, TestLedger};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const GROUP_BATCHES: usize = 5;

static PROVEN: OnceLock<(Vec<Statement>, PostedProof)> = OnceLock::new();

// As in `veil`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |at, default| std::env::args().nth(at).map_or(Ok(default), |text| text.parse());
    let (rate, blocks, accounts) = (argument(1, 50_000)?, argument(2, 6)?, argument(3, 100_000)?);
    let (dir, mut genesis) = (tempfile::tempdir()?, testing::genesis());
    (genesis.ledger.block_time_ms, genesis.third_rules) = (12_000, true);
    // No deposit backs these trades, so they can pay no fee.
    (genesis.ledger.operator_funds, genesis.fee) = (u64::MAX, Fee::new(0).expect("a fee"));
    let ledger = TestLedger::stopped(dir.path(), &TestAuthority::new(dir.path()), &genesis, 1);
    let (client, config) = (ledger.client(), &ledger.configs[0]);
    let start = |stop: &CancellationToken| {
        let verifier = Verifier::new(|_, _| {
            PROVEN.get().map_or(Ok(()), |it| veil_proof::verify_posted(&it.0, &it.1))
        })
        .expect("there are threads");
        tokio::spawn(veil_ledger::run_with(config.clone(), verifier, stop.clone()))
    };
    let stop = CancellationToken::new();
    let running = start(&stop);

    open_accounts(&client, &genesis, accounts).await?;
    let groups = groups(dir.path(), &genesis, rate * 12 * blocks / BATCH_ACTIONS_MAX)?;
    let between = Duration::from_secs((GROUP_BATCHES * BATCH_ACTIONS_MAX) as u64) / rate as u32;
    let (started, cpu, mut longest) = (Instant::now(), cpu_time()?, Duration::ZERO);
    for (group, number) in groups.iter().zip(0..) {
        tokio::time::sleep_until((started + between * number).into()).await;
        client.submit(group).await?;
        longest = longest.max(started.elapsed() - between * number);
    }
    let (cores, status) =
        ((cpu_time()? - cpu).div_duration_f64(started.elapsed()), client.status().await?);
    let (megabytes, batches) = (status.head.bytes / 1_000_000, status.head.rollup.batches);
    println!(
        "{batches} batches, {megabytes} MB a block, {cores:.2} cores, posts waited up to {longest:.2?}"
    );

    let first = client.progress(&groups[0].iter().map(Transaction::id).collect::<Vec<_>>()).await?;
    assert!(batches > 0, "the first group was not taken: {first:?}");

    stop.cancel();
    running.await??;
    let (started, cpu, stop) = (Instant::now(), cpu_time()?, CancellationToken::new());
    let running = start(&stop);
    while client.status().await.is_err() {}
    println!(
        "served {:.1?} after its start, for {:.1?} of CPU",
        started.elapsed(),
        cpu_time()? - cpu
    );
    stop.cancel();
    Ok(running.await??)
}

async fn open_accounts(client: &LedgerClient, genesis: &Genesis, count: usize) -> Result<()> {
    let (chain, funds) = (genesis.rules().chain, [0, 4, 5].map(|asset| (Asset(asset), 1_000_000)));
    let faucet =
        |it: usize| Transaction::sign(&key(&it.to_string()), &chain, 0, Call::Faucet(funds.into()));
    let faucets: Vec<_> = (0..count).into_par_iter().map(faucet).collect();
    client.commit(&faucets, Until::Included).await?;
    Ok(())
}

/// The pieces of each group. Only a proof would show that every batch has the same actions.
fn groups(dir: &Path, genesis: &Genesis, batches: usize) -> Result<Vec<Vec<Transaction>>> {
    let (mut rollup, rules) = (TestRollup::new(&dir.join("rollup"), genesis), genesis.rules());
    let (deposits, mut notes): (Vec<_>, Vec<_>) =
        (0..2 * BATCH_ACTIONS_MAX).map(|_| rollup.owner.deposit()).unzip();
    rollup.build(0, deposits.into_iter().map(InboxEntry::Deposit).collect(), Vec::new());
    let witnesses = [(); GROUP_BATCHES].map(|()| {
        let swap = |pair: &[_]| rollup.owner.swap(&pair[0], &pair[1]);
        let (swaps, successors): (Vec<_>, Vec<_>) = notes.chunks(2).map(swap).unzip();
        notes = successors.concat();
        rollup.build(0, Vec::new(), swaps)
    });
    let proven = Group::prove(&witnesses);
    let statements = witnesses.map(|witness| witness.statement).into();
    PROVEN.get_or_init(|| (statements, PostedProof::Group(proven.posted(&rules.chain))));
    let model = &proven.batches[0];

    let (mut state, mut all) = (genesis.state.clone(), Vec::new());
    for number in 0..batches as u64 {
        all.push(Batch { number, parent: state.root(), ..model.clone() });
        state = state.advance(&rules, Vec::new(), all[all.len() - 1].clone())?.next;
    }
    let pieces = |batches: &[Batch]| {
        let group = Group { batches: batches.into(), proof: proven.proof.clone() };
        testing::pieces(&rules.chain, &group, 1 << 20)
    };
    Ok(all.par_chunks(GROUP_BATCHES).map(pieces).collect())
}

fn cpu_time() -> Result<Duration> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat
        .split(' ')
        .skip(13)
        .take(2)
        .map(str::parse::<u64>)
        .sum::<std::result::Result<u64, _>>()?;
    Ok(Duration::from_millis(10 * ticks))
}

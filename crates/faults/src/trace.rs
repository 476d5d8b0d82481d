//! The seeded traffic of a schedule, as a trace for `veil load`.

use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::schedule::{RATE, SLOW_CAPACITY, Scenario, Schedule};

const TRADERS: u32 = 100;
/// More than a note holds, so that wallets split and merge.
const TOKENS: u32 = 9;
const FUNDING: u64 = 1 << 62;
/// Too many bits to turn up by chance, so that one found in a file has leaked.
const AMOUNTS: Range<u64> = 1 << 52..1 << 53;
/// Trader 0's share. It spends its proceeds within milliseconds, often before it has the receipt.
const BUSIEST_SHARE: f64 = 0.3;

pub(crate) fn write(folder: &Path, schedule: &Schedule, block_time: Duration) -> Result<()> {
    let mut funding = String::from("trader,asset,amount\n");
    for trader in 0..TRADERS {
        (0..TOKENS).try_for_each(|token| writeln!(funding, "{trader},{token},{FUNDING}"))?;
    }
    let mut trades =
        String::from("at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount\n");
    let (mut rng, mut at) = (StdRng::seed_from_u64(schedule.seed), Duration::ZERO);
    while at < block_time.mul_f64(schedule.trading_blocks()) {
        let maker = if rng.random_bool(BUSIEST_SHARE) { 0 } else { rng.random_range(0..TRADERS) };
        let taker = (maker + rng.random_range(1..TRADERS)) % TRADERS;
        let given = rng.random_range(0..TOKENS);
        let taken = (given + rng.random_range(1..TOKENS)) % TOKENS;
        let [gives, takes] = [(); 2].map(|()| rng.random_range(AMOUNTS));
        writeln!(trades, "{},{maker},{taker},{given},{gives},{taken},{takes}", at.as_millis())?;
        let gap = -(1.0 - rng.random::<f64>()).ln();
        at += Duration::from_secs_f64(gap / rate(schedule, at.div_duration_f64(block_time)));
    }
    fs::create_dir_all(folder)?;
    fs::write(folder.join("funding.csv"), funding)?;
    Ok(fs::write(folder.join("trades.csv"), trades)?)
}

fn rate(schedule: &Schedule, block: f64) -> f64 {
    let (provers, proof_cost_s) = schedule.pool();
    let playing = schedule.episodes.iter().filter(|episode| episode.blocks.contains(&block));
    let overloads = playing.filter_map(|episode| match episode.scenario {
        Scenario::Overload => Some(10 * provers * 2000 / proof_cost_s),
        scenario => scenario.congests().then_some(10 * SLOW_CAPACITY),
    });
    overloads.max().unwrap_or(RATE).into()
}

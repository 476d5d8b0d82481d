//! Measures how many of wallets' own actions a gateway proves a second, from all over the chain.
//!
//! Usage: guiding LEDGER_URL GATEWAY_URL CALLERS NULLIFIERS_A_CALL SECONDS

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;

/// One nullifier in so many is asked about.
const SAMPLE: usize = 37;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [ledger, gateway, callers, at_once, seconds] = &arguments[..] else {
        return Err("give a ledger, a gateway, callers, nullifiers a call and seconds".into());
    };
    let ledger = LedgerClient::new(&[ledger.parse()?], None)?;
    let (gateway, at_once) = (GatewayClient::new(&[gateway.parse()?])?, at_once.parse()?);
    let batches = ledger.status().await?.finalized.rollup.batches;
    let root = ledger.summary(batches).await?.batch_root;
    let sample = |batch: veil_api::ledger::ScanBatch| {
        Vec::from_iter(batch.new_nullifiers().into_iter().step_by(SAMPLE))
    };
    let spent = ledger.scan(0).take(batches as usize).map_ok(sample).try_concat().await?;

    let (started, time) = (Instant::now(), Duration::from_secs(seconds.parse()?));
    let call = async |_| {
        let mut proven = 0;
        while started.elapsed() < time {
            let asked = (0..at_once).map(|_| spent[rand::random_range(..spent.len())]);
            let excerpts = gateway.find_spends(&Vec::from_iter(asked), batches).await?;
            let opened =
                excerpts.into_iter().map(|it| it.open(batches, &root).expect("a true proof"));
            proven += opened.map(|excerpt| excerpt.items.len()).sum::<usize>();
        }
        Ok::<_, tonic::Status>(proven)
    };
    let proven: usize = try_join_all((0..callers.parse::<usize>()?).map(call)).await?.iter().sum();
    println!("{:.0} actions a second", proven as f64 / started.elapsed().as_secs_f64());
    Ok(())
}

//! Runs a ledger replica, a builder or a prover with the simulator's stand-in for proofs.
//!
//! Real proofs of 30,000 fills a second need hundreds of cores, and admission would soon refuse.
//! `benches/order-log.sh` gives it the folder of such a node.

#[expect(dead_code, reason = "it also has the simulator's planted defects")]
#[path = "../src/proofs.rs"]
mod proofs;

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tokio_util::sync::CancellationToken;
use veil_chain::Verifier;

use self::proofs::Proofs;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let folder: PathBuf = std::env::args_os().nth(1).context("name a node's folder")?.into();
    std::env::set_current_dir(folder)?;
    let mut tables: toml::Table = std::fs::read_to_string("node.toml")?.parse()?;
    let Proofs { engine, by_builders, by_ledgers } = Proofs::STAND_IN;
    let never = CancellationToken::new();
    if let Some(config) = tables.remove("ledger") {
        veil_ledger::run_with(config.try_into()?, Verifier::new(by_ledgers)?, never).await?;
    } else if let Some(config) = tables.remove("builder") {
        veil_builder::run_with(config.try_into()?, by_builders, never).await?;
    } else if let Some(config) = tables.remove("prover") {
        veil_prover::run_with(config.try_into()?, engine, never).await?;
    } else {
        bail!("this node has no part in proofs");
    }
    Ok(())
}

//! Runs a ledger replica, a builder or a prover with the simulator's stand-in for proofs.
//!
//! Real proofs of 30,000 fills a second need hundreds of cores, and admission would soon refuse.

#[expect(dead_code, reason = "it also has the simulator's planted defects")]
#[path = "../../../sim/src/proofs.rs"]
mod proofs;

use std::path::Path;

use anyhow::{Result, bail};
use tokio_util::sync::CancellationToken;
use veil::node::NodeConfig;
use veil_chain::Verifier;

use self::proofs::Proofs;

pub async fn run(config: &Path) -> Result<()> {
    let (config, folder) = veil::node::load(config)?;
    std::env::set_current_dir(folder)?;
    let Proofs { engine, by_builders, by_ledgers } = Proofs::STAND_IN;
    let never = CancellationToken::new();
    match config {
        NodeConfig::Ledger(config) => {
            veil_ledger::run_with(config, Verifier::new(by_ledgers)?, never).await?
        }
        NodeConfig::Builder(config) => veil_builder::run_with(config, by_builders, never).await?,
        NodeConfig::Prover(config) => veil_prover::run_with(config, engine, never).await?,
        _ => bail!("this node has no part in proofs"),
    }
    Ok(())
}

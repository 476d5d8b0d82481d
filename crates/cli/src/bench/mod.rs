//! `veil bench`: measures the proof component, or an exchange.

mod exchange;
mod proof;
mod witnesses;

use anyhow::Result;

use crate::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Prove batches of trades and their group, and verify them, on one core.
    Proof(proof::Command),
    /// Send orders to a running cluster's exchange, and time their answers and receipts.
    Exchange(exchange::Command),
    /// Write the batches that `proof` measures to standard output.
    #[command(hide = true)]
    Witnesses(witnesses::Batches),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Proof(command) => command.run(output),
            Self::Exchange(command) => command.run(output).await,
            Self::Witnesses(batches) => batches.write(),
        }
    }
}

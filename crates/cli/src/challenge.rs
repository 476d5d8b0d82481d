//! `veil challenge`: submits a broken receipt to the ledger.

use anyhow::Context;
use serde_json::json;
use veil_api::ledger::LedgerClient;

use crate::pasted::read_receipt;
use crate::{Output, Target};

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    target: Target,
    /// The receipt in hex, as `veil wallet history` prints it, or a file that holds that.
    receipt: String,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let receipt = read_receipt(&self.receipt)?;
        let ledger = LedgerClient::new(&self.target.ledger_urls()?, None)?;
        notice!("submitting the receipt, and waiting for the ledger's verdict to be final");
        let height = ledger.challenge(&receipt).await?.context("no bond was taken")?;
        let (batch, bond) = (receipt.promise.batch, ledger.status().await?.finalized.bond);
        output.print(
            &json!({ "batch": batch, "height": height, "bond": bond }),
            format!("block {height} took bond for it; {bond} base units are left"),
        )
    }
}

//! `veil wallet challenge`: holds the operator to its receipts, and collects what its bond pays.

use anyhow::bail;
use serde_json::json;
use veil_chain::Refusal;
use veil_protocol::Asset;
use veil_wallet::Challenged;
use veil_wallet_api::funds::Funds;

use super::Session;
use crate::pasted::read_receipt;

#[derive(clap::Args)]
pub struct Command {
    /// A receipt in hex, or a file that holds one [default: all that are broken or overdue].
    receipt: Option<String>,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let receipt = self.receipt.as_deref().map(read_receipt).transpose()?;
        let mut wallet = session.open().await?;
        let is_named = receipt.is_some();
        let results = wallet.challenge(receipt).await?;
        wallet.release();
        if let [Challenged { verdict: Err(refusal), paid: 0, .. }] = &results[..]
            && is_named
            && *refusal != Refusal::AlreadyPunished
        {
            bail!("no bond was taken: {refusal}");
        }
        let paid = results.iter().map(|result| u128::from(result.paid)).sum();
        let paid = Funds::new(wallet.rollup(), Asset::FEE, paid);
        let (mut rows, mut text) = (Vec::new(), String::new());
        for Challenged { receipt, verdict, .. } in results {
            let refusal = verdict.as_ref().err().map(ToString::to_string);
            let outcome = refusal.as_deref().unwrap_or("the bond has paid");
            text += &format!("Receipt for batch {}: {outcome}.\n", receipt.promise.batch);
            rows.push(json!({ "receipt": receipt.to_string(), "block": verdict.ok(), "refusal": refusal }));
        }
        text += &match rows.is_empty() {
            true => "No receipt is broken or overdue.".into(),
            false => format!("Collected {paid} of compensation on the ledger."),
        };
        session.output.print(&json!({ "challenges": rows, "paid": paid }), text)
    }
}

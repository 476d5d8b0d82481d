//! `veil operator orders`: ends the orders that a break has suspended, and sets their table's date back.

use serde_json::json;
use veil_api::orders::TableStatus;
use veil_market::OperatorCommand;

use crate::Output;
use crate::cluster::{ClusterDir, OrderTable};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check that none is suspended. Only its owner can resume one that is.
    Resume,
    /// End them all. Their owners can place them again.
    End,
    /// Set the date of orders and fills back to that of the clocks, if it is ahead. That ends all orders.
    SetDateBack,
}

impl Command {
    pub async fn run(&self, cluster: &ClusterDir, output: Output) -> anyhow::Result<()> {
        let table = OrderTable::of(cluster)?;
        let (verb, count) = match self {
            Self::Resume => ("resumed", table.ensure_none_suspended().await.map(|()| 0)?),
            Self::SetDateBack => return set_date_back(&table, output).await,
            Self::End => {
                let TableStatus { era, suspended } = table.status().await?;
                table.operate(OperatorCommand::End(era)).await?;
                // The copy may lack a halt or an exchange too.
                table.publish().await?;
                ("ended", suspended)
            }
        };
        let text = match count {
            0 => "No order is suspended.".into(),
            _ => format!("Suspended orders {verb}: {count}."),
        };
        output.print(&json!({ verb: count }), text)
    }
}

async fn set_date_back(table: &OrderTable<'_>, output: Output) -> anyhow::Result<()> {
    let before = table.listing().await?.moment.time;
    table.operate(OperatorCommand::SetDateBack).await?;
    let after = table.listing().await?.moment.time;
    let seconds = before.millis().saturating_sub(after.millis()).div_ceil(1000);
    let text = match after.cycle() > before.cycle() {
        true => format!("The date went back by {seconds} s, and all earlier orders have expired."),
        false => "The date is not ahead of both the leading sequencer's and the ledger's, so it \
                  stays. `veil cluster status` shows replicas that keep a wrong time."
            .into(),
    };
    output.print(&json!({ "set_back_seconds": seconds }), text)
}

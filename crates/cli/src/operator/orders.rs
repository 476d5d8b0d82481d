//! `veil operator orders`: ends the orders that a break has suspended.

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
}

impl Command {
    pub async fn run(&self, cluster: &ClusterDir, output: Output) -> anyhow::Result<()> {
        let table = OrderTable::of(cluster)?;
        let (verb, count) = match self {
            Self::Resume => ("resumed", table.ensure_none_suspended().await.map(|()| 0)?),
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

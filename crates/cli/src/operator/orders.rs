//! `veil operator orders`: decides what becomes of the orders that a break has suspended.

use serde_json::json;
use veil_market::OperatorCommand;

use crate::Output;
use crate::cluster::{ClusterDir, OrderTable};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let them trade again. Only do so if no sequencer's data came back from a backup or a snapshot.
    Resume,
    /// End them all, as a restored copy may lack their cancels. Their owners can place them again.
    End,
}

impl Command {
    pub async fn run(&self, cluster: &ClusterDir, output: Output) -> anyhow::Result<()> {
        let table = OrderTable::of(cluster)?;
        let (verb, count) = match self {
            Self::Resume => ("resumed", table.decide_break(OperatorCommand::Resume).await?),
            Self::End => {
                let count = table.decide_break(OperatorCommand::End).await?;
                // The copy may lack a halt or an exchange too.
                table.publish().await?;
                ("ended", count)
            }
        };
        let text = match count {
            0 => "No order is suspended.".into(),
            _ => format!("Suspended orders {verb}: {count}."),
        };
        output.print(&json!({ verb: count }), text)
    }
}

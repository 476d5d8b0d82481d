//! `veil operator orders`: resumes or ends the orders that a break has suspended, and sets their table's date back.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use serde_json::json;
use veil_api::ledger::LedgerClient;
use veil_api::limits::SILENCE_MAX;
use veil_api::orders::TableStatus;
use veil_chain::Decree;
use veil_market::{OperatorCommand, Time};
use veil_protocol::RulesVersion;

use crate::Output;
use crate::cluster::{ClusterDir, OrderTable, Quorum};

/// The log's clock loses this much by itself in a few minutes, which ends no order.
const LEAD_LEFT_ALONE: Duration = Duration::from_secs(2);
/// How long the sequencers may take to hear of a final decree.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Resume them after a planned stop. Never do so if the cluster has run from copies of its disks since.
    Resume,
    /// End them all. Their owners can place them again.
    End,
    /// Set the date of orders and fills back to that of the clocks, if it is ahead. That ends all orders.
    SetDateBack,
}

impl Command {
    pub async fn run(
        &self,
        cluster: &ClusterDir,
        ledger: &LedgerClient,
        governor: impl Future<Output = anyhow::Result<Quorum>>,
        output: Output,
    ) -> anyhow::Result<()> {
        let table = OrderTable::of(cluster)?;
        let (verb, count) = match self {
            Self::Resume => ("resumed", table.resume_suspended().await?),
            Self::SetDateBack => return set_date_back(&table, ledger, governor, output).await,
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

/// The cycle is in the charter, so every backup, export and rebuild has it.
async fn set_date_back(
    table: &OrderTable<'_>,
    ledger: &LedgerClient,
    governor: impl Future<Output = anyhow::Result<Quorum>>,
    output: Output,
) -> anyhow::Result<()> {
    let (before, read_at) = (table.listing().await?.moment.time, Instant::now());
    let theirs = ledger.unix_time(SILENCE_MAX).await.context("no ledger replica tells its time")?;
    let latest = Time(0) + theirs.max(SystemTime::UNIX_EPOCH.elapsed()?);
    if before.date() + read_at.elapsed() <= latest + LEAD_LEFT_ALONE {
        let text = "The date is not ahead of both this machine's and the ledger's, so it stays. \
                    `veil cluster status` shows replicas that keep a wrong time.";
        return output.print(&json!({ "set_back_seconds": 0 }), text);
    }
    ensure!(
        ledger.status().await?.charter.version() >= RulesVersion::Seventh,
        "the date can be set back only under the seventh rules; run `veil operator upgrade`"
    );
    let governor = governor.await?;
    // A ledger that has lost final blocks can be more than one cycle behind.
    while governor.charter().await?.cycle <= before.cycle() {
        governor.enact(Decree::NextCycle).await?;
    }
    let gives_up_at = Instant::now() + PATIENCE;
    let after = loop {
        let time = table.listing().await?.moment.time;
        if time.cycle() > before.cycle() {
            break time;
        }
        ensure!(
            Instant::now() < gives_up_at,
            "the change is final, and the date goes back once the sequencers hear of it; see `veil cluster status`"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let seconds =
        (before + read_at.elapsed()).millis().saturating_sub(after.millis()).div_ceil(1000);
    let text = format!("The date went back by {seconds} s, and all earlier orders have expired.");
    output.print(&json!({ "set_back_seconds": seconds }), text)
}

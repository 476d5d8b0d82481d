//! `veil bench exchange`.

use anyhow::ensure;
use tokio::sync::watch;
use veil_load::Percentiles;
use veil_load::exchange::{self, Options};

use crate::{Output, Target};

#[derive(clap::Args)]
pub struct Command {
    /// Placements and cancels of quotes each second.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(..=200_000))]
    rate: u32,
    /// Fills each second, each from an order of its own.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    fills: u32,
    /// How long to send for.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
    #[command(flatten)]
    target: Target,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let Self { rate, fills, seconds, target } = self;
        let (ledgers, gateways) = (target.ledger_urls()?, target.gateway_urls()?);
        let options =
            Options { ledgers, gateways, exchange: target.exchange_urls()?, rate, fills, seconds };
        eprintln!(
            "Funding traders, which takes about ten blocks, and then sending for {seconds} s"
        );
        let summary = exchange::run(&options, &watch::Sender::default()).await?;
        let text = format!(
            "{:.0} placements and cancels a second: {}\n{:.0} fills a second, order to receipt: {}",
            summary.placements_and_cancels_per_s,
            waits(&summary.place_or_cancel_ms),
            summary.fills_per_s,
            waits(&summary.order_to_receipt_ms),
        );
        output.print(&summary, text)?;
        let cause = summary.first_failure.as_deref().unwrap_or("no answer");
        ensure!(summary.failed == 0, "{} requests failed; the first: {cause}", summary.failed);
        Ok(())
    }
}

fn waits(waits: &Percentiles) -> String {
    let show = |wait: Option<f64>| wait.map_or("endless".into(), |ms| format!("{ms:.1} ms"));
    format!("p50 {}, p99 {}, max {}", show(waits.p50), show(waits.p99), show(waits.max))
}

//! `veil bench exchange`.

use anyhow::ensure;
use serde_json::json;
use tokio::sync::watch;
use veil_load::workload::one_market;
use veil_load::{DEFAULT_PATIENCE, Options};

use crate::load::{PROGRESS_INTERVAL, run_showing_progress, venues};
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
        let scratch = tempfile::tempdir()?;
        let options = Options {
            ledgers: target.ledger_urls()?,
            gateways: target.gateway_urls()?,
            exchanges: Some(venues(&target)?),
            out: scratch.path().join("out"),
            patience: DEFAULT_PATIENCE,
            start_at: None,
        };
        let workload = one_market(fills, rate, seconds);
        let summary =
            run_showing_progress(&options, workload, &watch::Sender::default(), PROGRESS_INTERVAL)
                .await?;
        let (quoting, seconds) = (summary.quoting.clone().unwrap_or_default(), f64::from(seconds));
        let failed = summary.offered - summary.receipted + summary.broken.values().sum::<u64>();
        let first_failure = summary.broken.keys().chain(summary.refusal_reasons.keys()).next();
        let figures = json!({
            "placements_and_cancels_per_s": 2.0 * quoting.signed as f64 / seconds,
            "fills_per_s": summary.receipted as f64 / seconds,
            "failed": failed,
            "first_failure": first_failure,
            "order_to_receipt_ms": summary.wait_ms,
            "place_or_cancel_ms": quoting.requote_ms,
        });
        output.print(&figures, &summary)?;
        let cause = first_failure.map_or("no answer", String::as_str);
        ensure!(failed == 0, "{failed} trades or checks failed; one of them: {cause}");
        Ok(())
    }
}

//! What a demo that has passed prints. One that fails a check ends with an error instead.

use std::fmt;

use serde::Serialize;
use veil_auditor::Report;
use veil_load::{Percentiles, Summary};

#[derive(Serialize)]
pub(super) struct Results {
    /// The crowd's trades.
    pub load: Summary,
    pub audit: Report,
    /// Alice's restored wallet, as `veil wallet balance --json` prints it.
    pub restored: serde_json::Value,
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { load, audit, .. } = self;
        let Summary { offered, receipted, refused, finalized, late, traders, .. } = load;
        writeln!(f, "\nThe crowd, on this one machine:")?;
        writeln!(
            f,
            "  trades    {offered} offered, {receipted} receipted, {refused} refused, \
             {finalized} final, {late} late"
        )?;
        for (reason, count) in &load.refusal_reasons {
            writeln!(f, "            {count} refused: {reason}")?;
        }
        writeln!(f, "  receipt   {}", waits(&load.receipt_ms, "ms"))?;
        writeln!(f, "  pause     {:.0} ms at most without a receipt", load.longest_pause_ms)?;
        writeln!(f, "  final     {}", waits(&load.final_s, "s"))?;
        writeln!(f, "  balances  {} of {traders} rebuilt exactly", load.recovered_exactly)?;
        writeln!(
            f,
            "  audit     {} actions in {} proven batches, all valid",
            audit.actions, audit.batches
        )?;
        write!(
            f,
            "\nThe demo passed. Through a killed leader and a reorganized ledger, every trade with \
             a receipt settled,\nand every trader's funds came back from their phrase alone."
        )
    }
}

fn waits(percentiles: &Percentiles, unit: &str) -> String {
    match (percentiles.p50, percentiles.p99) {
        (Some(p50), Some(p99)) => {
            format!("half within {p50:.0} {unit}, and 99% within {p99:.0} {unit}")
        }
        _ => "not measured".into(),
    }
}

//! `series.csv`: a line for each second in which trades fell due, for plots.

use std::time::Duration;

use serde::Serialize;

use super::tally::Tally;

/// The fate of the trades that fell due in one second.
#[derive(Serialize)]
pub(super) struct Second {
    second: u64,
    offered: u64,
    receipted: u64,
    refused: u64,
    receipt_ms_p50: Option<f64>,
    receipt_ms_p99: Option<f64>,
    receipt_ms_max: Option<f64>,
    final_s_p50: Option<f64>,
    final_s_p99: Option<f64>,
    final_s_max: Option<f64>,
    send_lag_ms_p99: Option<f64>,
}

impl Second {
    pub fn new(second: u64, tally: &Tally) -> Self {
        let receipt = tally.receipt.percentiles(Duration::from_millis(1));
        let finality = tally.finality.percentiles(Duration::from_secs(1));
        Self {
            second,
            offered: tally.offered,
            receipted: tally.receipt.count(),
            refused: tally.refused,
            receipt_ms_p50: receipt.p50,
            receipt_ms_p99: receipt.p99,
            receipt_ms_max: receipt.max,
            final_s_p50: finality.p50,
            final_s_p99: finality.p99,
            final_s_max: finality.max,
            send_lag_ms_p99: tally.send_lag.percentiles(Duration::from_millis(1)).p99,
        }
    }
}

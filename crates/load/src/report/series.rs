//! `series.csv`, which has a line for each second in which trades fell due, and their totals.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;

use super::history::Line;
use super::summary::Summary;
use super::tally::Tally;

/// Writes each second as it ends, and keeps only totals.
pub(super) struct Series {
    file: csv::Writer<File>,
    second: (u64, Tally),
    whole: Tally,
    last_due_ms: f64,
    first_and_last_final_ms: Option<(f64, f64)>,
}

impl Series {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: csv::Writer::from_path(path)?,
            second: (0, Tally::new()),
            whole: Tally::new(),
            last_due_ms: 0.0,
            first_and_last_final_ms: None,
        })
    }

    /// Lines must come in the order in which they fell due.
    pub fn add(&mut self, line: &Line) -> io::Result<()> {
        let second = line.due_ms as u64 / 1000;
        if second != self.second.0 {
            self.end_second()?;
            self.second = (second, Tally::new());
        }
        self.second.1.add(line);
        self.whole.add(line);
        self.last_due_ms = line.due_ms;
        if let Some(at) = line.final_ms {
            let (first, last) = self.first_and_last_final_ms.unwrap_or((at, at));
            self.first_and_last_final_ms = Some((first.min(at), last.max(at)));
        }
        Ok(())
    }

    /// Closes the file, and fills in the figures that follow from the lines.
    pub fn finish(mut self, summary: &mut Summary) -> io::Result<()> {
        self.end_second()?;
        self.file.flush()?;
        let Tally { offered, refused, send_lag, receipt, taker, finality } = self.whole;
        let settling_ms = self.first_and_last_final_ms.map_or(0.0, |(first, last)| last - first);
        let span_s = (settling_ms.max(self.last_due_ms) / 1e3).max(1.0);
        summary.offered = offered;
        summary.receipted = receipt.count();
        summary.refused = refused;
        summary.unknown = offered - refused - receipt.count();
        summary.finalized = finality.count();
        summary.settled_per_s = finality.count() as f64 / span_s;
        summary.send_lag_ms = send_lag.percentiles(Duration::from_millis(1));
        summary.receipt_ms = receipt.percentiles(Duration::from_millis(1));
        summary.taker_ms = taker.percentiles(Duration::from_millis(1));
        summary.wait_ms = receipt.percentiles_among(offered, Duration::from_millis(1));
        summary.final_s = finality.percentiles(Duration::from_secs(1));
        Ok(())
    }

    fn end_second(&mut self) -> io::Result<()> {
        let (second, tally) = &self.second;
        if tally.offered > 0 {
            self.file.serialize(Second::new(*second, tally))?;
        }
        Ok(())
    }
}

/// The fate of the trades that fell due in one second.
#[derive(Serialize)]
struct Second {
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
    taker_ms_p50: Option<f64>,
    taker_ms_p99: Option<f64>,
}

impl Second {
    fn new(second: u64, tally: &Tally) -> Self {
        let receipt = tally.receipt.percentiles(Duration::from_millis(1));
        let taker = tally.taker.percentiles(Duration::from_millis(1));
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
            taker_ms_p50: taker.p50,
            taker_ms_p99: taker.p99,
        }
    }
}

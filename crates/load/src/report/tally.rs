//! Counts and percentiles over some rows: a second's, or the whole run's.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::history::{Line, Outcome};

const SIGNIFICANT_DIGITS: u8 = 3;

/// Good to three digits. `None` where there is no finite value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p99_9: Option<f64>,
    pub max: Option<f64>,
}

pub(super) struct Tally {
    pub offered: u64,
    pub refused: u64,
    /// From due to leaving the tool.
    pub send_lag: Waits,
    /// From due to receipt.
    pub receipt: Waits,
    /// From asking the taker's wallet to receipt.
    pub taker: Waits,
    /// From receipt to final.
    pub finality: Waits,
}

pub(crate) struct Waits(Histogram<u64>);

impl Tally {
    pub fn new() -> Self {
        Self {
            offered: 0,
            refused: 0,
            send_lag: Waits::new(),
            receipt: Waits::new(),
            taker: Waits::new(),
            finality: Waits::new(),
        }
    }

    pub fn add(&mut self, line: &Line) {
        self.offered += 1;
        self.refused += u64::from(line.outcome == Outcome::Refused);
        let receipted = line.answered_ms.filter(|_| line.outcome == Outcome::Receipt);
        self.send_lag.add_between(Some(line.due_ms), line.sent_ms);
        self.receipt.add_between(Some(line.due_ms), receipted);
        self.taker.add_between(line.asked_ms, receipted);
        self.finality.add_between(receipted, line.final_ms);
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self::new()
    }
}

impl Waits {
    pub fn new() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is in range"))
    }

    pub fn add(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows to fit");
    }

    fn add_between(&mut self, start_ms: Option<f64>, end_ms: Option<f64>) {
        if let (Some(start), Some(end)) = (start_ms, end_ms) {
            self.add(Duration::from_micros(((end - start) * 1e3).round() as u64));
        }
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// In multiples of `unit`.
    pub fn percentiles(&self, unit: Duration) -> Percentiles {
        self.percentiles_among(self.count(), unit)
    }

    /// As if there were `total` waits, and those that were not recorded never ended.
    pub fn percentiles_among(&self, total: u64, unit: Duration) -> Percentiles {
        let at = |per_mille: u64| {
            let rank = (total * per_mille).div_ceil(1000);
            (1..=self.count()).contains(&rank).then(|| {
                let micros = self.0.value_at_quantile((rank as f64 - 0.5) / self.count() as f64);
                micros as f64 / unit.as_micros() as f64
            })
        };
        Percentiles { p50: at(500), p99: at(990), p99_9: at(999), max: at(1000) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_that_never_ended_counts_as_infinite() {
        let (mut waits, unit) = (Tally::new().receipt, Duration::from_micros(1));
        assert_eq!(waits.percentiles(unit), Percentiles::default());
        (1..=995).for_each(|micros| waits.add(unit * micros));
        let expected = Percentiles {
            p50: Some(498.0),
            p99: Some(986.0),
            p99_9: Some(995.0),
            max: Some(995.0),
        };
        assert_eq!(waits.percentiles(unit), expected);
        let expected = Percentiles { p50: Some(500.0), p99: Some(990.0), p99_9: None, max: None };
        assert_eq!(waits.percentiles_among(1000, unit), expected);
    }
}

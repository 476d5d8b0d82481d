//! `history.jsonl`: a line for each trade.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use veil_protocol::Receipt;

use crate::events::{Departure, Reason};

/// All that is known of one trade. Times count from the start of the run.
pub(crate) struct Row {
    pub row: u64,
    pub due: Duration,
    pub departure: Departure,
    /// `None` until the trade is answered.
    pub answer: Option<(Duration, Result<Receipt, Reason>)>,
    pub filled_as: Option<FilledAs>,
    /// When the ledger was seen to have kept its receipt.
    pub finalized: Option<Duration>,
}

/// The terms of a trade whose taker met a quote that was shown for another.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct FilledAs {
    pub maker: u64,
    pub taker_amount: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Outcome {
    Receipt,
    Refused,
    Unknown,
}

/// Reading one gives only its times and its outcome.
#[derive(Serialize, Deserialize)]
pub(super) struct Line {
    row: u64,
    pub due_ms: f64,
    pub asked_ms: Option<f64>,
    pub sent_ms: Option<f64>,
    pub answered_ms: Option<f64>,
    pub outcome: Outcome,
    #[serde(skip_deserializing)]
    reason: Option<String>,
    #[serde(skip_deserializing)]
    kind: Option<&'static str>,
    #[serde(skip_deserializing)]
    receipt: Option<String>,
    pub final_ms: Option<f64>,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    filled_as: Option<FilledAs>,
}

impl Line {
    /// The same trade, on a clock that started `ms` earlier.
    pub fn later_by(mut self, ms: f64) -> Self {
        self.due_ms += ms;
        let times =
            [&mut self.asked_ms, &mut self.sent_ms, &mut self.answered_ms, &mut self.final_ms];
        times.into_iter().flatten().for_each(|time| *time += ms);
        self
    }
}

impl From<&Row> for Line {
    fn from(row: &Row) -> Self {
        let (outcome, reason, receipt) = match &row.answer {
            Some((_, Ok(receipt))) => (Outcome::Receipt, None, Some(receipt.to_string())),
            Some((_, Err(reason))) => (Outcome::Refused, Some(reason.to_string()), None),
            None => (Outcome::Unknown, None, None),
        };
        let kind = match &row.answer {
            Some((_, Err(Reason::Operator(refusal)))) => Some(refusal.kind()),
            _ => None,
        };
        Self {
            row: row.row,
            due_ms: milliseconds(row.due),
            asked_ms: row.departure.asked.map(milliseconds),
            sent_ms: row.departure.sent.map(milliseconds),
            answered_ms: row.answer.as_ref().map(|&(at, _)| milliseconds(at)),
            outcome,
            reason,
            kind,
            receipt,
            final_ms: row.finalized.map(milliseconds),
            filled_as: row.filled_as,
        }
    }
}

pub(crate) fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

//! `history.jsonl`: a line for each trade.

use std::time::Duration;

use serde::Serialize;
use veil_protocol::Receipt;

use crate::events::Reason;

/// All that is known of one trade. Times count from the start of the run.
pub(crate) struct Row {
    pub row: u64,
    pub due: Duration,
    /// When it first left the tool.
    pub sent: Option<Duration>,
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

#[derive(Serialize)]
pub(super) struct Line {
    row: u64,
    due_ms: f64,
    sent_ms: Option<f64>,
    answered_ms: Option<f64>,
    outcome: &'static str,
    reason: Option<String>,
    kind: Option<&'static str>,
    receipt: Option<String>,
    final_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    filled_as: Option<FilledAs>,
}

impl From<&Row> for Line {
    fn from(row: &Row) -> Self {
        let (outcome, reason, receipt) = match &row.answer {
            Some((_, Ok(receipt))) => ("receipt", None, Some(receipt.to_string())),
            Some((_, Err(reason))) => ("refused", Some(reason.to_string()), None),
            None => ("unknown", None, None),
        };
        let kind = match &row.answer {
            Some((_, Err(Reason::Operator(refusal)))) => Some(refusal.kind()),
            _ => None,
        };
        Self {
            row: row.row,
            due_ms: milliseconds(row.due),
            sent_ms: row.sent.map(milliseconds),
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

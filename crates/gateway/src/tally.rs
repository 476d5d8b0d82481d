//! Counts a gateway's answers, for its metrics and its web page.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use veil_api::gateway::proto::action_answer::Outcome;
use veil_explorer::{Answers, Refused};
use veil_monitor::{Counter, Histogram, Monitor, RECEIPT_SECONDS};
use veil_protocol::{Encoded, Refusal};

use crate::reply::Reply;

pub struct Tally {
    receipts: Counter,
    receipt_seconds: Histogram,
    unknown: Counter,
    /// For each kind of refusal: how many, and when the last was.
    refusals: Mutex<BTreeMap<&'static str, (u64, Instant)>>,
}

impl Tally {
    pub fn new() -> Self {
        Self {
            receipts: Counter::default(),
            receipt_seconds: Histogram::new(RECEIPT_SECONDS),
            unknown: Counter::default(),
            refusals: Mutex::default(),
        }
    }

    pub fn count(&self, replies: &[Reply], now: Instant) {
        for (answer, arrived) in replies {
            match &answer.outcome {
                Some(Outcome::Accepted(_)) => {
                    self.receipts.inc();
                    self.receipt_seconds.observe((now - *arrived).as_secs_f64());
                }
                Some(Outcome::Refusal(refusal)) => {
                    let kind = Refusal::decode(refusal).unwrap_or_else(Refusal::from).kind();
                    let mut refusals = self.refusals.lock();
                    let (count, last) = refusals.entry(kind).or_insert((0, now));
                    (*count, *last) = (*count + 1, now);
                }
                Some(Outcome::OtherEra(_)) | None => _ = self.unknown.inc(),
            }
        }
    }

    pub fn answers(&self) -> Answers {
        let describe = |(&kind, &(count, last)): (_, &(u64, Instant))| Refused {
            kind,
            count,
            seconds_ago: last.elapsed().as_secs(),
        };
        let refusals = self.refusals.lock().iter().map(describe).collect();
        Answers { refusals }
    }

    pub fn report_to(self: &Arc<Self>, monitor: &Monitor) {
        monitor.register("gateway_receipts", "Receipts given, repeats included", &self.receipts);
        let wait = "From an action's arrival to its signed receipt";
        monitor.register("gateway_receipt_seconds", wait, &self.receipt_seconds);
        monitor.register("gateway_unknowns", "Answers that ask for a resend", &self.unknown);
        let tally = self.clone();
        monitor.sample(move |samples| {
            let refusals = tally.answers().refusals.into_iter().map(|it| (it.kind, it.count));
            samples.counters("gateway_refusals", "Actions refused", "reason", refusals);
        });
    }
}

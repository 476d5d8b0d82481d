//! What a member counts for its metrics. Each figure is over all markets.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use veil_monitor::{Histogram, RECEIPT_SECONDS};

pub struct Counts {
    /// Only the leader counts these, so that a sum over the members counts each once.
    pub fills: AtomicU64,
    pub rejections: Mutex<BTreeMap<&'static str, u64>>,
    pub receipt_seconds: Histogram,
    pub open_orders: AtomicU64,
    pub fills_in_flight: AtomicU64,
    pub is_paused: AtomicBool,
}

impl Counts {
    pub fn new() -> Self {
        Self {
            fills: AtomicU64::default(),
            rejections: Mutex::default(),
            receipt_seconds: Histogram::new(RECEIPT_SECONDS),
            open_orders: AtomicU64::default(),
            fills_in_flight: AtomicU64::default(),
            is_paused: AtomicBool::default(),
        }
    }

    pub fn reject(&self, reason: impl Into<&'static str>) {
        *self.rejections.lock().entry(reason.into()).or_default() += 1;
    }
}

//! What each builder has built, for the core to compare with its log.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use veil_api::building::LEASE;

use crate::core::Holding;

/// By builder, with the time of its report.
type Reports = BTreeMap<u64, (Instant, Holding)>;

/// `None` until a builder has reported.
#[derive(Default)]
pub struct Holdings(Mutex<Option<Reports>>);

impl Holdings {
    pub fn note(&self, holding: Holding, now: Instant) {
        self.0.lock().get_or_insert_default().insert(holding.builder, (now, holding));
    }

    pub fn at(&self, now: Instant) -> Option<Vec<Holding>> {
        let mut reports = self.0.lock();
        let reports = reports.as_mut()?;
        reports.retain(|_, (at, _)| now.saturating_duration_since(*at) < LEASE);
        Some(reports.values().map(|(_, holding)| holding.clone()).collect())
    }
}

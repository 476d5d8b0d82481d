//! What each builder has built, for the core to compare with its log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use veil_api::building::LEASE;
use veil_protocol::RollupState;

/// By builder, with the time of its report.
type Reports = BTreeMap<u64, (Instant, Arc<RollupState>)>;

/// `None` until a builder has reported.
#[derive(Default)]
pub struct Holdings(Mutex<Option<Reports>>);

impl Holdings {
    pub fn note(&self, builder: u64, built: Option<RollupState>, now: Instant) {
        let mut reports = self.0.lock();
        let reports = reports.get_or_insert_default();
        reports.remove(&builder);
        reports.extend(built.map(|built| (builder, (now, built.into()))));
    }

    pub fn at(&self, now: Instant) -> Option<Vec<(u64, Arc<RollupState>)>> {
        let mut reports = self.0.lock();
        let reports = reports.as_mut()?;
        reports.retain(|_, (at, _)| now.saturating_duration_since(*at) < LEASE);
        Some(reports.iter().map(|(builder, (_, built))| (*builder, built.clone())).collect())
    }
}

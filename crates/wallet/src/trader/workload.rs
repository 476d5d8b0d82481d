//! Counts what the desk is given, which decides how much checking a read can have.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use veil_desk::{Briefing, Desk, Sighting};
use veil_protocol::Nullifier;

/// So many calls within [`BUSY_SPAN`] make the desk busy.
const BUSY_CALLS: usize = 500;
const BUSY_SPAN: Duration = Duration::from_secs(1);
/// A search reads every open order, and takes a round trip for each 256.
const CROWDED_ORDERS: usize = 1024;

#[derive(Default)]
pub(super) struct Workload {
    latest_calls: VecDeque<Instant>,
    /// As [`super::views::Pulse::handovers`].
    pub handovers: u64,
    kept: Vec<Nullifier>,
}

impl Workload {
    pub fn count_call(&mut self, now: Instant) {
        self.latest_calls.truncate(BUSY_CALLS - 1);
        self.latest_calls.push_front(now);
    }

    /// Call it before `desk` has the briefing.
    pub fn count_briefing(&mut self, briefing: &Briefing, desk: &Desk) {
        let hands_over = |sighting: &Sighting| match sighting {
            Sighting::Found(held, _) => !desk.has_had_note(held.note.head.posted_key()),
            Sighting::Exited(_) | Sighting::Broken(_) | Sighting::Paid(..) => true,
            Sighting::Spent(..) | Sighting::Settled(..) => false,
        };
        if briefing.sightings.iter().any(hands_over) || briefing.kept != self.kept {
            self.handovers += 1;
            self.kept.clone_from(&briefing.kept);
        }
    }

    pub fn is_busy(&self) -> bool {
        self.latest_calls.get(BUSY_CALLS - 1).is_some_and(|oldest| oldest.elapsed() < BUSY_SPAN)
    }

    pub fn is_crowded(&self, desk: &Desk) -> bool {
        self.is_busy() || desk.order_count() > CROWDED_ORDERS
    }
}

//! When a leader must begin a new era, before the table takes anything else.

use veil_market::Era;
use veil_orders::Input;
use veil_protocol::Height;
use veil_rpc::release::THIRD_LEVEL;

use crate::ordering::OrderingState;

/// What one leader knows of the era.
#[derive(Default)]
pub struct Breaks {
    /// The log's fence when it asked the other replicas.
    first_fence: Option<Height>,
    /// The name for the next era. `None` until the other replicas have answered.
    next_era: Option<Era>,
    /// No majority has run since the era began, and this leader has yet to propose a break.
    is_broken: bool,
    is_proposed: bool,
    has_logged_noticed_loss: bool,
}

impl Breaks {
    /// Whether the other replicas have yet to be asked if they kept running. It is true once.
    pub fn must_ask(&mut self, ordering: &OrderingState) -> bool {
        let must_ask = self.first_fence.is_none();
        self.first_fence.get_or_insert(ordering.state().lineage.fence);
        must_ask
    }

    /// The fence that must be logged before the break, as an action below level 3 need name no era. A fence
    /// marks the notes whose refusals may be lost, and one that the ledger has `settled` stops no trade.
    pub fn fence_owed(&self, ordering: &OrderingState, settled: Height) -> Option<Height> {
        let fence = ordering.state().lineage.fence;
        let is_owed = self.is_broken
            && ordering.orders().table().level() < THIRD_LEVEL
            && self.first_fence == Some(fence)
            && settled > 0;
        is_owed.then_some(fence + 1)
    }

    pub fn learn(&mut self, is_unbroken: bool, next_era: Era) {
        self.is_broken = !is_unbroken;
        self.next_era = Some(next_era);
    }

    /// The break to log now, if one is due.
    pub fn propose(&mut self, ordering: &OrderingState, has_noticed_loss: bool) -> Option<Input> {
        let era = self.next_era.filter(|_| !self.is_proposed)?;
        let has_lost = has_given_up(ordering) || self.owes_loss(has_noticed_loss);
        if !has_lost && !self.is_broken {
            return None;
        }
        self.next_era = Some(Era(era.0.wrapping_add(1)));
        self.is_broken = false;
        self.is_proposed = true;
        self.has_logged_noticed_loss |= has_noticed_loss;
        Some(Input::Break { era, has_lost })
    }

    /// Whether a noticed loss has yet to be proposed as a break.
    pub fn owes_loss(&self, has_noticed_loss: bool) -> bool {
        has_noticed_loss && !self.has_logged_noticed_loss
    }

    pub fn mark_applied(&mut self) {
        self.is_proposed = false;
    }

    /// Whether the table is in the era that it should be in.
    pub fn is_settled(&self, ordering: &OrderingState) -> bool {
        self.next_era.is_some() && !self.is_broken && !self.is_proposed && !has_given_up(ordering)
    }
}

/// Whether the operator has given up part of the log since the rows last ended for that.
fn has_given_up(ordering: &OrderingState) -> bool {
    ordering.state().lineage.given_up > ordering.orders().record.given_up
}

//! The ledger heights that the log has had, as far as this run has applied them.
//!
//! A log that goes back to a backup jumps from the backup's height to the ledger's. So a height that a
//! leader once vouched for, and that this log has jumped over, shows that entries were lost. That
//! includes cancels and refusals, which leave no receipt.

use std::collections::VecDeque;
use std::ops::Range;

use veil_protocol::Height;

use super::state::State;

/// A sound log jumps only after an outage, or when it is very busy.
const JUMPS_MAX: usize = 1024;

#[derive(Default)]
pub struct Heights {
    /// The log's height before its present one, or zero if that is not known.
    pub previous: Height,
    /// The latest steps that left a height out, each from the old height to the new one.
    jumps: VecDeque<Range<Height>>,
    /// The log's height when it last ended every order for a loss.
    pub orders_ended_at: Option<Height>,
}

impl Heights {
    pub fn note_step(&mut self, step: Range<Height>) {
        self.previous = step.start;
        if step.len() > 1 {
            self.jumps.truncate(JUMPS_MAX - 1);
            self.jumps.push_front(step);
        }
    }

    /// Whether the log lacks `height`, and has yet to answer that with a fence and the end of every order.
    pub fn lacks(&self, height: Height, state: &State) -> bool {
        let jump = self.jumps.iter().find(|jump| jump.start < height && height < jump.end);
        let unreached = Some(state.height).filter(|reached| *reached < height);
        jump.map(|jump| jump.start).or(unreached).is_some_and(|lost_from| {
            let is_answered =
                state.lineage.fence > height && self.orders_ended_at >= Some(lost_from);
            height >= state.lineage.given_up && !is_answered
        })
    }
}

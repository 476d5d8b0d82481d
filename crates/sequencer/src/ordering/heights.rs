//! The ledger heights that the log has had.
//!
//! A log that goes back to a backup jumps from the backup's height to the ledger's. So a height that a
//! leader once vouched for, and that this log has jumped over, shows that entries were lost. That
//! includes cancels and refusals, which leave no receipt.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_orders::items::{read_items, write_items};
use veil_protocol::{Encoded, Format, Height};

use super::lineage::Lineage;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Heights {
    /// The log's height before its present one, or zero if that is not known.
    pub previous: Height,
    /// The steps that left a height out, each from the old height to the new one, in order. A sound
    /// log jumps only after an outage or when it is very busy. None is dropped, as a witness may be late.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    jumps: imbl::Vector<Range<Height>>,
    /// The log's height when it last ended every order for a loss.
    pub orders_ended_at: Option<Height>,
}

impl Encoded for Heights {
    const FORMAT: Format = Format { name: "heights", version: 1, bytes_max: usize::MAX };
}

impl Heights {
    pub fn note_step(&mut self, step: Range<Height>) {
        self.previous = step.start;
        if step.len() > 1 {
            self.jumps.push_back(step);
        }
    }

    /// Whether a log that has `reached` a height lacks `height`, and has yet to answer that with a
    /// fence and the end of every order.
    pub fn lacks(&self, height: Height, reached: Height, lineage: &Lineage) -> bool {
        let (Ok(next) | Err(next)) = self.jumps.binary_search_by_key(&height, |jump| jump.end);
        let jump = self.jumps.get(next).filter(|jump| jump.start < height && height < jump.end);
        let unreached = Some(reached).filter(|reached| *reached < height);
        jump.map(|jump| jump.start).or(unreached).is_some_and(|lost_from| {
            let is_answered = lineage.fence > height && self.orders_ended_at >= Some(lost_from);
            height >= lineage.given_up && !is_answered
        })
    }
}

//! Lets a valid remedy, such as an exit or a challenge, into a pool that is full of invalid ones
//! (rule K4).
//!
//! A refusal is free, so anyone can fill the pool with invalid exits. A remedy that finds it full is
//! tried against the head, and goes to the front of the queue if it works. It is then sure to take
//! effect and to pay, so each place at the front costs a real note or a really broken receipt.

use std::collections::VecDeque;

use veil_chain::{ChainState, Limits, OpenBlock, Signed, Verifier};
use veil_protocol::RulesVersion;

use super::lane::Lane;

/// The longest run of remedies at the front of the queue that all take effect, already executed.
/// Under the fourth rules it is the whole queue, less those that fail.
///
/// It follows from the head and the queue alone, so a replica that restarts makes the same choices.
pub struct Front {
    trial: OpenBlock,
    length: usize,
}

impl Front {
    /// The trial has fixed limits, so that an admin's order cannot make it out of date.
    pub fn new(head: &ChainState) -> Self {
        Self { trial: OpenBlock::new(head, Limits::default(), 0), length: 0 }
    }

    /// Where in `queue` the caller must insert `remedy`, if it would take effect there.
    pub fn place_for(
        &mut self,
        remedy: &Signed,
        queue: &VecDeque<Signed>,
        verifier: &Verifier,
    ) -> Option<usize> {
        // Otherwise a flood could put one that fails at the head, and pass those behind it for
        // ever.
        let overtakes = self.trial.charter().version() < RulesVersion::Fourth;
        while let Some(waiting) = queue.get(self.length) {
            match self.take(waiting, verifier) {
                false if overtakes => break,
                works => self.length += usize::from(!works),
            }
        }
        let place = self.length;
        self.take(remedy, verifier).then_some(place)
    }

    fn take(&mut self, call: &Signed, verifier: &Verifier) -> bool {
        let works = Lane::of(call) == Lane::Remedies && self.trial.push(call, verifier).is_ok();
        self.length += usize::from(works);
        works
    }
}

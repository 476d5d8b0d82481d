//! A witness's part in a [parting](super::parting). Pure.

use std::collections::VecDeque;

const PARTINGS_KEPT: usize = 64;

/// Names one start of a member.
pub(crate) type RunId = u128;

/// The latest runs whose witnesses have stopped without speaking for them. Half of a run names it.
pub(crate) type Released = [u64; 3];

/// What a witness remembers of another member. It is not stored, as its own disk may be an old one.
#[derive(Default)]
pub(crate) struct Testimony {
    /// The latest first. A repeat of the call may come after a later run has parted too.
    parted: VecDeque<RunId>,
    next: Option<RunId>,
}

impl Testimony {
    pub fn note_parting(&mut self, run: RunId) {
        if !self.parted.contains(&run) {
            self.parted.truncate(PARTINGS_KEPT - 1);
            self.parted.push_front(run);
            self.next = None;
        }
    }

    /// The run that stopped in order, if no other has asked since.
    pub fn unasked(&self) -> Option<RunId> {
        self.parted.front().copied().filter(|_| self.next.is_none())
    }

    /// The run that stopped in order, if `asker` is the first to ask since.
    pub fn before(&mut self, asker: RunId) -> Option<RunId> {
        let parted = self.parted.front().filter(|_| !self.parted.contains(&asker))?;
        (*self.next.get_or_insert(asker) == asker).then_some(*parted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_speaks_only_for_the_first_run_after_a_parting() {
        let mut testimony = Testimony::default();
        assert_eq!(testimony.before(1), None);
        testimony.note_parting(1);
        assert_eq!([1, 2, 2, 3].map(|run| testimony.before(run)), [None, Some(1), Some(1), None]);
        testimony.note_parting(1);
        assert_eq!(testimony.before(3), None);
        [3, 1].into_iter().for_each(|run| testimony.note_parting(run));
        assert_eq!(testimony.before(4), Some(3));
    }
}

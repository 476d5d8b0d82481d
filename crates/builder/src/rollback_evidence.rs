//! The endorsed batches that a builder shows the sequencers, so that they notice if they have been rolled back.
//!
//! Sequencers that have gone back to a backup seal other batches in their place, and the builder then
//! drops its own. Their outlines are kept, as they may be the only proof of that loss.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use veil_api::building::{EndorsedOutline, LANES};

/// Clones share it.
#[derive(Clone, Default)]
pub struct RollbackEvidence(Arc<Mutex<[Lane; LANES as usize]>>);

#[derive(Clone, Copy, Default)]
struct Lane {
    latest: Option<EndorsedOutline>,
    dropped: Option<EndorsedOutline>,
}

impl RollbackEvidence {
    /// The batch must continue the one before it in its lane, which it then stands for too.
    pub fn add(&self, batch: EndorsedOutline) {
        self.0.lock()[(batch.0.number % LANES) as usize].latest = Some(batch);
    }

    /// The next batches need not continue those so far.
    pub fn restart(&self) {
        for lane in self.0.lock().iter_mut() {
            lane.dropped = lane.latest.take().or(lane.dropped);
        }
    }

    pub fn encode(&self) -> Vec<Bytes> {
        let shown = (*self.0.lock()).into_iter().flat_map(|lane| [lane.latest, lane.dropped]);
        let encode = |it| borsh::to_vec(&it).expect("writing to memory cannot fail").into();
        shown.flatten().map(encode).collect()
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::BatchOutline;

    use super::*;

    #[test]
    fn the_batches_that_were_dropped_are_shown_beside_those_in_their_place() {
        let (evidence, signature) =
            (RollbackEvidence::default(), borsh::from_slice(&[0; 64]).unwrap());
        let add =
            |number, height| evidence.add((BatchOutline::new(number, height, 0, []), signature));
        (0..4).for_each(|number| add(number, 5));
        (0..2).for_each(|_| evidence.restart());
        (0..3).for_each(|number| add(number, 8));
        let decode = |it: Bytes| borsh::from_slice::<EndorsedOutline>(&it).unwrap().0;
        let shown = evidence.encode().into_iter().map(decode).map(|it| (it.number, it.height));
        assert_eq!(Vec::from_iter(shown), [(2, 8), (2, 5), (1, 8), (3, 5)]);
    }
}

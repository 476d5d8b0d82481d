//! Shares out the connections of limited tokens, so that they leave the daemon files for its owner.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// Half of the usual limit on open files.
const SEATS_MAX: usize = 512;

/// Each permit's seats are the clones of one `Arc`.
#[derive(Clone, Default)]
pub struct Seats(Arc<Mutex<HashMap<u64, Arc<()>>>>);

/// One connection's place.
pub struct Seat {
    _counted: Arc<()>,
}

impl Seats {
    /// A token gets no more seats than it leaves free for the others.
    pub fn take(&self, permit: u64) -> Option<Seat> {
        let count = |seats: &Arc<()>| Arc::strong_count(seats) - 1;
        let mut taken = self.0.lock();
        taken.retain(|_, seats| count(seats) > 0);
        let free = SEATS_MAX.saturating_sub(taken.values().map(count).sum());
        let own = taken.entry(permit).or_default();
        (count(own) < free).then(|| Seat { _counted: own.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_takes_all_it_can_leaves_as_much_for_others() {
        let seats = Seats::default();
        let take_all = |permit| Vec::from_iter(std::iter::from_fn(|| seats.take(permit)));
        let (first, second) = (take_all(1), take_all(2));
        assert_eq!((first.len(), second.len()), (256, 128));
        drop((first, second));
        assert_eq!(take_all(2).len(), 256);
    }
}

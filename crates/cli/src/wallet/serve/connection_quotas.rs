//! Shares out the connections of limited tokens, so that they leave the daemon files for its owner.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// Half of the usual limit on open files.
const CONNECTIONS_MAX: usize = 512;

/// Each permit's connections are the clones of one `Arc`.
#[derive(Clone, Default)]
pub struct ConnectionQuotas(Arc<Mutex<HashMap<u64, Arc<()>>>>);

/// One connection's place.
pub struct CountedConnection {
    _counted: Arc<()>,
}

impl ConnectionQuotas {
    /// A token gets no more connections than it leaves free for the others.
    pub fn take(&self, permit: u64) -> Option<CountedConnection> {
        let count = |counter: &Arc<()>| Arc::strong_count(counter) - 1;
        let mut taken = self.0.lock();
        taken.retain(|_, counter| count(counter) > 0);
        let free = CONNECTIONS_MAX.saturating_sub(taken.values().map(count).sum());
        let own = taken.entry(permit).or_default();
        (count(own) < free).then(|| CountedConnection { _counted: own.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_takes_all_it_can_leaves_as_much_for_others() {
        let quotas = ConnectionQuotas::default();
        let take_all = |permit| Vec::from_iter(std::iter::from_fn(|| quotas.take(permit)));
        let (first, second) = (take_all(1), take_all(2));
        assert_eq!((first.len(), second.len()), (256, 128));
        drop((first, second));
        assert_eq!(take_all(2).len(), 256);
    }
}

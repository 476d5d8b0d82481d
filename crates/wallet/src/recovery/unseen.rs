//! Finding one owner's batches on the ledger alone, without showing a replica which they are.
//!
//! Every owner makes the same requests: the filters of each window, and then a fixed number of its
//! batches, each fetched so that neither of two replicas sees which.

use std::collections::HashSet;
use std::ops::Range;

use veil_api::ledger::{
    Filter, Fingerprint, LedgerClient, LedgerError, ReplicaPair, ScanBatch, WINDOW_BATCHES,
};

use super::Scanner;

/// Each costs two batches of download, and each replica a pass over half the window.
const FETCHES_A_WINDOW: usize = 6;

/// A shorter span is hardly more to download whole.
pub(crate) const SPAN_BATCHES_MIN: u64 = 8 * FETCHES_A_WINDOW as u64;

/// The batches that are searched as one. All that a replica can learn is whether an owner went on
/// to read such a span whole, and an interruption loses no more.
pub(crate) const SPAN_BATCHES_MAX: u64 = 32 * WINDOW_BATCHES as u64;

/// The ledger, or a test's record of what it is asked.
pub(crate) trait Windows {
    async fn filters(&self, window: Range<u64>) -> Result<Vec<Filter>, LedgerError>;

    async fn fetch(
        &self,
        window: Range<u64>,
        nth: usize,
        filter: &Filter,
    ) -> Result<ScanBatch, LedgerError>;
}

impl Windows for (&LedgerClient, ReplicaPair) {
    async fn filters(&self, window: Range<u64>) -> Result<Vec<Filter>, LedgerError> {
        self.0.filters(window).await
    }

    async fn fetch(
        &self,
        window: Range<u64>,
        nth: usize,
        filter: &Filter,
    ) -> Result<ScanBatch, LedgerError> {
        self.1.fetch(window, nth, filter).await
    }
}

/// An owner's batches in a span, and the inbox cursor at its end.
pub(crate) struct Retrieved {
    pub batches: Vec<ScanBatch>,
    pub inbox_cursor: u64,
}

/// `None` if some window has more of the owner's batches than are fetched. The requests go on to
/// the end of the span even then, so as not to show which window it was.
pub(crate) async fn retrieve(
    ledger: &impl Windows,
    mut scanner: Scanner,
    span: Range<u64>,
    mut reached: impl FnMut(u64),
) -> Result<Option<Retrieved>, LedgerError> {
    let (mut retrieved, mut is_whole) = (Retrieved { batches: Vec::new(), inbox_cursor: 0 }, true);
    for first in span.clone().step_by(WINDOW_BATCHES) {
        let window = first..span.end.min(first + WINDOW_BATCHES as u64);
        let filters = ledger.filters(window.clone()).await?;
        let (mut next, mut nth) = (next_match(&scanner, &filters, 0), 0);
        for left in (1..=FETCHES_A_WINDOW).rev() {
            // Decoys go on upwards, so that two replicas that compare notes cannot tell where they start.
            let decoy = (0..left).map(|_| rand::random_range(nth..filters.len())).min();
            nth = next.or(decoy).expect("a fetch is left");
            let batch = ledger.fetch(window.clone(), nth, &filters[nth]).await?;
            // A decoy gets the same work, or the pause would give it away.
            scanner.scan(&batch, |_, _| ());
            retrieved.batches.extend(next.map(|_| batch));
            next = next_match(&scanner, &filters, nth + 1);
        }
        is_whole &= next.is_none();
        retrieved.inbox_cursor = filters.last().map_or(0, |filter| filter.inbox_cursor);
        reached(window.end);
    }
    Ok(is_whole.then_some(retrieved))
}

/// The first batch from number `from` on that may concern the owner. It always reads every filter.
fn next_match(scanner: &Scanner, filters: &[Filter], from: usize) -> Option<usize> {
    let own = scanner.fingerprints();
    let hits = |filter: &Filter| filter.fingerprints.iter().filter(|it| own.contains(it)).count();
    let hits = Vec::from_iter(filters.iter().map(hits));
    (from..filters.len()).find(|&nth| hits[nth] > 0)
}

impl Scanner {
    /// A batch that changes anything for the owners has one of these in its filter.
    fn fingerprints(&self) -> HashSet<Fingerprint, foldhash::fast::RandomState> {
        let notes = self.notes().map(|found| &found.note);
        let of_notes = notes.flat_map(|note| {
            [(&note.key()).into(), (&note.nullifier()).into(), (&note.origin).into()]
        });
        self.accounts
            .keys()
            .chain(self.unpaid.keys())
            .map(Fingerprint::from)
            .chain(of_notes)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;
    use crate::Checkpoint;
    use crate::testing::{Operator, seed, swap};

    /// Notes all that a replica can see of each request.
    struct Watched<'a>(&'a [ScanBatch], RefCell<Vec<(&'static str, Range<u64>)>>);

    impl Windows for Watched<'_> {
        async fn filters(&self, window: Range<u64>) -> Result<Vec<Filter>, LedgerError> {
            self.1.borrow_mut().push(("filters", window.clone()));
            Ok(window.map(|number| Filter::new(&self.0[number as usize], 0)).collect())
        }

        async fn fetch(
            &self,
            window: Range<u64>,
            nth: usize,
            _: &Filter,
        ) -> Result<ScanBatch, LedgerError> {
            self.1.borrow_mut().push(("fetch", window.clone()));
            Ok(self.0[window.start as usize + nth].clone())
        }
    }

    #[tokio::test]
    async fn every_owner_makes_the_same_requests_and_a_quiet_one_finds_all_that_a_scan_does() {
        let mut operator = Operator::new();
        let [mut quiet, mut busy, mut other] =
            [0, 1, 2].map(|owner| operator.purse(owner, 1 << 20, &[(1, 9999), (2, 9999)]));
        for round in 0..600 {
            let taker = if round % 150 < 2 { &mut quiet } else { &mut other };
            operator.trade(&mut busy, taker, swap((1, 3), (2, 4)));
        }
        let span = 0..operator.batches.len() as u64;
        let search = async |owner| {
            let start = Checkpoint::at(&operator.rollup.genesis().state);
            let (scanner, ledger) = (
                Scanner::new(&operator.rollup, vec![seed(owner)], start),
                Watched(&operator.batches, RefCell::default()),
            );
            let found = retrieve(&ledger, scanner.clone(), span.clone(), |_| ()).await.unwrap();
            let events = |batches: &[ScanBatch]| {
                let (mut scanner, mut events) = (scanner.clone(), Vec::new());
                batches.iter().for_each(|batch| scanner.scan(batch, |_, event| events.push(event)));
                events
            };
            let found = found.map(|found| events(&found.batches));
            assert!(found.as_ref().is_none_or(|found| *found == events(&operator.batches)));
            (found.map(|events| events.len()), ledger.1.into_inner())
        };
        let (quiet, busy, stranger) = (search(0).await, search(1).await, search(9).await);
        assert_eq!([quiet.0, busy.0, stranger.0], [Some(9), None, Some(0)]);
        assert!(quiet.1 == busy.1 && quiet.1 == stranger.1);
        assert_eq!(quiet.1.len(), 3 * (1 + FETCHES_A_WINDOW));
    }
}

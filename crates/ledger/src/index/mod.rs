//! What lets a wallet ask about its own few notes instead of reading every batch.
//!
//! All of it follows from the archive. So each replica makes its own, outside the replicated log, and
//! makes again whatever it finds missing or damaged.

mod accounts;
mod growth;
mod owners;
mod paths;
mod scans;
mod trace;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use veil_api::ledger::{Excerpt, Fingerprint, Item, Summary};
use veil_protocol::{AccountId, Digest, Frontier};

use self::owners::Owners;
pub use self::scans::Scans;
use crate::archive::{Archive, Records};

/// The most batches that one page of deposits looks at.
const DEPOSIT_BATCHES_MAX: usize = 16;

/// A reader of the index so far.
#[derive(Clone)]
pub struct Index {
    archive: Archive,
    genesis: Arc<Tally>,
    /// The [`Tally`] after each batch.
    tallies: Records,
    /// For each inbox entry, its account's fingerprint if it is a deposit, and else its nullifier's.
    inbox: Arc<RwLock<Owners>>,
    movements: Arc<RwLock<Owners>>,
    /// The first of `tallies` that could not be read.
    damaged_from: Arc<AtomicU64>,
}

/// The history after some batches.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Tally {
    batches: Frontier,
    /// The last leaf of `batches`.
    last_batch: Digest,
    notes: Frontier,
    nullifiers: u64,
    nullifier_root: Digest,
    inbox_cursor: u64,
    scan_bytes: u64,
    last_late: Option<u64>,
}

impl Index {
    /// The batches that it covers. No question may be about more.
    pub fn batches(&self) -> u64 {
        self.tallies.count()
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn summary(&self, batches: u64) -> io::Result<Summary> {
        let Tally {
            batches, nullifiers, nullifier_root, inbox_cursor, scan_bytes, last_late, ..
        } = self.after(batches)?;
        Ok(Summary {
            batch_root: batches.root(),
            nullifiers,
            nullifier_root,
            inbox_cursor,
            scan_bytes,
            last_late,
        })
    }

    /// A page of the account's deposits in the first `batches`, and the cursor of the next if any.
    pub fn deposits(
        &self,
        account: &AccountId,
        mut cursor: u64,
        batches: u64,
    ) -> io::Result<(Vec<Excerpt>, Option<u64>)> {
        let (end, wanted) = (self.after(batches)?.inbox_cursor, Fingerprint::from(account));
        let is_theirs = |item: &Item| matches!(item, Item::Deposit { deposit, .. } if deposit.account == *account);
        let mut excerpts = Vec::new();
        for _ in 0..DEPOSIT_BATCHES_MAX {
            let range = cursor.min(end) as usize..end as usize;
            let Some(skipped) =
                self.inbox.read().fingerprints()[range].iter().position(|it| *it == wanted)
            else {
                return Ok((excerpts, None));
            };
            let number = self.first_batch(|tally| tally.inbox_cursor > cursor + skipped as u64)?;
            let excerpt = self.archive.scan_batch(number)?.0.excerpt(is_theirs);
            cursor = excerpt.head.inbox_cursor;
            excerpts.extend((!excerpt.items.is_empty()).then_some(excerpt));
        }
        Ok((excerpts, Some(cursor)))
    }

    fn after(&self, batches: u64) -> io::Result<Tally> {
        let Some(last) = batches.checked_sub(1) else { return Ok(Tally::clone(&self.genesis)) };
        let tally = self.tallies.get(last).and_then(|record| borsh::from_slice(&record));
        tally.map_err(|error| {
            self.damaged_from.fetch_min(last, Relaxed);
            io::Error::other(format!("the index is damaged, and will be made again: {error}"))
        })
    }

    /// The first batch after which `is_reached` holds, as it must from then on.
    fn first_batch(&self, is_reached: impl Fn(&Tally) -> bool) -> io::Result<u64> {
        let (mut first, mut last) = (0, self.batches().saturating_sub(1));
        while first < last {
            let middle = first.midpoint(last);
            match is_reached(&self.after(middle + 1)?) {
                true => last = middle,
                false => first = middle + 1,
            }
        }
        Ok(first)
    }
}

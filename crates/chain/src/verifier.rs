//! Checking batches' signatures and proofs: in parallel, ahead of their block, and only once.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use veil_protocol::{Height, PostedBatch, Statement, Violation};

use crate::rollup::{Candidate, Rollup};
use crate::{ChainState, Hash, Piece, Place};

/// Enough for the blocks that a reorg can undo and a full pool, with batches of the smallest size.
const VERDICTS_MAX: usize = 16_384;

type Verdict = Arc<OnceLock<Result<(), Violation>>>;
/// Checks a posted batch's signatures and proof. It is passed in, so that a client of the ledger
/// need not compile the proof system.
pub type Check = fn(&Statement, &PostedBatch) -> Result<(), Violation>;

/// Runs a [`Check`], and remembers its verdicts so that a reorg repeats no work.
///
/// A verdict is a pure function of its key, so what happens to be cached changes only the speed.
pub struct Verifier {
    check: Check,
    /// Not the global pool, where quick jobs would queue behind seconds of proofs.
    threads: ThreadPool,
    verdicts: Mutex<Verdicts>,
}

#[derive(Default)]
struct Verdicts {
    by_key: HashMap<Hash, Verdict>,
    oldest_first: VecDeque<Hash>,
}

impl Verifier {
    /// A verifier with a thread for each core.
    pub fn new(check: Check) -> Result<Self, ThreadPoolBuildError> {
        let threads = ThreadPoolBuilder::new().thread_name(|n| format!("verifier-{n}")).build()?;
        Ok(Self { check, threads, verdicts: Mutex::default() })
    }

    /// Waits for the check if it is running, and runs it here if it has not started.
    pub(crate) fn verdict(&self, candidate: &Candidate) -> Result<(), Violation> {
        self.slot(candidate.key)
            .0
            .get_or_init(|| (self.check)(&candidate.statement, &candidate.posted))
            .clone()
    }

    fn start(&self, candidate: Candidate) {
        if let (verdict, true) = self.slot(candidate.key) {
            let check = self.check;
            self.threads.spawn(move || {
                verdict.get_or_init(|| check(&candidate.statement, &candidate.posted));
            });
        }
    }

    /// The place for a verdict, and whether it is new.
    fn slot(&self, key: Hash) -> (Verdict, bool) {
        let mut verdicts = self.verdicts.lock();
        if let Some(verdict) = verdicts.by_key.get(&key) {
            return (verdict.clone(), false);
        }
        verdicts.oldest_first.push_back(key);
        if verdicts.oldest_first.len() > VERDICTS_MAX
            && let Some(oldest) = verdicts.oldest_first.pop_front()
        {
            verdicts.by_key.remove(&oldest);
        }
        (verdicts.by_key.entry(key).or_default().clone(), true)
    }
}

/// Runs ahead of the chain on the assumption that every proof is good, and starts their checks.
///
/// A batch's successor state needs no proof, so this is how a chain of batches is checked in
/// parallel. It decides nothing: a wrong guess only wastes work.
pub struct Lookahead {
    rollup: Rollup,
}

impl Lookahead {
    pub fn new(state: &ChainState) -> Self {
        Self { rollup: state.rollup.clone() }
    }

    /// The batch whose pieces it needs next.
    pub fn next_batch(&self) -> u64 {
        self.rollup.state.batches
    }

    /// Takes in a piece that the operator signed. One that is of no use is ignored.
    pub fn offer(&mut self, piece: &Piece, verifier: &Verifier) {
        if piece.batch != self.next_batch() {
            return;
        }
        let nowhere = Place { height: 0, index: 0 };
        let Ok((uploads, assembled)) = self.rollup.uploads.with(piece, nowhere) else { return };
        self.rollup.uploads = uploads;
        if let Some(assembled) = assembled
            && let Ok(candidate) = self.rollup.candidate(&assembled.bytes, Height::MAX)
        {
            self.rollup.state = candidate.statement.next.clone();
            verifier.start(candidate);
        }
    }
}

//! Checking groups' signatures and proofs: in parallel, ahead of their block, and only once.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use veil_protocol::{PostedProof, Statement, Violation};

use crate::Hash;
use crate::posting::Candidate;

/// Enough for the blocks that a reorg can undo and a full pool, with groups of the smallest size.
const VERDICTS_MAX: usize = 16_384;

pub(crate) type Verdict = Arc<OnceLock<Result<(), Violation>>>;
/// Checks the signatures and the proof of consecutive batches. It is passed in, so that a client of the ledger
/// need not compile the proof system.
pub type Check = fn(&[Statement], &PostedProof) -> Result<(), Violation>;

/// Runs a [`Check`], and remembers its verdicts so that a reorg repeats no work.
///
/// A verdict is a pure function of its key, so what happens to be cached changes only the speed.
pub struct Verifier {
    check: Check,
    /// Not the global pool, where quick jobs would queue behind seconds of proofs.
    threads: Option<ThreadPool>,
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
        Ok(Self { threads: Some(threads), ..Self::without_threads(check) })
    }

    /// A verifier that checks nothing ahead of its block.
    pub fn without_threads(check: Check) -> Self {
        Self { check, threads: None, verdicts: Mutex::default() }
    }

    pub(crate) fn checks_ahead(&self) -> bool {
        self.threads.is_some()
    }

    /// Waits for the check if it is running, and runs it here if it has not started.
    pub(crate) fn verdict(&self, candidate: &Candidate) -> Result<(), Violation> {
        self.slot(candidate.key)
            .0
            .get_or_init(|| (self.check)(&candidate.statements, &candidate.proof))
            .clone()
    }

    /// Starts the check, or runs it here if there are no threads.
    pub(crate) fn start(&self, candidate: Candidate) -> Verdict {
        let ((verdict, is_new), check) = (self.slot(candidate.key), self.check);
        let slot = verdict.clone();
        let run = move || _ = slot.get_or_init(|| check(&candidate.statements, &candidate.proof));
        match &self.threads {
            Some(threads) if is_new => threads.spawn_fifo(run),
            Some(_) => {}
            None => run(),
        }
        verdict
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

//! Checks one block after another, in two stages that can work on different blocks at once.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veil_chain::{BadBlock, Block, ChainState, Header, Provisional, Settled, Verifier};
use veil_protocol::{Genesis, Token};
use veil_store::{Location, NullifierSet};

use crate::spent::{FrozenSet, Spent};
use crate::state_dir::{Bookmark, StateDir};
use crate::{BadLink, Error, LateBatch, Report};

/// How far the first stage may run ahead: some 120 full batches, or three blocks of any size.
const AHEAD_BYTES: u32 = 48 << 20;
/// The most blocks by which it may run ahead, however small they are.
pub(crate) const AHEAD_BLOCKS: usize = 64;
/// A killed audit repeats about this much of its work.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// An audit in progress. Its methods block, and use every core.
pub struct Auditor {
    pub(crate) replayer: Replayer,
    pub(crate) findings: Findings,
}

/// The first stage: the ledger's own rules. It starts the checks of the proofs, and does not wait for them.
pub(crate) struct Replayer {
    chain: ChainState,
    verifier: Verifier,
    room: Arc<Semaphore>,
}

/// What the first stage made of a block, or why there is none.
pub(crate) type Replayed = Result<(Provisional, OwnedSemaphorePermit), String>;

/// The second stage: the proofs' verdicts, the auditor's own nullifier set, and all that the report says.
pub(crate) struct Findings {
    /// The state after the last good block.
    chain: ChainState,
    tokens: Vec<Token>,
    late: Vec<LateBatch>,
    /// The audit ends at the first bad link.
    spent: Result<Arc<RwLock<Spent>>, BadLink>,
    /// Where it keeps its place, and when it last did.
    kept: Option<(StateDir, Instant)>,
}

impl Auditor {
    /// Checks `genesis`. The auditor's nullifier set lives in nameless files under `scratch`.
    pub fn new(genesis: &Genesis, scratch: &Location) -> Result<Self, Error> {
        let bad_genesis = |reason| BadLink { height: 0, batch: None, reason };
        let spent =
            Spent::at_genesis(genesis, scratch)?.map_err(|fault| bad_genesis(fault.to_string()));
        Self::starting_at(ChainState::genesis(genesis), genesis.tokens.clone(), spent)
    }

    /// Goes on from the last good block that an audit saved in `dir`, or else starts at `genesis`.
    pub fn open(genesis: &Genesis, dir: StateDir) -> Result<Self, Error> {
        dir.claim(&genesis.rules().chain)?;
        let Bookmark { chain, late } = match dir.read()? {
            Some(bookmark) => bookmark,
            None => {
                let fresh = Self::new(genesis, &dir.nullifiers())?;
                if !fresh.findings.is_valid() {
                    return Ok(fresh);
                }
                Bookmark { chain: fresh.findings.chain, late: Vec::new() }
            }
        };
        let set = NullifierSet::open(&dir.nullifiers(), &genesis.aged, &chain.header().rollup)
            .map_err(|cause| dir.unusable(cause))?;
        let mut auditor = Self::starting_at(chain, genesis.tokens.clone(), Ok(Spent(set)))?;
        auditor.findings.late = late;
        auditor.findings.kept = Some((dir, Instant::now()));
        Ok(auditor)
    }

    /// Takes `chain` on trust, and knows of no nullifier. Only a proof can then stop a double spend.
    #[cfg(feature = "testing")]
    pub fn resume(chain: ChainState, scratch: &Location) -> Result<Self, Error> {
        let none = veil_store::NullifierSet::temporary(scratch, &Default::default())?;
        Self::starting_at(chain, Vec::new(), Ok(Spent(none)))
    }

    fn starting_at(
        chain: ChainState,
        tokens: Vec<Token>,
        spent: Result<Spent, BadLink>,
    ) -> Result<Self, Error> {
        let verifier = Verifier::new(veil_proof::verify_posted)
            .map_err(|error| Error::Threads(io::Error::other(error)))?;
        Ok(Self {
            replayer: Replayer {
                chain: chain.clone(),
                verifier,
                room: Semaphore::new(AHEAD_BYTES as usize).into(),
            },
            findings: Findings {
                chain,
                tokens,
                late: Vec::new(),
                spent: spent.map(|it| Arc::new(it.into())),
                kept: None,
            },
        })
    }

    /// Checks the next block. After a bad link, blocks are ignored.
    pub fn check(&mut self, block: &Block) -> Result<(), Error> {
        self.findings.take(self.replayer.replay(block))
    }

    pub fn report(&self) -> Report {
        self.findings.report()
    }
}

impl Replayer {
    /// Waits while too many earlier blocks have not been taken.
    pub fn replay(&mut self, block: &Block) -> Replayed {
        let bytes: u64 = block.transactions.iter().map(|it| it.size()).sum();
        let room = self.room.clone().acquire_many_owned((AHEAD_BYTES / 3).min(bytes as u32));
        let room = futures::executor::block_on(room).expect("it is never closed");
        let outcome = self.chain.replay_ahead(block, &self.verifier);
        if let Some(state) = outcome.state() {
            self.chain = state.clone();
        }
        Ok((outcome, room))
    }
}

impl Findings {
    pub fn is_valid(&self) -> bool {
        self.spent.is_ok()
    }

    pub fn frozen_set(&self) -> Option<FrozenSet> {
        self.spent.clone().ok().filter(|_| self.chain.header().frozen).map(FrozenSet)
    }

    /// Takes what the first stage made of the next block.
    pub fn take(&mut self, replayed: Replayed) -> Result<(), Error> {
        let Ok(spent) = self.spent.clone() else { return Ok(()) };
        let height = self.chain.header().height + 1;
        let confirm = |(block, room): (Provisional, _)| match block.confirm() {
            Ok((chain, effects)) => Ok((chain, effects.settled, room)),
            Err(fault @ BadBlock::Transaction { batch, .. }) => Err((batch, fault.to_string())),
            Err(fault) => Err((None, fault.to_string())),
        };
        let (chain, settled, _room) = match replayed.map_err(|it| (None, it)).and_then(confirm) {
            Ok(confirmed) => confirmed,
            Err((batch, reason)) => {
                self.spent = Err(BadLink { height, batch, reason });
                return Ok(());
            }
        };
        for Settled { statement, .. } in &settled {
            if let Err(fault) = spent.write().apply(statement)? {
                let batch = Some(statement.batch.number);
                self.spent = Err(BadLink { height, batch, reason: fault.to_string() });
                return Ok(());
            }
        }
        self.late.extend(settled.iter().filter_map(|settled| lateness(settled, &chain)));
        self.chain = chain;
        let is_due = self.kept.as_ref().is_some_and(|(_, saved)| saved.elapsed() >= SAVE_INTERVAL);
        if is_due { self.save() } else { Ok(()) }
    }

    /// Saves nothing after a bad link, so that each later audit finds that again.
    pub fn save(&mut self) -> Result<(), Error> {
        let (Some((dir, saved)), Ok(spent)) = (&mut self.kept, &self.spent) else { return Ok(()) };
        spent.read().0.checkpoint().save().map_err(Error::State)?;
        dir.write(&Bookmark { chain: self.chain.clone(), late: self.late.clone() })?;
        *saved = Instant::now();
        Ok(())
    }

    pub fn last_good(&self) -> &Header {
        self.chain.header()
    }

    /// Takes what the ledger now has in place of the last good block.
    pub fn compare(&mut self, header: &Header) {
        if header.hash() != self.last_good().hash() {
            let reason = "it is not the final block that an earlier audit saw, so the ledger has \
                          rewritten that block, and perhaps earlier ones";
            self.spent = Err(BadLink {
                height: self.last_good().height,
                batch: None,
                reason: reason.into(),
            });
        }
    }

    pub fn report(&self) -> Report {
        Report::new(&self.chain, &self.tokens, &self.late, self.spent.as_ref().err().cloned())
    }
}

/// A batch with no actions has no receipts, and so breaks no promise.
fn lateness(Settled { statement, settlement }: &Settled, chain: &ChainState) -> Option<LateBatch> {
    let (batch, block) = (&statement.batch, settlement.included);
    let deadline = chain.charter().deadline(batch.height);
    let late = LateBatch { batch: batch.number, deadline, block };
    (block > deadline && !batch.actions.is_empty()).then_some(late)
}

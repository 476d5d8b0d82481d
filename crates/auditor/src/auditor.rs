//! Checks one block after another, in two stages that can work on different blocks at once.

use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use veil_chain::{BadBlock, Block, ChainState, Settled, Verifier};
use veil_protocol::{Genesis, Token};
use veil_store::Location;

use crate::spent::{FrozenSet, Spent};
use crate::{BadLink, Error, LateBatch, Report};

/// An audit in progress. Its methods block, and use every core.
pub struct Auditor {
    pub(crate) replayer: Replayer,
    pub(crate) findings: Findings,
}

/// The first stage: the ledger's own rules, with every signature and proof.
pub(crate) struct Replayer {
    chain: ChainState,
    verifier: Verifier,
}

/// A block that keeps the ledger's rules: the state after it, and the batches that it settled.
pub(crate) struct Replayed {
    chain: ChainState,
    settled: Vec<Settled>,
}

/// The second stage: the auditor's own nullifier set, and all that the report says.
pub(crate) struct Findings {
    /// The state after the last good block.
    chain: ChainState,
    tokens: Vec<Token>,
    late: Vec<LateBatch>,
    /// The audit ends at the first bad link.
    spent: Result<Arc<RwLock<Spent>>, BadLink>,
}

impl Auditor {
    /// Checks `genesis`. The auditor's nullifier set lives in nameless files under `scratch`.
    pub fn new(genesis: &Genesis, scratch: &Location) -> Result<Self, Error> {
        let bad_genesis = |reason| BadLink { height: 0, batch: None, reason };
        let spent =
            Spent::at_genesis(genesis, scratch)?.map_err(|fault| bad_genesis(fault.to_string()));
        Self::starting_at(ChainState::genesis(genesis), genesis.tokens.clone(), spent)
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
            replayer: Replayer { chain: chain.clone(), verifier },
            findings: Findings {
                chain,
                tokens,
                late: Vec::new(),
                spent: spent.map(|it| Arc::new(it.into())),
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
    pub fn replay(&mut self, block: &Block) -> Result<Replayed, BadLink> {
        match self.chain.replay(block, &self.verifier) {
            Ok(effects) => Ok(Replayed { chain: self.chain.clone(), settled: effects.settled }),
            Err(fault @ BadBlock::Transaction { batch, .. }) => Err(self.bad_link(batch, &fault)),
            Err(fault) => Err(self.bad_link(None, &fault)),
        }
    }

    /// Blames the next block.
    pub fn bad_link(&self, batch: Option<u64>, fault: &dyn std::error::Error) -> BadLink {
        BadLink { height: self.chain.header().height + 1, batch, reason: fault.to_string() }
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
    pub fn take(&mut self, replayed: Result<Replayed, BadLink>) -> Result<(), Error> {
        let Ok(spent) = self.spent.clone() else { return Ok(()) };
        let Replayed { chain, settled } = match replayed {
            Ok(replayed) => replayed,
            Err(link) => {
                self.spent = Err(link);
                return Ok(());
            }
        };
        for Settled { statement, .. } in &settled {
            if let Err(fault) = spent.write().apply(statement)? {
                let (height, batch) = (chain.header().height, Some(statement.batch.number));
                self.spent = Err(BadLink { height, batch, reason: fault.to_string() });
                return Ok(());
            }
        }
        self.late.extend(settled.iter().filter_map(|settled| lateness(settled, &chain)));
        self.chain = chain;
        Ok(())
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

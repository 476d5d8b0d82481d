//! Checks one block after another.

use std::io;

use veil_chain::{BadBlock, Block, ChainState, Settled, Verifier};
use veil_protocol::{Genesis, Height, Token};
use veil_store::Location;

use crate::spent::Spent;
use crate::{BadLink, Error, LateBatch, Report};

/// An audit in progress. Its methods block, and use every core.
pub struct Auditor {
    /// The state after the last good block.
    chain: ChainState,
    verifier: Verifier,
    tokens: Vec<Token>,
    late: Vec<LateBatch>,
    /// The audit ends at the first bad link.
    spent: Result<Spent, BadLink>,
}

impl Auditor {
    /// Checks `genesis`. The auditor's nullifier set lives in nameless files under `scratch`.
    pub fn new(genesis: &Genesis, scratch: &Location) -> Result<Self, Error> {
        let bad_genesis = |reason| BadLink { height: 0, batch: None, reason };
        let spent =
            Spent::at_genesis(genesis, scratch)?.map_err(|fault| bad_genesis(fault.to_string()));
        let auditor = Self::starting_at(ChainState::genesis(genesis), spent)?;
        Ok(Self { tokens: genesis.tokens.clone(), ..auditor })
    }

    /// Takes `chain` on trust, and knows of no nullifier. Only a proof can then stop a double spend.
    #[cfg(feature = "testing")]
    pub fn resume(chain: ChainState, scratch: &Location) -> Result<Self, Error> {
        let none = veil_store::NullifierSet::temporary(scratch, &Default::default())?;
        Self::starting_at(chain, Ok(Spent(none)))
    }

    fn starting_at(chain: ChainState, spent: Result<Spent, BadLink>) -> Result<Self, Error> {
        let verifier = Verifier::new(veil_proof::verify_posted)
            .map_err(|error| Error::Threads(io::Error::other(error)))?;
        Ok(Self { chain, verifier, tokens: Vec::new(), late: Vec::new(), spent })
    }

    /// The height of the block to check next, or `None` once there has been a bad link.
    pub fn next_height(&self) -> Option<Height> {
        self.spent.is_ok().then(|| self.chain.header().height + 1)
    }

    /// Checks the next block. After a bad link, blocks are ignored.
    pub fn check(&mut self, block: &Block) -> Result<(), Error> {
        let Ok(spent) = &mut self.spent else { return Ok(()) };
        let mut chain = self.chain.clone();
        let effects = match chain.replay(block, &self.verifier) {
            Ok(effects) => effects,
            Err(fault) => {
                let batch =
                    if let BadBlock::Transaction { batch, .. } = fault { batch } else { None };
                self.reject(batch, &fault);
                return Ok(());
            }
        };
        for settled in &effects.settled {
            if let Err(fault) = spent.apply(&settled.statement)? {
                self.reject(Some(settled.statement.batch.number), &fault);
                return Ok(());
            }
        }
        self.late.extend(effects.settled.iter().filter_map(|settled| lateness(settled, &chain)));
        self.chain = chain;
        Ok(())
    }

    /// Ends the audit with the next block as its bad link.
    pub(crate) fn reject(&mut self, batch: Option<u64>, fault: &dyn std::error::Error) {
        if let Some(height) = self.next_height() {
            self.spent = Err(BadLink { height, batch, reason: fault.to_string() });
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

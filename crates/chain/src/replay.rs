//! Checks a block that another has made, by making it again.

use rayon::prelude::*;

use crate::state::ChainState;
use crate::verifier::Verdict;
use crate::{Block, Effects, OpenBlock, Refusal, Verifier, ensure};

/// Why a block is not a valid next link.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBlock {
    #[error("it does not follow the previous block (rule K1)")]
    WrongParent,
    #[error("its size limits are out of range (rule T3)")]
    WrongLimits,
    /// `batch` is set if the transaction is a piece.
    #[error("its transaction {index} is invalid: {refusal}")]
    Transaction { index: usize, batch: Option<u64>, refusal: Refusal },
    #[error("its header does not match the result of its transactions (rule K1)")]
    WrongHeader,
}

/// What a block comes to if its proofs are good, while those are still being checked.
pub struct Provisional {
    outcome: Result<(ChainState, Effects), BadBlock>,
    /// Each check, after the index and the batch of the piece that completed its group.
    checks: Vec<(usize, Option<u64>, Verdict)>,
}

impl Provisional {
    /// The state after the block, unless it has broken some other rule.
    pub fn state(&self) -> Option<&ChainState> {
        self.outcome.as_ref().ok().map(|(state, _)| state)
    }

    /// Waits for the checks. The error is the first that the block would meet if each was awaited in its turn.
    pub fn confirm(self) -> Result<(ChainState, Effects), BadBlock> {
        for (index, batch, verdict) in self.checks {
            let blame = |refusal| BadBlock::Transaction { index, batch, refusal };
            verdict.wait().clone().map_err(Refusal::from).map_err(blame)?;
        }
        self.outcome
    }
}

impl ChainState {
    /// Checks every rule for the next block, its groups in parallel, and moves on to the state
    /// after it. An error changes nothing.
    pub fn replay(&mut self, block: &Block, verifier: &Verifier) -> Result<Effects, BadBlock> {
        let (state, effects) = self.replay_ahead(block, verifier).confirm()?;
        *self = state;
        Ok(effects)
    }

    /// Does not wait for the proofs, so that those of several blocks can be checked at once.
    pub fn replay_ahead(&self, block: &Block, verifier: &Verifier) -> Provisional {
        let Block { header, transactions } = block;
        let batch_of = |index: usize| transactions[index].piece().map(|piece| piece.batch);
        let mut checks = Vec::new();
        let mut run = || {
            ensure(header.parent == self.header.hash(), BadBlock::WrongParent)?;
            ensure(header.limits.are_valid(), BadBlock::WrongLimits)?;
            let chain = self.rules().chain;
            let checked: Vec<_> =
                transactions.par_iter().map(|each| each.check_signature(&chain)).collect();

            let mut open = OpenBlock::new(self, header.limits, header.fork);
            open.assumed = Some(Vec::new());
            let pushed = checked.into_iter().enumerate().try_for_each(|(index, signed)| {
                let blame =
                    |refusal| BadBlock::Transaction { index, batch: batch_of(index), refusal };
                signed.and_then(|signed| open.push(&signed, verifier)).map_err(blame)
            });
            let assumed = open.assumed.take().into_iter().flatten();
            checks.extend(assumed.map(|(index, verdict)| (index, batch_of(index), verdict)));
            let (state, effects) = pushed.map(|()| open.seal())?;
            ensure(state.header == *header, BadBlock::WrongHeader).map(|()| (state, effects))
        };
        Provisional { outcome: run(), checks }
    }
}

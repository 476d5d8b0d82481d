//! Leaving without the operator's help, from ledger data alone.

use std::collections::HashSet;

use futures::TryStreamExt;
use veil_api::ledger::{LedgerStatus, ScanBatch};
use veil_chain::{Call, Refusal, gas};
use veil_protocol::{Asset, Deposit, Exit, Nullifier};
use veil_store::{Location, NoteTree, NullifierSet};

use super::awaiting::Goal;
use super::history::is_credible;
use super::sync::View;
use super::{Awaiting, Error, Notice, Wallet};
use crate::recovery::off_thread;
use crate::{OwnedNote, Totals, totals};

/// One call of [`Wallet::exit`].
pub struct ExitRound {
    /// What this round asked the ledger for.
    pub demanded: Totals,
    /// The rollup is frozen, so the ledger has paid `demanded` itself.
    pub frozen: bool,
    /// Nothing was left in the rollup when the round began.
    pub finished: bool,
    /// Waits until another round can do more.
    pub next_round: Awaiting,
}

/// The trees of the last final state, as far as some notes' exits need them.
struct Trees {
    batches: u64,
    positions: HashSet<u64>,
    notes: NoteTree,
    /// Only a claim needs this, and it takes as much disk as a sequencer's.
    nullifiers: Option<NullifierSet>,
}

impl Wallet {
    /// Demands every settled note. The operator must pay, or the rollup freezes and another round
    /// claims the notes. Another round also collects whatever was still settling during this one.
    pub async fn exit(&mut self) -> Result<ExitRound, Error> {
        let mut view = self.sync().await?;
        while view.ledger.head.frozen && !view.ledger.finalized.frozen {
            self.connection.notify(Notice::Waiting("the freeze to be final"));
            self.connection.ledger.next_status(&view.ledger).await?;
            view = self.sync().await?;
        }
        let frozen = view.ledger.finalized.frozen;
        // A receipted withdrawal of everything empties the view, and may still never settle.
        let settled_out = frozen || self.settled.notes().next().is_none();
        let finished = settled_out && view.notes().next().is_none() && self.depositing().is_empty();
        let mut leaving = self.leaving(&view);
        if !leaving.is_empty() {
            let trees = self.rebuild_trees(&leaving, frozen).await?;
            let calls = leaving.iter().map(|(position, note)| self.demand(&trees, *position, note));
            let calls = calls.collect::<Result<_, _>>()?;
            match self.transact_with_gas(calls).await {
                // Another device got in first. A later round sees its work, and demands the rest.
                Err(Error::LedgerRefused(Refusal::DuplicateExit | Refusal::NonceUsed { .. })) => {
                    leaving.clear();
                }
                sent => sent?,
            }
        }
        let demanded = totals(leaving.iter().map(|(_, note)| note));
        Ok(ExitRound { demanded, frozen, finished, next_round: self.awaiting(Goal::InboxDrained) })
    }

    /// The settled notes to demand, with their positions.
    fn leaving(&self, view: &View) -> Vec<(u64, OwnedNote)> {
        // An exit opens its note in public. That is wasted on one that a working operator is about
        // to settle as spent, but with the operator gone it is what starts the clock for a freeze.
        let LedgerStatus { head, finalized, .. } = &view.ledger;
        let settling = view.operator.as_ref().is_ok_and(|status| status.refusing.is_none())
            && !self.state.history.has_broken()
            && self.state.receipted.iter().all(|held| is_credible(&held.receipt, head, finalized));
        let wanted = |note: &OwnedNote| {
            !self.is_exiting(view, note.key()) && (view.holds(&note.nullifier()) || !settling)
        };
        let notes = self.settled.notes().filter(|found| wanted(&found.note));
        notes.filter_map(|found| Some((found.position?, found.note.clone()))).collect()
    }

    /// Reads the whole chain again. Keeping paths fresh instead would cost every scan a hash a leg.
    async fn rebuild_trees(
        &self,
        notes: &[(u64, OwnedNote)],
        frozen: bool,
    ) -> Result<Trees, Error> {
        self.connection.notify(Notice::Waiting("the rollup's trees to be rebuilt from the ledger"));
        let genesis = self.rollup().genesis();
        let (aged, location) = (genesis.aged, frozen.then(|| Location::new(self.vault.dir())));
        let open = move || location.map(|at| NullifierSet::temporary(&at, &aged)).transpose();
        let mut trees = Trees {
            batches: genesis.state.batches,
            positions: notes.iter().map(|(position, _)| *position).collect(),
            notes: NoteTree::new(genesis.state.notes.clone()),
            nullifiers: off_thread(open).await?,
        };
        let mut batches = self.connection.ledger.scan(trees.batches);
        while let Some(batch) = batches.try_next().await? {
            trees = off_thread(move || trees.take(&batch).map(|()| trees)).await?;
        }
        Ok(trees)
    }

    fn demand(&self, trees: &Trees, position: u64, owned: &OwnedNote) -> Result<Call, Error> {
        let (note, payee) = (owned.note(), self.account());
        let signature = owned.keys.sign_exit(self.rollup().chain(), &note, &payee);
        let path = trees.notes.paths([position]).ok_or(Error::LedgerForgot)?;
        let exit = Box::new(Exit { note, payee, signature, anchor: trees.batches, position, path });
        Ok(match &trees.nullifiers {
            Some(spent) => Call::Claim(exit, spent.prove_absent(&owned.nullifier())?),
            None => Call::Exit(exit),
        })
    }

    /// An empty ledger account must not keep an owner in, so the faucet's allowance pays if need be.
    async fn transact_with_gas(&mut self, mut calls: Vec<Call>) -> Result<(), Error> {
        let account = self.account_status().await?;
        let cost: u64 = calls.iter().map(|call| gas::cost(gas::of_call(call))).sum();
        // Twice, because the inbox's price rises as it fills.
        if account.balance(Asset::FEE) < 2 * u128::from(cost) {
            calls.insert(0, Call::Faucet(vec![(Asset::FEE, 2 * cost)]));
        }
        self.transact(account.next_nonce, calls).await?;
        self.await_block().await
    }
}

impl Trees {
    fn take(&mut self, batch: &ScanBatch) -> Result<(), veil_store::Error> {
        let deposits = batch.deposits.iter().map(Deposit::commitment);
        let leaves = deposits.chain(batch.legs().map(|leg| leg.commitment));
        self.notes.extend(&Vec::from_iter(leaves), |position| self.positions.contains(&position));
        if let Some(spent) = &mut self.nullifiers {
            let exits =
                batch.exits.iter().filter(|(_, paid)| *paid).map(|(exit, _)| exit.nullifier);
            let legs = batch.legs().map(|leg| Nullifier::of_key(&leg.key));
            spent.insert(&exits.chain(legs).collect::<Vec<_>>())?;
        }
        self.batches = batch.number + 1;
        Ok(())
    }
}

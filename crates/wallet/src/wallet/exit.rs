//! Leaving without the operator's help, from ledger data alone.

use std::collections::HashSet;

use futures::TryStreamExt;
use veil_api::ledger::{LedgerStatus, ScanBatch};
use veil_chain::{Call, Refusal};
use veil_protocol::{Asset, Deposit, Exit, Nullifier};
use veil_store::{Location, NoteTree, NullifierSet};

use super::awaiting::Goal;
use super::receipts::is_credible;
use super::sync::View;
use super::transactions::{add, cost_of};
use super::{Error, Exited, Notice, Wallet};
use crate::recovery::off_thread;
use crate::{OwnedNote, Totals, totals};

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
    pub(super) async fn exit(&mut self, until_empty: bool) -> Result<Exited, Error> {
        loop {
            match self.exit_rounds(until_empty).await {
                Err(error) if until_empty && error.is_ledger_outage() => {
                    self.wait_for(Goal::LedgerBack).await?;
                }
                result => return result,
            }
        }
    }

    async fn exit_rounds(&mut self, until_empty: bool) -> Result<Exited, Error> {
        loop {
            let mut view = self.sync().await?;
            if view.ledger.head.frozen && !view.ledger.finalized.frozen {
                self.wait_for(Goal::Finality(view.ledger.into())).await?;
                continue;
            }
            let before = self.intent().calls.len();
            self.demand_notes(&view).await?;
            if !self.intent().calls.is_empty() {
                self.await_inclusion().await?;
                view = self.sync().await?;
            }
            let calls = &self.intent().calls;
            let round = &calls[if until_empty { before } else { 0 }..];
            let mut refusals = round.iter().filter_map(|call| call.as_ref().err());
            if let Some(refusal) = refusals.find(|refusal| !is_overtaken(refusal)) {
                return Err(refusal.clone().into());
            }
            let exited = self.exited(&view).await?;
            if exited.finished || !until_empty {
                return Ok(exited);
            }
            let is_final = self.state.transactions.is_empty();
            let goal =
                if is_final { Goal::InboxDrained } else { Goal::Finality(view.ledger.into()) };
            self.wait_for(goal).await?;
        }
    }

    async fn demand_notes(&mut self, view: &View) -> Result<(), Error> {
        let leaving = self.leaving(view);
        if leaving.is_empty() {
            return Ok(());
        }
        let trees = self.rebuild_trees(&leaving, view.ledger.finalized.frozen).await?;
        let calls = leaving.iter().map(|(position, note)| self.demand(&trees, *position, note));
        let calls = calls.collect::<Result<_, _>>()?;
        self.transact_with_gas(view, calls).await
    }

    async fn exited(&mut self, view: &View) -> Result<Exited, Error> {
        let frozen = view.ledger.finalized.frozen;
        let mut demanded = Totals::new();
        self.intent().calls.iter().flatten().for_each(|funds| add(&mut demanded, funds.clone()));
        // A receipted withdrawal of everything empties the view, and may still never settle.
        let settled_out = frozen || self.settled.notes().next().is_none();
        let finished = settled_out && view.notes().next().is_none() && self.depositing().is_empty();
        let account = self.account_ahead().await?.staying();
        Ok(Exited { demanded, frozen, finished, left: totals(view.notes()), account })
    }

    /// The settled notes to demand, with their positions.
    fn leaving(&self, view: &View) -> Vec<(u64, OwnedNote)> {
        // An exit opens its note in public. That is wasted on one that a working operator is about
        // to settle as spent, but with the operator gone it is what starts the clock for a freeze.
        let LedgerStatus { head, finalized, .. } = &view.ledger;
        let settling = view.operator.as_ref().is_ok_and(|status| status.refusing.is_none())
            && !self.state.history.has_broken()
            && (self.state.receipted.iter())
                .all(|held| !held.disowned && is_credible(&held.receipt, head, finalized));
        let wanted = |note: &OwnedNote| {
            !self.is_exiting(view, &note.nullifier())
                && (view.holds(&note.nullifier()) || !settling)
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
    async fn transact_with_gas(&mut self, view: &View, mut calls: Vec<Call>) -> Result<(), Error> {
        let account = self.account_ahead().await?.available();
        let cost: u64 = calls.iter().map(cost_of).sum();
        // Twice, because the inbox's price rises as it fills.
        if account.get(&Asset::FEE).is_none_or(|&held| held < 2 * u128::from(cost)) {
            calls.insert(0, Call::Faucet(vec![(Asset::FEE, 2 * cost)]));
        }
        self.transact(view, calls).await
    }
}

/// Whether another device or a freeze got in first. A later round sees that, and demands the rest.
fn is_overtaken(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::DuplicateExit | Refusal::Frozen | Refusal::UnknownAnchor)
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

//! Showing the ledger whole notes, with their paths in its trees.

use std::collections::HashSet;

use futures::TryStreamExt;
use veil_api::ledger::ScanBatch;
use veil_chain::Call;
use veil_protocol::{Deposit, Exit, Nullifier};
use veil_store::{Location, NoteTree, NullifierSet};

use super::sync::View;
use super::{Error, Notice, Wallet};
use crate::OwnedNote;
use crate::recovery::off_thread;

/// The trees of the last final state, as far as some notes' exits need them.
struct Trees {
    batches: u64,
    positions: HashSet<u64>,
    notes: NoteTree,
    /// Only a claim needs this, and it takes as much disk as a sequencer's.
    nullifiers: Option<NullifierSet>,
}

impl Wallet {
    /// An exit or a claim for each of these settled notes, which come with their positions.
    pub(super) async fn open_notes(
        &self,
        view: &View,
        notes: &[(u64, OwnedNote)],
    ) -> Result<Vec<Call>, Error> {
        if notes.is_empty() {
            return Ok(Vec::new());
        }
        let trees = self.rebuild_trees(notes, view.ledger.finalized.frozen).await?;
        notes.iter().map(|(position, note)| self.demand(view, &trees, *position, note)).collect()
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

    fn demand(
        &self,
        view: &View,
        trees: &Trees,
        position: u64,
        owned: &OwnedNote,
    ) -> Result<Call, Error> {
        let (note, payee) = (owned.note(), self.account());
        let signature = owned.keys.sign_exit(self.rollup().chain(), &note, &payee);
        let path = trees.notes.paths([position]).ok_or(Error::LedgerForgot)?;
        let exit = Box::new(Exit { note, payee, signature, anchor: trees.batches, position, path });
        Ok(match &trees.nullifiers {
            _ if view.is_parked(&owned.nullifier()) => Call::ClaimParked(exit),
            Some(spent) => Call::Claim(exit, spent.prove_absent(&owned.nullifier())?),
            None => Call::Exit(exit),
        })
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

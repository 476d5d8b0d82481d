//! Showing the ledger whole notes, with their paths in its trees.

use futures::{StreamExt, TryStreamExt};
use veil_chain::Call;
use veil_protocol::{AbsenceProof, Exit, Nullifier};
use veil_store::{Location, NullifierSet};

use super::sync::View;
use super::{Error, Notice, Wallet};
use crate::OwnedNote;
use crate::recovery::off_thread;

impl Wallet {
    /// An exit or a claim for each of these settled notes, which come with their positions.
    pub(super) async fn open_notes(
        &self,
        view: &View,
        notes: &[(u64, OwnedNote)],
    ) -> Result<Vec<Call>, Error> {
        let (finalized, payee) = (&view.ledger.finalized, self.account());
        let (anchor, positions) =
            (finalized.rollup.batches, Vec::from_iter(notes.iter().map(|it| it.0)));
        let paths = self.connection.ledger.note_paths(&positions, anchor).await?;
        let nullifiers = notes.iter().map(|(_, note)| note.nullifier());
        let claimed =
            Vec::from_iter(nullifiers.filter(|it| finalized.frozen && !view.is_parked(it)));
        let mut absences = self.prove_unspent(&claimed, anchor).await?.into_iter();
        let demand = |(&(position, ref owned), (_, path)): (&(u64, OwnedNote), _)| {
            let note = owned.note();
            let signature = owned.keys.sign_exit(self.rollup().chain(), &note, &payee);
            let exit = Box::new(Exit { note, payee, signature, anchor, position, path });
            if view.is_parked(&owned.nullifier()) {
                return Call::ClaimParked(exit);
            }
            match absences.next() {
                Some(absence) => Call::Claim(exit, absence),
                None => Call::Exit(exit),
            }
        };
        Ok(notes.iter().zip(paths).map(demand).collect())
    }

    /// Rebuilds the nullifier set of the first `batches`, which takes as much disk as a sequencer's.
    async fn prove_unspent(
        &self,
        notes: &[Nullifier],
        batches: u64,
    ) -> Result<Vec<AbsenceProof>, Error> {
        if notes.is_empty() {
            return Ok(Vec::new());
        }
        self.connection.notify(Notice::Waiting("the nullifier set to be rebuilt from the ledger"));
        let (aged, location) = (self.rollup().genesis().aged, Location::new(self.vault.dir()));
        let mut set = off_thread(move || NullifierSet::temporary(&location, &aged)).await?;
        let mut scan = self.connection.ledger.scan(0).take(batches as usize);
        while let Some(batch) = scan.try_next().await? {
            let insert = move || {
                let spent =
                    Vec::from_iter(batch.items().flat_map(|item| Vec::from_iter(item.spent())));
                set.insert(&spent).map(|_| set)
            };
            set = off_thread(insert).await?;
        }
        Ok(notes.iter().map(|note| set.prove_absent(note)).collect::<Result<_, _>>()?)
    }
}

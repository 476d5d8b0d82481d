//! Showing the ledger whole notes, with their paths in its trees.

use veil_chain::Call;
use veil_protocol::Exit;

use crate::OwnedNote;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};

impl Wallet {
    /// An exit or a claim for each of these settled notes, which come with their positions.
    pub(super) async fn open_notes(
        &self,
        view: &View,
        notes: &[(u64, OwnedNote)],
    ) -> Result<Vec<Call>, Error> {
        let (finalized, payee) = (&view.ledger.finalized, self.exit_account());
        let (anchor, positions) =
            (finalized.rollup.batches, Vec::from_iter(notes.iter().map(|it| it.0)));
        let paths = self.connection.ledger.note_paths(&positions, anchor).await?;
        let nullifiers = notes.iter().map(|(_, note)| note.nullifier());
        let claimed =
            Vec::from_iter(nullifiers.filter(|it| finalized.frozen && !view.is_parked(it)));
        let mut absences = self.prove_unspent(&claimed, &finalized.rollup).await?.into_iter();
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
}

//! Empty notes whose keys follow from a request id.
//!
//! The operator takes only one move into such a *blank*, and shows it to every folder of the phrase.
//! That move makes the request's note. Release 0.6.0 also made moves that bring no funds, each of which
//! is the *tombstone* of a request that it refused. Its owner was told to take a new id, so no folder may carry that out.

use veil_api::gateway::Spend;
use veil_api::ledger::ScanLeg;
use veil_desk::Moment;
use veil_protocol::{Height, KeyKind, NoteKeys, Nullifier, Promise, Receipt, Withdrawal};

use crate::wallet::{Error, Wallet};
use crate::{BadAnswer, OwnedNote};

/// What the keys of a blank are made of.
pub(crate) type Blank = [u8; 32];

/// The move that made a request's note.
pub(crate) struct Split {
    pub note: OwnedNote,
    pub signed: Moment,
    pub batch: u64,
    pub height: Height,
}

/// A leg whose key and commitment have a genuine receipt.
pub(crate) struct PromisedLeg {
    pub promise: Promise,
    pub leg: ScanLeg,
    pub withdrawal: Option<Withdrawal>,
}

impl Wallet {
    /// The move into `blank`, if there is one. Fails with [`Error::RefusedElsewhere`] if it is a tombstone.
    pub(crate) async fn split_into(&self, blank: Blank) -> Result<Option<Split>, Error> {
        let notes = notes_of(blank);
        let Some(PromisedLeg { promise, leg, .. }) = self.leg_spending(&notes).await? else {
            return Ok(None);
        };
        let made = OwnedNote::split_off(&self.seed, self.rollup().chain(), &leg);
        let (note, ..) = made.ok_or(BadAnswer::WrongAction)?;
        if note.is_empty() {
            return Err(Error::RefusedElsewhere);
        }
        let dating = self.rollup().dating_seed(&self.seed, promise.height());
        let signed = Moment::of(&dating, &leg.key, &leg.salt);
        Ok(Some(Split { note, signed, batch: promise.batch, height: promise.height() }))
    }

    /// The leg that the gateway shows to have spent one of `notes`.
    pub(super) async fn leg_spending(
        &self,
        notes: &[Nullifier],
    ) -> Result<Option<PromisedLeg>, Error> {
        let spends = self.connection.look_up(notes).await?;
        let Some(Spend::Action { receipt, posted }) = spends.into_iter().flatten().next() else {
            return Ok(None);
        };
        let receipt = self.rollup().verify(receipt)?;
        let leg = posted.legs().iter().find(|leg| notes.contains(&leg.nullifier()));
        let leg = leg.filter(|leg| receipt.promises(&leg.nullifier(), &leg.commitment));
        Ok(Some(PromisedLeg {
            promise: receipt.promise.clone(),
            leg: leg.ok_or(BadAnswer::WrongAction)?.into(),
            withdrawal: posted.withdrawal().copied(),
        }))
    }

    /// The running intent's last move into any of `blanks`, and all its later moves.
    pub(super) fn moves_since(&self, blanks: &[Blank]) -> &[Receipt] {
        let notes = Vec::from_iter(blanks.iter().copied().flat_map(notes_of));
        let fills = |it: &Receipt| it.promise.legs.iter().any(|leg| notes.contains(&leg.nullifier));
        let moves = &self.intent().cost.moves;
        &moves[moves.iter().rposition(fills).unwrap_or(moves.len())..]
    }
}

/// The nullifiers that `blank` has under each kind of key.
pub(crate) fn notes_of(blank: Blank) -> [Nullifier; 2] {
    [KeyKind::Schnorr, KeyKind::Ed25519]
        .map(|kind| Nullifier::of_key(&NoteKeys::new(kind, blank).key()))
}

//! Empty notes whose keys follow from a request id.
//!
//! The operator takes only one move into such a *blank*, and shows it to every folder of the phrase.
//! A move that brings funds makes the request's note. One that brings none *bars* the request.

use veil_api::gateway::Spend;
use veil_api::ledger::ScanLeg;
use veil_desk::Moment;
use veil_protocol::{Balances, Height, KeyKind, NoteKeys, Nullifier, Promise, Receipt, Withdrawal};

use super::borrowing::{Wanted, spent_by};
use super::connection::ask;
use super::flight::explain_own;
use super::notes::Notes;
use super::view::View;
use super::{Error, Verdict, Wallet};
use crate::{BadAnswer, OwnedNote};

/// What the keys of a blank are made of.
pub(super) type Blank = [u8; 32];

/// The move that made a request's note.
pub(super) struct Split {
    pub note: OwnedNote,
    pub signed: Moment,
    pub batch: u64,
    pub height: Height,
}

/// A leg whose key and commitment have a genuine receipt.
pub(super) struct PromisedLeg {
    pub promise: Promise,
    pub leg: ScanLeg,
    pub withdrawal: Option<Withdrawal>,
}

impl Wallet {
    /// The move into `blank`, if there is one. Fails with [`Error::RefusedElsewhere`] if it is a bar.
    pub(super) async fn split_into(&self, blank: Blank) -> Result<Option<Split>, Error> {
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
        let spends = ask(self.connection.gateway()?.lookup(notes)).await?;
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

    /// Catches up with the operator. If that is away, it fails with [`Error::RefusedElsewhere`] when the
    /// running intent has an unbroken receipt for the bar of one of these `blanks`.
    pub(super) async fn sync_to_bar(&mut self, blanks: &[Blank]) -> Result<View, Error> {
        let mut view = self.sync_to_act().await?;
        let Err(absence) = self.require_operator(&mut view) else { return Ok(view) };
        if self.is_withdrawn_elsewhere() {
            return Err(Error::BegunElsewhere);
        }
        // A refusal is saved only after its bar, which is then the intent's last move into a blank.
        let is_saved = matches!(self.intent().conclusion, Some(Err(_)));
        let bar = self.moves_since(blanks).first().filter(|_| is_saved);
        let stands = bar.is_some_and(|bar| self.check_receipts_stand(&[bar]).is_ok());
        Err(if stands { Error::RefusedElsewhere } else { absence })
    }

    /// The running intent's last move into any of `blanks`, and all its later moves.
    pub(super) fn moves_since(&self, blanks: &[Blank]) -> &[Receipt] {
        let notes = Vec::from_iter(blanks.iter().copied().flat_map(notes_of));
        let fills = |it: &Receipt| it.promise.legs.iter().any(|leg| notes.contains(&leg.nullifier));
        let moves = &self.intent().cost.moves;
        &moves[moves.iter().rposition(fills).unwrap_or(moves.len())..]
    }

    /// Bars the request of `blank`, after spending any `note` from which another folder could still pay it.
    /// Returns what can then be said of its `refusal`.
    pub(super) async fn bar_blank(
        &mut self,
        view: &mut View,
        blank: Blank,
        note: Option<Nullifier>,
        refusal: &Error,
    ) -> Verdict {
        // Its owner has been told to take a new id, so a saved refusal is barred whatever its cause.
        let is_saved = matches!(refusal, Error::RefusedEarlier { .. });
        let unbarred = if note.is_some() || is_saved { Verdict::Unknown } else { Verdict::Failed };
        // The same id can be tried again when the cause has passed, which costs no fee.
        if refusal.retry_after_ms().is_some() && !is_saved {
            return unbarred;
        }
        // The last fee must be left for a withdrawal that has no id.
        if matches!(refusal, Error::NoFeeTokens | Error::FeesSetAside) {
            return unbarred;
        }
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(view));
        let keys = NoteKeys::new(rollup.key_kind(), blank);
        let empty = OwnedNote::plain(keys, Nullifier(rand::random()), Balances::EMPTY);
        let plan = |wallet: &Self, _: &View, mut notes: Notes| {
            notes.release(note.as_slice());
            // A refused command must not end another device's offer.
            notes.last_resort.clear();
            let moves = wallet.plan(&notes, |purse| {
                let mut moves = purse.hard_cancel_all(&rollup, note.as_slice(), soon)?;
                moves.extend(purse.spend_empty(&rollup, &empty, soon)?.into_actions());
                Ok(moves)
            })?;
            let spent = spent_by(&moves);
            let is_whole = note.is_none_or(|note| spent.contains(&note));
            is_whole.then_some((moves, spent)).ok_or(Error::SetAside)
        };
        let Ok(moves) = self.plan_on_loan(view, Some(Wanted::default()), plan).await else {
            return unbarred;
        };
        match self.send(view, moves).await.map_err(explain_own) {
            Ok(()) => Verdict::Refused,
            Err(Error::Refused(_)) => unbarred,
            Err(_) => Verdict::Unknown,
        }
    }
}

/// The nullifiers that `blank` has under each kind of key.
pub(super) fn notes_of(blank: Blank) -> [Nullifier; 2] {
    [KeyKind::Schnorr, KeyKind::Ed25519]
        .map(|kind| Nullifier::of_key(&NoteKeys::new(kind, blank).key()))
}

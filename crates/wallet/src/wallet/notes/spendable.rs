//! Which notes a command may spend.

use std::collections::HashSet;

use veil_chain::Call;
use veil_protocol::Nullifier;

use super::exposure::Exposure;
use crate::planner::Shortfall;
use crate::wallet::accounts::transactions::demanded;
use crate::wallet::connection::ask;
use crate::wallet::view::View;
use crate::wallet::{Error, Notice, Wallet};
use crate::{OwnedNote, Purse, PurseError};

/// Notes, by what stands between them and being spent.
#[derive(Default)]
pub(crate) struct Notes {
    pub free: Vec<OwnedNote>,
    /// Made for another device's offer, which may be open. They are spent only if no others will do.
    pub last_resort: Vec<OwnedNote>,
    pub arriving: Vec<OwnedNote>,
    pub set_aside: Vec<OwnedNote>,
    /// Made for an order, while the open orders could not be read.
    pub maybe_ordered: Vec<OwnedNote>,
    pub exiting: Vec<OwnedNote>,
    /// Kept for another command's withdrawal, which is waiting for a later batch.
    pub withdrawing: Vec<OwnedNote>,
}

impl Notes {
    /// Frees those of `wanted` that an offer or order holds back.
    pub fn release(&mut self, wanted: &[Nullifier]) {
        let Self { last_resort, set_aside, maybe_ordered, withdrawing, .. } = self;
        for held in [last_resort, set_aside, maybe_ordered, withdrawing] {
            self.free.extend(held.extract_if(.., |note| wanted.contains(&note.nullifier())));
        }
    }

    pub fn use_last_resort(&mut self) {
        self.free.append(&mut self.last_resort);
    }
}

impl Wallet {
    /// Sorts the notes, asking the operator which deposits it has taken in.
    pub(crate) async fn spendable(&self, view: &View) -> Result<Notes, Error> {
        let mut notes = self.sort(view);
        let queued: Vec<_> = notes.free.extract_if(.., |note| view.is_queued(note)).collect();
        let opened: Vec<_> = queued.iter().map(OwnedNote::note).collect();
        let live = ask(self.connection.gateway()?.are_live(&opened)).await?;
        for (note, live) in queued.into_iter().zip(live) {
            if live { &mut notes.free } else { &mut notes.arriving }.push(note);
        }
        Ok(notes)
    }

    /// Without pins, the operator could make a signature give more than its owner meant.
    pub(crate) fn require_pins(&self) -> Result<(), Error> {
        self.rollup().charter().version().has_pins().then_some(()).ok_or(Error::OldRules)
    }

    /// Runs `plan` on the free notes. If they fall short, says which others would have been enough.
    pub(crate) fn plan<T>(
        &self,
        notes: &Notes,
        plan: impl Fn(&mut Purse) -> Result<T, PurseError>,
    ) -> Result<T, Error> {
        self.require_pins()?;
        let mut pool = notes.free.clone();
        let attempt = |pool: &[OwnedNote]| plan(&mut Purse::new(self.seed.clone(), pool.to_vec()));
        let mut shortfall = match attempt(&pool) {
            Err(PurseError::Short(shortfall)) => shortfall,
            other => return Ok(other?),
        };
        for (more, obstacle) in [
            (&notes.last_resort, None),
            (&notes.arriving, Some(Error::DepositArriving)),
            (&notes.withdrawing, Some(Error::Withdrawing)),
            (&notes.set_aside, Some(Error::SetAside)),
            (&notes.maybe_ordered, Some(Error::MaybeOrdered)),
            (&notes.exiting, Some(Error::Exiting)),
        ] {
            pool.extend_from_slice(more);
            match (attempt(&pool), obstacle) {
                (Err(PurseError::Short(still)), _) => shortfall = still,
                (_, Some(Error::SetAside)) if shortfall == Shortfall::Fees => {
                    return Err(Error::FeesSetAside);
                }
                (_, Some(obstacle)) => return Err(obstacle),
                (planned, None) => {
                    self.warn(Notice::SpendsOfferedNote);
                    return Ok(planned?);
                }
            }
        }
        Err(if shortfall == Shortfall::Fees { Error::NoFeeTokens } else { Error::NoFunds })
    }

    /// Whether the note is on its way out, by a call that may not be final yet.
    pub(crate) fn is_exiting(&self, view: &View, note: &OwnedNote) -> bool {
        let lists = |call: &Call| match (call, note.place()) {
            (Call::Revoke(keys), None) => keys.iter().any(|revoked| revoked.key == note.key()),
            (Call::CloseLines(closures), Some((line, _))) => {
                closures.iter().any(|closure| closure.line == line)
            }
            _ => false,
        };
        let mut calls =
            self.state.accounts.transactions().iter().map(|sending| sending.transaction.call());
        view.is_exiting(&note.nullifier())
            || self.is_being_opened(&note.nullifier())
            || calls.any(lists)
    }

    /// Whether this wallet has sent an exit or a claim of the note that is not final.
    pub(crate) fn is_being_opened(&self, note: &Nullifier) -> bool {
        let mut calls =
            self.state.accounts.transactions().iter().map(|sending| sending.transaction.call());
        calls.any(|call| demanded(call) == Some(*note))
    }

    pub(crate) fn sort(&self, view: &View) -> Notes {
        let offered = HashSet::<_>::from_iter(
            self.state.payments.listed_offers(view).map(|offer| offer.nullifier),
        );
        let mut notes = Notes { arriving: self.depositing(), ..Notes::default() };
        // One may have become final while the wallet was catching up.
        notes.arriving.retain(|note| !view.is_queued(note) && !view.holds(&note.nullifier()));
        let held: Vec<_> = view.notes().map(|note| (note.nullifier(), note)).collect();
        for (nullifier, note) in &held {
            let kind = match self.state.exposures.of(nullifier) {
                _ if self.is_exiting(view, note) => &mut notes.exiting,
                _ if offered.contains(nullifier) || view.is_in_use(nullifier) => {
                    &mut notes.set_aside
                }
                _ if self.is_reserved_by_another(nullifier) => &mut notes.withdrawing,
                Some(Exposure::OfferedElsewhere) => &mut notes.last_resort,
                Some(Exposure::Ordered) if !view.knows_orders => &mut notes.maybe_ordered,
                _ => &mut notes.free,
            };
            kind.push((*note).clone());
        }
        // In a fixed order, so that a retry picks the note on which the refused order was signed.
        notes.free.sort_by_key(OwnedNote::key);
        notes
    }
}

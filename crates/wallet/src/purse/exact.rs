//! Orders that leave the operator no choice of amounts.

use std::time::SystemTime;

use veil_desk::{ExactLeg, Moment};
use veil_protocol::{Breach, Fee, Fill, Height, Lapse, Nullifier, Seed, Slot, Withdrawal};

use super::Draft;
use crate::recovery::{payout_key, payout_slot};
use crate::{Mark, OwnedNote, Rollup};

/// Exactly what one leg is to do.
#[derive(Clone, Copy)]
pub(super) struct Exact {
    pub give: Option<Slot>,
    pub get: Option<Slot>,
    pub fee: Fee,
    pub expiry: Height,
    pub counterparty: Option<Nullifier>,
    pub withdrawal: Option<Withdrawal>,
    pub mark: Option<Mark>,
    pub lapse: Option<Lapse>,
}

/// A leg, and the note that it will make.
pub(super) struct Drafted {
    pub draft: Draft,
    pub fill: Fill,
    pub successor: OwnedNote,
}

impl Exact {
    /// A leg that moves nothing but its `fee`.
    pub fn paying(fee: Fee, expiry: Height) -> Self {
        Self {
            give: None,
            get: None,
            fee,
            expiry,
            counterparty: None,
            withdrawal: None,
            mark: None,
            lapse: None,
        }
    }

    /// Drafts a leg on `note`. An empty one is taken to be in no tree.
    pub fn draft(&self, seed: &Seed, rollup: &Rollup, note: &OwnedNote) -> Result<Drafted, Breach> {
        let leg = ExactLeg { give: self.give, get: self.get, fee: self.fee };
        let fill = leg.fill();
        let mut terms = leg.terms(&note.balances, self.expiry, self.counterparty)?;
        if self
            .withdrawal
            .is_some_and(|paid| paid.payee == payout_key(seed, &note.nullifier()).public())
        {
            terms.get_slot = payout_slot(terms.give_slot);
            terms.get_asset = note.balances.slot(terms.get_slot).asset;
        }
        let (_, balances) = terms.fill(&note.balances, fill)?;
        let dating = rollup.dating_seed(seed, rollup.final_height());
        // Fresh for every order: a retry must not share a pad or a successor with the first try.
        let salt = Moment::salt(&dating, &note.key(), SystemTime::now(), rand::random());
        let salt = match self.mark {
            Some(mark @ (Mark::Acceptance(_) | Mark::DatedAcceptance(..))) => {
                mark.stamped(&dating, &note.key(), salt)
            }
            Some(mark) => mark.stamped(seed, &note.key(), salt),
            None => salt,
        };
        let head = note.head();
        let salt = self.lapse.map_or(salt, |lapse| lapse.salt(&head, &terms));
        let (order, keys) = seed.order(rollup.chain(), rollup.key_kind(), head, terms, salt);
        let draft = Draft {
            keys: note.keys.clone(),
            order: order.pinned(rollup.charter().version(), note.balances),
            balances: note.balances,
            withdrawal: self.withdrawal,
        };
        let successor = OwnedNote::plain(keys, note.nullifier(), balances);
        Ok(Drafted { draft, fill, successor })
    }
}

//! Legs that have taken effect in a purse and only lack their signatures.
//!
//! Signing and sealing are three quarters of a trade's work and need nothing from the purse. A bot
//! that shares one purse among threads does them after letting go of it.

use veil_desk::MomentKey;
use veil_protocol::{
    Action, Balances, Breach, ChainId, Fill, Leg, NoteKeys, Nullifier, Order, Salt, SealedLeg,
    Seed, Withdrawal,
};

use super::{Outgoing, PurseError, Ticket};
use crate::{Offer, Rollup, Timing};

/// One leg, with the key that is to sign it.
#[derive(Debug)]
pub struct Draft {
    pub(super) keys: NoteKeys,
    pub(super) order: Order,
    pub(super) balances: Balances,
    pub(super) withdrawal: Option<Withdrawal>,
}

/// The taker's half of a swap, not yet signed.
#[derive(Debug)]
pub struct Acceptance {
    /// How to tell the purse what became of it.
    pub ticket: Ticket,
    pub(super) draft: Draft,
    pub(super) fill: Fill,
}

impl Draft {
    pub(crate) fn salt(&self) -> Salt {
        self.order.salt
    }

    /// What lets its owner date the swap, if this leg is given out for someone to take.
    pub(super) fn timing(&self, seed: &Seed, rollup: &Rollup) -> Timing {
        let dating = rollup.dating_seed(seed, rollup.final_height());
        let moment_key = MomentKey::of(&dating, &self.order.head.posted_key(), &self.order.salt);
        Timing { until: None, moment_key }
    }

    pub(super) fn sign(self, chain: &ChainId) -> Leg {
        let signed = self.keys.sign(chain, self.order, self.withdrawal.as_ref());
        Leg { signed, balances: self.balances }
    }
}

impl Offer<Draft> {
    /// Signs the maker's leg and seals it to the operator.
    ///
    /// It fails only on a chain whose sealing key is unusable. Take the offer's ticket back then.
    pub fn seal(self, rollup: &Rollup) -> Result<Offer<SealedLeg>, PurseError> {
        let Self { chain, swap, expiry, nullifier, leg, timing } = self;
        let leg = rollup.sealing_key().seal_offer(&leg.sign(&chain), rollup.final_height());
        Ok(Offer { chain, swap, expiry, nullifier, leg: leg.ok_or(Breach::BadSeal)?, timing })
    }
}

impl Acceptance {
    /// Signs the taker's leg for `offer` alone, and joins the two. If the offer is not of the swap
    /// that was drafted for, the operator refuses them.
    pub fn sign(self, rollup: &Rollup, offer: Offer) -> Outgoing {
        self.join(rollup, offer.nullifier, offer.leg)
    }

    /// Signs it for the `other` leg alone, which spends the note `counterparty`.
    pub(super) fn join(
        self,
        rollup: &Rollup,
        counterparty: Nullifier,
        other: SealedLeg,
    ) -> Outgoing {
        let Self { ticket, mut draft, fill } = self;
        draft.order.terms.counterparty = Some(counterparty);
        let spends = vec![draft.order.head.nullifier()];
        let legs = [draft.sign(rollup.chain()).into(), other.into()];
        Outgoing { ticket, submission: Action::Swap { legs, first: fill }, spends }
    }
}

//! Signs the planner's moves.

use rand::RngExt;
use rand::rngs::StdRng;
use veil_market::Time;
use veil_protocol::{
    Action, Balances, Breach, ChainId, Fee, Height, HeldNote, KeyKind, Leg, Note, NoteKeys,
    Nullifier, RulesVersion, Seed,
};

use crate::exact::ExactLeg;
use crate::names::move_salt;
use crate::planner::Move;

pub(crate) struct Mover<'a> {
    pub seed: &'a Seed,
    pub dating_seed: Seed,
    pub chain: &'a ChainId,
    pub rng: &'a mut StdRng,
    pub flat_fee: Fee,
    pub expiry: Height,
    pub time: Time,
}

/// Which of a move's successors get the mark that lets an order stand on them.
#[derive(Clone, Copy)]
pub(crate) struct Shown {
    pub sender: bool,
    pub receiver: bool,
}

impl Mover<'_> {
    /// Returns the action and the successors of `from` and `to`.
    pub fn sign(
        &mut self,
        step: &Move,
        from: &HeldNote,
        to: Option<&HeldNote>,
        shown: Shown,
    ) -> Result<(Action, [HeldNote; 2]), Breach> {
        let to = to.cloned().unwrap_or_else(|| self.blank());
        let from_pays = Fee::new(step.from_pays).ok_or(Breach::FeeTooHigh)?;
        let to_pays = from_pays.rest_of(self.flat_fee).ok_or(Breach::FeeTooHigh)?;
        let sending = ExactLeg { give: step.send, get: None, fee: from_pays };
        let getting = ExactLeg { give: None, get: step.send, fee: to_pays };
        let (first_leg, sent) = self.leg(&sending, from, &to, shown.sender)?;
        let (second_leg, got) = self.leg(&getting, &to, from, shown.receiver)?;
        Ok((Action::Swap { legs: [first_leg, second_leg], first: sending.fill() }, [sent, got]))
    }

    /// The empty note that a split spends. Recovery needs only its posted key, so any will do.
    fn blank(&mut self) -> HeldNote {
        let keys = NoteKeys::new(KeyKind::Schnorr, self.rng.random());
        let note =
            Note { head: keys.head(Nullifier(self.rng.random())), balances: Balances::EMPTY };
        HeldNote::plain(keys, note)
    }

    fn leg(
        &mut self,
        half: &ExactLeg,
        held: &HeldNote,
        other: &HeldNote,
        is_shown: bool,
    ) -> Result<(Leg, HeldNote), Breach> {
        let Note { head, balances } = held.note;
        // Each leg names the other, or anyone could take what it gives for nothing.
        let terms = half.terms(&balances, self.expiry, Some(other.nullifier()))?;
        let (_, after) = terms.fill(&balances, half.fill())?;
        let salt = move_salt(
            self.seed,
            &self.dating_seed,
            &head.posted_key(),
            self.time,
            self.rng.random(),
            is_shown,
        );
        let (order, keys) = self.seed.order(self.chain, KeyKind::Schnorr, head, terms, salt);
        let successor = Note { head: keys.head(held.nullifier()), balances: after };
        let signed = held.keys.sign(self.chain, order.pinned(RulesVersion::Sixth, balances), None);
        Ok((Leg { signed, balances }, HeldNote::plain(keys, successor)))
    }
}

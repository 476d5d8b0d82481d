//! A fill of two rows. The table works out only its notes, and leaves the rest to other threads.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{OrderFill, OrderId, Progress, Time};
use veil_protocol::{
    Action, Balances, Change, Commitment, Fill, Nullifier, PublicKey, RunSecrets,
    SignedStandingOrder, Step,
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Trade {
    /// The maker's is first.
    pub legs: [TradeLeg; 2],
    pub time: Time,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct TradeLeg {
    pub(crate) trader: PublicKey,
    pub(crate) id: OrderId,
    pub(crate) signed: Arc<SignedStandingOrder>,
    pub(crate) nullifier: Nullifier,
    /// What its input holds.
    pub(crate) balances: Balances,
    pub(crate) change: Change,
    pub(crate) before: Progress,
    pub(crate) after: Progress,
}

impl Trade {
    /// The whole action, for builders. It keeps the fifth rules.
    pub fn action(&self) -> Action {
        let leg =
            |leg: &TradeLeg| leg.signed.leg(leg.before.step, leg.balances, self.time.millis());
        let Change { give, get, fee, .. } = self.legs[0].change;
        Action::Swap { legs: self.legs.each_ref().map(leg), first: Fill { give, get, fee } }
    }

    /// What the maker and the taker are told.
    pub(crate) fn fills(&self) -> [OrderFill; 2] {
        self.legs.each_ref().map(|leg| {
            let TradeLeg { trader, id, change, before, after, .. } = *leg;
            let order = &leg.signed.order;
            let steps = [before.step, after.step].map(|step| order.step(step));
            let leg = order.posted_leg(steps.each_ref(), &change, after.note, self.time.millis());
            OrderFill { trader, id, leg, after, time: self.time }
        })
    }
}

impl TradeLeg {
    pub fn nullifier(&self) -> Nullifier {
        self.nullifier
    }

    pub fn input(&self) -> Commitment {
        self.before.note
    }

    pub fn successor(&self) -> Commitment {
        self.after.note
    }
}

/// The commitment and the nullifier of each leg's successor, with the hashes in vector lanes.
pub(crate) fn hash_successors(trades: &[Trade]) -> (Vec<Commitment>, Vec<Nullifier>) {
    let legs = || trades.iter().flat_map(|trade| &trade.legs);
    let wanted = Vec::from_iter(legs().map(|leg| (leg.signed.order.secrets(), leg.after.step)));
    let steps = RunSecrets::steps(&wanted);
    let notes = legs().zip(&steps).map(|(leg, step)| {
        (step.id, leg.change.apply(&leg.balances).expect("the fill was checked"))
    });
    (Step::commitments(&Vec::from_iter(notes)), steps.iter().map(|step| step.nullifier).collect())
}

//! A fill of two rows. The table works out only its notes, and leaves the rest to other threads.

use std::sync::{Arc, OnceLock};

use veil_market::{OrderFill, OrderId, Progress, Time};
use veil_protocol::{
    Action, Balances, Change, Commitment, Digest, Fill, NoteHead, Nullifier, PostedAction,
    PostedLeg, PublicKey, RunSecrets, SignedStandingOrder, StandingOrder, Step,
};

pub struct Trade {
    /// The maker's is first.
    pub legs: [TradeLeg; 2],
    pub time: Time,
    /// Whoever tells of it leaves these for whoever stores it.
    hashed: OnceLock<Box<[HashedLeg; 2]>>,
}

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

#[derive(Clone, Copy)]
struct HashedLeg {
    /// These two are those of the note that it spends.
    head: NoteHead,
    id: Digest,
    posted: PostedLeg,
}

impl Trade {
    pub(crate) fn new(legs: [TradeLeg; 2], time: Time) -> Self {
        Self { legs, time, hashed: OnceLock::new() }
    }

    /// Each one's whole action, for builders, and what that posts. They keep the fifth rules.
    pub fn actions(trades: &[&Self]) -> Vec<(Action, PostedAction)> {
        let is_later = |leg: &TradeLeg| leg.before.step != leg.signed.order.first_step();
        let later = trades.iter().flat_map(|trade| &trade.legs).filter(|leg| is_later(leg));
        let mut firsts = Step::of_each(later.map(|leg| leg.signed.order.head)).into_iter();
        let action = |(trade, hashed): (&&Self, [HashedLeg; 2])| {
            let legs = [0, 1].map(|side| {
                let (leg, HashedLeg { head, id, .. }) = (&trade.legs[side], hashed[side]);
                let first_id = match is_later(leg) {
                    true => firsts.next().expect("each later leg has a first note").id,
                    false => id,
                };
                leg.signed.leg_on(head, first_id, leg.balances, trade.time.millis())
            });
            let Change { give, get, fee, .. } = trade.legs[0].change;
            let posted = PostedAction::Swap(hashed.map(|leg| leg.posted));
            (Action::Swap { legs, first: Fill { give, get, fee } }, posted)
        };
        trades.iter().zip(hash_legs(trades)).map(action).collect()
    }

    /// What each one's maker and taker are told.
    pub(crate) fn fills(trades: &[&Self]) -> Vec<[OrderFill; 2]> {
        let fills = |(trade, hashed): (&&Self, [HashedLeg; 2])| {
            let _ = trade.hashed.set(Box::new(hashed));
            [0, 1].map(|side| {
                let TradeLeg { trader, id, after, .. } = trade.legs[side];
                OrderFill { trader, id, leg: hashed[side].posted, after, time: trade.time }
            })
        };
        trades.iter().zip(hash_legs(trades)).map(fills).collect()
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

/// It hashes only those that have not been told, in vector lanes.
fn hash_legs(trades: &[&Trade]) -> Vec<[HashedLeg; 2]> {
    let known = Vec::from_iter(trades.iter().map(|trade| trade.hashed.get()));
    let untold = trades.iter().zip(&known).filter(|(_, known)| known.is_none());
    let wanted = untold
        .flat_map(|(trade, _)| &trade.legs)
        .flat_map(|leg| [leg.before.step, leg.after.step].map(|step| (&leg.signed.order, step)));
    let steps = StandingOrder::steps(&Vec::from_iter(wanted));
    let mut steps = steps.as_chunks().0.iter();
    let mut hash = |leg: &TradeLeg, time: Time| {
        let [spent, made] = steps.next().expect("each leg has its steps");
        let (order, notes) = (&leg.signed.order, [leg.before.note, leg.after.note]);
        let posted = order.posted_leg([spent, made], &leg.change, notes, time.millis());
        HashedLeg { head: spent.head, id: spent.id, posted }
    };
    let hashed = trades.iter().zip(known).map(|(trade, known)| match known {
        Some(hashed) => **hashed,
        None => trade.legs.each_ref().map(|leg| hash(leg, trade.time)),
    });
    hashed.collect()
}

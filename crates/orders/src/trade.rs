//! A fill of two rows. The table works out only its notes, and leaves the rest to other threads.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{OrderFill, OrderId, Progress, Time};
use veil_protocol::{
    Action, Balances, Change, Commitment, Fill, Nullifier, PostedAction, PublicKey, RunSecrets,
    SignedStandingOrder, StandingOrder, Step,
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

/// The steps that a leg spends and makes.
type LegSteps = [Step; 2];

impl Trade {
    /// Each one's whole action, for builders, and what that posts. They keep the fifth rules.
    pub fn actions(trades: &[&Self]) -> Vec<(Action, PostedAction)> {
        let legs = trades.iter().flat_map(|trade| &trade.legs);
        let firsts = Step::of_each(legs.map(|leg| leg.signed.order.head));
        let hashes = steps_of(trades).into_iter().zip(firsts.chunks(2));
        let action = |(trade, (steps, firsts)): (&&Self, ([LegSteps; 2], &[Step]))| {
            let legs = [0, 1].map(|side| {
                let TradeLeg { signed, balances, .. } = &trade.legs[side];
                signed.leg_on(steps[side][0].head, firsts[side].id, *balances, trade.time.millis())
            });
            let Change { give, get, fee, .. } = trade.legs[0].change;
            let posted = trade.fills_on(&steps).map(|fill| fill.leg);
            (Action::Swap { legs, first: Fill { give, get, fee } }, PostedAction::Swap(posted))
        };
        trades.iter().zip(hashes).map(action).collect()
    }

    /// What each one's maker and taker are told.
    pub(crate) fn fills(trades: &[&Self]) -> Vec<[OrderFill; 2]> {
        trades.iter().zip(steps_of(trades)).map(|(trade, steps)| trade.fills_on(&steps)).collect()
    }

    fn fills_on(&self, steps: &[LegSteps; 2]) -> [OrderFill; 2] {
        [0, 1].map(|side| {
            let TradeLeg { trader, id, change, before, after, ref signed, .. } = self.legs[side];
            let leg = signed.order.posted_leg(
                steps[side].each_ref(),
                &change,
                [before.note, after.note],
                self.time.millis(),
            );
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

fn steps_of(trades: &[&Trade]) -> Vec<[LegSteps; 2]> {
    let legs = trades.iter().flat_map(|trade| &trade.legs);
    let wanted = legs
        .flat_map(|leg| [leg.before.step, leg.after.step].map(|step| (&leg.signed.order, step)));
    StandingOrder::steps(&Vec::from_iter(wanted)).as_chunks().0.as_chunks().0.to_vec()
}

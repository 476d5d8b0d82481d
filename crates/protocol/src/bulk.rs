//! Checking many actions at once. Most of a fill's time is Poseidon2, so that is left until all are
//! filled, and then done for one leg in each vector lane.

use std::array::from_fn;

use crate::field::compress_lanes;
use crate::lanes::{Lanes, pack, unpack};
use crate::signature::all_signed;
use crate::{
    Action, Breach, CheckedAction, Commitment, Digest, Elements, FilledLeg, Leg, OrderDigest, Rules,
};
use p3_field::PackedValue;

/// An action whose legs are filled, all but their hashes.
pub(crate) struct Unhashed {
    action: Action,
    filled: Vec<FilledLeg>,
    until: Option<u64>,
}

struct LegHashes {
    input: Commitment,
    order: OrderDigest,
    successor: Commitment,
}

impl Action {
    /// Checks every rule that needs no state, but not the signatures. The results are good only
    /// once [`CheckedAction::are_signed`] holds for them, here or on a trusted node.
    pub fn execute_all(actions: Vec<Self>, rules: &Rules) -> Vec<Result<CheckedAction, Breach>> {
        Unhashed::finish_all(actions.into_iter().map(|it| Unhashed::new(it, rules, None)).collect())
    }
}

impl CheckedAction {
    /// Rule S2, for all of `actions` in one batch check.
    pub fn are_signed<'a>(actions: impl Iterator<Item = &'a Self>, rules: &Rules) -> bool {
        let signatures = actions.flat_map(|action| action.signatures(rules));
        all_signed(signatures.map(|(item, signature)| (item.key, item.message, signature)))
    }
}

impl Unhashed {
    pub fn new(action: Action, rules: &Rules, until: Option<u64>) -> Result<Self, Breach> {
        let filled =
            action.execute_with(rules.fee, |leg, fill| leg.fill_unhashed(rules.version, fill))?;
        Ok(Self { filled, action, until })
    }

    pub fn finish_all(all: Vec<Result<Self, Breach>>) -> Vec<Result<CheckedAction, Breach>> {
        let legs = all.iter().flatten().flat_map(|it| it.action.legs().iter().zip(&it.filled));
        let hashes = Vec::from_iter(Vec::from_iter(legs).chunks(Lanes::WIDTH).flat_map(hash));
        let mut hashes = hashes.into_iter();
        all.into_iter().map(|action| action?.finish(&mut hashes)).collect()
    }

    fn finish(self, hashes: impl Iterator<Item = LegHashes>) -> Result<CheckedAction, Breach> {
        let Self { action, mut filled, until } = self;
        let legs = action.legs().iter().zip(&mut filled).zip(hashes);
        let inputs = legs.map(|((leg, filled), LegHashes { input, order, successor })| {
            (filled.posted.order, filled.posted.commitment) = (order, successor);
            (!leg.terms().from_empty).then_some(input)
        });
        let inputs = inputs.collect();
        Ok(action.check_keys(&filled, inputs)?.lapsing(until))
    }
}

/// What [`Leg::input`] and [`Leg::fill`] compute, for as many legs as there are lanes.
fn hash(legs: &[(&Leg, &FilledLeg)]) -> Vec<LegHashes> {
    let orders = || legs.iter().map(|(leg, _)| &leg.signed.order);
    let nullifiers = pack(legs.iter().map(|(_, filled)| filled.nullifier.block()));
    let heads = orders().map(|order| [order.head.secret.block(), order.head.origin.block()]);
    let ids = fold(nullifiers, heads);
    let inputs = fold(ids, legs.iter().map(|(leg, _)| leg.balances.blocks()));
    let digests = fold(ids, orders().map(|order| order.blocks()));
    let next_ids = compress_lanes(&pack(orders().map(|order| order.next.0)), &nullifiers);
    let successors = fold(next_ids, legs.iter().map(|(_, filled)| filled.successor.blocks()));
    let of_lane = |lane| LegHashes {
        input: unpack(&inputs, lane),
        order: Elements(from_fn(|i| digests[i].as_slice()[lane])),
        successor: unpack(&successors, lane),
    };
    (0..legs.len()).map(of_lane).collect()
}

/// [`compress_chain`](crate::field::compress_chain) in every lane.
fn fold<const N: usize>(
    first: [Lanes; 8],
    blocks: impl Iterator<Item = [Digest; N]>,
) -> [Lanes; 8] {
    let blocks = Vec::from_iter(blocks);
    (0..N).fold(first, |state, n| compress_lanes(&state, &pack(blocks.iter().map(|it| it[n]))))
}

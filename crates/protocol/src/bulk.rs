//! Checking many actions at once. Most of a fill's time is Poseidon2, so that is left until all are
//! filled, and then done for one leg in each vector lane.

use std::cell::LazyCell;

use crate::field::compress_lanes;
use crate::lanes::{Lanes, compress_pairs, pack, put, unpack};
use crate::run::MaskSource;
use crate::schnorr;
use crate::signature::all_signed;
use crate::{
    Action, Breach, ChainId, CheckedAction, Commitment, Digest, FilledLeg, Leg, Nullifier, Order,
    OrderDigest, Pad, Rules, RunSecrets, SignedOrder, SignedStandingOrder, Standing, Withdrawal,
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
    /// The fill's own pad, if the order stands.
    pad: Option<Pad>,
}

impl Action {
    /// Checks every rule that needs no state, but not the signatures. The results are good only
    /// once [`CheckedAction::are_signed`] holds for them, here or on a trusted node.
    pub fn execute_all(actions: Vec<Self>, rules: &Rules) -> Vec<Result<CheckedAction, Breach>> {
        Unhashed::finish_all(actions.into_iter().map(|it| Unhashed::new(it, rules, None)).collect())
    }

    /// [`Self::execute_all`] for actions that clients sent, which may have no standing leg.
    pub fn execute_submitted(
        actions: Vec<Self>,
        rules: &Rules,
    ) -> Vec<Result<CheckedAction, Breach>> {
        let fill = |action: Self| {
            action.check_submittable()?;
            Unhashed::new(action, rules, None)
        };
        Unhashed::finish_all(actions.into_iter().map(fill).collect())
    }
}

impl CheckedAction {
    /// Rules S2 and V7, for all of `actions` at once.
    pub fn are_signed<'a>(actions: impl Iterator<Item = &'a Self>, rules: &Rules) -> bool {
        let actions = Vec::from_iter(actions);
        long_legs_are_signed(&actions, rules)
            && !short_legs_signed(&actions, &[], rules).contains(&false)
    }

    /// Refuses the actions that are not signed.
    pub(crate) fn confirm_all(
        checked: Vec<Result<Self, Breach>>,
        rules: &Rules,
    ) -> Vec<Result<Self, Breach>> {
        Self::confirm_beside(checked, &[], rules).0
    }

    /// Refuses the actions that are not signed, and says whether a Schnorr key signed each of
    /// `orders`. Both kinds share the lanes, which a few actions would not fill.
    pub fn confirm_beside(
        checked: Vec<Result<Self, Breach>>,
        orders: &[&SignedStandingOrder],
        rules: &Rules,
    ) -> (Vec<Result<Self, Breach>>, Vec<bool>) {
        let actions = Vec::from_iter(checked.iter().flatten());
        let all_long = long_legs_are_signed(&actions, rules);
        let orders = Vec::from_iter(orders.iter().map(|order| order.first()));
        let mut short = short_legs_signed(&actions, &orders, rules).into_iter();
        let mut confirm = |action: Self| {
            let is_signed =
                short.next() == Some(true) && (all_long || long_legs_are_signed(&[&action], rules));
            is_signed.then_some(action).ok_or(Breach::Unsigned)
        };
        let actions = checked.into_iter().map(|action| action.and_then(&mut confirm)).collect();
        (actions, short.collect())
    }
}

impl SignedOrder {
    /// [`Self::is_signed`] for each, at a fraction of the cost for Schnorr keys.
    pub fn each_is_signed(orders: &[&Self], chain: &ChainId) -> Vec<bool> {
        let short = orders.iter().filter(|it| it.signature.schnorr().is_some());
        let mut verdicts = schnorr_verdicts(short.map(|it| (*it, None)), chain).into_iter();
        let verdict = |it: &&Self| match it.signature.schnorr() {
            Some(_) => verdicts.next() == Some(true),
            None => it.is_signed(chain),
        };
        orders.iter().map(verdict).collect()
    }
}

fn long_legs_are_signed(actions: &[&CheckedAction], rules: &Rules) -> bool {
    let signatures = actions.iter().flat_map(|action| action.ed25519_signatures(rules));
    all_signed(signatures.map(|(item, signature)| (item.key, item.message, signature)))
}

/// For each action, whether all its short legs are signed, and then the same for each of `others`.
fn short_legs_signed(
    actions: &[&CheckedAction],
    others: &[SignedOrder],
    rules: &Rules,
) -> Vec<bool> {
    fn short(action: &CheckedAction) -> impl Iterator<Item = (&SignedOrder, Option<&Withdrawal>)> {
        let legs = action.action().legs().iter().zip(action.posted().legs());
        let legs = legs.filter(|(_, posted)| posted.is_short());
        legs.map(|(leg, _)| (&leg.signed, action.posted().withdrawal()))
    }
    let orders = actions.iter().flat_map(|action| short(action));
    let orders = orders.chain(others.iter().map(|order| (order, None)));
    let mut verdicts = schnorr_verdicts(orders, &rules.chain).into_iter();
    let refused = |action| short(action).filter(|_| verdicts.next() != Some(true)).count();
    let mut signed = Vec::from_iter(actions.iter().copied().map(refused).map(|count| count == 0));
    signed.extend(verdicts);
    signed
}

/// For each order, whether a Schnorr key signed it, for a swap or for its withdrawal.
fn schnorr_verdicts<'a>(
    orders: impl Iterator<Item = (&'a SignedOrder, Option<&'a Withdrawal>)>,
    chain: &ChainId,
) -> Vec<bool> {
    let (mut claims, standing) = (Vec::new(), LazyCell::new(|| Standing::rest_of_message(chain)));
    for part in Vec::from_iter(orders).chunks(Lanes::WIDTH) {
        let orders = || part.iter().map(|(signed, _)| &signed.order);
        let ids = match orders().all(|order| order.carried_id().is_some()) {
            true => Default::default(),
            // The id of a line's note does not depend on its nullifier, which would cost a hash.
            false => ids(orders().map(|order| (order, Nullifier::of_key(&order.head.key)))),
        };
        let digests = digests(orders(), &ids);
        claims.extend(part.iter().enumerate().map(|(lane, (signed, withdrawal))| {
            let rest = match signed.order.standing {
                Some(_) => *standing,
                None => signed.order.rest_of_message(chain, *withdrawal),
            };
            signed.claim([unpack(&digests, lane), rest])
        }));
    }
    let mut verdicts =
        schnorr::verdicts(&Vec::from_iter(claims.iter().flatten().copied())).into_iter();
    claims.iter().map(|claim| claim.is_some() && verdicts.next() == Some(true)).collect()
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
        // A refused action still takes all of its hashes, or the next would get them.
        let mut pins = Ok(());
        let inputs = legs.map(|((leg, filled), LegHashes { input, order, successor, pad })| {
            pins = pins.and(leg.signed.order.check_pin(|| input));
            if let Some(pad) = pad {
                filled.encrypt_under(&pad);
            }
            filled.posted.commitment = successor;
            if !filled.posted.is_short() {
                filled.posted.order = order;
            }
            (!leg.terms().from_empty).then_some(input)
        });
        let inputs = inputs.collect();
        pins?;
        Ok(action.check_keys(&filled, inputs)?.lapsing(until))
    }
}

/// What [`Leg::input`] and [`Leg::fill`] compute, for as many legs as there are lanes.
fn hash(legs: &[(&Leg, &FilledLeg)]) -> Vec<LegHashes> {
    let orders = || legs.iter().map(|(leg, _)| &leg.signed.order);
    let nullifiers = pack(legs.iter().map(|(_, filled)| filled.nullifier.block()));
    let ids = ids(legs.iter().map(|(leg, filled)| (&leg.signed.order, filled.nullifier)));
    let inputs = fold(ids, legs.iter().map(|(leg, _)| leg.balances.blocks()));
    let all_short = legs.iter().all(|(_, filled)| filled.posted.is_short());
    let digests = (!all_short).then(|| digests(orders(), &ids));
    let mut next_ids = compress_lanes(&pack(orders().map(|order| order.next.0)), &nullifiers);
    let standing =
        orders().enumerate().filter_map(|(lane, order)| Some((lane, order.next_step()?)));
    let (lanes, wanted): (Vec<_>, Vec<_>) = standing.unzip();
    let made = RunSecrets::steps(&wanted);
    lanes.iter().zip(&made).for_each(|(lane, made)| put(&mut next_ids, *lane, &made.id));
    let successors = fold(next_ids, legs.iter().map(|(_, filled)| filled.successor.blocks()));
    let masks = compress_pairs(lanes.iter().enumerate().map(|(n, &lane)| {
        wanted[n].0.mask_blocks(MaskSource {
            is_pinned: legs[lane].0.signed.order.pin.is_some(),
            successor_lock: made[n].lock,
            commitments: [&inputs, &successors].map(|all| unpack(all, lane)),
        })
    }));
    let mut pads = [None; Lanes::WIDTH];
    lanes.iter().zip(&masks).for_each(|(lane, mask)| pads[*lane] = Some(Pad::of_mask(mask)));
    let of_lane = |lane| LegHashes {
        input: unpack(&inputs, lane),
        order: digests.as_ref().map_or(OrderDigest::ZERO, |it| unpack(it, lane).start()),
        successor: unpack(&successors, lane),
        pad: pads[lane],
    };
    (0..legs.len()).map(of_lane).collect()
}

/// The whole digest of each order, given the `ids` of the notes that they spend.
fn digests<'a>(orders: impl Iterator<Item = &'a Order> + Clone, ids: &[Lanes; 8]) -> [Lanes; 8] {
    let signed_id =
        |(lane, order): (usize, &Order)| order.carried_id().unwrap_or_else(|| unpack(ids, lane));
    fold(pack(orders.clone().enumerate().map(signed_id)), orders.map(Order::blocks))
}

/// The id of each order's note, given its nullifier.
fn ids<'a>(orders: impl Iterator<Item = (&'a Order, Nullifier)>) -> [Lanes; 8] {
    let blocks = Vec::from_iter(orders.map(|(order, nullifier)| order.head.id_blocks(&nullifier)));
    let rest = blocks.iter().map(|[_, second, third]| [*second, *third]);
    fold(pack(blocks.iter().map(|[first, ..]| *first)), rest)
}

/// [`compress_chain`](crate::field::compress_chain) in every lane.
fn fold<const N: usize>(
    first: [Lanes; 8],
    blocks: impl Iterator<Item = [Digest; N]>,
) -> [Lanes; 8] {
    let blocks = Vec::from_iter(blocks);
    (0..N).fold(first, |state, n| compress_lanes(&state, &pack(blocks.iter().map(|it| it[n]))))
}

//! The rules of `docs/spec/standing-orders.md`, as admission applies them.

use std::collections::HashSet;

use veil_protocol::*;

use crate::fixture::*;
use crate::traders::*;

fn trader() -> Trader {
    Trader::new(1, KeyKind::Schnorr)
}

/// A trader whose order has filled twice, for 10 gold each time.
fn on_line() -> (Trader, SignedStandingOrder) {
    let mut trader = trader();
    let signed = trader.stand(0);
    for _ in 0..2 {
        trader.fill(trader.leg(&signed), 10);
    }
    (trader, signed)
}

fn breach_of(leg: Leg) -> Option<Breach> {
    refusal(swap(leg, 1), &fifth())
}

/// Why the first fill of the trader's order is refused, if it is signed after `bend`.
fn signed_breach(trader: &Trader, bend: impl FnOnce(&mut StandingOrder)) -> Option<Breach> {
    let mut order = trader.order(trader.selling(GOLD, 10), 9);
    bend(&mut order);
    let breach = breach_of(trader.leg(&trader.sign(order.clone())));
    assert_eq!(order.check().err(), breach, "an order is admitted if it can fill");
    breach
}

fn place(leg: &mut Leg) -> &mut LinePlace {
    let NoteOrigin::Line(place) = &mut leg.signed.order.head.origin else { panic!("it is plain") };
    place
}

fn other_trail() -> Trail {
    Trail(Elements([Element::new(1); 5]))
}

#[test]
fn o1_only_the_fifth_rules_take_a_standing_order_or_a_note_of_a_line() {
    let (owner, signed) = on_line();
    let leaving = owner.plain(owner.selling(GOLD, 1), Salt([2; 8]), None);
    for leg in [trader().leg(&signed), owner.leg(&signed), leaving] {
        for version in RulesVersion::ALL {
            let expected = (version < RulesVersion::Fifth).then_some(Breach::LineTooNew);
            assert_eq!(refusal(swap(leg.clone(), 1), &Rules { version, ..rules() }), expected);
        }
    }
}

#[test]
fn o1_a_note_of_a_line_posts_its_steps_name_and_only_its_first_key_signs() {
    let (owner, signed) = on_line();
    let line = signed.order.secrets().line;
    let checked = swap(owner.leg(&signed), 1).check(&fifth()).unwrap();
    assert_eq!(checked.posted().legs()[0].key, line.posted_key(2));
    let keys = (1..4).map(|step| line.posted_key(step)).chain([owner.head().key]);
    assert_eq!(keys.collect::<HashSet<_>>().len(), 4);

    let mut thief = Trader::new(2, KeyKind::Schnorr);
    thief.held.note = owner.held.note;
    let stolen = thief.plain(thief.selling(GOLD, 1), Salt([2; 8]), None);
    assert_eq!(breach_of(stolen), Some(Breach::Unsigned));
    // Under the thief's own key, it is another note.
    thief.held.note.head.key = thief.held.keys.key();
    assert_ne!(thief.held.note.commitment(), owner.held.note.commitment());
}

#[test]
fn o1_no_long_leg_spends_a_line_and_no_note_of_one_has_step_zero() {
    let (owner, signed) = on_line();
    let mut long = Trader::new(2, KeyKind::Ed25519);
    long.held.note.head.origin = owner.head().origin;
    let mut legs = vec![long.plain(long.selling(GOLD, 1), Salt([2; 8]), None)];
    for step in [0, STEP_LIMIT] {
        legs.push(owner.leg(&signed));
        place(legs.last_mut().unwrap()).step = step;
    }
    for leg in legs {
        assert!(Leg::decode(&leg.encode()).is_err());
        assert_eq!(breach_of(leg), Some(Breach::NoLine));
    }
}

#[test]
fn o1_no_origin_of_a_plain_note_ends_in_the_mark_of_a_line() {
    assert_eq!(on_line().0.head().origin_block().words()[7], LINE_MARK);
    assert!(Nullifier::MAX.limbs().iter().all(|limb| *limb < LINE_MARK));
}

#[test]
fn o2_a_standing_order_neither_withdraws_nor_has_a_long_leg() {
    let (owner, signed) = on_line();
    let withdrawal = Withdrawal { asset: GOLD, amount: 1, payee: PublicKey([4; 32]) };
    let action = Action::Withdrawal { leg: owner.leg(&signed), withdrawal };
    assert_eq!(refusal(action, &fifth()), Some(Breach::StandingWithdrawal));
    assert_eq!(signed_breach(&Trader::new(1, KeyKind::Ed25519), |_| {}), Some(Breach::NoLine));
}

#[test]
fn o2_neither_a_standing_order_nor_a_note_of_a_line_is_from_empty() {
    assert_eq!(
        signed_breach(&trader(), |order| order.terms.from_empty = true),
        Some(Breach::NoLine)
    );
    // Such a leg shows no note in the tree, so it could use up any step's nullifier.
    let (mut owner, _) = on_line();
    let terms = Terms { from_empty: true, ..owner.selling(GOLD, 0) };
    owner.held.note.balances = Balances::EMPTY;
    assert_eq!(breach_of(owner.plain(terms, Salt([2; 8]), None)), Some(Breach::NoLine));
}

#[test]
fn o3_an_order_fills_up_to_its_last_step_which_is_below_the_limit() {
    let mut owner = trader();
    let signed = owner.sign(StandingOrder { last_step: 3, ..owner.stand(0).order });
    for _ in 0..3 {
        owner.fill(owner.leg(&signed), 1);
    }
    assert_eq!(breach_of(owner.leg(&signed)), Some(Breach::PastLastStep));
    for (last_step, breach) in [
        (3, Some(Breach::PastLastStep)),
        (4, None),
        (STEP_LIMIT - 1, None),
        (STEP_LIMIT, Some(Breach::PastLastStep)),
    ] {
        assert_eq!(signed_breach(&owner, |order| order.last_step = last_step), breach);
    }
}

#[test]
fn o3_an_order_keeps_its_notes_trail_and_has_a_price() {
    let (owner, _) = on_line();
    assert_eq!(
        signed_breach(&owner, |order| order.trail = other_trail()),
        Some(Breach::WrongTrail)
    );
    assert_eq!(signed_breach(&trader(), |order| order.trail = other_trail()), None);
    assert_eq!(signed_breach(&owner, |order| order.terms.price.get = 0), Some(Breach::Unpriced));
    assert_eq!(signed_breach(&owner, |order| order.terms.price.give = 0), Some(Breach::Unpriced));
}

#[test]
fn o4_one_signature_fills_up_to_its_size_and_each_fill_spends_the_last_ones_note() {
    let (signed, mut note) = (trader().stand(0), trader().held.note);
    for step in 0..100 {
        let leg = signed.leg(step, note.balances, step.into());
        let checked = swap(leg, 1).check(&fifth()).unwrap();
        assert!(checked.spends()[0].input == Some(note.commitment()));
        let balances = Balances::of(
            1 << 20,
            &[(GOLD, 9999 - u64::from(step)), (SILVER, 10_002 + 2 * u64::from(step))],
        );
        note = Note { head: signed.order.step(step + 1).head, balances: balances.unwrap() };
        assert_eq!(checked.posted().legs()[0].commitment, note.commitment());
    }
    assert_eq!(breach_of(signed.leg(100, note.balances, 0)), Some(Breach::Overfilled));
}

#[test]
fn o5_each_bit_of_a_fills_pad_has_its_own_bit_of_the_mask() {
    let mut seen = [0; 7];
    for (element, bit) in (0..8).flat_map(|element| (0..31).map(move |bit| (element, bit))) {
        let mut mask = Digest::ZERO;
        mask.0[element] = Element::new(1 << bit);
        let words = Pad::of_mask(&mask).0.words();
        let uniform = if element == 7 { 14 } else { CIPHERTEXT_BITS[element].min(24) };
        assert_eq!(words.iter().map(|word| word.count_ones()).sum::<u32>(), (bit < uniform).into());
        for (seen, word) in seen.iter_mut().zip(words) {
            assert_eq!(*seen & word, 0);
            *seen |= word;
        }
    }
    assert_eq!(seen, CIPHERTEXT_BITS.map(|bits| (1 << bits) - 1));
}

#[test]
fn o5_o9_equal_fills_at_one_time_post_nothing_alike() {
    let (mut owner, signed) = on_line();
    let (mut salts, mut ciphertexts) = (HashSet::new(), HashSet::new());
    for _ in 0..50 {
        let leg = owner.leg(&signed);
        let posted = swap(leg.clone(), 1).check(&fifth()).unwrap().posted().legs()[0];
        assert!(salts.insert(posted.salt) && ciphertexts.insert(posted.ciphertext));
        assert!(owner.fill(leg, 1).spent_by == SpentBy::LaterFill { clock_ms: 1234 });
    }
}

#[test]
fn o6_the_signature_covers_every_part_of_the_order_in_first_and_later_fills() {
    let bends: [fn(&mut StandingOrder); 9] = [
        |order| order.head.secret.0.0[0] += Element::new(1),
        |order| order.head.origin = NoteOrigin::Plain(Nullifier([8; 28])),
        |order| order.terms.floor -= 1,
        |order| order.trail = other_trail(),
        |order| order.run.0.0[1] += Element::new(1),
        |order| order.last_step -= 1,
        |order| order.pad.0.0[6] += Element::new(1),
        |order| order.salt.0[7] ^= 0x80,
        |order| order.ticket.0.0[4] += Element::new(1),
    ];
    let (honest, balances, chain) = (trader().stand(0), trader().held.note.balances, rules().chain);
    let mut orders = vec![honest.clone()];
    for bend in bends {
        let mut signed = honest.clone();
        bend(&mut signed.order);
        for step in [0, 1, 77] {
            assert_eq!(breach_of(signed.leg(step, balances, 0)), Some(Breach::Unsigned));
        }
        assert!(!signed.is_signed(&chain));
        orders.extend([signed, honest.clone()]);
    }
    let verdicts = SignedStandingOrder::each_is_signed(&Vec::from_iter(&orders), &chain);
    assert_eq!(verdicts, Vec::from_iter((0..orders.len()).map(|n| n % 2 == 0)));
    assert!(honest.is_signed(&chain) && !honest.is_signed(&ChainId([2; 32])));
}

#[test]
fn o6_a_first_fill_is_bound_to_its_note_and_its_salt_and_a_later_one_to_neither() {
    let (owner, signed) = on_line();
    let salted = |mut leg: Leg| {
        leg.signed.order.salt.0[0] ^= 1;
        breach_of(leg)
    };
    assert_eq!(salted(trader().leg(&signed)), Some(Breach::Unsigned));
    assert_eq!(salted(owner.leg(&owner.stand(1))), Some(Breach::Unsigned));
    assert_eq!(salted(owner.leg(&signed)), None);

    // A deposit with a copy of the first note's lock.
    let mut twin = trader();
    twin.held.note.head.origin = NoteOrigin::Plain(Nullifier([8; 28]));
    assert_eq!(breach_of(twin.leg(&signed)), Some(Breach::Unsigned));
}

#[test]
fn o6_a_replacements_first_fill_ends_the_old_order_and_a_fill_of_the_old_one_ends_the_replacement()
{
    let (owner, old) = on_line();
    let new = owner.stand(1);
    for (winner, loser) in [(&new, &old), (&old, &new)] {
        let mut owner = owner.clone();
        owner.fill(owner.leg(winner), 1);
        assert_eq!(breach_of(owner.leg(winner)), None);
        assert_eq!(breach_of(owner.leg(loser)), Some(Breach::Unsigned));
    }
}

#[test]
fn o6_no_signature_serves_both_a_standing_order_and_one_that_fills_once() {
    let owner = trader();
    let mut once = owner.leg(&owner.stand(0));
    let standing = once.signed.order.standing.take();
    assert_eq!(breach_of(once.clone()), Some(Breach::Unsigned));

    once.signed = owner.held.keys.sign(&rules().chain, once.signed.order, None);
    assert_eq!(breach_of(once.clone()), None);
    once.signed.order.standing = standing;
    assert_eq!(breach_of(once), Some(Breach::Unsigned));
}

#[test]
fn o6_a_standing_order_names_no_counterparty() {
    let owner = trader();
    let mut signed = owner.stand(0);
    signed.order.terms.counterparty = Some(Nullifier([9; 28]));
    assert_eq!(breach_of(owner.leg(&signed)), None);
    assert_eq!(signed.order.check(), Err(Breach::WrongCounterparty));
}

#[test]
fn o7_a_plain_order_leaves_a_line_by_a_swap_or_a_withdrawal() {
    let (mut owner, signed) = on_line();
    let withdrawal = Withdrawal { asset: GOLD, amount: 5, payee: PublicKey([4; 32]) };
    let price = Price { give: 0, get: 0 };
    let terms = Terms { price, least_get: 0, max_fee: rules().fee, ..owner.selling(GOLD, 5) };
    let leg = owner.plain(terms, Salt([2; 8]), Some(&withdrawal));
    assert_eq!(refusal(Action::Withdrawal { leg, withdrawal }, &fifth()), None);

    let spent = owner.held.nullifier();
    let leg = owner.plain(owner.selling(GOLD, 5), Salt([2; 8]), None);
    assert!(owner.fill(leg, 5).spent_by == SpentBy::PlainOrder);
    assert_eq!(owner.head().plain_origin(), Some(spent));
    assert_eq!(breach_of(owner.leg(&signed)), Some(Breach::Unsigned));
}

#[test]
fn o8_a_first_fill_gives_back_its_tag_to_its_owner_alone() {
    let (mut owner, stranger) = (trader(), Trader::new(2, KeyKind::Schnorr));
    for variant in [0, 1, 255] {
        let (signed, key) = (owner.stand(variant), owner.head().posted_key());
        assert!(stranger.seed.order_tag(&rules().chain, &key, &signed.order.salt) != TAG);
        assert!(owner.fill(owner.leg(&signed), 1).spent_by == SpentBy::FirstFill(TAG));
    }
}

#[test]
fn o8_orders_with_one_salt_share_a_run_only_if_they_share_a_direction() {
    let mut owner = trader();
    let [selling, more, buying] = [(GOLD, 10), (GOLD, 20), (SILVER, 10)]
        .map(|(asset, size)| owner.sign(owner.order(owner.selling(asset, size), 0)));
    assert_eq!([more.order.salt, buying.order.salt], [selling.order.salt; 2]);
    owner.fill(owner.leg(&selling), 10);
    assert_eq!(breach_of(owner.leg(&buying)), Some(Breach::Unsigned));
    // The lower floor bounds the two together.
    owner.fill(owner.leg(&more), 10);
    for signed in [selling, more] {
        assert_eq!(breach_of(owner.leg(&signed)), Some(Breach::Overfilled));
    }
}

#[test]
fn o10_a_leg_is_followed_only_from_its_own_note_and_seed() {
    let (owner, signed) = on_line();
    let (stranger, chain) = (Trader::new(2, KeyKind::Schnorr), rules().chain);
    let first = owner.leg(&owner.stand(1));
    for leg in [owner.leg(&signed), first.clone()] {
        let mut posted = swap(leg, 1).check(&fifth()).unwrap().posted().legs()[0];
        assert!(owner.seed.follow(&chain, &trader().held, &posted).is_none());
        posted.commitment.0[0] += Element::new(1);
        assert!(owner.seed.follow(&chain, &owner.held, &posted).is_none());
    }
    let posted = swap(first, 1).check(&fifth()).unwrap().posted().legs()[0];
    assert!(stranger.seed.follow(&chain, &owner.held, &posted).is_none());
}

#[test]
fn o11_nobody_submits_a_standing_leg_open_or_sealed() {
    let (owner, signed) = on_line();
    let key = UnsealingKey::from_bytes(&[3; 32]);
    let leaving = owner.plain(owner.selling(GOLD, 1), Salt([2; 8]), None);
    for (leg, breach) in [
        (trader().leg(&signed), Some(Breach::StandingSubmitted)),
        (owner.leg(&signed), Some(Breach::StandingSubmitted)),
        (leaving, None),
    ] {
        let Action::Swap { legs: [own, taker], first } = swap(leg, 1) else { unreachable!() };
        let mirrored = Fill { give: first.get, get: first.give, fee: rules().fee };
        let sealed = key.public().seal(&own).unwrap();
        let as_second = Action::Swap { legs: [taker.clone(), own.clone()], first: mirrored };
        let submissions = vec![
            Action::Swap { legs: [own.into(), taker.clone().into()], first },
            Action::Swap { legs: [sealed.into(), taker.into()], first },
            as_second.clone().into(),
        ];
        let results = [
            key.check_all(submissions, &fifth()),
            Action::execute_submitted(vec![as_second], &fifth()),
        ];
        assert_eq!(Vec::from_iter(results.concat().into_iter().map(Result::err)), [breach; 4]);
    }
}

#[test]
fn vector_lanes_give_the_steps_and_the_posted_legs_that_scalar_code_does() {
    let (owner, first) = on_line();
    let orders = [first, owner.stand(1)];
    let wanted = Vec::from_iter((2..40).map(|step| (&orders[step as usize / 3 % 2].order, step)));
    let wanted = [vec![(&orders[0].order, 0), (&orders[1].order, 2)], wanted].concat();
    let steps = StandingOrder::steps(&wanted);
    assert!(steps == Vec::from_iter(wanted.iter().map(|(order, step)| order.step(*step))));
    let line = orders[0].order.secrets().line;
    assert!(line.nullifiers(2..40).iter().eq(steps[2..].iter().map(|step| &step.nullifier)));

    let balances = owner.held.note.balances;
    let (mut actions, mut expected) = (Vec::new(), Vec::new());
    for ((order, step), spent) in wanted.into_iter().zip(steps) {
        let signed = orders.iter().find(|signed| signed.order == *order).unwrap();
        let fill = Fill { give: 3, get: 6, fee: Fee::ZERO };
        let (change, after) = order.terms.fill(&balances, fill).unwrap();
        let made = order.step(step + 1);
        let commitments = Step::commitments(&[(spent.id, balances), (made.id, after)]);
        expected.push((
            commitments[0],
            order.posted_leg([&spent, &made], &change, [commitments[0], commitments[1]], 99),
        ));
        actions.push(swap(signed.leg(step, balances, 99), 3));
    }
    let checked = Action::check_all(actions.clone(), &fifth());
    for ((action, checked), (input, posted)) in actions.into_iter().zip(checked).zip(expected) {
        assert_eq!(action.check(&fifth()), checked);
        let checked = checked.unwrap();
        assert_eq!((checked.spends()[0].input, checked.posted().legs()[0]), (Some(input), posted));
    }
}

#[test]
fn e1_standing_legs_and_orders_have_one_encoding() {
    let (owner, signed) = on_line();
    let leaving = owner.plain(owner.selling(GOLD, 1), Salt([2; 8]), None);
    for leg in [trader().leg(&signed), owner.leg(&signed), leaving] {
        let bytes = leg.encode();
        assert_eq!(Leg::decode(&bytes), Ok(leg));
        for (at, value) in (0..bytes.len()).flat_map(|at| [(at, 0), (at, 0x7f), (at, 0xff)]) {
            let mut bent = bytes.clone();
            bent[at] = value;
            assert!(Leg::decode(&bent).ok().is_none_or(|leg| leg.encode() == bent));
        }
    }
    let signed = owner.stand(1);
    assert_eq!(borsh::from_slice(&borsh::to_vec(&signed).unwrap()).ok(), Some(signed));
}

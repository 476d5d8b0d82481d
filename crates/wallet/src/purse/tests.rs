use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{Envelope, Leg, Refusal, RulesVersion};

use veil_protocol::Asset;

use super::*;
use crate::planner::Shortfall;
use crate::testing::{EXPIRY, Operator, seed, swap};

fn holdings(purse: &Purse) -> Vec<(u16, u128)> {
    purse.totals().into_iter().map(|(asset, units)| (asset.0, units)).collect()
}

fn keys(purse: &Purse) -> BTreeSet<PublicKey> {
    purse.notes().iter().map(OwnedNote::key).collect()
}

fn withdrawal(asset: u16, amount: u64) -> Withdrawal {
    Withdrawal { asset: Asset(asset), amount, payee: seed(0).account_key().public() }
}

#[test]
fn a_swap_moves_exact_amounts_and_half_the_fee_each() {
    let mut operator = Operator::new();
    let mut maker = operator.purse(1, 100, &[(1, u64::MAX)]);
    let mut taker = operator.purse(2, 12, &[(2, 5)]);
    operator.trade(&mut maker, &mut taker, swap((1, u64::MAX), (2, 1)));

    assert_eq!(holdings(&maker), [(0, 88), (2, 1)]);
    assert_eq!(holdings(&taker), [(1, u64::MAX.into()), (2, 4)]);
    assert_eq!((maker.unanswered(), taker.unanswered()), (0, 0));
}

#[test]
fn a_trader_without_fee_tokens_can_buy_some_and_nothing_else() {
    let mut operator = Operator::new();
    let mut maker = operator.purse(1, 1000, &[]);
    let mut taker = operator.purse(2, 0, &[(2, 5)]);
    let short = taker.offer(&operator.rollup, swap((2, 1), (3, 1)), EXPIRY).unwrap_err();
    assert_eq!(short, PurseError::Short(Shortfall::Fees));

    operator.trade(&mut maker, &mut taker, swap((0, 500), (2, 1)));
    assert_eq!(holdings(&taker), [(0, 488), (2, 4)]);
}

#[test]
fn every_leg_is_pinned_to_its_note_under_the_sixth_rules() {
    let mut operator = Operator::new();
    operator.upgrade_to(RulesVersion::Sixth);
    let rollup = operator.rollup.clone();
    let assert_pinned = |leg: &Leg| {
        assert_eq!(leg.signed.order.pin, Some(leg.note().commitment()));
    };

    let mut maker = operator.purse(1, 100, &[(1, 50)]);
    let (_, offer) = maker.offer(&rollup, swap((1, 10), (2, 20)), EXPIRY).unwrap().then;
    let drafted = maker.draft_offer(&rollup, swap((1, 10), (2, 20)), EXPIRY).unwrap();
    assert_pinned(&drafted.then.1.leg.sign(rollup.chain()));

    let funds = Slot { asset: Asset(2), amount: 60 };
    let invoice = crate::Invoice::sign(&seed(1), &rollup, 0, funds, EXPIRY, None).unwrap();
    let mut purse = operator.purse(2, 1000, &[(2, 50)]);
    purse.add(operator.deposit(&seed(2), 1000, &[(2, 50)]));
    let mut actions = purse.pay(&rollup, &invoice, EXPIRY).unwrap().into_actions();
    assert!(actions.len() > 1, "the payment needs a move");
    actions.extend(purse.accept(&rollup, &offer, EXPIRY).unwrap().into_actions());
    actions.extend(purse.withdraw(&rollup, withdrawal(2, 5), EXPIRY).unwrap().into_actions());
    for envelope in actions.iter().flat_map(|action| action.submission.legs()) {
        if let Envelope::Open(leg) = envelope {
            assert_pinned(leg);
        }
    }
    operator.settle(&mut purse, actions);
}

#[test]
fn the_operator_cannot_change_any_amount_or_fee() {
    let mut operator = Operator::new();
    let mut maker = operator.purse(1, 100, &[(1, 50)]);
    let mut taker = operator.purse(2, 100, &[(2, 50)]);
    let (_, offer) = maker.offer(&operator.rollup, swap((1, 10), (2, 20)), EXPIRY).unwrap().then;
    let accepted = taker.accept(&operator.rollup, &offer, EXPIRY).unwrap().then;
    let Action::Swap { legs, .. } = accepted.submission else { panic!("not a swap") };

    for (give, get, fee) in [
        (19, 10, 12),
        (21, 10, 12),
        (20, 9, 12),
        (20, 11, 12),
        (10, 5, 12),
        (20, 10, 11),
        (20, 10, 13),
    ] {
        let first = Fill { give, get, fee: Fee::new(fee).unwrap() };
        let refusal = operator.submit(&Action::Swap { legs: legs.clone(), first }).unwrap_err();
        assert!(matches!(refusal, Refusal::Invalid(_)), "{give} {get} {fee}");
    }
}

#[test]
fn a_taker_that_pays_more_than_its_share_strands_no_note_of_the_maker() {
    let mut operator = Operator::new();
    let rollup = operator.rollup.clone();
    let mut maker = operator.purse(1, 1000, &[(1, 50)]);
    let mut taker = operator.purse(2, 100, &[(2, 50)]);
    let (ticket, offer) = maker.offer(&rollup, swap((1, 10), (2, 20)), EXPIRY).unwrap().then;
    let later = maker.withdraw(&rollup, withdrawal(2, 20), EXPIRY).unwrap().then;

    let generous = swap_leg(offer.swap.mirrored(), Fee::new(13).unwrap(), EXPIRY).unwrap();
    let (taken, draft, fill) = taker.spend_one(&rollup, generous, EXPIRY).unwrap().then;
    let swap = Acceptance { ticket: taken, draft, fill }.sign(&rollup, offer).submission;
    let (posted, receipt) = (operator.posted(&swap).unwrap(), operator.submit(&swap).unwrap());

    assert_eq!(maker.confirm(ticket, &receipt), Err(BadAnswer::OtherFill));
    assert_eq!(maker.correct(&rollup, ticket, &receipt, &posted), Ok(vec![later.ticket]));
    assert_eq!(holdings(&maker), [(0, 1000 - 11), (1, 40), (2, 20)]);
    let again = maker.withdraw(&rollup, withdrawal(2, 20), EXPIRY).unwrap().into_actions();
    operator.settle(&mut maker, again);
    assert_eq!(maker.unanswered(), 0);
}

#[test]
fn an_offer_whose_public_terms_lie_costs_the_taker_nothing() {
    let mut operator = Operator::new();
    let mut maker = operator.purse(1, 100, &[(1, 50)]);
    let mut taker = operator.purse(2, 100, &[(2, 50)]);
    let (_, mut offer) = maker.offer(&operator.rollup, swap((1, 1), (2, 20)), EXPIRY).unwrap().then;
    offer.swap.give.amount = 40;
    let accepted = taker.accept(&operator.rollup, &offer, EXPIRY).unwrap().then;
    assert!(matches!(operator.submit(&accepted.submission), Err(Refusal::Invalid(_))));
}

#[test]
fn both_legs_of_a_move_name_each_other() {
    let mut operator = Operator::new();
    let mut purse = operator.purse(1, 100, &[(1, 50)]);
    let need = Need { give: Some((Asset(1), 20)), get: Some((Asset(2), 1)), fee: 12 };
    let Prepared { moves, then: key } =
        purse.isolate(&operator.rollup, need, Some(Mark::Offer), &[], EXPIRY).unwrap();

    let [split] = &moves[..] else { panic!("one split is enough") };
    for (leg, other) in split.submission.legs().iter().zip(split.spends.iter().rev()) {
        let Envelope::Open(leg) = leg else { panic!("own legs need no seal") };
        assert_eq!(leg.terms().counterparty, Some(*other));
    }
    operator.settle(&mut purse, moves);
    let note = purse.notes().iter().find(|note| note.key() == key).unwrap();
    assert_eq!(Some(note.balances), Balances::of(12, &[(Asset(1), 20)]));
    assert!(
        purse
            .isolate(&operator.rollup, need, Some(Mark::Offer), &[], EXPIRY)
            .unwrap()
            .moves
            .is_empty()
    );

    let cancel =
        purse.hard_cancel_all(&operator.rollup, &[Nullifier::of_key(&key)], EXPIRY).unwrap();
    operator.settle(&mut purse, cancel);
    assert_eq!(holdings(&purse), [(0, 100 - 2 * 24), (1, 50)]);
}

#[test]
fn a_refusal_undoes_its_descendants_and_nothing_else() {
    let mut operator = Operator::new();
    let mut purse = operator.purse(1, 100_000, &[(1, 5000)]);
    purse.add(operator.deposit(&seed(1), 1000, &[(2, 50)]));
    let rollup = operator.rollup.clone();
    let withdraw = |purse: &mut Purse, asset| {
        purse.withdraw(&rollup, withdrawal(asset, 1), EXPIRY).unwrap().then
    };
    let kept = withdraw(&mut purse, 1);
    let refused = withdraw(&mut purse, 1);
    let unrelated = withdraw(&mut purse, 2);
    let heirs: Vec<_> = (0..2000).map(|_| withdraw(&mut purse, 1).ticket).collect();

    assert_eq!(purse.refuse(refused.ticket).unwrap(), [&[refused.ticket], &heirs[..]].concat());
    assert_eq!(purse.refuse(heirs[7]).unwrap(), []);
    operator.settle(&mut purse, vec![unrelated, kept]);
    assert_eq!(holdings(&purse), [(0, 101_000 - 2 * 24), (1, 4999), (2, 49)]);
    assert!(purse.notes().iter().all(|note| operator.is_spendable(note)));
}

#[test]
fn wrong_and_contradictory_answers_change_nothing() {
    let mut operator = Operator::new();
    let mut purse = operator.purse(1, 1000, &[(1, 50)]);
    let [first, second] =
        [1, 2].map(|n| purse.withdraw(&operator.rollup, withdrawal(1, n), EXPIRY).unwrap().then);
    let third = purse.withdraw(&operator.rollup, withdrawal(1, 3), EXPIRY).unwrap().then;
    let receipts = [&first, &second].map(|action| operator.submit(&action.submission).unwrap());

    let mut forged = (*receipts[0]).clone();
    forged.promise.deadline += 1;
    assert_eq!(operator.rollup.verify(forged).unwrap_err(), BadAnswer::Unsigned);
    assert_eq!(purse.confirm(first.ticket, &receipts[1]), Err(BadAnswer::WrongAction));
    purse.confirm(second.ticket, &receipts[1]).unwrap();
    assert_eq!(purse.refuse(first.ticket), Err(BadAnswer::Contradiction));
    assert_eq!(purse.refuse(third.ticket).unwrap(), [third.ticket]);
    assert_eq!(holdings(&purse), [(0, 1000 - 2 * 24), (1, 47)]);
}

#[test]
fn a_shortfall_found_after_some_moves_leaves_the_purse_as_it_was() {
    let mut operator = Operator::new();
    let mut purse = operator.purse(1, 60, &[(1, 10)]);
    (0..3).for_each(|_| purse.add(operator.deposit(&seed(1), 0, &[(1, 10)])));
    let before = keys(&purse);

    let short = purse.withdraw(&operator.rollup, withdrawal(1, 40), EXPIRY).unwrap_err();
    assert_eq!(short, PurseError::Short(Shortfall::Fees));
    assert_eq!((keys(&purse), purse.unanswered()), (before, 0));
}

#[test]
fn random_trades_and_refusals_match_a_plain_model() {
    let (mut random, mut operator) = (StdRng::seed_from_u64(7), Operator::new());
    let rollup = operator.rollup.clone();
    let mut purses = [1, 2].map(|owner| operator.purse(owner, 1_000_000, &[]));
    let mut model = [[0u128; 21]; 2];
    for asset in 1..=20 {
        let owner = usize::from(asset % 2);
        let note = operator.deposit(purses[owner].seed(), 0, &[(asset, 100)]);
        purses[owner].add(note);
        model[owner][usize::from(asset)] = 100;
    }
    let mut traded = 0;
    for _ in 0..1500 {
        let [give, get] =
            [(); 2].map(|()| (random.random_range(1..=20), random.random_range(1..60)));
        let [maker, taker] = &mut purses;
        let Ok(offered) = maker.offer(&rollup, swap(give, get), EXPIRY) else { continue };
        operator.settle(maker, offered.moves);
        let ((ticket, offer), before) = (offered.then, keys(taker));
        match taker.accept(&rollup, &offer, EXPIRY).map(Prepared::into_actions) {
            Ok(actions) if random.random_bool(0.8) => {
                maker.confirm(ticket, &operator.settle(taker, actions).unwrap()).unwrap();
                for (from, (asset, amount)) in [give, get].into_iter().enumerate() {
                    model[from][usize::from(asset)] -= u128::from(amount);
                    model[1 - from][usize::from(asset)] += u128::from(amount);
                }
                traded += 1;
            }
            unsent => {
                for action in unsent.into_iter().flatten() {
                    taker.take_back(action.ticket).unwrap();
                }
                maker.take_back(ticket).unwrap();
                assert_eq!(keys(taker), before);
            }
        }
    }
    assert!(traded > 100, "{traded}");
    for (purse, model) in purses.iter().zip(model) {
        let expected: Vec<_> = (0..).zip(model).filter(|held| held.1 > 0).collect();
        assert_eq!(holdings(purse)[1..], expected);
        assert!(purse.notes().iter().all(|note| operator.is_spendable(note)));
    }
}

#[test]
fn refusals_tell_a_taker_nothing_about_the_makers_balances() {
    let refusals = |fee_tokens, giving, getting| {
        let mut operator = Operator::new();
        let mut maker = operator.purse(1, fee_tokens, &[(1, giving), (2, getting)]);
        let mut taker = operator.purse(2, 1_000, &[(2, u64::MAX)]);
        let (_, offer) = maker.offer(&operator.rollup, swap((1, 5), (2, 7)), EXPIRY).unwrap().then;
        let accepted = taker.accept(&operator.rollup, &offer, EXPIRY).unwrap().then;
        let Action::Swap { legs: [own, sealed], .. } = accepted.submission else { unreachable!() };
        // Each fill is outside the offer, and asks whether one of the maker's slots is above a mark.
        let probes = [(500, 0, 0), (0, u64::MAX - 500, 0), (0, 0, 500)];
        probes.map(|(give, get, fee)| {
            let first = Fill { give, get, fee: Fee::new(fee).unwrap() };
            let legs = [sealed.clone(), own.clone()];
            operator.submit(&Action::Swap { legs, first }).map(drop).unwrap_err()
        })
    };
    assert_eq!(refusals(100, 100, 100), refusals(1_000, 1_000, 1_000));
}

#[test]
fn an_offers_time_is_in_what_its_maker_signs_and_other_legs_have_none() {
    let mut operator = Operator::new();
    let mut maker = operator.purse(1, 100, &[(1, 500)]);
    for lapse in [None, veil_protocol::Lapse::new(1060, 1000)] {
        let drafted =
            maker.draft_lapsing_offer(&operator.rollup, swap((1, 5), (2, 7)), EXPIRY, lapse);
        let signed = drafted.unwrap().then.1.leg.sign(operator.rollup.chain()).signed;
        assert!(signed.is_signed(operator.rollup.chain()) && signed.order.lapse() == lapse);
    }
}

#[test]
fn funds_are_not_free_again_on_a_gateways_word_that_their_payment_was_refused() {
    let mut operator = Operator::new();
    let mut purse = operator.purse(1, 100, &[(1, 50)]);
    purse.add(operator.deposit(&seed(1), 100, &[(1, 50)]));
    let rollup = operator.rollup.clone();
    let pay = |purse: &mut Purse| purse.withdraw(&rollup, withdrawal(1, 25), EXPIRY);
    let payment = pay(&mut purse).unwrap().then;
    purse.refuse(payment.ticket).unwrap();
    assert_eq!(pay(&mut purse).unwrap_err(), PurseError::InDoubt);

    // Nor does it help that the move is signed, or refused in its turn.
    let moves = purse.void_refused(&rollup, EXPIRY).unwrap();
    assert_eq!(pay(&mut purse).unwrap_err(), PurseError::InDoubt);
    purse.refuse(moves[0].ticket).unwrap();
    assert_eq!(pay(&mut purse).unwrap_err(), PurseError::InDoubt);

    let moves = purse.void_refused(&rollup, EXPIRY).unwrap();
    operator.settle(&mut purse, moves);
    assert!(operator.submit(&payment.submission).is_err());
    let again = pay(&mut purse).unwrap().into_actions();
    operator.settle(&mut purse, again);
    assert_eq!(holdings(&purse), [(0, 200 - 2 * 24), (1, 75)]);
}

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{
    Action, Asset, Fee, Fill, KeyKind, Leg, Price, QueuedExit, Salt, SlotIndex, Terms,
};

use super::*;
use crate::note::are_both_own;
use crate::planner::Need;
use crate::testing::{EXPIRY, Operator, seed, swap};
use crate::{Purse, totals};

/// Scans everything, through a checkpoint in bytes after every batch.
pub(super) fn recover(operator: &Operator, owners: &[u8]) -> (Scanner, Vec<(usize, Event)>) {
    let seeds = || owners.iter().map(|&owner| seed(owner)).collect();
    let start = Checkpoint::at(&operator.rollup.genesis().state);
    let (mut scanner, mut events) = (Scanner::new(&operator.rollup, seeds(), start), Vec::new());
    for batch in &operator.batches {
        scanner.scan(batch, |owner, event| events.push((owner, event)));
        let saved = borsh::to_vec(&scanner.checkpoint()).unwrap();
        scanner = Scanner::new(&operator.rollup, seeds(), borsh::from_slice(&saved).unwrap());
    }
    (scanner, events)
}

pub(super) fn notes_of(scanner: &Scanner, owner: usize) -> Vec<OwnedNote> {
    scanner.notes().filter(|found| found.owner == owner).map(|found| found.note.clone()).collect()
}

pub(super) fn commitments(notes: &[OwnedNote]) -> BTreeSet<[u32; 8]> {
    notes.iter().map(|note| note.note().commitment().words()).collect()
}

#[test]
fn one_pass_finds_exactly_the_notes_of_each_seed_after_splits_merges_and_refusals() {
    let (mut random, mut operator) = (StdRng::seed_from_u64(3), Operator::new());
    let mut purses = [0, 1, 2].map(|owner| operator.purse(owner, 1_000_000, &[]));
    for (asset, owner) in (1..=12).flat_map(|asset| [(asset, 0), (asset, 1), (asset, 2)]) {
        let note = operator.deposit(purses[owner].seed(), 0, &[(asset, 1000)]);
        purses[owner].add(note);
    }
    for _ in 0..120 {
        let maker = random.random_range(0..3);
        let [maker, taker] = purses.get_disjoint_mut([maker, (maker + 1) % 3]).unwrap();
        let terms = swap((random.random_range(1..=6), 40), (random.random_range(7..=12), 30));
        if random.random_bool(0.2) {
            let offered = maker.offer(&operator.rollup, terms, EXPIRY).unwrap();
            operator.settle(maker, offered.moves);
            maker.take_back(offered.then.0).unwrap();
        }
        operator.trade(maker, taker, terms);
    }

    let (scanner, events) = recover(&operator, &[0, 1]);
    for (owner, purse) in purses.iter().enumerate().take(2) {
        assert_eq!(commitments(&notes_of(&scanner, owner)), commitments(purse.notes()));
        let fees: i64 = events.iter().filter(|seen| seen.0 == owner).map(|seen| seen.1.fee).sum();
        assert_eq!(purse.totals()[&Asset::FEE], 1_000_000 - fees as u128);
    }
    assert!(events.iter().any(|(_, event)| event.activity == Activity::Move));
    for found in scanner.notes() {
        assert_eq!(
            operator.leaves[found.position.unwrap() as usize],
            found.note.note().commitment()
        );
    }
}

#[test]
fn notes_are_followed_across_the_upgrade_and_an_offer_from_before_it_still_fills() {
    let mut operator = Operator::before_upgrade();
    let mut maker = operator.purse(0, 10_000, &[(1, 100)]);
    let mut taker = operator.purse(1, 10_000, &[(2, 100)]);
    let terms = swap((1, 10), (2, 5));
    operator.trade(&mut maker, &mut taker, terms);
    let offered = maker.offer(&operator.rollup, terms, EXPIRY).unwrap();
    operator.settle(&mut maker, offered.moves);
    let (ticket, offer) = offered.then;

    operator.upgrade();
    let accepted = taker.accept(&operator.rollup, &offer, EXPIRY).unwrap();
    let receipt = operator.settle(&mut taker, accepted.into_actions()).unwrap();
    maker.confirm(ticket, &receipt).unwrap();
    let kinds = |purse: &Purse| Vec::from_iter(purse.notes().iter().map(|note| note.key().kind()));
    assert!(kinds(&maker).iter().all(|kind| *kind == KeyKind::Ed25519));
    assert_eq!(kinds(&taker), [KeyKind::Schnorr]);
    operator.trade(&mut maker, &mut taker, terms);
    assert!(kinds(&maker).contains(&KeyKind::Schnorr));
    maker.add(operator.deposit(&seed(0), 5, &[]));

    let (scanner, _) = recover(&operator, &[0, 1]);
    for (owner, purse) in [maker, taker].iter().enumerate() {
        assert_eq!(commitments(&notes_of(&scanner, owner)), commitments(purse.notes()));
    }
}

#[test]
fn a_move_is_told_from_a_trade_though_any_pad_decrypts_a_short_leg() {
    let mut operator = Operator::new();
    // It has to merge the two before it can offer.
    let mut maker = operator.purse(0, 10_000, &[]);
    maker.add(operator.deposit(&seed(0), 0, &[(1, 100)]));
    let mut taker = operator.purse(1, 10_000, &[(2, 100)]);
    let offered = maker.offer(&operator.rollup, swap((1, 10), (2, 5)), EXPIRY).unwrap();
    operator.settle(&mut maker, offered.moves);
    let accepted = taker.accept(&operator.rollup, &offered.then.1, EXPIRY).unwrap();
    operator.settle(&mut taker, accepted.into_actions());

    let both_of = |owner| {
        let actions = operator.batches.iter().flat_map(|batch| &batch.actions);
        let both = |it: &ScanAction| are_both_own(&seed(owner), operator.rollup.chain(), it.legs());
        Vec::from_iter(actions.map(both))
    };
    assert_eq!([0, 1].map(both_of), [[true, false], [false, false]]);
}

#[test]
fn two_devices_on_one_phrase_find_whichever_spend_won() {
    let mut operator = Operator::new();
    let mut laptop = operator.purse(1, 1000, &[(1, 50)]);
    let mut phone = Purse::new(seed(1), laptop.notes().to_vec());
    let mut other = operator.purse(2, 1000, &[(2, 50)]);
    let (_, lost) = phone.offer(&operator.rollup, swap((1, 9), (2, 9)), EXPIRY).unwrap().then;
    operator.trade(&mut laptop, &mut other, swap((1, 5), (2, 7)));
    let late = other.accept(&operator.rollup, &lost, EXPIRY).unwrap().then;
    operator.submit(&late.submission).unwrap_err();
    other.take_back(late.ticket).unwrap();

    phone = Purse::new(seed(1), notes_of(&recover(&operator, &[1]).0, 0));
    operator.trade(&mut other, &mut phone, swap((2, 1), (1, 2)));
    let (scanner, events) = recover(&operator, &[1]);
    assert_eq!(commitments(&notes_of(&scanner, 0)), commitments(phone.notes()));
    let trades = [swap((1, 5), (2, 7)), swap((1, 2), (2, 1))].map(Activity::Trade);
    assert_eq!(events[1..].iter().map(|seen| seen.1.activity).collect::<Vec<_>>(), trades);
}

#[test]
fn a_chain_of_orders_is_followed_through_partial_fills_of_any_size() {
    let mut operator = Operator::new();
    let (rollup, chain) = (operator.rollup.clone(), *operator.rollup.chain());
    let mut maker = operator.purse(1, 1000, &[(1, 500)]);
    let mut taker = operator.purse(2, 1000, &[(2, 500)]);
    let need = Need { give: Some((Asset(1), 100)), get: Some((Asset(2), 200)), fee: 3 * 12 };
    let isolated = maker.isolate(&rollup, need, Some(crate::Mark::Offer), &[], EXPIRY).unwrap();
    operator.settle(&mut maker, isolated.moves);
    let mut note = maker.notes().iter().find(|note| note.key() == isolated.then).unwrap().clone();

    let [give_slot, get_slot] = [1, 2].map(|index| SlotIndex::new(index).unwrap());
    let terms = Terms {
        from_empty: false,
        give_slot,
        give_asset: Asset(1),
        get_slot,
        get_asset: Asset(2),
        price: Price { give: 1, get: 2 },
        least_get: 1,
        floor: 0,
        ceiling: u64::MAX,
        max_fee: rollup.maker_fee(),
        expiry: EXPIRY,
        counterparty: None,
    };
    for give in [7, 31, 2] {
        let salt = Salt([give as u8; 8]);
        let (order, keys) = seed(1).order(&chain, note.key().kind(), note.note().head, terms, salt);
        let leg = Leg { signed: note.keys.sign(&chain, order, None), balances: note.balances };
        let first = Fill { give, get: 2 * give, fee: Fee::new(12).unwrap() };
        let balances = leg.fill(first).unwrap().successor;
        let (_, offer) = taker.offer(&rollup, swap((2, 2 * give), (1, give)), EXPIRY).unwrap().then;
        let legs = [leg.into(), veil_protocol::Envelope::Sealed(offer.leg)];
        operator.submit(&Action::Swap { legs, first }).unwrap();
        note = OwnedNote::plain(keys, note.nullifier(), balances);
    }

    let found = totals(&notes_of(&recover(&operator, &[1]).0, 0));
    assert_eq!(found, [(Asset(0), 1000 - 24 - 36), (Asset(1), 460), (Asset(2), 80)].into());
}

#[test]
fn a_paid_exit_takes_a_note_away_and_a_waiting_or_void_one_does_not() {
    let mut operator = Operator::new();
    let [paid, void] = [5, 7].map(|amount| operator.deposit(&seed(1), amount, &[]));
    let exit = |note: &OwnedNote| QueuedExit {
        nullifier: note.nullifier(),
        commitment: note.note().commitment(),
        balances: note.balances,
        payee: seed(9).account_key().public(),
    };
    let (mut scanner, mut waiting) = (recover(&operator, &[1]).0, 0);
    scanner.waiting(&veil_protocol::InboxEntry::Exit(exit(&paid)), &mut |_, _| waiting += 1);
    assert_eq!((waiting, scanner.notes().count()), (1, 2));

    operator.next_batch().exits = vec![(exit(&paid), true), (exit(&void), false)];
    let (scanner, events) = recover(&operator, &[1]);
    assert_eq!(commitments(&notes_of(&scanner, 0)), commitments(&[void]));
    assert_eq!(events[2].1.activity, Activity::Exit(paid.balances));
}

#[test]
fn a_deposit_is_found_by_what_became_final_and_only_under_the_owners_keys() {
    let mut operator = Operator::new();
    // A reorg dropped this one, and its nonce then paid for another.
    let account = seed(1).account_key().public();
    let dropped = Balances::of(999, &[]).unwrap();
    let dropped = OwnedNote::to_deposit(&seed(1), &operator.rollup, (&account, 0, 0), dropped);
    let kept = operator.deposit(&seed(1), 5, &[]);
    assert_eq!(dropped.origin, kept.origin);
    operator.deposit(&seed(2), 7, &[]);
    operator.batches[1].deposits[0].account = account;

    assert_eq!(commitments(&notes_of(&recover(&operator, &[1]).0, 0)), commitments(&[kept]));
}

/// Honest sequencers wait for an input, but a proof also covers one that its own action has just made.
#[test]
fn every_pairing_of_a_chain_of_orders_that_the_rules_allow_is_followed() {
    for seed in 0..20 {
        let (mut random, mut operator) = (StdRng::seed_from_u64(seed), Operator::new());
        let rollup = operator.rollup.clone();
        let mut purses = [0, 1].map(|owner| operator.purse(owner, 1000, &[(1, 500), (2, 500)]));
        for _ in 0..12 {
            let terms = swap((1, random.random_range(1..30)), (2, random.random_range(1..30)));
            let legs = [terms, terms.mirrored()].map(|terms| {
                let offered = purses[random.random_range(0..2)].offer(&rollup, terms, EXPIRY);
                let offered = offered.unwrap();
                assert!(offered.moves.is_empty());
                offered.then.1.leg.into()
            });
            let (give, get) = (terms.give.amount, terms.get.amount);
            let first = Fill { give, get, fee: rollup.maker_fee() };
            let posted = operator.posted(&Action::Swap { legs, first }).unwrap();
            match operator.batches.last_mut().filter(|_| random.random_bool(0.5)) {
                Some(batch) => batch.actions.push((&posted).into()),
                None => operator.next_batch().actions.push((&posted).into()),
            }
        }
        for owners in [&[0, 1][..], &[0], &[1]] {
            let scanner = recover(&operator, owners).0;
            for (index, &owner) in owners.iter().enumerate() {
                let found = totals(&notes_of(&scanner, index));
                assert_eq!(found, purses[usize::from(owner)].totals(), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_note_from_before_ladders_is_found_though_its_salt_is_on_one() {
    let (mut operator, owner) = (Operator::new(), seed(1));
    let note = operator.deposit(&owner, 1000, &[(1, 500)]);
    let (chain, key) = (*operator.rollup.chain(), note.key());
    let salt = owner.ladder_salt(&key, Salt([7; 8]));
    let earlier = owner.successor_before_ladders(&chain, &key, &salt).unwrap();
    assert!(owner.possible_successors(&chain, &key, &salt).all(|it| it.key() != earlier.key()));

    let (fee, slot) = (operator.rollup.flat_fee(), SlotIndex::new(1).unwrap());
    let terms = Terms {
        from_empty: false,
        give_slot: slot,
        give_asset: Asset(1),
        get_slot: SlotIndex::FEE,
        get_asset: Asset::FEE,
        price: Price { give: 100, get: 0 },
        least_get: 0,
        floor: 400,
        ceiling: u64::MAX,
        max_fee: fee,
        expiry: EXPIRY,
        counterparty: None,
    };
    let (mut order, _) = owner.order(&chain, KeyKind::Schnorr, note.note().head, terms, salt);
    order.next = earlier.lock();
    let withdrawal = Withdrawal { asset: Asset(1), amount: 100, payee: key };
    let signed = note.keys.sign(&chain, order, Some(&withdrawal));
    let leg = Leg { signed, balances: note.balances }.into();
    let posted = operator.posted(&Action::Withdrawal { leg, withdrawal }).unwrap();
    operator.next_batch().actions.push((&posted).into());

    let found = notes_of(&recover(&operator, &[1]).0, 0);
    assert_eq!(Vec::from_iter(found.iter().map(OwnedNote::key)), [earlier.key()]);
}

#[test]
fn a_scan_follows_a_line_through_two_orders_and_off_it_and_sees_its_closure() {
    const FILLS: u64 = 5;
    let mut operator = Operator::new();
    let first = operator.deposit(&seed(1), 1000, &[(1, 500)]);
    let rollup = operator.rollup.clone();
    let chain = rollup.chain();
    let latest = |operator: &Operator| notes_of(&recover(operator, &[1]).0, 0).remove(0);
    let post = |operator: &mut Operator, leg: Leg, fill| {
        let own = ScanLeg::from(&leg.fill(fill).unwrap().posted);
        let strangers = ScanLeg { key: PublicKey([7; 32]), ..own };
        operator.next_batch().actions.push(ScanAction::Swap([own, strangers]));
    };
    let sale = swap((1, 3), (2, 6));
    let exact = veil_desk::ExactLeg { give: Some(sale.give), get: Some(sale.get), fee: Fee::ZERO };
    let terms = Terms {
        floor: 0,
        ceiling: u64::MAX,
        ..exact.terms(&first.balances, EXPIRY, None).unwrap()
    };

    for run in 0..2 {
        let ticket = veil_protocol::TicketHash(veil_protocol::Elements::ZERO);
        let order = seed(1).standing_order(
            chain,
            latest(&operator).head(),
            terms,
            Salt([run; 8]),
            99,
            ticket,
        );
        let signed = first.keys.sign_standing(chain, order);
        for clock_ms in 0..FILLS {
            let note = latest(&operator);
            post(
                &mut operator,
                signed.leg(note.head().step(), note.balances, clock_ms),
                exact.fill(),
            );
        }
    }
    let (mut scanner, events) = recover(&operator, &[1]);
    let trades = events.iter().filter(|(_, event)| event.activity == Activity::Trade(sale));
    assert_eq!(trades.count() as u64, 2 * FILLS);

    let note = latest(&operator);
    let (line, step) = note.place().unwrap();
    assert_eq!(u64::from(step), 2 * FILLS);
    let mut leaving = Vec::new();
    scanner
        .waiting(&veil_protocol::InboxEntry::Closure(line), &mut |_, event| leaving.push(event.id));
    assert_eq!(leaving, [note.nullifier()]);
    assert!(scanner.is_being_revoked(&note.nullifier()));

    let (order, _) = seed(1).order(chain, KeyKind::Schnorr, note.head(), terms, Salt([9; 8]));
    let leg = Leg { signed: note.keys.sign(chain, order, None), balances: note.balances };
    post(&mut operator, leg, exact.fill());
    let plain = latest(&operator);
    assert!(plain.place().is_none());
    assert_eq!(plain.held(Asset(2)), 6 * (2 * FILLS + 1));
}

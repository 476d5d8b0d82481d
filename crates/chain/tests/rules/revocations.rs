//! Leaving while the operator holds signed orders, with which it tries to stay one note ahead.

use rand::prelude::*;
use veil_protocol::{NoteKeys, Revocation};

use super::*;

const EXIT_DELAY: Height = 100;

fn with_relay(mut world: World) -> World {
    world.fund("relay", &[(Asset::FEE, 1 << 30), (USDC, 1)]);
    world
}

fn freezable() -> World {
    with_relay(World::credulous(|genesis| genesis.ledger.exit_delay = EXIT_DELAY))
}

fn revoke<'a>(world: &World, notes: impl IntoIterator<Item = &'a Held>) -> Call {
    Call::Revoke(notes.into_iter().map(|held| held.keys.revoke(&world.chain)).collect())
}

fn claim(world: &World, held: &Held) -> Call {
    Call::ClaimParked(world.rollup.exit(held, id("ann")))
}

fn assert_paid(world: &World, held: &Held) {
    for slot in held.note.balances.held() {
        assert_eq!(world.balance(&id("ann"), slot.asset), slot.amount.into());
    }
}

/// `links` signed actions, each on the successor of the one before, and all their notes.
fn chain_of(world: &mut World, first: Held, links: usize) -> (Vec<Action>, Vec<Held>) {
    let (mut actions, mut notes) = (Vec::new(), vec![first]);
    for link in 0..links {
        let (action, successor) = world.rollup.owner.withdraw(&notes[link]);
        actions.push(action);
        notes.push(successor);
    }
    (actions, notes)
}

#[test]
fn r2_r3_one_list_pays_within_one_exit_delay_however_the_operator_mixes_fills_and_entries() {
    const LINKS: usize = 8;
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut genesis = testing::genesis();
        genesis.ledger.exit_delay = EXIT_DELAY;
        let mut world = with_relay(World::of(genesis, seed == 0));
        let [first] = world.notes();
        let (links, notes) = chain_of(&mut world, first, LINKS);
        let mut listed: Vec<_> = notes.iter().collect();
        listed.shuffle(&mut rng);
        world.call("relay", revoke(&world, listed)).unwrap();
        let sent = world.height();
        world.wait(rng.random_range(FINALITY_DEPTH..60));
        assert_eq!(world.call("relay", claim(&world, &notes[0])), Err(Refusal::NotParked));

        let (mut filled, mut consumed) = (0, 1);
        while consumed < world.arrivals.len() {
            let tip = notes[filled].note.head.nullifier();
            let mut taken = world.arrivals[..consumed].iter().filter_map(InboxEntry::exit);
            let can_fill = filled < LINKS && !taken.any(|exit| exit.nullifier == tip);
            let (mut inbox, mut actions) = (Vec::new(), Vec::new());
            if can_fill && rng.random_bool(0.7) {
                actions.push(links[filled].clone());
                filled += 1;
            } else {
                let until = rng.random_range(consumed + 1..=world.arrivals.len());
                inbox.extend(&world.arrivals[std::mem::replace(&mut consumed, until)..until]);
            }
            let witness = world.rollup.build(final_height(world.height()), inbox, actions);
            world.post(&world.finish(&witness)).unwrap();
        }
        let paid = claim(&world, &notes[filled]);
        world.call("relay", paid.clone()).unwrap();
        assert!(world.height() - sent <= EXIT_DELAY && !world.state.header().frozen);
        assert_paid(&world, &notes[filled]);
        assert_eq!(world.call("relay", paid), Err(Refusal::DuplicateExit));
    }
}

#[test]
fn r3_a_receipted_spend_stands_and_neither_it_nor_a_freeze_pays_a_note_twice() {
    let mut world = freezable();
    let [first] = world.notes();
    let spent = claim(&world, &first);
    let (links, notes) = chain_of(&mut world, first, 1);
    let receipted = world.batch(links);
    world.call("relay", revoke(&world, &notes)).unwrap();
    world.wait(FINALITY_DEPTH);
    world.post(&receipted).unwrap();
    world.settle(Vec::new());
    assert_eq!(world.call("relay", spent.clone()), Err(Refusal::NotParked));

    world.call("relay", deposit(1, USDC, 1)).unwrap();
    world.wait(EXIT_DELAY + 1);
    assert!(world.state.header().frozen);
    assert_eq!(world.call("relay", spent), Err(Refusal::NotParked));
    world.call("relay", claim(&world, &notes[1])).unwrap();
    assert_paid(&world, &notes[1]);
    assert_eq!(world.state.escrow(), &Holdings::default());
}

#[test]
fn r3_the_operator_knows_a_parked_notes_opening_and_still_cannot_claim_it() {
    let mut world = freezable();
    let [note] = world.notes();
    world.call("relay", revoke(&world, [&note])).unwrap();
    world.wait(FINALITY_DEPTH);
    world.settle(Vec::new());
    let mut diverted = world.rollup.exit(&note, id("ann"));
    diverted.payee = id("operator");
    let refusal = veil_protocol::ExitError::Unsigned.into();
    assert_eq!(world.call("relay", Call::ClaimParked(diverted)), Err(refusal));
}

#[test]
fn f3_a_key_whose_revocation_the_operator_ignores_is_claimed_after_the_freeze() {
    let mut world = freezable();
    let [note] = world.notes();
    world.call("relay", revoke(&world, [&note])).unwrap();
    world.wait(EXIT_DELAY + 1);
    let call = Call::Claim(world.rollup.exit(&note, id("ann")), world.rollup.absence(&note));
    world.call("relay", call).unwrap();
    assert_paid(&world, &note);
}

#[test]
fn r1_nobody_revokes_a_key_that_did_not_sign_for_this_chain() {
    let mut world = freezable();
    let [own, victim] = world.notes();
    let signed = own.keys.revoke(&world.chain);
    let stolen = Revocation { key: victim.keys.key(), ..signed };
    let replayed = victim.keys.revoke(&ChainId([1; 32]));
    for list in [vec![], vec![signed, stolen], vec![replayed], vec![signed; REVOCATIONS_MAX + 1]] {
        assert_eq!(world.call("relay", Call::Revoke(list)), Err(Refusal::MalformedRevocation));
    }
}

#[test]
fn r1_copying_a_key_into_an_earlier_call_does_not_spoil_the_list() {
    let mut world = freezable();
    let [a, b] = world.notes();
    world.fund("spoiler", &[]);
    world.call("spoiler", revoke(&world, [&b])).unwrap();
    world.call("relay", revoke(&world, [&a, &b, &a])).unwrap();
    world.call("relay", revoke(&world, [&a])).unwrap();
    assert_eq!(world.arrivals.iter().filter_map(InboxEntry::exit).count(), 2);
    world.wait(FINALITY_DEPTH);
    world.settle(Vec::new());
    for held in [a, b] {
        world.call("relay", claim(&world, &held)).unwrap();
    }
}

#[test]
fn i4_a_flood_of_revocations_leaves_exits_their_room() {
    let mut world = freezable();
    let [note] = world.notes();
    world.fund("flood", &[]);
    let calls = BLOCK_REVOCATIONS_MAX / REVOCATIONS_MAX as u64;
    let list = |call: u64| {
        let keys = |n| NoteKeys::from_material(veil_protocol::hash_of("flood", &(call, n)));
        Call::Revoke((0..REVOCATIONS_MAX).map(|n| keys(n).revoke(&world.chain)).collect())
    };
    let flood = |call| Transaction::sign(&key("flood"), &world.chain, 1 + call, list(call));
    let mut transactions: Vec<_> = (0..=calls).map(flood).collect();
    transactions.push(world.sign("relay", Call::Exit(world.rollup.exit(&note, id("ann")))));
    let outcomes = world.block(&transactions);
    assert_eq!(outcomes[calls as usize - 1..], [Ok(()), Err(Refusal::Busy), Ok(())]);
}

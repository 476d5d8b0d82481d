use veil_protocol::{Exit, ExitError};

use super::*;

const EXIT_DELAY: Height = 10;

fn holdings(world: &World, who: &str) -> Vec<(Asset, u128)> {
    world.state.account(&id(who)).map_or(Vec::new(), |account| account.holdings.as_slice().to_vec())
}

fn contents(held: &Held) -> Vec<(Asset, u128)> {
    let mut slots: Vec<_> =
        held.note.balances.held().map(|slot| (slot.asset, slot.amount.into())).collect();
    slots.sort();
    slots
}

/// Leaves a deposit of "late" in the inbox until the rollup freezes.
fn freeze(world: &mut World) {
    world.fund("late", &[(USDC, 70)]);
    world.call("late", deposit(1, USDC, 70)).unwrap();
    world.wait(EXIT_DELAY + 1);
    assert!(world.state.header().frozen);
}

fn freezable() -> World {
    let mut world = World::credulous(|genesis| genesis.ledger.exit_delay = EXIT_DELAY);
    world.fund("relay", &[]);
    world
}

#[test]
fn i3_an_exit_pays_every_slot_once() {
    let mut world = World::new();
    let [note, _] = world.notes();
    world.fund("relay", &[]);
    let exit = |payee| Call::Exit(world.rollup.exit(&note, id(payee)));
    let (first, second) = (exit("ann"), exit("bob"));
    world.call("relay", first).unwrap();
    assert_eq!(world.call("relay", second.clone()), Err(Refusal::DuplicateExit));
    assert_eq!(holdings(&world, "ann"), []);

    world.wait(FINALITY_DEPTH);
    world.settle(Vec::new());
    assert_eq!(holdings(&world, "ann"), contents(&note));
    assert_eq!(world.call("relay", second), Err(Refusal::DuplicateExit));
}

#[test]
fn p3_an_exit_of_a_spent_note_is_void_and_the_operator_cannot_say_otherwise() {
    let mut world = World::new();
    let [spent, other, live] = world.notes();
    world.fund("relay", &[]);
    let exits = [world.rollup.exit(&spent, id("ann")), world.rollup.exit(&live, id("bob"))];
    let swap = world.rollup.owner.swap(&spent, &other).0;
    world.settle(vec![swap]);
    exits.into_iter().for_each(|exit| world.call("relay", Call::Exit(exit)).unwrap());
    world.wait(FINALITY_DEPTH);

    let witness = world.build(Vec::new());
    let posted = testing::prove(&witness);
    for lie in [[true, true], [false, false], [true, false]] {
        let mut lying = posted.clone();
        lying.batches[0].exits_paid = lie.into();
        let result = world.post(&lying);
        assert!(matches!(result, Err(Refusal::InvalidBatch(_))), "{lie:?}");
    }
    world.post(&posted).unwrap();
    assert_eq!((holdings(&world, "ann"), holdings(&world, "bob")), (vec![], contents(&live)));
}

#[test]
fn i2_rejects_an_exit_that_is_redirected_inflated_misplaced_or_unanchored() {
    let mut world = freezable();
    let [note, _] = world.notes();
    let good = world.rollup.exit(&note, id("ann"));
    let mut inflated = note.clone();
    inflated.note.balances = Balances::of(u64::MAX, &[]).unwrap();
    let signature = note.keys.sign_exit(&world.chain, &inflated.note, &good.payee);
    let cases = [
        (Exit { payee: id("operator"), ..*good.clone() }, ExitError::Unsigned.into()),
        (Exit { note: inflated.note, signature, ..*good.clone() }, ExitError::NotInTree.into()),
        (
            Exit { position: good.position + (1 << 32), ..*good.clone() },
            ExitError::NotInTree.into(),
        ),
        (Exit { anchor: 0, ..*good.clone() }, ExitError::NotInTree.into()),
        (Exit { anchor: 2, ..*good.clone() }, Refusal::UnknownAnchor),
    ];
    for (exit, refusal) in cases {
        assert_eq!(world.call("relay", Call::Exit(exit.into())), Err(refusal));
    }
    world.call("relay", Call::Exit(good)).unwrap();
}

#[test]
fn i2_a_flood_of_tiny_batches_cannot_outrun_an_exit() {
    const DEPOSITS: usize = 20;
    let mut world = freezable();
    let [note] = world.notes();
    let exit = world.rollup.exit(&note, id("ann"));
    world.fund("flood", &[(USDC, u64::MAX)]);
    let deposits = (0..DEPOSITS as u64).map(|earlier| {
        let call = deposit(DEPOSIT_NOTES_MAX, USDC, 1);
        Transaction::sign(&key("flood"), &world.chain, 1 + earlier, call)
    });
    world.block(&Vec::from_iter(deposits));
    world.wait(FINALITY_DEPTH);

    // A batch of one deposit needs no proof, so thousands fit in a block.
    let mut pieces = Vec::new();
    for entry in &world.arrivals[1..] {
        let statement =
            world.rollup.build(world.height() - FINALITY_DEPTH, vec![*entry], Vec::new()).statement;
        let posted = unproven(&statement);
        pieces.extend(testing::pieces(&world.chain, &posted, world.limits.max_post_bytes));
    }
    assert_eq!(world.block(&pieces), vec![Ok(()); 2 * DEPOSITS * DEPOSIT_NOTES_MAX]);
    world.call("relay", Call::Exit(exit)).unwrap();
}

#[test]
fn i2_a_state_is_an_anchor_until_a_day_after_its_successor_settles() {
    let mut world = freezable();
    let [early, late, a, b] = world.notes();
    let [early, late] = [early, late].map(|held| Call::Exit(world.rollup.exit(&held, id("ann"))));
    world.wait(ANCHOR_BLOCKS);
    let swap = world.rollup.owner.swap(&a, &b).0;
    world.settle(vec![swap]);
    world.wait(ANCHOR_BLOCKS - 2);
    world.call("relay", early).unwrap();
    assert_eq!(world.call("relay", late), Err(Refusal::UnknownAnchor));
}

#[test]
fn t3_the_largest_claim_fits_the_smallest_post() {
    let mut world = freezable();
    let [note] = world.notes();
    let (mut exit, mut absence) =
        (world.rollup.exit(&note, id("ann")), world.rollup.absence(&note));
    exit.path.siblings = vec![Digest::ZERO; veil_protocol::tree::DEPTH_MAX as usize];
    absence.path = exit.path.clone();
    assert!(world.sign("relay", Call::Claim(exit, absence)).size() <= Limits::POST_BYTES.0.into());
}

#[test]
fn f1_the_rollup_freezes_only_when_an_entry_has_waited_past_the_delay() {
    let mut world = freezable();
    let [note] = world.notes();
    world.wait(3 * EXIT_DELAY);
    world.call("relay", Call::Exit(world.rollup.exit(&note, id("ann")))).unwrap();
    world.wait(EXIT_DELAY);
    assert!(!world.state.header().frozen);
    let (last_chance, posted) = (world.state.clone(), world.batch(Vec::new()));

    world.wait(1);
    assert!(world.state.header().frozen);
    assert_eq!(world.post(&posted), Err(Refusal::Frozen));
    world.fund("ann", &[(USDC, 1)]);
    assert_eq!(world.call("ann", deposit(1, USDC, 1)), Err(Refusal::Frozen));

    world.state = last_chance;
    world.post(&posted).unwrap();
    assert!(!world.state.header().frozen);
}

#[test]
fn f2_waiting_deposits_are_refunded_once() {
    let mut world = freezable();
    freeze(&mut world);
    world.wait(2 * EXIT_DELAY);
    assert_eq!(world.balance(&id("late"), USDC), 70);
}

#[test]
fn f3_every_live_note_can_be_claimed_once_and_escrow_ends_empty() {
    let mut world = freezable();
    let [a, b, waiting] = world.notes();
    let stale = Call::Claim(world.rollup.exit(&a, id("thief")), world.rollup.absence(&a));
    let (swap, [a, b]) = world.rollup.owner.swap(&a, &b);
    world.settle(vec![swap]);
    let claim = |world: &World, held, who| {
        Call::Claim(world.rollup.exit(held, id(who)), world.rollup.absence(held))
    };
    assert_eq!(world.call("relay", claim(&world, &a, "ann")), Err(Refusal::NotFrozen));
    world.call("relay", Call::Exit(world.rollup.exit(&waiting, id("cat")))).unwrap();
    freeze(&mut world);

    assert_eq!(world.call("relay", stale), Err(Refusal::NotShownUnspent));
    assert_eq!(
        world.call("relay", Call::Exit(world.rollup.exit(&a, id("ann")))),
        Err(Refusal::Frozen)
    );
    for (held, who) in [(&a, "ann"), (&b, "bob"), (&waiting, "cat")] {
        world.call("relay", claim(&world, held, who)).unwrap();
        assert_eq!(holdings(&world, who), contents(held));
        assert!(world.state.is_claimed(&held.note.head.nullifier()));
        assert_eq!(world.call("relay", claim(&world, held, "thief")), Err(Refusal::DuplicateExit));
    }
    assert_eq!(world.state.escrow(), &Holdings::default());
}

#[test]
fn f3_a_note_that_has_exited_cannot_be_claimed_with_another_notes_absence() {
    let mut world = freezable();
    let [gone, live] = world.notes();
    let exit = world.rollup.exit(&gone, id("ann"));
    world.call("relay", Call::Exit(exit.clone())).unwrap();
    world.wait(FINALITY_DEPTH);
    world.settle(Vec::new());
    freeze(&mut world);
    assert_eq!(
        world.call("relay", Call::Claim(exit, world.rollup.absence(&live))),
        Err(Refusal::NotShownUnspent)
    );
}

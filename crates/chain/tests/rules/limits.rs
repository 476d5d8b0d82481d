//! What one would want of the rules, and they cannot give. Each has its file in `journal/bugs`.

use veil_protocol::{DEADLINE_BLOCKS, Nullifier};

use super::receipts::{Receipted, false_promise};
use super::*;

/// `known-20-receipts-deter-little.md`
#[test]
#[should_panic(expected = "the bond paid less than the harm")]
fn a_false_receipt_pays_its_owner_what_it_promised() {
    let mut case = Receipted::new(|_| ());
    let (keys, mut promise) = (case.spent.keys.clone(), false_promise(0));
    promise.legs[0].nullifier = Nullifier::of_key(&keys.key());
    case.challenge(&promise, None).unwrap();
    let claim = keys.claim_compensation(&case.world.chain, id("ann"));
    case.world.call("stranger", Call::Compensate(claim)).unwrap();
    let promised =
        case.spent.note.balances.held().find(|it| it.asset == Asset::FEE).unwrap().amount;
    let paid = case.world.balance(&id("ann"), Asset::FEE);
    assert!(paid >= promised.into(), "the bond paid less than the harm");
}

/// `known-2-one-machine-holds-both-keys.md`
#[test]
#[should_panic(expected = "an honest builder cannot post")]
fn settlement_goes_on_when_a_stolen_builder_empties_the_operators_account() {
    let mut world = World::credulous(|_| ());
    let [note] = world.notes();
    for _ in 0..10 {
        let loot = world.state.operator_funds().saturating_sub(1000);
        world.call("operator", transfer("thief", Asset::FEE, loot)).unwrap();
    }
    let action = world.rollup.owner.withdraw(&note).0;
    let group = world.batch(vec![action]);
    let posted = world.post(&group);
    assert!(posted.is_ok(), "an honest builder cannot post: {posted:?}");
}

/// `known-28-signed-terms.md`
#[test]
#[should_panic(expected = "an expired order was filled for free")]
fn an_operator_that_fills_an_order_after_its_expiry_is_refused_or_pays() {
    let mut world = World::credulous(|_| ());
    let [note] = world.notes();
    let (expiry, bond) = (final_height(world.height()), world.state.header().bond);
    world.rollup.owner.expiry = expiry;
    let order = world.rollup.owner.withdraw(&note).0;
    world.wait(expiry + DEADLINE_BLOCKS - 1 - world.height());
    let witness = world.rollup.build(expiry, Vec::new(), vec![order]);
    let is_refused = world.post(&unproven(&witness.statement)).is_err();
    assert!(is_refused || world.state.header().bond < bond, "an expired order was filled for free");
}

/// `known-36-edges-and-crowds.md`
#[test]
#[should_panic(expected = "a block shows")]
fn a_block_hides_the_amount_of_a_deposit() {
    const AMOUNT: u64 = 731_942_856_107_353;
    let mut world = World::credulous(|_| ());
    world.fund("ann", &[(USDC, u64::MAX)]);
    world.call("ann", deposit(1, USDC, AMOUNT)).unwrap();
    let posted = encode(&world.blocks.last().unwrap().transactions);
    assert!(!posted.windows(8).any(|it| it == AMOUNT.to_le_bytes()), "a block shows the amount");
}

/// `known-51-fee-below-cost.md`
#[test]
#[should_panic(expected = "the operator lost")]
fn the_fee_of_a_lone_action_pays_for_its_batch() {
    let mut world = World::credulous(|_| ());
    let [note] = world.notes();
    let funds = |world: &World| world.state.operator_funds() + world.state.fees_earned();
    let (before, action) = (funds(&world), world.rollup.owner.withdraw(&note).0);
    world.settle(vec![action]);
    assert!(funds(&world) >= before, "the operator lost {}", before - funds(&world));
}

use std::collections::HashSet;

use veil_protocol::Nullifier;

use super::*;

/// Enough full deposits from one account to use up a block's room, and one more.
fn flood(world: &mut World, who: &str) -> Vec<Transaction> {
    world.fund(who, &[(USDC, u64::MAX), (Asset::FEE, u64::MAX)]);
    let nonces = 1..=BLOCK_DEPOSITS_MAX / DEPOSIT_NOTES_MAX as u64 + 1;
    let sign = |nonce| {
        Transaction::sign(&key(who), &world.chain, nonce, deposit(DEPOSIT_NOTES_MAX, USDC, 1))
    };
    nonces.map(sign).collect()
}

#[test]
fn i1_rejects_empty_oversized_and_unfunded_deposits() {
    let mut world = World::new();
    world.fund("ann", &[(USDC, 1000)]);
    for call in [deposit(0, USDC, 1), deposit(1, USDC, 0), deposit(DEPOSIT_NOTES_MAX + 1, USDC, 1)]
    {
        assert_eq!(world.call("ann", call), Err(Refusal::MalformedDeposit));
    }
    assert_eq!(world.call("ann", deposit(2, USDC, 501)), Err(Refusal::InsufficientFunds));
    assert_eq!(world.call("ann", deposit(2, USDC, 1 << 63)), Err(Refusal::InsufficientFunds));
    world.call("ann", deposit(2, USDC, 500)).unwrap();
    assert_eq!((world.balance(&id("ann"), USDC), world.state.header().inbox_entries), (0, 2));
}

#[test]
fn i1_a_deposit_with_another_asset_in_the_fee_slot_does_not_decode() {
    let mut bytes = encode(&deposit(1, USDC, 1));
    let fee_slot = 1 + 4 + 32;
    bytes[fee_slot + 2] = 9;
    assert!(borsh::from_slice::<Call>(&bytes).is_ok());
    bytes[fee_slot] = 1;
    assert!(borsh::from_slice::<Call>(&bytes).is_err());
}

#[test]
fn i1_identical_deposits_make_distinct_notes() {
    let mut world = World::new();
    for who in ["ann", "ann", "bob"] {
        world.fund(who, &[(USDC, 10)]);
        world.call(who, deposit(2, USDC, 5)).unwrap();
    }
    let deposits: Vec<_> = world.arrivals.iter().filter_map(InboxEntry::deposit).collect();
    assert_eq!(deposits[3].origin, Nullifier::of_deposit(&id("ann"), 3, 1));
    assert_eq!(deposits.iter().map(|each| each.commitment()).collect::<HashSet<_>>().len(), 6);
}

#[test]
fn i4_a_flood_of_deposits_neither_delays_an_exit_nor_raises_its_price() {
    let mut world = World::credulous(|_| ());
    let [note] = world.notes();
    world.fund("ann", &[]);
    let mut posts = flood(&mut world, "bob");
    let exit = world.sign("ann", Call::Exit(world.rollup.exit(&note, id("ann"))));
    posts.push(exit.clone());

    let results = world.block(&posts);
    let (taken, last) = results.split_at(posts.len() - 2);
    assert!(taken.iter().all(Result::is_ok));
    assert_eq!(last, [Err(Refusal::Busy), Ok(())]);
    let paid = u128::from(gas::FAUCET_ALLOWANCE) - world.balance(&id("ann"), Asset::FEE);
    // The least postage that there is: a full block shares the batch.
    let postage = 1 + world.lone_batch_cost().div_ceil(4096);
    assert_eq!(paid, (gas::cost(gas::of_call(exit.call())) + postage).into());
    assert_eq!(
        world.block(&posts[posts.len() - 2..][..1]),
        [Ok(())],
        "the next block has room again"
    );
}

#[test]
fn i5_the_price_rises_with_the_queue_and_falls_as_it_drains() {
    let mut world = World::credulous(|_| ());
    world.fund("ann", &[(USDC, 10)]);
    let price = |world: &mut World| {
        let before = world.balance(&id("ann"), Asset::FEE);
        world.call("ann", deposit(1, USDC, 1)).unwrap();
        before - world.balance(&id("ann"), Asset::FEE)
    };
    let quiet = price(&mut world);
    let posts = flood(&mut world, "bob");
    world.block(&posts[..10]);
    assert_eq!(price(&mut world), quiet + 10);
    world.wait(FINALITY_DEPTH);
    world.settle(Vec::new());
    assert_eq!(price(&mut world), quiet);
}

#[test]
fn i5_the_allowance_covers_a_full_deposit_behind_600000_others_and_they_fit_in_ten_blocks() {
    let surcharge = DEPOSIT_NOTES_MAX as u64 * 600_000 / WAITING_PER_FEE_UNIT;
    let gas = gas::of_call(&deposit(DEPOSIT_NOTES_MAX, USDC, 1));
    assert!(surcharge + gas::cost(gas) < gas::FAUCET_ALLOWANCE);
    assert_eq!(600_000u64.div_ceil(BLOCK_DEPOSITS_MAX), 10);
}

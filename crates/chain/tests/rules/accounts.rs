use veil_protocol::PublicKey;

use super::*;

const ALLOWANCE: u128 = gas::FAUCET_ALLOWANCE as u128;

#[test]
fn t1_rejects_another_chains_signature_and_any_changed_byte() {
    let mut world = World::new();
    let foreign = Transaction::sign(&key("ann"), &ChainId([1; 32]), 0, Call::Faucet(Vec::new()));
    assert_eq!(world.send(foreign), Err(Refusal::Unsigned));

    let good = encode(&world.sign("ann", transfer("bob", USDC, 5)));
    for byte in 0..good.len() {
        let mut bad = good.clone();
        bad[byte] ^= 1;
        let accepted = borsh::from_slice::<Transaction>(&bad)
            .is_ok_and(|each| each.check_signature(&world.chain).is_ok());
        assert!(!accepted, "byte {byte}");
    }
}

#[test]
fn t2_rejects_a_replay_and_a_gap() {
    let mut world = World::new();
    let faucet =
        |nonce| Transaction::sign(&key("ann"), &world.chain, nonce, Call::Faucet(Vec::new()));
    let (first, far) = (faucet(0), faucet(u64::MAX));
    world.send(first.clone()).unwrap();
    assert_eq!(world.send(first), Err(Refusal::NonceUsed { expected: 1 }));
    assert_eq!(world.send(far), Err(Refusal::NonceAhead { expected: 1 }));
}

#[test]
fn t7_u8_a_nonce_may_jump_only_up_to_a_floor_and_only_under_the_seventh_rules() {
    let mut world = World::credulous(|genesis| genesis.starts_under = RulesVersion::Sixth);
    let (chain, floor) = (world.chain, 7 * FLOOR_STEP);
    let faucet = |nonce| Transaction::sign(&key("ann"), &chain, nonce, Call::Faucet(Vec::new()));
    let ahead = Err(Refusal::NonceAhead { expected: 0 });
    assert_eq!(world.send(faucet(floor)), ahead);
    world.decree(Decree::SeventhRules).unwrap();
    assert_eq!(world.state.charter().rules_at(world.height()).version, RulesVersion::Sixth);

    let used = Err(Refusal::NonceUsed { expected: floor + 2 });
    let sent = [floor + 1, floor, floor + 1, floor, floor - FLOOR_STEP, 0].map(faucet);
    assert_eq!(world.block(&sent), [ahead, Ok(()), Ok(()), used.clone(), used.clone(), used]);
}

#[test]
fn t3_limits_are_exact_for_posts_and_blocks() {
    let mut world = World::new();
    let faucet = |who| world.sign(who, Call::Faucet(vec![(USDC, 1); 500]));
    let posts = ["ann", "bob", "cat"].map(faucet);
    let bytes = posts[0].size();
    assert_eq!(bytes, encode(&posts[0]).len() as u64);

    let limit = bytes as u32 - 1;
    world.limits.max_post_bytes = limit;
    assert_eq!(world.send(posts[0].clone()), Err(Refusal::TooLarge { bytes, limit }));
    world.limits = Limits { max_post_bytes: bytes as u32, max_block_bytes: 2 * bytes as u32 };
    assert_eq!(world.block(&posts), [Ok(()), Ok(()), Err(Refusal::Busy)]);
}

#[test]
fn t4_rejects_an_asset_that_genesis_does_not_list() {
    let mut world = World::new();
    let (last, unknown) = (world.genesis.asset("T999").unwrap(), Asset(1004));
    world.fund("ann", &[(last, 1)]);
    for call in [
        Call::Faucet(vec![(USDC, 1), (unknown, 1)]),
        transfer("bob", unknown, 0),
        deposit(1, unknown, 1),
    ] {
        assert_eq!(world.call("ann", call), Err(Refusal::UnknownAsset));
    }
}

#[test]
fn t5_balances_pass_64_bits_and_never_go_negative() {
    let mut world = World::new();
    world.fund("ann", &[(USDC, u64::MAX); 3]);
    let all = 3 * u128::from(u64::MAX);
    assert_eq!(world.call("ann", transfer("bob", USDC, all + 1)), Err(Refusal::InsufficientFunds));
    assert_eq!(
        world.call("ann", transfer("bob", USDC, u128::MAX)),
        Err(Refusal::InsufficientFunds)
    );
    world.call("ann", transfer("ann", USDC, all)).unwrap();
    assert_eq!(world.balance(&id("ann"), USDC), all, "paying oneself mints nothing");
    world.call("ann", transfer("bob", USDC, all)).unwrap();
    assert_eq!([world.balance(&id("ann"), USDC), world.balance(&id("bob"), USDC)], [0, all]);
}

#[test]
fn g1_the_faucet_is_free_and_a_plain_transfer_costs_21000() {
    let mut world = World::new();
    world.fund("ann", &[(Asset::FEE, 7)]);
    assert_eq!(
        (world.state.header().gas, world.balance(&id("ann"), Asset::FEE)),
        (0, ALLOWANCE + 7)
    );

    world
        .call("ann", Call::Transfer { to: PublicKey([0; 32]), asset: Asset::FEE, amount: 7 })
        .unwrap();
    assert_eq!(
        (world.state.header().gas, world.balance(&id("ann"), Asset::FEE)),
        (21_000, ALLOWANCE - 21)
    );
}

#[test]
fn g1_gas_is_paid_before_the_amount_and_by_the_byte() {
    let mut world = World::new();
    assert_eq!(
        world.call("ann", transfer("bob", USDC, 0)),
        Err(Refusal::CannotPayGas { cost: 21 })
    );
    world.fund("ann", &[(USDC, 1)]);
    assert_eq!(
        world.call("ann", transfer("bob", Asset::FEE, ALLOWANCE - 20)),
        Err(Refusal::InsufficientFunds)
    );

    world.call("ann", deposit(1, USDC, 1)).unwrap();
    assert_eq!(world.state.header().gas, 21_000 + 16 * (1 + 4 + 32 + 80));
    let batch = u128::from(world.lone_batch_cost());
    let postage = batch + batch.div_ceil(4096);
    assert_eq!(world.balance(&id("ann"), Asset::FEE), ALLOWANCE - 23 - postage);
}

use std::sync::LazyLock;

use rand::prelude::*;
use veil_protocol::Violation;

use super::*;

/// Genesis, and blocks with every kind of effect, the last of them with three proven batches in two groups.
static HISTORY: LazyLock<(Genesis, Vec<Block>)> = LazyLock::new(|| {
    let mut world = World::new();
    let [a, b, leaving] = world.notes();
    world.fund("ann", &[(USDC, 9)]);
    world.call("ann", transfer("bob", USDC, 4)).unwrap();
    world.call("ann", Call::Exit(world.rollup.exit(&leaving, id("ann")))).unwrap();
    world.wait(FINALITY_DEPTH);
    let (swap, [a, b]) = world.rollup.owner.swap(&a, &b);
    let actions = [swap, world.rollup.owner.split(&a).0, world.rollup.owner.withdraw(&b).0];
    let witnesses = actions.map(|action| world.build(vec![action]));
    let batches = [&witnesses[..2], &witnesses[2..]].map(Group::prove);
    let pieces: Vec<_> =
        batches.iter().flat_map(|each| testing::pieces(&world.chain, each, 50_000)).collect();
    assert!(world.block(&pieces).iter().all(Result::is_ok));
    (world.genesis, world.blocks)
});

/// The state before the last block, and that block.
fn before_last(verifier: &Verifier) -> (ChainState, Block) {
    let (genesis, blocks) = &*HISTORY;
    let (last, earlier) = blocks.split_last().unwrap();
    let mut state = ChainState::genesis(genesis);
    earlier.iter().for_each(|block| drop(state.replay(block, verifier).unwrap()));
    (state, last.clone())
}

fn exported() -> Vec<u8> {
    let (genesis, blocks) = &*HISTORY;
    let mut writer = export::Writer::new(Vec::new(), genesis).unwrap();
    blocks.iter().for_each(|block| writer.write(block).unwrap());
    writer.finish().unwrap()
}

/// The number of batches in an export, if all of it is valid.
fn audit(bytes: &[u8], verifier: &Verifier) -> Result<u64, String> {
    let (genesis, blocks) = export::Reader::new(bytes).map_err(|error| error.to_string())?;
    let mut state = ChainState::genesis(&genesis);
    for block in blocks {
        state
            .replay(&block.map_err(|error| error.to_string())?, verifier)
            .map_err(|error| error.to_string())?;
    }
    Ok(state.header().rollup.batches)
}

#[test]
fn k1_a_saved_state_replays_the_next_block_like_the_original() {
    let verifier = Verifier::new(veil_proof::verify_posted).unwrap();
    let (mut original, last) = before_last(&verifier);
    let mut restored: ChainState = borsh::from_slice(&encode(&original)).unwrap();
    assert_eq!(original.replay(&last, &verifier).unwrap().settled.len(), 3);
    restored.replay(&last, &Verifier::new(veil_proof::verify_posted).unwrap()).unwrap();
    assert!(encode(&restored) == encode(&original));
}

#[test]
fn k1_rejects_a_block_whose_header_or_contents_were_changed() {
    let verifier = Verifier::new(veil_proof::verify_posted).unwrap();
    let (mut state, last) = before_last(&verifier);
    type Change = fn(&mut Block);
    let cases: [(Change, BadBlock); 6] = [
        (|block| block.header.parent.0[0] ^= 1, BadBlock::WrongParent),
        (|block| block.header.limits.max_block_bytes = u32::MAX, BadBlock::WrongLimits),
        (|block| block.header.height += 1, BadBlock::WrongHeader),
        (|block| block.header.bond += 1, BadBlock::WrongHeader),
        (|block| block.transactions.swap(0, 1), BadBlock::WrongHeader),
        (|block| drop(block.transactions.pop()), BadBlock::WrongHeader),
    ];
    for (change, fault) in cases {
        let mut bad = last.clone();
        change(&mut bad);
        assert_eq!(state.replay(&bad, &verifier).unwrap_err(), fault);
    }
    state.replay(&last, &verifier).unwrap();
}

#[test]
fn k1_a_replay_names_the_batch_that_a_dishonest_ledger_let_through() {
    let mut world = World::credulous(|_| ());
    world.notes::<1>();
    let (mut state, verifier) =
        (ChainState::genesis(&world.genesis), Verifier::new(veil_proof::verify_posted).unwrap());
    let fault = world.blocks.iter().find_map(|block| state.replay(block, &verifier).err());
    let Some(BadBlock::Transaction { index: 1, batch: Some(0), refusal }) = fault else {
        panic!("{fault:?}")
    };
    assert!(matches!(refusal, Refusal::InvalidBatch(Violation::BadProof(_))));
}

#[test]
fn an_export_gives_back_its_refusals_only_if_they_are_whole() {
    let refusals = [1, 2].map(|nonce| {
        ((HISTORY.0.operator, nonce, veil_chain::Hash([7; 32])), Refusal::InsufficientFunds)
    });
    let mut writer = export::Writer::new(Vec::new(), &HISTORY.0).unwrap();
    writer.write_refusals(&refusals).unwrap();
    let good = writer.finish().unwrap();
    let read = |bytes: &[u8]| {
        let (_, mut blocks) = export::Reader::new(bytes).ok()?;
        blocks.next().is_none().then(|| blocks.into_refusals())
    };
    assert_eq!(read(&good).unwrap(), refusals);
    for at in good.len() - 190..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 1;
        assert_eq!((read(&flipped), read(&good[..at])), (None, None), "byte {at}");
    }
}

#[test]
fn an_export_is_valid_only_if_it_is_whole_and_of_a_known_version() {
    let (good, verifier) = (exported(), Verifier::new(veil_proof::verify_posted).unwrap());
    assert_eq!(audit(&good, &verifier), Ok(4));
    let fault = |bytes: &[u8]| audit(bytes, &verifier).unwrap_err();
    assert!(fault(&good[..good.len() - 4]).contains("cut short"));
    assert!(fault(&[&good, &[0][..]].concat()).contains("after its end"));
    assert!(fault(b"hello").contains("not a ledger export"));
    assert!(fault(b"VEILLEDG\x09").contains("version 9"));
    assert!(fault(b"VEILLEDG\x01\xff\xff\xff\xff").contains("too long"));
}

#[test]
fn a_flipped_bit_in_an_export_is_found_without_a_panic() {
    let (good, verifier) = (exported(), Verifier::new(veil_proof::verify_posted).unwrap());
    let mut rng = StdRng::seed_from_u64(1);
    // Proofs are most of the bytes, so half of the flips go to the small frames at the start.
    for end in [12_000, good.len()].repeat(100) {
        let (mut bad, byte) = (good.clone(), rng.random_range(0..end));
        bad[byte] ^= 1 << rng.random_range(0..8);
        assert!(audit(&bad, &verifier).is_err(), "byte {byte}");
    }
}

#[test]
fn mangled_calls_under_good_signatures_never_panic_or_mint() {
    let (mut world, mut rng) = (World::credulous(|_| ()), StdRng::seed_from_u64(2));
    let [a, b, c] = world.notes();
    world.fund("operator", &[(USDC, u64::MAX)]);
    let exit = world.rollup.exit(&c, id("ann"));
    let claim = Call::Claim(exit.clone(), world.rollup.absence(&c));
    let actions = vec![world.rollup.owner.withdraw(&a).0, world.rollup.owner.split(&b).0];
    let group = world.batch(actions);
    let batch = group.batches[0].encode();
    let calls = [transfer("ann", USDC, 5), deposit(2, USDC, 3), Call::Exit(exit), claim]
        .map(|call| encode(&call));
    let supply = |world: &World, state: &ChainState, asset| {
        let accounts = [id("operator"), id("ann"), world.rollup.owner.account_key().public()];
        let held =
            accounts.iter().filter_map(|id| state.account(id)).map(|each| each.holdings.get(asset));
        held.sum::<u128>() + state.escrow().get(asset)
    };

    let mut accepted = 0;
    for round in 0..5000 {
        let mut bytes = calls.get(round % 5).unwrap_or(&batch).clone();
        for _ in 0..rng.random_range(1..4) {
            *bytes.choose_mut(&mut rng).unwrap() =
                *[0, 1, 0xff, rng.random()].choose(&mut rng).unwrap();
        }
        let transactions = match borsh::from_slice(&bytes) {
            _ if round % 5 == 4 => super::batches::with_data(&world, &group, &bytes),
            Ok(Call::Faucet(_)) | Err(_) => continue,
            Ok(call) => vec![world.sign("operator", call)],
        };
        let mut open = OpenBlock::new(&world.state, world.limits, 0);
        let push =
            |it: &Transaction| open.push(&it.check_signature(&world.chain)?, &world.verifier);
        accepted += usize::from(transactions.iter().try_for_each(push).is_ok());
        let after = open.seal().0;
        assert!(
            (0..8)
                .map(Asset)
                .all(|asset| supply(&world, &after, asset) <= supply(&world, &world.state, asset))
        );
    }
    assert!(accepted > 500, "only {accepted} reached the state");
}

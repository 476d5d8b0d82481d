use veil_protocol::{Batch, PostedAction, PostedGroup, Violation, Withdrawal};
use veil_sample::Owner;

use super::*;

/// A world whose next batch, proven and not yet posted, has a swap and a withdrawal.
fn with_next_batch() -> (World, Statement, Group) {
    let mut world = World::new();
    let [a, b, c] = world.notes();
    let actions = vec![world.rollup.owner.swap(&a, &b).0, world.rollup.owner.withdraw(&c).0];
    let witness = world.build(actions);
    let posted = testing::prove(&witness);
    (world, witness.statement, posted)
}

fn withdrawal(batch: &mut Batch) -> &mut Withdrawal {
    let Some(PostedAction::Withdrawal(_, withdrawal)) = batch.actions.last_mut() else {
        panic!("no withdrawal")
    };
    withdrawal
}

/// What a dishonest operator can post: a changed batch under an old proof.
fn altered(group: &Group, change: impl FnOnce(&mut Batch)) -> Group {
    let mut group = group.clone();
    change(&mut group.batches[0]);
    group
}

/// The posts of a group of one, with `data` in place of its batch.
pub fn with_data(world: &World, group: &Group, data: &[u8]) -> Vec<Transaction> {
    let (operator, chain, first) = (key("operator"), &world.chain, group.batches[0].number);
    let posted = PostedGroup { data: vec![Hash::of_upload(data).0], ..group.posted(&world.chain) };
    let data = Transaction::pieces(&operator, chain, Call::Data, first, data, 1 << 20);
    [data, Transaction::group_pieces(&operator, chain, first, &posted, 1 << 20)].concat()
}

fn is_bad_proof(result: &Result<(), Refusal>) -> bool {
    matches!(result, Err(Refusal::InvalidBatch(Violation::BadProof(_))))
}

#[test]
fn p3_a_proven_batch_pays_its_withdrawal_and_fees_out_of_escrow() {
    let (mut world, statement, mut posted) = with_next_batch();
    let Withdrawal { asset, amount, payee } = *withdrawal(&mut posted.batches[0]);
    let funds = |world: &World| {
        let escrow = world.state.escrow();
        [
            escrow.get(asset),
            world.balance(&payee, asset),
            escrow.get(Asset::FEE),
            world.balance(&id("operator"), Asset::FEE),
            world.state.fees_earned(),
        ]
    };
    let before = funds(&world);
    world.post(&posted).unwrap();

    let piece = |encoded: Vec<u8>| 21_000 + 16 * (encoded.len() as u128 + 53);
    let (data, proof) =
        (piece(posted.batches[0].encode()), piece(posted.posted(&world.chain).encode()));
    let checking = 6_000_000 + 3000;
    let cost = data.div_ceil(1000) + (proof + checking).div_ceil(1000);
    let (amount, fees) = (u128::from(amount), 2 * 24);
    assert_eq!(
        funds(&world),
        [before[0] - amount, before[1] + amount, before[2] - fees, before[3] - cost, fees]
    );
    assert_eq!(u128::from(world.state.header().gas), data + proof + checking);
    assert_eq!(world.state.header().rollup, statement.next);
    assert_eq!(world.post(&posted), Err(Refusal::AlreadyPosted));
}

#[test]
fn p3_rejects_empty_zeroed_cut_extended_and_borrowed_proofs() {
    let (mut world, _, posted) = with_next_batch();
    let (_, _, other) = with_next_batch();
    let damages: [fn(&mut Vec<u8>); 4] = [
        Vec::clear,
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(bytes.len() - 1),
        |it| it.push(0),
    ];
    for damage in damages {
        let (mut bad_head, mut bad_queries) = (posted.clone(), posted.clone());
        damage(&mut bad_head.proof.heads[0]);
        damage(&mut bad_queries.proof.queries);
        assert!(is_bad_proof(&world.post(&bad_head)) && is_bad_proof(&world.post(&bad_queries)));
    }
    let mut borrowed = posted.clone();
    borrowed.proof.queries = other.proof.queries;
    assert!(is_bad_proof(&world.post(&borrowed)));
    world.post(&posted).unwrap();
}

#[test]
fn p3_rejects_a_change_to_anything_that_the_ledger_acts_on() {
    let (mut world, _, posted) = with_next_batch();
    let changes: [fn(&mut Batch); 10] = [
        |batch| withdrawal(batch).amount += 1,
        |batch| withdrawal(batch).asset = Asset::FEE,
        |batch| withdrawal(batch).payee = id("operator"),
        |batch| batch.actions.push(batch.actions[1]),
        |batch| batch.actions.truncate(1),
        |batch| batch.actions.reverse(),
        |batch| batch.exits_paid.push(true),
        |batch| batch.nullifier_root = Digest::ZERO,
        |batch| batch.height -= 1,
        |batch| batch.parent.0[0] ^= 1,
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let result = world.post(&altered(&posted, change));
        assert!(matches!(result, Err(Refusal::InvalidBatch(_))), "change {number}: {result:?}");
    }
    world.post(&posted).unwrap();
}

#[test]
fn p3_rejects_a_deposit_beyond_the_count_that_was_proven() {
    let (mut world, _, posted) = with_next_batch();
    world.fund("ann", &[(USDC, 1)]);
    world.call("ann", deposit(1, USDC, 1)).unwrap();
    world.wait(FINALITY_DEPTH);
    let height = final_height(world.height());
    assert!(is_bad_proof(
        &world.post(&altered(&posted, |batch| (batch.inbox_entries, batch.height) = (1, height)))
    ));
}

#[test]
fn p3_rejects_a_proof_made_for_another_chain() {
    let mut genesis = testing::genesis();
    genesis.ledger.bond += 1;
    let [mut ours, mut theirs] = [World::new(), World::of(genesis, true)];
    // The same note and the same exit on both, so that only the chain id differs.
    let rules = *ours.state.rules();
    let [our_batch, their_batch] = [&mut ours, &mut theirs].map(|world| {
        world.rollup.owner = Owner::new(rules, 1).with_assets([USDC; 7]);
        let [note] = world.notes();
        world.fund("ann", &[]);
        world.call("ann", Call::Exit(world.rollup.exit(&note, id("ann")))).unwrap();
        world.wait(FINALITY_DEPTH);
        world.batch(Vec::new())
    });
    assert_eq!(our_batch.batches, their_batch.batches);
    assert!(is_bad_proof(&ours.post(&their_batch)));
    ours.post(&our_batch).unwrap();
}

#[test]
fn p3_rejects_trailing_bytes_and_a_second_encoding_of_a_field_element() {
    let (mut world, _, posted) = with_next_batch();
    let good = posted.batches[0].encode();
    let mut aliased = good.clone();
    let root = good.len() - 32;
    let word = aliased[root..].first_chunk_mut().unwrap();
    *word = (u32::from_le_bytes(*word) + 0x7f00_0001).to_le_bytes();
    for bad in [aliased, [&good, &[0][..]].concat(), vec![9; 10]] {
        let outcomes = world.block(&with_data(&world, &posted, &bad));
        assert!(matches!(outcomes[1], Err(Refusal::MalformedBatch(_))));
    }
}

#[test]
fn p1_only_the_operator_posts() {
    let (mut world, _, posted) = with_next_batch();
    world.fund("ann", &[]);
    for piece in world.pieces(&posted) {
        let signed =
            |who, nonce| Transaction::sign(&key(who), &world.chain, nonce, piece.call().clone());
        for forged in [signed("ann", 0), signed("operator", 1)] {
            assert_eq!(world.send(forged), Err(Refusal::NotOperator));
        }
    }
}

#[test]
fn p2_a_half_posted_proof_is_finished_with_smaller_pieces_and_repeats_are_free() {
    let (mut world, statement, posted) = with_next_batch();
    world.send(posted.data_pieces(&world.chain, 1 << 20).remove(0)).unwrap();
    let large = posted.proof_pieces(&world.chain, 20_000);
    assert_eq!(large[0].size(), 20_000);
    world.send(large[1].clone()).unwrap();
    assert_eq!(world.send(large[1].clone()), Err(Refusal::AlreadyPosted));

    world.limits.max_post_bytes = 6_000;
    assert!(matches!(world.send(large[0].clone()), Err(Refusal::TooLarge { .. })));
    let mut small = posted.proof_pieces(&world.chain, 6_000);
    small.reverse();
    let results = world.block(&small);
    assert_eq!(
        results.iter().filter(|result| result.is_err()).count(),
        2,
        "two lie inside the large one"
    );
    assert_eq!(world.state.header().rollup, statement.next);

    let at = |place: &Place| {
        world.blocks[place.height as usize - 1].transactions[place.index as usize].piece()
    };
    let pieces = world.settled[1].settlement.pieces.iter().filter_map(at);
    assert_eq!(Piece::join(pieces).unwrap(), statement.batch.encode());
}

#[test]
fn p2_rejects_pieces_that_are_early_out_of_bounds_or_not_what_they_name() {
    let mut world = World::new();
    let good = Piece::cut(0, &[1; 100], 100).remove(0);
    let cases = [
        (Piece { batch: 1, ..good.clone() }, Refusal::BatchAhead { next: 0 }),
        (Piece { offset: 1, ..good.clone() }, Refusal::PieceOutOfBounds),
        (
            Piece { offset: u32::MAX, total_bytes: u32::MAX, ..good.clone() },
            Refusal::PieceOutOfBounds,
        ),
        (Piece { total_bytes: (2 << 20) + 1, ..good.clone() }, Refusal::PieceOutOfBounds),
        (Piece { bytes: [].into(), ..good.clone() }, Refusal::PieceOutOfBounds),
        (Piece { bytes: [2; 100].into(), ..good }, Refusal::PiecesMismatch),
    ];
    for (piece, refusal) in cases {
        assert_eq!(world.call("operator", Call::Group(piece)), Err(refusal));
    }
}

#[test]
fn p4_a_batch_consumes_only_final_entries() {
    let mut world = World::credulous(|_| ());
    world.fund("ann", &[(USDC, 1)]);
    world.call("ann", deposit(1, USDC, 1)).unwrap();
    let statement = world.build(Vec::new()).statement;
    let at = |height| altered(&unproven(&statement), |batch| batch.height = height);
    let posted = at(world.height());
    for _ in 0..FINALITY_DEPTH {
        assert_eq!(world.post(&at(final_height(world.height()))), Err(Refusal::InboxNotFinal));
    }
    let mut greedy = posted.clone();
    greedy.batches[0].inbox_entries = u32::MAX;
    assert_eq!(world.post(&greedy), Err(Refusal::InboxNotFinal));
    world.post(&posted).unwrap();
}

#[test]
fn p5_a_batchs_height_is_final_and_never_goes_back() {
    let mut world = World::credulous(|_| ());
    let [note] = world.notes();
    let action = world.rollup.owner.withdraw(&note).0;
    let statement = world.build(vec![action]).statement;
    let at = |height| altered(&unproven(&statement), |batch| batch.height = height);
    let final_height = final_height(world.height());
    assert_eq!(world.post(&at(final_height + 1)), Err(Refusal::HeightAhead { final_height }));
    assert_eq!(world.post(&at(statement.parent.height - 1)), Err(Violation::WrongHeight.into()));
    world.post(&at(statement.parent.height)).unwrap();
}

#[test]
fn p6_even_a_broken_proof_system_cannot_overdraw_escrow_or_touch_waiting_deposits() {
    let mut world = World::credulous(|_| ());
    let [note] = world.notes();
    let action = world.rollup.owner.withdraw(&note).0;
    let statement = world.build(vec![action]).statement;
    let asset = statement.batch.actions[0].withdrawal().unwrap().asset;
    world.fund("ann", &[(asset, 1000)]);
    world.call("ann", deposit(1, asset, 1000)).unwrap();

    let escrow = world.state.escrow().get(asset) as u64;
    let taking = |amount| altered(&unproven(&statement), |batch| withdrawal(batch).amount = amount);
    assert_eq!(world.post(&taking(escrow + 1)), Err(Refusal::EscrowShort));
    world.post(&taking(escrow)).unwrap();
    assert_eq!(world.state.escrow().get(asset), 0);
}

#[test]
fn p6_escrow_holds_more_than_64_bits() {
    let mut world = World::new();
    world.fund("ann", &[(USDC, u64::MAX); 3]);
    world.call("ann", deposit(3, USDC, u64::MAX)).unwrap();
    world.wait(FINALITY_DEPTH);
    world.settle(Vec::new());
    assert_eq!(world.state.escrow().get(USDC), 3 * u128::from(u64::MAX));
}

#[test]
fn g1_an_operator_with_no_money_cannot_post_until_it_is_funded() {
    let mut world = World::credulous(|genesis| genesis.ledger.operator_funds = 1000);
    world.fund("ann", &[(USDC, 1)]);
    world.call("ann", deposit(1, USDC, 1)).unwrap();
    world.wait(FINALITY_DEPTH);
    let posted = world.batch(Vec::new());
    // It spends what the deposit paid it.
    let postage = world.state.operator_funds() - 1000;
    world.call("operator", transfer("ann", Asset::FEE, postage)).unwrap();
    assert_eq!(world.post(&posted), Err(Refusal::CannotPayGas { cost: 6003 }));
    world.call("ann", transfer("operator", Asset::FEE, 6003)).unwrap();
    world.post(&posted).unwrap();
}

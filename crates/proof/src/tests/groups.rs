//! Groups of real batches, and an aggregator that rearranges them.

use std::cell::Cell;
use std::collections::HashSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Digest, Frontier, GROUP_BATCHES_MAX, Nullifier,
    RulesVersion,
};

use super::*;
use crate::batch::Cut;
use crate::group::{context, obligations, strength};
use crate::parts::Heads;
use crate::stark::Strength;
use crate::stark::tests::assert_reaches;

/// A chain of batches, one of which has nothing to prove, with their proofs.
static BATCHES: LazyLock<Vec<(Statement, Vec<u8>)>> = LazyLock::new(|| {
    let mut sample = newest_sample(3, 100, 20);
    let deposits = Mix { deposits: 2, ..Mix::default() };
    let exit = Mix { exits: 1, ..Mix::default() };
    let proven = |mix| {
        let witness = sample.batch(mix).unwrap();
        let proof = prove_batch(&witness, || false).unwrap();
        (witness.statement, proof)
    };
    [Mix::swaps(1), deposits, Mix::swaps(1), exit].map(proven).into()
});

static GROUP: LazyLock<GroupProof> =
    LazyLock::new(|| aggregate(&batches(&[0, 1, 2, 3]), || false).unwrap());

fn batches(indexes: &[usize]) -> Vec<(&'static Statement, &'static [u8])> {
    indexes.iter().map(|&index| (&BATCHES[index].0, &BATCHES[index].1[..])).collect()
}

fn statements(indexes: &[usize]) -> Vec<&'static Statement> {
    indexes.iter().map(|&index| &BATCHES[index].0).collect()
}

/// The group's own proof of its queries, with these of its heads.
fn with_heads(indexes: &[usize]) -> GroupProof {
    let heads = indexes.iter().map(|&index| GROUP.heads[index].clone()).collect();
    GroupProof { heads, queries: GROUP.queries.clone() }
}

#[track_caller]
fn assert_rejected_for(result: Result<(), Violation>, cause: &str) {
    assert!(matches!(&result, Err(Violation::BadProof(why)) if why.contains(cause)), "{result:?}");
}

#[test]
fn a_group_verifies_whole_or_head_by_head() {
    let all = statements(&[0, 1, 2, 3]);
    assert_eq!(verify_group(&all, &GROUP), Ok(()));
    let heads = all.iter().zip(&GROUP.heads).map(|(it, head)| check_head(it, head).unwrap());
    assert_eq!(verify_queries(&Vec::from_iter(heads), &GROUP.queries), Ok(()));
}

#[test]
fn a_batch_takes_the_rows_that_its_statement_predicts() {
    let mut sample = newest_sample(4, 5_000, 600);
    for mix in
        [Mix::each(1), Mix::swaps(60), Mix::swaps(200), Mix { void_exits: 1, ..Mix::default() }]
    {
        let witness = sample.batch(mix).unwrap();
        let cut = Cut::of(&witness.statement, &prove_batch(&witness, || false).unwrap()).unwrap();
        assert_eq!(cut.inputs.len(), group_rows(&witness.statement));
    }
}

#[test]
fn a_group_of_deposits_alone_has_no_queries_and_takes_none() {
    let group = aggregate(&batches(&[1]), || false).unwrap();
    assert_eq!((group_rows(&BATCHES[1].0), group.queries.len()), (0, 0));
    assert_eq!(verify_group(&statements(&[1]), &group), Ok(()));
    assert_rejected_for(verify_group(&statements(&[1]), &with_heads(&[1])), "queries");
}

#[test]
fn g2_rejects_a_head_that_is_swapped_for_another_batchs_or_left_empty() {
    let all = statements(&[0, 1, 2, 3]);
    for heads in [[2, 1, 0, 3], [0, 1, 0, 3], [0, 1, 1, 3], [0, 0, 2, 3], [0, 1, 2, 1]] {
        let error = verify_group(&all, &with_heads(&heads)).unwrap_err().to_string();
        assert!(
            ["legs", "nullifiers", "link"].iter().any(|it| error.contains(it)),
            "{heads:?}: {error}"
        );
    }
    for heads in [&[0, 1, 2][..], &[0, 1, 2, 3, 3], &[]] {
        assert_rejected_for(verify_group(&all, &with_heads(heads)), "one head for each");
    }
}

/// Every head here is valid for its statement.
#[test]
fn g8_rejects_queries_once_a_batch_is_moved_dropped_or_repeated() {
    let orders =
        [&[2, 1, 0, 3][..], &[1, 0, 2, 3], &[0, 2, 3], &[0, 1, 2], &[0, 1, 0, 3], &[0, 1, 1, 2, 3]];
    for order in orders {
        assert_rejected_for(verify_group(&statements(order), &with_heads(order)), "queries");
    }
}

/// The aggregator has one head's answers, and proves the table that the verifier expects with them.
#[test]
fn g6_rejects_a_head_with_the_answers_of_another_proof_of_its_batch() {
    let (operator, proof) = &*HONEST;
    let [ours, other] =
        [proof, &operator.prove()].map(|it| Cut::of(operator.statement(), it).unwrap());
    let verdict = |inputs| {
        let checked = [ours.checked.clone()];
        let queries =
            queries::prove(strength(&checked), &context(&checked), &obligations(&checked), inputs)
                .unwrap();
        verify_group(
            &[operator.statement()],
            &GroupProof { heads: vec![ours.head.clone()], queries },
        )
    };
    assert_eq!(verdict(ours.inputs.clone()), Ok(()));
    assert_rejected_for(verdict(other.inputs), "queries");
}

#[test]
fn g1_rejects_a_group_that_is_empty_or_too_large() {
    let too_many_rows = GROUP_ROWS_MAX / group_rows(&BATCHES[0].0) + 1;
    assert!(too_many_rows < GROUP_BATCHES_MAX);
    for indexes in [vec![], vec![1; GROUP_BATCHES_MAX + 1], vec![0; too_many_rows]] {
        assert!(matches!(aggregate(&batches(&indexes), || false), Err(AggregateError::Size)));
        assert_rejected_for(
            verify_group(&statements(&indexes), &with_heads(&indexes)),
            "a group has",
        );
    }
    assert!(aggregate(&batches(&[1; GROUP_BATCHES_MAX]), || false).is_ok());
}

#[test]
fn g1_rejects_damaged_heads_and_queries_without_a_panic() {
    let (mut rng, statement) = (StdRng::seed_from_u64(1), statements(&[0]));
    let honest = aggregate(&batches(&[0]), || false).unwrap();
    for round in 0..600 {
        let mut group = honest.clone();
        let bytes = if round % 3 == 0 { &mut group.queries } else { &mut group.heads[0] };
        // Lengths lie near the start, and between the values.
        let at = rng.random_range(0..if round % 2 == 0 { bytes.len() } else { 200 });
        match rng.random_range(0..6) {
            0 => bytes.truncate(at),
            1 => bytes.insert(at, rng.random()),
            2 => drop(bytes.remove(at)),
            3 => bytes[at..].iter_mut().take(9).for_each(|byte| *byte = 0xff),
            4 => bytes.resize(bytes.len() << rng.random_range(1..4), 0),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        let used = allocation_counter::measure(|| {
            let error = verify_group(&statement, &group).unwrap_err().to_string();
            assert!(!error.contains("broke the verifier"), "round {round}");
        });
        assert!(used.bytes_max < 32 << 20, "round {round}: {used:?}");
    }
}

#[test]
fn an_aggregator_names_the_batch_whose_proof_is_bad() {
    let mut batches = batches(&[0, 1, 2]);
    batches[2].1 = batches[0].1;
    let expected = verify_batch(batches[2].0, batches[2].1).unwrap_err();
    let result = aggregate(&batches, || false);
    assert!(
        matches!(result, Err(AggregateError::BadBatch { index: 2, violation }) if violation == expected)
    );
}

#[test]
fn aggregating_can_be_cancelled_after_each_batch() {
    for allowed in [0, 1] {
        let asked = Cell::new(0);
        let result = aggregate(&batches(&[0, 2]), || asked.replace(asked.get() + 1) == allowed);
        assert!(matches!(result, Err(AggregateError::Cancelled)));
    }
}

#[test]
fn the_heads_of_two_proofs_of_the_same_legs_share_no_run_of_8_bytes() {
    let (operator, proof) = &*HONEST;
    let [first, second] = [proof, &operator.prove()].map(|proof| {
        let Heads(Parts { starks: [legs, _], .. }) =
            Heads::decode(&Cut::of(operator.statement(), proof).unwrap().head).unwrap();
        legs
    });
    let runs: HashSet<_> = first.windows(8).collect();
    assert_eq!(second.windows(8).filter(|run| runs.contains(run)).count(), 0);
}

/// A statement with the counts of `swaps` and `exits` on trees of `leaves`.
fn sized(version: RulesVersion, swaps: usize, exits: usize, leaves: u64) -> Statement {
    let mut statement = sample_under(version, 1, 0, 2).batch(Mix::swaps(1)).unwrap().statement;
    let leaves = leaves.min(LEAVES_MAX - (2 * swaps + exits) as u64);
    let peaks = vec![Digest::ZERO; leaves.count_ones() as usize];
    statement.parent.notes = Frontier::new(leaves, peaks).unwrap();
    statement.parent.nullifiers = leaves - 1;
    statement.batch.actions = statement.batch.actions.repeat(swaps);
    statement.new_notes.resize(2 * swaps, Digest::ZERO);
    statement.inserted.resize(2 * swaps + exits, Nullifier::MIN);
    statement
}

#[test]
fn a_group_of_any_batches_has_100_bits_and_room_for_each() {
    for version in
        [RulesVersion::Second, RulesVersion::Third, RulesVersion::Fifth, RulesVersion::Sixth]
    {
        let strength = Strength::of(version);
        for leaves in [1, 1 << 20, 200_000_000, LEAVES_MAX] {
            for swaps in [1, 4, 10, 30, 60, 120, 250, 500, 1_000, BATCH_ACTIONS_MAX] {
                for exits in [0, BATCH_INBOX_MAX] {
                    let statement = sized(version, swaps, exits, leaves);
                    assert_reaches(strength, security(&[&statement]));
                    assert!(group_rows(&statement) <= GROUP_ROWS_MAX / 4);
                }
            }
        }
        let full = sized(version, BATCH_ACTIONS_MAX, 0, 200_000_000);
        assert_reaches(strength, security(&vec![&full; GROUP_ROWS_MAX / group_rows(&full)]));
    }
}

#[test]
fn five_full_batches_at_200_million_nullifiers_share_a_group() {
    let rows = |version| 5 * group_rows(&sized(version, BATCH_ACTIONS_MAX, 0, 200_000_000));
    assert!(rows(RulesVersion::Second) <= GROUP_ROWS_MAX / 2);
    assert!(rows(RulesVersion::Third) <= GROUP_ROWS_MAX);
}

#[test]
fn four_full_batches_of_the_later_rules_share_a_group_at_any_age() {
    for leaves in [200_000_000, 26_000_000_000, LEAVES_MAX] {
        let full = |version| sized(version, BATCH_ACTIONS_MAX, 0, leaves);
        let fitting = |version| GROUP_ROWS_MAX / group_rows(&full(version));
        assert!(fitting(RulesVersion::Fifth) >= 4);
        assert_eq!(fitting(RulesVersion::Sixth), fitting(RulesVersion::Fifth));
    }
}

/// Each batch spends notes from the one before, and the last two start and continue lines.
#[test]
fn a_group_spans_the_upgrade_to_the_fifth_rules() {
    let mut sample = newest_sample(6, 100, 4);
    let mut witnesses = vec![sample.batch(Mix::swaps(1)).unwrap()];
    sample.upgrade(RulesVersion::Fifth);
    let first = Mix { first_fills: 1, withdrawals: 1, ..Mix::default() };
    let later = Mix { later_fills: 2, ..Mix::default() };
    witnesses.extend([first, later].map(|mix| sample.batch(mix).unwrap()));
    assert_group_verifies(&witnesses);
}

/// The second batch continues an order with no pin, and the last has short masks.
#[test]
fn a_group_spans_the_upgrade_to_the_sixth_rules() {
    let mut sample = sample_under(RulesVersion::Fifth, 6, 100, 8);
    let first = Mix { first_fills: 1, withdrawals: 1, ..Mix::default() };
    let mut witnesses = vec![sample.batch(first).unwrap()];
    sample.upgrade(RulesVersion::Sixth);
    let later = Mix { later_fills: 2, ..Mix::default() };
    let both = Mix { deposits: 2_100, later_fills: 2, ..first };
    witnesses.extend([later, both].map(|mix| sample.batch(mix).unwrap()));
    assert_group_verifies(&witnesses);
}

/// The first batch has only long legs, and so no signature tables. The last has both kinds of leg, closes
/// a line beside a fill of another, and has enough deposits for short masks.
#[test]
fn a_group_of_the_fifth_rules_has_long_legs_fills_and_closures() {
    let mut sample = sample_under(RulesVersion::Second, 7, 100, 8);
    sample.upgrade(RulesVersion::Fifth);
    let mut witnesses = vec![sample.batch(Mix::swaps(1)).unwrap()];
    assert!(!witnesses[0].statement.batch.has_short_leg());

    let [(first, a), (second, b)] = [(); 2].map(|()| sample.owner.deposit());
    let mut pair = sample.owner.stand(&a, &b);
    let fills = [0, 1].map(|clock| pair.fill(clock).check(sample.trees.rules()).unwrap());
    let deposits = [first, second].map(InboxEntry::Deposit).into();
    witnesses.push(sample.trees.build(1, deposits, &fills).unwrap());

    // A revocation stands for a name that collides with the line's, so one nullifier is void twice.
    let line = pair.orders[0].order.secrets().line;
    let (colliding, _) = line.closing_exits(2).next().unwrap();
    let (mut inbox, mut actions) = sample.draw(Mix { deposits: 2_100, swaps: 3, ..Mix::default() });
    inbox.extend([InboxEntry::Exit(colliding), InboxEntry::Closure(line)]);
    let [(first, a), (second, b)] = [(); 2].map(|()| sample.owner.deposit());
    inbox.extend([first, second].map(InboxEntry::Deposit));
    let mut other = sample.owner.stand(&a, &b);
    actions.extend([0, 1].map(|clock| other.fill(clock).check(sample.trees.rules()).unwrap()));
    let last = sample.trees.build(2, inbox, &actions).unwrap();
    assert_eq!(last.statement.void, [line.nullifier(1); 2]);
    assert!(last.statement.batch.has_short_leg() && last.statement.batch.long_legs() > 0);
    witnesses.push(last);
    assert_group_verifies(&witnesses);
}

#[track_caller]
fn assert_group_verifies(witnesses: &[Witness]) {
    let proofs = Vec::from_iter(witnesses.iter().map(|it| prove_batch(it, || false).unwrap()));
    let statements = Vec::from_iter(witnesses.iter().map(|it| &it.statement));
    let members = Vec::from_iter(statements.iter().copied().zip(proofs.iter().map(Vec::as_slice)));
    assert_eq!(verify_group(&statements, &aggregate(&members, || false).unwrap()), Ok(()));
}

/// The batches from before an upgrade keep their circuit, and may share a group with later ones.
#[test]
fn a_group_spans_an_upgrade_and_old_notes_stay_spendable() {
    let mut sample = sample_under(RulesVersion::Second, 5, 100, 12);
    let mut witnesses = vec![sample.batch(Mix::swaps(1)).unwrap()];
    sample.upgrade(RulesVersion::Third);
    witnesses.extend([Mix::swaps(1), Mix::each(1)].map(|mix| sample.batch(mix).unwrap()));
    let kinds =
        |it: &Witness| HashSet::from_iter(it.statement.batch.legs().map(|leg| leg.is_short()));
    let expected: [HashSet<_>; 3] = [[false].into(), [false].into(), [false, true].into()];
    assert_eq!(Vec::from_iter(witnesses.iter().map(kinds)), expected);
    assert_group_verifies(&witnesses);
}

#[test]
fn g8_rejects_queries_that_are_weaker_than_the_batchs_rules_ask() {
    let (statement, proof) = &BATCHES[0];
    let Cut { head, checked, inputs } = Cut::of(statement, proof).unwrap();
    let checked = [checked];
    let weak =
        queries::prove(Strength::Conjectured, &context(&checked), &obligations(&checked), inputs);
    let group = GroupProof { heads: vec![head], queries: weak.unwrap() };
    assert_rejected_for(verify_group(&[statement], &group), "queries");
}

//! An aggregator with its own checks off, and the one constraint group that stops each forgery.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use super::*;
use crate::queries::table::{OUTPUT, SAVED, SUM};
use crate::stark::field_hash::{Digest, RATE, halves};
use crate::stark::{Challenge, poseidon};

/// Obligations that cannot be met, and a trace that comes as close as a cheat can.
struct Forgery {
    obligations: Vec<Obligation>,
    trace: Trace,
    stopped_by: &'static str,
}

impl Forgery {
    fn new(obligations: Vec<Obligation>, inputs: &[State], stopped_by: &'static str) -> Self {
        let trace = Steps::new(&Vec::from_iter(&obligations)).trace(inputs);
        Self { obligations, trace, stopped_by }
    }
}

/// Since only one group objects, a table without that group would accept the forgery.
#[track_caller]
fn assert_rejected(forgeries: Vec<Forgery>) {
    for Forgery { obligations, trace, stopped_by } in forgeries {
        let obligations = Vec::from_iter(&obligations);
        let (tables, traces) = ([Steps::new(&obligations)], [trace]);
        assert_eq!(audit::violations(&tables, &traces), [stopped_by].into());
        let proof = stark::prove(&Posted(STRENGTH), b"", &tables, &traces).unwrap();
        assert!(verify(STRENGTH, b"", &obligations, &proof).is_err(), "{stopped_by}");
    }
}

/// Sets the constant that `inputs` would meet, as a forger's head would have it.
pub(super) fn balance(obligation: &mut Obligation, inputs: &[State]) {
    let steps = obligation.paths.iter().flat_map(|path| path.steps());
    obligation.constant = -steps.zip(inputs).map(|(step, at)| step.weigh(at)).sum::<Challenge>();
}

fn output(input: &State) -> [Digest; 2] {
    let row = poseidon::trace(&[*input], 0, poseidon::WIDTH).values;
    halves(row[OUTPUT..].try_into().unwrap())
}

/// An obligation whose first path has a leaf of several blocks that joins it, and the inputs.
fn honest() -> (Obligation, Vec<State>, Vec<Link>) {
    // Each proof has new masks, and so new positions.
    static ONE_PROOF: LazyLock<(Obligation, Vec<State>, Vec<Link>)> = LazyLock::new(with_a_join);
    ONE_PROOF.clone()
}

fn with_a_join() -> (Obligation, Vec<State>, Vec<Link>) {
    let (mut obligation, mut inputs) = met_obligation(1);
    while obligation.paths[0].leaves.values().filter(|leaf| leaf.len() > 2 * RATE).count() < 2 {
        inputs.drain(..obligation.paths.remove(0).steps().len());
    }
    balance(&mut obligation, &inputs);
    let links = links(&obligation)[..obligation.paths[0].steps().len()].to_vec();
    (obligation, inputs, links)
}

/// Changes a cell of the first path, and hashes on from there as the links say until row `until`.
/// From that row on, the true path is kept.
fn with_false_cell((row, cell): (usize, usize), until: usize) -> (Obligation, Vec<State>) {
    let (mut obligation, mut inputs, links) = honest();
    inputs[row][cell] += F::ONE;
    let mut saved = Digest::default();
    for at in 1..until {
        let [digest, capacity] = output(&inputs[at - 1]);
        let [left, right] = halves(&inputs[at]);
        let input = match links[at] {
            Link::FirstBlock => {
                saved = digest;
                [left, right]
            }
            Link::NextBlock => [left, capacity],
            Link::LeftChild => [digest, right],
            Link::RightChild => [left, digest],
            Link::Join => [saved, digest],
        };
        inputs[at] = input.as_flattened().try_into().unwrap();
    }
    balance(&mut obligation, &inputs);
    (obligation, inputs)
}

/// A false leaf, whose path turns into the true one at each row in turn, or at none.
fn false_leaves() -> Vec<Forgery> {
    let (_, true_inputs, links) = honest();
    let joining = 1 + links[1..].iter().position(|link| *link == Link::FirstBlock).unwrap();
    let join = links.iter().position(|link| *link == Link::Join).unwrap();
    let forge = |cell, until, group| {
        let (obligation, inputs) = with_false_cell(cell, until);
        Forgery::new(vec![obligation], &inputs, group)
    };
    let mut forgeries = vec![forge((0, 0), links.len(), "G6 root")];
    for (row, link) in links.iter().enumerate().skip(1) {
        let false_row = if (joining + 1..=join).contains(&row) { joining } else { 0 };
        let group = match link {
            Link::FirstBlock => continue,
            Link::NextBlock => "G6 next block",
            Link::LeftChild => "G6 left child",
            Link::RightChild => "G6 right child",
            Link::Join => "G6 join leaf",
        };
        forgeries.push(forge((false_row, 0), row, group));
    }

    // The false digest is saved while the shorter leaf is hashed, and the true one takes its place.
    for row in joining..=join {
        let group = match row {
            _ if row == joining => "G6 save",
            _ if row == join => "G6 join saved",
            _ => "G6 keep saved",
        };
        let mut forgery = forge((0, 0), joining, group);
        for row in row..join {
            forgery.trace.row_mut(row)[SAVED..SUM].copy_from_slice(&true_inputs[join][..RATE]);
        }
        forgeries.push(forgery);
    }
    forgeries
}

/// With a free capacity, a forger could run the sponge backwards from any digest.
fn free_capacity() -> Forgery {
    let rows = honest().2.len();
    let (mut obligation, inputs) = with_false_cell((0, RATE), rows);
    obligation.paths[0].root = output(&inputs[rows - 1])[0];
    Forgery::new(vec![obligation], &inputs, "G6 first block")
}

fn false_permutation() -> Forgery {
    let (obligation, inputs) = with_false_cell((0, 0), 1);
    let mut forgery = Forgery::new(vec![obligation], &inputs, "permutation");
    let true_row = poseidon::trace(&honest().1[..1], 0, poseidon::WIDTH).values;
    forgery.trace.row_mut(0)[1..poseidon::WIDTH].copy_from_slice(&true_row[1..]);
    forgery
}

/// The true path of another position, or of another root.
fn wrong_paths() -> Vec<Forgery> {
    let (obligation, inputs, _) = honest();
    let mut forgeries = Vec::new();
    for level in 0..*obligation.paths[0].leaves.keys().next_back().unwrap() {
        let mut moved = obligation.clone();
        moved.paths[0].index ^= 1 << level;
        let is_right = moved.paths[0].index >> level & 1 == 1;
        let group = if is_right { "G6 right child" } else { "G6 left child" };
        forgeries.push(Forgery::new(vec![moved], &inputs, group));
    }
    for cell in 0..RATE {
        let mut other = obligation.clone();
        other.paths[0].root[cell] += F::ONE;
        forgeries.push(Forgery::new(vec![other], &inputs, "G6 root"));
    }
    forgeries
}

/// True paths whose equation is off by one in a part of the sum.
fn off_by_one(part: usize) -> (Obligation, Vec<State>) {
    let (mut obligation, inputs) = met_obligation(1);
    obligation.constant += Challenge::new(std::array::from_fn(|i| F::from_bool(i == part)));
    (obligation, inputs)
}

/// The sum drops its error on a step, on a padding row, or between the last row and the first.
fn lost_errors() -> Vec<Forgery> {
    let mut forgeries = Vec::new();
    for part in 0..4 {
        let (obligation, inputs) = off_by_one(part);
        let height = inputs.len().next_power_of_two();
        assert!(inputs.len() + 2 < height);
        let mut forgery = Forgery::new(vec![obligation], &inputs, "G7 sum");
        for row in [1, inputs.len(), inputs.len() + 2, height][part]..height {
            forgery.trace.row_mut(row)[SUM + part] -= F::ONE;
        }
        forgeries.push(forgery);
    }
    forgeries
}

/// One proof's error makes up for the next one's, so the group's sum is zero.
fn errors_that_cancel() -> Vec<Forgery> {
    let cancel = |part| {
        let ((first, of_first), (mut second, of_second)) = (off_by_one(part), met_obligation(2));
        let mut unharmed = first.clone();
        balance(&mut unharmed, &of_first);
        second.constant -= first.constant - unharmed.constant;
        Forgery::new(vec![first, second], &[of_first, of_second].concat(), "G7 each sum is zero")
    };
    (0..4).map(cancel).collect()
}

#[test]
fn the_same_aggregator_is_accepted_when_it_changes_nothing() {
    let (obligation, inputs, _) = honest();
    assert_eq!(
        verify(
            STRENGTH,
            b"",
            &[&obligation],
            &prove(STRENGTH, b"", &[&obligation], inputs).unwrap()
        ),
        Ok(())
    );
}

#[test]
fn g6_rejects_a_false_leaf_wherever_its_path_meets_the_true_one() {
    assert_rejected(false_leaves());
    assert_rejected(vec![free_capacity(), false_permutation()]);
}

#[test]
fn g6_rejects_a_true_path_to_another_position_or_root() {
    assert_rejected(wrong_paths());
}

#[test]
fn g7_rejects_a_sum_that_loses_its_error_on_a_step_or_a_padding_row() {
    assert_rejected(lost_errors());
}

#[test]
fn g7_rejects_errors_that_cancel_across_proofs() {
    assert_rejected(errors_that_cancel());
}

#[test]
fn every_constraint_group_is_all_that_stops_some_forgery() {
    let others = vec![free_capacity(), false_permutation()];
    let forgeries = [false_leaves(), lost_errors(), errors_that_cancel(), others];
    let stopping = BTreeSet::from_iter(forgeries.iter().flatten().map(|it| it.stopped_by));
    let (obligation, inputs) = met_obligation(1);
    let table = Steps::new(&[&obligation]);
    let trace = table.trace(&inputs);
    assert_eq!(stopping, audit::evaluate(&[table], &[trace]).groups);
}

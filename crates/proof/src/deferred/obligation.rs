//! What is left to prove once a head is checked: some Merkle paths, and one linear equation.

use std::collections::BTreeMap;

use p3_field::PrimeCharacteristicRing;

use crate::stark::Challenge;
use crate::stark::field_hash::{Digest, RATE, Record, State, halves};

/// Says that the cells on `paths`, each times its weight, and `constant` add up to zero.
#[derive(Clone)]
pub struct Obligation {
    pub paths: Vec<Path>,
    pub constant: Challenge,
}

/// One opening of a Merkle tree.
#[derive(Clone)]
pub struct Path {
    pub root: Digest,
    /// Among the leaves of the tallest matrices.
    pub index: usize,
    /// The weight of each cell of a leaf, by the base-2 logarithm of its matrices' height. The
    /// leaves of shorter matrices join the path at the level that has as many nodes.
    pub leaves: BTreeMap<usize, Vec<Challenge>>,
}

/// One permutation on a path.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub link: Link,
    /// Of the first cells of the input. Only a step that takes in part of a leaf has any.
    pub weights: &'a [Challenge],
}

/// How a permutation's input follows from the permutations before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// The first block of a leaf, with a capacity of zero. The last digest is saved meanwhile.
    FirstBlock,
    /// A further block, with the last capacity.
    NextBlock,
    /// The last digest, then any sibling.
    LeftChild,
    /// Any sibling, then the last digest.
    RightChild,
    /// The saved digest, then that of the leaf that has just ended.
    Join,
}

/// The steps of a path with leaves of these heights and lengths, tallest first.
pub fn path_rows(leaves: impl IntoIterator<Item = (usize, usize)>) -> usize {
    let rows = |(index, (log_height, cells)): (usize, (usize, usize))| {
        cells.div_ceil(RATE) + if index == 0 { log_height } else { 1 }
    };
    leaves.into_iter().enumerate().map(rows).sum()
}

impl Path {
    /// From the tallest leaf to the root, as Plonky3 hashes them (rule G6).
    pub fn steps(&self) -> Vec<Step<'_>> {
        let mut steps = Vec::new();
        let climb = |link| Step { link, weights: &[] };
        let top = self.leaves.last_key_value().map_or(0, |(log_height, _)| *log_height);
        for level in 0..=top {
            if level > 0 {
                let is_right = self.index >> (level - 1) & 1 == 1;
                steps.push(climb(if is_right { Link::RightChild } else { Link::LeftChild }));
            }
            let Some(leaf) = self.leaves.get(&(top - level)) else { continue };
            steps.extend(leaf.chunks(RATE).enumerate().map(|(block, weights)| Step {
                link: if block == 0 { Link::FirstBlock } else { Link::NextBlock },
                weights,
            }));
            if level > 0 {
                steps.push(climb(Link::Join));
            }
        }
        steps
    }

    /// The input of each step, found by walking down from the root. `None` if `record` lacks one.
    pub fn inputs(&self, record: &Record) -> Option<Vec<State>> {
        let mut inputs = Vec::new();
        let (mut input, mut saved) = (record.input_to_digest(&self.root), None);
        for step in self.steps().iter().rev() {
            let [left, right] = halves(&input?);
            inputs.extend(input);
            input = match step.link {
                Link::FirstBlock => saved.take().and_then(|node| record.input_to_digest(&node)),
                Link::NextBlock => record.input_to_capacity(&right),
                Link::LeftChild => record.input_to_digest(&left),
                Link::RightChild => record.input_to_digest(&right),
                Link::Join => {
                    saved = Some(left);
                    record.input_to_digest(&right)
                }
            };
        }
        inputs.reverse();
        Some(inputs)
    }
}

impl Step<'_> {
    /// What this step adds to the sum, given its input.
    pub fn weigh(&self, input: &State) -> Challenge {
        self.weights.iter().zip(input).map(|(weight, cell)| *weight * *cell).sum()
    }
}

impl Obligation {
    /// The steps of all its paths.
    pub fn rows(&self) -> usize {
        let leaf = |(log_height, cells): (&usize, &Vec<Challenge>)| (*log_height, cells.len());
        self.paths.iter().map(|path| path_rows(path.leaves.iter().rev().map(leaf))).sum()
    }

    /// The input of every step, if the paths in `record` meet the obligation.
    pub fn answer(&self, record: &Record) -> Option<Vec<State>> {
        let (mut answer, mut sum) = (Vec::new(), self.constant);
        for path in &self.paths {
            let inputs = path.inputs(record)?;
            sum += path
                .steps()
                .iter()
                .zip(&inputs)
                .map(|(step, at)| step.weigh(at))
                .sum::<Challenge>();
            answer.extend(inputs);
        }
        (sum == Challenge::ZERO).then_some(answer)
    }
}

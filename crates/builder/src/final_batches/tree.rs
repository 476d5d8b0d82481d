//! The tree over the final batches, in memory: 64 bytes for each.

use std::convert::Infallible;

use veil_protocol::{Digest, Frontier, MultiProof};

/// The roots of the full subtrees at each level, from the leaves up.
#[derive(Default)]
pub struct BatchTree(Vec<Vec<Digest>>);

impl BatchTree {
    pub fn len(&self) -> u64 {
        self.0.first().map_or(0, |leaves| leaves.len() as u64)
    }

    pub fn extend(&mut self, leaves: &[Digest]) {
        let mut frontier = self.frontier(self.len());
        let growth = frontier.extend(leaves);
        self.0.resize(frontier.depth() as usize + 1, Vec::new());
        for (level, nodes) in (0..).zip(&mut self.0) {
            nodes.extend((nodes.len() as u64..).map_while(|index| growth.node(level, index)));
        }
    }

    pub fn truncate(&mut self, batches: u64) {
        (0..).zip(&mut self.0).for_each(|(level, nodes)| nodes.truncate(batches as usize >> level));
    }

    /// The tree as it was after the first `batches`.
    pub fn frontier(&self, batches: u64) -> Frontier {
        let levels = (0..self.0.len()).rev().filter(|level| batches >> level & 1 == 1);
        let peaks = levels.map(|level| self.0[level][(batches >> level) as usize - 1]);
        Frontier::new(batches, peaks.collect()).expect("it has so many batches")
    }

    /// The leaf of batch `number`, and its path among the first `batches`.
    pub fn open(&self, number: u64, batches: u64) -> Option<(Digest, MultiProof)> {
        (number < batches && batches <= self.len()).then_some(())?;
        let node = |level, index| Ok::<_, Infallible>(self.0[level as usize][index as usize]);
        let Ok(path) = self.frontier(batches).paths(&[number], node);
        Some((self.0[0][number as usize], path))
    }
}

//! Small full subtrees of one height, hashed side by side so that the vector lanes are full.

use veil_protocol::Digest;
use veil_protocol::lanes::parents;

/// Every node of them, by level.
pub struct Subtrees(Vec<Vec<Digest>>);

impl Subtrees {
    pub fn new(lowest: Vec<Digest>, height: u32) -> Self {
        Self::amended(lowest, height, |_, _| {})
    }

    /// `amend` may change the nodes that are so many levels above the lowest, before they are used.
    pub fn amended(lowest: Vec<Digest>, height: u32, amend: impl Fn(u32, &mut [Digest])) -> Self {
        let mut levels = vec![lowest];
        for below in 0..height {
            amend(below, &mut levels[below as usize]);
            levels.push(parents(&levels[below as usize]));
        }
        Self(levels)
    }

    pub fn roots(&self) -> &[Digest] {
        &self.0[self.0.len() - 1]
    }

    /// The node of the `nth` subtree that is `above` its lowest level, at `index` of the whole tree.
    pub fn node(&self, nth: usize, above: u32, index: u64) -> Digest {
        let width = 1 << (self.0.len() - 1 - above as usize);
        self.0[above as usize][nth * width + index as usize % width]
    }
}

/// Whether two leaves are under one node of `level`.
pub fn same(level: u32, a: &u64, b: &u64) -> bool {
    a >> level == b >> level
}

/// The nodes of `level` that are above increasing `positions`.
pub fn above(level: u32, positions: &[u64]) -> Vec<u64> {
    positions.chunk_by(|a, b| same(level, a, b)).map(|positions| positions[0] >> level).collect()
}

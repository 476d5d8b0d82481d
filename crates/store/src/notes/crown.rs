//! The note tree's upper levels, which stay in memory.

use veil_protocol::lanes::parents;
use veil_protocol::tree::DEPTH_MAX;
use veil_protocol::{Digest, Frontier};

/// The full nodes from one level up, but for those that only the base's own leaves would need.
pub struct Crown {
    lowest: u32,
    levels: Vec<Level>,
}

struct Level {
    /// The index of the first node, which is a left child.
    first: u64,
    nodes: Vec<Digest>,
}

impl Crown {
    pub fn new(base: &Frontier, lowest: u32) -> Self {
        let level = |level| {
            let peak = base.peaks().filter(|peak| peak.0 == level).map(|(.., digest)| digest);
            Level { first: base.leaves() >> level & !1, nodes: peak.collect() }
        };
        Self { lowest, levels: (lowest..=DEPTH_MAX).map(level).collect() }
    }

    /// Appends nodes to the lowest level.
    pub fn extend(&mut self, mut new: Vec<Digest>) {
        for Level { nodes, .. } in &mut self.levels {
            let unpaired = nodes.len() & !1;
            nodes.extend(new);
            new = parents(&nodes[unpaired..]);
        }
    }

    pub fn node(&self, level: u32, index: u64) -> Digest {
        let Level { first, nodes } = &self.levels[(level - self.lowest) as usize];
        nodes[(index - first) as usize]
    }
}

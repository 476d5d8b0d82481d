//! The hash tree over a settled batch's promises. The ledger keeps only its root, and a challenger
//! brings the path.

use crate::Hash;

/// The root over `leaves`. A node with no right sibling is paired with the zero hash.
pub(crate) fn root(mut leaves: Vec<Hash>) -> Hash {
    while leaves.len() > 1 {
        leaves = parents(&leaves);
    }
    leaves.pop().unwrap_or_default()
}

/// Whether `leaf` is number `index` of the `count` leaves under `root`.
pub(crate) fn holds(root: Hash, count: u32, index: u32, leaf: Hash, siblings: &[Hash]) -> bool {
    // A shorter path would let an inner node pass for a leaf.
    let depth = u64::from(count).next_power_of_two().ilog2() as usize;
    if index >= count || siblings.len() != depth {
        return false;
    }
    let climb = |node, (level, &sibling)| match index >> level & 1 {
        0u32 => parent(node, sibling),
        _ => parent(sibling, node),
    };
    siblings.iter().enumerate().fold(leaf, climb) == root
}

fn parents(nodes: &[Hash]) -> Vec<Hash> {
    nodes.chunks(2).map(|pair| parent(pair[0], pair.get(1).copied().unwrap_or_default())).collect()
}

fn parent(left: Hash, right: Hash) -> Hash {
    Hash::of("veil/ledger/promise-tree", &(left, right))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The siblings from leaf `index` up to the root.
    fn path(mut leaves: Vec<Hash>, mut index: usize) -> Vec<Hash> {
        let mut siblings = Vec::new();
        while leaves.len() > 1 {
            siblings.push(leaves.get(index ^ 1).copied().unwrap_or_default());
            leaves = parents(&leaves);
            index /= 2;
        }
        siblings
    }

    #[test]
    fn a_path_shows_one_leaf_at_one_index_only() {
        for count in 1..20u32 {
            let leaves: Vec<_> = (0..count).map(|leaf| Hash::of("test", &leaf)).collect();
            let top = root(leaves.clone());
            for (index, &leaf) in (0..count).zip(&leaves) {
                let siblings = path(leaves.clone(), index as usize);
                for claimed in 0..2 * count {
                    assert_eq!(holds(top, count, claimed, leaf, &siblings), claimed == index);
                }
                assert_eq!(holds(top, count, index, top, &[]), count == 1);
            }
        }
    }
}

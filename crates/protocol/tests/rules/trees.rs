use rand::prelude::*;
use veil_protocol::field::compress;
use veil_protocol::tree::depth_for;
use veil_protocol::*;

fn leaf(position: u64) -> Digest {
    Nullifier::of_deposit(&PublicKey([0; 32]), position, 0).block()
}

/// The definition, with no sharing and no shortcuts.
fn node(leaves: u64, level: u32, index: u64) -> Digest {
    match level {
        0 if index < leaves => leaf(index),
        0 => Digest::ZERO,
        _ => compress(&node(leaves, level - 1, 2 * index), &node(leaves, level - 1, 2 * index + 1)),
    }
}

#[test]
fn b5_the_frontier_gives_the_root_of_the_whole_tree() {
    let mut frontier = Frontier::default();
    for leaves in 0..70 {
        assert_eq!(frontier.root(), node(leaves, depth_for(leaves), 0), "{leaves} leaves");
        assert!(frontier.peaks().all(|(level, index, peak)| peak == node(leaves, level, index)));
        frontier.push(leaf(leaves));
    }
}

#[test]
fn a_multiproof_needs_exactly_its_siblings() {
    let mut rng = StdRng::seed_from_u64(1);
    for leaves in 1..70 {
        let depth = depth_for(leaves);
        let positions: Vec<_> =
            (0..leaves).filter(|at| *at == leaves / 2 || rng.random_bool(0.2)).collect();
        let opened: Vec<_> = positions.iter().map(|at| (*at, leaf(*at))).collect();
        let needed = MultiProof::siblings_needed(depth, &positions).into_iter();
        let mut proof = MultiProof {
            siblings: needed.map(|(level, index)| node(leaves, level, index)).collect(),
        };
        assert_eq!(proof.root(depth, &opened), Some(node(leaves, depth, 0)));
        assert_eq!(proof.root(depth, &[&opened[..], &opened[..1]].concat()), None);
        proof.siblings.push(Digest::ZERO);
        assert_eq!(proof.root(depth, &opened), None);
    }
}

#[test]
fn a_leaf_shows_only_what_lies_strictly_inside_its_gap_absent() {
    let [low, inside, high] = [1, 2, 3].map(|byte| Nullifier([byte; 28]));
    let leaf = IndexedLeaf { key: low, next: high };
    let root = compress(&leaf.hash(), &Digest::ZERO);
    let proof = AbsenceProof { index: 0, leaf, path: MultiProof { siblings: vec![Digest::ZERO] } };
    assert_eq!(
        [low, inside, high].map(|key| proof.shows_absent(&key, &root, 1)),
        [false, true, false]
    );
    assert!(!proof.shows_absent(&inside, &Digest::ZERO, 1));
}

#[test]
fn appending_many_leaves_at_once_agrees_with_appending_each() {
    let (mut at_once, mut each) = (Frontier::default(), Frontier::default());
    for count in [0, 1, 1, 2, 0, 3, 1, 8, 47, 1, 64, 131] {
        let leaves: Vec<_> = (each.leaves()..).take(count).map(leaf).collect();
        at_once.extend(&leaves);
        leaves.into_iter().for_each(|leaf| each.push(leaf));
        assert_eq!(at_once, each);
    }
}

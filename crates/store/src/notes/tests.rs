use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::saved::SUBTREE_LEVELS;
use super::*;
use crate::digest_bytes::from_bytes;

fn leaf(position: u64) -> Digest {
    from_bytes(blake3::hash(&position.to_le_bytes()).as_bytes())
}

fn leaves(start: u64, len: usize) -> Vec<Digest> {
    (start..).take(len).map(leaf).collect()
}

fn built_afresh(count: u64, live: &[(u64, Commitment)]) -> NoteTree {
    NoteTree::from_leaves(count, live, leaves)
}

fn assert_paths_lead_to_root(tree: &NoteTree, notes: &[(u64, Commitment)]) {
    let paths = tree.paths(notes.iter().map(|(position, _)| *position)).unwrap();
    assert_eq!(paths.root(tree.frontier.depth(), notes), Some(tree.frontier.root()));
}

#[test]
fn pushing_and_forgetting_keep_exactly_the_nodes_that_live_notes_need() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut tree = NoteTree::default();
    for position in 0..600 {
        tree.push(leaf(position), rng.random_bool(0.8));
        while rng.random_bool(if position % 200 < 130 { 0.2 } else { 0.7 }) {
            let note = tree.live().choose(&mut rng).map(|(_, note)| *note);
            tree.forget([&note.unwrap_or_default()]);
        }

        let live: Vec<_> = tree.live().map(|(position, note)| (position, *note)).collect();
        assert_eq!(tree, built_afresh(position + 1, &live), "after leaf {position}");
        assert!(tree.saved() == Saved::from_leaves(position + 1, &live, leaves));
        if let Some(one) = live.iter().choose(&mut rng) {
            assert_paths_lead_to_root(&tree, &[*one]);
            assert_paths_lead_to_root(&tree, &live);
        }
    }
}

#[test]
fn building_in_subtrees_agrees_with_pushing() {
    let mut tree = NoteTree::default();
    let subtree = 1 << SUBTREE_LEVELS;
    for count in [subtree - 1, subtree, subtree + 1, 2 * subtree, 3 * subtree + 77] {
        for position in tree.frontier.leaves()..count {
            tree.push(leaf(position), position % 5_461 == 0);
        }
        let live: Vec<_> = tree.live().map(|(position, note)| (position, *note)).collect();
        assert_eq!(tree, built_afresh(count, &live), "{count} leaves");
        assert_paths_lead_to_root(&tree, &live);
    }
}

#[test]
fn a_forgotten_note_has_no_position_or_path_after_decoding_either() {
    let mut tree = NoteTree::default();
    (0..5).for_each(|position| tree.push(leaf(position), true));
    tree.forget([&leaf(3)]);
    let tree = NoteTree::decode(&tree.encode()).unwrap();

    assert_eq!(tree.position(&leaf(2)), Some(2));
    assert_eq!(tree.position(&leaf(3)), None);
    assert!(tree.paths([2, 3]).is_none());
    assert_paths_lead_to_root(&tree, &[(2, leaf(2))]);
}

/// Appends up to 200 leaves, and forgets about a third of the live notes.
fn trade(tree: &mut NoteTree, rng: &mut StdRng) {
    let start = tree.frontier.leaves();
    let notes: Vec<_> = (start..).take(rng.random_range(0..200)).map(leaf).collect();
    tree.extend(&notes, |position| position % 300 < 170 && position % 7 != 0);
    let spent: Vec<_> =
        tree.live().map(|(_, note)| *note).filter(|_| rng.random_bool(0.3)).collect();
    tree.forget(&spent);
}

#[test]
fn whole_batches_leave_the_same_tree_as_building_afresh_across_restarts() {
    let (mut tree, mut rng) = (NoteTree::default(), StdRng::seed_from_u64(2));
    for batch in 0..60 {
        trade(&mut tree, &mut rng);
        if batch % 3 == 0 {
            tree = NoteTree::decode(&tree.encode()).unwrap();
        }
        let live: Vec<_> = tree.live().map(|(position, note)| (position, *note)).collect();
        assert!(tree.saved() == Saved::from_leaves(tree.frontier.leaves(), &live, leaves));
        if !live.is_empty() {
            assert_paths_lead_to_root(&tree, &Vec::from_iter(live.into_iter().step_by(5)));
        }
        assert!(tree.paths([tree.frontier.leaves()]).is_none());
    }
}

#[test]
fn a_snapshot_keeps_the_tree_as_it_was() {
    let (mut tree, mut rng) = (NoteTree::default(), StdRng::seed_from_u64(3));
    let mut taken = Vec::new();
    for _ in 0..20 {
        trade(&mut tree, &mut rng);
        taken.push((tree.snapshot(), tree.encode()));
    }
    assert!(taken.into_iter().all(|(snapshot, then)| snapshot.encode() == then));
}

#[test]
fn a_stored_tree_with_misplaced_nodes_is_refused() {
    let edits: [fn(&mut Saved); 3] = [
        |saved| saved.live.swap(0, 1),
        |saved| saved.live.push((5, leaf(5))),
        |saved| saved.siblings.swap(0, 1),
    ];
    for edit in edits {
        let mut saved = built_afresh(5, &[(1, leaf(1)), (4, leaf(4))]).saved();
        edit(&mut saved);
        assert!(borsh::from_slice::<NoteTree>(&borsh::to_vec(&saved).unwrap()).is_err());
    }
}

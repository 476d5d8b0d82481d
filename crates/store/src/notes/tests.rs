use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{Aged, Elements};

use super::*;
use crate::aged;

fn random_notes(rng: &mut StdRng, count: usize) -> Vec<Commitment> {
    (0..count).map(|_| Elements(rng.random())).collect()
}

fn random_base(rng: &mut StdRng, leaves: u64) -> Frontier {
    Frontier::new(leaves, random_notes(rng, leaves.count_ones() as usize)).unwrap()
}

/// `notes` are all the leaves after the `base`.
fn check_paths(tree: &NoteTree, base: &Frontier, notes: &[Commitment], rng: &mut StdRng) {
    let mut model = base.clone();
    notes.iter().for_each(|note| model.push(*note));
    assert_eq!(tree.frontier(), &model);
    for share in [0.01, 0.3, 1.0] {
        let is_wanted = |at: &usize| *at == 0 || at + 1 == notes.len() || rng.random_bool(share);
        let wanted = (0..notes.len()).filter(is_wanted);
        let leaves: Vec<_> = wanted.map(|at| (base.leaves() + at as u64, notes[at])).collect();
        let (positions, wanted): (Vec<_>, Vec<_>) = leaves.iter().copied().unzip();
        let (found, paths) = tree.open_leaves(&positions).unwrap();
        assert_eq!(found, wanted);
        assert_eq!(paths.root(model.depth(), &leaves), (!notes.is_empty()).then(|| model.root()));
    }
}

#[test]
fn paths_lead_to_the_root_from_any_base_and_after_going_back_to_any_length() {
    let mut rng = StdRng::seed_from_u64(1);
    for leaves in [0, 1, 15, 16, 17, 255, 256, 4095, 0x5a5a5, (1 << 39) - 300] {
        let (dir, base) = (tempfile::tempdir().unwrap(), random_base(&mut rng, leaves));
        let mut tree = NoteTree::open(dir.path(), base.clone(), leaves).unwrap();
        let mut notes = Vec::new();
        for count in [0, 1, 1, 1, 13, 16, 224, 1, 700, 20_000] {
            let new = random_notes(&mut rng, count);
            tree.extend(&new).unwrap();
            notes.extend(new);
            check_paths(&tree, &base, &notes, &mut rng);
        }
        assert_eq!(NoteTree::leaves_held(dir.path(), &base).unwrap(), tree.frontier().leaves());
        for kept in [4096, 1000, 256, 17, 1, 0] {
            notes.truncate(kept);
            tree = NoteTree::open(dir.path(), base.clone(), leaves + kept as u64).unwrap();
            check_paths(&tree, &base, &notes, &mut rng);
        }
    }
}

#[test]
fn a_position_under_the_base_or_past_the_end_is_refused() {
    let (mut rng, dir) = (StdRng::seed_from_u64(2), tempfile::tempdir().unwrap());
    let base = random_base(&mut rng, 100);
    let mut tree = NoteTree::temporary(&Location::new(dir.path()), base, 10).unwrap();
    tree.extend(&random_notes(&mut rng, 10)).unwrap();
    for positions in [&[99][..], &[110], &[101, 101], &[102, 101]] {
        assert!(matches!(tree.open_leaves(positions), Err(Error::MisplacedInput)));
    }
}

#[test]
fn a_damaged_note_gives_no_path_and_is_not_held_afterwards() {
    let mut rng = StdRng::seed_from_u64(3);
    for name in ["notes-0", "notes-4"] {
        let (dir, base) = (tempfile::tempdir().unwrap(), Frontier::default());
        let mut tree = NoteTree::open(dir.path(), base.clone(), 0).unwrap();
        tree.extend(&random_notes(&mut rng, 1000)).unwrap();
        let mut bytes = fs::read(dir.path().join(name)).unwrap();
        bytes[40] ^= 1;
        fs::write(dir.path().join(name), bytes).unwrap();
        assert!(matches!(tree.open_leaves(&[3]), Err(Error::DamagedCache { .. })), "{name}");
        assert_eq!(NoteTree::leaves_held(dir.path(), &base).unwrap(), 0);
    }
}

#[test]
fn the_aged_frontier_is_that_of_its_leaves_one_after_another() {
    for count in [0, 1, 20, 1 << 14, 3 << 14, 100_001] {
        let (aged, location) = (Aged { seed: [5; 32], count }, Location::new(std::env::temp_dir()));
        let tree = aged::note_tree(&location, &aged, &[]).unwrap();
        assert_eq!(tree.frontier(), &aged::note_frontier(&aged));
    }
}

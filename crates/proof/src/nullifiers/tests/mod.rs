//! Honest batches of every shape can be proven.

mod batches;
mod cheats;
mod model;
mod search;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Digest, Nullifier, RollupState};

pub(crate) use self::model::Model;
use self::model::{key, random_keys};
use super::*;
use crate::deferred::Plain;
use crate::stark::{self, audit};

fn tables(claim: &Claim) -> Vec<NullifierTable> {
    tables_with(claim, &[log_height_for(claim.hashes_max())])
}

fn traces(claim: &Claim, draft: &Draft) -> Vec<Trace> {
    traces_with(claim, draft, &[log_height_for(claim.hashes_max())])
}

fn honest_traces(model: &Model, claim: &Claim) -> Vec<Trace> {
    traces(claim, &honest_draft(claim, &model.witness()).unwrap())
}

#[track_caller]
fn assert_provable(model: &Model, inserted: &[Nullifier], found: &[Nullifier]) {
    let claim = model.claim(inserted, found);
    let draft = honest_draft(&claim, &model.witness()).unwrap();
    assert!(draft.hashes.len() <= claim.hashes_max());
    assert_eq!(audit::violations(&tables(&claim), &traces(&claim, &draft)), [].into());
}

fn proof_verifies(claim: &Claim, traces: &[Trace]) -> bool {
    let tables = tables(claim);
    let proof = stark::prove(&Plain::default(), b"test", &tables, traces).unwrap();
    stark::verify(&Plain::default(), b"test", &tables, &proof).is_ok()
}

#[test]
fn the_model_starts_from_the_protocols_empty_set() {
    assert_eq!(Model::of(&[]).root(), RollupState::empty().nullifier_root);
}

#[test]
fn any_number_of_keys_goes_into_a_tree_of_any_size() {
    let mut rng = StdRng::seed_from_u64(1);
    for size in 0..=17 {
        let keys = random_keys(&mut rng, size);
        let model = Model::of(&keys);
        for inserted in [0, 1, 2, 3, 8, 15, 40] {
            let found = &keys[..rng.random_range(0..=size)];
            assert_provable(&model, &random_keys(&mut rng, inserted), found);
        }
    }
}

#[test]
fn keys_in_one_gap_go_in_in_any_order() {
    let model = Model::of(&[key(5, 0), key(5, 4)]);
    for order in [[1, 2, 3], [1, 3, 2], [2, 1, 3], [2, 3, 1], [3, 1, 2], [3, 2, 1]] {
        assert_provable(&model, &order.map(|last| key(5, last)), &[key(5, 0), key(5, 4)]);
    }
}

#[test]
fn keys_next_to_the_bounds_and_limbs_furthest_apart_go_in() {
    let mut largest = Nullifier::MAX;
    largest.0[Nullifier::BYTES - 1] -= 1;
    let limb_max = (1 << 28) - 1;
    for key in [key(0, 1), key(0, limb_max), key(limb_max, 0), largest] {
        assert_provable(&Model::of(&[]), &[key], &[]);
    }
}

#[test]
fn trees_of_up_to_2_to_the_40_leaves_are_proven() {
    let mut rng = StdRng::seed_from_u64(2);
    for leaves in [200_000_001, 1 << 32, (1 << 39) - 2, LEAVES_MAX - 12] {
        let indexes: Vec<_> = (0..6).map(|_| rng.random_range(0..leaves - 1)).collect();
        let model = Model::sparse(&mut rng, leaves, &indexes);
        let claim = model.claim(&random_keys(&mut rng, 12), &[model.known[&indexes[3]].key]);
        assert!(proof_verifies(&claim, &honest_traces(&model, &claim)));
    }
}

#[test]
fn the_tables_hold_paths_that_share_as_little_as_they_can() {
    // One key after each of 16 evenly spread leaves, and the last leaf apart from them all.
    let spread = Vec::from_iter((0..16).map(|i| i << 20));
    let model = Model::sparse(&mut StdRng::seed_from_u64(5), 1 << 24, &spread);
    let just_after = |mut key: Nullifier| {
        key.0[Nullifier::BYTES - 1] += 1;
        key
    };
    let inserted = Vec::from_iter(spread.iter().map(|index| just_after(model.known[index].key)));
    let claim = model.claim(&inserted, &[]);
    let hashes = honest_draft(&claim, &model.witness()).unwrap().hashes.len();
    assert!((hashes..hashes + 10).contains(&claim.hashes_max()), "{hashes}");
}

#[test]
fn a_tall_hash_table_is_proven() {
    let mut rng = StdRng::seed_from_u64(6);
    let indexes = Vec::from_iter((0..2400).map(|i| i << 28));
    let model = Model::sparse(&mut rng, 1 << 39 | 1 << 38, &indexes);
    let found = Vec::from_iter(indexes.iter().map(|index| model.known[index].key));
    let claim = model.claim(&random_keys(&mut rng, 3), &found);
    assert_eq!(tables(&claim)[1].log_height(), 18);
    assert!(honest_draft(&claim, &model.witness()).unwrap().hashes.len() > 1 << 17);
    assert!(proof_verifies(&claim, &honest_traces(&model, &claim)));
}

#[test]
fn batches_of_every_size_have_100_bits_of_security() {
    let mut rng = StdRng::seed_from_u64(7);
    let (exits, legs) = (BATCH_INBOX_MAX, 2 * BATCH_ACTIONS_MAX);
    for (inserted, found) in
        [(1, 0), (1_000, 0), (1_500, 0), (legs, 0), (legs + exits, 0), (legs, exits)]
    {
        let keys = [inserted, found].map(|count| random_keys(&mut rng, count));
        let claim = Model::of(&[]).bare_claim(&keys[0], &keys[1]);
        let claim = Claim { leaves: LEAVES_MAX - inserted as u64, ..claim };
        let level = stark::security(&Plain::default(), &tables(&claim));
        assert!(level.proven_bits >= 100.0, "{level:?}");
    }
}

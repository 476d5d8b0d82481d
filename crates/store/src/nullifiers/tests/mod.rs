mod restarts;

use std::collections::BTreeSet;
use std::fs;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use veil_protocol::tree::depth_for;
use veil_protocol::{Aged, Frontier, IndexedLeaf, RollupState};

use super::tree::Placed;
use super::*;
use crate::aged;
use crate::key::{Key, KeySource};
use crate::spent::{Checkpoints, index};

/// A set beside the plainest model of it: every key, by position.
struct Fixture {
    set: NullifierSet,
    keys: Vec<Nullifier>,
    aged: Aged,
    location: Location,
    rng: StdRng,
    _dir: TempDir,
}

impl Fixture {
    fn new(count: u64, memory_bytes: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let location = Location { memory_bytes, ..Location::new(dir.path().join("set")) };
        let aged = Aged { seed: [7; 32], count };
        let state = aged::state(&aged, dir.path()).unwrap();
        let set = NullifierSet::open(&location, &aged, &state).unwrap();
        let mut keys = vec![Key::default(); count as usize + 1];
        aged.read_keys(0, &mut keys).unwrap();
        let keys = keys.into_iter().map(Nullifier).collect();
        Self { set, keys, aged, location, rng: StdRng::seed_from_u64(count), _dir: dir }
    }

    /// Random keys that share their first `shared` bytes, as a grinding attacker's would.
    fn fresh(&mut self, count: usize, shared: usize) -> Vec<Nullifier> {
        let key = |_| {
            let mut key: Key = self.rng.random();
            key[..shared].fill(0x55);
            Nullifier(key)
        };
        (0..count).map(key).collect()
    }

    fn model_leaves(&self) -> Vec<IndexedLeaf> {
        let sorted: BTreeSet<_> = self.keys.iter().chain([&Nullifier::MAX]).collect();
        let next =
            |key| **sorted.range::<&Nullifier, _>((Excluded(&key), Unbounded)).next().unwrap();
        self.keys.iter().map(|key| IndexedLeaf { key: *key, next: next(key) }).collect()
    }

    fn model_root(&self) -> Digest {
        let mut frontier = Frontier::default();
        self.model_leaves().iter().for_each(|leaf| frontier.push(leaf.hash()));
        frontier.root()
    }

    /// Inserts, and checks the witness, the new root and every index against the model.
    fn insert_and_check(&mut self, nullifiers: &[Nullifier]) {
        let void: Vec<_> = self.keys[1..].sample(&mut self.rng, 2).copied().collect();
        let (leaves, root) = (self.model_leaves(), self.set.root());
        let witness = self.set.insert_with_witness(nullifiers, &void).unwrap();

        let inserted: BTreeSet<_> = nullifiers.iter().collect();
        let wanted = |(position, leaf): &Placed| {
            inserted.range::<&Nullifier, _>(&leaf.key..&leaf.next).next().is_some()
                || void.contains(&leaf.key)
                || *position as usize == self.keys.len() - 1
        };
        assert_eq!(witness.opened, (0..).zip(leaves).filter(wanted).collect::<Vec<_>>());
        let hashes: Vec<_> = witness.opened.iter().map(|(at, leaf)| (*at, leaf.hash())).collect();
        assert_eq!(witness.paths.root(depth_for(self.keys.len() as u64), &hashes), Some(root));

        self.keys.extend(nullifiers);
        assert_eq!(self.set.root(), self.model_root());
        self.check_indexes();
    }

    fn check_indexes(&self) {
        let found = self.set.reader().indexes_of(&self.keys[1..]).unwrap();
        assert!(found.into_iter().eq((0..self.set.count()).map(Some)));
    }

    /// Writes the index's entries to its file.
    fn settle(&mut self) {
        (0..2).for_each(|_| self.set.checkpoint().save().unwrap());
        let (index, floor) = (&self.set.spent.shared.index, self.set.tree.len());
        (0..index::SHARDS).for_each(|shard| index.merge(shard, floor, false).unwrap());
    }

    fn state(&self) -> RollupState {
        RollupState {
            nullifiers: self.set.count(),
            nullifier_root: self.set.root(),
            ..RollupState::empty()
        }
    }

    /// As if the process had ended: the set no longer saves or deletes a checkpoint.
    fn close(&self) {
        self.set.spent.shared.checkpoints.iter().for_each(Checkpoints::close);
    }

    /// The fixture's own set must be replaced before it is used again.
    fn reopen(&self, state: &RollupState) -> Result<NullifierSet, Error> {
        self.close();
        NullifierSet::open(&self.location, &self.aged, state)
    }

    fn edit_file(&self, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = fs::read(self.location.key_file()).unwrap();
        edit(&mut bytes);
        fs::write(self.location.key_file(), bytes).unwrap();
    }
}

#[test]
fn a_set_grown_from_nothing_matches_the_model_at_every_depth() {
    let mut fixture = Fixture::new(0, 1 << 30);
    assert_eq!(fixture.set.root(), RollupState::empty().nullifier_root);
    for count in [0, 1, 1, 1, 1, 3, 1, 7, 47, 1, 1, 63, 1, 400] {
        let nullifiers = fixture.fresh(count, 0);
        fixture.insert_and_check(&nullifiers);
        fixture.set = fixture.reopen(&fixture.state()).unwrap();
        assert_eq!(fixture.set.root(), fixture.model_root());
    }
}

#[test]
fn an_aged_set_matches_the_model_in_memory_and_on_disk() {
    for memory_bytes in [0, 1 << 18, 1 << 30] {
        let mut fixture = Fixture::new(15_000, memory_bytes);
        assert_eq!(fixture.set.root(), fixture.model_root());
        for _ in 0..3 {
            let nullifiers = fixture.fresh(1_000, 0);
            fixture.insert_and_check(&nullifiers);
        }
    }
}

#[test]
fn keys_ground_into_one_shard_or_one_tag_are_still_told_apart() {
    let mut fixture = Fixture::new(100, 0);
    // Enough for the shard to be merged many times, and to reach the disk.
    for (count, shared) in [(300, 6), (9_000, 2), (600, 4), (50, 6)] {
        let nullifiers = fixture.fresh(count, shared);
        fixture.insert_and_check(&nullifiers);
        fixture.settle();
        fixture.check_indexes();
        for absent in fixture.fresh(20, shared) {
            assert_eq!(fixture.set.reader().index_of(&absent).unwrap(), None);
        }
    }
    fixture.set = fixture.reopen(&fixture.state()).unwrap();
    let nullifiers = fixture.fresh(50, 6);
    fixture.insert_and_check(&nullifiers);
}

#[test]
fn n1_a_spent_or_repeated_nullifier_is_refused_and_changes_nothing() {
    let mut fixture = Fixture::new(100, 1 << 30);
    let [new, other] = fixture.fresh(2, 0)[..] else { unreachable!() };
    let before = fixture.state();
    for bad in [fixture.keys[40], new, Nullifier::MIN, Nullifier::MAX] {
        let refused = fixture.set.insert(&[new, other, bad]);
        assert!(matches!(refused, Err(Error::AlreadySpent(named)) if named == bad));
    }
    let refused = fixture.set.insert_with_witness(&[new], &[other]);
    assert!(matches!(refused, Err(Error::NotSpent(named)) if named == other));

    assert_eq!(fixture.state(), before);
    assert_eq!(fixture.set.reader().index_of(&new).unwrap(), None);
    fixture.insert_and_check(&[new, other]);
}

#[test]
fn only_an_unspent_nullifier_can_be_shown_absent() {
    let mut fixture = Fixture::new(1_000, 1 << 30);
    let (root, absent) = (fixture.set.root(), fixture.fresh(1, 0)[0]);
    assert!(fixture.set.prove_absent(&absent).unwrap().shows_absent(&absent, &root, 1_000));

    let (note, _) = aged::spent_note(&fixture.aged, 3).unwrap();
    let spent = note.head.nullifier();
    assert!(matches!(fixture.set.prove_absent(&spent), Err(Error::AlreadySpent(_))));
    assert_eq!(fixture.set.reader().index_of(&spent).unwrap(), Some(3));
}

#[test]
fn reopening_drops_later_nullifiers_and_a_torn_tail() {
    let mut fixture = Fixture::new(100, 1 << 30);
    let (kept, dropped) = (fixture.fresh(10, 0), fixture.fresh(10, 0));
    fixture.insert_and_check(&kept);
    let (saved, (path, bytes)) = (fixture.state(), fixture.set.key_file());
    fixture.set.insert(&dropped).unwrap();
    fixture.edit_file(|bytes| bytes.extend([1, 2, 3]));

    fixture.set = fixture.reopen(&saved).unwrap();
    assert_eq!(fs::metadata(path).unwrap().len(), bytes);
    assert_eq!(fixture.set.reader().index_of(&dropped[0]).unwrap(), None);
    fixture.insert_and_check(&dropped);
}

#[test]
fn a_damaged_short_or_newer_file_is_refused() {
    let mut fixture = Fixture::new(100, 1 << 30);
    let nullifiers = fixture.fresh(10, 0);
    fixture.insert_and_check(&nullifiers);
    let good = fs::read(fixture.location.key_file()).unwrap();
    let error_after = |edit: &dyn Fn(&mut Vec<u8>)| {
        fixture.edit_file(|bytes| {
            bytes.clone_from(&good);
            edit(bytes);
        });
        fixture.reopen(&fixture.state()).err().unwrap()
    };

    for at in [0, 12, 39, 1_000, good.len() - 1] {
        let error = error_after(&|bytes| bytes[at] ^= 1);
        assert!(matches!(error, Error::DamagedKeyFile { .. }), "byte {at}: {error}");
    }
    for bit in 0..32 {
        let error = error_after(&|bytes| bytes[8 + bit / 8] ^= 1 << (bit % 8));
        assert!(matches!(error, Error::DamagedKeyFile { .. }), "version's bit {bit}: {error}");
    }
    for filler in [0, 0xff] {
        let error = error_after(&|bytes| bytes[500..2_000].fill(filler));
        assert!(matches!(error, Error::DamagedKeyFile { .. }), "{error}");
    }
    let error = error_after(&|bytes| bytes.truncate(good.len() - 1));
    assert!(matches!(error, Error::ShortKeyFile { found: 109, expected: 110, .. }), "{error}");
    let error = error_after(&|bytes| bytes[8] = 2);
    assert!(matches!(error, Error::UnknownKeyFileVersion { found: 2, .. }), "{error}");
}

#[test]
fn a_key_that_is_damaged_while_the_set_is_open_never_leads_to_a_new_root() {
    for is_spent in [false, true] {
        let mut fixture = Fixture::new(1, 1 << 30);
        let root = fixture.set.root();
        fixture.edit_file(|bytes| *bytes.last_mut().unwrap() ^= 1);
        let nullifier = if is_spent { fixture.keys[1] } else { fixture.fresh(1, 0)[0] };
        // The set's own check may come first.
        let error = fixture.set.insert_with_witness(&[nullifier], &[]).unwrap_err();
        assert!(error.to_string().contains("nullifiers is damaged"), "{error}");
        assert!(matches!(fixture.set.insert(&[nullifier]), Err(Error::Withdrawn { .. })));
        assert_eq!(fixture.set.root(), root);
    }
}

#[test]
fn a_damaged_aged_file_is_written_afresh_but_a_wrong_genesis_is_refused() {
    let fixture = Fixture::new(100, 1 << 30);
    fixture.edit_file(|bytes| bytes[1_000] ^= 1);
    assert_eq!(fixture.reopen(&fixture.state()).unwrap().root(), fixture.model_root());

    let wrong = RollupState { nullifier_root: Digest::ZERO, ..fixture.state() };
    assert!(matches!(fixture.reopen(&wrong), Err(Error::WrongAgedRoot)));
}

#[test]
fn a_temporary_set_leaves_no_file_and_one_that_cannot_fit_is_not_started() {
    let fixture = Fixture::new(100, 0);
    let dir = tempfile::tempdir().unwrap();
    let location = Location::new(dir.path());
    let set = NullifierSet::temporary(&location, &fixture.aged).unwrap();
    assert_eq!(set.root(), fixture.model_root());
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);

    let huge = Aged { count: u64::MAX, ..fixture.aged };
    assert!(matches!(NullifierSet::temporary(&location, &huge), Err(Error::NoRoom { .. })));
}

#[test]
fn a_reader_is_exact_while_the_writer_inserts_and_merges() {
    let mut fixture = Fixture::new(0, 0);
    let (nullifiers, absent) = (fixture.fresh(20_000, 2), fixture.fresh(100, 2));
    let (reader, inserted) = (fixture.set.reader(), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for batch in nullifiers.chunks(100) {
                fixture.set.insert(batch).unwrap();
                fixture.set.checkpoint().save().unwrap();
                inserted.fetch_add(batch.len(), Ordering::Release);
            }
        });
        while !writer.is_finished() {
            let done = inserted.load(Ordering::Acquire);
            let index = fixture.rng.random_range(0..nullifiers.len());
            let found = reader.index_of(&nullifiers[index]).unwrap();
            assert!(found == Some(index as u64) || (found.is_none() && index >= done));
            assert_eq!(reader.index_of(&absent[index % absent.len()]).unwrap(), None);
        }
    });
    assert!(reader.room().unwrap() > 0);
}

//! What only a set with no tree does. The tests of the set with one cover the rest.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::key::KeySource;
use crate::{NullifierSet, aged};

const AGED: Aged = Aged { seed: [7; 32], count: 10_000 };

struct Fixture {
    location: Location,
    spent: Vec<Nullifier>,
    rng: StdRng,
    _dir: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let (dir, mut keys) = (tempfile::tempdir().unwrap(), vec![[0; _]; AGED.count as usize]);
        AGED.read_keys(1, &mut keys).unwrap();
        let location = Location { memory_bytes: 0, ..Location::new(dir.path()) };
        let spent = keys.into_iter().map(Nullifier).collect();
        Self { location, spent, rng: StdRng::seed_from_u64(1), _dir: dir }
    }

    /// Half of them share a shard, so that its run is written.
    fn fresh(&mut self, count: usize) -> Vec<Nullifier> {
        let mut keys: Vec<_> = (0..count).map(|_| Nullifier(self.rng.random())).collect();
        keys.iter_mut().step_by(2).for_each(|key| key.0[..2].fill(0x55));
        self.spent.extend(&keys);
        keys
    }

    fn grow(&mut self, set: &mut SpentSet, count: usize) -> Seal {
        set.append(&self.fresh(count)).unwrap();
        set.seal()
    }

    /// A set that has been through a few checkpoints.
    fn worn(&mut self) -> SpentSet {
        let mut set = SpentSet::at_genesis(&self.location, &AGED).unwrap();
        for _ in 0..5 {
            self.grow(&mut set, 777);
            set.checkpoint().save().unwrap();
        }
        set
    }

    /// Opens the set, checks every answer, and says whether it was rebuilt.
    fn restart(&mut self, seal: &Seal) -> (SpentSet, bool) {
        let index = fs::File::open(self.location.cache_dir.join(INDEX)).ok();
        let set = SpentSet::open(&self.location, &AGED, seal).unwrap();
        self.check(&set);
        (set, index.is_none_or(|file| file.metadata().unwrap().nlink() == 0))
    }

    fn check(&mut self, set: &SpentSet) {
        let found = set.reader().indexes_of(&self.spent).unwrap();
        let wanted = (0..).map(|index| (index < set.count()).then_some(index));
        assert!(found.into_iter().eq(wanted.take(self.spent.len())));
        self.spent.truncate(set.count() as usize);
    }
}

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn a_start_near_the_last_checkpoint_is_exact_with_no_rebuild() {
    let mut fixture = Fixture::new();
    let mut set = fixture.worn();
    for round in 0..6 {
        let before = fixture.grow(&mut set, 900);
        set.checkpoint().save().unwrap();
        let last = fixture.grow(&mut set, 900);
        set.checkpoint().save().unwrap();
        let after = fixture.grow(&mut set, 150);
        fixture.grow(&mut set, 2_000);
        drop(set);
        let was_rebuilt;
        (set, was_rebuilt) = fixture.restart(&[before, last, after][round % 3]);
        assert!(!was_rebuilt);
    }
}

#[test]
fn a_copy_of_the_key_file_opens_under_the_same_seal_unless_one_bit_differs() {
    let mut fixture = Fixture::new();
    let set = fixture.worn();
    let (seal, (path, bytes), dir) = (set.seal(), set.key_file(), tempfile::tempdir().unwrap());
    fixture.location = Location::new(dir.path());
    for offset in [12, 12 + 28 * 12_000, bytes - 1] {
        // A new replica has made the aged keys itself.
        drop(SpentSet::at_genesis(&fixture.location, &AGED).unwrap());
        fs::copy(&path, fixture.location.key_file()).unwrap();
        flip(&fixture.location.key_file(), offset);
        let opened = SpentSet::open(&fixture.location, &AGED, &seal);
        assert!(matches!(opened, Err(Error::DamagedKeyFile { .. })), "byte {offset}");
    }
    fs::copy(&path, fixture.location.key_file()).unwrap();
    fixture.restart(&seal);
}

#[test]
fn the_cache_of_another_history_of_the_same_length_is_not_believed() {
    let (mut ours, mut theirs) = (Fixture::new(), Fixture::new());
    theirs.rng = StdRng::seed_from_u64(2);
    let (seal, _) = (ours.worn().seal(), theirs.worn().seal());
    ours.location.cache_dir = theirs.location.cache_dir.clone();
    assert!(ours.restart(&seal).1);
}

#[test]
fn damage_is_blamed_on_the_file_that_has_it() {
    let mut fixture = Fixture::new();
    let mut set = fixture.worn();
    let seal = set.seal();
    for (name, offset) in [(CHECKSUMS, 40), ("nullifiers", 12 + 28 * 501 - 1)] {
        let path = fixture.location.dir.join(name);
        flip(&path, offset);
        let error = set.reader().indexes_of(&fixture.spent).unwrap_err().to_string();
        assert!(error.contains(&format!("{} is damaged", path.display())), "{error}");
        assert_eq!(error.contains("empty this node's"), name != CHECKSUMS, "{error}");
        if name == CHECKSUMS {
            drop(set);
            (set, _) = fixture.restart(&seal);
        }
    }
}

#[test]
fn checksums_that_rot_while_a_large_set_is_closed_only_cost_a_rebuild() {
    let (dir, aged) = (tempfile::tempdir().unwrap(), Aged { count: 1_100_000, ..AGED });
    let location = Location::new(dir.path());
    let seal = SpentSet::at_genesis(&location, &aged).unwrap().seal();
    flip(&dir.path().join(CHECKSUMS), 400);
    SpentSet::open(&location, &aged, &seal).unwrap().check_files().unwrap();
}

#[test]
fn the_keys_of_a_set_with_a_tree_are_taken_over_only_under_its_root() {
    let mut fixture = Fixture::new();
    let mut state = aged::state(&AGED, &fixture.location.dir).unwrap();
    let mut old = NullifierSet::open(&fixture.location, &AGED, &state).unwrap();
    old.insert(&fixture.fresh(500)).unwrap();
    (state.nullifiers, state.nullifier_root) = (old.count(), old.root());
    old.insert(&fixture.fresh(500)).unwrap();
    drop(old);

    flip(&fixture.location.key_file(), 12 + 28 * 10_100);
    let refused = SpentSet::upgrade(&fixture.location, &AGED, &state);
    assert!(matches!(refused, Err(Error::DamagedKeyFile { .. })));
    flip(&fixture.location.key_file(), 12 + 28 * 10_100);
    let set = SpentSet::upgrade(&fixture.location, &AGED, &state).unwrap();
    assert_eq!(set.count(), state.nullifiers);
    fixture.check(&set);
    assert!(!fixture.location.cache_dir.join("leaves").exists());
}

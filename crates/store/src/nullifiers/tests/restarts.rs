//! Starts from a checkpoint, and damage to the files that it rests on.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use super::*;

type Files = BTreeMap<PathBuf, Vec<u8>>;

impl Fixture {
    /// Inserts a few batches, in few enough shards for their runs to be written.
    fn grow(&mut self, batches: usize) {
        for _ in 0..batches {
            let count = self.rng.random_range(1..200);
            let nullifiers = [self.fresh(count, 0), self.fresh(count, 2)].concat();
            self.set.insert(&nullifiers).unwrap();
            self.keys.extend(nullifiers);
        }
    }

    fn grow_and_save(&mut self, batches: usize) -> RollupState {
        self.grow(batches);
        self.set.checkpoint().save().unwrap();
        self.state()
    }

    /// Reopens at `state`, checks the set against the model, and says whether it was rebuilt.
    fn restart(&mut self, state: &RollupState) -> bool {
        // A rebuild replaces the file, which leaves this one without a name.
        let leaves = fs::File::open(self.path("leaves")).ok();
        self.set = self.reopen(state).unwrap();
        let dropped = self.keys.split_off(state.nullifiers as usize + 1);
        assert!(self.set.reader().indexes_of(&dropped).unwrap().iter().all(Option::is_none));
        let nullifiers = [self.fresh(50, 0), self.fresh(50, 2)].concat();
        self.insert_and_check(&nullifiers);
        leaves.is_none_or(|file| {
            std::os::unix::fs::MetadataExt::nlink(&file.metadata().unwrap()) == 0
        })
    }

    fn path(&self, name: &str) -> PathBuf {
        self.location.cache_dir.join(name)
    }

    fn files(&self) -> Files {
        let paths = fs::read_dir(&self.location.cache_dir).unwrap().map(|it| it.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn log_files(&self) -> Vec<PathBuf> {
        let is_log = |path: &PathBuf| path.to_string_lossy().contains("changes-");
        self.files().into_keys().filter(is_log).collect()
    }
}

/// A set with some of everything on disk, and some waiting in its log.
fn worn(memory_bytes: u64) -> (Fixture, RollupState) {
    let mut fixture = Fixture::new(10_000, memory_bytes);
    let state = (0..5).map(|_| fixture.grow_and_save(5)).last().unwrap();
    (fixture, state)
}

fn flip_every(path: &Path, step: usize, from: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(from).step_by(step).for_each(|byte| *byte ^= 1);
    fs::File::options().write(true).open(path).unwrap().write_all_at(&bytes, 0).unwrap();
}

#[test]
fn a_start_at_the_last_checkpoint_or_back_to_the_one_before_needs_no_rebuild() {
    for memory_bytes in [0, 1 << 30] {
        let (mut fixture, _) = worn(memory_bytes);
        for round in 0..6 {
            let before = fixture.grow_and_save(4);
            fixture.grow(2);
            let between = fixture.state();
            let last = fixture.grow_and_save(2);
            fixture.grow(round * 2);
            assert!(!fixture.restart(&[before, between, last][round % 3]));
        }
    }
}

#[test]
fn a_start_a_little_past_the_checkpoint_inserts_the_rest_and_any_other_start_rebuilds() {
    let (mut fixture, early) = worn(0);
    fixture.grow(1);
    assert!(!fixture.restart(&fixture.state()));
    fixture.grow(20);
    assert!(fixture.restart(&fixture.state()));
    (0..2).for_each(|_| drop(fixture.grow_and_save(5)));
    assert!(fixture.restart(&early));
}

#[test]
fn a_power_cut_may_keep_any_of_the_sectors_written_since_the_checkpoint() {
    let (mut fixture, _) = worn(0);
    for _ in 0..6 {
        let state = fixture.grow_and_save(6);
        let synced = fixture.files();
        fixture.grow(12);
        fixture.close();
        for (path, mut bytes) in fixture.files() {
            let old = synced.get(&path).map_or(&[][..], Vec::as_slice);
            bytes.truncate(fixture.rng.random_range(old.len()..=bytes.len()));
            for (at, sector) in bytes.chunks_mut(512).enumerate() {
                if fixture.rng.random() {
                    let old = old.iter().skip(at * 512).chain(std::iter::repeat(&0));
                    sector.iter_mut().zip(old).for_each(|(byte, old)| *byte = *old);
                }
            }
            fs::File::options().write(true).open(&path).unwrap().write_all_at(&bytes, 0).unwrap();
            fs::File::options()
                .write(true)
                .open(&path)
                .unwrap()
                .set_len(bytes.len() as u64)
                .unwrap();
        }
        assert!(!fixture.restart(&state));
    }
}

#[test]
fn a_derived_file_that_is_damaged_old_short_or_missing_is_made_again() {
    let harms: [fn(&Path, &Files); 4] = [
        |path, _| flip_every(path, 29, 0),
        |path, old| fs::write(path, old.get(path).map_or(&[][..], Vec::as_slice)).unwrap(),
        |path, _| fs::write(path, []).unwrap(),
        |path, _| fs::remove_file(path).unwrap(),
    ];
    for name in ["leaves", "roots", "index", "checksums", "checkpoint", "log"] {
        let (mut fixture, _) = worn(0);
        for harm in harms {
            let old = fixture.files();
            let state = (0..3).map(|_| fixture.grow_and_save(10)).last().unwrap();
            fixture.close();
            let paths = if name == "log" { fixture.log_files() } else { vec![fixture.path(name)] };
            paths.iter().for_each(|path| harm(path, &old));
            // The log of so small a set may hold every page's root.
            assert!(fixture.restart(&state) || name == "roots", "{name}");
        }
    }
}

#[test]
fn damage_while_the_set_is_open_stops_every_answer_until_a_rebuild() {
    for name in ["leaves", "index", "checksums"] {
        let (mut fixture, state) = worn(0);
        flip_every(&fixture.path(name), 29, 0);
        let nullifiers = fixture.fresh(20, 0);
        let failed = match name {
            "leaves" => fixture.set.insert(&nullifiers).is_err(),
            _ => fixture.set.reader().indexes_of(&fixture.keys).is_err(),
        };
        assert!(failed, "{name}");
        assert!(fixture.set.reader().index_of(&nullifiers[0]).is_err());
        assert!(fixture.set.reader().room().is_err());
        assert!(fixture.restart(&state));
    }
}

#[test]
fn a_spent_nullifier_whose_key_has_rotted_is_not_called_unspent() {
    let (fixture, state) = worn(0);
    fixture.edit_file(|bytes| bytes[12 + 28 * 501 - 1] ^= 1);
    assert!(fixture.set.reader().index_of(&fixture.keys[500]).is_err());
    assert!(matches!(fixture.reopen(&state), Err(Error::DamagedKeyFile { .. })));
}

#[test]
fn a_large_set_finds_a_rotted_key_that_nothing_asks_for() {
    let mut fixture = Fixture::new(1_100_000, 1 << 30);
    let state = fixture.grow_and_save(1);
    fixture.close();
    fixture.edit_file(|bytes| bytes[12 + 28 * 200_000] ^= 1);
    fixture.set = fixture.reopen(&state).unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while fixture.path("checkpoint").exists() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(fixture.set.reader().room().is_err());
    assert!(matches!(fixture.reopen(&state), Err(Error::DamagedKeyFile { .. })));
}

#[test]
fn the_log_and_the_index_file_do_not_grow_with_the_number_of_checkpoints() {
    let (mut fixture, _) = worn(0);
    (0..40).for_each(|_| drop(fixture.grow_and_save(3)));
    let files = fixture.files();
    let logged: usize = fixture.log_files().iter().map(|path| files[path].len()).sum();
    // Each insertion has logged about 70 bytes, and there have been 28,000.
    assert!(logged < 500_000, "{logged}");
    let index = files[&fixture.path("index")].len();
    assert!(index < 6 * 14_000 * 9, "{index}");
}

#[test]
fn a_checkpoint_of_a_set_that_was_closed_is_not_saved() {
    let (mut fixture, state) = worn(0);
    fixture.grow(1);
    let late = fixture.set.checkpoint();
    assert!(!fixture.restart(&state));
    let saved = fs::read(fixture.path("checkpoint")).unwrap();
    late.save().unwrap();
    assert!(fs::read(fixture.path("checkpoint")).unwrap() == saved);
}

#[test]
fn a_start_goes_back_to_the_final_state_with_no_rebuild_however_many_checkpoints_followed() {
    let (mut fixture, settled) = worn(0);
    for _ in 0..6 {
        fixture.grow(5);
        let checkpoint = fixture.set.checkpoint().reaching_back_to(settled.nullifiers);
        let (saved, wait) = std::sync::mpsc::channel();
        fixture.set.in_background(move || checkpoint.save().inspect(|()| saved.send(()).unwrap()));
        wait.recv().unwrap();
    }
    assert!(!fixture.restart(&settled));
}

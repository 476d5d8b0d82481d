//! Plays every power cut of a series of writes against the real store and recovery, each with every single damage.
//!
//! A cut leaves each unsynced sector old, new or garbled. Damage then garbles a sector, cuts a file short or
//! deletes one. No acknowledged byte may be dropped in silence, and a cut alone must never pass for damage.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use self::Step::*;
use super::file::BEFORE_SYNC;
use super::format::{CHUNKS, RING, Record, SYNCED, SYNCED_TOO, file_path};
use super::index::Index;
use super::recovery::{files, recover};
use super::ring::{BLOCK_BYTES, PIECE_BYTES};
use super::store::Store;
use crate::error::is_damage;
use crate::types::{Ballot, Command, Payload, Position};

/// So a write of three blocks never fits, and the ring wraps often.
const RING_BLOCKS: usize = 4;

#[derive(Clone, Copy)]
enum Step {
    /// Appends a record that takes this many of the ring's blocks.
    Entry(usize),
    Vote,
    StartFile,
    RenewRing,
}

/// Files by their paths within the log's folder.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// A moment at which the power may fail.
struct Moment {
    synced: Files,
    cached: Files,
    /// The end of the last entry that was acknowledged.
    acknowledged: u64,
}

#[derive(Default)]
struct Recording {
    dir: PathBuf,
    synced: Files,
    inodes: BTreeMap<PathBuf, u64>,
    acknowledged: u64,
    moments: Vec<Moment>,
    syncs: usize,
}

thread_local!(static RECORDING: RefCell<Option<Recording>> = const { RefCell::new(None) });

fn before_sync(path: &Path) {
    RECORDING.with_borrow_mut(|recording| {
        let Some(recording) = recording else { return };
        recording.note_moment();
        let name = path.strip_prefix(&recording.dir).unwrap().into();
        recording.synced.insert(name, fs::read(path).unwrap());
        recording.syncs += 1;
    });
}

impl Recording {
    fn note_moment(&mut self) {
        let cached = read_files(&self.dir);
        for (name, bytes) in &cached {
            // A file of records starts empty. The others are synced before they get their names.
            let inode = self.dir.join(name).metadata().unwrap().ino();
            if self.inodes.insert(name.clone(), inode) != Some(inode) {
                let first = if name.starts_with(CHUNKS) { Vec::new() } else { bytes.clone() };
                self.synced.insert(name.clone(), first);
            }
        }
        let (synced, acknowledged) = (self.synced.clone(), self.acknowledged);
        self.moments.push(Moment { synced, cached, acknowledged });
    }
}

fn read_files(dir: &Path) -> Files {
    let chunks = files(&dir.join(CHUNKS)).unwrap().into_iter();
    let names = chunks
        .map(|it| file_path(Path::new(CHUNKS), it))
        .chain([SYNCED, SYNCED_TOO, RING].map(PathBuf::from));
    names.filter_map(|name| Some((name.clone(), fs::read(dir.join(name)).ok()?))).collect()
}

fn records_in(files: &Files) -> Vec<u8> {
    let chunks = files.iter().filter(|(name, _)| name.starts_with(CHUNKS));
    Vec::from_iter(chunks.map(|(_, bytes)| &bytes[..])).concat()
}

/// Without `/dev/shm`, these tests wait for a disk some 100,000 times.
fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

/// Also returns the syncs of each step.
fn record(steps: &[Step]) -> (Vec<Moment>, Vec<usize>) {
    let dir = scratch();
    let (mut index, mut store) = recover(dir.path(), RING_BLOCKS).unwrap();
    BEFORE_SYNC.set(before_sync);
    RECORDING.set(Some(Recording { dir: dir.path().into(), ..Recording::default() }));
    let mut syncs = Vec::new();
    for (&step, number) in steps.iter().zip(1..) {
        RECORDING.with_borrow_mut(|it| it.as_mut().unwrap().note_moment());
        play(step, number, &mut index, &mut store);
        RECORDING.with_borrow_mut(|recording| {
            let recording = recording.as_mut().unwrap();
            if matches!(step, Step::Entry(_)) {
                recording.acknowledged = store.end();
            }
            syncs.push(std::mem::take(&mut recording.syncs));
        });
    }
    let mut recording = RECORDING.take().unwrap();
    recording.note_moment();
    (recording.moments, syncs)
}

fn play(step: Step, number: u8, index: &mut Index, store: &mut Store) {
    let mut bytes = Vec::new();
    let record = match step {
        Step::RenewRing if store.has_ring() => return store.empty_ring().unwrap(),
        Step::RenewRing => return store.start_ring().unwrap(),
        Step::StartFile => {
            index.start_file(index.end());
            return drop(store.start_file().unwrap());
        }
        Step::Vote => Record::Ballot(Ballot { term: number.into(), ..Ballot::default() }),
        Step::Entry(blocks) => {
            let next = index.extent().last.map_or(0, |last| last.index + 1);
            let command = Command(vec![number; blocks * PIECE_BYTES - 200].into());
            Record::Entry(Position { term: 1, leader: 0, index: next }, Payload::Command(command))
        }
    };
    let checkpoint = (index.open_file() == Some(index.end())).then(|| index.checkpoint());
    for record in checkpoint.iter().chain([&record]) {
        index.add(record).and_then(|()| record.append_to(&mut bytes)).unwrap();
    }
    store.append(&bytes, matches!(step, Step::Entry(_))).unwrap();
}

/// Every state of one file after a cut. Bytes that no write has touched are safe.
fn fates(synced: &[u8], cached: &[u8], is_appended: bool) -> Vec<Vec<u8>> {
    let kept = if is_appended { synced.len() } else { 0 };
    let mut fates = vec![synced[..kept].to_vec()];
    let mut shorter = Vec::new();
    for start in (kept..cached.len()).step_by(BLOCK_BYTES) {
        let new = &cached[start..cached.len().min(start + BLOCK_BYTES)];
        let (hole, garbled) = (vec![0; new.len()], vec![0xa5; new.len()]);
        let old = synced.get(start..start + new.len()).unwrap_or(&hole);
        let sectors = if old == new { vec![new] } else { vec![old, new, &garbled] };
        shorter.extend(fates.iter().filter(|_| is_appended).cloned());
        let grown = fates.iter().flat_map(|fate| sectors.iter().map(|it| [fate, *it].concat()));
        fates = grown.collect();
    }
    [shorter, fates].concat()
}

fn cuts(Moment { synced, cached, .. }: &Moment) -> Vec<Files> {
    cached.iter().fold(vec![Files::new()], |states, (name, bytes)| {
        let fates = fates(&synced[name], bytes, name.starts_with(CHUNKS));
        let with = |state: &Files, fate: &Vec<u8>| {
            state.clone().into_iter().chain([(name.clone(), fate.clone())]).collect()
        };
        states.iter().flat_map(|state| fates.iter().map(|fate| with(state, fate))).collect()
    })
}

/// Each single damage to one file. `None` deletes it.
fn damages(bytes: &[u8]) -> Vec<Option<Vec<u8>>> {
    let (mut ends, mut rest) = (Vec::from_iter((0..bytes.len()).step_by(BLOCK_BYTES)), bytes);
    let flipped = ends.iter().map(|&start| {
        let mut flipped = bytes.to_vec();
        flipped[start..bytes.len().min(start + BLOCK_BYTES)].iter_mut().for_each(|it| *it ^= 1);
        flipped
    });
    let flipped = Vec::from_iter(flipped);
    while Record::take(&mut rest).is_ok() && !rest.is_empty() {
        ends.push(bytes.len() - rest.len());
    }
    let cut_short = ends.into_iter().map(|end| bytes[..end].to_vec());
    flipped.into_iter().chain(cut_short).map(Some).chain([None]).collect()
}

/// The records that recovery leaves of `state`, or `None` if it finds damage.
fn recovered(dir: &Path, state: &Files) -> Option<Vec<u8>> {
    fs::remove_dir_all(dir).and_then(|()| fs::create_dir_all(dir.join(CHUNKS))).unwrap();
    state.iter().for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
    let end = recover(dir, RING_BLOCKS).map(|(index, _)| index.end());
    let left = read_files(dir);
    if let Err(error) = &end {
        assert!(is_damage(error) && left == *state, "{error}");
    }
    let (end, records) = (end.ok()?, records_in(&left));
    assert_eq!(records.len() as u64, end);
    Some(records)
}

/// Counts the states with a single damage in which acknowledged bytes were dropped in silence.
fn losses(steps: &[Step]) -> usize {
    let (dir, mut seen, mut losses) = (scratch(), HashSet::new(), 0);
    let mut states = 0;
    for moment in record(steps).0 {
        let written = records_in(&moment.cached);
        let is_whole = |records: &[u8]| {
            assert!(written.starts_with(records), "recovery made bytes up");
            records.len() as u64 >= moment.acknowledged
        };
        for cut in cuts(&moment) {
            let bytes = borsh::to_vec(&(moment.acknowledged, Vec::from_iter(cut.values())));
            if !seen.insert(blake3::hash(&bytes.unwrap())) {
                continue;
            }
            let records = recovered(dir.path(), &cut).expect("a power cut passed for damage");
            assert!(is_whole(&records), "a power cut alone lost an entry");
            for (name, bytes) in &cut {
                for damaged in damages(bytes) {
                    let mut state = cut.clone();
                    state.remove(name);
                    state.extend(damaged.map(|bytes| (name.clone(), bytes)));
                    if recovered(dir.path(), &state).is_some_and(|it| !is_whole(&it)) {
                        losses += 1;
                    }
                    states += 1;
                }
            }
        }
    }
    println!("{} power cuts, {states} states with damage", seen.len());
    losses
}

#[test]
fn with_a_ring_no_power_cut_and_single_damage_drop_an_entry_in_silence() {
    let copied = [Entry(1), Entry(1), Entry(1), Entry(2), Entry(3), Entry(3), Entry(2), Vote];
    assert_eq!(losses(&[&[RenewRing, StartFile], &copied[..]].concat()), 0);
}

#[test]
fn nor_do_they_as_the_ring_is_started_or_renewed_or_a_file_is_closed() {
    let first = [StartFile, Entry(1), RenewRing, Entry(1), StartFile, Entry(1), StartFile];
    let steps = [&first[..], &[RenewRing, Vote, Entry(1), Entry(1), Entry(1)]].concat();
    assert_eq!(losses(&steps), 0);
}

#[test]
fn nor_do_they_before_there_is_a_ring() {
    let steps = [StartFile, Entry(1), Entry(2), Vote, Entry(1), StartFile, Vote, Entry(1)];
    assert_eq!(losses(&steps), 0);
}

#[test]
fn a_commit_takes_one_sync_unless_it_is_large_or_the_ring_is_full() {
    let steps =
        [StartFile, Entry(1), Vote, RenewRing, Entry(1), Vote, Entry(1), Entry(2), Entry(3)];
    assert_eq!(record(&steps).1, [0, 2, 1, 1, 1, 1, 2, 1, 2]);
}

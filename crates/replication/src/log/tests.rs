use std::fs::{self, OpenOptions};

use openraft::storage::{RaftLogReader, RaftLogStorage};

use super::*;
use crate::error::is_damage;
use crate::types::{Command, from_entry};

const LARGE_FILES: u64 = 32 << 20;
const SMALL_FILES: u64 = 1000;
const ENTRIES: u64 = 4;

fn open(dir: &Path, file_bytes: u64) -> io::Result<Log> {
    Log::open(dir, file_bytes, Timer::new("sync"))
}

fn position(term: u64, index: u64) -> Position {
    Position { term, leader: 0, index }
}

fn entries(term: u64, indexes: Range<u64>, bytes: usize) -> Vec<(Position, Payload)> {
    let command = |index: u64| Command(vec![(term + index) as u8; bytes].into());
    indexes.map(|index| (position(term, index), Payload::Command(command(index)))).collect()
}

fn encoded(entries: &[(Position, Payload)]) -> Vec<u8> {
    borsh::to_vec(entries).unwrap()
}

async fn contents(log: &mut Log) -> Vec<u8> {
    let all = log.try_get_log_entries(..).await.unwrap();
    encoded(&all.into_iter().map(from_entry).collect::<Vec<_>>())
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let dir = dir.join("chunks");
    recovery::files(&dir).unwrap().into_iter().map(|start| file_path(&dir, start)).collect()
}

/// Writes a synced log, and returns its files.
async fn write_log(dir: &Path, file_bytes: u64, count: u64) -> Vec<PathBuf> {
    let log = open(dir, file_bytes).unwrap();
    log.append_synced(entries(1, 0..count, 8)).await.unwrap();
    log.close().await;
    files(dir)
}

fn last_index(dir: &Path) -> io::Result<u64> {
    Ok(open(dir, LARGE_FILES)?.extent().last.unwrap().index)
}

#[tokio::test]
async fn a_flipped_bit_in_any_synced_byte_is_damage_and_the_file_is_left_as_found() {
    let dir = tempfile::tempdir().unwrap();
    let file = write_log(dir.path(), LARGE_FILES, ENTRIES).await.remove(0);
    let sound = fs::read(&file).unwrap();
    for byte in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[byte] ^= 1 << (byte % 8);
        fs::write(&file, &flipped).unwrap();
        let error = last_index(dir.path()).unwrap_err();
        assert!(is_damage(&error), "byte {byte}: {error:?}");
        assert_eq!(fs::read(&file).unwrap(), flipped);
    }
}

#[tokio::test]
async fn any_lost_file_is_damage() {
    for (file_bytes, lost) in
        [(LARGE_FILES, 0), (SMALL_FILES, 0), (SMALL_FILES, 1), (SMALL_FILES, 2)]
    {
        let dir = tempfile::tempdir().unwrap();
        fs::remove_file(&write_log(dir.path(), file_bytes, 50).await[lost]).unwrap();
        assert!(is_damage(&last_index(dir.path()).unwrap_err()), "file {lost}");
    }
}

#[tokio::test]
async fn whatever_a_power_cut_leaves_after_the_synced_bytes_is_dropped() {
    for tail in [&[0u8; 100][..], &[0xa5; 100], &[0, 0, 0, 1, 9]] {
        let dir = tempfile::tempdir().unwrap();
        let file = write_log(dir.path(), LARGE_FILES, ENTRIES).await.remove(0);
        let torn = [&fs::read(&file).unwrap(), tail].concat();
        fs::write(&file, &torn).unwrap();
        fs::write(file_path(file.parent().unwrap(), torn.len() as u64 + 50), []).unwrap();
        assert_eq!(last_index(dir.path()).unwrap(), ENTRIES - 1);
    }
}

#[tokio::test]
async fn a_later_file_shows_damage_even_if_a_power_cut_has_taken_the_mark() {
    let dir = tempfile::tempdir().unwrap();
    let before = write_log(dir.path(), SMALL_FILES, 50).await;
    for mark in [format::SYNCED, format::SYNCED_TOO] {
        fs::remove_file(dir.path().join(mark)).unwrap();
    }
    OpenOptions::new().write(true).open(&before[0]).unwrap().write_all_at(&[0xff], 500).unwrap();
    assert!(is_damage(&last_index(dir.path()).unwrap_err()));
    assert_eq!(files(dir.path()), before);
}

#[tokio::test]
async fn the_third_level_starts_a_ring_which_mends_the_log_and_keeps_nothing_of_a_closed_file() {
    let dir = tempfile::tempdir().unwrap();
    let (ring, log) = (dir.path().join(format::RING), open(dir.path(), LARGE_FILES).unwrap());
    log.append_synced(entries(1, 0..1, 100)).await.unwrap();
    assert!(!ring.exists());
    assert_eq!(crate::record::read(&dir.path().join("synced")).unwrap(), Some(log.extent().bytes));
    let before = fs::read(&files(dir.path())[0]).unwrap();

    veil_rpc::release::raise_format_level(veil_rpc::release::THIRD_LEVEL);
    log.append_synced(entries(1, 1..2, 100)).await.unwrap();
    log.close().await;
    fs::write(&files(dir.path())[0], before).unwrap();
    let mut log = open(dir.path(), LARGE_FILES).unwrap();
    assert_eq!(contents(&mut log).await, encoded(&entries(1, 0..2, 100)));

    let has_third_entry = || fs::read(&ring).unwrap().windows(100).any(|it| it == [3; 100]);
    log.append_synced(entries(1, 2..3, 100)).await.unwrap();
    assert!(has_third_entry());
    log.close_file();
    log.append_synced(entries(1, 3..4, 100)).await.unwrap();
    assert!(!has_third_entry());
}

#[tokio::test]
async fn a_purge_deletes_just_the_files_that_hold_no_later_entry() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = open(dir.path(), SMALL_FILES).unwrap();
    log.append_synced(entries(1, 0..9, 500)).await.unwrap();
    for (through, left) in [(0, 5), (1, 4), (4, 3), (8, 1)] {
        log.purge(position(1, through).into()).await.unwrap();
        log.close().await;
        log = open(dir.path(), SMALL_FILES).unwrap();
        assert_eq!(files(dir.path()).len(), left, "through {through}");
        assert_eq!(contents(&mut log).await, encoded(&entries(1, through + 1..9, 500)));
    }
}

#[tokio::test]
async fn entries_that_have_left_memory_come_back_whole_and_a_read_is_limited_in_bytes() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, all) = (open(dir.path(), 1 << 20).unwrap(), entries(1, 0..60, 100_000));
    for entry in &all {
        log.append_synced(vec![entry.clone()]).await.unwrap();
    }
    assert!(matches!(log.0.state.lock().index.span(0..60, 1), Span::Stored { .. }));
    log.limit_appends(u64::MAX);
    for start in [0, 30, 55] {
        let read = log.limited_get_log_entries(start as u64, 60).await.unwrap();
        let read: Vec<_> = read.into_iter().map(from_entry).collect();
        assert!(encoded(&read) == encoded(&all[start..start + 3]), "from {start}");
    }
}

#[tokio::test]
async fn many_entries_that_replace_some_of_a_later_term_can_all_be_read() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = open(dir.path(), 1 << 20).unwrap();
    let (first, replacements) = (entries(1, 0..1, 8), entries(2, 1..150_000, 8));
    log.append_synced([first.clone(), entries(3, 1..3, 16 << 20)].concat()).await.unwrap();
    log.truncate_after(Some(position(1, 0).into())).await.unwrap();
    log.append_synced(replacements.clone()).await.unwrap();
    let expected = encoded(&[first, replacements].concat());
    assert!(contents(&mut log).await == expected);
    log.close().await;
    assert!(contents(&mut open(dir.path(), 1 << 20).unwrap()).await == expected);
}

#[tokio::test]
async fn after_a_failed_write_every_write_fails() {
    let dir = tempfile::tempdir().unwrap();
    let log = open(dir.path(), SMALL_FILES).unwrap();
    log.append_synced(entries(1, 0..1, 1000)).await.unwrap();
    let squatter = file_path(&dir.path().join("chunks"), log.extent().bytes);
    fs::write(&squatter, []).unwrap();
    assert!(log.append_synced(entries(1, 1..2, 8)).await.is_err());
    fs::remove_file(squatter).unwrap();
    assert!(log.append_synced(entries(1, 2..3, 8)).await.is_err());
}

/// After a failed sync the page cache keeps bytes that the disk lacks, so a start must not read them.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_start_reads_the_log_from_the_disk_though_the_page_cache_holds_it() {
    let read_from_disk = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    // The usual temporary folder may have no disk behind it.
    let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let path = write_log(dir.path(), LARGE_FILES, 10_000).await.remove(0);
    // Dirty pages cannot be dropped until they are synced.
    let bytes = fs::read(&path).unwrap();
    let mut file = OpenOptions::new().write(true).open(&path).unwrap();
    io::Write::write_all(&mut file, &bytes).unwrap();

    let before = read_from_disk();
    assert_eq!(last_index(dir.path()).unwrap(), 9_999);
    assert!(read_from_disk() - before >= bytes.len() as u64);
}

//! Opening the log after a crash, and telling a torn tail from damage.
//!
//! The two look alike: a flipped bit in a length makes a record run past the end of the file, and
//! raft-log would drop it and everything after it. So a separate file marks how far the log is known
//! to be synced. A bad record past the mark is a torn write, and one before it is damage.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::Decode;
use raft_log::{RaftLogRecord, chunked_wal};
use veil_disk::durable::{self, at};

use super::wal::{self, Wal, WalTypes};
use crate::error::{damage, is_damage};
use crate::record;

/// Raised after each sync and not synced itself, so it may lag but is never ahead.
pub(super) struct SyncedMark(File);

impl SyncedMark {
    pub fn raise(&self, offset: u64) -> io::Result<()> {
        self.0.write_all_at(&record::encode(&offset)?, 0)
    }
}

pub(super) fn open(dir: &Path) -> io::Result<(Wal, SyncedMark)> {
    let (chunk_dir, mark_path) = (dir.join("chunks"), dir.join("synced"));
    durable::create_dir(&chunk_dir)?;
    let synced = match record::read::<u64>(&mark_path) {
        // A power cut can tear the mark, which is no reason to doubt the log.
        Err(error) if is_damage(&error) => 0,
        mark => mark?.unwrap_or(0),
    };
    // What a killed process wrote is readable at once, and from now on counts as synced.
    for (_, path) in chunks(&chunk_dir)? {
        File::open(&path).and_then(|file| file.sync_data()).map_err(at(&path))?;
    }
    let mut wal = wal::open(&chunk_dir, false).or_else(|_| {
        cut_torn_tail(&chunk_dir, synced)?;
        wal::open(&chunk_dir, true)
    })?;
    check_reaches(wal::end_of(wal.append([])?), synced)?;

    record::write(&mark_path, &synced)?;
    let mark = OpenOptions::new().write(true).open(&mark_path).map_err(at(&mark_path))?;
    Ok((wal, SyncedMark(mark)))
}

fn check_reaches(end: u64, synced: u64) -> io::Result<()> {
    if end < synced {
        return Err(damage(format!("the log was synced to byte {synced} but is sound to {end}")));
    }
    Ok(())
}

/// Drops everything from the first bad record or gap, unless that would drop synced bytes.
fn cut_torn_tail(dir: &Path, synced: u64) -> io::Result<()> {
    let chunks = chunks(dir)?;
    let mut end = chunks.first().map_or(0, |(start, _)| *start);
    for (start, path) in &chunks {
        if *start != end {
            break;
        }
        end += sound_length(path).map_err(at(path))?;
    }
    check_reaches(end, synced)?;
    for (start, path) in chunks.iter().filter(|(start, _)| *start > end) {
        // The mark may lag, but nothing is written to a chunk until the one before it is synced.
        if sound_length(path).map_err(at(path))? > 0 {
            check_reaches(end, *start)?;
        }
    }
    for (start, path) in chunks.iter().rev() {
        if *start >= end {
            durable::remove(path)?;
        } else {
            let file = OpenOptions::new().write(true).open(path).map_err(at(path))?;
            return file.set_len(end - start).and_then(|()| file.sync_all()).map_err(at(path));
        }
    }
    Ok(())
}

/// The bytes of whole records at the start of a chunk file.
fn sound_length(path: &Path) -> io::Result<u64> {
    let mut reader = BufReader::new(File::open(path)?);
    loop {
        let length = reader.stream_position()?;
        match RaftLogRecord::<WalTypes>::decode(&mut reader) {
            Ok(_) => {}
            Err(error) if is_damage(&error) => return Ok(length),
            Err(error) => return Err(error),
        }
    }
}

/// The chunk files with the offsets at which they start, in order.
fn chunks(dir: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut chunks = Vec::new();
    for entry in fs::read_dir(dir).map_err(at(dir))? {
        let entry = entry?;
        let name = entry.file_name();
        if let Ok(start) = chunked_wal::Config::parse_chunk_file_name(&name.to_string_lossy()) {
            chunks.push((start, entry.path()));
        }
    }
    chunks.sort();
    Ok(chunks)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Log;
    use crate::timing::Timer;
    use crate::types::{Command, Payload, Position};

    const ENTRIES: u64 = 4;

    fn open_log(dir: &Path) -> io::Result<Log> {
        Log::open(dir, Timer::new("sync"))
    }

    /// Writes a synced log, and returns its one chunk file.
    async fn write_log(dir: &Path) -> PathBuf {
        let log = open_log(dir).unwrap();
        let entries = (0..ENTRIES).map(|index| {
            let command = Command(vec![index as u8; 8].into());
            (Position { term: 1, leader: 0, index }, Payload::Command(command))
        });
        log.write_synced(|wal| wal.append(entries)).await.unwrap();
        log.close();
        chunks(&dir.join("chunks")).unwrap().remove(0).1
    }

    fn last_index(dir: &Path) -> io::Result<u64> {
        Ok(open_log(dir)?.extent()?.last.unwrap().index)
    }

    #[tokio::test]
    async fn a_flipped_bit_in_any_synced_byte_is_damage_and_the_file_is_left_as_found() {
        let dir = tempfile::tempdir().unwrap();
        let chunk = write_log(dir.path()).await;
        let sound = fs::read(&chunk).unwrap();
        for byte in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[byte] ^= 1 << (byte % 8);
            fs::write(&chunk, &flipped).unwrap();
            let error = last_index(dir.path()).unwrap_err();
            assert!(is_damage(&error), "byte {byte}: {error:?}");
            assert_eq!(fs::read(&chunk).unwrap(), flipped);
        }
    }

    #[tokio::test]
    async fn a_lost_chunk_is_damage() {
        let dir = tempfile::tempdir().unwrap();
        fs::remove_file(write_log(dir.path()).await).unwrap();
        assert!(is_damage(&last_index(dir.path()).unwrap_err()));
    }

    #[tokio::test]
    async fn whatever_a_power_cut_leaves_after_the_synced_bytes_is_dropped() {
        for tail in [&[0u8; 100][..], &[0xa5; 100], &[0, 0, 0, 1, 9]] {
            let dir = tempfile::tempdir().unwrap();
            let chunk = write_log(dir.path()).await;
            let torn = [&fs::read(&chunk).unwrap(), tail].concat();
            fs::write(&chunk, &torn).unwrap();
            let next = chunked_wal::Config::chunk_file_name((torn.len() as u64 + 50).into());
            fs::write(chunk.with_file_name(next), []).unwrap();
            assert_eq!(last_index(dir.path()).unwrap(), ENTRIES - 1);
        }
    }

    #[tokio::test]
    async fn a_later_chunk_shows_damage_even_if_a_power_cut_has_taken_the_mark() {
        let dir = tempfile::tempdir().unwrap();
        let log = open_log(dir.path()).unwrap();
        let entries = (0..40).map(|index| {
            let command = Command(vec![1; 1 << 20].into());
            (Position { term: 1, leader: 0, index }, Payload::Command(command))
        });
        log.write_synced(|wal| wal.append(entries)).await.unwrap();
        log.close();
        fs::remove_file(dir.path().join("synced")).unwrap();

        let before = chunks(&dir.path().join("chunks")).unwrap();
        let first = OpenOptions::new().write(true).open(&before[0].1).unwrap();
        first.write_all_at(&[0], 5 << 19).unwrap();
        assert!(is_damage(&last_index(dir.path()).unwrap_err()));
        assert_eq!(chunks(&dir.path().join("chunks")).unwrap(), before);
    }
}

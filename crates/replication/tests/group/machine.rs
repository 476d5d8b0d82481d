//! A state machine that remembers every command, in a growing file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use veil_replication::{
    Finding, GrowingFile, GrowingFiles, Inspector, Saved, SnapshotJob, StateMachine, snapshot_job,
};

pub const GROWING_FILE: &str = "commands";
/// Applying the command with this number fails, as on a full disk.
pub const POISON: u64 = u64::MAX;
/// So does every command while the member's disk has a file of this name.
pub const DISK_IS_FULL: &str = "full";
/// Applying the command with this number begins an era.
pub const REBUILD: u64 = u64::MAX - 1;

/// A command of `bytes` bytes that starts with `number`.
pub fn command(number: u64, bytes: usize) -> Bytes {
    let mut command = vec![number as u8; bytes];
    command[..8].copy_from_slice(&number.to_le_bytes());
    command.into()
}

pub struct Recorder {
    dir: PathBuf,
    file: Option<File>,
    /// Of all that was written to the file.
    hasher: blake3::Hasher,
    /// The numbers of the commands applied so far.
    numbers: Arc<Mutex<Vec<u64>>>,
    restore_time: Duration,
}

impl Recorder {
    pub fn new(dir: PathBuf, numbers: Arc<Mutex<Vec<u64>>>, restore_time: Duration) -> Self {
        Self { dir, file: None, hasher: blake3::Hasher::new(), numbers, restore_time }
    }

    fn file(&mut self) -> &mut File {
        self.file.as_mut().expect("restore comes first, and after every close")
    }
}

impl StateMachine for Recorder {
    /// How many commands came before.
    type Output = usize;

    async fn apply(&mut self, _index: u64, command: Bytes) -> io::Result<usize> {
        let number = u64::from_le_bytes(command[..8].try_into().unwrap());
        if number == POISON || self.dir.with_file_name(DISK_IS_FULL).exists() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.file().write_all(&command)?;
        self.hasher.update(&command);
        let mut numbers = self.numbers.lock();
        numbers.push(number);
        Ok(numbers.len() - 1)
    }

    async fn snapshot(&mut self) -> io::Result<SnapshotJob> {
        let length = self.file().metadata()?.len();
        let (numbers, hash) = (self.numbers.lock().clone(), *self.hasher.finalize().as_bytes());
        let state = (hash, length, numbers);
        Ok(snapshot_job(move |dir| async move {
            fs::write(dir.join("state"), borsh::to_vec(&state)?)?;
            let growing = vec![GrowingFile { name: GROWING_FILE.into(), length }];
            Ok(Saved { growing, ..Saved::default() })
        }))
    }

    async fn restore(&mut self, snapshot: Option<&Path>) -> io::Result<()> {
        let (_, length, numbers): ([u8; 32], _, _) = match snapshot {
            Some(dir) => borsh::from_slice(&fs::read(dir.join("state"))?)?,
            None => ([0; 32], 0, Vec::new()),
        };
        snapshot.inspect(|_| std::thread::sleep(self.restore_time));
        let file = File::options().append(true).create(true).open(self.dir.join(GROWING_FILE))?;
        file.set_len(length)?;
        self.hasher.reset().update_reader(File::open(self.dir.join(GROWING_FILE))?)?;
        self.file = Some(file);
        *self.numbers.lock() = numbers;
        Ok(())
    }

    fn era(&self) -> u64 {
        (self.numbers.lock().last() == Some(&REBUILD)).into()
    }

    fn growing_dir(&self) -> PathBuf {
        self.dir.clone()
    }

    fn inspector(&self) -> Option<Arc<dyn Inspector>> {
        Some(Arc::new(WholeHash))
    }

    async fn close(&mut self) {
        self.file = None;
    }
}

struct WholeHash;

impl Inspector for WholeHash {
    fn inspect(
        &self,
        snapshot: &Path,
        files: &GrowingFiles,
        name: &str,
        bytes: Range<u64>,
    ) -> io::Result<Finding> {
        let mut copy = vec![0; bytes.end as usize];
        files.read(name, 0, &mut copy)?;
        let is_sound =
            fs::read(snapshot.join("state"))?.starts_with(blake3::hash(&copy).as_slice());
        let suspects = Vec::from_iter((!is_sound).then(|| (name.to_owned(), 0..bytes.end)));
        Ok(Finding { until: bytes.end, suspects })
    }

    fn needs_every_byte(&self) -> bool {
        true
    }
}

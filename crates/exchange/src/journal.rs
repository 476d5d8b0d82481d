//! The book on disk: a snapshot, and logs of the commands since. All of it is encrypted.
//!
//! `snapshot` holds the engine as it was before some log. Each `log-N` is a series of records, one
//! for each sync: the length of the sealed commands, that length inverted, and then those bytes.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::DataKey;
use veil_disk::durable::{self, at};
use veil_protocol::{Encoded, Format, Rules};

use crate::engine::{Command, Engine};

const SNAPSHOT: &str = "snapshot";
/// A log is folded into the snapshot once it is this long, and longer than the snapshot.
const LOG_BYTES: u64 = if cfg!(test) { 1 << 14 } else { 128 << 20 };
const HEADER_BYTES: usize = 16;

/// Its version covers the logs after it, and the way in which the engine applies them.
#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    next_log: u64,
    engine: Engine,
}

impl Encoded for Snapshot {
    const FORMAT: Format = Format { name: "order book", version: 2, bytes_max: usize::MAX };

    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        (version == 1).then(|| Rules::add_version(body, size_of::<u64>()))
    }
}

/// The writing end.
pub struct Journal {
    files: Files,
    log: File,
    number: u64,
    written: u64,
    snapshot_bytes: u64,
    unsynced: Vec<u8>,
    folding: Option<JoinHandle<io::Result<u64>>>,
}

#[derive(Clone)]
struct Files {
    dir: PathBuf,
    key: DataKey,
    rules: Rules,
}

impl Journal {
    /// Restores the engine, or starts an empty one in an empty directory.
    pub fn open(dir: PathBuf, key: DataKey, rules: Rules) -> io::Result<(Self, Engine)> {
        durable::create_dir(&dir)?;
        let files = Files { dir, key, rules };
        let snapshot = files.restore(u64::MAX)?;
        let (snapshot_bytes, number) = (files.save(&snapshot)?, snapshot.next_log);
        let log = files.create_log(number)?;
        let (written, unsynced, folding) = Default::default();
        let journal = Self { files, log, number, written, snapshot_bytes, unsynced, folding };
        Ok((journal, snapshot.engine))
    }

    pub fn add(&mut self, command: &Command) {
        command.serialize(&mut self.unsynced).expect("writing to memory cannot fail");
    }

    /// Returns once every command added so far would survive a power cut.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.unsynced.is_empty() {
            return Ok(());
        }
        let sealed =
            self.files.key.seal(&self.files.context(self.number, self.written), &self.unsynced);
        let length = sealed.len() as u64;
        let record = [&length.to_le_bytes()[..], &(!length).to_le_bytes(), &sealed].concat();
        let saved = self.log.write_all(&record).and_then(|()| self.log.sync_data());
        saved.map_err(at(&self.files.log(self.number)))?;
        self.unsynced.clear();
        self.written += record.len() as u64;
        self.fold_if_due()
    }

    /// Leaves only a snapshot, which a later release can read without replaying this one's commands.
    pub fn close(mut self, engine: Engine) -> io::Result<()> {
        self.finish_folding()?;
        self.files.save(&Snapshot { next_log: self.number + 1, engine }).map(drop)
    }

    /// A second engine is rebuilt from the files, so that the live one never stops for a snapshot.
    fn fold_if_due(&mut self) -> io::Result<()> {
        if self.folding.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_folding()?;
        }
        if self.folding.is_none() && self.written >= LOG_BYTES.max(self.snapshot_bytes) {
            (self.number, self.written) = (self.number + 1, 0);
            self.log = self.files.create_log(self.number)?;
            let (files, until) = (self.files.clone(), self.number);
            self.folding = Some(thread::spawn(move || files.save(&files.restore(until)?)));
        }
        Ok(())
    }

    fn finish_folding(&mut self) -> io::Result<()> {
        if let Some(folding) = self.folding.take() {
            let folded = folding.join().map_err(|_| io::Error::other("the snapshot failed"))?;
            self.snapshot_bytes = folded?;
        }
        Ok(())
    }
}

impl Drop for Journal {
    /// The directory must be left alone before it can be opened again.
    fn drop(&mut self) {
        let _ = self.finish_folding();
    }
}

impl Files {
    /// Reads the snapshot, and applies the logs before number `until`.
    fn restore(&self, until: u64) -> io::Result<Snapshot> {
        let mut snapshot = match self.key.read_file(&self.dir.join(SNAPSHOT), &self.rules.chain.0) {
            Ok(bytes) => Snapshot::decode(&bytes).map_err(io::Error::other)?,
            Err(error) if error.kind() == ErrorKind::NotFound && self.logs()?.is_empty() => {
                Snapshot { next_log: 0, engine: Engine::new(self.rules) }
            }
            Err(error) => return Err(error),
        };
        let end = self.logs()?.into_iter().max().map_or(0, |last| last + 1).min(until);
        for number in snapshot.next_log..end {
            self.replay(number, &mut snapshot.engine).map_err(at(&self.log(number)))?;
            snapshot.next_log = number + 1;
        }
        Ok(snapshot)
    }

    /// A crash can tear only the last record, and nobody has heard of what that one holds.
    fn replay(&self, number: u64, engine: &mut Engine) -> io::Result<()> {
        let bytes = fs::read(self.log(number))?;
        let mut rest = &bytes[..];
        while let Some((header, body)) = rest.split_first_chunk::<HEADER_BYTES>() {
            let (length, inverted) = <(u64, u64)>::try_from_slice(header)?;
            if length != !inverted {
                let unwritten = *header == [0; HEADER_BYTES];
                return if unwritten { Ok(()) } else { Err(io::Error::other("it is damaged")) };
            }
            let Some((sealed, after)) = body.split_at_checked(length as usize) else { break };
            let offset = (bytes.len() - rest.len()) as u64;
            let commands = match self.key.open(&self.context(number, offset), sealed) {
                Err(_) if after.is_empty() => break,
                opened => opened.map_err(io::Error::other)?,
            };
            let mut unread = &commands[..];
            while !unread.is_empty() {
                // One that was rejected is rejected again.
                let _ = engine.apply(Command::deserialize(&mut unread)?);
            }
            engine.take_effects();
            rest = after;
        }
        Ok(())
    }

    /// Stores `snapshot`, deletes the logs that it covers, and returns its size.
    fn save(&self, snapshot: &Snapshot) -> io::Result<u64> {
        let bytes = snapshot.encode();
        self.key.write_file(&self.dir.join(SNAPSHOT), &self.rules.chain.0, &bytes)?;
        for covered in self.logs()?.into_iter().filter(|number| *number < snapshot.next_log) {
            durable::remove(&self.log(covered))?;
        }
        Ok(bytes.len() as u64)
    }

    fn create_log(&self, number: u64) -> io::Result<File> {
        let path = self.log(number);
        let file = OpenOptions::new().append(true).create_new(true).mode(0o600).open(&path);
        let file = file.map_err(at(&path))?;
        durable::sync_dir(&self.dir).map(|()| file)
    }

    fn logs(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.dir).map_err(at(&self.dir))? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix("log-"));
            numbers.extend(number.and_then(|number| number.parse::<u64>().ok()));
        }
        Ok(numbers)
    }

    fn log(&self, number: u64) -> PathBuf {
        self.dir.join(format!("log-{number}"))
    }

    /// Binds a record to its place, so that none can be moved or repeated.
    fn context(&self, number: u64, offset: u64) -> Vec<u8> {
        [&self.rules.chain.0[..], &number.to_le_bytes(), &offset.to_le_bytes()].concat()
    }
}

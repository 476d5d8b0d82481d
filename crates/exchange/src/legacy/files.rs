//! The old book on disk: a snapshot, and logs of the commands since. All of it is encrypted.
//!
//! `snapshot` holds the engine as it was before some log. Each `log-N` is a series of records, one
//! for each sync: the length of the sealed commands, that length inverted, and then those bytes.

use std::path::PathBuf;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::DataKey;
use veil_disk::durable::{self, at};
use veil_protocol::{ChainId, Encoded, Format};

use super::engine::{Command, Engine};

const SNAPSHOT: &str = "snapshot";
const HEADER_BYTES: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    next_log: u64,
    engine: Engine,
}

impl Encoded for Snapshot {
    const FORMAT: Format = Format { name: "old order book", version: 1, bytes_max: usize::MAX };
}

pub struct Files {
    pub dir: PathBuf,
    pub key: DataKey,
    pub chain: ChainId,
}

impl Files {
    pub fn exist(&self) -> io::Result<bool> {
        Ok(fs::exists(self.dir.join(SNAPSHOT))? || !self.logs()?.is_empty())
    }

    /// Reads the snapshot, and applies the logs after it.
    pub fn restore(&self) -> io::Result<Engine> {
        let bytes = self.key.read_file(&self.dir.join(SNAPSHOT), &self.chain.0)?;
        let Snapshot { next_log, mut engine } =
            Snapshot::decode(&bytes).map_err(io::Error::other)?;
        let end = self.logs()?.into_iter().max().map_or(0, |last| last + 1);
        for number in next_log..end {
            self.replay(number, number + 1 == end, &mut engine).map_err(at(&self.log(number)))?;
        }
        Ok(engine)
    }

    pub fn remove(&self) -> io::Result<()> {
        self.logs()?.into_iter().try_for_each(|number| durable::remove(&self.log(number)))?;
        durable::remove(&self.dir.join(SNAPSHOT))
    }

    /// A crash can tear only the last record of the last log, and nobody has heard of what that one
    /// holds. Anything else that cannot be read is damage.
    fn replay(&self, number: u64, is_last: bool, engine: &mut Engine) -> io::Result<()> {
        let (bytes, mut offset) = (fs::read(self.log(number))?, 0);
        while let Some((commands, next)) = self.record(number, &bytes, offset) {
            let mut unread = &commands[..];
            while !unread.is_empty() {
                engine.apply(Command::deserialize(&mut unread)?);
            }
            offset = next;
        }
        let is_torn_tail = || {
            let ends_early = sealed_at(&bytes, offset).is_some_and(|(_, end)| end < bytes.len());
            let is_followed = (offset + 1..bytes.len()).any(|at| length_at(&bytes, at).is_some());
            is_last && !ends_early && !is_followed
        };
        if offset == bytes.len() || is_torn_tail() {
            return Ok(());
        }
        Err(io::Error::other(format!("it is damaged at byte {offset}, and commands follow")))
    }

    /// The commands at `offset`, and the offset after them.
    fn record(&self, number: u64, bytes: &[u8], offset: usize) -> Option<(Vec<u8>, usize)> {
        let (sealed, end) = sealed_at(bytes, offset)?;
        let context = [&self.chain.0[..], &number.to_le_bytes(), &(offset as u64).to_le_bytes()];
        Some((self.key.open(&context.concat(), sealed).ok()?, end))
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
}

/// The length in the header at `offset`, if there is a header.
fn length_at(bytes: &[u8], offset: usize) -> Option<usize> {
    let header = bytes.get(offset..offset + HEADER_BYTES)?;
    let (length, inverted) = <(u64, u64)>::try_from_slice(header).ok()?;
    (length == !inverted).then_some(length as usize)
}

fn sealed_at(bytes: &[u8], offset: usize) -> Option<(&[u8], usize)> {
    let start = offset + HEADER_BYTES;
    let end = start.checked_add(length_at(bytes, offset)?)?;
    Some((bytes.get(start..end)?, end))
}

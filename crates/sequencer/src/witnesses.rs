//! The witnesses of batches that are not final yet, one encrypted file each.
//!
//! The folder is derived from the last snapshot and the log, so its files are never synced. They
//! are kept out of the page cache, because a snapshot lets go of hundreds at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use veil_disk::durable::{self, at};
use veil_disk::{DataKey, uncached};
use veil_protocol::{Encoded, Statement, Witness};
use veil_replication::HashedFile;
use veil_settlement::WitnessSource;

/// By the time that this many more are written, a witness has reached the disk.
const WRITE_BACK_BATCHES: u64 = 8;

/// The folder of witnesses.
pub struct Witnesses {
    dir: PathBuf,
    key: DataKey,
    /// Taken as each is written, so that no snapshot has to read it back.
    hashes: Mutex<BTreeMap<u64, HashedFile>>,
}

impl Witnesses {
    pub fn new(dir: PathBuf, key: DataKey) -> Self {
        Self { dir, key, hashes: Mutex::default() }
    }

    /// `buffer` is scratch space, which is worth keeping from one witness to the next.
    pub fn write(&self, witness: &Witness, buffer: &mut Vec<u8>) -> io::Result<()> {
        let name = file_name(witness.statement.batch.number);
        let (draft, path) = (self.dir.join("draft"), self.dir.join(&name));
        self.key.seal_into(buffer, name.as_bytes(), |plain| witness.encode_onto(plain));
        fs::write(&draft, &buffer).map_err(at(&draft))?;
        fs::rename(&draft, &path).map_err(at(&path))?;
        let (length, hash) = (buffer.len() as u64, blake3::hash(buffer).into());
        self.hashes
            .lock()
            .insert(witness.statement.batch.number, HashedFile { name, length, hash });
        self.write_back(witness.statement.batch.number);
        Ok(())
    }

    /// Starts `batch` on its way to the disk, and drops an earlier one that has arrived.
    fn write_back(&self, batch: u64) {
        for batch in [batch, batch.saturating_sub(WRITE_BACK_BATCHES)] {
            uncached::release(&self.dir.join(file_name(batch)));
        }
    }

    pub fn delete(&self, batch: u64) -> io::Result<()> {
        let path = self.dir.join(file_name(batch));
        self.hashes.lock().remove(&batch);
        fs::remove_file(&path).map_err(at(&path))
    }

    /// Puts the witnesses of `batches` into `snapshot`, all but those that have since become final.
    /// Returns the hashes that are known.
    pub fn save(&self, batches: Range<u64>, snapshot: &Path) -> io::Result<Vec<HashedFile>> {
        let saved = share_latest(batches, &self.dir, snapshot)?;
        Ok(self.hashes.lock().range(saved).map(|(_, file)| file.clone()).collect())
    }

    /// Deletes every witness.
    pub fn clear(&self) -> io::Result<()> {
        self.hashes.lock().clear();
        if self.dir.exists() {
            fs::remove_dir_all(&self.dir).map_err(at(&self.dir))?;
        }
        durable::create_dir(&self.dir)
    }

    /// Takes in the witnesses of a `snapshot` of this many batches, and returns their statements.
    pub fn restore(&self, snapshot: &Path, batches: u64) -> io::Result<Vec<Statement>> {
        let statement =
            |batch| Ok(Witness::decode(&self.witness(batch)?).map_err(io::Error::other)?.statement);
        share_latest(0..batches, snapshot, &self.dir)?.map(statement).collect()
    }
}

impl WitnessSource for Witnesses {
    fn witness(&self, batch: u64) -> io::Result<Vec<u8>> {
        let name = file_name(batch);
        let path = self.dir.join(&name);
        self.key.read_file(&path, name.as_bytes()).inspect(|_| uncached::release(&path))
    }
}

fn file_name(batch: u64) -> String {
    format!("witness-{batch}")
}

/// Links files from the latest back to the first that is missing, and returns the batches linked.
/// Witnesses are deleted from the oldest on, so that leaves no gap even if some go meanwhile.
fn share_latest(batches: Range<u64>, from: &Path, to: &Path) -> io::Result<Range<u64>> {
    for batch in batches.clone().rev() {
        let [from, to] = [from, to].map(|dir| dir.join(file_name(batch)));
        // Links cannot cross disks.
        match fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop)) {
            Err(_) if !from.exists() => return Ok(batch + 1..batches.end),
            shared => shared.map_err(at(&to))?,
        }
    }
    Ok(batches)
}

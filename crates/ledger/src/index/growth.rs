//! Opening the index, and adding batches to it.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;
use veil_chain::encode;
use veil_disk::durable;
use veil_protocol::{DEADLINE_BLOCKS, Digest, Frontier, RollupState};

use super::{Index, Tally};
use crate::archive::{Archive, Records};

const FILE: &str = "tallies-v3";
/// Release 0.5.0 could grow these over another history, which their last tally does not show.
const FORMER_FILES: [&str; 2] = ["tallies-v2.data", "tallies-v2.index"];
/// The batches that are read at once, on every core.
const BATCHES_A_STEP: u64 = 32;

impl Index {
    /// Keeps at most `sound` of the stored tallies, and none that is torn, past the archive's end or of
    /// another history.
    pub fn open(
        dir: &Path,
        genesis: &RollupState,
        archive: Archive,
        sound: u64,
    ) -> io::Result<Self> {
        durable::create_dir(dir)?;
        FORMER_FILES.iter().try_for_each(|name| durable::remove(&dir.join(name)))?;
        let (mut count, mut step) = (sound.min(archive.batches()), 1);
        let tallies = loop {
            match Records::open(dir, FILE, count) {
                Err(_) if count > 0 => (count, step) = (count.saturating_sub(step), 2 * step),
                opened => break opened?,
            }
        };
        let index = Self {
            archive,
            genesis: Arc::new(Tally::at(genesis)),
            tallies,
            inbox: Arc::default(),
            movements: Arc::default(),
            damaged_from: Arc::new(u64::MAX.into()),
        };
        if index.is_of_another_history()? {
            return Self::open(dir, genesis, index.archive, 0);
        }
        index.read_owners()?;
        Ok(index)
    }

    /// The archive may have been discarded and fetched anew since the tallies were stored.
    fn is_of_another_history(&self) -> io::Result<bool> {
        let Some(last) = self.batches().checked_sub(1) else { return Ok(false) };
        let (batch, root) = self.archive.scan_batch(last)?;
        let agrees =
            |tally: Tally| (tally.last_batch, tally.nullifier_root) == (batch.digest(), root);
        Ok(!self.after(last + 1).is_ok_and(agrees))
    }

    /// The batches before the first whose tally has been found damaged.
    pub fn sound_batches(&self) -> u64 {
        self.batches().min(self.damaged_from.load(Relaxed))
    }

    pub fn is_abreast(&self, archive: &Archive) -> bool {
        self.sound_batches() == self.batches()
            && self.batches() >= archive.batches()
            && self.archive.height() >= archive.height()
    }

    /// With some more of the batches in `archive`.
    pub fn grown(mut self, archive: Archive) -> io::Result<Self> {
        self.archive = archive;
        self.read_owners()?;
        let numbers = self.batches()..self.archive.batches().min(self.batches() + BATCHES_A_STEP);
        let read = numbers.into_par_iter().map(|number| {
            let (batch, nullifier_root) = self.archive.scan_batch(number)?;
            Ok((batch.digest(), batch.new_notes(), batch, nullifier_root))
        });
        let (mut tally, mut records) = (self.after(self.batches())?, Vec::new());
        for (digest, notes, batch, nullifier_root) in read.collect::<io::Result<Vec<_>>>()? {
            let paid_exits = batch.exits.iter().filter(|(_, paid)| *paid).count();
            tally.batches.push(digest);
            tally.notes.extend(&notes);
            tally.nullifiers += (paid_exits + batch.legs().count()) as u64;
            tally.scan_bytes += borsh::object_length(&batch)? as u64;
            if !batch.actions.is_empty() && batch.included > batch.height + DEADLINE_BLOCKS {
                tally.last_late = Some(batch.number);
            }
            tally = Tally {
                last_batch: digest,
                nullifier_root,
                inbox_cursor: batch.inbox_cursor,
                ..tally
            };
            records.push(encode(&tally));
        }
        self.tallies.append(records)?;
        Ok(self)
    }
}

impl Tally {
    fn at(genesis: &RollupState) -> Self {
        Self {
            batches: Frontier::default(),
            last_batch: Digest::ZERO,
            notes: genesis.notes.clone(),
            nullifiers: genesis.nullifiers,
            nullifier_root: genesis.nullifier_root,
            inbox_cursor: genesis.inbox_cursor,
            scan_bytes: 0,
            last_late: None,
        }
    }
}

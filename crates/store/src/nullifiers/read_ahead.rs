//! Bringing what an insertion will read into the page cache, while an earlier one is under way.

use rayon::prelude::*;
use veil_protocol::Nullifier;

use super::file::{Read, read_together};
use super::tree::page::{GROUP_LEAVES, PAGE_LEVELS};
use super::{Key, NullifierReader, Shared};
use crate::Error;

/// A thread reads for this many keys together.
const KEYS_PER_TASK: usize = 32;

impl NullifierReader {
    /// Has the disk fetch what inserting `nullifiers` will read, and waits for it. Calling it beside
    /// the insertion before keeps the disk busy while that one hashes and writes.
    ///
    /// It does next to nothing for a set that is in the page cache. The insertion reports any failure.
    pub fn read_ahead(&self, nullifiers: &[Nullifier]) {
        let (sample, rest) = nullifiers.split_at(nullifiers.len().min(KEYS_PER_TASK));
        if self.0.fetch(sample).is_ok_and(|misses| misses > sample.len() / 4) {
            rest.par_chunks(KEYS_PER_TASK).for_each(|task| drop(self.0.fetch(task)));
        }
    }
}

impl Shared {
    /// Returns how many reads needed the disk.
    fn fetch(&self, nullifiers: &[Nullifier]) -> Result<usize, Error> {
        let positions = self.index.leaves_at(nullifiers.iter().map(|nullifier| &nullifier.0))?;
        let mut buffers = vec![([0], [Key::default(); GROUP_LEAVES]); positions.len()];
        let reads = positions.iter().zip(&mut buffers).flat_map(|(position, (byte, keys))| {
            let page = self.leaves.to_read(position >> PAGE_LEVELS, &mut []);
            let group = position - position % GROUP_LEAVES as u64;
            [Read { into: byte, ..page }, self.index.keys.file.to_read(group, keys)]
        });
        Ok(read_together(reads)?)
    }
}

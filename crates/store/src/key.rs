//! Nullifiers as the files hold them.

use std::io;
use std::ops::Range;

use rayon::prelude::*;
use veil_protocol::Nullifier;
use veil_protocol::tree::DEPTH_MAX;

pub const KEY_BYTES: usize = Nullifier::BYTES;
pub type Key = [u8; KEY_BYTES];
pub const POSITION_BYTES: usize = DEPTH_MAX as usize / 8;

/// The keys of a set, by position. Position 0 holds the sentinel.
pub trait KeySource: Sync {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()>;
}

pub fn position_from(bytes: &[u8; POSITION_BYTES]) -> u64 {
    let mut word = [0; 8];
    word[..POSITION_BYTES].copy_from_slice(bytes);
    u64::from_le_bytes(word)
}

/// Cuts positions into ranges for one thread each, as a start and a length.
pub fn key_ranges(positions: Range<u64>) -> impl ParallelIterator<Item = (u64, usize)> {
    let Range { start, end } = positions;
    let len = ((end - start) / 64).next_power_of_two().clamp(1 << 12, 1 << 18);
    let starts = (0..(end - start).div_ceil(len)).into_par_iter().map(move |nth| start + nth * len);
    starts.map(move |start| (start, len.min(end - start) as usize))
}

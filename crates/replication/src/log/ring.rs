//! The *ring*, which holds two copies of the log's latest bytes, so that a commit takes one sync.
//!
//! One sync cannot show that it ended, so damage to the last write looks like a torn write. With two
//! copies it does not matter: what was acknowledged is still whole in one of them.
//!
//! The file is written whole when it is made, so a sync changes no metadata. Its two halves are alike,
//! and consist of blocks that are used in turn. Each block stands by itself, and is never added to.
//! `journal/one-sync.md` compares other designs.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable::{self, at};
use veil_disk::uncached;

use super::file::OpenFile;
use crate::error::damage;

pub(super) const BLOCK_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
/// What a block has room for beside its checksum and its other fields.
pub(super) const PIECE_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES - 24;
/// Writing more than this twice takes longer than a second sync.
const COPY_BYTES_MAX: usize = 128 << 10;

/// A block is a CRC-32 of its other bytes, these fields in borsh, and zeros.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Block<Piece = Vec<u8>> {
    /// The blocks in each half, which shows if the file has been cut short.
    count: u32,
    /// How far the log was durable before this block was written.
    pub durable: u64,
    pub offset: u64,
    /// The log's bytes from `offset` on. A *mark* has none.
    pub piece: Piece,
}

pub(super) struct Ring {
    file: OpenFile,
    count: usize,
    next: usize,
    /// The latest mark and the blocks after it, which must not be overwritten.
    needed: usize,
    buffer: Vec<u8>,
}

impl Ring {
    /// Replaces any ring at `path` with one of `count` blocks, for a log whose files are synced to `end`.
    pub fn create(path: PathBuf, count: usize, end: u64) -> io::Result<Self> {
        let mut half = Vec::new();
        Block { count: count as u32, durable: end, offset: end, piece: &[][..] }
            .append_to(&mut half)?;
        half.resize(count * BLOCK_BYTES, 0);
        durable::write(&path, &half.repeat(2))?;
        // The cache may hold a large write as one unit, all of which a small write would make dirty.
        uncached::release(&path);
        Ok(Self { file: OpenFile::open(path)?, count, next: 1, needed: 1, buffer: Vec::new() })
    }

    /// The sound blocks on the disk, of which there is at least one. `None` if there is no ring.
    pub fn read(path: &Path) -> io::Result<Option<Vec<Block>>> {
        let bytes = match uncached::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(at(path))?,
        };
        let blocks = Vec::from_iter(bytes.chunks(BLOCK_BYTES).filter_map(Block::decode));
        if blocks.first().is_none_or(|it| 2 * it.count as usize * BLOCK_BYTES != bytes.len()) {
            return Err(damage(format!("{} is cut short or unreadable", path.display())));
        }
        Ok(Some(blocks))
    }

    /// Whether to [`copy`](Self::copy) this much. One block is always left for the next mark.
    pub fn takes(&self, bytes: usize) -> bool {
        bytes <= COPY_BYTES_MAX && self.needed + bytes.div_ceil(PIECE_BYTES) < self.count
    }

    /// Makes `bytes` durable, which follow the log's durable part at `offset`.
    pub fn copy(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.needed += bytes.len().div_ceil(PIECE_BYTES);
        self.write(offset, bytes.chunks(PIECE_BYTES))
    }

    /// Notes that the log's own files are synced to `end`, which frees every other block.
    pub fn mark(&mut self, end: u64) -> io::Result<()> {
        self.needed = 1;
        self.write(end, [&[][..]].into_iter())
    }

    /// Overwrites the blocks that are no longer needed, which the next sync makes durable.
    pub fn erase_old(&self) -> io::Result<()> {
        let old = (self.next..).take(self.count - self.needed).map(|block| block % self.count);
        old.flat_map(|block| [block, self.count + block]).try_for_each(|block| {
            self.file.write_at(&[0; BLOCK_BYTES], (block * BLOCK_BYTES) as u64)
        })
    }

    fn write<'a>(
        &mut self,
        durable: u64,
        pieces: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        self.buffer.clear();
        for (piece, offset) in pieces.zip((durable..).step_by(PIECE_BYTES)) {
            Block { count: self.count as u32, durable, offset, piece }
                .append_to(&mut self.buffer)?;
        }
        let (half_bytes, start) = (self.count * BLOCK_BYTES, self.next * BLOCK_BYTES);
        let (first, wrapped) = self.buffer.split_at(self.buffer.len().min(half_bytes - start));
        for half in [0, half_bytes] {
            self.file.write_at(first, (half + start) as u64)?;
            self.file.write_at(wrapped, half as u64)?;
        }
        self.next = (self.next + self.buffer.len() / BLOCK_BYTES) % self.count;
        self.file.sync()
    }
}

impl Block<&[u8]> {
    fn append_to(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let start = bytes.len();
        ([0u8; CHECKSUM_BYTES], self).serialize(bytes)?;
        bytes.resize(start + BLOCK_BYTES, 0);
        let (checksum, rest) = bytes[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&crc32fast::hash(rest).to_le_bytes());
        Ok(())
    }
}

impl Block {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, mut rest) = bytes.split_first_chunk()?;
        let is_sound = crc32fast::hash(rest) == u32::from_le_bytes(*checksum);
        is_sound.then(|| Self::deserialize(&mut rest).ok())?
    }
}

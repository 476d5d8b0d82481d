//! One stored level of the note tree: its full nodes in order, in a file that only grows.

use std::io;
use std::ops::Range;
use std::path::Path;

use veil_disk::durable;
use veil_protocol::{Digest, Frontier};

use crate::digest_bytes::{from_bytes, to_bytes};
use crate::file::{DataFile, Place, Read, read_together};
use crate::subtrees::Subtrees;

/// The levels from one tier to the next. They are hashed again from a *tile* of 16 nodes.
pub const TILE_LEVELS: u32 = 4;
const TILE_NODES: usize = 1 << TILE_LEVELS;
const NODE_BYTES: u64 = 32;

pub struct Tier {
    pub file: DataFile,
    pub level: u32,
    /// The index of the file's first node. Those before it are wholly under the base.
    pub first: u64,
}

impl Tier {
    pub fn create(place: &Place, level: u32, base: &Frontier) -> io::Result<Self> {
        Ok(Self { file: place.create(&name(level))?, level, first: base.leaves() >> level })
    }

    /// Creates the file if it is missing.
    pub fn open(dir: &Path, level: u32, base: &Frontier) -> io::Result<Self> {
        match DataFile::open(dir.join(name(level))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Self::create(&Place::Kept(dir.to_owned()), level, base)
            }
            file => Ok(Self { file: file?, level, first: base.leaves() >> level }),
        }
    }

    pub fn delete(dir: &Path, level: u32) -> io::Result<()> {
        durable::remove(&dir.join(name(level)))
    }

    /// The most leaves of a tree whose full nodes are all in the file.
    pub fn leaves_held(&self) -> io::Result<u64> {
        Ok(((self.first + self.file.len()? / NODE_BYTES + 1) << self.level) - 1)
    }

    /// Drops the nodes that are not full in a tree of this many `leaves`.
    pub fn truncate(&self, leaves: u64) -> io::Result<()> {
        self.file.truncate(self.offset(leaves >> self.level))
    }

    pub fn write(&self, index: u64, nodes: &[Digest]) -> io::Result<()> {
        let bytes: Vec<_> = nodes.iter().map(to_bytes).collect();
        self.file.write(self.offset(index), bytes.as_flattened())
    }

    pub fn read(&self, indexes: Range<u64>) -> io::Result<Vec<Digest>> {
        let mut bytes = vec![[0; NODE_BYTES as usize]; (indexes.end - indexes.start) as usize];
        self.file.read(self.offset(indexes.start), bytes.as_flattened_mut())?;
        Ok(bytes.iter().map(from_bytes).collect())
    }

    /// Reads and hashes increasing `tiles` of a tree that has grown from `base` to this many `leaves`.
    /// `unfilled` gives the nodes of this level that are not full.
    pub fn tiles(
        &self,
        tiles: &[u64],
        (base, leaves): (&Frontier, u64),
        unfilled: impl Fn(u64) -> Digest,
    ) -> io::Result<Subtrees> {
        let end = leaves >> self.level;
        let mut bytes = vec![[[0; NODE_BYTES as usize]; TILE_NODES]; tiles.len()];
        read_together(tiles.iter().zip(&mut bytes).filter_map(|(tile, into)| {
            let start = tile << TILE_LEVELS;
            let stored = start.max(self.first)..end.min(start + TILE_NODES as u64);
            let into = into.get_mut((stored.start - start) as usize..(stored.end - start) as usize);
            let (offset, into) = (self.offset(stored.start), into?.as_flattened_mut());
            (!into.is_empty()).then_some(Read { file: &self.file, offset, into })
        }))?;
        let mut nodes: Vec<_> = bytes.as_flattened().iter().map(from_bytes).collect();
        if let Some(last) = tiles.last() {
            let indexes = (last << TILE_LEVELS..(last + 1) << TILE_LEVELS).rev();
            let each = nodes.iter_mut().rev().zip(indexes).take_while(|(_, index)| *index >= end);
            each.for_each(|(node, index)| *node = unfilled(index));
        }
        // Of the base there are only its peaks, and they are all that a later leaf's path needs.
        let meets_base = tiles.first() == Some(&(self.first >> TILE_LEVELS));
        Ok(Subtrees::amended(nodes, TILE_LEVELS, |above, nodes| {
            if meets_base
                && let Some((_, index, peak)) = base.peaks().find(|it| it.0 == self.level + above)
            {
                nodes[index as usize % (TILE_NODES >> above)] = peak;
            }
        }))
    }

    fn offset(&self, index: u64) -> u64 {
        (index - self.first) * NODE_BYTES
    }
}

fn name(level: u32) -> String {
    format!("notes-{level}")
}

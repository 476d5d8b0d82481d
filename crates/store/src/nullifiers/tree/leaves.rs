//! The leaf file, and the changes that wait in memory to be written to it.
//!
//! Writing each change through would cost a random write of 4 KiB. Instead a sweep goes round the
//! file and writes many at once, in place. That is safe in a crash because a page differs from its
//! old self only where a logged change will overwrite it again.

use std::io;
use std::ops::Range;
use std::path::Path;

use rayon::prelude::*;
use veil_disk::durable;
use veil_protocol::Digest;

use super::page::{self, GROUP_LEAVES, PAGE_LEAVES, PAGE_LEVELS, Page};
use super::upper::push_sparingly;
use crate::digest_bytes::{from_bytes, to_bytes};
use crate::file::{DataFile, PAGE_BYTES, Place, Read, read_together};
use crate::key::{KEY_BYTES, Key};

const PAGES: &str = "leaves";
const ROOTS: &str = "roots";

/// Changes are kept, and written, by chunks of 32 pages.
const CHUNK_LEVELS: u32 = PAGE_LEVELS + 5;
pub const CHUNK_PAGES: usize = 1 << (CHUNK_LEVELS - PAGE_LEVELS);
/// Reading a leaf scans its chunk's changes, so a chunk with this many is written out of turn.
const CROWDED: usize = 2048;
const SCANNED: usize = u32::BITS as usize;
/// Rewriting this many unchanged pages between two changed ones is cheaper than another request.
const GAP_PAGES_MAX: u64 = 4;
const ROOT_BYTES: u64 = 32;
/// A thread reads this many page roots at a time.
const ROOTS_PER_TASK: usize = 1 << 16;

/// A new `next` key for a leaf, and what that makes of its group's root.
#[derive(Clone, Copy)]
pub struct Change {
    pub position: u64,
    pub next: Key,
    pub group_root: [u8; 32],
}

/// The two files.
pub struct LeafFiles {
    pub pages: DataFile,
    /// The root of each page as it is on disk, which only a start reads.
    pub roots: DataFile,
}

/// The changes to one chunk, oldest first.
#[derive(Default)]
pub struct Waiting {
    /// Each leaf's place in the chunk. They are apart so that they can be scanned quickly.
    places: Vec<u16>,
    values: Vec<Value>,
}

#[derive(Clone, Copy)]
struct Value {
    /// The tree's leaves once the change's insertion was done.
    len_after: u64,
    next: Key,
    group_root: [u8; 32],
}

pub fn chunk_of(position: u64) -> usize {
    (position >> CHUNK_LEVELS) as usize
}

impl LeafFiles {
    pub fn create(place: &Place) -> io::Result<Self> {
        Ok(Self { pages: place.create(PAGES)?, roots: place.create(ROOTS)? })
    }

    pub fn open(dir: &Path) -> io::Result<Self> {
        Ok(Self {
            pages: DataFile::open(dir.join(PAGES))?,
            roots: DataFile::open(dir.join(ROOTS))?,
        })
    }

    pub fn delete(dir: &Path) -> io::Result<()> {
        [PAGES, ROOTS].iter().try_for_each(|name| durable::remove(&dir.join(name)))
    }

    pub fn to_read<'a>(&'a self, number: u64, pages: &'a mut [Page]) -> Read<'a> {
        let offset = number * PAGE_BYTES as u64;
        Read { file: &self.pages, offset, into: pages.as_flattened_mut() }
    }

    /// Leaves out the `next` keys before `position` in its page, which saves half of the copying.
    pub fn to_read_from<'a>(&'a self, position: u64, page: &'a mut Page) -> Read<'a> {
        let skipped = position as usize % PAGE_LEAVES * KEY_BYTES;
        let offset = (position >> PAGE_LEVELS) * PAGE_BYTES as u64 + skipped as u64;
        Read { file: &self.pages, offset, into: &mut page[skipped..] }
    }

    pub fn write(&self, number: u64, pages: &[Page], roots: &[Digest]) -> io::Result<()> {
        self.pages.write(number * PAGE_BYTES as u64, pages.as_flattened())?;
        let roots: Vec<_> = roots.iter().map(to_bytes).collect();
        self.roots.write(number * ROOT_BYTES, roots.as_flattened())
    }

    /// The roots of the pages of `len` leaves. The last ones may not have been written yet.
    pub fn read_roots(&self, len: u64) -> io::Result<Vec<Digest>> {
        let mut roots = vec![Digest::ZERO; len.div_ceil(PAGE_LEAVES as u64) as usize];
        let stored = roots.len().min((self.roots.len()? / ROOT_BYTES) as usize);
        let tasks = roots[..stored].par_chunks_mut(ROOTS_PER_TASK).enumerate();
        tasks.try_for_each_init(Vec::new, |bytes, (task, roots)| {
            bytes.resize(roots.len(), [0; ROOT_BYTES as usize]);
            self.roots
                .read((task * ROOTS_PER_TASK) as u64 * ROOT_BYTES, bytes.as_flattened_mut())?;
            roots.iter_mut().zip(bytes).for_each(|(root, bytes)| *root = from_bytes(bytes));
            io::Result::Ok(())
        })?;
        Ok(roots)
    }

    /// Writes new leaves after the last, and the roots of the groups that they start. Neither is
    /// looked at in a tree of an earlier length.
    pub fn append(&self, new: &[Change]) -> io::Result<()> {
        let (Some(first), Some(last)) = (new.first(), new.last()) else { return Ok(()) };
        let number = first.position >> PAGE_LEVELS;
        let mut pages =
            vec![[0; PAGE_BYTES]; ((last.position >> PAGE_LEVELS) - number + 1) as usize];
        if !first.position.is_multiple_of(PAGE_LEAVES as u64) {
            read_together([self.to_read(number, &mut pages[..1])])?;
        }
        for Change { position, next, group_root } in new {
            let page = &mut pages[((position >> PAGE_LEVELS) - number) as usize];
            page::set_next(page, *position, next);
            if position.is_multiple_of(GROUP_LEAVES as u64) {
                page::set_group_root(page, *position, group_root);
            }
        }
        self.write(number, &pages, &[])
    }
}

impl Waiting {
    pub fn push(&mut self, Change { position, next, group_root }: Change, len_after: u64) {
        push_sparingly(&mut self.places, (position % (1 << CHUNK_LEVELS)) as u16);
        push_sparingly(&mut self.values, Value { len_after, next, group_root });
    }

    /// The file has every change that was made while the tree grew to this length.
    pub fn written_to(&self) -> Option<u64> {
        self.values.first().map(|oldest| oldest.len_after - 1)
    }

    /// Whether so many changes could be written that they should not wait for the sweep.
    pub fn is_crowded(&self, floor: u64) -> bool {
        self.values.get(CROWDED).is_some_and(|value| value.len_after <= floor)
    }

    /// Brings page `number` up to date.
    pub fn apply_to(&self, number: u64, page: &mut Page) {
        let wanted = (number % CHUNK_PAGES as u64) as u16;
        // Testing a stretch without branches takes a few vector instructions.
        let is_wanted = |place: &u16| place >> PAGE_LEVELS == wanted;
        for (places, values) in self.places.chunks(SCANNED).zip(self.values.chunks(SCANNED)) {
            let mut found = (places.iter().enumerate())
                .fold(0, |found, (at, place)| found | u32::from(is_wanted(place)) << at);
            while found != 0 {
                let at = found.trailing_zeros() as usize;
                values[at].apply_to(places[at], page);
                found &= found - 1;
            }
        }
    }

    /// Has the disk start on what [`Self::write`] will read.
    pub fn read_ahead(&self, chunk: usize, floor: u64, files: &LeafFiles) {
        for pages in self.stretches(chunk, self.settled(floor)) {
            let len = (pages.end - pages.start) as usize * PAGE_BYTES;
            files.pages.will_need(pages.start * PAGE_BYTES as u64, len);
        }
    }

    /// Writes the changes that were made while the tree grew to `floor` leaves, and forgets them.
    pub fn write(&mut self, chunk: usize, floor: u64, files: &LeafFiles) -> io::Result<()> {
        let settled = self.settled(floor);
        for numbers in self.stretches(chunk, settled) {
            let mut pages = vec![[0; PAGE_BYTES]; numbers.clone().count()];
            read_together([files.to_read(numbers.start, &mut pages)])?;
            for (place, value) in self.places[..settled].iter().zip(&self.values) {
                let number = page_at(chunk, *place);
                if numbers.contains(&number) {
                    value.apply_to(*place, &mut pages[(number - numbers.start) as usize]);
                }
            }
            let each = pages.iter().zip(numbers.clone());
            let groups = each.flat_map(|(page, number)| page::group_roots(page, number, floor));
            files.write(numbers.start, &pages, page::hash_pages(groups.collect()).roots())?;
        }
        if settled > 0 {
            let (places, values) = (self.places[settled..].into(), self.values[settled..].into());
            *self = Self { places, values };
        }
        Ok(())
    }

    fn settled(&self, floor: u64) -> usize {
        self.values.partition_point(|value| value.len_after <= floor)
    }

    /// Ranges of pages that hold the first `count` changes.
    fn stretches(&self, chunk: usize, count: usize) -> Vec<Range<u64>> {
        let mut pages: Vec<_> = self.places[..count].iter().map(|at| page_at(chunk, *at)).collect();
        pages.sort_unstable();
        let stretches = pages.chunk_by(|a, b| b - a <= GAP_PAGES_MAX + 1);
        stretches.map(|pages| pages[0]..pages[pages.len() - 1] + 1).collect()
    }
}

impl Value {
    fn apply_to(&self, place: u16, page: &mut Page) {
        page::set_next(page, place.into(), &self.next);
        page::set_group_root(page, place.into(), &self.group_root);
    }
}

fn page_at(chunk: usize, place: u16) -> u64 {
    ((chunk as u64) << CHUNK_LEVELS | u64::from(place)) >> PAGE_LEVELS
}

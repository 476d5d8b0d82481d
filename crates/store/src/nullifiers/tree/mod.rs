//! The nullifier tree. Its lowest seven levels are pages of a file, and the rest stay in memory.

mod leaves;
pub mod log;
mod opening;
pub mod page;
mod reading;
mod upper;

use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use veil_protocol::Digest;
use veil_protocol::tree::depth_for;

pub use self::leaves::LeafFiles;
use self::leaves::{Waiting, chunk_of};
use self::log::{Log, Logged};
pub use self::opening::{Opening, Placed};
use self::page::{PAGE_LEAVES, PAGE_LEVELS};
use self::upper::Upper;
use crate::Error;
use crate::file::{PAGE_BYTES, read_together};
use crate::key::{Key, KeySource};
use crate::spent::Addition;
use crate::subtrees::Subtrees;
use crate::sweep::Sweep;

pub struct Tree {
    pub files: Arc<LeafFiles>,
    len: u64,
    /// By chunk.
    waiting: Vec<Waiting>,
    sweep: Sweep,
    /// The chunks that the next insertion writes, which the disk is already reading.
    due: Vec<usize>,
    upper: Upper,
    /// Only a tree that will be opened again has one.
    pub log: Option<Log>,
}

/// What a start needs beside the files.
#[derive(BorshSerialize, BorshDeserialize)]
struct SavedTree {
    /// For each chunk, the length of the tree up to which its changes are in the file.
    written_to: Vec<u64>,
    sweep: u64,
}

/// A tree at one moment.
struct TreeCheckpoint {
    files: Arc<LeafFiles>,
    saved: SavedTree,
}

impl SavedTree {
    /// A start needs the changes that were made after the tree had this length.
    fn log_from(&self) -> u64 {
        self.written_to.iter().copied().min().unwrap_or(0)
    }
}

impl Addition for TreeCheckpoint {
    fn sync(&self, dir: &Path, saved_len: u64) -> io::Result<()> {
        self.files.pages.sync()?;
        self.files.roots.sync()?;
        log::sync_after(dir, saved_len)
    }

    fn record(&self) -> Vec<u8> {
        borsh::to_vec(&self.saved).expect("a vector takes any bytes")
    }

    fn tidy(&self, dir: &Path) -> io::Result<()> {
        log::delete_up_to(dir, self.saved.log_from())
    }
}

impl Tree {
    pub const BYTES_PER_LEAF: u64 = (PAGE_BYTES / PAGE_LEAVES) as u64;

    /// A tree whose `len` leaves are all in the file.
    pub fn new(files: LeafFiles, len: u64, page_roots: Vec<Digest>) -> Self {
        Self {
            files: Arc::new(files),
            len,
            waiting: (0..=chunk_of(len - 1)).map(|_| Waiting::default()).collect(),
            sweep: Sweep::default(),
            due: Vec::new(),
            upper: Upper::new(page_roots),
            log: None,
        }
    }

    pub fn delete(dir: &Path) -> io::Result<()> {
        log::delete_up_to(dir, u64::MAX)?;
        LeafFiles::delete(dir)
    }

    /// The tree as it was with `len` leaves, from a checkpoint's `record` and the files in `dir`.
    /// Only its root can show that they were sound.
    pub fn resume(dir: &Path, record: &[u8], len: u64) -> Result<Self, Error> {
        let (saved, files) = (SavedTree::try_from_slice(record)?, LeafFiles::open(dir)?);
        let mut roots = files.read_roots(len)?;
        let mut waiting: Vec<_> = (0..=chunk_of(len - 1)).map(|_| Waiting::default()).collect();
        let share = waiting.len().div_ceil(rayon::current_num_threads());
        let pages_per_share = share * leaves::CHUNK_PAGES;
        log::replay(dir, saved.log_from()..len, |records| {
            let shares = waiting.par_chunks_mut(share).zip(roots.par_chunks_mut(pages_per_share));
            shares.enumerate().for_each(|(nth, (waiting, roots))| {
                let first_page = (nth * pages_per_share) as u64;
                let own =
                    first_page << PAGE_LEVELS..(first_page + roots.len() as u64) << PAGE_LEVELS;
                for record in records {
                    for Logged { change, page_root } in record.changes_in(own.clone()) {
                        let chunk = chunk_of(change.position);
                        if saved.written_to.get(chunk).is_none_or(|to| *to < record.len_after) {
                            waiting[chunk - nth * share].push(change, record.len_after);
                            roots[((change.position >> PAGE_LEVELS) - first_page) as usize] =
                                page_root;
                        }
                    }
                }
            });
        })?;
        Ok(Self { waiting, sweep: Sweep::starting_at(saved.sweep), ..Self::new(files, len, roots) })
    }

    pub fn checkpoint(&self) -> impl Addition + use<> {
        let written_to = self.waiting.iter().map(|chunk| chunk.written_to().unwrap_or(self.len));
        let saved = SavedTree { written_to: written_to.collect(), sweep: self.sweep.next };
        TreeCheckpoint { files: self.files.clone(), saved }
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn root(&self, source: &impl KeySource) -> Result<Digest, Error> {
        let depth = depth_for(self.len);
        if depth >= PAGE_LEVELS {
            return Ok(self.upper.node(depth, 0));
        }
        // The root is inside the only page.
        let (mut page, mut keys) = ([[0; PAGE_BYTES]], vec![Key::default(); self.len as usize]);
        read_together([self.files.to_read(0, &mut page)])?;
        self.waiting[0].apply_to(0, &mut page[0]);
        source.read_keys(0, &mut keys)?;
        let leaves =
            keys.iter().zip(0..).map(|(key, at)| page::leaf_of(key, &page::next(&page[0], at)));
        let mut hashes = page::hash_leaves(leaves);
        hashes.resize(PAGE_LEAVES, Digest::ZERO);
        let nodes = Subtrees::new(hashes, PAGE_LEVELS);
        let is_sound = nodes.roots() == [self.upper.node(PAGE_LEVELS, 0)];
        is_sound.then(|| nodes.node(0, depth, 0)).ok_or_else(|| self.damaged())
    }

    /// Sets leaves, by increasing position. Each is in the `opening` or past the end. New ones must
    /// follow the last leaf without a gap, and that must be in the opening too.
    pub fn update(&mut self, opening: &Opening, changed: &[Placed]) -> Result<(), Error> {
        let (changes, page_roots) = opening.outcome(changed);
        let new = &changes[changes.partition_point(|change| change.position < self.len)..];
        let (len_before, len_after) = (self.len, self.len + new.len() as u64);
        // New leaves go straight to the file. The first in each page also counts as a change, which
        // carries the page's root and that of a group which had begun already.
        let waits =
            |position: u64| position <= len_before || position.is_multiple_of(PAGE_LEAVES as u64);
        let changes = || changes.iter().filter(|change| waits(change.position));

        let store = || {
            self.files.append(new)?;
            self.waiting.resize_with(chunk_of(len_after - 1) + 1, Waiting::default);
            changes().for_each(|it| self.waiting[chunk_of(it.position)].push(*it, len_after));
            let logged = changes().map(|change| Logged {
                change: *change,
                page_root: opening::digest_at(&page_roots, change.position >> PAGE_LEVELS),
            });
            self.log.as_mut().map_or(Ok(()), |log| log.append(len_before..len_after, logged))
        };
        let (stored, ()) = rayon::join(store, || self.upper.set(&page_roots));
        self.len = len_after;
        Ok(stored?)
    }

    /// Writes its share of the changes that were made while the tree grew to `floor` leaves, so that
    /// none waits for much more than a `lap` of insertions after that.
    pub fn write_back(
        &mut self,
        changed: &[Placed],
        inserted: usize,
        lap: u64,
        floor: u64,
    ) -> Result<(), Error> {
        let mut next = self.sweep.due(inserted, lap, self.waiting.len());
        let touched = changed.iter().map(|(position, _)| chunk_of(*position));
        next.extend(touched.filter(|chunk| self.waiting[*chunk].is_crowded(floor)));
        next.sort_unstable();
        next.dedup();

        let take = |chunk: usize| (chunk, std::mem::take(&mut self.waiting[chunk]));
        let mut due: Vec<_> =
            std::mem::replace(&mut self.due, next).into_iter().map(take).collect();
        let written =
            due.par_iter_mut().try_for_each(|(at, chunk)| chunk.write(*at, floor, &self.files));
        due.into_iter().for_each(|(at, chunk)| self.waiting[at] = chunk);
        self.due.par_iter().for_each(|at| self.waiting[*at].read_ahead(*at, floor, &self.files));
        Ok(written?)
    }

    fn damaged(&self) -> Error {
        Error::damaged_cache(self.files.pages.path())
    }
}

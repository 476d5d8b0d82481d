//! The sorted entries of one shard, as they lie in the index file. A run never changes: a longer one
//! is written to free slots of the file, so a crash leaves the saved one whole.
//!
//! A run is pages of 455 tags and then their positions. After them comes a table with each page's
//! first tag and checksum. The checkpoint has the table's checksum, so a stale page is caught too.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::search::{Entry, Probe, TAGS, count_below, touch};
use crate::Error;
use crate::file::{DataFile, PAGE_BYTES, Read, read_together};
use crate::key::{POSITION_BYTES, position_from};

const ENTRY_BYTES: usize = TAG_BYTES + POSITION_BYTES;
const TAG_BYTES: usize = 4;
const PAGE_ENTRIES: usize = PAGE_BYTES / ENTRY_BYTES;
const TABLE_BYTES_PER_PAGE: usize = 8;
const SLOT_BYTES: usize = 16 * PAGE_BYTES;

pub type Page = [u8; PAGE_BYTES];

/// The index file, in slots. Reusing them spares the disk the deleting of files.
pub struct Space {
    pub file: DataFile,
    slots: Mutex<Slots>,
}

struct Slots {
    free: Vec<u32>,
    count: u32,
}

/// All that finds a run in the file again.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct RunPlace {
    /// The run has the shard's keys at every position below this.
    pub covers: u64,
    len: u64,
    last_tag: Option<u32>,
    table_checksum: u32,
    slots: Vec<u32>,
}

pub struct SortedRun {
    space: Arc<Space>,
    pub place: RunPlace,
    first_tags: Vec<u32>,
    checksums: Vec<u32>,
    resident: OnceLock<Vec<Page>>,
}

impl Space {
    pub fn new(file: DataFile, runs: &[RunPlace]) -> Arc<Self> {
        let used = || runs.iter().flat_map(|run| &run.slots);
        let count = used().max().map_or(0, |last| last + 1);
        let mut is_free = vec![true; count as usize];
        used().for_each(|slot| is_free[*slot as usize] = false);
        let free = (0..count).rev().filter(|slot| is_free[*slot as usize]).collect();
        Arc::new(Self { file, slots: Mutex::new(Slots { free, count }) })
    }

    fn take_slots(&self, wanted: usize) -> Vec<u32> {
        let mut slots = self.slots.lock();
        let take = |_| {
            slots.free.pop().unwrap_or_else(|| {
                slots.count += 1;
                slots.count - 1
            })
        };
        (0..wanted).map(take).collect()
    }
}

impl RunPlace {
    fn pages(&self) -> usize {
        (self.len as usize).div_ceil(PAGE_ENTRIES)
    }

    fn file_offset(&self, offset: usize) -> u64 {
        u64::from(self.slots[offset / SLOT_BYTES]) * SLOT_BYTES as u64
            + (offset % SLOT_BYTES) as u64
    }

    fn read(&self, file: &DataFile, offset: usize, into: &mut [u8]) -> io::Result<()> {
        let (head, rest) = into.split_at_mut(into.len().min(SLOT_BYTES - offset % SLOT_BYTES));
        let mut next = offset;
        let parts = [head].into_iter().chain(rest.chunks_mut(SLOT_BYTES));
        read_together(parts.filter(|into| !into.is_empty()).map(|into| {
            let offset = self.file_offset(next);
            next += into.len();
            Read { file, offset, into }
        }))
    }
}

impl SortedRun {
    pub fn write(space: &Arc<Space>, sorted: &[Entry], covers: u64) -> io::Result<Self> {
        let mut pages: Vec<Page> = sorted.chunks(PAGE_ENTRIES).map(encode).collect();
        let first_tags: Vec<_> = sorted.iter().step_by(PAGE_ENTRIES).map(|it| it.tag).collect();
        let checksums: Vec<_> = pages.iter().map(|page| crc32fast::hash(page)).collect();
        let table: Vec<_> =
            first_tags.iter().chain(&checksums).flat_map(|word| word.to_le_bytes()).collect();
        // Writing part of a page would first read the rest.
        pages.resize(pages.len() + table.len().div_ceil(PAGE_BYTES), [0; PAGE_BYTES]);
        pages[first_tags.len()..].as_flattened_mut()[..table.len()].copy_from_slice(&table);

        let parts = pages.as_flattened().chunks(SLOT_BYTES);
        let place = RunPlace {
            covers,
            len: sorted.len() as u64,
            last_tag: sorted.last().map(|entry| entry.tag),
            table_checksum: crc32fast::hash(&table),
            slots: space.take_slots(parts.len()),
        };
        let resident = OnceLock::new();
        let run = Self { space: space.clone(), place, first_tags, checksums, resident };
        for (nth, part) in parts.enumerate() {
            space.file.write(run.place.file_offset(nth * SLOT_BYTES), part)?;
        }
        Ok(run)
    }

    pub fn open(space: &Arc<Space>, place: RunPlace) -> Result<Self, Error> {
        let mut table = vec![0; place.pages() * TABLE_BYTES_PER_PAGE];
        place.read(&space.file, place.pages() * PAGE_BYTES, &mut table)?;
        if crc32fast::hash(&table) != place.table_checksum {
            return Err(Error::damaged_cache(space.file.path()));
        }
        let mut words = table.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
        let first_tags = words.by_ref().take(place.pages()).collect();
        let (checksums, resident) = (words.collect(), OnceLock::new());
        Ok(Self { space: space.clone(), place, first_tags, checksums, resident })
    }

    pub fn last_tag(&self) -> Option<u32> {
        self.place.last_tag
    }

    /// Keeps a copy in memory, which saves a look-up the system call and the checksum.
    pub fn make_resident(&self) -> Result<(), Error> {
        if self.resident.get().is_none() {
            let _ = self.resident.set(self.read_pages()?);
        }
        Ok(())
    }

    pub fn entries(&self) -> Result<Vec<Entry>, Error> {
        let decode = |pages: &[Page]| {
            let entry = |nth: usize| {
                let (page, at) = (&pages[nth / PAGE_ENTRIES], nth % PAGE_ENTRIES);
                Entry { tag: tag_at(page, at), position: position_at(page, at) }
            };
            (0..self.place.len as usize).map(entry).collect()
        };
        match self.resident.get() {
            Some(pages) => Ok(decode(pages)),
            None => Ok(decode(&self.read_pages()?)),
        }
    }

    pub fn touch_table(&self, tag: u32) {
        touch(&self.first_tags, TAGS, tag);
    }

    /// Returns the read that [`Self::search`] needs done first, unless the run is in memory.
    pub fn prepare<'a>(&'a self, tag: u32, page: &'a mut Vec<u8>) -> Option<Read<'a>> {
        let number = self.pages_near(tag).next()?;
        if let Some(pages) = self.resident.get() {
            let tags = &pages[number].as_chunks::<TAG_BYTES>().0[..self.page_len(number)];
            touch(tags, self.span(number), tag);
            return None;
        }
        page.resize(PAGE_BYTES, 0);
        let offset = self.place.file_offset(number * PAGE_BYTES);
        Some(Read { file: &self.space.file, offset, into: page })
    }

    /// `prepared` is what [`Self::prepare`] had read, or is empty.
    pub fn search(&self, tag: u32, probe: &mut Probe, mut prepared: Vec<u8>) -> Result<(), Error> {
        for number in self.pages_near(tag) {
            let mut read = std::mem::take(&mut prepared);
            let page = match self.resident.get() {
                Some(pages) => &pages[number][..],
                None => {
                    if read.is_empty() {
                        read.resize(PAGE_BYTES, 0);
                        self.place.read(&self.space.file, number * PAGE_BYTES, &mut read)?;
                    }
                    self.check(number, &read)?;
                    &read
                }
            };
            let extent = (self.page_len(number), self.span(number));
            probe.search(extent, tag, |at| tag_at(page, at), |at| position_at(page, at));
            // The page before may end with the tag that this one starts with.
            let first_tag = self.first_tags[number];
            probe.below_is_shared |= probe.below.is_some_and(|below| below.tag == first_tag);
        }
        Ok(())
    }

    /// The page with the last entry below `tag`, and any later ones that start with `tag`.
    fn pages_near(&self, tag: u32) -> impl Iterator<Item = usize> {
        let below = count_below(self.first_tags.len(), TAGS, tag, |at| self.first_tags[at]);
        let pages = below.saturating_sub(1)..self.first_tags.len();
        pages.take_while(move |page| self.first_tags[*page] <= tag)
    }

    fn page_len(&self, number: usize) -> usize {
        PAGE_ENTRIES.min(self.place.len as usize - number * PAGE_ENTRIES)
    }

    /// From the first tag of a page to that of the next.
    fn span(&self, number: usize) -> Range<u64> {
        let end = self.first_tags.get(number + 1).map_or(TAGS.end, |tag| u64::from(*tag));
        self.first_tags[number].into()..end
    }

    fn read_pages(&self) -> Result<Vec<Page>, Error> {
        let mut pages = vec![[0; PAGE_BYTES]; self.place.pages()];
        self.place.read(&self.space.file, 0, pages.as_flattened_mut())?;
        pages.iter().enumerate().try_for_each(|(number, page)| self.check(number, page))?;
        Ok(pages)
    }

    fn check(&self, number: usize, page: &[u8]) -> Result<(), Error> {
        let is_sound = crc32fast::hash(page) == self.checksums[number];
        is_sound.then_some(()).ok_or_else(|| Error::damaged_cache(self.space.file.path()))
    }
}

/// Readers and the last checkpoint hold a run for as long as they need its slots.
impl Drop for SortedRun {
    fn drop(&mut self) {
        self.space.slots.lock().free.extend(self.place.slots.iter().rev());
    }
}

fn encode(entries: &[Entry]) -> Page {
    let mut page = [0; PAGE_BYTES];
    let (tags, positions) = page.split_at_mut(PAGE_ENTRIES * TAG_BYTES);
    let places = tags.as_chunks_mut().0.iter_mut().zip(positions.chunks_exact_mut(POSITION_BYTES));
    for (entry, (tag, position)) in entries.iter().zip(places) {
        *tag = entry.tag.to_le_bytes();
        position.copy_from_slice(&entry.position.to_le_bytes()[..POSITION_BYTES]);
    }
    page
}

fn tag_at(page: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(page.as_chunks().0[at])
}

fn position_at(page: &[u8], at: usize) -> u64 {
    position_from(&page[PAGE_ENTRIES * TAG_BYTES..].as_chunks().0[at])
}

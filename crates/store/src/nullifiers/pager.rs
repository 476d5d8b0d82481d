//! Fixed-size chunks of derived data, held in memory up to a budget and on disk beyond it.
//!
//! The files have no names, so the system reclaims them however the process ends. They are read
//! with `pread`, not mapped: a failing disk then gives an error instead of a signal.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use veil_disk::durable;

pub const CHUNK_BYTES: usize = 64 << 10;

/// The size of a change to a chunk: one digest.
pub const PATCH_BYTES: usize = 32;

/// A chunk on disk is rewritten once it has this many changes. Writing each change through would
/// dirty a page of 4 KiB for 32 bytes; this way a change costs 512 bytes of sequential writing.
const PATCHES_PER_REWRITE: usize = 128;

/// File systems let one thread at a time write to a file.
const FILES: u64 = 8;

/// Decides where each chunk lives.
pub struct Pager {
    files: Vec<File>,
    space: Mutex<Space>,
}

struct Space {
    memory_chunks_left: u64,
    free_slots: Vec<u64>,
    slots: u64,
}

impl Pager {
    pub fn new(dir: &Path, memory_bytes: u64) -> io::Result<Arc<Self>> {
        let files = (0..FILES).map(|_| tempfile::tempfile_in(dir).map_err(durable::at(dir)));
        let memory_chunks_left = memory_bytes / CHUNK_BYTES as u64;
        Ok(Arc::new(Self {
            files: files.collect::<io::Result<_>>()?,
            space: Mutex::new(Space { memory_chunks_left, free_slots: Vec::new(), slots: 0 }),
        }))
    }

    /// What is left of the memory budget.
    pub fn spare_memory_bytes(&self) -> u64 {
        self.space.lock().memory_chunks_left * CHUNK_BYTES as u64
    }

    /// Disk space that the files hold but no chunk uses.
    pub fn spare_disk_bytes(&self) -> u64 {
        (self.space.lock().free_slots.len() * CHUNK_BYTES) as u64
    }

    /// Returns a slot on disk, or `None` for a place in memory.
    fn allocate(&self) -> Option<u64> {
        let mut space = self.space.lock();
        if space.memory_chunks_left > 0 {
            space.memory_chunks_left -= 1;
            return None;
        }
        space.free_slots.pop().or_else(|| {
            space.slots += 1;
            Some(space.slots - 1)
        })
    }

    fn locate(&self, slot: u64) -> (&File, u64) {
        (&self.files[(slot % FILES) as usize], slot / FILES * CHUNK_BYTES as u64)
    }

    fn read(&self, slot: u64, offset: usize, out: &mut [u8]) -> io::Result<()> {
        let (file, start) = self.locate(slot);
        file.read_exact_at(out, start + offset as u64).map_err(in_cache)
    }

    fn write(&self, slot: u64, bytes: &[u8]) -> io::Result<()> {
        let (file, start) = self.locate(slot);
        file.write_all_at(bytes, start).map_err(in_cache)
    }
}

fn in_cache(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("the nullifier cache directory: {error}"))
}

/// [`CHUNK_BYTES`] bytes, wherever the pager put them.
pub struct Chunk {
    pager: Arc<Pager>,
    place: Place,
}

enum Place {
    Memory(Box<[u8]>),
    Disk { slot: u64, patches: Vec<(u16, [u8; PATCH_BYTES])> },
}

impl Chunk {
    pub fn new(pager: &Arc<Pager>, bytes: &[u8]) -> io::Result<Self> {
        assert_eq!(bytes.len(), CHUNK_BYTES);
        let pager = pager.clone();
        let Some(slot) = pager.allocate() else {
            return Ok(Self { pager, place: Place::Memory(bytes.into()) });
        };
        let chunk = Self { pager, place: Place::Disk { slot, patches: Vec::new() } };
        chunk.pager.write(slot, bytes)?;
        Ok(chunk)
    }

    /// The bytes, if they are in memory.
    pub fn resident(&self) -> Option<&[u8]> {
        match &self.place {
            Place::Memory(bytes) => Some(bytes),
            Place::Disk { .. } => None,
        }
    }

    /// Fills `out` from `offset`. The range must not cut through a patch.
    pub fn read(&self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + out.len();
        match &self.place {
            Place::Memory(bytes) => out.copy_from_slice(&bytes[range]),
            Place::Disk { slot, patches } => {
                self.pager.read(*slot, offset, out)?;
                for (at, patch) in
                    patches.iter().filter(|(at, _)| range.contains(&usize::from(*at)))
                {
                    out[usize::from(*at) - offset..][..PATCH_BYTES].copy_from_slice(patch);
                }
            }
        }
        Ok(())
    }

    pub fn patch(&mut self, offset: usize, patch: [u8; PATCH_BYTES]) -> io::Result<()> {
        match &mut self.place {
            Place::Memory(bytes) => bytes[offset..][..PATCH_BYTES].copy_from_slice(&patch),
            Place::Disk { patches, .. } => {
                patches.push((u16::try_from(offset).expect("a chunk has 2^16 bytes"), patch));
                if patches.len() == PATCHES_PER_REWRITE {
                    let mut bytes = vec![0; CHUNK_BYTES];
                    self.read(0, &mut bytes)?;
                    *self = Self::new(&self.pager, &bytes)?;
                }
            }
        }
        Ok(())
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let mut space = self.pager.space.lock();
        match self.place {
            Place::Memory(_) => space.memory_chunks_left += 1,
            Place::Disk { slot, .. } => space.free_slots.push(slot),
        }
    }
}

//! A growable byte string that can be larger than memory.

use std::io;
use std::sync::Arc;

use super::pager::{CHUNK_BYTES, Chunk, PATCH_BYTES, Pager};

pub struct Blob {
    pager: Arc<Pager>,
    chunks: Vec<Chunk>,
    /// The last bytes, too few for a chunk.
    tail: Vec<u8>,
}

impl Blob {
    pub fn new(pager: &Arc<Pager>) -> Self {
        Self { pager: pager.clone(), chunks: Vec::new(), tail: Vec::new() }
    }

    pub fn from_bytes(pager: &Arc<Pager>, bytes: &[u8]) -> io::Result<Self> {
        let mut blob = Self::new(pager);
        blob.append(bytes)?;
        Ok(blob)
    }

    pub fn len(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES + self.tail.len()
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some((filling, rest)) = bytes.split_at_checked(CHUNK_BYTES - self.tail.len()) {
            if self.tail.is_empty() {
                self.chunks.push(Chunk::new(&self.pager, filling)?);
            } else {
                self.tail.extend_from_slice(filling);
                self.chunks.push(Chunk::new(&self.pager, &self.tail)?);
                self.tail.clear();
            }
            bytes = rest;
        }
        self.tail.extend_from_slice(bytes);
        Ok(())
    }

    /// Appends `other` without copying. This blob must be a whole number of chunks.
    pub fn join(&mut self, other: Self) {
        assert!(self.tail.is_empty(), "only the last part of a blob may be a partial chunk");
        self.chunks.extend(other.chunks);
        self.tail = other.tail;
    }

    pub fn read(&self, mut offset: usize, mut out: &mut [u8]) -> io::Result<()> {
        assert!(offset + out.len() <= self.len(), "a read stays inside the blob");
        while !out.is_empty() {
            let within = offset % CHUNK_BYTES;
            let (part, rest) = out.split_at_mut(out.len().min(CHUNK_BYTES - within));
            match self.chunks.get(offset / CHUNK_BYTES) {
                Some(chunk) => chunk.read(within, part)?,
                None => part.copy_from_slice(&self.tail[within..][..part.len()]),
            }
            offset += part.len();
            out = rest;
        }
        Ok(())
    }

    /// Shows `look` up to `MAX` bytes from `offset`, with no copy if they are in memory. They must
    /// lie in one chunk.
    pub fn view<const MAX: usize>(
        &self,
        offset: usize,
        look: impl FnOnce(&[u8]),
    ) -> io::Result<()> {
        let len = MAX.min(self.len() - offset);
        match self.resident(offset) {
            Some(bytes) => look(&bytes[..len]),
            None => {
                let buffer = &mut [0; MAX][..len];
                self.read(offset, buffer)?;
                look(buffer);
            }
        }
        Ok(())
    }

    /// The bytes from `offset` to the end of their chunk, if they are in memory.
    pub fn resident(&self, offset: usize) -> Option<&[u8]> {
        let chunk = self.chunks.get(offset / CHUNK_BYTES);
        chunk.map_or(Some(&self.tail[..]), Chunk::resident)?.get(offset % CHUNK_BYTES..)
    }

    /// Replaces the contents of `out`, whose allocation is worth reusing, with the whole blob.
    pub fn read_all(&self, out: &mut Vec<u8>) -> io::Result<()> {
        out.resize(self.len(), 0);
        self.read(0, out)
    }

    /// Overwrites the `index`th run of [`PATCH_BYTES`] bytes.
    pub fn patch(&mut self, index: usize, patch: [u8; PATCH_BYTES]) -> io::Result<()> {
        let offset = index * PATCH_BYTES;
        let within = offset % CHUNK_BYTES;
        match self.chunks.get_mut(offset / CHUNK_BYTES) {
            Some(chunk) => chunk.patch(within, patch)?,
            None => self.tail[within..][..PATCH_BYTES].copy_from_slice(&patch),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_blob_behaves_like_a_vector_in_memory_on_disk_and_across_both() {
        for memory_bytes in [0, 2 * CHUNK_BYTES as u64, 1 << 30] {
            let dir = tempfile::tempdir().unwrap();
            let pager = Pager::new(dir.path(), memory_bytes).unwrap();
            let (mut blob, mut model) = (Blob::new(&pager), Vec::new());
            let mut rng = StdRng::seed_from_u64(1);

            for _ in 0..12 {
                let mut bytes = vec![0; PATCH_BYTES * rng.random_range(1..3_000)];
                rng.fill_bytes(&mut bytes);
                blob.append(&bytes).unwrap();
                model.extend_from_slice(bytes.as_chunks::<PATCH_BYTES>().0);

                for _ in 0..300 {
                    let (index, patch) = (rng.random_range(0..model.len()), rng.random());
                    blob.patch(index, patch).unwrap();
                    model[index] = patch;
                }

                let start = rng.random_range(0..model.len());
                bytes.resize((model.len() - start) * PATCH_BYTES, 0);
                blob.read(start * PATCH_BYTES, &mut bytes).unwrap();
                assert!(bytes == model[start..].as_flattened());
                blob.read_all(&mut bytes).unwrap();
                assert!(bytes == model.as_flattened());
            }

            drop(blob);
            assert_eq!(pager.spare_memory_bytes(), memory_bytes);
            assert_eq!(pager.spare_disk_bytes() > 0, memory_bytes < 1 << 30);
        }
    }
}

//! Encrypted files that are too large to hold in memory, and so are sealed a piece at a time.
//!
//! Each piece is authenticated together with the end of the one before, so none can be left out, moved
//! or taken from another file. Only the last is short, so a file cannot be cut either.

use std::fs::File;
use std::io::{self, Cursor, Read, Write};
use std::path::Path;

use crate::durable::at;
use crate::{DataKey, uncached};

/// The plaintext of each piece but the last. It is part of the format.
const PIECE_BYTES: usize = 1 << 20;
/// So much of a piece's end is its tag.
const LINK_BYTES: usize = 16;

/// Writes as [`uncached::write`] does. The file is whole only after [`Self::finish`].
pub struct PieceWriter {
    file: uncached::Writer,
    chain: Chain,
    plain: Vec<u8>,
    sealed: Vec<u8>,
}

/// Reads what a [`PieceWriter`] wrote. A piece that does not open is an error of the kind `InvalidData`.
pub struct PieceReader {
    file: File,
    chain: Chain,
    plain: Cursor<Vec<u8>>,
    sealed: Vec<u8>,
    is_last: bool,
}

struct Chain {
    key: DataKey,
    /// The file's own, and then the end of the last piece.
    context: Vec<u8>,
}

impl Chain {
    fn new(key: &DataKey, context: &[u8]) -> Self {
        Self { key: key.clone(), context: [context, &[0; LINK_BYTES]].concat() }
    }

    fn pass(&mut self, sealed: &[u8]) {
        let link = self.context.last_chunk_mut::<LINK_BYTES>().expect("it was made with one");
        *link = *sealed.last_chunk().expect("a sound piece has a tag");
    }
}

impl PieceWriter {
    /// The `context` is as for [`DataKey::seal`].
    pub fn create(path: &Path, key: &DataKey, context: &[u8]) -> io::Result<Self> {
        let (file, chain) = (uncached::Writer::create(path)?, Chain::new(key, context));
        Ok(Self { file, chain, plain: Vec::new(), sealed: Vec::new() })
    }

    /// Writes the last piece, which may be empty.
    pub fn finish(mut self) -> io::Result<()> {
        self.write_piece()
    }

    fn write_piece(&mut self) -> io::Result<()> {
        self.sealed.clear();
        let Chain { key, context } = &self.chain;
        key.seal_onto(&mut self.sealed, context, |bytes| bytes.append(&mut self.plain));
        self.chain.pass(&self.sealed);
        self.file.write_step(&self.sealed)
    }
}

impl Write for PieceWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(PIECE_BYTES - self.plain.len());
        self.plain.extend_from_slice(&bytes[..taken]);
        if self.plain.len() == PIECE_BYTES {
            self.write_piece()?;
        }
        Ok(taken)
    }

    /// A short piece would end the file, so this does nothing.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl PieceReader {
    /// The `context` must be the writer's.
    pub fn open(path: &Path, key: &DataKey, context: &[u8]) -> io::Result<Self> {
        let (file, chain) = (File::open(path).map_err(at(path))?, Chain::new(key, context));
        Ok(Self { file, chain, plain: Cursor::default(), sealed: Vec::new(), is_last: false })
    }

    fn read_piece(&mut self) -> io::Result<()> {
        self.sealed.clear();
        (&self.file)
            .take((PIECE_BYTES + DataKey::OVERHEAD) as u64)
            .read_to_end(&mut self.sealed)?;
        let plain = self.chain.key.open(&self.chain.context, &self.sealed);
        let plain = plain.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        self.chain.pass(&self.sealed);
        self.is_last = plain.len() < PIECE_BYTES;
        self.plain = Cursor::new(plain);
        Ok(())
    }
}

impl Read for PieceReader {
    #[inline]
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.plain.position() == self.plain.get_ref().len() as u64 && !self.is_last {
            self.read_piece()?;
        }
        self.plain.read(into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEALED_BYTES: usize = PIECE_BYTES + DataKey::OVERHEAD;

    fn write(path: &Path, plain: &[u8]) -> Vec<u8> {
        let mut writer = PieceWriter::create(path, &DataKey::new([1; 32]), b"test").unwrap();
        writer.write_all(plain).unwrap();
        let unwritten = plain.len().saturating_sub(path.metadata().unwrap().len() as usize);
        assert!(unwritten < PIECE_BYTES, "more than a piece is held in memory");
        writer.finish().unwrap();
        std::fs::read(path).unwrap()
    }

    fn read(path: &Path) -> io::Result<Vec<u8>> {
        let mut plain = Vec::new();
        PieceReader::open(path, &DataKey::new([1; 32]), b"test")?.read_to_end(&mut plain)?;
        Ok(plain)
    }

    #[test]
    fn a_file_of_any_length_comes_back_whole() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("pieces");
        for length in [0, 1, PIECE_BYTES - 1, PIECE_BYTES, 2 * PIECE_BYTES + 7] {
            let plain = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            write(&path, &plain);
            assert!(read(&path).unwrap() == plain, "{length}");
        }
    }

    #[test]
    fn no_piece_can_be_cut_off_moved_or_taken_from_another_file() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("pieces");
        let files = [(); 2].map(|()| write(&path, &vec![7; 2 * PIECE_BYTES + 7]));
        let [own, other] = files.each_ref().map(|file| Vec::from_iter(file.chunks(SEALED_BYTES)));
        for pieces in
            [&own[..2], &[own[1], own[0], own[2]], &[own[0], own[2]], &[own[0], other[1], other[2]]]
        {
            std::fs::write(&path, pieces.concat()).unwrap();
            assert_eq!(read(&path).unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
    }
}

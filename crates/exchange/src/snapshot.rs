//! A snapshot's files. The state is encoded and encrypted a piece at a time, so that saving it takes
//! next to no memory: a virtual machine pauses every thread while it faults hundreds of megabytes in.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use veil_disk::durable::at;
use veil_disk::{DataKey, uncached};
use veil_protocol::Encoded;

const PIECE_BYTES: usize = 4 << 20;

/// The pieces in one directory. Release 0.3.0 wrote everything as the first.
pub struct Pieces<'a> {
    pub dir: &'a Path,
    pub key: &'a DataKey,
    pub context: Vec<u8>,
}

struct Writer<'a> {
    pieces: &'a Pieces<'a>,
    written: usize,
    plain: Vec<u8>,
    sealed: Vec<u8>,
}

impl Pieces<'_> {
    pub fn write<T: Encoded>(&self, value: &T) -> io::Result<()> {
        let (plain, sealed) = (vec![T::FORMAT.version], Vec::new());
        let mut writer = Writer { pieces: self, written: 0, plain, sealed };
        value.serialize(&mut writer)?;
        writer.flush()
    }

    /// The encoding. If the last pieces are missing, it does not decode.
    pub fn read(&self, open: impl Fn(&[u8], &[u8]) -> io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
        let mut plain = Vec::new();
        for index in 0.. {
            let (path, context) = self.piece(index);
            match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound && index > 0 => break,
                sealed => plain.append(&mut open(&context, &sealed.map_err(at(&path))?)?),
            }
        }
        Ok(plain)
    }

    /// Its file, and what it is encrypted for.
    fn piece(&self, index: usize) -> (PathBuf, Vec<u8>) {
        let suffix = if index == 0 { String::new() } else { format!("-{index}") };
        (self.dir.join(format!("book{suffix}")), [&self.context, suffix.as_bytes()].concat())
    }
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.plain.len() >= PIECE_BYTES {
            self.flush()?;
        }
        self.plain.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        let (path, context) = self.pieces.piece(self.written);
        self.sealed.clear();
        self.pieces.key.seal_onto(&mut self.sealed, &context, |it| it.append(&mut self.plain));
        self.written += 1;
        uncached::write(&path, &self.sealed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::Entry;

    #[test]
    fn pieces_are_read_back_whole_and_only_in_their_order() {
        let (dir, key) = (tempfile::tempdir().unwrap(), DataKey::new([1; 32]));
        let pieces = Pieces { dir: dir.path(), key: &key, context: b"test".into() };
        let cancel = |id| {
            let (trader, id) = (veil_protocol::PublicKey([1; 32]), veil_api::exchange::OrderId(id));
            crate::engine::Command::Cancel(crate::engine::OrderKey { trader, id })
        };
        let entry = Entry::Commands { wall_ms: 1, commands: (0..350_000).map(cancel).collect() };
        pieces.write(&entry).unwrap();
        let read = || pieces.read(|context, it| key.open(context, it).map_err(io::Error::other));
        assert!(read().unwrap() == entry.encode());

        std::fs::rename(dir.path().join("book-3"), dir.path().join("book-2")).unwrap();
        assert!(read().is_err());
    }
}

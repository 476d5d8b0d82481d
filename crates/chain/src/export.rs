//! The file that `veil ledger export` writes: genesis, every final block, and before the seventh rules the refusals that still bind.
//!
//! After 8 magic bytes and a version byte come frames, each a little-endian `u32` length and that
//! many bytes: genesis, then each block's header and its transactions one by one, then perhaps the hash
//! of the refusals and each of those, and last an empty frame. That tells a whole export from a cut one.

use std::io::{self, ErrorKind, Read, Write};

use borsh::BorshDeserialize;
use veil_protocol::{AccountId, DecodeError, Encoded, Genesis};

use crate::{Block, Hash, Header, Limits, Refusal, Transaction, encode, ensure};

const MAGIC: [u8; 8] = *b"VEILLEDG";
/// Each version has the same frames, and may hold calls that the one before could not.
const VERSION: u8 = 3;

/// A refused transaction's sender and nonce, and a hash of its id and signature.
pub type RefusedKey = (AccountId, u64, Hash);
/// A transaction that must stay refused (rule T6). No block shows it.
pub type Refused = (RefusedKey, Refusal);

/// Why a file could not be read as an export.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("this is not a ledger export; make one with `veil ledger export`")]
    NotAnExport,
    #[error("the export has format version {0}, and this release reads version {VERSION}")]
    UnknownVersion(u8),
    #[error(transparent)]
    LaterGenesis(DecodeError),
    #[error("the export is cut short; export it again")]
    CutShort,
    #[error("the export is malformed: {0}")]
    Malformed(String),
    #[error("cannot read the export: {0}")]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof { Self::CutShort } else { Self::Io(error) }
    }
}

/// Writes an export. Give it a buffered sink.
pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    pub fn new(mut sink: W, genesis: &Genesis) -> io::Result<Self> {
        sink.write_all(&MAGIC)?;
        sink.write_all(&[VERSION])?;
        let mut writer = Self(sink);
        writer.frame(&genesis.encode())?;
        Ok(writer)
    }

    pub fn write(&mut self, block: &Block) -> io::Result<()> {
        self.frame(&encode(&block.header))?;
        block.transactions.iter().try_for_each(|transaction| self.frame(&encode(transaction)))
    }

    /// Call it after the last block. Release 0.5.0 can read no export that has any.
    pub fn write_refusals(&mut self, refusals: &[Refused]) -> io::Result<()> {
        if !refusals.is_empty() {
            self.frame(&hash_of(refusals).0)?;
        }
        refusals.iter().try_for_each(|refused| self.frame(&encode(refused)))
    }

    /// Marks the export as whole, and returns the flushed sink.
    pub fn finish(mut self) -> io::Result<W> {
        self.frame(&[])?;
        self.0.flush()?;
        Ok(self.0)
    }

    fn frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        borsh::to_writer(&mut self.0, bytes)
    }
}

/// Reads an export one block at a time. It checks the framing only: replay the blocks to check them.
pub struct Reader<R> {
    source: R,
    ended: bool,
    refusals: Vec<Refused>,
}

impl<R: Read> Reader<R> {
    /// Give it a buffered source.
    pub fn new(mut source: R) -> Result<(Genesis, Self), Error> {
        let mut start = Vec::new();
        source.by_ref().take(MAGIC.len() as u64 + 1).read_to_end(&mut start)?;
        ensure(!MAGIC.starts_with(&start), Error::CutShort)?;
        let Some(&[version]) = start.strip_prefix(&MAGIC) else { return Err(Error::NotAnExport) };
        ensure((1..=VERSION).contains(&version), Error::UnknownVersion(version))?;
        let mut reader = Self { source, ended: false, refusals: Vec::new() };
        match Genesis::decode(&reader.frame()?) {
            Ok(genesis) => Ok((genesis, reader)),
            Err(error @ DecodeError::UnknownVersion { .. }) => Err(Error::LaterGenesis(error)),
            Err(error) => Err(malformed(error)),
        }
    }

    /// Known once the last block has been read. Nothing but the exporter's word shows that they are true.
    pub fn into_refusals(self) -> Vec<Refused> {
        self.refusals
    }

    fn block(&mut self) -> Result<Option<Block>, Error> {
        let mut frame = self.frame()?;
        // No header is as short as a hash.
        if let Ok(hash) = Hash::try_from_slice(&frame) {
            frame = self.frame()?;
            while !frame.is_empty() {
                self.refusals.push(Refused::try_from_slice(&frame).map_err(malformed)?);
                frame = self.frame()?;
            }
            ensure(hash == hash_of(&self.refusals), malformed("its refusals are damaged"))?;
        }
        if frame.is_empty() {
            ensure(self.source.read(&mut [0])? == 0, malformed("there are bytes after its end"))?;
            return Ok(None);
        }
        let header = Header::try_from_slice(&frame).map_err(malformed)?;
        let (mut transactions, mut bytes) = (Vec::new(), 0);
        for _ in 0..header.transactions {
            let transaction = Transaction::try_from_slice(&self.frame()?).map_err(malformed)?;
            bytes += transaction.size();
            ensure(bytes <= Limits::BLOCK_BYTES_MAX.into(), malformed("a block is too large"))?;
            transactions.push(transaction);
        }
        Ok(Some(Block { header, transactions }))
    }

    fn frame(&mut self) -> Result<Vec<u8>, Error> {
        let mut length = [0; 4];
        self.source.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        ensure(length <= Limits::POST_BYTES.1, malformed("a frame is too long"))?;
        let mut frame = vec![0; length as usize];
        self.source.read_exact(&mut frame)?;
        Ok(frame)
    }
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Result<Block, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = if self.ended { None } else { self.block().transpose() };
        self.ended = !matches!(next, Some(Ok(_)));
        next
    }
}

fn hash_of(refusals: &[Refused]) -> Hash {
    Hash::of("veil/ledger/export-refusals", &refusals)
}

fn malformed(cause: impl ToString) -> Error {
    Error::Malformed(cause.to_string())
}

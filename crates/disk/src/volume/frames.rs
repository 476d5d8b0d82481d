//! The stored form of a volume: frames, each of which has all that changed since the one before.
//!
//! A frame is `length (8) || checksum of the body (16) || checksum of those (8) || body`.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const VERSION: u8 = 1;
const HEAD_BYTES: usize = 32;

#[derive(BorshSerialize, BorshDeserialize, Default)]
pub(super) struct Frame {
    /// It grows with each rewrite, so the later of the two stores counts.
    pub generation: u64,
    pub files: Vec<Change>,
    /// The number of each name's file, or `None` once the name is gone.
    pub names: BTreeMap<String, Option<u64>>,
}

/// The file is cut to `kept` bytes, filled with zeros up to `size`, and then given these parts.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Change {
    pub number: u64,
    pub kept: u64,
    pub size: u64,
    pub modified_ms: u64,
    pub parts: Vec<(u64, Vec<u8>)>,
}

impl Frame {
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; HEAD_BYTES];
        borsh::to_writer(&mut bytes, &(VERSION, self))?;
        let (head, body) = bytes.split_at_mut(HEAD_BYTES);
        head[..8].copy_from_slice(&(body.len() as u64).to_le_bytes());
        head[8..24].copy_from_slice(&blake3::hash(body).as_bytes()[..16]);
        let sum = blake3::hash(&head[..24]);
        head[24..].copy_from_slice(&sum.as_bytes()[..8]);
        Ok(bytes)
    }

    /// Takes a frame from the start of `rest`. `None` if that is empty, or a write that was cut short.
    ///
    /// Each frame is flushed before the next is written, so a flaw with a frame behind it is damage.
    pub fn take(rest: &mut &[u8]) -> io::Result<Option<Self>> {
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "its storage is damaged");
        let Some((body, later)) = split(rest) else {
            let has_later = (1..rest.len()).any(|at| split(&rest[at..]).is_some());
            return if has_later { Err(damaged()) } else { Ok(None) };
        };
        let Some(body) = body.strip_prefix(&[VERSION]) else {
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                "a later release has stored it",
            ));
        };
        *rest = later;
        borsh::from_slice(body).map(Some).map_err(|_| damaged())
    }
}

/// The body of a whole frame, and what follows it.
fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (head, rest) = bytes.split_first_chunk::<HEAD_BYTES>()?;
    let length = usize::try_from(u64::from_le_bytes(*head.first_chunk()?)).ok()?;
    let (body, later) = rest.split_at_checked(length).filter(|_| length > 0)?;
    let is_whole = blake3::hash(&head[..24]).as_bytes()[..8] == head[24..]
        && blake3::hash(body).as_bytes()[..16] == head[8..24];
    is_whole.then_some((body, later))
}

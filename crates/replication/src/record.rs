//! [Checked files](checked) that hold one value: a format version, and the value in borsh.

use std::{io, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::checked;
use veil_disk::durable::{self, at};

/// The version of everything in the data directory, the log included, but for two files.
const FORMAT_VERSION: u16 = 1;
/// The version of the roster and of a snapshot's manifest, since groups can change their members.
const SECOND_VERSION: u16 = 2;

pub(crate) fn encode(value: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    encode_as(FORMAT_VERSION, value)
}

fn encode_as(version: u16, value: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    Ok(checked::with_checksum(&borsh::to_vec(&(version, value))?))
}

pub(crate) fn write(path: &Path, value: &impl BorshSerialize) -> io::Result<()> {
    durable::write(path, &encode(value)?)
}

/// `None` if there is no such file.
pub(crate) fn read<T: BorshDeserialize>(path: &Path) -> io::Result<Option<T>> {
    read_with(path, parse)
}

pub(crate) fn write_second(path: &Path, value: &impl BorshSerialize) -> io::Result<()> {
    durable::write(path, &encode_as(SECOND_VERSION, value)?)
}

/// Like [`read`], for a file that has a second version. One of the first is put through `migrate`.
pub(crate) fn read_either<First: BorshDeserialize, T: BorshDeserialize>(
    path: &Path,
    migrate: impl FnOnce(First) -> T,
) -> io::Result<Option<T>> {
    read_with(path, |contents| match version_and_body(contents)? {
        (SECOND_VERSION, body) => borsh::from_slice(body),
        _ => parse(contents).map(migrate),
    })
}

fn read_with<T>(path: &Path, parse: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<Option<T>> {
    checked::read(path)?.map(|contents| parse(&contents).map_err(at(path))).transpose()
}

fn version_and_body(mut contents: &[u8]) -> io::Result<(u16, &[u8])> {
    Ok((u16::deserialize(&mut contents)?, contents))
}

pub(crate) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    parse(checked::verify(bytes)?)
}

fn parse<T: BorshDeserialize>(contents: &[u8]) -> io::Result<T> {
    match version_and_body(contents)? {
        (FORMAT_VERSION, body) => borsh::from_slice(body),
        (other, _) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the file has format version {other}, and this release reads version \
                 {FORMAT_VERSION}; run the release that wrote it"
            ),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::error::is_damage;

    #[test]
    fn every_flipped_bit_is_damage() {
        let bytes = encode(&7u64).unwrap();
        assert_eq!(decode::<u64>(&bytes).unwrap(), 7);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(is_damage(&decode::<u64>(&flipped).unwrap_err()));
        }
    }

    #[test]
    fn a_newer_format_is_refused_and_not_taken_for_damage() {
        let body = borsh::to_vec(&(FORMAT_VERSION + 1, 7u64)).unwrap();
        let error = decode::<u64>(&[blake3::hash(&body).as_slice(), &body].concat()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::Unsupported);
    }
}

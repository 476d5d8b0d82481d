//! Small files that begin with the BLAKE3 hash of the rest, so that damage is found when they are read.
//!
//! Every new small file should be one. The contents say their own version.

use std::io::{self, ErrorKind};
use std::path::Path;

use crate::durable::{self, at};

/// Replaces the file whole, as [`durable::write`] does.
pub fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    durable::write(path, &with_checksum(contents))
}

/// Returns `None` if there is no such file, and fails with `InvalidData` if it is damaged.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.map_err(at(path))?,
    };
    Ok(Some(verify(&bytes).map_err(at(path))?.to_vec()))
}

/// The bytes of a file with these contents, for a caller that writes them itself.
pub fn with_checksum(contents: &[u8]) -> Vec<u8> {
    [blake3::hash(contents).as_slice(), contents].concat()
}

/// Undoes [`with_checksum`], and fails with `InvalidData` if the bytes are damaged.
pub fn verify(bytes: &[u8]) -> io::Result<&[u8]> {
    match bytes.split_first_chunk() {
        Some((checksum, contents)) if blake3::hash(contents).as_bytes() == checksum => Ok(contents),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "wrong checksum")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_missing_whole_or_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        assert_eq!(read(&path).unwrap(), None);
        write(&path, b"contents").unwrap();
        assert_eq!(read(&path).unwrap().unwrap(), b"contents");

        let whole = std::fs::read(&path).unwrap();
        for position in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[position] ^= 1;
            for damaged in [&flipped, &whole[..position]] {
                std::fs::write(&path, damaged).unwrap();
                assert_eq!(read(&path).unwrap_err().kind(), ErrorKind::InvalidData);
            }
        }
    }
}

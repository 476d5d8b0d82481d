//! Key files: 32 bytes as hex, readable by their owner only.
//!
//! Once a key has been replaced, its file has a line for each, the newest first. The key in use is the
//! first whose line does not start with `+`.
//!
//! The case of a key's letters is its checksum, so other programs can still read it as plain hex. A
//! key in one case, as earlier releases wrote it, has none.

#[cfg(unix)]
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::{fs, io};

use zeroize::Zeroizing;

use crate::Error;

pub type Secret = Zeroizing<[u8; 32]>;

const NOT_IN_USE: &str = "+";

struct Line {
    key: Secret,
    has_been_used: bool,
}

/// Reads the key in use at `path`.
pub fn read(path: &Path) -> Result<Secret, Error> {
    Ok(read_all(path)?.swap_remove(0))
}

/// Reads the key in use at `path`, and then the others.
pub fn read_all(path: &Path) -> Result<Vec<Secret>, Error> {
    let mut lines = read_lines(path)?;
    lines.sort_by_key(|line| !line.has_been_used);
    Ok(lines.into_iter().map(|line| line.key).collect())
}

/// Reads the key that the file was made with.
pub fn read_oldest(path: &Path) -> Result<Secret, Error> {
    Ok(read_lines(path)?.pop().expect("a key file has a line").key)
}

/// Reads every key. The first was added or chosen last, and may not be in use yet.
pub fn read_newest_first(path: &Path) -> Result<Vec<Secret>, Error> {
    Ok(read_lines(path)?.into_iter().map(|line| line.key).collect())
}

/// Adds `key` to the file at `path`. With `in_use`, it becomes the key in use, also if it was there
/// before. No key is ever taken out. Returns as [`read_all`] does.
///
/// A missing file is an error, as a new one would lack the earlier keys, which old data and new nodes need.
pub fn add(path: &Path, key: &[u8; 32], in_use: bool) -> Result<Vec<Secret>, Error> {
    if !path.exists() {
        return Err(Error::MissingKeys { path: path.into() });
    }
    add_to(read_lines(path)?, path, key, in_use)
}

/// Like [`add`] with `in_use`, for a file that need not exist yet.
pub fn add_or_create(path: &Path, key: &[u8; 32]) -> Result<Vec<Secret>, Error> {
    add_to(if path.exists() { read_lines(path)? } else { Vec::new() }, path, key, true)
}

fn add_to(
    mut lines: Vec<Line>,
    path: &Path,
    key: &[u8; 32],
    in_use: bool,
) -> Result<Vec<Secret>, Error> {
    lines.retain(|line| !in_use || *line.key != *key);
    if lines.iter().all(|line| *line.key != *key) {
        lines.insert(0, Line { key: Zeroizing::new(*key), has_been_used: in_use });
    }
    let write = |Line { key, has_been_used }: &Line| {
        let mark = if *has_been_used { "" } else { NOT_IN_USE };
        format!("{mark}{}\n", *spelled(key))
    };
    replace_private(path, Zeroizing::new(String::from_iter(lines.iter().map(write))).as_bytes())?;
    read_all(path)
}

fn read_lines(path: &Path) -> Result<Vec<Line>, Error> {
    warn_if_public(path);
    // An editor may have added a byte order mark, or saved the file as UTF-16.
    let saved = Zeroizing::new(read_bytes(path)?);
    let text = Zeroizing::new(encoding_rs::UTF_8.decode(&saved).0.into_owned());
    let decode = |line: &str| {
        let (mut key, unused) = (Zeroizing::new([0; 32]), line.strip_prefix(NOT_IN_USE));
        let digits = unused.unwrap_or(line).trim_ascii();
        hex::decode_to_slice(digits, key.as_mut())
            .map_err(|_| Error::MalformedKey { path: path.into() })?;
        let is_mixed = digits.contains(char::is_lowercase) && digits.contains(char::is_uppercase);
        if is_mixed && digits != *spelled(&key) {
            return Err(Error::DamagedKey { path: path.into() });
        }
        Ok(Line { key, has_been_used: unused.is_none() })
    };
    text.trim_ascii().split('\n').map(decode).collect()
}

/// In hex, with each letter's case taken from a hash of the key. That checks about 24 bits.
fn spelled(key: &[u8; 32]) -> Zeroizing<String> {
    let hash = blake3::derive_key("veil/key-file", key);
    let mut digits = Zeroizing::new(hex::encode(key));
    for at in (0..digits.len()).filter(|at| hash[at / 8] >> (at % 8) & 1 == 1) {
        digits[at..=at].make_ascii_uppercase();
    }
    digits
}

/// Copies every key at `from` to a new file.
pub fn copy(from: &Path, to: &Path) -> Result<(), Error> {
    write_private(to, &Zeroizing::new(read_bytes(from)?))
}

/// Gives the file at `to` every key at `from`. It loses none of its own, and may be the only one left.
pub fn merge(from: &Path, to: &Path) -> Result<(), Error> {
    let held = |path| match read_all(path) {
        Err(Error::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        keys => keys,
    };
    let (given, own) = (held(from)?, held(to)?);
    if own.iter().all(|key| given.contains(key)) {
        return replace_private(to, &Zeroizing::new(read_bytes(from)?));
    }
    given.iter().try_for_each(|key| add(to, key, false).map(drop))
}

/// Writes `key` durably to a new file. An existing key is never overwritten.
pub fn write(path: &Path, key: &[u8; 32]) -> Result<(), Error> {
    write_private(path, spelled(key).as_bytes())
}

/// Writes a fresh random key to a new file, and returns it.
pub fn generate(path: &Path) -> Result<Zeroizing<[u8; 32]>, Error> {
    let key = Zeroizing::new(rand::random());
    write(path, &key)?;
    Ok(key)
}

/// Only warns of a file that others can read: the harm is done, and refusing would stop the node.
pub(crate) fn warn_if_public(path: &Path) {
    static WARNED: parking_lot::Mutex<Vec<std::path::PathBuf>> =
        parking_lot::Mutex::new(Vec::new());
    #[cfg(target_family = "wasm")]
    let is_public = false;
    #[cfg(unix)]
    let is_public = fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o007 != 0);
    let mut warned = WARNED.lock();
    if is_public && !warned.iter().any(|it| it == path) {
        warned.push(path.into());
        tracing::warn!("every user can read the key {0}; run `chmod 600 {0}`", path.display());
    }
}

pub(crate) fn read_bytes(path: &Path) -> Result<Vec<u8>, Error> {
    fs::read(path).map_err(|cause| Error::Read { path: path.into(), cause })
}

pub(crate) fn write_private(path: &Path, contents: &[u8]) -> Result<(), Error> {
    create_synced(path, contents).map_err(|cause| Error::Write { path: path.into(), cause })
}

pub(crate) fn replace_private(path: &Path, contents: &[u8]) -> Result<(), Error> {
    let written = veil_disk::durable::write(path, contents);
    written.map_err(|cause| Error::Write { path: path.into(), cause })
}

#[cfg(target_family = "wasm")]
fn create_synced(_: &Path, _: &[u8]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(unix)]
fn create_synced(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::InvalidFilename)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path)?;
    io::Write::write_all(&mut file, contents)?;
    file.sync_all()?;
    fs::File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_private_and_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("keys/a.key");
        let key = generate(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert!(matches!(write(&path, &[7; 32]), Err(Error::Write { .. })));
        assert_eq!(read(&path).unwrap(), key);
    }

    #[test]
    fn a_new_key_joins_the_old_ones_and_is_not_used_until_it_is_chosen() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.key");
        let held = || Vec::from_iter(read_all(&path).unwrap().iter().map(|key| key[0]));
        assert!(matches!(add(&path, &[1; 32], true), Err(Error::MissingKeys { .. })));
        add_or_create(&path, &[1; 32]).unwrap();
        for (key, in_use, expected) in [
            (1, true, &[1][..]),
            (2, false, &[1, 2]),
            (3, true, &[3, 1, 2]),
            (2, true, &[2, 3, 1]),
            (2, false, &[2, 3, 1]),
        ] {
            add(&path, &[key; 32], in_use).unwrap();
            assert_eq!(held(), expected);
        }
        fs::write(&path, fs::read_to_string(&path).unwrap().replace('\n', "\r\n") + "\r\n")
            .unwrap();
        assert_eq!((held(), read(&path).unwrap()[0]), (vec![2, 3, 1], 2));
        assert_eq!(read_oldest(&path).unwrap()[0], 1);
    }

    #[test]
    fn a_key_that_an_editor_saved_with_a_mark_or_as_utf_16_reads_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.key");
        let key = generate(&path).unwrap();
        let text = format!("\u{feff}{}\r\n", fs::read_to_string(&path).unwrap());
        let wide = |order: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(order));
        for saved in [text.clone().into_bytes(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)] {
            fs::write(&path, saved).unwrap();
            assert_eq!(read(&path).unwrap(), key);
        }
    }

    #[test]
    fn no_flipped_bit_gives_another_key() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.key");
        let [first, second] = ["first", "second"].map(|name| blake3::derive_key(name, &[]));
        write(&path, &first).unwrap();
        for is_rotated in [false, true] {
            if is_rotated {
                add(&path, &second, false).unwrap();
            }
            let (keys, sound) = (read_all(&path).unwrap(), fs::read(&path).unwrap());
            for bit in 0..8 * sound.len() {
                let mut damaged = sound.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                fs::write(&path, damaged).unwrap();
                assert!(read_all(&path).ok().is_none_or(|read| read == keys), "bit {bit}");
            }
            fs::write(&path, sound).unwrap();
        }
    }

    #[test]
    fn a_key_in_one_case_is_read_and_any_is_plain_hex() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.key");
        let key = generate(&path).unwrap();
        assert_eq!(hex::decode(fs::read(&path).unwrap()).unwrap(), *key);
        for text in [hex::encode(*key), hex::encode_upper(*key)] {
            fs::write(&path, text).unwrap();
            assert_eq!(read(&path).unwrap(), key);
        }
    }

    #[test]
    fn a_merge_brings_later_keys_and_takes_none_away() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new, node] = ["old", "new", "node"].map(|name| dir.path().join(name));
        write(&old, &[1; 32]).unwrap();
        copy(&old, &new).and_then(|()| add(&new, &[2; 32], true)).unwrap();
        for (from, expected) in [(&old, &[1][..]), (&new, &[2, 1]), (&old, &[2, 1])] {
            merge(from, &node).unwrap();
            assert_eq!(Vec::from_iter(read_all(&node).unwrap().iter().map(|key| key[0])), expected);
        }
    }

    #[test]
    fn a_short_key_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a.key");
        fs::write(&path, "abcd").unwrap();
        assert!(matches!(read(&path), Err(Error::MalformedKey { .. })));
    }
}

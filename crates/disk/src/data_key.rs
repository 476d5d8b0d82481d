//! Encryption of private data at rest.
//!
//! Sealed bytes are `version (1) || nonce (24) || ciphertext || tag (16)`, under AES-256-GCM with a key of
//! their own, which is derived from the nonce. Nonces are random, so replicas can share a key, and an old
//! disk cannot make one repeat. Version 1 is under XChaCha20-Poly1305, which is several times slower.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use arc_swap::ArcSwap;
#[cfg(unix)]
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305};
#[cfg(target_family = "wasm")]
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

use crate::{durable, files};

const VERSION: u8 = 2;
const DERIVATION: &str = "veil/data-key/2";
const NONCE_BYTES: usize = 24;
const HEADER_BYTES: usize = 1 + NONCE_BYTES;
const TAG_BYTES: usize = 16;

/// The key under which a node stores private data. It lives outside the data directory.
///
/// Every method takes a `context` that names what the bytes are, such as `b"witness 17"`. It is
/// authenticated but not stored, so that one file cannot stand in for another.
///
/// It can be replaced while it is in use, for all its clones at once. Earlier keys still open
/// what they sealed.
#[derive(Clone)]
pub struct DataKey(Arc<ArcSwap<Vec<Key>>>);

type Key = Zeroizing<[u8; 32]>;

/// Why sealed bytes could not be opened.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// Written by another release.
    #[error("encrypted data has format version {0}, but this release reads version {VERSION}")]
    UnknownVersion(u8),
    /// The cipher cannot tell these causes apart.
    #[error("encrypted data is damaged, or was written under another key")]
    NotAuthentic,
}

impl DataKey {
    /// How much longer sealed bytes are than their plaintext.
    pub const OVERHEAD: usize = HEADER_BYTES + TAG_BYTES;

    /// Uses 32 uniformly random bytes as the key.
    pub fn new(key: [u8; 32]) -> Self {
        Self(Arc::new(ArcSwap::from_pointee(vec![Key::new(key)])))
    }

    /// From now on `current` seals, and it and the `others` open.
    pub fn replace<'a>(&self, current: &'a [u8; 32], others: impl Iterator<Item = &'a [u8; 32]>) {
        let keys = [current].into_iter().chain(others);
        self.0.store(Arc::new(keys.map(|key| Key::new(*key)).collect()));
    }

    /// Changes whenever another key begins to seal. `None` if there has been only one.
    pub fn replacement(&self) -> Option<[u8; 32]> {
        let keys = self.0.load();
        (keys.len() > 1).then(|| blake3::derive_key("veil/data-key/name", &*keys[0]))
    }

    /// Encrypts and authenticates `plaintext`.
    pub fn seal(&self, context: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(plaintext.len() + Self::OVERHEAD);
        self.seal_onto(&mut sealed, context, |sealed| sealed.extend_from_slice(plaintext));
        sealed
    }

    /// As [`Self::seal`] with no copy: adds the sealed bytes to `bytes`. `append` adds the plaintext.
    pub fn seal_onto(
        &self,
        bytes: &mut Vec<u8>,
        context: &[u8],
        append: impl FnOnce(&mut Vec<u8>),
    ) {
        let nonce: [u8; NONCE_BYTES] = rand::random();
        bytes.push(VERSION);
        bytes.extend_from_slice(&nonce);
        let start = bytes.len();
        append(bytes);
        let (cipher, only_nonce) = cipher(&self.0.load()[0], &nonce);
        let tag =
            cipher.seal_in_place_separate_tag(only_nonce, Aad::from(context), &mut bytes[start..]);
        bytes.extend_from_slice(tag.expect("the cipher takes up to 64 GiB").as_ref());
    }

    /// Undoes [`Self::seal`], given the same context.
    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Result<Vec<u8>, OpenError> {
        let (&version, rest) = sealed.split_first().ok_or(OpenError::NotAuthentic)?;
        if !(1..=VERSION).contains(&version) {
            return Err(OpenError::UnknownVersion(version));
        }
        let (nonce, rest) =
            rest.split_first_chunk::<NONCE_BYTES>().ok_or(OpenError::NotAuthentic)?;
        let (body, tag) = rest.split_last_chunk::<TAG_BYTES>().ok_or(OpenError::NotAuthentic)?;
        let mut plaintext = vec![0; body.len()];
        let opens = |key: &Key| match version {
            1 => {
                plaintext.copy_from_slice(body);
                let (cipher, body) = (XChaCha20Poly1305::new((&**key).into()), &mut plaintext[..]);
                cipher
                    .decrypt_inout_detached(nonce.into(), context, body.into(), tag.into())
                    .is_ok()
            }
            #[cfg(target_family = "wasm")]
            _ => {
                plaintext.copy_from_slice(body);
                let (cipher, only_nonce) = cipher(key, nonce);
                let (context, tag) = (Aad::from(context), (*tag).into());
                cipher
                    .open_in_place_separate_tag(only_nonce, context, tag, &mut plaintext, 0..)
                    .is_ok()
            }
            #[cfg(unix)]
            _ => {
                let (cipher, only_nonce) = cipher(key, nonce);
                let context = Aad::from(context);
                cipher.open_separate_gather(only_nonce, context, body, tag, &mut plaintext).is_ok()
            }
        };
        self.0.load().iter().any(opens).then_some(plaintext).ok_or(OpenError::NotAuthentic)
    }

    /// Seals `plaintext` and stores it atomically and durably, as [`durable::write`] does.
    pub fn write_file(&self, path: &Path, context: &[u8], plaintext: &[u8]) -> io::Result<()> {
        durable::write(path, &self.seal(context, plaintext))
    }

    /// Reads what [`Self::write_file`] stored. An [`OpenError`] has the kind `InvalidData`.
    pub fn read_file(&self, path: &Path, context: &[u8]) -> io::Result<Vec<u8>> {
        let open = |sealed: Vec<u8>| {
            self.open(context, &sealed)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
        };
        files::read(path).and_then(open).map_err(durable::at(path))
    }
}

/// The key for the one item that has this `nonce`. So the cipher's own short nonce can be fixed.
fn cipher(key: &Key, nonce: &[u8; NONCE_BYTES]) -> (LessSafeKey, Nonce) {
    let mut derivation = blake3::Hasher::new_derive_key(DERIVATION);
    let own = Key::new(derivation.update(&**key).update(nonce).finalize().into());
    let own = UnboundKey::new(&AES_256_GCM, &*own).expect("the key has 32 bytes");
    (LessSafeKey::new(own), Nonce::assume_unique_for_key([0; _]))
}

impl fmt::Debug for DataKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DataKey(hidden)")
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const SECRET: &[u8] = b"a planted amount";

    #[test]
    fn only_the_same_key_and_context_open_sealed_bytes() {
        let key = DataKey::new([1; 32]);
        let sealed = key.seal(b"witness 1", SECRET);

        assert_eq!(sealed.len(), SECRET.len() + DataKey::OVERHEAD);
        assert_ne!(sealed, key.seal(b"witness 1", SECRET));
        assert_eq!(key.open(b"witness 1", &sealed).unwrap(), SECRET);
        assert_eq!(key.open(b"witness 2", &sealed), Err(OpenError::NotAuthentic));
        assert_eq!(DataKey::new([2; 32]).open(b"witness 1", &sealed), Err(OpenError::NotAuthentic));
    }

    #[test]
    fn both_versions_open_as_another_library_seals_them() {
        let key = DataKey::new([1; 32]);
        let bytes = |hex: &str| {
            let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
            Vec::from_iter((0..hex.len()).step_by(2).map(byte))
        };
        for (version, rest) in [
            (1, "fc0cf884dca43c116ec91174c36787d0c5ea40a1343e29315d32a7d03985145c"),
            (2, "85c0a3a14fac97889c8cbeed02ecbdfe0c022c9b1169a814f54aa3a100e28558"),
        ] {
            let sealed = [vec![version], vec![7; NONCE_BYTES], bytes(rest)].concat();
            assert_eq!(key.open(b"notes", &sealed).unwrap(), SECRET);
        }
    }

    #[test]
    fn a_replaced_key_opens_old_data_and_its_thief_opens_no_new() {
        let (key, stolen) = (DataKey::new([1; 32]), DataKey::new([1; 32]));
        let old = key.seal(b"", SECRET);
        key.clone().replace(&[2; 32], [&[3; 32], &[1; 32]].into_iter());
        let new = key.seal(b"", SECRET);
        assert_eq!([&old, &new].map(|sealed| key.open(b"", sealed).unwrap()), [SECRET; 2]);
        assert_eq!(stolen.open(b"", &new), Err(OpenError::NotAuthentic));
    }

    #[test]
    fn every_flipped_byte_and_every_truncation_is_noticed() {
        let key = DataKey::new([1; 32]);
        let sealed = key.seal(b"", SECRET);
        for at in 0..sealed.len() {
            let mut flipped = sealed.clone();
            flipped[at] ^= 2;
            let expected =
                if at == 0 { OpenError::UnknownVersion(0) } else { OpenError::NotAuthentic };
            assert_eq!(key.open(b"", &flipped), Err(expected));
            assert_eq!(key.open(b"", &sealed[..at]), Err(OpenError::NotAuthentic));
        }
    }

    #[test]
    fn a_file_does_not_show_its_plaintext() {
        let dir = tempfile::tempdir().unwrap();
        let (key, path) = (DataKey::new([1; 32]), dir.path().join("notes"));
        key.write_file(&path, b"notes", SECRET).unwrap();

        assert!(!fs::read(&path).unwrap().windows(SECRET.len()).any(|bytes| bytes == SECRET));
        assert_eq!(key.read_file(&path, b"notes").unwrap(), SECRET);
        assert_eq!(key.read_file(&path, b"other").unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}

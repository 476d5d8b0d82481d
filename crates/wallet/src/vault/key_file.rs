//! The file `key`, which holds `MAGIC || version || Argon2id costs || salt` and then a sealed part.

use std::path::Path;

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use unicode_normalization::UnicodeNormalization;
use veil_disk::DataKey;
use zeroize::Zeroizing;

use super::error::VaultError;

const MAGIC: &[u8] = b"veilwallet";
/// The sealed part is the phrase, and the stretched passphrase is the data key.
const FIRST_PASSPHRASE: u8 = 1;
/// The sealed part also has the data key and the identity, which a new passphrase must not change.
const LATER_PASSPHRASE: u8 = 2;
const CONTEXT: &[u8] = b"key";
/// RFC 9106's choice for machines with little memory.
const COST: Cost = Cost { memory_kib: 64 * 1024, passes: 3 };
/// A damaged header must not make the wallet allocate or hash without bound.
const MAX_COST: Cost = Cost { memory_kib: 1 << 21, passes: 16 };

/// How much work one guess at the passphrase takes.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Cost {
    memory_kib: u32,
    passes: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct KeyFile {
    cost: Cost,
    salt: [u8; 16],
    sealed: Vec<u8>,
}

/// What a passphrase unlocks.
pub(super) struct Secrets {
    pub data_key: Zeroizing<[u8; 32]>,
    /// The salt of the first passphrase.
    pub identity: [u8; 16],
    pub phrase: Zeroizing<String>,
}

impl Secrets {
    /// Those of a new wallet, and its file.
    pub fn create(passphrase: &str, phrase: &str) -> Result<(Self, Vec<u8>), VaultError> {
        let salt = rand::random();
        let data_key = new_key(passphrase, &salt)?;
        let file = encode(FIRST_PASSPHRASE, salt, &data_key, phrase.as_bytes());
        Ok((Self { data_key, identity: salt, phrase: phrase.to_owned().into() }, file))
    }

    /// The file that gives them to another `passphrase`.
    pub fn sealed_under(&self, passphrase: &str) -> Result<Vec<u8>, VaultError> {
        let salt = rand::random();
        let plain =
            Zeroizing::new(borsh::to_vec(&(&*self.data_key, self.identity, &*self.phrase))?);
        Ok(encode(LATER_PASSPHRASE, salt, &*new_key(passphrase, &salt)?, &plain))
    }

    /// Reads the `bytes` of the file at `path`.
    pub fn open(bytes: &[u8], passphrase: &str, path: &Path) -> Result<Self, VaultError> {
        let damaged = || VaultError::Damaged(path.into());
        let (&version, body) =
            bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first).ok_or_else(damaged)?;
        if ![FIRST_PASSPHRASE, LATER_PASSPHRASE].contains(&version) {
            return Err(VaultError::UnknownVersion(path.into(), version));
        }
        let file: KeyFile = borsh::from_slice(body).map_err(|_| damaged())?;
        for spelling in spellings(passphrase).iter() {
            let key = stretch(spelling, &file.salt, file.cost).ok_or_else(damaged)?;
            let Ok(plain) = DataKey::new(*key).open(CONTEXT, &file.sealed) else { continue };
            let (data_key, identity, phrase) = match version {
                FIRST_PASSPHRASE => {
                    (*key, file.salt, String::from_utf8(plain).map_err(|_| damaged())?)
                }
                _ => borsh::from_slice(&Zeroizing::new(plain)).map_err(|_| damaged())?,
            };
            return Ok(Self { data_key: data_key.into(), identity, phrase: phrase.into() });
        }
        Err(VaultError::WrongPassphrase)
    }
}

fn encode(version: u8, salt: [u8; 16], key: &[u8; 32], plain: &[u8]) -> Vec<u8> {
    let file = KeyFile { cost: COST, salt, sealed: DataKey::new(*key).seal(CONTEXT, plain) };
    [MAGIC, &borsh::to_vec(&(version, file)).expect("writing to memory cannot fail")].concat()
}

fn new_key(passphrase: &str, salt: &[u8; 16]) -> Result<Zeroizing<[u8; 32]>, VaultError> {
    if passphrase.is_empty() {
        return Err(VaultError::EmptyPassphrase);
    }
    Ok(stretch(&spellings(passphrase)[0], salt, COST).expect("the default cost is valid"))
}

/// Systems encode one accent in different ways, so a new key is made from the first of these, the
/// NFKC form. Up to release 0.2.0 a key was made from whichever form was typed.
fn spellings(typed: &str) -> Zeroizing<Vec<String>> {
    let forms =
        [typed.nfkc().collect(), typed.into(), typed.nfc().collect(), typed.nfd().collect()];
    let mut distinct = Zeroizing::new(Vec::new());
    for form in Zeroizing::<[String; 4]>::new(forms).iter() {
        if !distinct.contains(form) {
            distinct.push(form.clone());
        }
    }
    distinct
}

fn stretch(passphrase: &str, salt: &[u8; 16], cost: Cost) -> Option<Zeroizing<[u8; 32]>> {
    if cost.memory_kib > MAX_COST.memory_kib || cost.passes > MAX_COST.passes {
        return None;
    }
    let params = Params::new(cost.memory_kib, cost.passes, 1, None).ok()?;
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(passphrase.as_bytes(), salt, key.as_mut())
        .ok()?;
    Some(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_release_0_2_0_opens_however_the_accents_are_typed() {
        let (composed, decomposed, full_width) = ("caf\u{e9}", "cafe\u{301}", "ｃaf\u{e9}");
        for (chosen, typed) in
            [(decomposed, composed), (decomposed, decomposed), (full_width, full_width)]
        {
            let (cost, salt) = (Cost { memory_kib: 8, passes: 1 }, [0; 16]);
            let sealed =
                DataKey::new(*stretch(chosen, &salt, cost).unwrap()).seal(b"key", b"phrase");
            let body = borsh::to_vec(&(1u8, KeyFile { cost, salt, sealed })).unwrap();
            let opened = Secrets::open(&[MAGIC, &body].concat(), typed, Path::new("key"));
            assert!(opened.is_ok(), "{chosen} as {typed}");
        }
    }
}

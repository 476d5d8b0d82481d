//! Canonical, versioned byte encodings (rule E1).

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

/// What a top-level object is called in errors, its version, and how large it may be.
pub struct Format {
    pub name: &'static str,
    pub version: u8,
    pub bytes_max: usize,
}

/// Why bytes are not the encoding of an object.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the {name} is {bytes} bytes long, and the limit is {bytes_max}")]
    Oversized { name: &'static str, bytes: usize, bytes_max: usize },
    #[error("the {name} has format version {found}, and this release reads version {known}")]
    UnknownVersion { name: &'static str, found: u8, known: u8 },
    #[error("the {name} is malformed: {cause}")]
    Malformed { name: &'static str, cause: String },
}

/// An object that is stored or sent by itself: a version byte, then its Borsh encoding.
pub trait Encoded: BorshSerialize + BorshDeserialize {
    const FORMAT: Format;

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode_onto(&mut bytes);
        bytes
    }

    /// Appends the encoding to `bytes`.
    fn encode_onto(&self, bytes: &mut Vec<u8>) {
        bytes.push(self.own_version().unwrap_or(Self::FORMAT.version));
        self.serialize(bytes).expect("writing to memory cannot fail");
    }

    /// For an object that keeps the earliest version that can hold it, because its bytes are hashed.
    fn own_version(&self) -> Option<u8> {
        None
    }

    /// Turns the body of an earlier `version` into today's. `None` if this release cannot read it.
    fn migrate(_version: u8, _body: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let Format { name, version, bytes_max } = Self::FORMAT;
        if bytes.len() > bytes_max {
            return Err(DecodeError::Oversized { name, bytes: bytes.len(), bytes_max });
        }
        let malformed = |cause| DecodeError::Malformed { name, cause };
        let (&found, body) = bytes.split_first().ok_or_else(|| malformed("it is empty".into()))?;
        let decoded: std::io::Result<Self> = if found == version {
            borsh::from_slice(body)
        } else {
            let unknown = DecodeError::UnknownVersion { name, found, known: version };
            borsh::from_slice(&Self::migrate(found, body).ok_or(unknown)?)
        };
        let decoded = decoded.map_err(|error| malformed(error.to_string()))?;
        match decoded.own_version().is_none_or(|own| own == found) {
            true => Ok(decoded),
            false => Err(malformed("it is not of the version that it names".into())),
        }
    }
}

/// BLAKE3 of `domain` and `value`, both in Borsh. The domain's length prefix keeps domains apart.
pub fn hash_of(domain: &str, value: &impl BorshSerialize) -> [u8; 32] {
    *blake3::hash(&tagged(domain, value)).as_bytes()
}

/// The bytes that are hashed or signed for `value` in `domain`.
pub(crate) fn tagged(domain: &str, value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(domain, value)).expect("writing to memory cannot fail")
}

/// The output stream of BLAKE3 over `value` in `domain`, under a secret `key`.
pub(crate) fn keyed_stream(
    key: &[u8; 32],
    domain: &str,
    value: &impl BorshSerialize,
) -> Zeroizing<blake3::OutputReader> {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(key));
    hasher.update(&tagged(domain, value)).finalize_xof().into()
}

/// Announces a field of the fifth or sixth rules, where earlier encodings have an element. It is no element,
/// so those encodings keep their meaning.
const ADDITION_MARK: [u8; 4] = [0xff; 4];

/// Writes `added`, if there is one, and then `field`, whose encoding must start with an element.
pub(crate) fn write_with_addition(
    added: Option<impl BorshSerialize>,
    field: impl BorshSerialize,
    writer: &mut impl Write,
) -> std::io::Result<()> {
    if let Some(added) = added {
        (ADDITION_MARK, added).serialize(writer)?;
    }
    field.serialize(writer)
}

/// Reads what [`write_with_addition`] wrote.
pub(crate) fn read_with_addition<Added: BorshDeserialize, Field: BorshDeserialize>(
    reader: &mut impl Read,
) -> std::io::Result<(Option<Added>, Field)> {
    match <[u8; 4]>::deserialize_reader(reader)? {
        ADDITION_MARK => {
            Ok((Some(Added::deserialize_reader(reader)?), Field::deserialize_reader(reader)?))
        }
        start => Ok((None, Field::deserialize_reader(&mut start.as_slice().chain(reader))?)),
    }
}

/// A decoding error. `cause` is fixed text, because the offending value may be private.
pub(crate) fn invalid(cause: &'static str) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, cause)
}

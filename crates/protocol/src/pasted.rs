//! Values as people paste them from a terminal, a message, a spreadsheet or JSON.

use crate::hash_of;

const QUOTES_AND_PUNCTUATION: &str = "\"'`“”„‘’‚«»<>()[]{},;.";
/// A byte order mark, a soft hyphen, and the spaces and marks that have no width.
const INVISIBLE: &str = "\u{feff}\u{ad}\u{200b}\u{200c}\u{200d}\u{200e}\u{200f}\u{2060}";

/// The value in `text`, without its label, its quotes, and the breaks that wrapping put into it.
pub(crate) fn bare(text: &str) -> String {
    let unlabelled = text.split_once(':').map_or(text, |(_, value)| value);
    let visible: String =
        unlabelled.chars().filter(|&c| !c.is_whitespace() && !INVISIBLE.contains(c)).collect();
    visible.trim_matches(|c| QUOTES_AND_PUNCTUATION.contains(c)).to_owned()
}

/// The bytes that `text` spells in hex, in either case and with or without `0x`.
pub fn pasted_hex(text: &str) -> Result<Vec<u8>, hex::FromHexError> {
    let digits = bare(text).to_ascii_lowercase();
    hex::decode(digits.strip_prefix("0x").unwrap_or(&digits))
}

/// `bytes` and a checksum, in hex.
pub fn checked_hex(bytes: &[u8]) -> String {
    hex::encode(bytes) + &hex::encode(checksum(bytes))
}

/// Reads [`checked_hex`]. `None` if any character is wrong or missing.
pub fn pasted_checked_hex(text: &str) -> Option<Vec<u8>> {
    let code = pasted_hex(text).ok()?;
    let (bytes, sum) = code.split_last_chunk()?;
    (checksum(bytes) == *sum).then(|| bytes.to_vec())
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    hash_of("veil/checksum", &bytes).as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hex_is_read_however_it_was_pasted() {
        for text in [
            "01abff",
            "\u{feff}01abff\r\n",
            "0X01ABFF",
            "“0x01abff”,",
            "`01abff`.",
            " 01a\r\n  b\u{200b}ff\u{a0}",
            "Receipt: 01abff",
            "{\"receipt\": \"01abff\"}",
        ] {
            assert_eq!(pasted_hex(text), Ok(vec![1, 0xab, 0xff]), "{text}");
        }
    }

    #[test]
    fn one_of_two_values_is_never_picked() {
        for text in ["Receipt: 01\nReceipt: 02", "\"01\", \"02\"", "01…ff"] {
            assert!(pasted_hex(text).is_err(), "{text}");
        }
    }
}

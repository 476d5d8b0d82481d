//! Values as people paste them from a terminal, a message, a spreadsheet or JSON.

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

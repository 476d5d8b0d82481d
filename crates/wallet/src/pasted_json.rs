//! A JSON document that has travelled in a message.

use serde::de::DeserializeOwned;

/// More than any offer or invoice takes, with the mail around it.
pub const PASTED_BYTES_MAX: u64 = 64 << 10;

/// Takes the document out of a message, which may have wrapped or quoted its lines, and curled its quotes.
/// A line can break anywhere, so its strings come back with no spaces.
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let is_margin = |c: char| c == '>' || c.is_whitespace();
    let lines = text.split(['\r', '\n']).map(|line| line.trim_start_matches(is_margin));
    let text = String::from_iter(lines.flat_map(str::split_whitespace));
    let text = text.replace(['“', '”', '„', '«', '»'], "\"");
    let mut starts = text.match_indices("{\"");
    // Of two documents, a person may have read the other, even if that is broken.
    let (start, _) = starts.next().filter(|_| starts.next().is_none())?;
    T::deserialize(&mut serde_json::Deserializer::from_str(&text[start..])).ok()
}

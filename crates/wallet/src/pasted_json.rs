//! A JSON document that has travelled in a message.

use serde::de::DeserializeOwned;

/// More than any offer or invoice takes, with the mail around it.
pub const PASTED_BYTES_MAX: u64 = 64 << 10;

/// Takes the document out of a message, which may have wrapped or quoted its lines, and curled its quotes.
/// It never picks one of two.
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let is_margin = |c: char| c == '>' || c.is_whitespace();
    let lines = text.split(['\r', '\n']).map(|line| line.trim_start_matches(is_margin));
    let words: Vec<_> = lines.flat_map(str::split_whitespace).collect();
    let text = words.join(" ").replace(['“', '”', '„', '«', '»'], "\"");
    let mut documents = text.match_indices('{').filter_map(|(start, _)| {
        T::deserialize(&mut serde_json::Deserializer::from_str(&text[start..])).ok()
    });
    documents.next().filter(|_| documents.next().is_none())
}

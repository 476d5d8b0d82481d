//! A JSON document that has travelled in a message.

use std::borrow::Cow;

use mail_parser::{MessageParser, MimeHeaders};
use serde::de::DeserializeOwned;

/// More than any offer or invoice takes, with the mail around it.
pub const PASTED_BYTES_MAX: u64 = 64 << 10;

/// Takes the document out of a message, which may have wrapped or quoted its lines, and curled its quotes.
/// A line can break anywhere, so its strings come back with no spaces.
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let text = text_of(bytes);
    let is_margin = |c: char| matches!(c, '>' | '|') || c.is_whitespace();
    let lines = text.split(['\r', '\n']).map(|line| line.trim_start_matches(is_margin));
    let text = String::from_iter(lines.flat_map(str::split_whitespace));
    let text = text.replace(['“', '”', '„', '«', '»'], "\"");
    let mut starts = text.match_indices("{\"").map(|(start, _)| &text[start..]);
    let first = starts.next()?;
    let mut documents = serde_json::Deserializer::from_str(first).into_iter();
    let document = documents.next()?.ok()?;
    // Of two that differ, a person may have read the other, even if that is broken.
    starts.all(|other| other.starts_with(&first[..documents.byte_offset()])).then_some(document)
}

/// For a saved mail, that is its body and its attachments.
fn text_of(bytes: &[u8]) -> Cow<'_, str> {
    match MessageParser::default().parse(bytes).filter(|mail| mail.content_type().is_some()) {
        Some(mail) => {
            let parts = mail.text_bodies().chain(mail.attachments());
            parts
                .map(|part| encoding_rs::UTF_8.decode(part.contents()).0 + "\n")
                .collect::<String>()
                .into()
        }
        None => encoding_rs::UTF_8.decode(bytes).0,
    }
}

//! A JSON document that has travelled in a message.

use encoding_rs::Encoding;
use mail_parser::decoders::html::html_to_text;
use mail_parser::{MessageParser, MimeHeaders, PartType};
use serde::de::DeserializeOwned;

/// More than a mail server takes, attachments included.
pub const PASTED_BYTES_MAX: u64 = 64 << 20;
/// How often a mail can have been forwarded as an attachment.
const NESTING_MAX: usize = 8;
/// The fields that show the terms of an invoice, an offer or a mandate, or that hold its code.
const FIELDS: [&str; 6] = ["pay", "invoice", "maker_gives", "maker_gets", "offer", "mandate"];

/// Takes the document out of a message, which may have wrapped or quoted its lines, and curled its quotes.
/// A line can break anywhere, so its strings come back with no spaces.
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let mut text = text_of(bytes, NESTING_MAX)?.replace(['“', '”', '„', '«', '»'], "\"");
    text.retain(|c| !matches!(c, '>' | '|') && !c.is_whitespace());
    let first = &text[text[..first_field(&text)?].rfind('{')?..];
    let mut documents = serde_json::Deserializer::from_str(first).into_iter();
    let document = documents.next()?.ok()?;
    // Of two that differ, a person may have read the other, even if that is broken or has unseen characters.
    let mut rest = text.replace(&first[..documents.byte_offset()], "");
    rest.retain(|c| c.is_ascii_graphic());
    first_field(&rest).is_none().then_some(document)
}

fn first_field(text: &str) -> Option<usize> {
    FIELDS.iter().filter_map(|field| text.find(&format!("\"{field}\":"))).min()
}

/// For saved mails, that is every part of each, as a mail program may show any of them.
fn text_of(file: &[u8], nesting: usize) -> Option<String> {
    let recoded = Encoding::for_bom(file).map(|_| decoded(file));
    let text_of_mail = |bytes| match MessageParser::default().parse(&without_nesting(bytes)) {
        Some(mail)
            if mail.content_type().is_some() || mail.content_transfer_encoding().is_some() =>
        {
            text_of_parts(&mail, nesting)
        }
        _ => Some(decoded(bytes)),
    };
    mails_in(recoded.as_ref().map_or(file, String::as_bytes))
        .into_iter()
        .map(text_of_mail)
        .collect()
}

/// A thread is saved as an mbox, in which each mail begins with a line that has `From` and a time.
fn mails_in(file: &[u8]) -> Vec<&[u8]> {
    let is_time = |it: &[u8]| matches!(it, [b':', _, _, b':', b'0'..=b'9']);
    let begins_mail = |line: &[u8]| line.starts_with(b"From ") && line.windows(5).any(is_time);
    let (mut mails, mut start, mut end) = (Vec::new(), 0, 0);
    for line in file.split_inclusive(|byte| *byte == b'\n') {
        if file.starts_with(b"From ") && begins_mail(line) {
            mails.push(&file[start..end]);
            start = end;
        }
        end += line.len();
    }
    mails.push(&file[start..]);
    mails
}

/// The parser follows mails inside mails to any depth, which overflows the stack. So their types are
/// renamed, and each is then an attachment like any other.
fn without_nesting(mail: &[u8]) -> Vec<u8> {
    let has = |gap: &[u8], marks: &[u8]| gap.iter().any(|byte| marks.contains(byte));
    let (mut renamed, mut last) = (Vec::with_capacity(mail.len()), &b""[..]);
    for piece in mail.chunk_by(|a, b| a.is_ascii_alphanumeric() == b.is_ascii_alphanumeric()) {
        if (last.eq_ignore_ascii_case(b"message") && has(piece, b"/("))
            || (piece.eq_ignore_ascii_case(b"digest") && has(last, b"/)"))
        {
            renamed.push(b'x');
        }
        renamed.extend(piece);
        last = piece;
    }
    renamed
}

fn text_of_parts(mail: &mail_parser::Message, nesting: usize) -> Option<String> {
    let nesting = nesting.checked_sub(1)?;
    let texts = mail.parts.iter().map(|part| match &part.body {
        PartType::Html(html) => Some(without_tags(html)),
        // A part of a digest is a mail, and names no type. Its own head has its charset.
        PartType::Text(_)
            if part.content_type().is_none() && part.content_transfer_encoding().is_none() =>
        {
            text_of(
                mail.raw_message.get(part.offset_body as usize..part.offset_end as usize)?,
                nesting,
            )
        }
        PartType::Text(file)
            if part.attachment_name().is_some() || part.content_type().is_none() =>
        {
            text_of(file.as_bytes(), nesting)
        }
        PartType::Text(text) => Some(decoded(text.as_bytes())),
        PartType::Binary(file) | PartType::InlineBinary(file) => text_of(file, nesting),
        PartType::Message(forwarded) => text_of_parts(forwarded, nesting),
        PartType::Multipart(_) => Some(String::new()),
    });
    texts.collect()
}

/// Mail programs differ on where a head or a comment ends. So each tag is renamed, and then hides no text.
fn without_tags(html: &str) -> String {
    let is_tag =
        |rest: &str| rest.starts_with(|c: char| c.is_ascii_alphabetic() || "/!?".contains(c));
    let mut pieces = html.split('<');
    let mut plain = String::from_iter(pieces.next());
    plain.extend(pieces.flat_map(|rest| [if is_tag(rest) { "<x" } else { "&lt;" }, rest]));
    html_to_text(&plain)
}

fn decoded(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const PLAIN: &str = "Content-Type: text/plain\n\n{\n \"pay\": \"25 USDC\"\n}";

    fn mail(kind: &str, parts: &[&str]) -> String {
        let parts = String::from_iter(parts.iter().map(|part| format!("--{kind}\n{part}\n")));
        format!("Content-Type: multipart/{kind}; boundary={kind}\n\n{parts}--{kind}--\n")
    }

    #[test]
    fn mails_inside_mails_are_read_to_a_limit_and_no_depth_overflows_the_stack() {
        let wrappers = [
            "Content-Type: message/rfc822\n\n",
            "content-type: MESSAGE (a comment) /\n Global\n\n",
            "Content-Type: multipart/digest; boundary=#\n\n--#\n\n",
        ];
        for wrapper in wrappers {
            let nested = |depth: usize| {
                let heads = (0..depth).map(|level| wrapper.replace('#', &format!("b{level}-")));
                let tails = (0..depth).rev().map(|level| format!("\n--b{level}---"));
                let tails = tails.filter(|_| wrapper.contains('#'));
                String::from_iter(heads.chain([PLAIN.into()]).chain(tails))
            };
            assert_eq!(read::<Value>(nested(3).as_bytes()), Some(json!({ "pay": "25USDC" })));
            let deep = nested(100_000);
            let encoded = format!(
                "Content-Type: message/rfc822\nContent-Transfer-Encoding: quoted-printable\n\n{}",
                deep.replace('=', "=3D").replace('e', "=65").replace('E', "=45")
            );
            assert_eq!([deep, encoded].map(|text| read::<Value>(text.as_bytes())), [None, None]);
        }
    }

    #[test]
    fn an_inner_mail_is_decoded_by_its_own_head() {
        let mails: [&[u8]; 2] = [
            b"Content-Type: message/rfc822\n\nContent-Transfer-Encoding: quoted-printable\n\n{=22pay=22: 1}",
            b"Content-Type: multipart/digest; boundary=b\n\n--b\n\n\
              Content-Type: text/plain; charset=windows-1252\n\n{\x93pay\x94: 1}\n--b--\n",
        ];
        assert_eq!(mails.map(read::<Value>), [(); 2].map(|()| Some(json!({ "pay": 1 }))));
    }

    #[test]
    fn a_mail_is_read_only_if_all_of_its_parts_show_one_document() {
        let photo = format!("Content-Type: image/png\n\n{}", "{\"x".repeat(100_000));
        for (amount, expected) in [(25, Some(json!({ "pay": "25USDC" }))), (250, None)] {
            let plain = PLAIN.replace("25", &amount.to_string());
            let html = format!(
                "Content-Type: text/html\n\n<pre>&gt; {{<br>&gt;&nbsp;<b>&quot;pay&quot;</b>: \"{amount} USDC\"}}</pre>"
            );
            let forwarded = mail("related", &[&html]);
            for other in [
                html.clone(),
                plain.replace("text/plain", "application/json"),
                format!("Content-Type: message/rfc822\n\n{forwarded}"),
                format!("Content-Type: application/octet-stream\n\n{forwarded}"),
            ] {
                for text in
                    [mail("alternative", &[PLAIN, &other]), mail("mixed", &[&other, &photo, PLAIN])]
                {
                    assert_eq!(read::<Value>(text.as_bytes()), expected, "{other}");
                }
            }
        }
        for piece in ["\"pay\": \"2 USDC\"", "{\"p\u{200b}ay\": \"2 USDC\"}"] {
            assert_eq!(read::<Value>(format!("{PLAIN}\n{piece}").as_bytes()), None);
        }
    }
}

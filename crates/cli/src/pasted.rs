//! Small files and arguments that people paste or save by hand.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};
use veil_protocol::Receipt;
use zeroize::Zeroizing;

/// Far more than a phrase, a receipt or the hosts of any cluster take.
pub(crate) const TEXT_BYTES_MAX: usize = 1 << 20;

/// Reads UTF-8, or the UTF-16 that a byte order mark announces. The text may be a secret.
pub(crate) fn read_text(source: impl Read) -> anyhow::Result<Zeroizing<String>> {
    // A buffer that grew would leave copies behind.
    let mut bytes = Zeroizing::new(Vec::with_capacity(TEXT_BYTES_MAX + 1));
    source.take(TEXT_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= TEXT_BYTES_MAX, "it is over the limit of {TEXT_BYTES_MAX} bytes");
    let text = Zeroizing::new(encoding_rs::UTF_8.decode(&bytes).0.into_owned());
    ensure!(!text.contains('\0'), "it is not plain text; save it as UTF-8");
    Ok(text)
}

pub(crate) fn read_file(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    let text = File::open(path).map_err(Into::into).and_then(read_text);
    text.with_context(|| format!("cannot read {}", path.display()))
}

/// The receipt in `given`, or in the file that it names.
pub(crate) fn read_receipt(given: &str) -> anyhow::Result<Receipt> {
    let path = Path::new(given);
    if !path.exists() {
        return parse_receipt(given).context("give a receipt in hex, or a file that holds one");
    }
    parse_receipt(&read_file(path)?)
        .with_context(|| format!("{given} must hold one receipt in hex"))
}

/// Also takes all that a command such as `accept --json` printed.
fn parse_receipt(text: &str) -> anyhow::Result<Receipt> {
    let printed: serde_json::Value = serde_json::from_str(text).unwrap_or_default();
    Ok(printed["receipt"].as_str().unwrap_or(text).parse()?)
}

#[cfg(test)]
mod tests {
    use veil_protocol::{ChainId, Promise, SigningKey};

    use super::*;

    #[test]
    fn a_receipt_is_read_however_it_was_saved_or_pasted() {
        let promise = Promise { batch: 7, index: 0, deadline: 50, legs: Vec::new() };
        let receipt = promise.sign(&ChainId([0; 32]), &SigningKey::from_bytes(&[1; 32]));
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in [
            format!("\u{feff}{receipt}\r\n"),
            format!("“0x{receipt}”"),
            format!("2027-01-06T11:00:00Z,trade,final,1,ETH,7,{receipt},"),
            format!("\"kind\": \"trade\", \"receipt\": \"{receipt}\", \"payee\": null"),
            format!("Gave 1 ETH and got 2.5 USDC.\nReceipt: {receipt}\n"),
            format!("{{\"repeated\": false, \"receipt\": \"{receipt}\"}}"),
        ] {
            assert_eq!(read_receipt(&text).unwrap(), receipt, "{text}");
            let units = || "\u{feff}".encode_utf16().chain(text.encode_utf16());
            let little = units().flat_map(u16::to_le_bytes).collect();
            let big = units().flat_map(u16::to_be_bytes).collect();
            for bytes in [text.clone().into_bytes(), little, big] {
                std::fs::write(&file, bytes).unwrap();
                assert_eq!(read_receipt(file.path().to_str().unwrap()).unwrap(), receipt, "{text}");
            }
        }
    }

    #[test]
    fn input_that_is_endless_or_not_text_is_refused_by_name() {
        let cause = |text: anyhow::Result<_>| text.map(drop).unwrap_err().to_string();
        assert!(cause(read_text(std::io::repeat(b'a'))).contains("over the limit"));
        assert!(cause(read_text(&b"a\0b\0"[..])).contains("save it as UTF-8"));
    }
}

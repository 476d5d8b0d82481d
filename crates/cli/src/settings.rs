//! The TOML files `cluster.toml` and `node.toml`, which start with their format's version.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::de::{DeTable, Deserializer};

const VERSION: u32 = 1;

#[derive(Deserialize)]
struct Header {
    /// A file that was written by hand may leave it out, and is then of the first version.
    version: Option<u32>,
}

fn to_text(settings: &impl Serialize) -> anyhow::Result<String> {
    Ok(format!("version = {VERSION}\n\n{}", toml::to_string(settings)?))
}

pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    from_text(&crate::pasted::read_file(path)?).with_context(|| format!("in {}", path.display()))
}

pub(crate) fn write(path: &Path, settings: &impl Serialize) -> anyhow::Result<()> {
    Ok(veil_disk::durable::write(path, to_text(settings)?.as_bytes())?)
}

/// The version is checked first, so that a later release's keys are not reported as mistakes.
pub(crate) fn from_text<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    let found = toml::from_str::<Header>(text)?.version.unwrap_or(1);
    ensure!(
        found == VERSION,
        "the file has format version {found}, and this release reads version {VERSION}; \
         run the release that wrote it"
    );
    let mut table = DeTable::parse(text)?;
    table.get_mut().remove("version");
    T::deserialize(Deserializer::from(table)).map_err(|mut error| {
        error.set_input(Some(text));
        error.into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Settings {
        slots: u8,
    }

    #[test]
    fn a_file_that_an_editor_saved_as_utf_16_reads_the_same() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let units = "\u{feff}slots = 3\r\n".encode_utf16();
        std::fs::write(&file, Vec::from_iter(units.flat_map(u16::to_le_bytes))).unwrap();
        assert_eq!(read::<Settings>(file.path()).unwrap(), Settings { slots: 3 });
    }

    #[test]
    fn a_later_version_is_named_and_a_mistake_is_shown_with_its_line() {
        let read = |text: &str| from_text::<Settings>(text).map_err(|error| error.to_string());
        assert_eq!(read(&to_text(&Settings { slots: 3 }).unwrap()), Ok(Settings { slots: 3 }));
        assert_eq!(read("slots = 3"), Ok(Settings { slots: 3 }));
        assert!(read("version = 2\ncores = 3").unwrap_err().contains("format version 2"));
        assert!(read("version = 1\ncores = 3").unwrap_err().contains("2 | cores = 3"));
    }
}

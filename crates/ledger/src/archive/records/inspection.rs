//! Checking a copy of the archive, record by record.

use std::io;
use std::ops::Range;
use std::path::Path;

use veil_replication::{Finding, GrowingFiles, Inspector};

use super::{ENTRY_BYTES, RECORD_BYTES_MAX, checksum, parse_entries};

/// A step ends at the first sound record after this many, or after this many bytes.
const STEP_RECORDS: u64 = 1024;
const STEP_BYTES: u64 = 8 << 20;

pub struct Checksums;

impl Inspector for Checksums {
    /// A step ends with the first run of damaged records. The sound ones on both sides show where
    /// that lies, whatever the index says in between.
    fn inspect(
        &self,
        _snapshot: &Path,
        files: &GrowingFiles,
        index: &str,
        bytes: Range<u64>,
    ) -> io::Result<Finding> {
        // The data is checked with its index.
        let Some(data) = index.strip_suffix(".index").map(|name| format!("{name}.data")) else {
            return Ok(Finding { until: bytes.end, suspects: Vec::new() });
        };
        let entry = |number: u64| {
            let mut entry = [0; ENTRY_BYTES as usize];
            files.read(index, number * ENTRY_BYTES, &mut entry)?;
            io::Result::Ok(parse_entries(&entry).remove(0))
        };
        let (first, length) = (bytes.start / ENTRY_BYTES, files.length(&data)?);
        let first_start = first.checked_sub(1).map_or(Ok(0), |it| entry(it).map(|it| it.end))?;
        let (mut start, mut record, mut damage) = (first_start, Vec::new(), None);
        let finding = |damage: Option<(u64, u64)>, next: u64, end: u64, checked: u64| {
            let suspects = damage.into_iter().flat_map(|(number, start)| {
                let entries = number * ENTRY_BYTES..next * ENTRY_BYTES;
                [(index.to_owned(), entries), (data.clone(), start..end)]
            });
            Finding { until: checked * ENTRY_BYTES, suspects: suspects.collect() }
        };
        let count = bytes.end.div_ceil(ENTRY_BYTES);
        for number in first..count {
            let entry = entry(number)?;
            let is_sound =
                (start..=length).contains(&entry.end) && entry.end - start <= RECORD_BYTES_MAX && {
                    record.resize((entry.end - start) as usize, 0);
                    files.read(&data, start, &mut record)?;
                    checksum(&record) == entry.checksum
                };
            if !is_sound {
                damage.get_or_insert((number, start));
            } else if damage.is_some()
                || number - first >= STEP_RECORDS
                || entry.end - first_start >= STEP_BYTES
            {
                return Ok(finding(damage, number, start, number + 1));
            }
            start = entry.end;
        }
        Ok(finding(damage, count, length, count))
    }

    fn needs_every_byte(&self) -> bool {
        false
    }
}

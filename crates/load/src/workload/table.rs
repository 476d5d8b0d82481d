//! Reads named columns from CSV as editors and spreadsheets save it.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

const DELIMITERS: [u8; 3] = *b",;\t";

/// A trace that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("cannot read {path}: {cause}; a trace folder holds funding.csv and trades.csv")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path}, line {line}: {cause}")]
    Invalid { path: PathBuf, line: usize, cause: String },
}

/// One field, with its column's name for error messages.
#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    column: &'a str,
    text: &'a str,
    /// In a file with semicolons, the comma is likely the decimal mark.
    points_may_group: bool,
}

impl Cell<'_> {
    /// A whole number up to `most`. `12.0` is one, as data frames write it.
    pub fn whole(self, most: u64) -> Result<u64, String> {
        let Self { column, text, .. } = self;
        let digits = match text.split_once('.') {
            // In "1.000" the point may be a thousands separator.
            Some((digits, "0" | "00")) => digits,
            _ => text,
        };
        let spelled_out = unscientific(digits);
        let digits = spelled_out.as_deref().unwrap_or(digits.strip_prefix('+').unwrap_or(digits));
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(self.expected("a whole number in plain digits"));
        }
        let number = digits.parse().ok().filter(|&number| number <= most);
        number.ok_or_else(|| format!("{column} is {text}, but the largest allowed is {most}"))
    }

    /// A time in milliseconds, which may have a fraction.
    pub fn milliseconds(self) -> Result<Duration, String> {
        const YEAR_MS: f64 = 365.0 * 24.0 * 3600e3;
        let groups = |(whole, rest): (&str, &str)| whole.len() <= 3 && rest.len() == 3;
        if self.points_may_group && self.text.split_once('.').is_some_and(groups) {
            return Err(self.expected("no point that could be a thousands separator"));
        }
        let ms = self.text.parse().ok().filter(|ms| (0.0..YEAR_MS).contains(ms));
        ms.map(|ms: f64| Duration::from_micros((ms * 1e3).round() as u64))
            .ok_or_else(|| self.expected("milliseconds since the start of the run"))
    }

    fn expected(self, what: &str) -> String {
        match self.text {
            "" => format!("{} is empty; expected {what}", self.column),
            text => format!("{} is {text:?}; expected {what}", self.column),
        }
    }
}

/// Calls `visit` with the named columns of each row. Other columns, blank rows and any lines above
/// the header are skipped.
pub(super) fn read_rows<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut visit: impl FnMut([Cell; N]) -> Result<(), String>,
) -> Result<(), TraceError> {
    let bytes =
        fs::read(path).map_err(|cause| TraceError::Unreadable { path: path.into(), cause })?;
    // This follows a byte order mark. Bytes that are not text matter only in a number, which fails.
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let start = header_offset(&text, &columns);
    let delimiter = delimiter(&text[start..]);
    let invalid = |offset: usize, cause| TraceError::Invalid {
        path: path.into(),
        line: line_at(&text, start + offset),
        cause,
    };
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter)
        .from_reader(&text.as_bytes()[start..]);

    let mut record = csv::StringRecord::new();
    let mut header = None;
    loop {
        let offset = reader.position().byte() as usize;
        if !reader.read_record(&mut record).map_err(|error| invalid(offset, error.to_string()))? {
            break;
        }
        if record.iter().all(|field| tidy(field).is_empty()) {
            continue;
        }
        let outcome = match &header {
            None => Header::parse(&record, columns).map(|parsed| header = Some(parsed)),
            Some(header) => header.select(&record, delimiter == b';').and_then(&mut visit),
        };
        outcome.map_err(|cause| invalid(offset, cause))?;
    }
    match header {
        Some(_) => Ok(()),
        None => Err(invalid(
            0,
            format!("the file is empty; start it with the header {}", columns.join(",")),
        )),
    }
}

struct Header<'a, const N: usize> {
    columns: [(&'a str, usize); N],
    width: usize,
}

impl<'a, const N: usize> Header<'a, N> {
    fn parse(record: &csv::StringRecord, wanted: [&'a str; N]) -> Result<Self, String> {
        let names: Vec<_> = record.iter().map(|name| plain_name(tidy(name))).collect();
        let mut columns = wanted.map(|column| (column, 0));
        for (column, position) in &mut columns {
            let mut found = (0..names.len()).filter(|&at| names[at] == *column);
            *position = found.next().ok_or_else(|| {
                format!("the header has no column {column}; expected {}", wanted.join(","))
            })?;
            if found.next().is_some() {
                return Err(format!("the header names the column {column} twice"));
            }
        }
        Ok(Self { columns, width: names.len() })
    }

    fn select<'r>(
        &'r self,
        record: &'r csv::StringRecord,
        points_may_group: bool,
    ) -> Result<[Cell<'r>; N], String> {
        let short = self.columns.iter().any(|&(_, position)| position >= record.len());
        // An unquoted "1,000" shifts the fields, and must not be read as 1.
        let long = record.iter().skip(self.width).any(|field| !tidy(field).is_empty());
        if short || long {
            return Err(format!(
                "the row has {} fields, but the header has {}",
                record.len(),
                self.width
            ));
        }
        Ok(self.columns.map(|(column, position)| Cell {
            column,
            text: tidy(&record[position]),
            points_may_group,
        }))
    }
}

/// The digits of a whole number such as `1.5E+03`. A spreadsheet rounds one of 12 digits or more to
/// this form, so then it must have them all.
fn unscientific(text: &str) -> Option<String> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let places = usize::from(exponent.parse::<u8>().ok()?);
    let (kept, dropped) = fraction.split_at_checked(places).unwrap_or((fraction, ""));
    let is_exact = kept.len() == places || whole.len() + places < 12;
    let is_whole = !whole.is_empty() && dropped.bytes().all(|digit| digit == b'0');
    (is_exact && is_whole).then(|| format!("{whole}{kept:0<places$}"))
}

/// The parser leaves the quotes on a field that starts with a space.
fn tidy(field: &str) -> &str {
    let field = field.trim();
    field.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).map_or(field, str::trim)
}

fn plain_name(text: &str) -> String {
    text.to_lowercase().replace([' ', '-'], "_")
}

/// Passes over a title or a spreadsheet's `sep=` line, but never over what could be a row.
fn header_offset(text: &str, columns: &[&str]) -> usize {
    let mut offset = 0;
    for line in text.split_inclusive(['\r', '\n']) {
        if line.trim_start_matches([' ', '"']).starts_with(|c: char| c.is_ascii_digit()) {
            break;
        }
        let names = plain_name(line);
        if columns.iter().all(|column| names.contains(column)) {
            return offset;
        }
        offset += line.len();
    }
    0
}

fn delimiter(text: &str) -> u8 {
    let header = text.trim_start().lines().next().unwrap_or_default();
    DELIMITERS.into_iter().find(|delimiter| header.as_bytes().contains(delimiter)).unwrap_or(b',')
}

/// The line, from 1, of the first record at or after a byte offset, as an editor counts it.
fn line_at(text: &str, offset: usize) -> usize {
    let start = text.len() - text[offset..].trim_start_matches(['\r', '\n']).len();
    1 + text[..start].replace("\r\n", "\n").matches(['\r', '\n']).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_with_an_exponent_is_read_unless_it_may_have_been_rounded() {
        let read =
            |text| Cell { column: "amount", text, points_may_group: false }.whole(u64::MAX).ok();
        let exact = ["0E+00", "1.5E+03", "2.00E+01", "1e2", "1.23456789012E+11"];
        assert_eq!(exact.map(read), [0, 1500, 20, 100, 123_456_789_012].map(Some));
        assert_eq!(["1.23457E+15", "1.55E+01", "1E-02", "E5", "-1E2"].map(read), [None; 5]);
    }
}

//! The files that a run writes.

mod history;
pub(crate) mod merge;
mod series;
mod summary;
mod tally;

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use veil_disk::durable;
use veil_wallet::Phrase;

use self::history::Line;
pub(crate) use self::history::{FilledAs, Row, milliseconds};
use self::series::Series;
pub use self::summary::{Matching, Quoting, Summary};
pub use self::tally::Percentiles;
pub(crate) use self::tally::Waits;
use crate::checks::Model;

const STARTED: &str = "started";
const HISTORY: &str = "history.jsonl";
const SERIES: &str = "series.csv";
const PHRASES: &str = "phrases.csv";
const BALANCES: &str = "balances.csv";
const SUMMARY: &str = "summary.json";

/// The folder that a run writes to.
#[derive(Clone)]
pub(crate) struct OutDir(PathBuf);

impl OutDir {
    /// Removes an earlier run's files, which a script might take for this one's.
    pub fn create(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        for name in [STARTED, HISTORY, SERIES, PHRASES, BALANCES, SUMMARY] {
            match fs::remove_file(path.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(Self(path.into()))
    }

    pub fn write_phrases(&self, traders: &[u64], phrases: &[Phrase]) -> io::Result<()> {
        let file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(self.0.join(PHRASES))?;
        let mut file = BufWriter::new(file);
        writeln!(file, "trader,phrase")?;
        for (trader, phrase) in traders.iter().zip(phrases) {
            writeln!(file, "{trader},{phrase}")?;
        }
        file.flush()
    }

    /// The text of each phrase, in the order written.
    pub fn read_phrases(&self) -> io::Result<Vec<String>> {
        let lines = BufReader::new(File::open(self.0.join(PHRASES))?).lines().skip(1);
        lines
            .map(|line| Ok(line?.split_once(',').map_or("", |(_, phrase)| phrase).into()))
            .collect()
    }

    /// What the model says that each trader holds, to check a restored wallet against.
    pub fn write_balances(&self, traders: &[u64], model: &Model) -> io::Result<()> {
        let mut file = BufWriter::new(File::create(self.0.join(BALANCES))?);
        writeln!(file, "trader,asset,units")?;
        for (trader, position) in traders.iter().zip(0..) {
            for (token, units) in model.holdings(position) {
                let asset = token.map_or("FEE".into(), |token| format!("T{token}"));
                writeln!(file, "{trader},{asset},{units}")?;
            }
        }
        file.flush()
    }

    /// Holds the Unix time, in milliseconds, from which the other files count.
    pub fn write_started(&self, elapsed: Duration) -> io::Result<()> {
        let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(elapsed);
        self.write_start(start.as_millis() as u64)
    }

    fn write_start(&self, unix_ms: u64) -> io::Result<()> {
        durable::write(&self.0.join(STARTED), format!("{unix_ms}\n").as_bytes())
    }

    /// The file appears whole, so a script may wait for it.
    pub fn write_summary(&self, summary: &Summary) -> io::Result<()> {
        let text = serde_json::to_string_pretty(summary)? + "\n";
        durable::write(&self.0.join(SUMMARY), text.as_bytes())
    }
}

/// Writes the history and the series as rows are finished.
pub(crate) struct RowWriter {
    history: BufWriter<File>,
    series: Series,
}

impl RowWriter {
    pub fn create(out: &OutDir) -> io::Result<Self> {
        Ok(Self {
            history: BufWriter::with_capacity(1 << 20, File::create(out.0.join(HISTORY))?),
            series: Series::create(&out.0.join(SERIES))?,
        })
    }

    /// Rows must come in the order in which they fell due.
    pub fn write(&mut self, row: &Row) -> io::Result<()> {
        let line = Line::from(row);
        serde_json::to_writer(&mut self.history, &line)?;
        self.history.write_all(b"\n")?;
        self.series.add(&line)
    }

    /// Closes the files, and fills in the figures that follow from the rows.
    pub fn finish(mut self, summary: &mut Summary) -> io::Result<()> {
        self.history.flush()?;
        self.series.finish(summary)
    }
}

//! The files that a run writes.

mod history;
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
use self::series::Second;
pub use self::summary::{Matching, Quoting, Summary};
pub use self::tally::Percentiles;
use self::tally::Tally;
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
        durable::write(&self.0.join(STARTED), format!("{}\n", start.as_millis()).as_bytes())
    }

    /// The file appears whole, so a script may wait for it.
    pub fn write_summary(&self, summary: &Summary) -> io::Result<()> {
        let text = serde_json::to_string_pretty(summary)? + "\n";
        durable::write(&self.0.join(SUMMARY), text.as_bytes())
    }
}

/// Writes the history and the series as rows are finished, and keeps only totals.
pub(crate) struct RowWriter {
    history: BufWriter<File>,
    series: csv::Writer<File>,
    second: (u64, Tally),
    whole: Tally,
    last_due: Duration,
    first_and_last_final: Option<(Duration, Duration)>,
}

impl RowWriter {
    pub fn create(out: &OutDir) -> io::Result<Self> {
        Ok(Self {
            history: BufWriter::with_capacity(1 << 20, File::create(out.0.join(HISTORY))?),
            series: csv::Writer::from_path(out.0.join(SERIES))?,
            second: (0, Tally::new()),
            whole: Tally::new(),
            last_due: Duration::ZERO,
            first_and_last_final: None,
        })
    }

    /// Rows must come in the order in which they fell due.
    pub fn write(&mut self, row: &Row) -> io::Result<()> {
        serde_json::to_writer(&mut self.history, &Line::from(row))?;
        self.history.write_all(b"\n")?;
        if row.due.as_secs() != self.second.0 {
            self.end_second()?;
            self.second = (row.due.as_secs(), Tally::new());
        }
        self.second.1.add(row);
        self.whole.add(row);
        self.last_due = row.due;
        if let Some(at) = row.finalized {
            let (first, last) = self.first_and_last_final.unwrap_or((at, at));
            self.first_and_last_final = Some((first.min(at), last.max(at)));
        }
        Ok(())
    }

    /// Closes the files, and fills in the figures that follow from the rows.
    pub fn finish(mut self, summary: &mut Summary) -> io::Result<()> {
        self.end_second()?;
        self.series.flush()?;
        self.history.flush()?;
        let Tally { offered, refused, send_lag, receipt, finality } = self.whole;
        let settling =
            self.first_and_last_final.map_or(Duration::ZERO, |(first, last)| last - first);
        let span = settling.max(self.last_due).max(Duration::from_secs(1));
        summary.offered = offered;
        summary.receipted = receipt.count();
        summary.refused = refused;
        summary.unknown = offered - refused - receipt.count();
        summary.finalized = finality.count();
        summary.settled_per_s = finality.count() as f64 / span.as_secs_f64();
        summary.send_lag_ms = send_lag.percentiles(Duration::from_millis(1));
        summary.receipt_ms = receipt.percentiles(Duration::from_millis(1));
        summary.wait_ms = receipt.percentiles_among(offered, Duration::from_millis(1));
        summary.final_s = finality.percentiles(Duration::from_secs(1));
        Ok(())
    }

    fn end_second(&mut self) -> io::Result<()> {
        let (second, tally) = &self.second;
        if tally.offered > 0 {
            self.series.serialize(Second::new(*second, tally))?;
        }
        Ok(())
    }
}

//! The files that a run leaves, and the rows in them. Times are Unix times in milliseconds.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use veil_load::workload::Workload;

/// The directory of one run.
#[derive(Clone, Debug)]
pub struct RunDir(pub PathBuf);

impl RunDir {
    pub fn cluster(&self) -> PathBuf {
        self.0.join("cluster")
    }

    pub fn trace(&self) -> PathBuf {
        self.0.join("trace")
    }

    pub fn load(&self) -> PathBuf {
        self.0.join("load")
    }

    pub fn export(&self) -> PathBuf {
        self.0.join("ledger.export")
    }

    pub fn faults(&self) -> PathBuf {
        self.0.join("faults.csv")
    }

    pub(crate) fn probes(&self) -> PathBuf {
        self.0.join("probes.jsonl")
    }

    pub(crate) fn orders(&self) -> PathBuf {
        self.0.join("orders.jsonl")
    }

    pub(crate) fn vigil(&self) -> PathBuf {
        self.0.join("vigil.jsonl")
    }

    pub(crate) fn wallets(&self) -> PathBuf {
        self.0.join("wallets")
    }

    pub(crate) fn commands(&self) -> PathBuf {
        self.0.join("commands.jsonl")
    }

    pub(crate) fn making(&self) -> PathBuf {
        self.0.join("makers.jsonl")
    }

    pub(crate) fn receipt_keys(&self) -> PathBuf {
        self.0.join("receipt-keys.jsonl")
    }

    pub(crate) fn probe_phrases(&self) -> PathBuf {
        self.0.join("probe-phrases.csv")
    }

    pub(crate) fn sightings(&self) -> PathBuf {
        self.0.join("blocks.jsonl")
    }

    pub(crate) fn nodes(&self) -> PathBuf {
        self.0.join("nodes.jsonl")
    }

    /// Everything that the run left for the checker.
    pub fn sources(&self) -> Result<Sources> {
        Ok(Sources {
            workload: veil_load::workload::read_trace(&self.trace())?,
            load: self.load(),
            export: self.export(),
            faults: Some(self.faults()),
            node_files: Some(self.cluster()),
            harness: Some(self.clone()),
        })
    }
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) fn open(path: &Path) -> Result<BufReader<File>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(BufReader::new(file))
}

pub(crate) fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let rows = open(path)?.lines().map(|line| Ok(serde_json::from_str(&line?)?));
    rows.collect::<Result<_>>().with_context(|| format!("in {}", path.display()))
}

pub(crate) fn write_lines<T: Serialize>(path: &Path, rows: &[T]) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for row in rows {
        writeln!(file, "{}", serde_json::to_string(row)?)?;
    }
    Ok(file.flush()?)
}

pub(crate) fn read_csv<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(open(path)?);
    let rows: Result<_, _> = reader.deserialize().collect();
    rows.with_context(|| format!("in {}", path.display()))
}

pub(crate) fn write_csv<T: Serialize>(path: &Path, rows: &[T]) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    rows.iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}

/// Every file under `dir`, in order of name.
pub(crate) fn files_under(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}

/// The files of a run.
pub struct Sources {
    /// What `veil load` was told to send.
    pub workload: Workload,
    /// Its `--out` folder.
    pub load: PathBuf,
    /// From `veil ledger export`, made after the load had ended.
    pub export: PathBuf,
    /// A CSV file of [`Fault`]s.
    pub faults: Option<PathBuf>,
    /// Logs and data to search for secrets.
    pub node_files: Option<PathBuf>,
    /// What only this crate's own runs have: probes, orders, commands, sightings and reports on nodes.
    pub harness: Option<RunDir>,
}

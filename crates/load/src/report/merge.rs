//! One summary and one series for the shares of a run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use itertools::Itertools;

use super::history::Line;
use super::series::Series;
use super::summary::{Matching, Quoting, Summary};
use super::tally::Percentiles;
use super::{HISTORY, OutDir, SERIES, STARTED, SUMMARY};
use crate::Error;

/// The folder that one share of a run wrote.
struct Share {
    folder: PathBuf,
    started_ms: u64,
    summary: Summary,
}

/// Writes the totals of the runs in `folders` to `out`. Their times count from the earliest start.
pub fn merge(folders: &[PathBuf], out: &Path) -> Result<Summary, Error> {
    let shares: Vec<_> = folders.iter().map(|folder| Share::read(folder)).try_collect()?;
    if out.join(HISTORY).exists() {
        return Err(Error::WouldReplaceRun(out.into()));
    }
    if let Some(folder) = shares.iter().map(|share| &share.folder).duplicates().next() {
        return Err(Error::ShareRepeated(folder.clone()));
    }
    let started_ms = shares.iter().map(|share| share.started_ms).min().unwrap_or_default();
    let histories: Vec<_> = shares.iter().map(|share| share.lines(started_ms)).try_collect()?;
    let out = OutDir::create(out)?;
    let mut series = Series::create(&out.0.join(SERIES))?;
    let due = |line: &Result<Line, Error>| line.as_ref().ok().map(|line| line.due_ms);
    for line in histories.into_iter().kmerge_by(|one, other| due(one) < due(other)) {
        series.add(&line?)?;
    }
    let mut summary = sum(&Vec::from_iter(shares.iter().map(|share| &share.summary)));
    series.finish(&mut summary)?;
    out.write_start(started_ms)?;
    out.write_summary(&summary)?;
    Ok(summary)
}

impl Share {
    fn read(folder: &Path) -> Result<Self, Error> {
        let read = || {
            io::Result::Ok(Self {
                folder: folder.canonicalize()?,
                started_ms: serde_json::from_slice(&fs::read(folder.join(STARTED))?)?,
                summary: serde_json::from_slice(&fs::read(folder.join(SUMMARY))?)?,
            })
        };
        read().map_err(|cause| Error::NoShare(folder.into(), cause))
    }

    fn lines(&self, since_ms: u64) -> Result<impl Iterator<Item = Result<Line, Error>>, Error> {
        let unreadable = |cause| Error::NoShare(self.folder.clone(), cause);
        let file = BufReader::new(File::open(self.folder.join(HISTORY)).map_err(unreadable)?);
        let delay_ms = (self.started_ms - since_ms) as f64;
        let lines = serde_json::Deserializer::from_reader(file).into_iter::<Line>();
        Ok(lines.map(move |line| Ok(line.map_err(|it| unreadable(it.into()))?.later_by(delay_ms))))
    }
}

/// The figures that do not follow from the histories.
fn sum(shares: &[&Summary]) -> Summary {
    let total = |count: fn(&Summary) -> u64| shares.iter().map(|it| count(it)).sum::<u64>();
    let longest = |time: fn(&Summary) -> f64| shares.iter().map(|it| time(it)).fold(0.0, f64::max);
    let mean = |cost: fn(&Summary) -> f64, weight: fn(&Summary) -> u64| {
        let costs = shares.iter().map(|it| cost(it) * weight(it) as f64);
        costs.sum::<f64>() / total(weight).max(1) as f64
    };
    let by_name = |counts: fn(&Summary) -> &BTreeMap<String, u64>| {
        let all = shares.iter().flat_map(|it| counts(it).clone());
        BTreeMap::from_iter(all.into_grouping_map().sum())
    };
    Summary {
        traders: shares.iter().map(|it| it.traders).sum(),
        recovered_exactly: shares.iter().map(|it| it.recovered_exactly).sum(),
        late: total(|it| it.late),
        extra_actions: total(|it| it.extra_actions),
        replans: total(|it| it.replans),
        longest_pause_ms: longest(|it| it.longest_pause_ms),
        funding_s: longest(|it| it.funding_s),
        recovery_s: longest(|it| it.recovery_s),
        posted_bytes_per_trade: mean(|it| it.posted_bytes_per_trade, Summary::trades),
        posted_bytes_per_action: mean(
            |it| it.posted_bytes_per_action,
            |it| it.trades() + it.extra_actions,
        ),
        gas_per_trade: mean(|it| it.gas_per_trade, Summary::trades),
        refusal_reasons: by_name(|it| &it.refusal_reasons),
        moves_by_cause: by_name(|it| &it.moves_by_cause),
        broken: by_name(|it| &it.broken),
        quoting: shares.iter().filter_map(|it| it.quoting.clone()).reduce(add_quoting),
        book: shares.iter().filter_map(|it| it.book.clone()).reduce(add_matching),
        ..Summary::default()
    }
}

fn add_quoting(one: Quoting, other: Quoting) -> Quoting {
    Quoting {
        signed: one.signed + other.signed,
        repriced: one.repriced + other.repriced,
        fills: one.fills + other.fills,
        later_fills: one.later_fills + other.later_fills,
        strayed: one.strayed + other.strayed,
        requote_ms: worse(one.requote_ms, other.requote_ms),
    }
}

fn add_matching(one: Matching, other: Matching) -> Matching {
    Matching {
        fills: one.fills + other.fills,
        requotes: one.requotes + other.requotes,
        cancels: one.cancels + other.cancels,
        failed_changes: one.failed_changes + other.failed_changes,
        reconnected: one.reconnected + other.reconnected,
        requote_ms: worse(one.requote_ms, other.requote_ms),
        cancel_ms: worse(one.cancel_ms, other.cancel_ms),
        reconnect_ms: worse(one.reconnect_ms, other.reconnect_ms),
    }
}

/// No history has these waits, so only an upper bound can be given.
fn worse(one: Percentiles, other: Percentiles) -> Percentiles {
    let max = |one: Option<f64>, other| one.into_iter().chain(other).reduce(f64::max);
    Percentiles {
        p50: max(one.p50, other.p50),
        p99: max(one.p99, other.p99),
        p99_9: max(one.p99_9, other.p99_9),
        max: max(one.max, other.max),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each trade is its due time and its wait. One with no wait is refused.
    fn share(dir: &Path, started_ms: u64, bytes: f64, trades: &[(f64, Option<f64>)]) -> PathBuf {
        let out = OutDir::create(&dir.join(started_ms.to_string())).unwrap();
        let lines = trades.iter().map(|&(due, wait)| {
            let outcome = if wait.is_some() { "receipt" } else { "refused" };
            let answered = due + wait.unwrap_or(0.0);
            json!({
                "row": 1, "due_ms": due, "asked_ms": due + 0.25, "answered_ms": answered,
                "outcome": outcome, "receipt": "x", "final_ms": wait.map(|_| answered + 2.0),
            })
        });
        fs::write(out.0.join(HISTORY), lines.format("\n").to_string()).unwrap();
        out.write_start(started_ms).unwrap();
        let summary = Summary {
            finalized: trades.iter().filter_map(|trade| trade.1).count() as u64,
            posted_bytes_per_trade: bytes,
            broken: [("late".into(), 1)].into(),
            ..Summary::default()
        };
        out.write_summary(&summary).unwrap();
        out.0
    }

    #[test]
    fn shares_are_put_on_one_clock_and_their_percentiles_are_those_of_all_trades() {
        let dir = tempfile::tempdir().unwrap();
        let quick = [(0.0, Some(0.5)), (500.0, Some(0.75)), (2000.0, Some(1.0))];
        let shares = [
            share(dir.path(), 8500, 400.0, &[(0.0, Some(2.0)), (600.0, None)]),
            share(dir.path(), 7000, 200.0, &quick),
        ];
        let out = dir.path().join("all");
        let summary = merge(&shares, &out).unwrap();
        assert_eq!((summary.offered, summary.receipted, summary.refused), (5, 4, 1));
        assert_eq!((summary.receipt_ms.p50, summary.receipt_ms.max), (Some(0.75), Some(2.0)));
        assert_eq!((summary.taker_ms.p50, summary.wait_ms.p99), (Some(0.5), None));
        assert_eq!((summary.posted_bytes_per_trade, summary.broken["late"]), (250.0, 2));
        assert_eq!(fs::read_to_string(out.join(STARTED)).unwrap(), "7000\n");
        let series = fs::read_to_string(out.join(SERIES)).unwrap();
        let counts = Vec::from_iter(series.lines().skip(1).map(|line| &line[..7]));
        assert_eq!(counts, ["0,2,2,0", "1,1,1,0", "2,2,1,1"]);
    }

    #[test]
    fn no_share_is_replaced_or_counted_twice() {
        let dir = tempfile::tempdir().unwrap();
        let one = share(dir.path(), 1, 0.0, &[(0.0, None)]);
        let (twice, out) = ([one.clone(), one.join(".")], dir.path().join("all"));
        assert!(matches!(merge(&twice[..1], &one), Err(Error::WouldReplaceRun(_))));
        assert!(matches!(merge(&twice, &out), Err(Error::ShareRepeated(_))));
        assert!(matches!(merge(&[dir.path().into()], &out), Err(Error::NoShare(..))));
        assert_eq!(merge(&twice[..1], &out).unwrap().refused, 1);
    }
}

//! Runs and judges many schedules, several at a time.

use std::collections::VecDeque;
use std::fmt;
use std::fs;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{Options, Record, RunDir, Scenario, Schedule, Verdict, check, run};

/// An overload needs the cores of this many other schedules, so overloads run last and fewer at a time.
const OVERLOAD_WEIGHT: usize = 4;

/// How one schedule went.
pub struct Outcome {
    pub schedule: Schedule,
    /// The scenarios that this machine could not play.
    pub skipped: Vec<Scenario>,
    /// Whether the run was completed.
    pub played: Result<()>,
    pub verdict: Result<Verdict>,
    pub took: Duration,
}

impl Outcome {
    /// Plays `schedule` in `dir` and judges it. It blocks, and has a runtime of its own so that one
    /// schedule's work never holds up another's proxies.
    pub fn of(
        options: &Options,
        schedule: Schedule,
        dir: &RunDir,
        stop: &CancellationToken,
    ) -> Self {
        let started = Instant::now();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let played = runtime.map_err(Into::into).and_then(|runtime| {
            let played = runtime.block_on(stop.run_until_cancelled(run(options, &schedule, dir)));
            played.context("interrupted")?
        });
        let verdict = dir.sources().and_then(Record::read).map(|record| check(&record));
        let skipped = schedule.scenarios().filter(|scenario| options.skips(*scenario)).collect();
        Self { schedule, skipped, played, verdict, took: started.elapsed() }
    }

    pub fn passed(&self) -> bool {
        self.played.is_ok() && self.verdict.as_ref().is_ok_and(|verdict| verdict.broken.is_empty())
    }
}

/// Plays each schedule in a folder under `out`, which stays only if it fails or `keep` is set.
pub fn play_all(
    options: &Options,
    schedules: Vec<Schedule>,
    (out, keep): (&Path, bool),
    jobs: NonZeroUsize,
    stop: &CancellationToken,
    report: impl Fn(&Outcome) + Sync,
) -> Result<Vec<Outcome>> {
    let dir_of = |schedule: &Schedule| RunDir(out.join(format!("seed-{}", schedule.seed)));
    for RunDir(dir) in schedules.iter().map(dir_of) {
        ensure!(!dir.exists(), "{} exists; remove it, or choose another --out", dir.display());
    }
    let outcomes = Mutex::new(Vec::new());
    let work = |waiting: &Mutex<VecDeque<Schedule>>| {
        let next = || waiting.lock().pop_front().filter(|_| !stop.is_cancelled());
        while let Some(schedule) = next() {
            let dir = dir_of(&schedule);
            let outcome = Outcome::of(options, schedule, &dir, stop);
            report(&outcome);
            if outcome.passed() && !keep {
                let _ = fs::remove_dir_all(dir.0);
            }
            outcomes.lock().push(outcome);
        }
    };
    let (heavy, light) = schedules.into_iter().partition(|each| each.has(Scenario::Overload));
    for (waiting, jobs) in [(light, jobs.get()), (heavy, jobs.get().div_ceil(OVERLOAD_WEIGHT))] {
        let waiting = Mutex::new(waiting);
        std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(|| work(&waiting)))));
    }
    Ok(outcomes.into_inner())
}

/// One line.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { schedule, skipped, played, verdict, took } = self;
        let result = if self.passed() { "pass" } else { "FAIL" };
        write!(f, "seed {:<4} {result} {:3} s  {schedule:<36} ", schedule.seed, took.as_secs())?;
        match verdict {
            Ok(verdict) => write!(f, "{verdict}")?,
            Err(error) => write!(f, "no verdict: {error:#}")?,
        }
        skipped.iter().try_for_each(|scenario| write!(f, "; SKIPPED {scenario}"))?;
        played.as_ref().err().map_or(Ok(()), |error| write!(f, "; ERROR {error:#}"))
    }
}

/// Reads `7` or `0..200`.
pub fn seeds(text: &str) -> Result<Range<u64>> {
    Ok(match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    })
}

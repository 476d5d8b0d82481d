//! A replica's time of day, which follows no step of its machine's clock.
//!
//! A step would expire orders and offers, and nothing could take that back. So the replica reads the
//! machine's clock once, and counts on by the machine's uptime. A note in the machine's memory carries
//! that over to its next start. The operator deletes the note to say that the machine's clock is right.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use veil_host::uptime;
use veil_monitor::Monitor;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// At each check it moves this far toward the machine's clock, which is 1% and mends small errors.
const SLEW_MS: i64 = 10;
/// A smaller difference comes only from reading two clocks in turn.
const NOISE_MS: i64 = 2;
const OFFSET_TO_REPORT: Duration = Duration::from_secs(2);

/// Clones share it.
#[derive(Clone)]
pub struct SteadyClock(Arc<State>);

struct State {
    /// The Unix time at which the machine's uptime was zero.
    booted_ms: AtomicI64,
    /// It has only the word of the machine's clock, as the replica found no note when it started.
    is_guess: AtomicBool,
    note: Option<PathBuf>,
    data_dir: PathBuf,
}

impl SteadyClock {
    /// The clock of the member of `group` that has this `data_dir`. A reboot must empty `memo_dir`.
    pub fn open(memo_dir: Option<&Path>, group: &str, data_dir: &Path) -> Self {
        let data_dir = std::path::absolute(data_dir).unwrap_or_default();
        let name = blake3::hash(format!("{group} {}", data_dir.display()).as_bytes());
        let note = memo_dir.map(|dir| dir.join(format!("veil-clock-{}", &name.to_hex()[..32])));
        let noted = note.as_deref().and_then(read_note);
        let booted_ms = noted.unwrap_or_else(booted_by_machine).into();
        Self(Arc::new(State { booted_ms, is_guess: noted.is_none().into(), note, data_dir }))
    }

    pub fn unix_time(&self) -> Duration {
        let uptime_ms = uptime().as_millis() as u64;
        Duration::from_millis(uptime_ms.saturating_add_signed(self.0.booted_ms.load(Relaxed)))
    }

    /// Takes the time of a group that has run on, if this replica's machine has lost its own.
    pub fn join(&self, unix_time: Duration) {
        if self.0.is_guess.swap(false, Relaxed) {
            self.0.booted_ms.store(booted_at(unix_time), Relaxed);
        }
    }

    /// Takes the machine's time if another group has that too. A machine may boot with a wrong
    /// clock, which is corrected only after the replica has started.
    pub fn confirm(&self, unix_time: Duration) {
        let by_machine = booted_by_machine();
        let agrees =
            u128::from(by_machine.abs_diff(booted_at(unix_time))) < OFFSET_TO_REPORT.as_millis();
        if agrees && self.0.is_guess.swap(false, Relaxed) {
            self.0.booted_ms.store(by_machine, Relaxed);
        }
    }

    pub fn report_to(&self, monitor: &Monitor) {
        let (sampled, watched) = (self.clone(), self.clone());
        monitor.sample(move |samples| {
            let help = "How far the machine's clock is from the replica's time of day";
            samples.seconds("clock_offset_seconds", help, sampled.offset().1);
        });
        monitor.warn_when(move || watched.warning());
    }

    /// Keeps the note, and approaches the machine's clock.
    pub async fn keep(self) -> Infallible {
        let (mut noted, mut has_warned) = (None, false);
        loop {
            self.check(&mut noted);
            let warning = self.warning();
            match (std::mem::replace(&mut has_warned, warning.is_some()), warning) {
                (false, Some(warning)) => tracing::warn!("{warning}"),
                (true, None) => {
                    tracing::info!("the machine's clock agrees with this replica again")
                }
                _ => {}
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// `noted` is what this run has last written to the note.
    fn check(&self, noted: &mut Option<i64>) {
        let State { booted_ms, note, data_dir, .. } = &*self.0;
        let is_deleted = |note: &PathBuf| matches!(note.try_exists(), Ok(false));
        let is_trusted = noted.take_if(|_| note.as_ref().is_some_and(is_deleted)).is_some();
        let error_ms = booted_by_machine() - booted_ms.load(Relaxed);
        if error_ms.abs() > NOISE_MS {
            let step_ms = if is_trusted { error_ms } else { error_ms.clamp(-SLEW_MS, SLEW_MS) };
            booted_ms.fetch_add(step_ms, Relaxed);
        }
        let booted_ms = booted_ms.load(Relaxed);
        if let Some(note) = note.as_ref().filter(|_| *noted != Some(booted_ms)) {
            // Without a note, the next start only has to trust the machine's clock.
            *noted = write_note(note, booted_ms, data_dir).ok().map(|()| booted_ms);
        }
    }

    /// Whether the machine's clock is ahead, and how far off it is.
    fn offset(&self) -> (bool, Duration) {
        let ahead_ms = booted_by_machine() - self.0.booted_ms.load(Relaxed);
        (ahead_ms > 0, Duration::from_millis(ahead_ms.unsigned_abs()))
    }

    fn warning(&self) -> Option<String> {
        let (is_ahead, offset) = Some(self.offset()).filter(|(_, it)| *it >= OFFSET_TO_REPORT)?;
        let remedy = match &self.0.note {
            Some(note) => format!("delete {}", note.display()),
            None => "restart the replica".into(),
        };
        Some(format!(
            "the machine's clock is {} s {} the time that this replica keeps; correct that clock, or {remedy} if it is right",
            offset.as_secs(),
            if is_ahead { "ahead of" } else { "behind" },
        ))
    }
}

fn booted_by_machine() -> i64 {
    booted_at(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

fn booted_at(unix_time: Duration) -> i64 {
    unix_time.as_millis() as i64 - uptime().as_millis() as i64
}

/// Other users can write to the directory, so only this user's file counts.
fn read_note(path: &Path) -> Option<i64> {
    let user = rustix::process::geteuid().as_raw();
    path.symlink_metadata().ok().filter(|found| found.is_file() && found.uid() == user)?;
    fs::read_to_string(path).ok()?.lines().next()?.parse().ok()
}

/// The second line tells the operator whose note it is.
fn write_note(path: &Path, booted_ms: i64, data_dir: &Path) -> io::Result<()> {
    let draft = path.with_extension("new");
    fs::remove_file(&draft).ok();
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    writeln!(file, "{booted_ms}\n{}", data_dir.display())?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_outlasts_a_restart_and_takes_the_machines_time_only_when_its_note_is_deleted() {
        let memory = tempfile::tempdir().unwrap();
        let open = || SteadyClock::open(Some(memory.path()), "group", Path::new("data"));
        let behind_s = |clock: &SteadyClock| clock.offset().1.as_secs_f64().round();
        let first = open();
        first.join(first.unix_time() - Duration::from_secs(100));
        first.check(&mut None);

        let (second, mut noted) = (open(), None);
        second.join(Duration::ZERO);
        (0..99).for_each(|_| second.check(&mut noted));
        assert_eq!(behind_s(&second), 99.0);
        fs::remove_file(second.0.note.as_ref().unwrap()).unwrap();
        second.check(&mut noted);
        assert_eq!([behind_s(&second), behind_s(&open())], [0.0; 2]);
    }
}

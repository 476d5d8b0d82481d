//! What a run has measured.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Tally {
    pub start: Instant,
    /// By the answer, and by the second in which the message was due.
    waits: Mutex<BTreeMap<(&'static str, u64), Vec<Duration>>>,
}

/// The nanoseconds that the threads of each name have run, by their process.
pub struct Threads(BTreeMap<(u32, String), u64>);

impl Tally {
    pub fn new(start: Instant) -> Self {
        Self { start, waits: Mutex::default() }
    }

    /// Each answer comes with the time at which its message was due.
    pub fn count(&self, answers: impl IntoIterator<Item = (&'static str, Duration)>) {
        let now = self.start.elapsed();
        let mut waits = self.waits.lock();
        for (answer, due) in answers {
            waits.entry((answer, due.as_secs())).or_default().push(now.saturating_sub(due));
        }
    }

    pub fn print(&self) {
        for ((answer, second), waits) in self.waits.lock().iter_mut() {
            waits.sort_unstable();
            let count = waits.len();
            let [p50, p99] = [50, 99].map(|rank| waits[count * rank / 100].as_secs_f64() * 1e3);
            println!("{answer}, second {second}: {count}, p50 {p50:.1} ms, p99 {p99:.1} ms");
        }
    }
}

impl Threads {
    pub fn of(pids: &[u32]) -> io::Result<Self> {
        let mut used = BTreeMap::new();
        for pid in pids {
            for task in fs::read_dir(format!("/proc/{pid}/task"))? {
                let task = task?.path();
                let name = fs::read_to_string(task.join("comm"))?.trim().to_owned();
                let times = fs::read_to_string(task.join("schedstat"))?;
                let ran = times.split(' ').next().and_then(|nanos| nanos.parse().ok());
                *used.entry((*pid, name)).or_default() += ran.unwrap_or(0);
            }
        }
        Ok(Self(used))
    }

    pub fn print_since(&self, before: &Self, seconds: usize) {
        for (key @ (pid, name), used) in &self.0 {
            let used = used.saturating_sub(before.0.get(key).copied().unwrap_or(0));
            let cores = used as f64 / 1e9 / seconds as f64;
            if cores > 0.005 {
                println!("process {pid}, {name}: {cores:.3} cores");
            }
        }
    }
}

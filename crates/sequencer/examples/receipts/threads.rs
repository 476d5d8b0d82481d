//! The CPU time of this process's threads, as Linux reports it.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

/// Each thread's name, and its nanoseconds on a core.
pub struct CpuTimes(BTreeMap<PathBuf, (String, u64)>);

impl CpuTimes {
    pub fn now() -> Self {
        let read = |dir: PathBuf| {
            let name = fs::read_to_string(dir.join("comm")).ok()?;
            let stat = fs::read_to_string(dir.join("schedstat")).ok()?;
            let nanos = stat.split(' ').next()?.parse().ok()?;
            Some((dir, (name.trim().to_owned(), nanos)))
        };
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        Self(threads.filter_map(|thread| read(thread.path())).collect())
    }

    /// A stage that runs on one thread can take no more actions a second than its time for each allows.
    pub fn print_since(&self, before: &Self, receipts: u64) {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for (thread, (name, nanos)) in &self.0 {
            let spent = nanos - before.0.get(thread).map_or(0, |(_, nanos)| *nanos);
            by_name.entry(name).or_default().push(spent as f64 / 1e3 / receipts as f64);
        }
        println!("CPU microseconds a receipt:  busiest thread   all of that name");
        for (name, micros) in by_name {
            let busiest = micros.iter().copied().fold(0.0, f64::max);
            if busiest >= 0.1 {
                println!("{name:<28} {busiest:>14.1} {:>18.1}", micros.iter().sum::<f64>());
            }
        }
    }
}

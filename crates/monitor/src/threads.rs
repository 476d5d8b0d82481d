//! How long each kind of thread has run, and has waited for a core, as Linux reports it.

use std::collections::BTreeMap;
use std::{fmt, fs};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

/// These are gauges and not counters, because a thread that ends takes its time with it.
const METRICS: [(&str, &str); 2] = [
    ("threads_running_seconds", "Time on a core, of the live threads of each name"),
    ("threads_queued_seconds", "Time that they were ready, and waited for a core"),
];

#[derive(Debug)]
pub(crate) struct Threads;

impl Collector for Threads {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let threads = seconds_by_name();
        for (column, (name, help)) in METRICS.into_iter().enumerate() {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (thread, seconds) in &threads {
                let labels = [("thread", thread.as_str())];
                family.encode_family(&labels)?.encode_gauge(&seconds[column])?;
            }
        }
        Ok(())
    }
}

fn seconds_by_name() -> BTreeMap<String, [f64; 2]> {
    let mut threads = BTreeMap::<_, [f64; 2]>::new();
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
        let (name, nanoseconds) = (read("comm"), read("schedstat"));
        let name = name.trim_end_matches(|it: char| !it.is_ascii_alphabetic());
        let sums = threads.entry(name.into()).or_default();
        for (sum, nanoseconds) in sums.iter_mut().zip(nanoseconds.split(' ')) {
            *sum += nanoseconds.parse().unwrap_or(0.0) / 1e9;
        }
    }
    threads
}

//! Where an action's wait for its receipt goes. `benches/stages.py` turns two scrapes into a table.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// The buckets end at 0.125 ms, at each step from there to 4 s, and never.
const FIRST_BUCKET_SECONDS: f64 = 125e-6;
const STEPS_PER_DOUBLING: f64 = 4.0;
const BUCKETS: usize = 62;

/// A stretch of the way to a receipt.
#[derive(Clone, Copy)]
pub enum Stage {
    /// At a gateway or an exchange: waiting for credit, a core, or enough actions for a parcel.
    Line,
    /// At a gateway: unsealing and checking, with the wait for earlier parcels. At an exchange: the
    /// checks of an order's signature and note.
    FirstCheck,
    /// At a gateway or an exchange: from sending an action to its answer. It holds all the stages below.
    Leader,
    /// At the sequencers' leader: an exchange's parcel waits for the next round of checks.
    Round,
    /// Executing a parcel and checking its signatures, with the wait for earlier parcels.
    SecondCheck,
    /// In the inbox of a sequencer's core, or of an exchange's leader.
    Inbox,
    /// Waiting for an input to be created. Only the actions that had to are counted.
    Parked,
    /// From the core's proposal to its verdict.
    Log,
    /// Signing, with the wait for earlier replies.
    Signing,
}

const NAMES: [&str; 9] =
    ["line", "first_check", "leader", "round", "second_check", "inbox", "parked", "log", "signing"];

/// The library's own histogram takes a lock, and one value at a time.
struct Counts {
    micros: AtomicU64,
    buckets: [AtomicU64; BUCKETS],
}

/// A process runs one node, so they are shared by all of it.
static COUNTS: [Counts; NAMES.len()] =
    [const { Counts { micros: AtomicU64::new(0), buckets: [const { AtomicU64::new(0) }; _] } }; _];

impl Stage {
    /// Notes that `actions` each spent `time` here.
    pub fn record(self, time: Duration, actions: usize) {
        let counts = &COUNTS[self as usize];
        counts.buckets[bucket_of(time)].fetch_add(actions as u64, Relaxed);
        counts.micros.fetch_add((time.as_micros() as u64).wrapping_mul(actions as u64), Relaxed);
    }

    /// [`Self::record`] for the time since `start`.
    pub fn record_since(self, start: Instant, actions: usize) {
        self.record(start.elapsed(), actions);
    }
}

fn bucket_of(time: Duration) -> usize {
    let steps = (time.as_secs_f64() / FIRST_BUCKET_SECONDS).log2() * STEPS_PER_DOUBLING;
    (steps.ceil() as usize).min(BUCKETS - 1)
}

fn end_of(bucket: usize) -> f64 {
    let seconds = FIRST_BUCKET_SECONDS * (bucket as f64 / STEPS_PER_DOUBLING).exp2();
    if bucket == BUCKETS - 1 { f64::INFINITY } else { (seconds * 1e6).round() / 1e6 }
}

/// Reports the stages that any action has passed on this node.
#[derive(Debug)]
pub(crate) struct Stages;

impl Collector for Stages {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "The time that actions spend in each stage of the way to a receipt";
        let mut family =
            encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (name, Counts { micros, buckets }) in NAMES.into_iter().zip(&COUNTS) {
            let buckets: [_; BUCKETS] =
                std::array::from_fn(|bucket| (end_of(bucket), buckets[bucket].load(Relaxed)));
            let (sum, count) =
                (micros.load(Relaxed) as f64 / 1e6, buckets.iter().map(|it| it.1).sum());
            if count > 0 {
                let labels = [("stage", name)];
                let mut stage = family.encode_family(&labels)?;
                stage.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::registry::Registry;

    use super::*;

    #[test]
    fn each_action_is_counted_in_its_own_stage_and_bucket() {
        Stage::Signing.record(Duration::from_micros(1900), 3);
        Stage::Signing.record(Duration::from_secs(60), 1);
        Stage::Signing.record(Duration::ZERO, 2);
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register_collector(Box::new(Stages));
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        for (end, count) in [("0.000125", 2), ("0.001682", 2), ("0.002", 5), ("+Inf", 6)] {
            let line = format!("stage_seconds_bucket{{le=\"{end}\",stage=\"signing\"}} {count}\n");
            assert!(text.contains(&line), "{line} is not in {text}");
        }
        assert!(text.contains("_sum{stage=\"signing\"} 60.0057\n") && !text.contains("\"log\""));
    }
}

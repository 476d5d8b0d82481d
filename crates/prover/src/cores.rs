//! How many jobs this prover's share of the machine can carry, whatever its settings say. Pure.

use std::time::{Duration, Instant};

use veil_api::proving::{LEASE, REAL_PROVING};

const WINDOW: Duration = Duration::from_secs(1);
/// A proof that takes this much longer than was assumed is still well within its deadline.
const JOBS_PER_CORE: f64 = 1.5;
/// A prover may always run two jobs, so that a group need not wait for a batch.
const JOBS_MIN: usize = 2;
/// Jobs that get this much of a core each are not held back.
const FULL_SHARE: f64 = 0.9;
/// A deadline leaves time for proofs that take this much longer than was assumed.
const SLOWNESS_BORNE: f64 = 2.0;
const SLOWNESS_MAX: f64 = 1000.0;

pub(crate) struct Cores {
    jobs_max: usize,
    jobs: usize,
    /// The part of a core that each job got in the last two windows, the latest first. `None` if none ran.
    shares: [Option<f64>; 2],
    /// The part of a core that the last two probes got, the latest first.
    probed: [Option<f64>; 2],
    /// The window's start, and the process's CPU time by then.
    start: (Instant, Duration),
    /// The CPU time that the window's jobs could have used, up to `counted_to`.
    wanted: Duration,
    counted_to: Instant,
}

impl Cores {
    pub fn new(cores: usize, now: Instant, cpu_time: Duration) -> Self {
        let jobs = jobs_for(cores as f64);
        Self {
            jobs_max: jobs,
            jobs,
            shares: [None; 2],
            probed: [None; 2],
            start: (now, cpu_time),
            wanted: Duration::ZERO,
            counted_to: now,
        }
    }

    /// The most jobs that are worth running at once.
    pub fn jobs(&self) -> usize {
        self.jobs
    }

    /// The cost to claim for a proof of this `cpu_time`. So a share of a core counts within seconds, and not
    /// only when the first proofs come in.
    pub fn cost_of(&self, cpu_time: Duration) -> Duration {
        // One measurement may have met a short burst. Jobs feel every window, so their mean counts.
        let share = match self.shares {
            [Some(last), before] => Some(last.midpoint(before.unwrap_or(last))),
            [None, _] => self.probed.into_iter().flatten().reduce(f64::max),
        };
        match share.map(slowness).filter(|slowness| *slowness > 1.0) {
            Some(slowness) => cpu_time.max(REAL_PROVING).mul_f64(slowness),
            None => cpu_time,
        }
    }

    /// Takes note that a probe got this `share` of a core. Returns whether that is too little.
    pub fn note_probe(&mut self, share: f64) -> bool {
        self.probed = [Some(share), self.probed[0]];
        slowness(share) > 1.0
    }

    /// Takes note that `computing` jobs have been running since the last call.
    pub fn note(&mut self, computing: usize, now: Instant, cpu_time: Duration) {
        self.wanted += (now - std::mem::replace(&mut self.counted_to, now)) * computing as u32;
        let (span, used) = (now - self.start.0, cpu_time - self.start.1);
        if span < WINDOW {
            return;
        }
        let [wanted, got] = [self.wanted, used].map(|time| time.div_duration_f64(span));
        // After a pause, the window says nothing of the cores.
        if span < LEASE && wanted > JOBS_MIN as f64 && got * JOBS_PER_CORE < wanted {
            self.jobs = jobs_for(got).min(self.jobs_max);
        } else if wanted < 1.0 || got >= wanted * FULL_SHARE {
            self.jobs = self.jobs_max.min(2 * self.jobs);
        }
        let is_telling = span < LEASE && wanted >= FULL_SHARE;
        self.shares = [is_telling.then(|| got / wanted.min(self.jobs as f64)), self.shares[0]];
        (self.start, self.wanted) = ((now, cpu_time), Duration::ZERO);
    }
}

/// How many times slower to call a job with this `share` of a core. The deadline's slack is for
/// faults, so it absorbs less of the slowness as that grows. A very slow prover gets only small
/// batches, whose groups take about as long again.
fn slowness(share: f64) -> f64 {
    let real = share.recip();
    (real / SLOWNESS_BORNE).powi(2).min(2.0 * real).min(SLOWNESS_MAX)
}

fn jobs_for(cores: f64) -> usize {
    JOBS_MIN.max((cores * JOBS_PER_CORE).ceil() as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prover_counts_for_the_cores_that_its_jobs_get() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut cores = Cores::new(16, now, cpu_time);
        let mut after = |(seconds, computing, got): (u32, usize, u32)| {
            (now, cpu_time) = (now + WINDOW * seconds, cpu_time + WINDOW * got);
            cores.note(computing, now, cpu_time);
            cores.jobs()
        };
        assert_eq!([(1, 1, 1), (1, 16, 16), (60, 16, 1)].map(&mut after), [24; 3]);
        assert_eq!([(1, 16, 4), (1, 6, 4), (1, 5, 4)].map(&mut after), [6; 3], "others share them");
        assert_eq!([(1, 6, 6), (1, 0, 0), (1, 0, 0)].map(&mut after), [12, 24, 24]);
    }

    #[test]
    fn a_prover_with_a_small_share_of_a_core_claims_a_higher_cost() {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut cores = Cores::new(1, now, cpu_time);
        let mut after = |(seconds, computing, eighths): (u32, usize, u32)| {
            (now, cpu_time) = (now + WINDOW * seconds, cpu_time + WINDOW * eighths / 8);
            cores.note(computing, now, cpu_time);
            cores.cost_of(Duration::from_secs(30)).as_secs()
        };
        let windows = [(1, 1, 8), (1, 1, 4), (1, 1, 0), (1, 1, 4), (1, 1, 0), (1, 1, 2)];
        assert_eq!(windows.map(&mut after), [30, 30, 120, 120, 120, 480]);
        assert_eq!([(1, 0, 0), (1, 1, 1)].map(&mut after), [30, 480]);
        assert_eq!([(1, 0, 0), (1, 2, 1)].map(&mut after), [30, 960]);
        assert_eq!([(1, 0, 0), (60, 1, 1)].map(&mut after), [30, 30]);
        let hiccups = [(1, 1, 8), (1, 1, 1), (1, 1, 8), (1, 1, 1)];
        assert_eq!(hiccups.map(after), [30; 4], "one bad second refuses no trade");
    }

    #[test]
    fn an_idle_prover_beside_other_work_claims_a_higher_cost_even_with_no_top_up() {
        let mut cores = Cores::new(1, Instant::now(), Duration::ZERO);
        let after = |share| {
            cores.note_probe(share);
            [30, 0].map(|top_up| cores.cost_of(Duration::from_secs(top_up)).as_secs())
        };
        let costs = [0.125, 1.0, 0.125, 0.125].map(after);
        assert_eq!(costs, [[480, 240], [30, 0], [30, 0], [480, 240]]);
    }
}

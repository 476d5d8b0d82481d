//! The open jobs of one kind: who holds each, and which need a worker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use veil_api::proving::{JobId, LEASE};

use crate::provers::{Prover, WorkerId};
use crate::speed::{Pace, Timings, Work};

/// The most certificates that may work on one job at once, not counting those that are stuck.
const HOLDERS_MAX: usize = 3;

#[derive(Debug, Clone, Copy)]
pub struct Lease {
    pub worker: WorkerId,
    pub since: Instant,
}

impl Lease {
    /// Whether the worker is slow enough that a second should start, if the job `needs` this long.
    fn is_overdue(&self, now: Instant, needs: Duration) -> bool {
        now - self.since > needs * 3 / 2 + Duration::from_secs(1)
    }

    /// Whether the worker is so slow that its slot no longer counts as capacity.
    fn is_stuck(&self, now: Instant, needs: Duration) -> bool {
        now - self.since > needs * 3 + LEASE
    }
}

pub struct Job {
    pub work: Work,
    /// Whether its time tells how quick its worker is. A batch with no actions takes next to none.
    is_telling: bool,
    pub leases: Vec<Lease>,
    /// When each certificate first held it. Passing the job on to another run does not make it newer.
    first_held: BTreeMap<u64, Instant>,
    last_held: Option<Instant>,
    /// When this builder first knew of anyone at work on it.
    watched_since: Option<Instant>,
    open_since: Option<Instant>,
}

impl Job {
    fn lease(&mut self, now: Instant, worker: WorkerId) {
        self.leases.push(Lease { worker, since: now });
        self.first_held.entry(worker.certificate).or_insert(now);
        self.last_held = Some(now);
        self.watched_since.get_or_insert(now);
    }

    /// Whether other certificates have kept the job from `worker`. The job and each lease on it
    /// must be older than `patience`, and no lease may belong to the worker's own certificate.
    fn is_kept_from(&self, now: Instant, worker: WorkerId, patience: Duration) -> bool {
        let mut holders = self.leases.iter().map(|lease| lease.worker.certificate);
        self.open_since.is_some_and(|at| now - at > patience)
            && holders.all(|it| it != worker.certificate && now - self.first_held[&it] > patience)
    }

    fn held_since(&self, worker: WorkerId) -> Option<Instant> {
        self.leases.iter().find(|lease| lease.worker == worker).map(|lease| lease.since)
    }
}

pub struct Jobs {
    open: BTreeMap<JobId, Job>,
    timings: Timings,
    /// The latest start of a lease that has ended in a proof, and was timed.
    newest_finished_lease: Option<Instant>,
    /// The pace as of the last [`Self::estimate`].
    pace: Pace,
    /// How long one certificate may keep a job from an idle one. This does not follow the measured
    /// pace, which a dishonest prover can slow down.
    patience: Duration,
    deadline: Duration,
}

impl Jobs {
    /// Timings count for as long as a receipt's `deadline`.
    pub fn new(deadline: Duration) -> Self {
        Self {
            open: BTreeMap::new(),
            timings: Timings::new(deadline),
            patience: deadline / 2,
            deadline,
            newest_finished_lease: None,
            pace: Pace::default(),
        }
    }

    pub fn add(&mut self, id: JobId, work: Work, is_telling: bool) {
        self.open.entry(id).or_insert(Job {
            work,
            is_telling,
            leases: Vec::new(),
            first_held: BTreeMap::new(),
            last_held: None,
            watched_since: None,
            open_since: None,
        });
    }

    pub fn retain(&mut self, keep: impl Fn(&JobId) -> bool) {
        self.open.retain(|id, _| keep(id));
    }

    pub fn get(&self, id: &JobId) -> Option<&Job> {
        self.open.get(id)
    }

    /// The jobs that start at batch `first` or later, the oldest first.
    pub fn from(&self, first: u64) -> impl Iterator<Item = &Job> {
        self.open.iter().filter(move |(id, _)| id.first >= first).map(|(_, job)| job)
    }

    pub fn pace(&self) -> Pace {
        self.pace
    }

    /// Updates the pace from the last `lookback` timings, with `assumed` for want of any.
    pub fn estimate(&mut self, now: Instant, assumed: Pace, lookback: usize) {
        self.pace = self.timings.pace(now, assumed, lookback);
    }

    /// See [`Timings::has_timed`].
    pub fn is_timed(&self, now: Instant) -> bool {
        self.timings.has_timed(now)
    }

    pub fn set_patience(&mut self, patience: Duration) {
        self.patience = patience.min(self.deadline / 2);
    }

    pub fn end_leases(&mut self, now: Instant, ended: impl Fn(WorkerId) -> bool) {
        for job in self.open.values_mut() {
            job.open_since.get_or_insert(now);
            // Any other prover that was working has had a free slot by now, so this is an outage.
            let needs = self.pace.time_for(job.work);
            if job.leases.is_empty() && job.last_held.is_some_and(|at| now - at > needs) {
                job.first_held.clear();
            }
            job.last_held = job.leases.first().map(|_| now).or(job.last_held);
            job.leases.retain(|lease| !ended(lease.worker));
        }
    }

    /// Makes the leases of `worker` those that it `claims`.
    pub fn take_report(&mut self, now: Instant, worker: WorkerId, claims: impl Fn(&JobId) -> bool) {
        for (id, job) in &mut self.open {
            match (claims(id), job.held_since(worker)) {
                (true, None) => job.lease(now, worker),
                (false, Some(_)) => job.leases.retain(|lease| lease.worker != worker),
                _ => {}
            }
        }
    }

    /// Gives `worker` up to `count` jobs from batch `first` on: the oldest that have no worker, or
    /// only slow ones.
    pub fn grant(
        &mut self,
        now: Instant,
        worker: WorkerId,
        first: u64,
        count: usize,
    ) -> Vec<JobId> {
        let Self { open, pace, newest_finished_lease, .. } = self;
        let in_line = open.iter_mut().filter(|(id, _)| id.first >= first).enumerate();
        let needy = in_line.filter(|(place, (_, job))| {
            let needs = pace.time_for(job.work);
            // When the whole pool is slow, doing jobs twice only makes it slower.
            let lags = |lease: &Lease| {
                let first = Lease { since: job.first_held[&lease.worker.certificate], ..*lease };
                first.is_overdue(now, needs)
                    && (*place == 0 || Some(first.since) < *newest_finished_lease)
            };
            let hopeful = job.leases.iter().filter(|lease| !lease.is_stuck(now, needs));
            job.leases.iter().all(lags)
                && job.held_since(worker).is_none()
                && BTreeSet::from_iter(hopeful.map(|it| it.worker.certificate)).len() < HOLDERS_MAX
        });
        let lease = |(_, (id, job)): (_, (&JobId, &mut Job))| {
            job.lease(now, worker);
            *id
        };
        let mut granted: Vec<_> = needy.take(count).map(lease).collect();
        if granted.len() < count {
            granted.extend(self.grant_if_kept(now, worker, first));
        }
        granted
    }

    /// Gives `worker` the oldest job from batch `first` on that others have long held or left.
    pub fn grant_if_kept(&mut self, now: Instant, worker: WorkerId, first: u64) -> Option<JobId> {
        let mut in_line = self.open.iter_mut().filter(|(id, _)| id.first >= first);
        let (id, job) = in_line.find(|(_, job)| job.is_kept_from(now, worker, self.patience))?;
        job.lease(now, worker);
        Some(*id)
    }

    /// Closes a job that `worker` says `took` this long. Returns those who started before it, or
    /// `None` if the job was not open.
    pub fn finish(
        &mut self,
        now: Instant,
        worker: WorkerId,
        id: &JobId,
        took: Duration,
        prover: Option<&Prover>,
    ) -> Option<Vec<WorkerId>> {
        let job = self.open.remove(id)?;
        let since = job.held_since(worker);
        let took = took.max(now - since.unwrap_or(now));
        let watched_since = job.watched_since.zip(prover).map(|(at, it)| at.max(it.known_since));
        let watched = now - watched_since.unwrap_or(now);
        // A job whose prover hung is not timed. It could close admission, and then no new job would
        // correct the pace.
        if job.is_telling && !prover.is_some_and(|prover| prover.hung_within(now, took)) {
            // Time that this builder did not see pass may be a hang too, or a lie.
            let is_seen = took <= watched + LEASE;
            let took =
                if is_seen { took } else { took.min(watched.max(self.pace.time_for(job.work))) };
            self.newest_finished_lease = self.newest_finished_lease.max(since);
            self.timings.record(now, job.work, took);
        }
        let beaten = job.leases.iter().filter(|lease| Some(lease.since) < since);
        Some(beaten.map(|lease| lease.worker).collect())
    }

    /// When the job should end, if it is open. That may be past.
    pub fn expected(&self, now: Instant, id: &JobId) -> Option<Instant> {
        let job = self.get(id)?;
        let needs = self.pace.time_for(job.work);
        let on_time = job.leases.iter().filter(|lease| !lease.is_overdue(now, needs));
        Some(on_time.map(|lease| lease.since).min().unwrap_or(now) + needs)
    }

    /// The slot time that the jobs from batch `first` on still need. A job's time so far counts only
    /// while it is on schedule, with a worker that is `believed`.
    pub fn backlog(
        &self,
        now: Instant,
        first: u64,
        believed: impl Fn(WorkerId) -> bool,
    ) -> Duration {
        let left = |job: &Job| {
            let needs = self.pace.time_for(job.work);
            let counts = |lease: &&Lease| !lease.is_overdue(now, needs) && believed(lease.worker);
            let done = job.leases.iter().filter(counts).map(|lease| now - lease.since).max();
            needs.saturating_sub(done.unwrap_or_default())
        };
        self.from(first).map(left).sum()
    }

    /// The leases that are not overdue.
    pub fn on_schedule(&self, now: Instant, first: u64) -> impl Iterator<Item = &Lease> {
        self.from(first).flat_map(move |job| {
            let needs = self.pace.time_for(job.work);
            job.leases.iter().filter(move |lease| !lease.is_overdue(now, needs))
        })
    }

    /// The worker of each lease that is stuck.
    pub fn stuck(&self, now: Instant, first: u64) -> impl Iterator<Item = WorkerId> {
        self.from(first).flat_map(move |job| {
            let needs = self.pace.time_for(job.work);
            job.leases.iter().filter(move |it| it.is_stuck(now, needs)).map(|lease| lease.worker)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(600);

    #[test]
    fn however_slow_the_pace_an_idle_certificate_gets_the_oldest_job_within_half_a_deadline() {
        let (mut jobs, start) = (Jobs::new(DEADLINE), Instant::now());
        let id = JobId::of_batch(0, [0; 32]);
        jobs.add(id, Work::FULL, true);
        jobs.estimate(start, Pace::of(Work::FULL, 1000 * DEADLINE), 0);
        let granted_at = (0..600).find(|&second| {
            let (now, thief) =
                (start + Duration::from_secs(second), WorkerId { certificate: 1, run: second });
            jobs.end_leases(now, |_| true);
            jobs.take_report(now, thief, |_| true);
            assert_eq!(jobs.grant(now, WorkerId { run: u64::MAX, ..thief }, 0, 1), []);
            jobs.grant(now, 2.into(), 0, 1) == [id]
        });
        assert_eq!(granted_at, Some(301));
    }

    #[test]
    fn a_job_that_is_passed_from_run_to_run_of_one_certificate_still_falls_overdue() {
        for honest in [WorkerId { certificate: 1, run: u64::MAX }, 2.into()] {
            let (mut jobs, start) = (Jobs::new(DEADLINE), Instant::now());
            let id = JobId::of_batch(0, [0; 32]);
            jobs.add(id, Work::FULL, true);
            jobs.estimate(start, Pace::of(Work::FULL, Duration::from_secs(30)), 0);
            let granted_at = (0..600).find(|&second| {
                let now = start + Duration::from_secs(second);
                jobs.end_leases(now, |_| true);
                for run in 10 * second..10 * (second + 1) {
                    jobs.take_report(now, WorkerId { certificate: 1, run }, |_| true);
                }
                jobs.grant(now, honest, 0, 1) == [id]
            });
            assert_eq!(granted_at, Some(46));
        }
    }

    #[test]
    fn after_an_outage_the_oldest_job_goes_to_one_prover() {
        let (mut jobs, start) = (Jobs::new(DEADLINE), Instant::now());
        let (id, later) = (JobId::of_batch(0, [0; 32]), start + Duration::from_secs(120));
        jobs.add(id, Work::FULL, true);
        jobs.estimate(start, Pace::of(Work::FULL, Duration::from_secs(30)), 0);
        assert_eq!(jobs.grant(start, 1.into(), 0, 1), [id]);
        [start, later].into_iter().for_each(|now| jobs.end_leases(now, |_| true));
        assert_eq!([1, 2].map(|prover| jobs.grant(later, prover.into(), 0, 1).len()), [1, 0]);
    }
}

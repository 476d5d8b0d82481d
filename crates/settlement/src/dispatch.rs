//! Who proves what: leases, second workers for slow jobs, and the pool's capacity.
//!
//! Every replica runs this on the provers' own reports, so a new leader starts with the full picture.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use veil_api::proving::{JobId, LEASE};

use crate::speed::{Pace, Timings, Work};

/// Workers on one job at once. A job that beats this many is not short of workers.
const HOLDERS_MAX: usize = 3;
/// How long a worker gets no jobs after a wrong proof.
const BAR: Duration = Duration::from_secs(120);

pub type WorkerId = u64;

pub struct Report {
    pub worker: WorkerId,
    pub slots: usize,
    pub proof_cost: Duration,
    pub working: Vec<JobId>,
    pub finished: Vec<JobId>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Instructions {
    pub start: Vec<JobId>,
    pub abandon: Vec<JobId>,
    pub deliver: Vec<JobId>,
}

/// The state of the pool, for admission and for operators.
#[derive(Debug, Clone, Copy, Default)]
pub struct Pool {
    /// The slots of the workers that answer.
    pub slots: usize,
    /// Those that admission can count on: not stuck, and mostly seen to deliver.
    pub trusted_slots: usize,
    /// Batches being proven now.
    pub proving: usize,
    pub pace: Pace,
    /// The slot time that the sealed batches still need.
    pub backlog: Duration,
}

struct Job {
    id: JobId,
    work: Work,
    holders: Vec<(WorkerId, Instant)>,
}

struct Worker {
    slots: usize,
    proof_cost: Duration,
    seen: Instant,
    /// It has returned a proof, and no later worker has beaten it to one since.
    delivers: bool,
    /// It has had a job, or can take none.
    tried: bool,
}

pub struct Dispatcher {
    /// The sealed batches that have no proof.
    jobs: BTreeMap<u64, Job>,
    /// Every batch below this has been added, or is final.
    sealed: u64,
    workers: HashMap<WorkerId, Worker>,
    barred_until: HashMap<WorkerId, Instant>,
    timings: Timings,
    /// The latest start of a lease that has ended in a proof.
    newest_finished_lease: Option<Instant>,
}

impl Dispatcher {
    /// Timings count for `memory`.
    pub fn new(memory: Duration) -> Self {
        Self {
            jobs: BTreeMap::new(),
            sealed: 0,
            workers: HashMap::new(),
            barred_until: HashMap::new(),
            timings: Timings::new(memory),
            newest_finished_lease: None,
        }
    }

    pub fn add(&mut self, id: JobId, work: Work) {
        self.sealed = self.sealed.max(id.batch + 1);
        self.jobs.insert(id.batch, Job { id, work, holders: Vec::new() });
    }

    /// Forgets the first `batches`, which are final.
    pub fn finalized(&mut self, batches: u64) {
        self.sealed = self.sealed.max(batches);
        self.jobs = self.jobs.split_off(&batches);
    }

    pub fn wants(&self, id: &JobId) -> bool {
        self.jobs.get(&id.batch).is_some_and(|job| job.id == *id)
    }

    /// Takes a worker's report. `grant_from` is set on the leader, to the first batch that is not on
    /// the ledger: earlier ones need a proof only if a reorg undoes them.
    pub fn check_in(
        &mut self,
        now: Instant,
        report: &Report,
        grant_from: Option<u64>,
    ) -> Instructions {
        self.expire(now);
        let Report { worker, slots, proof_cost, .. } = *report;
        if self.barred_until.contains_key(&worker) {
            return Instructions { abandon: report.working.clone(), ..Instructions::default() };
        }
        let known = self.workers.get(&worker);
        let delivers = known.is_some_and(|known| known.delivers);
        let tried = known.is_some_and(|known| known.tried)
            || delivers
            || !report.working.is_empty()
            || slots == 0;
        self.workers.insert(worker, Worker { slots, proof_cost, seen: now, delivers, tried });
        for job in self.jobs.values_mut() {
            let claimed = report.working.contains(&job.id) || report.finished.contains(&job.id);
            match (claimed, job.held_since(worker)) {
                (true, None) => job.holders.push((worker, now)),
                (false, Some(_)) => job.holders.retain(|(holder, _)| *holder != worker),
                _ => {}
            }
        }
        let deliver = report.finished.iter().copied().filter(|id| self.wants(id)).collect();
        let Some(first) = grant_from else {
            return Instructions { deliver, ..Instructions::default() };
        };
        let done = |id: &JobId| id.batch < self.sealed && !self.wants(id);
        let abandon = report.working.iter().copied().filter(done).collect();
        let start = self.grant(now, worker, first, slots.saturating_sub(report.working.len()));
        Instructions { start, abandon, deliver }
    }

    /// Records a proof that was verified. The worker says that it `took` this long.
    pub fn proven(&mut self, now: Instant, worker: WorkerId, batch: u64, took: Duration) {
        if let Some(job) = self.jobs.remove(&batch) {
            let observed = job.held_since(worker).map_or(Duration::ZERO, |since| now - since);
            self.newest_finished_lease = self.newest_finished_lease.max(job.held_since(worker));
            self.timings.record(now, job.work, took.max(observed));
            for (holder, since) in &job.holders {
                let beaten = Some(*since) < job.held_since(worker);
                self.workers.entry(*holder).and_modify(|holder| holder.delivers &= !beaten);
            }
            self.workers.entry(worker).and_modify(|worker| worker.delivers = true);
        }
    }

    /// Takes all jobs from a worker whose proof was wrong.
    pub fn bar(&mut self, now: Instant, worker: WorkerId) {
        self.barred_until.insert(worker, now + BAR);
        self.workers.remove(&worker);
        self.expire(now);
    }

    pub fn is_barred(&self, worker: WorkerId) -> bool {
        self.barred_until.contains_key(&worker)
    }

    /// Who is proving `batch`, since when, and how much work it is.
    pub fn holders(&self, batch: u64) -> impl Iterator<Item = (WorkerId, Instant, Work)> {
        let job = self.jobs.get(&batch).into_iter();
        job.flat_map(|job| job.holders.iter().map(|&(worker, since)| (worker, since, job.work)))
    }

    /// The pool, counting the batches from `first` on.
    pub fn pool(&mut self, now: Instant, first: u64) -> Pool {
        self.expire(now);
        let pace = self.pace(now);
        let jobs = || self.jobs.range(first..).map(|(_, job)| job);
        Pool {
            slots: self.slots(),
            trusted_slots: self.trusted_slots(now, pace, jobs()),
            proving: jobs().filter(|job| !job.holders.is_empty()).count(),
            pace,
            backlog: self.backlog(now, pace, jobs()),
        }
    }

    /// A job's time so far counts only while it is on schedule, with a worker that is believed.
    fn backlog<'a>(
        &self,
        now: Instant,
        pace: Pace,
        jobs: impl Iterator<Item = &'a Job>,
    ) -> Duration {
        let any_delivers = self.any_delivers();
        let left = |job: &Job| {
            let needs = pace.time_for(job.work);
            let believed = job.holders.iter().filter(|(holder, since)| {
                !is_overdue(now - *since, needs) && (self.workers[holder].delivers || !any_delivers)
            });
            needs.saturating_sub(believed.map(|(_, since)| now - *since).max().unwrap_or_default())
        };
        jobs.map(left).sum()
    }

    fn trusted_slots<'a>(
        &self,
        now: Instant,
        pace: Pace,
        jobs: impl Iterator<Item = &'a Job>,
    ) -> usize {
        let mut working: HashMap<_, _> =
            self.workers.iter().map(|(id, worker)| (*id, worker.slots)).collect();
        for job in jobs {
            let needs = pace.time_for(job.work);
            for (holder, _) in job.holders.iter().filter(|(_, since)| is_stuck(now - *since, needs))
            {
                working.entry(*holder).and_modify(|slots| *slots = slots.saturating_sub(1));
            }
        }
        let slots_where = |delivers| -> usize {
            let chosen = working.iter().filter(|(id, _)| self.workers[id].delivers == delivers);
            chosen.map(|(_, slots)| slots).sum()
        };
        // Slots are only a claim until a proof comes. Counting no more than this keeps the loss within
        // the deadline's slack if every such claim is false. A new pool has nothing else to go by.
        let (shown, claimed) = (slots_where(true), slots_where(false));
        if self.any_delivers() { shown + claimed.min(shown / 2) } else { claimed }
    }

    fn any_delivers(&self) -> bool {
        self.workers.values().any(|worker| worker.delivers)
    }

    /// The oldest first, since settlement is in order. One job is left for each worker that has had
    /// none, or under light load most of the pool would never earn the trust that a burst needs.
    fn grant(&mut self, now: Instant, worker: WorkerId, first: u64, free: usize) -> Vec<JobId> {
        let (pace, overtaken_before) = (self.pace(now), self.newest_finished_lease);
        let untried = self.workers.values().filter(|other| !other.tried).count();
        let left = if self.workers[&worker].tried { untried } else { 0 };
        let jobs = self.jobs.range_mut(first..).map(|(_, job)| job).enumerate();
        let open = jobs.filter_map(|(place, job)| {
            // When the whole pool is slow, proving jobs twice only makes it slower.
            let lags = |since: Instant| {
                is_overdue(now - since, pace.time_for(job.work))
                    && (place == 0 || Some(since) < overtaken_before)
            };
            let open = job.holders.len() < HOLDERS_MAX
                && job.held_since(worker).is_none()
                && job.holders.iter().all(|(_, since)| lags(*since));
            open.then_some(job)
        });
        let mut granted: Vec<_> = open.take(free + left).collect();
        granted.truncate(granted.len().saturating_sub(left));
        granted.iter_mut().for_each(|job| job.holders.push((worker, now)));
        self.workers.entry(worker).and_modify(|worker| worker.tried |= !granted.is_empty());
        granted.iter().map(|job| job.id).collect()
    }

    fn pace(&self, now: Instant) -> Pace {
        let proof_cost = self.workers.values().map(|worker| worker.proof_cost).max();
        self.timings.pace(now, proof_cost.unwrap_or_default(), self.slots())
    }

    fn slots(&self) -> usize {
        self.workers.values().map(|worker| worker.slots).sum()
    }

    fn expire(&mut self, now: Instant) {
        self.barred_until.retain(|_, until| now < *until);
        self.workers.retain(|_, worker| now - worker.seen <= LEASE);
        for job in self.jobs.values_mut() {
            job.holders.retain(|(holder, _)| self.workers.contains_key(holder));
        }
    }
}

impl Job {
    fn held_since(&self, worker: WorkerId) -> Option<Instant> {
        self.holders.iter().find(|(holder, _)| *holder == worker).map(|(_, since)| *since)
    }
}

/// Slow enough to be worth a second worker.
fn is_overdue(ran: Duration, needs: Duration) -> bool {
    ran > needs * 3 / 2 + Duration::from_secs(1)
}

/// So slow that its slot no longer counts as capacity.
fn is_stuck(ran: Duration, needs: Duration) -> bool {
    ran > needs * 3 + LEASE
}

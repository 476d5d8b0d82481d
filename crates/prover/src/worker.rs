//! The jobs that this worker has, and the proofs that it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use veil_api::proving::{JobId, Task, proto};
use veil_monitor::{Counter, Histogram, Monitor};

use crate::cores::Cores;
use crate::engine::Failure;
use crate::meter::process_cpu_time;
use crate::slots::{Link, cores_of_machine};

const PROOF_SECONDS: [f64; 9] = [1.0, 5.0, 15.0, 25.0, 35.0, 45.0, 60.0, 120.0, 300.0];
const GROUP_SECONDS: [f64; 7] = [0.5, 1.0, 2.0, 4.0, 8.0, 16.0, 60.0];
/// Each builder has this long to verify a proof, before the next in turn is given it too.
const VOUCHER_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Jobs {
    working: BTreeMap<JobId, CancellationToken>,
    /// Those of them whose download has not begun.
    queued: BTreeSet<JobId>,
    downloading: bool,
    finished: BTreeMap<JobId, Finished>,
    link: Link,
    cores: Option<Cores>,
}

impl Jobs {
    /// Call it before a job starts or stops computing.
    fn meter_cores(&mut self) {
        let computing = self.working.len() - self.queued.len() - usize::from(self.downloading);
        if let Some(cores) = &mut self.cores {
            cores.note(computing, Instant::now(), process_cpu_time());
        }
    }

    /// How many of `slots` its link and its cores can keep going, so that admission counts on no more.
    fn usable(&self, slots: usize) -> usize {
        self.link.feeds(slots).min(self.cores.as_ref().map_or(slots, Cores::jobs))
    }
}

#[derive(Clone)]
struct Finished {
    proof: Bytes,
    took: Duration,
    at: Instant,
    /// From the first builder that checked the proof. It is empty if that one rejected it.
    voucher: Option<Bytes>,
}

pub(crate) struct Worker {
    pub id: u64,
    pub proof_cost: Duration,
    /// Notified when the report has news, so that the next check-in need not wait.
    pub changed: Notify,
    /// Proofs that could not be made, or that a builder rejected.
    pub failures: Counter,
    name: String,
    slots: usize,
    jobs: Mutex<Jobs>,
    accepted: Notify,
    proof_seconds: Histogram,
    group_seconds: Histogram,
}

/// A job from the start of its download. Dropping it frees the slot, also if proving panics.
pub(crate) struct Slot {
    worker: Arc<Worker>,
    pub job: JobId,
    pub abandoned: CancellationToken,
    since: Instant,
    download: Option<Duration>,
}

impl Worker {
    pub fn new(name: String, slots: usize, proof_cost: Duration, uses_cores: bool) -> Self {
        let cores =
            uses_cores.then(|| Cores::new(cores_of_machine(), Instant::now(), process_cpu_time()));
        Self {
            id: rand::random(),
            proof_cost,
            changed: Notify::new(),
            failures: Counter::default(),
            name,
            slots,
            jobs: Mutex::new(Jobs { cores, ..Jobs::default() }),
            accepted: Notify::new(),
            proof_seconds: Histogram::new(PROOF_SECONDS),
            group_seconds: Histogram::new(GROUP_SECONDS),
        }
    }

    pub fn report_to(self: &Arc<Self>, monitor: &Monitor) {
        monitor.register("prover_proof_seconds", "From job to proof", &self.proof_seconds);
        monitor.register(
            "prover_group_seconds",
            "From job to a group's proof",
            &self.group_seconds,
        );
        monitor.register("prover_failures", "Proofs not made, or rejected", &self.failures);
        let worker = self.clone();
        monitor.sample(move |samples| {
            let busy = worker.jobs.lock().working.len();
            samples.gauge("prover_slots", "Jobs that it can work on at once", worker.slots as u64);
            samples.gauge("prover_busy_slots", "Jobs that it is working on", busy as u64);
        });
    }

    pub fn report(&self) -> proto::Report {
        let mut jobs = self.jobs.lock();
        jobs.meter_cores();
        let cost = jobs.cores.as_ref().map_or(self.proof_cost, |it| it.cost_of(self.proof_cost));
        proto::Report {
            worker: self.id,
            name: self.name.clone(),
            slots: jobs.usable(self.slots) as u32,
            room: self.room_beside(&jobs) as u32,
            proof_cost_ms: millis(cost),
            is_short_of_cores: cost > self.proof_cost,
            working: JobId::to_wire(jobs.working.keys().copied()),
            finished: JobId::to_wire(jobs.finished.keys().copied()),
            stamp: None,
        }
    }

    pub fn needs_probe(&self) -> bool {
        let jobs = self.jobs.lock();
        jobs.cores.is_some() && jobs.working.is_empty()
    }

    /// See [`Cores::note_probe`].
    pub fn note_probe(&self, share: f64) -> bool {
        self.jobs.lock().cores.as_mut().is_some_and(|cores| cores.note_probe(share))
    }

    /// The jobs that it can start now.
    pub fn room(&self) -> usize {
        self.room_beside(&self.jobs.lock())
    }

    /// A job that waits for this worker's link could have gone to another worker, so it takes only one
    /// for each download.
    fn room_beside(&self, jobs: &Jobs) -> usize {
        usize::from(!jobs.downloading && jobs.queued.is_empty() && jobs.working.len() < self.slots)
    }

    /// Ignores a job that is here already or finds no free slot, as when two leaders overlap.
    pub fn accept(&self, job: JobId) {
        let mut jobs = self.jobs.lock();
        let known = jobs.working.contains_key(&job) || jobs.finished.contains_key(&job);
        if !known && jobs.working.len() < self.slots {
            jobs.working.insert(job, CancellationToken::new());
            jobs.queued.insert(job);
            self.accepted.notify_one();
        }
    }

    /// Waits for the most urgent job whose download has not begun.
    pub async fn next_download(self: &Arc<Self>) -> Slot {
        loop {
            if let Some(slot) = self.start_download() {
                return slot;
            }
            self.accepted.notified().await;
        }
    }

    fn start_download(self: &Arc<Self>) -> Option<Slot> {
        let mut jobs = self.jobs.lock();
        let job = jobs.queued.pop_first()?;
        jobs.downloading = true;
        let (worker, abandoned) = (self.clone(), jobs.working[&job].clone());
        Some(Slot { worker, job, abandoned, since: Instant::now(), download: None })
    }

    pub fn abandon(&self, job: &JobId) {
        self.jobs.lock().working.get(job).inspect(|abandoned| abandoned.cancel());
    }

    pub fn abandon_all(&self) {
        self.jobs.lock().working.values().for_each(CancellationToken::cancel);
    }

    pub fn delivery(&self, job: JobId) -> Option<proto::Delivery> {
        let Finished { proof, took, voucher, .. } = self.jobs.lock().finished.get(&job)?.clone();
        Some(proto::Delivery {
            worker: self.id,
            job: Some(job.into()),
            proof,
            took_ms: millis(took),
            voucher: voucher.unwrap_or_default(),
        })
    }

    /// Whether the proof is of a batch, and is still left to the builders `ahead` in turn to verify.
    pub fn awaits_voucher(&self, job: JobId, ahead: u32) -> bool {
        let awaits =
            |it: &Finished| it.voucher.is_none() && it.at.elapsed() < VOUCHER_PATIENCE * ahead;
        job.task == Task::Prove && self.jobs.lock().finished.get(&job).is_some_and(awaits)
    }

    pub fn keep_voucher(&self, job: JobId, voucher: Bytes) {
        if let Some(finished) = self.jobs.lock().finished.get_mut(&job) {
            finished.voucher.get_or_insert(voucher);
        }
    }

    /// Drops the proofs that `unwanted` picks.
    pub fn discard(&self, unwanted: impl Fn(&JobId) -> bool) {
        self.jobs.lock().finished.retain(|job, _| !unwanted(job));
    }
}

impl Slot {
    /// Frees the link for the next job.
    pub fn downloaded(mut self, took: Duration) -> Self {
        self.download = Some(took);
        {
            let mut jobs = self.worker.jobs.lock();
            jobs.meter_cores();
            jobs.downloading = false;
        }
        self.worker.changed.notify_waiters();
        self
    }

    pub fn finish(self, outcome: Result<Vec<u8>, Failure>) {
        let (worker, job, took) = (self.worker.clone(), self.job, self.since.elapsed());
        match outcome {
            Ok(proof) => {
                let mut jobs = worker.jobs.lock();
                jobs.finished.insert(
                    job,
                    Finished { proof: proof.into(), took, at: Instant::now(), voucher: None },
                );
                if job.task == Task::Prove {
                    jobs.link.record(self.download.unwrap_or_default(), took);
                    worker.proof_seconds.observe(took.as_secs_f64());
                } else {
                    worker.group_seconds.observe(took.as_secs_f64());
                }
            }
            Err(_) if self.abandoned.is_cancelled() => {
                tracing::info!(batch = job.first, "abandoned")
            }
            Err(error) => {
                worker.failures.inc();
                return tracing::error!(batch = job.first, %error, "could not prove");
            }
        }
        drop(self);
        worker.changed.notify_waiters();
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut jobs = self.worker.jobs.lock();
        jobs.meter_cores();
        jobs.working.remove(&self.job);
        jobs.downloading &= self.download.is_some();
    }
}

fn millis(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

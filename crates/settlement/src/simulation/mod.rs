//! Admission, dispatch and settlement against a model pool and ledger, one second at a time.

mod burst;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::prelude::*;
use veil_api::proving::JobId;
use veil_protocol::BATCH_ACTIONS_MAX;

use crate::admission::Gate;
use crate::building::Unbuilt;
use crate::dispatch::Report;
use crate::settler::postage;
use crate::speed::Work;
use crate::tracker::{LedgerView, Tracker, Unsettled};

const BLOCK_S: u64 = 12;
const DEADLINE_S: u64 = 600;
const OUTAGE_S: u64 = 180;
const TRAFFIC_S: u64 = 1500;
const SMALL: Machines = Machines { workers: 4, slots: 2, builds: 12_000, unbuilt_max: 128_000 };
/// Eight slots prove 533 trades a second.
const CAPACITY: usize = 533;

#[derive(Debug, Clone, Copy)]
struct Machines {
    workers: u64,
    /// Of each worker.
    slots: usize,
    /// The actions that the tree builder takes a second.
    builds: usize,
    unbuilt_max: usize,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    None,
    HalfThePoolLost,
    PoolStops,
    LedgerStalls,
    /// One worker goes on checking in, but finishes nothing.
    WorkerFreezes,
    WorkerLies,
    /// A new worker claims four times the pool's slots, takes jobs and finishes none.
    WorkerBoasts,
    /// Every proof takes twice as long, as when something else needs the provers' cores.
    PoolSlows,
    BuilderSlows,
}

struct World {
    machines: Machines,
    rng: StdRng,
    start: Instant,
    second: u64,
    fault: Fault,
    outage: Range<u64>,
    tracker: Tracker<()>,
    gate: Gate,
    /// Each worker's jobs, with the second at which they finish.
    workers: Vec<BTreeMap<JobId, u64>>,
    /// Each sealed batch's size, and the second of its first receipt.
    batches: Vec<(usize, u64)>,
    open: (usize, u64),
    /// The height of each sealed batch that is not built, and the actions in them all.
    unbuilt: (VecDeque<u32>, usize),
    most_unbuilt: usize,
    /// What the builder can still do in this second.
    build_credit: usize,
    /// The count of batches included, at each block.
    chain: Vec<u64>,
    longest_wait_s: u64,
    refused_at: Vec<u64>,
    jobs_started: usize,
}

impl World {
    fn new(seed: u64, fault: Fault) -> Self {
        Self::with(SMALL, seed, fault)
    }

    fn with(machines: Machines, seed: u64, fault: Fault) -> Self {
        let (mut rng, start) = (StdRng::seed_from_u64(seed), Instant::now());
        let begins = rng.random_range(60..600);
        Self {
            machines,
            rng,
            start,
            second: 0,
            fault,
            outage: begins..begins + OUTAGE_S,
            tracker: Tracker::new(
                start,
                Duration::from_secs(BLOCK_S),
                7200,
                postage(BATCH_ACTIONS_MAX),
            ),
            gate: Gate::new(machines.unbuilt_max),
            workers: vec![BTreeMap::new(); machines.workers as usize + 1],
            batches: Vec::new(),
            open: (0, 0),
            unbuilt: Default::default(),
            most_unbuilt: 0,
            build_credit: 0,
            chain: vec![0; 4],
            longest_wait_s: 0,
            refused_at: Vec::new(),
            jobs_started: 0,
        }
    }

    fn run(self, rate: usize) -> Self {
        self.run_with(|second| if second < TRAFFIC_S { rate } else { 0 }, TRAFFIC_S)
    }

    /// Offers `rate(second)` trades in each second, and goes on for a deadline after `seconds`.
    fn run_with(mut self, rate: impl Fn(u64) -> usize, seconds: u64) -> Self {
        let reorg_at = self.outage.start + self.rng.random_range(0..500);
        while self.second < seconds + DEADLINE_S {
            let stalled = self.fault == Fault::LedgerStalls && self.outage.contains(&self.second);
            if self.second.is_multiple_of(BLOCK_S) && !stalled {
                let reorg = self.fault != Fault::None
                    && (reorg_at..reorg_at + BLOCK_S).contains(&self.second);
                self.make_block(reorg);
            }
            (0..=self.machines.workers).rev().for_each(|worker| self.run_worker(worker));
            self.offer(rate(self.second));
            self.build();
            self.second += 1;
        }
        assert_eq!(self.tracker.finalized(), self.batches.len() as u64, "every batch settles");
        self
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_secs(self.second)
    }

    fn make_block(&mut self, reorg: bool) {
        let head = self.chain.len() - 1;
        let mut included = self.chain[head];
        if reorg {
            included = self.chain[head - 3];
            self.chain[head - 2..].fill(included);
        } else {
            for batch in self.tracker.postable() {
                assert_eq!(batch.id.batch, included, "batches are posted in order");
                included += 1;
            }
        }
        self.chain.push(included);
        let finalized = self.chain[head - 2];
        for (_, opened) in &self.batches[self.tracker.finalized() as usize..finalized as usize] {
            self.longest_wait_s = self.longest_wait_s.max(self.second - opened);
        }
        let view = LedgerView {
            final_height: head as u64 - 2,
            included,
            finalized,
            block_bytes: 128 << 20,
            funds: u128::MAX,
            stalled: false,
            winding_down: false,
        };
        self.tracker.observe(self.now(), view);
    }

    fn run_worker(&mut self, worker: u64) {
        let (now, second, struck) = (self.now(), self.second, self.second >= self.outage.start);
        let Machines { workers, slots, .. } = self.machines;
        let boasts = worker == workers;
        if boasts && !(self.fault == Fault::WorkerBoasts && struck) {
            return;
        }
        let jobs = &mut self.workers[worker as usize];
        if self.fault == Fault::HalfThePoolLost && struck && worker < workers / 2
            || self.fault == Fault::PoolStops && self.outage.contains(&second)
        {
            return jobs.clear();
        }
        let faulty = |fault| self.fault == fault && struck && worker == 0;
        let frozen = faulty(Fault::WorkerFreezes) || boasts;
        for (job, _) in jobs.extract_if(.., |_, done| *done <= second && !frozen) {
            if faulty(Fault::WorkerLies) {
                self.tracker.bar(now, worker);
            } else {
                self.tracker.proven(now, worker, &job, Duration::ZERO);
            }
        }
        let working = jobs.keys().copied().collect();
        let report = Report {
            worker,
            slots: if boasts { 4 * workers as usize * slots } else { slots },
            proof_cost: Duration::from_secs(30),
            working,
            finished: vec![],
        };
        let instructions = self.tracker.check_in(now, &report, true);
        jobs.retain(|job, _| frozen || !instructions.abandon.contains(job));
        for job in instructions.start {
            let needs = 1 + self.batches[job.batch as usize].0 as u64
                * self.rng.random_range(27..33)
                / 2000;
            let slowness = if self.fault == Fault::PoolSlows && struck { 2 } else { 1 };
            jobs.insert(job, second + needs * slowness);
            self.jobs_started += 1;
        }
    }

    fn offer(&mut self, mut trades: usize) {
        let outlook = self.tracker.outlook(self.now());
        let stalled = self.fault == Fault::LedgerStalls
            && self.outage.contains(&self.second.saturating_sub(2 * BLOCK_S));
        while trades > 0 {
            if stalled || self.gate.room(&outlook, self.unbuilt.1 + self.open.0).is_err() {
                self.refused_at.push(self.second);
                break;
            }
            let taken = trades.min(BATCH_ACTIONS_MAX - self.open.0).min(500);
            self.open =
                (self.open.0 + taken, if self.open.0 == 0 { self.second } else { self.open.1 });
            trades -= taken;
            if self.open.0 == BATCH_ACTIONS_MAX {
                self.seal();
            }
        }
        let wait = outlook.seal_wait(self.open.0, true);
        if self.open.0 > 0 && self.second - self.open.1 >= wait.as_secs() {
            self.seal();
        }
    }

    fn seal(&mut self) {
        let (actions, _) = self.open;
        let (work, postage) = (Work::of(actions, 0), postage(actions));
        self.tracker.queue(self.batches.len() as u64, Unbuilt { work, postage, since: self.now() });
        self.unbuilt.0.push_back(self.chain.len() as u32 - 4);
        self.unbuilt.1 += actions;
        self.most_unbuilt = self.most_unbuilt.max(self.unbuilt.1);
        self.batches.push(std::mem::take(&mut self.open));
    }

    fn build(&mut self) {
        let slow = self.fault == Fault::BuilderSlows && self.second >= self.outage.start;
        self.build_credit += self.machines.builds / if slow { 2 } else { 1 };
        while let Some(&height) = self.unbuilt.0.front() {
            let number = self.batches.len() - self.unbuilt.0.len();
            let (actions, _) = self.batches[number];
            let Some(left) = self.build_credit.checked_sub(actions) else { return };
            self.build_credit = left;
            self.unbuilt.0.pop_front();
            self.unbuilt.1 -= actions;
            let batch = Unsettled {
                id: JobId { batch: number as u64, digest: [0; 32] },
                height,
                actions: actions as u32,
                postage: postage(actions),
                sealed_at: self.now(),
                proven_at: None,
                contents: (),
            };
            self.tracker.seal(batch, Work::of(actions, 0));
        }
        self.build_credit = 0;
    }
}

fn holds_the_deadline(fault: Fault) {
    for seed in 0..400 {
        let rate = [1, CAPACITY / 3, CAPACITY * 9 / 10, CAPACITY * 10][seed as usize % 4];
        let world = World::new(seed, fault).run(rate);
        let wait = world.longest_wait_s;
        assert!(wait <= DEADLINE_S - BLOCK_S, "seed {seed}: a receipt waited {wait} s");
        let reopened = world.refused_at.last().is_none_or(|last| *last < world.outage.end + 120);
        assert!(reopened || rate > CAPACITY / 3, "seed {seed}: admission stayed shut");
    }
}

#[test]
fn load_within_capacity_is_never_refused() {
    for seed in 0..100 {
        let world = World::new(seed, Fault::None).run([1, CAPACITY * 9 / 10][seed as usize % 2]);
        assert_eq!(world.refused_at, [] as [u64; 0], "seed {seed}");
        assert!(world.longest_wait_s <= 120, "seed {seed}");
    }
}

#[test]
fn overload_is_refused_and_what_is_admitted_is_final_in_half_the_deadline() {
    for seed in 0..100 {
        let world = World::new(seed, Fault::None).run(CAPACITY * 10);
        let admitted: usize = world.batches.iter().map(|(actions, _)| actions).sum();
        assert!(
            admitted > CAPACITY * TRAFFIC_S as usize * 9 / 10,
            "seed {seed}: the pool sat idle"
        );
        assert!(world.longest_wait_s <= DEADLINE_S / 2, "seed {seed}: {} s", world.longest_wait_s);
    }
}

#[test]
fn no_receipt_is_late_when_half_the_pool_is_lost() {
    holds_the_deadline(Fault::HalfThePoolLost);
}

#[test]
fn no_receipt_is_late_when_the_pool_stops_for_three_minutes() {
    holds_the_deadline(Fault::PoolStops);
}

#[test]
fn no_receipt_is_late_when_the_ledger_stalls_for_three_minutes() {
    holds_the_deadline(Fault::LedgerStalls);
}

#[test]
fn no_receipt_is_late_when_a_worker_freezes_but_keeps_its_lease() {
    holds_the_deadline(Fault::WorkerFreezes);
}

#[test]
fn no_receipt_is_late_when_a_worker_claims_slots_that_it_does_not_have() {
    holds_the_deadline(Fault::WorkerBoasts);
}

#[test]
fn no_receipt_is_late_when_a_worker_returns_wrong_proofs() {
    holds_the_deadline(Fault::WorkerLies);
}

#[test]
fn a_pool_that_is_slow_as_a_whole_is_not_given_its_jobs_twice() {
    for seed in 0..100 {
        let world = World::new(seed, Fault::PoolSlows).run(CAPACITY * 10);
        let (twice, wait) = (world.jobs_started - world.batches.len(), world.longest_wait_s);
        assert!(twice * 10 <= world.batches.len(), "seed {seed}: {twice} second workers");
        assert!(wait <= DEADLINE_S - BLOCK_S, "seed {seed}: a receipt waited {wait} s");
    }
}

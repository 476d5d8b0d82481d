//! Admission, dispatch and settlement against a model pool and ledger, one second at a time.

mod burst;
mod deadline;
mod groups;
mod short_blocks;
mod slowing;
mod thief;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::prelude::*;
use veil_api::proving::{JobId, Task};
use veil_protocol::{BATCH_ACTIONS_MAX, RulesVersion};

use crate::admission::Gate;
use crate::batches::Built;
use crate::dispatch::Report;
use crate::outbox::Post;
use crate::posting_cost::PostingCost;
use crate::provers::Claims;
use crate::speed::{FULL_BATCH_ROWS, Work};
use crate::tracker::{LedgerView, Tracker};

const BLOCK_S: u64 = 12;
const DEADLINE_S: u64 = 600;
const OUTAGE_S: u64 = 180;
const BLOCK_BYTES: u64 = 128 << 20;
const SHAPED_PROBE_S: u64 = 20;
const TRAFFIC_S: u64 = 1500;
const SMALL: Machines = Machines { workers: 4, slots: 2, builds: 12_000 };
/// Eight slots prove 533 trades a second.
const CAPACITY: usize = 533;

#[derive(Debug, Clone, Copy)]
struct Machines {
    workers: u64,
    /// Of each worker.
    slots: usize,
    /// The actions that the tree builder takes a second.
    builds: usize,
}

/// How long blocks and jobs take, in seconds.
#[derive(Clone, Copy)]
struct Times {
    block: u64,
    /// Whether to model two things that matter only when jobs take many blocks: a job runs to its end
    /// although it is abandoned, and a batch is sealed at the nearest block.
    is_coarse: bool,
    /// What the provers say that a full batch takes.
    claimed: u64,
    /// For a batch of so many actions.
    proving: fn(u64, &mut StdRng) -> u64,
    /// For a group of so many batches.
    aggregating: fn(u64) -> u64,
}

const USUAL_TIMES: Times = Times {
    block: BLOCK_S,
    is_coarse: false,
    claimed: 30,
    proving: |actions, rng| 1 + actions * rng.random_range(27..33) / 2000,
    aggregating: |batches| batches.div_ceil(3),
};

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
    /// Half the workers prove batches as before, but finish no group.
    AggregatorsStall,
    AggregatorsLie,
    /// The leader changes every half minute, and so forgets its groups.
    LeaderChanges,
    /// Nobody finishes one batch until the outage ends.
    BatchSticks,
    /// Nothing is admitted, proven or posted until the outage ends.
    NoBuilder,
    /// Every proof takes five times as long.
    PoolCrawls,
    /// The link to the ledger carries one batch's data in each block, about a third of the load.
    LinkCrawls,
    /// From the start, every proof takes five times as long as its prover claims.
    PoolIsSlow,
    /// From the start, the link to the ledger lets short probes through at once, and else two batches in each block.
    LinkIsShaped,
    /// A new worker proves with one slot, and claims as many as a report can hold.
    ThiefBoasts,
    /// A new worker takes every job, and delivers each just before another worker would.
    ThiefDawdles,
}

struct World {
    machines: Machines,
    times: Times,
    /// From this second on, a deposit is always waiting.
    deposits_from: u64,
    rules: RulesVersion,
    rng: StdRng,
    start: Instant,
    second: u64,
    fault: Fault,
    outage: Range<u64>,
    tracker: Tracker,
    gate: Gate,
    /// Each worker's jobs, with the second at which they finish.
    workers: Vec<BTreeMap<JobId, u64>>,
    /// Each sealed batch's size, and the second of its first receipt.
    batches: Vec<(usize, u64)>,
    open: (usize, u64),
    /// The height of each sealed batch that is not built, and the actions in them all.
    unbuilt: (VecDeque<u32>, usize),
    /// What the builder can still do in this second.
    build_credit: usize,
    /// The count of batches included, at each block.
    chain: Vec<u64>,
    /// The batches whose data each block holds.
    data: Vec<BTreeSet<u64>>,
    /// The batches of every group that got into a block.
    groups: Vec<Range<u64>>,
    stuck_batch: Option<u64>,
    /// The size of a slow probe of the link that is under way, and the second at which it began.
    probe: Option<(u64, u64)>,
    longest_wait_s: u64,
    /// Among full batches. The others were kept open for more trades.
    longest_full_wait_s: u64,
    /// Among the batches that opened three blocks or more after the fault.
    longest_warned_wait_s: u64,
    /// How many times slower `BuilderSlows` and `PoolSlows` make their stages.
    slowness: u64,
    refused_at: Vec<u64>,
    jobs_started: usize,
    thiefs_claim: Duration,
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
            times: USUAL_TIMES,
            deposits_from: u64::MAX,
            rules: RulesVersion::Third,
            rng,
            start,
            second: 0,
            fault,
            outage: begins..begins + OUTAGE_S,
            tracker: Tracker::new(start, Duration::from_secs(BLOCK_S), 7200),
            gate: Gate::default(),
            workers: vec![BTreeMap::new(); machines.workers as usize + 1],
            batches: Vec::new(),
            open: (0, 0),
            unbuilt: Default::default(),
            build_credit: 0,
            chain: vec![0; 4],
            data: vec![BTreeSet::new(); 4],
            groups: Vec::new(),
            stuck_batch: None,
            probe: None,
            longest_wait_s: 0,
            longest_full_wait_s: 0,
            longest_warned_wait_s: 0,
            slowness: 2,
            refused_at: Vec::new(),
            jobs_started: 0,
            thiefs_claim: Duration::ZERO,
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
            if self.second.is_multiple_of(self.times.block) && !stalled {
                let reorg = self.fault != Fault::None
                    && (reorg_at..reorg_at + BLOCK_S).contains(&self.second);
                self.make_block(reorg);
            }
            self.probe_link();
            (0..=self.machines.workers).rev().for_each(|worker| self.run_worker(worker));
            self.offer(rate(self.second));
            self.build();
            self.second += 1;
        }
        assert_eq!(
            self.tracker.ledger().finalized,
            self.batches.len() as u64,
            "every batch settles"
        );
        self
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_secs(self.second)
    }

    fn probe_link(&mut self) {
        let now = self.now();
        if let Some((bytes, _)) =
            self.probe.take_if(|(_, began)| self.second >= *began + SHAPED_PROBE_S)
        {
            self.tracker.uplink.record(now, bytes, Duration::from_secs(SHAPED_PROBE_S));
        }
        while let Some(bytes) = self.tracker.probe_bytes(now).filter(|_| self.probe.is_none()) {
            match self.fault == Fault::LinkIsShaped && bytes >= 1 << 20 {
                true => self.probe = Some((bytes, self.second)),
                false => self.tracker.uplink.record(now, bytes, Duration::ZERO),
            }
        }
    }

    fn lacks_builder(&self) -> bool {
        self.fault == Fault::NoBuilder && self.outage.contains(&self.second)
    }

    fn make_block(&mut self, reorg: bool) {
        let head = self.chain.len() - 1;
        let mut included = self.chain[head];
        if reorg {
            included = self.chain[head - 3];
            self.chain[head - 2..].fill(included);
            self.data[head - 2..].fill(BTreeSet::new());
            self.data.push(BTreeSet::new());
        } else if self.lacks_builder() {
            self.data.push(BTreeSet::new());
        } else {
            included = self.take_posts(included);
        }
        self.chain.push(included);
        let finalized = self.chain[head - 2];
        for (actions, opened) in
            &self.batches[self.tracker.ledger().finalized as usize..finalized as usize]
        {
            self.longest_wait_s = self.longest_wait_s.max(self.second - opened);
            if *opened >= self.outage.start + 3 * self.times.block {
                self.longest_warned_wait_s = self.longest_warned_wait_s.max(self.second - opened);
            }
            if *actions == BATCH_ACTIONS_MAX {
                self.longest_full_wait_s = self.longest_full_wait_s.max(self.second - opened);
            }
        }
        let view = LedgerView {
            height: head as u32 + 1,
            included,
            finalized,
            reorgs: self.tracker.ledger().reorgs + u64::from(reorg),
            block_bytes: BLOCK_BYTES,
            funds: u128::MAX,
            stalled: false,
            winding_down: false,
        };
        self.tracker.observe(self.now(), view);
    }

    /// Fills a block, and returns the count of batches that the ledger has then.
    fn take_posts(&mut self, mut included: u64) -> u64 {
        let (mut data, mut room) = (BTreeSet::new(), BLOCK_BYTES);
        for (post, bytes) in self.tracker.to_post() {
            let is_posted = |number| self.data.iter().rev().any(|block| block.contains(&number));
            match post {
                Post::Data(number) if is_posted(number) => {}
                Post::Data(_) if bytes > room => break,
                Post::Data(number) => {
                    let crawls =
                        self.fault == Fault::LinkCrawls && self.second >= self.outage.start;
                    data.insert(number);
                    let is_shaped = self.fault == Fault::LinkIsShaped;
                    room = if crawls || is_shaped && data.len() == 2 { 0 } else { room - bytes };
                    let took = Duration::from_secs(if is_shaped { BLOCK_S / 2 } else { 0 });
                    self.tracker.uplink.record(self.now(), bytes, took);
                }
                Post::Group(job) => {
                    assert_eq!(job.first, included, "groups are posted in order");
                    assert!(job.batches().all(|it| data.contains(&it) || is_posted(it)));
                    included = job.end;
                    self.groups.push(job.batches());
                }
            }
        }
        self.data.push(data);
        included
    }

    fn run_worker(&mut self, worker: u64) {
        let (now, second, struck) = (self.now(), self.second, self.second >= self.outage.start);
        let Machines { workers, slots, .. } = self.machines;
        let boasts = worker == workers;
        if boasts && struck && matches!(self.fault, Fault::ThiefBoasts | Fault::ThiefDawdles) {
            return self.run_thief();
        }
        if boasts && !(self.fault == Fault::WorkerBoasts && struck) {
            return;
        }
        let jobs = &mut self.workers[worker as usize];
        if self.fault == Fault::HalfThePoolLost && struck && worker < workers / 2
            || matches!(self.fault, Fault::PoolStops | Fault::NoBuilder)
                && self.outage.contains(&second)
        {
            return jobs.clear();
        }
        let faulty = |fault| self.fault == fault && struck && worker == 0;
        let frozen = faulty(Fault::WorkerFreezes) || boasts;
        let aggregates_badly = |fault| self.fault == fault && struck && worker < workers / 2;
        let sticks = self.fault == Fault::BatchSticks && self.outage.contains(&second);
        let hangs = |job: &JobId| match job.task {
            Task::Prove => frozen || sticks && self.stuck_batch == Some(job.first),
            Task::Aggregate => frozen || aggregates_badly(Fault::AggregatorsStall),
        };
        for (job, _) in jobs.extract_if(.., |job, done| *done <= second && !hangs(job)) {
            let spoils_group =
                job.task == Task::Aggregate && aggregates_badly(Fault::AggregatorsLie);
            if faulty(Fault::WorkerLies) || spoils_group {
                self.tracker.dispatcher.bar(now, worker.into());
            } else if self.tracker.takes(worker.into(), &job) {
                self.tracker.proven(now, worker.into(), &job, Duration::ZERO);
            }
        }
        let slots = if boasts { 4 * workers as usize * slots } else { slots };
        let report = Report {
            worker: worker.into(),
            claims: Claims {
                name: worker.to_string(),
                slots,
                proof_cost: Duration::from_secs(self.times.claimed),
                ..Claims::default()
            },
            room: slots,
            working: jobs.keys().copied().collect(),
            finished: BTreeSet::new(),
        };
        if self.fault == Fault::LeaderChanges && struck && second % 30 == 0 && worker == 0 {
            self.tracker.groups = Default::default();
        }
        let instructions = self.tracker.check_in(now, &report, true);
        jobs.retain(|job, _| frozen || self.times.is_coarse || !instructions.abandon.contains(job));
        for job in instructions.start {
            let needs = if job.task == Task::Prove {
                self.jobs_started += 1;
                self.stuck_batch = self.stuck_batch.or(sticks.then_some(job.first));
                (self.times.proving)(self.batches[job.first as usize].0 as u64, &mut self.rng)
            } else {
                (self.times.aggregating)(job.end - job.first)
            };
            let slowness = match self.fault {
                Fault::PoolSlows if struck => self.slowness,
                Fault::PoolCrawls if struck => 5,
                Fault::PoolIsSlow => 5,
                _ => 1,
            };
            jobs.insert(job, second + needs * slowness);
        }
    }

    fn offer(&mut self, mut trades: usize) {
        let outlook = self.tracker.outlook(self.now());
        let stalled = self.fault == Fault::LedgerStalls
            && self.outage.contains(&self.second.saturating_sub(2 * BLOCK_S));
        while trades > 0 {
            if stalled
                || self.lacks_builder()
                || self.gate.room(self.now(), &outlook, self.unbuilt.1 + self.open.0).is_err()
            {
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
        let wait = outlook.seal_wait(self.open.0, self.second >= self.deposits_from);
        let (block, next) = (self.times.block, self.second + 1);
        let is_due = if self.times.is_coarse {
            let age = next - self.open.1 / block * block;
            next.is_multiple_of(block) && Duration::from_secs(age + block / 2) >= wait
        } else {
            self.second - self.open.1 >= wait.as_secs()
        };
        if self.open.0 > 0 && is_due {
            self.seal();
        }
    }

    fn seal(&mut self) {
        let (actions, _) = self.open;
        self.tracker.building.start(self.now(), self.batches.len() as u64);
        self.unbuilt.0.push_back(self.chain.len() as u32 - 4);
        self.unbuilt.1 += actions;
        self.batches.push(std::mem::take(&mut self.open));
    }

    fn build(&mut self) {
        let slow = self.fault == Fault::BuilderSlows && self.second >= self.outage.start;
        self.build_credit += self.machines.builds / if slow { self.slowness as usize } else { 1 };
        while let Some(&height) = self.unbuilt.0.front() {
            let number = self.batches.len() - self.unbuilt.0.len();
            let (actions, _) = self.batches[number];
            let Some(left) = self.build_credit.checked_sub(actions) else { return };
            self.build_credit = left;
            self.unbuilt.0.pop_front();
            self.unbuilt.1 -= actions;
            let (id, work) = (JobId::of_batch(number as u64, [0; 32]), Work::of(actions, 0));
            // At 200 million nullifiers.
            let (long_legs, rows) = match self.rules {
                RulesVersion::Third => (0, 47_916),
                _ => (2 * actions, FULL_BATCH_ROWS),
            };
            let built = Built {
                id,
                height,
                actions,
                cost: PostingCost::of(self.rules, actions, long_legs),
                work,
                rows,
            };
            self.tracker.batch_built(self.now(), built);
        }
        self.build_credit = 0;
    }
}

//! What a seed stands for: a cluster, and one storm of overlapping faults.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub const BLOCK_TIME: Duration = Duration::from_secs(1);
/// From the first trade.
const STORM_START: Duration = Duration::from_secs(2);
/// Three minutes of 12-second blocks: the longest outage that the deadline must cover.
const STORM_BLOCKS: Range<f64> = 3.0..15.0;
/// The checks allow 8 s to recover from a storm, and need 10 s of a healthy cluster in all.
pub const CALM: Duration = Duration::from_secs(17);
/// How long a burst goes on after a storm: the time to recover, and 4 s in which it is judged.
pub const BURST_AFTER_STORM: Duration = Duration::from_secs(12);
/// A burst or a flood takes as long to simulate as several other schedules, so each is this rare.
const HEAVY_ONE_IN: usize = 25;
/// Time for three hand-overs, of which only one may happen.
const SLOW_LEADER_TIME: Duration = Duration::from_secs(15);
/// The longest outage that the deadline must cover.
const GROUP_DISKS_TIME: Duration = Duration::from_secs(15);
const FAULTS_MAX: usize = 5;
/// From this seed on, every other one has builders on their own, and most of those a fault of theirs.
const FIRST_SEED_WITH_BUILDERS: u64 = 100;
/// From this seed on, one in four also resizes a group.
const FIRST_SEED_THAT_RESIZES: u64 = 10_000;

/// One way to break a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// The leading sequencer is killed.
    KillLeader,
    /// The leading sequencer loses power.
    SilenceLeader,
    /// Up to three nodes are killed in turn, mostly leaders.
    Kill,
    /// As `kill`, but they are restarted.
    Restart,
    /// A node stops, and wakes to a backlog.
    Pause,
    /// As `kill`, but they lose power.
    PowerCut,
    /// Every node is killed at once. They return in any order.
    KillAll,
    /// As `kill-all`, but they lose power.
    PowerCutAll,
    /// A node cannot send, or hear, or either. That holds for everyone, or only for its group.
    Isolate,
    /// A third of all links fail in one direction, three times.
    CutLinks,
    /// Half of all connections break, four times.
    ResetConnections,
    /// As `reset-connections`, but without a word to their ends.
    ForgetConnections,
    /// Every link, or those of one node, carries 0.5 Mbit/s.
    SlowLinks,
    /// A replica returns with an empty disk. Half the time it held the only other copy, and returns while the
    /// leader is down.
    WipeDisk,
    /// A replica returns with an old disk. Otherwise as `wipe-disk`.
    OldDisk,
    /// A replica returns with a flipped bit. Otherwise as `wipe-disk`.
    FlipBit,
    /// A replica's syncs fail.
    FailingDisk,
    /// A replica's syncs take up to 3 s.
    SlowDisk,
    /// A sequencer is short of disk for good, and may be elected.
    NoRoom,
    /// A replica starts empty at a new address, which no other node's settings name.
    Move,
    /// Every wall clock jumps by minutes, days or years, and a node restarts.
    ClockJump,
    /// Up to nine reorgs.
    Reorgs,
    /// The ledger makes no blocks.
    StallLedger,
    /// Posts are limited to 4 KiB.
    SmallPosts,
    /// No prover runs.
    StopProvers,
    /// One prover returns only wrong proofs.
    LyingProver,
    /// The receipt path carries 0.5 Mbit/s to the end of the run, and is offered five times that until 12 s
    /// after the storm.
    Burst,
    /// 1,800 trades in 60 ms, while a gateway cannot reach one sequencer and a node is killed.
    Flood,
    /// A leader has slow cores, a slow disk or slow links for 15 s, and must hand over exactly once.
    /// Never drawn, because it needs a cluster that is otherwise well.
    SlowLeader,
    /// The posting builder stops, is paused or is cut off from any role.
    LoseBuilder,
    /// Every builder loses power, and returns with an empty, old or damaged disk.
    DamageBuilders,
    /// The posting builder is cut off from the sequencers again and again, so that two post at once.
    RivalBuilders,
    /// The posting builder runs a tenth of the time, on a bad disk.
    SlowBuilder,
    /// A gateway is paused, and no trade may wait over a second. It is played only when named.
    HangGateway,
    /// A group grows by two members, and then loses any two.
    Resize,
    /// A group's leader is killed while every sync of its replicas takes up to 1.5 s, and the others must
    /// elect one within 15 s. It is played only when named.
    SlowDisks,
    /// Each sequencer is well, short of disk or down for 15 s, and one restarts. Any 27 seeds in a row play
    /// every mix of three. It is played only when named.
    ShortDisks,
}

/// A mistake that the checks must notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Defect {
    /// The sequencers' syncs do nothing.
    NoSync,
    /// A replica with an old disk takes it for the truth, as plain Raft does.
    TrustedDisk,
    /// Sequencers and ledgers accept any proof.
    UncheckedProofs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Play these faults in place of those that the seed draws.
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Run this many builders on their own, in place of the number that the seed draws.
    #[arg(long, value_name = "N")]
    pub builders: Option<usize>,
    /// Start with this many sequencers, in place of the number that the seed draws.
    #[arg(long, value_name = "N")]
    pub sequencers: Option<usize>,
    /// Trades a second, apart from a burst and the few that come with each fault.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(2..))]
    pub rate: u32,
    /// Keep the schedule and draw all else afresh, as any change to the nodes' code does.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub luck: u8,
    /// Make and check real proofs, which takes about a hundred times as long.
    #[arg(long)]
    pub real_proofs: bool,
    /// Plant a defect, to see that it is caught.
    #[arg(long)]
    pub plant: Option<Defect>,
}

/// A fault's place in a schedule.
#[derive(Clone, Debug)]
pub struct Episode {
    pub fault: Fault,
    /// From the first trade.
    pub time: Range<Duration>,
    /// Decides its victims and its variant.
    pub seed: u64,
}

/// All that is decided before a run.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub seed: u64,
    pub options: Options,
    pub sequencers: usize,
    /// Those that run on their own. With none, each sequencer runs one.
    pub builders: usize,
    /// Of a packet between any two machines.
    pub latency: Duration,
    pub snapshot_every_bytes: u64,
    pub episodes: Vec<Episode>,
}

impl Fault {
    const OF_BUILDERS: [Self; 4] =
        [Self::LoseBuilder, Self::DamageBuilders, Self::RivalBuilders, Self::SlowBuilder];

    /// Whether the promises still apply when the two overlap.
    fn goes_with(self, other: Self) -> bool {
        use Fault::*;
        // Only a minority of the disks may be lost, and the others set what they later set back.
        let families: [&[Self]; 5] = [
            &[WipeDisk, OldDisk, FlipBit, FailingDisk, SlowDisk, NoRoom, Move],
            &[SlowLinks, Burst, Flood],
            &[StopProvers, LyingProver],
            &[StallLedger],
            &[SmallPosts],
        ];
        !families.iter().any(|family| family.contains(&self) && family.contains(&other))
    }
}

impl Schedule {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let sequencers = if rng.random_ratio(1, 6) { 5 } else { 3 };
        let sequencers = options.sequencers.unwrap_or(sequencers);
        let latency =
            Duration::from_micros(*[50, 250, 1000, 10_000].choose(&mut rng).unwrap_or(&0));
        let snapshot_every_bytes = (16 << 10) << rng.random_range(0..6);
        let storm = BLOCK_TIME.mul_f64(rng.random_range(STORM_BLOCKS));
        let mut drawn = draw_faults(&mut rng);
        let (builders, their_fault) = draw_builders(seed);
        drawn.extend(their_fault);
        drawn.extend((seed >= FIRST_SEED_THAT_RESIZES && seed % 4 == 2).then_some(Fault::Resize));
        let faults = if options.faults.is_empty() { &drawn } else { &options.faults };
        let least = if faults.iter().any(|it| Fault::OF_BUILDERS.contains(it)) { 1 } else { 0 };
        let builders = options.builders.unwrap_or(builders).max(least);
        let episode = |&fault: &Fault| {
            let (start, end) = (rng.random_range(0.0..0.5), rng.random_range(0.6..1.0));
            let time = match fault {
                Fault::Burst => STORM_START..STORM_START + storm + BURST_AFTER_STORM,
                Fault::SlowLeader => STORM_START..STORM_START + SLOW_LEADER_TIME,
                Fault::SlowDisks | Fault::ShortDisks => STORM_START..STORM_START + GROUP_DISKS_TIME,
                _ => STORM_START + storm.mul_f64(start)..STORM_START + storm.mul_f64(end),
            };
            Episode { fault, time, seed: rng.random() }
        };
        let episodes = faults.iter().map(episode).collect();
        Self { seed, options, sequencers, builders, latency, snapshot_every_bytes, episodes }
    }

    pub fn trading_time(&self) -> Duration {
        self.episodes.iter().map(|episode| episode.time.end).max().unwrap_or_default() + CALM
    }

    pub fn burst(&self) -> Option<Range<Duration>> {
        let burst = self.episodes.iter().find(|episode| episode.fault == Fault::Burst);
        burst.map(|burst| burst.time.clone())
    }

    pub fn plants(&self, defect: Defect) -> bool {
        self.options.plant == Some(defect)
    }
}

fn draw_faults(rng: &mut StdRng) -> Vec<Fault> {
    let (common, heavy) =
        Fault::value_variants()[..Fault::SlowLeader as usize].split_at(Fault::Burst as usize);
    let mut faults = Vec::from_iter(heavy.get(rng.random_range(0..HEAVY_ONE_IN)).copied());
    let count = rng.random_range(1..=FAULTS_MAX);
    while faults.len() < count {
        let drawn = *common.choose(rng).expect("there are faults");
        if faults.iter().all(|chosen| chosen.goes_with(drawn)) {
            faults.push(drawn);
        }
    }
    faults
}

/// From a generator of their own, so that they change nothing else that a seed stands for.
fn draw_builders(seed: u64) -> (usize, Option<Fault>) {
    if seed < FIRST_SEED_WITH_BUILDERS || seed.is_multiple_of(2) {
        return (0, None);
    }
    let mut rng = StdRng::seed_from_u64(!seed);
    (rng.random_range(1..=3), Fault::OF_BUILDERS.get(rng.random_range(0..5)).copied())
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.episodes.iter().map(|it| it.fault.to_string()).collect();
        f.write_str(&names.join(","))
    }
}

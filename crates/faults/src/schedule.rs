//! What a seed stands for: a cluster, its traffic, and one storm of overlapping faults.
//!
//! Times are in blocks, so that outages shrink with the deadline.

use std::fmt;
use std::ops::Range;

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use veil_rpc::Role;

/// Trades a second, outside an overload.
pub(crate) const RATE: u32 = 60;
/// Three minutes of 12-second blocks: the longest outage that the deadline must cover.
pub(crate) const STORM: Range<f64> = 6.0..21.0;
/// Leaves healthy time after the storm, in which the cluster must have reopened by itself.
const TRADING_BLOCKS: f64 = 36.0;
/// The same after an overload and another fault, whose backlog may take a whole deadline to settle.
const TRADING_BLOCKS_WITH_BACKLOG: f64 = 72.0;
/// An overload starts first, so that other faults meet a full backlog.
const OVERLOAD: Range<f64> = 3.0..13.0;
/// Trades a second that a slowed receipt path carries: room for [`RATE`], and cheap to offer ten times over.
pub(crate) const SLOW_CAPACITY: u32 = 150;
/// When that is offered. The path stays slow, so the end of the burst must be enough.
const BURST: Range<f64> = 7.0..14.0;
/// Beside another fault, the burst outlasts the storm and the time to recover from it.
const LONG_BURST: Range<f64> = 7.0..31.0;
const TRADING_BLOCKS_WITH_LONG_BURST: f64 = 42.0;
/// Seeds draw from the scenarios up to this one, so that a new scenario changes no seed's schedule.
const LAST_DRAWN: Scenario = Scenario::LoneTrade;
/// The exception: these seeds play the scenarios that come next after that one.
const LATER_SEEDS: Range<u64> = 200..240;
const LATER_COUNT: usize = 3;
/// What those meet. Each makes clients or gateways resend.
const LATER_PARTNERS: [Scenario; 4] =
    [Scenario::KillLeader, Scenario::DropReplies, Scenario::LoseGateway, Scenario::PauseLeader];
/// These seeds play the faults of groups: each alone, and then with each of its partners in turn.
const GROUP_SEEDS: Range<u64> = 250..298;
const GROUP_SCENARIOS: [Scenario; 4] = {
    use Scenario::*;
    [CrashAggregator, StallAggregator, WrongGroup, TinyPosts]
};
const GROUP_PARTNERS: [Scenario; 5] = {
    use Scenario::*;
    [KillLeader, SplitHeads, PauseLeader, CrashProvers, KillAll]
};
/// These seeds kill wallet commands: alone, and then with each of their partners in turn.
const WALLET_SEEDS: Range<u64> = 300..348;
const WALLET_PARTNERS: [&[Scenario]; 12] = {
    use Scenario::*;
    [
        &[],
        &[KillLeader],
        &[OldDisk],
        &[Reorgs],
        &[DropReplies],
        &[WipeDisk, Reorgs],
        &[KillExchange],
        &[KillAll],
        &[CutLeader, LoseGateway],
        &[OldDisk, Reorgs, DropReplies],
        &[StallLedger, PauseLeader],
        &[KillAll, OldDisk, Reorgs],
    ]
};
/// These seeds play the faults of builders that run on their own, in the same way as those of groups.
const BUILDER_SEEDS: Range<u64> = 400..436;
const BUILDER_SCENARIOS: [Scenario; 3] =
    [Scenario::LoseBuilder, Scenario::WipeBuilders, Scenario::RivalBuilders];
const BUILDER_PARTNERS: [Scenario; 5] = {
    use Scenario::*;
    [KillLeader, Reorgs, WipeDisk, CrashProvers, KillAll]
};
/// These seeds play the faults of a whole group's disks, in the same way.
const RECOVERY_SEEDS: Range<u64> = 600..636;
const RECOVERY_SCENARIOS: [Scenario; 3] =
    [Scenario::SpreadDamage, Scenario::MissingMount, Scenario::RestoreGroup];
const RECOVERY_PARTNERS: [Scenario; 3] =
    [Scenario::DropReplies, Scenario::LoseGateway, Scenario::CrashProvers];
/// A backup is restored only once a later batch is final, and a recovery shuts trading for ten blocks.
const TRADING_BLOCKS_WITH_RESTORE: f64 = 54.0;
/// These seeds restart the exchange, alone and then beside each of those partners.
const RESTARTED_EXCHANGE_SEEDS: Range<u64> = 640..652;
/// These seeds restore the sequencers under orders, in the same way.
const RESTORED_ORDERS_SEEDS: Range<u64> = 660..672;
/// These seeds take the sequencers' leader from under an exchange, in the same way.
const RESUMED_TERM_SEEDS: Range<u64> = 680..692;
/// These seeds are those of wallet commands, with devices that race each other.
const RACE_SEEDS: Range<u64> = 700..724;
/// These seeds resize a group or back the cluster up: alone, and then with each partner in turn.
const OPERATING_SEEDS: Range<u64> = 800..824;
const OPERATING_SCENARIOS: [Scenario; 2] = [Scenario::Resize, Scenario::BackUp];
const OPERATING_PARTNERS: [Scenario; 5] = {
    use Scenario::*;
    [KillLeader, WipeDisk, PauseLeader, Reorgs, KillAll]
};
/// These seeds recover a lost majority under orders: alone, and then with each partner in turn.
const LOST_MAJORITY_SEEDS: Range<u64> = 830..846;
/// These seeds do the same to makers' bots and daemons.
const MAKER_SEEDS: Range<u64> = 500..524;
const MAKER_PARTNERS: [&[Scenario]; 12] = {
    use Scenario::*;
    [
        &[],
        &[LoseExchange],
        &[MoveExchange],
        &[RotateKey],
        &[KillLeader],
        &[PauseLeader, RotateKey],
        &[LoseExchange, MoveExchange, RotateKey],
        &[DropReplies],
        &[KillAll],
        &[StallLedger, CutLeader],
        &[LoseExchange, Reorgs],
        &[MoveExchange, LoseGateway],
    ]
};

const DISK_FAULTS: [Scenario; 4] =
    [Scenario::WipeDisk, Scenario::OldDisk, Scenario::FlipBit, Scenario::FullDisk];

/// One way to break a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Scenario {
    /// The sequencer's or the ledger's leader is killed, and then its successor. Clients stay connected.
    KillLeader,
    /// As `kill-leader`, but they are paused.
    PauseLeader,
    /// As `kill-leader`, but they are cut off.
    CutLeader,
    /// As `cut-leader`, but a leader cannot send, hear, call or be called.
    CutLeaderOneWay,
    /// The leader dies with entries that its followers have logged.
    KillBeforeApply,
    /// Requests arrive, and their connections break before the replies do.
    DropReplies,
    /// Each gateway in turn is killed, paused or cut off, and wakes with old copies.
    LoseGateway,
    /// Every node dies at one instant, and they return in any order.
    KillAll,
    /// A replica returns with an empty disk. Half the time it held the only other copy, and returns while the
    /// leader is down.
    WipeDisk,
    /// A replica returns with an old disk. Otherwise as `wipe-disk`.
    OldDisk,
    /// A replica returns with a flipped bit. Otherwise as `wipe-disk`.
    FlipBit,
    /// A replica's tmpfs fills up, and it is restarted before and after there is room.
    FullDisk,
    /// Every wall clock jumps by minutes, days or years, either way, and a leader restarts.
    ClockJump,
    /// All provers are killed four times, with jobs in hand.
    CrashProvers,
    /// A mock prover keeps its jobs, and goes on with its heartbeats.
    FrozenProver,
    /// A mock prover returns damaged proofs.
    WrongProof,
    /// A mock prover returns valid proofs late and twice.
    LateProof,
    /// Half the provers go for good.
    HalvePool,
    /// All provers stop for 15 blocks.
    StopPool,
    /// Bursts of 1 to 3 reorgs, of depth 1 to 3, half the time over half-posted groups.
    Reorgs,
    /// Reorgs and a failover, while the followers cannot see the ledger.
    SplitHeads,
    /// The post limit is halved five times, with proofs in flight.
    HalvePostLimit,
    /// The ledger stalls for 15 blocks.
    StallLedger,
    /// The operator's fee tokens are moved away, and replaced with `veil ledger fund`.
    DryAccount,
    /// Ten times the capacity of two provers, for 10 blocks.
    Overload,
    /// One trade on an idle cluster, and every sequencer dies before its batch is sealed.
    LoneTrade,
    /// The gateways' links to the sequencers carry 150 trades/s from block 7 to the end, and 1,500/s are
    /// offered in blocks 7 to 14.
    SlowLink,
    /// As `slow-link`, but the slow links are those that replicate the log.
    SlowLog,
    /// The leader of an exchange is killed four times with matches in flight, twice with the sequencer's.
    KillExchange,
    /// Most wallet commands are killed at a random moment, up to three times, and run again.
    KillWallets,
    /// A mock prover proves batches well, vanishes with each group, and returns under a new name.
    CrashAggregator,
    /// As `crash-aggregator`, but it keeps its lease on the group for ever.
    StallAggregator,
    /// As `crash-aggregator`, but it returns a damaged, forged or earlier proof.
    WrongGroup,
    /// The post limit drops to 4 KiB and a block to 100 KiB, and reorgs cut through half-posted groups.
    TinyPosts,
    /// The posting builder is killed, paused or cut off, and then its successor.
    LoseBuilder,
    /// Both builders are down for ten blocks. One returns empty, and the other with an old disk.
    WipeBuilders,
    /// The posting builder is cut off from the sequencers again and again, so that two post at once.
    RivalBuilders,
    /// A bit flips on a leader's disk, and then each follower in turn is emptied.
    SpreadDamage,
    /// Each member of a group starts once before its disk is mounted.
    MissingMount,
    /// The sequencers or the ledger's replicas all run on backups, and then on their latest data again.
    RestoreGroup,
    /// Bots and their daemons die, hang, reconnect and cancel all.
    KillMakers,
    /// All members of the exchange are killed or paused for over 5 s.
    LoseExchange,
    /// Each member of the exchange moves to a new port.
    MoveExchange,
    /// The receipt key is replaced.
    RotateKey,
    /// Two devices and a daemon share each phrase. They make equal transfers, race takers with cancels and
    /// replacements, and show their books while actions are on their way.
    RaceDevices,
    /// All members of the exchange are killed and start again at once, under running makers.
    RestartExchange,
    /// As `restore-group` for the sequencers, while orders trade and are cancelled.
    RestoreUnderOrders,
    /// The sequencers or the ledger get two more replicas, one of which is killed as it joins. Once they
    /// vote, they are removed.
    Resize,
    /// Backups are made again and again, and many are killed. The last must be whole.
    BackUp,
    /// The sequencers' leader is killed, paused and cut off in turn, each time with an exchange's matches in flight.
    LoseLeaderUnderMatches,
    /// All sequencers but the leader lose their disks under orders. `veil cluster recover` is killed a few
    /// times, and then run to its end.
    LoseSequencers,
    /// As `lose-sequencers`, for the ledger's replicas.
    LoseLedgers,
}

/// A scenario's place in a schedule.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Episode {
    pub scenario: Scenario,
    /// From the first trade.
    pub blocks: Range<f64>,
    /// Decides its victims and its variant.
    pub seed: u64,
}

/// All that is decided before a run.
#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    pub seed: u64,
    pub(crate) sequencers: usize,
    /// Whether replicas snapshot every few seconds, so that rejoining takes a transfer.
    pub(crate) short_logs: bool,
    pub(crate) episodes: Vec<Episode>,
}

impl Scenario {
    /// Whether it makes the receipt path slow, and then overloads it.
    pub(crate) fn congests(self) -> bool {
        matches!(self, Self::SlowLink | Self::SlowLog)
    }

    /// Whether its victims must have disks.
    pub(crate) fn needs_disks(self) -> bool {
        DISK_FAULTS.contains(&self) || RECOVERY_SCENARIOS.contains(&self) || self.restores()
    }

    /// Whether a whole group runs on backups for a while.
    pub(crate) fn restores(self) -> bool {
        matches!(self, Self::RestoreGroup | Self::RestoreUnderOrders)
    }

    /// The group whose majority it takes for good, if it takes one.
    pub(crate) fn lost_group(self) -> Option<Role> {
        match self {
            Self::LoseSequencers => Some(Role::Sequencer),
            Self::LoseLedgers => Some(Role::Ledger),
            _ => None,
        }
    }

    /// Whether a mock prover proves batches well, and misbehaves on groups.
    pub(crate) fn spoils_groups(self) -> bool {
        matches!(self, Self::CrashAggregator | Self::StallAggregator | Self::WrongGroup)
    }

    /// Whether the promises still apply when the two overlap, and each still tests what it should.
    fn goes_with(self, other: Self) -> bool {
        use Scenario::*;
        let families: [&[Self]; 3] = [
            // Only a minority of the disks may be lost.
            &DISK_FAULTS,
            // A mock prover would stand in for a stopped pool.
            &[StopPool, FrozenProver, WrongProof, LateProof],
            // The account cannot be emptied or refilled while the ledger stands still.
            &[StallLedger, DryAccount],
        ];
        self != other && !families.iter().any(|of| of.contains(&self) && of.contains(&other))
    }

    fn blocks(self, alone: bool, rng: &mut StdRng) -> Range<f64> {
        match self {
            Self::StopPool | Self::StallLedger | Self::FrozenProver | Self::DryAccount => STORM,
            _ if self.spoils_groups() || BUILDER_SCENARIOS.contains(&self) => STORM,
            _ if self.restores() => STORM,
            Self::Overload => OVERLOAD,
            Self::SlowLink | Self::SlowLog if alone => BURST,
            Self::SlowLink | Self::SlowLog => LONG_BURST,
            _ => {
                let start = STORM.start + rng.random_range(0.0..4.0);
                start..rng.random_range(start + 7.0..STORM.end)
            }
        }
    }
}

impl Schedule {
    /// Consecutive seeds go through every scenario alone, then with one other, then with two.
    pub fn of_seed(seed: u64) -> Self {
        let (all, later) = Scenario::value_variants().split_at(LAST_DRAWN as usize + 1);
        if LATER_SEEDS.contains(&seed) {
            return Self::in_turn(seed, LATER_SEEDS, &later[..LATER_COUNT], &LATER_PARTNERS);
        }
        if GROUP_SEEDS.contains(&seed) {
            return Self::in_turn(seed, GROUP_SEEDS, &GROUP_SCENARIOS, &GROUP_PARTNERS);
        }
        if BUILDER_SEEDS.contains(&seed) {
            return Self::in_turn(seed, BUILDER_SEEDS, &BUILDER_SCENARIOS, &BUILDER_PARTNERS);
        }
        if RECOVERY_SEEDS.contains(&seed) {
            return Self::in_turn(seed, RECOVERY_SEEDS, &RECOVERY_SCENARIOS, &RECOVERY_PARTNERS);
        }
        if OPERATING_SEEDS.contains(&seed) {
            return Self::in_turn(seed, OPERATING_SEEDS, &OPERATING_SCENARIOS, &OPERATING_PARTNERS);
        }
        if LOST_MAJORITY_SEEDS.contains(&seed) {
            let losses = [Scenario::LoseSequencers, Scenario::LoseLedgers];
            return Self::in_turn(seed, LOST_MAJORITY_SEEDS, &losses, &RECOVERY_PARTNERS);
        }
        if RESTARTED_EXCHANGE_SEEDS.contains(&seed) {
            let restart = [Scenario::RestartExchange];
            let turn = Self::in_turn(seed, RESTARTED_EXCHANGE_SEEDS, &restart, &RECOVERY_PARTNERS);
            let scenarios = [Scenario::KillMakers].into_iter().chain(turn.scenarios());
            return Self::with(seed, &Vec::from_iter(scenarios));
        }
        if RESTORED_ORDERS_SEEDS.contains(&seed) {
            let restore = [Scenario::RestoreUnderOrders];
            return Self::in_turn(seed, RESTORED_ORDERS_SEEDS, &restore, &RECOVERY_PARTNERS);
        }
        if RESUMED_TERM_SEEDS.contains(&seed) {
            let loss = [Scenario::LoseLeaderUnderMatches];
            return Self::in_turn(seed, RESUMED_TERM_SEEDS, &loss, &RECOVERY_PARTNERS);
        }
        if RACE_SEEDS.contains(&seed) {
            let partners =
                WALLET_PARTNERS[(seed - RACE_SEEDS.start) as usize % WALLET_PARTNERS.len()];
            let racing = [Scenario::KillWallets, Scenario::RaceDevices];
            return Self::with(seed, &[&racing, partners].concat());
        }
        if WALLET_SEEDS.contains(&seed) {
            let partners =
                WALLET_PARTNERS[(seed - WALLET_SEEDS.start) as usize % WALLET_PARTNERS.len()];
            return Self::with(seed, &[&[Scenario::KillWallets], partners].concat());
        }
        if MAKER_SEEDS.contains(&seed) {
            let partners =
                MAKER_PARTNERS[(seed - MAKER_SEEDS.start) as usize % MAKER_PARTNERS.len()];
            return Self::with(seed, &[&[Scenario::KillMakers], partners].concat());
        }
        let (round, first) = (seed / all.len() as u64, seed as usize % all.len());
        let mut rng = StdRng::seed_from_u64(!seed);
        let mut scenarios = vec![all[first]];
        while scenarios.len() as u64 <= round % 3 {
            let drawn = *all.choose(&mut rng).expect("there are scenarios");
            if scenarios.iter().all(|chosen| chosen.goes_with(drawn)) {
                scenarios.push(drawn);
            }
        }
        // A full backlog leaves slack for one fault, not for two.
        if scenarios.len() > 2 && scenarios.contains(&Scenario::Overload) {
            scenarios =
                vec![Scenario::Overload, scenarios[usize::from(all[first] == Scenario::Overload)]];
        }
        Self::with(seed, &scenarios)
    }

    /// Each of `later` alone, and then with each partner in turn.
    fn in_turn(seed: u64, seeds: Range<u64>, later: &[Scenario], partners: &[Scenario]) -> Self {
        let turn = (seed - seeds.start) as usize;
        let round = turn / later.len() % (partners.len() + 1);
        let partner = round.checked_sub(1).map(|at| partners[at]);
        Self::with(seed, &Vec::from_iter([later[turn % later.len()]].into_iter().chain(partner)))
    }

    /// These scenarios, overlapping. The seed decides the rest.
    pub fn with(seed: u64, scenarios: &[Scenario]) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (sequencers, short_logs) = (if rng.random_bool(0.2) { 5 } else { 3 }, rng.random());
        let episode = |&scenario: &Scenario| Episode {
            scenario,
            blocks: scenario.blocks(scenarios.len() == 1, &mut rng),
            seed: rng.random(),
        };
        Self { seed, sequencers, short_logs, episodes: scenarios.iter().map(episode).collect() }
    }

    pub fn scenarios(&self) -> impl Iterator<Item = Scenario> {
        self.episodes.iter().map(|episode| episode.scenario)
    }

    pub(crate) fn has(&self, scenario: Scenario) -> bool {
        self.scenarios().any(|each| each == scenario)
    }

    /// Those that run on their own. With none, each sequencer runs one.
    pub(crate) fn builders(&self) -> usize {
        if BUILDER_SCENARIOS.iter().any(|scenario| self.has(*scenario)) { 2 } else { 0 }
    }

    pub(crate) fn has_exchange(&self) -> bool {
        use Scenario::*;
        [
            KillExchange,
            KillWallets,
            KillMakers,
            RestoreUnderOrders,
            Resize,
            BackUp,
            LoseLeaderUnderMatches,
            LoseSequencers,
            LoseLedgers,
        ]
        .into_iter()
        .any(|scenario| self.has(scenario))
    }

    pub(crate) fn trading_blocks(&self) -> f64 {
        match self.episodes.len() {
            _ if self.scenarios().any(Scenario::restores) => TRADING_BLOCKS_WITH_RESTORE,
            _ if self.scenarios().any(|it| it.lost_group().is_some()) => {
                TRADING_BLOCKS_WITH_RESTORE
            }
            2.. if self.has(Scenario::Overload) => TRADING_BLOCKS_WITH_BACKLOG,
            2.. if self.scenarios().any(Scenario::congests) => TRADING_BLOCKS_WITH_LONG_BURST,
            _ => TRADING_BLOCKS,
        }
    }

    /// Provers of one slot each, and the CPU seconds that they top 2,000 trades up to. An overload
    /// needs a known capacity, low enough that one machine can offer ten times as much.
    pub(crate) fn pool(&self) -> (u32, u32) {
        if self.has(Scenario::Overload) { (2, 15) } else { (4, 0) }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.scenarios().map(|scenario| scenario.to_string()).collect();
        f.pad(&names.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_hundred_seeds_play_every_scenario_alone_and_overlapping() {
        let schedules: Vec<_> = (0..200).map(Schedule::of_seed).collect();
        assert_eq!(schedules[77], Schedule::of_seed(77));
        play_alone_and_overlapping(&schedules, |scenario| scenario <= LAST_DRAWN);
    }

    #[test]
    fn the_later_seeds_play_every_later_scenario_alone_and_overlapping() {
        let schedules: Vec<_> = LATER_SEEDS
            .chain(GROUP_SEEDS)
            .chain(WALLET_SEEDS)
            .chain(BUILDER_SEEDS)
            .chain(RECOVERY_SEEDS)
            .map(Schedule::of_seed)
            .collect();
        play_alone_and_overlapping(&schedules, |it| it > LAST_DRAWN && it < Scenario::KillMakers);
    }

    #[test]
    fn the_makers_and_racers_seeds_play_each_of_their_scenarios() {
        let seeds =
            MAKER_SEEDS.chain(RESTARTED_EXCHANGE_SEEDS).chain(RESUMED_TERM_SEEDS).chain(RACE_SEEDS);
        let schedules = Vec::from_iter(
            seeds
                .chain(RESTORED_ORDERS_SEEDS)
                .chain(OPERATING_SEEDS)
                .chain(LOST_MAJORITY_SEEDS)
                .map(Schedule::of_seed),
        );
        play_alone_and_overlapping(&schedules, |scenario| scenario == Scenario::KillMakers);
        for &scenario in Scenario::value_variants().iter().filter(|it| **it > Scenario::KillMakers)
        {
            assert!(schedules.iter().filter(|schedule| schedule.has(scenario)).count() >= 4);
        }
    }

    /// Results are quoted by seed, so a seed must go on meaning the same.
    #[test]
    fn the_first_two_hundred_seeds_keep_their_schedules() {
        let text = format!("{:?}", Vec::from_iter((0..200).map(Schedule::of_seed)));
        let digest = hex::encode(veil_protocol::hash_of("veil/faults/schedules", &text));
        assert_eq!(&digest[..16], "5589eb529e009332");
    }

    fn play_alone_and_overlapping(schedules: &[Schedule], is_due: fn(Scenario) -> bool) {
        for &scenario in Scenario::value_variants().iter().filter(|each| is_due(**each)) {
            let with = schedules.iter().filter(|schedule| schedule.has(scenario));
            let (alone, overlapping): (Vec<_>, Vec<_>) =
                with.partition(|schedule| schedule.episodes.len() == 1);
            assert!(alone.len() >= 2 && overlapping.len() >= 4, "{scenario}");
        }
        let mut episodes = schedules.iter().flat_map(|schedule| &schedule.episodes);
        assert!(
            episodes.all(|episode| episode.blocks.end <= STORM.end || episode.blocks == LONG_BURST)
        );
    }
}

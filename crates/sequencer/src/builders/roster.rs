//! Which builders are there, and which of them posts. Pure: time is passed in.
//!
//! The choice needs no agreement. If two builders post for a while, the ledger takes each batch once.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::building::LEASE;
use veil_settlement::Outlook;

/// A builder that has been silent for this long gives way to one that has not.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// So does one that takes this long to reach a batch or a block that another has reached.
const LAG_MAX: Duration = Duration::from_secs(2);
/// The one that posts may take this long for a batch, if it builds about as fast as the best.
const STEADY_LAG_MAX: Duration = Duration::from_secs(12);
/// Any may take this long to have a proof that another has. Builders verify in turn, so each is often a little behind.
const PROOF_LAG_MAX: Duration = Duration::from_secs(10);
/// And one that has disk for fewer actions than a busy second brings, and for half of another's or less.
const DISK_ROOM_MIN: u32 = 1 << 20;

pub struct Roster<Way> {
    builders: BTreeMap<u64, Heard<Way>>,
    chosen: Option<u64>,
    leads: bool,
}

struct Heard<Way> {
    way: Way,
    at: Instant,
    outlook: Option<Outlook>,
    posting: Posting,
    in_batches: Lag,
    in_blocks: Lag,
    in_proofs: Lag,
}

/// What a builder says of its posting.
#[derive(Clone, Copy, Default)]
pub struct Posting {
    pub posts: bool,
    /// Whether its posts have lately not been getting through, while the ledger made blocks.
    pub is_stuck: bool,
    pub lacks_bond: bool,
}

impl<Way> Heard<Way> {
    fn is_recent(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.at) < SILENCE_MAX
    }
}

#[derive(Default)]
struct Lag(Option<Chase>);

/// A count that another builder has reached and this one has not.
#[derive(Clone, Copy)]
struct Chase {
    target: u64,
    since: Instant,
    /// This one's count at that time.
    start: u64,
    /// It has since gone at least three quarters as far as the best.
    keeps_pace: bool,
}

impl Lag {
    fn update(&mut self, now: Instant, own: u64, best: u64) {
        let open = self.0.filter(|chase| own < chase.target && chase.target <= best);
        let open = open.map(|chase| {
            let gone = own.saturating_sub(chase.start);
            Chase {
                keeps_pace: gone > 0 && gone.saturating_add(gone / 3) >= best - chase.target,
                ..chase
            }
        });
        let new = Chase { target: best, since: now, start: own, keeps_pace: false };
        self.0 = open.or((own < best).then_some(new));
    }

    fn is_within(&self, limit: Duration, now: Instant) -> bool {
        self.0.is_none_or(|chase| now - chase.since < limit)
    }

    fn keeps_pace_within(&self, limit: Duration, now: Instant) -> bool {
        self.0.is_some_and(|chase| chase.keeps_pace) && self.is_within(limit, now)
    }
}

impl<Way> Default for Roster<Way> {
    fn default() -> Self {
        Self { builders: BTreeMap::new(), chosen: None, leads: false }
    }
}

impl<Way> Roster<Way> {
    pub fn knows(&self, builder: u64) -> bool {
        self.builders.contains_key(&builder)
    }

    /// It is the same on every sequencer that hears from the same builders.
    pub fn place_of(&self, builder: u64) -> usize {
        self.builders.range(..builder).count()
    }

    /// Those in earlier places that could pass it batches, the nearest first. So the builders form a
    /// line, and only its head takes batches from the sequencers.
    pub fn ahead_of(&self, builder: u64, now: Instant) -> impl Iterator<Item = &Way> {
        let earlier = self.builders.range(..builder).rev().map(|(_, heard)| heard);
        let keeps_up = move |it: &&Heard<Way>| {
            it.outlook.is_some() && it.is_recent(now) && it.in_batches.is_within(LAG_MAX, now)
        };
        earlier.filter(keeps_up).map(|heard| &heard.way)
    }

    /// `way` counts only for a builder that is new. Returns whether it is to post, on the leader.
    pub fn take_report(
        &mut self,
        at: Instant,
        builder: u64,
        way: Way,
        outlook: Option<Outlook>,
        posting: Posting,
    ) -> Option<bool> {
        let (in_batches, in_blocks, in_proofs) = Default::default();
        let new = Heard { way, at, outlook, posting, in_batches, in_blocks, in_proofs };
        let heard = self.builders.entry(builder).or_insert(new);
        (heard.at, heard.outlook, heard.posting) = (at, outlook, posting);
        self.leads.then_some(self.is_chosen(builder))
    }

    pub fn is_chosen(&self, builder: u64) -> bool {
        self.chosen == Some(builder)
    }

    /// Forgets the builders that have gone, and chooses among the rest. Call it many times a second.
    pub fn choose(&mut self, now: Instant, leads: bool) {
        self.builders.retain(|_, heard| now - heard.at < LEASE);
        let progress = |it: &Outlook| (it.built, u64::from(it.ledger_height()), it.proven);
        let all = self.builders.values().filter_map(|heard| heard.outlook.as_ref()).map(progress);
        let (batches, blocks, proofs) =
            all.fold((0, 0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1), a.2.max(b.2)));
        for heard in self.builders.values_mut() {
            let own = heard.outlook.as_ref().map_or((0, 0, 0), progress);
            heard.in_batches.update(now, own.0, batches);
            heard.in_blocks.update(now, own.1, blocks);
            heard.in_proofs.update(now, own.2, proofs);
        }
        // A follower goes by who says that it posts, so a change of leader does not change that.
        self.chosen = self.chosen.filter(|_| self.leads);
        (self.chosen, self.leads) = (self.ranked(now).first().copied(), leads);
    }

    /// That of the chosen builder.
    pub fn outlook(&self) -> Option<Outlook> {
        self.builders.get(&self.chosen?)?.outlook
    }

    pub fn most_built(&self) -> Option<u64> {
        self.builders.values().filter_map(|heard| Some(heard.outlook?.built)).max()
    }

    pub fn lacks_bond(&self) -> bool {
        self.builders.values().any(|heard| heard.posting.lacks_bond)
    }

    pub fn all(&self) -> impl Iterator<Item = &Way> {
        self.builders.values().map(|heard| &heard.way)
    }

    /// Those that could settle now, the fittest first.
    pub fn by_fitness(&self, now: Instant) -> impl Iterator<Item = &Way> {
        self.ranked(now).into_iter().map(|builder| &self.builders[&builder].way)
    }

    /// A change wastes the groups that are being aggregated, so the chosen one stays among equals.
    fn ranked(&self, now: Instant) -> Vec<u64> {
        let working = || self.builders.iter().filter_map(|(id, it)| Some((*id, it, it.outlook?)));
        let most_slots = working().map(|(.., outlook)| outlook.slots()).max().unwrap_or(0);
        let most_room = working().map(|(.., outlook)| outlook.disk_room).max().unwrap_or(0);
        let mut ranked: Vec<_> = working().collect();
        ranked.sort_by_key(|(id, heard, outlook)| {
            // Builders that are all behind take turns at being ahead, and none would post sooner.
            let stays =
                heard.posting.posts && heard.in_batches.keeps_pace_within(STEADY_LAG_MAX, now);
            let fitness = [
                heard.is_recent(now),
                heard.in_blocks.is_within(LAG_MAX, now),
                outlook.slots() > 0,
                !heard.posting.is_stuck,
                heard.in_proofs.is_within(PROOF_LAG_MAX, now),
                2 * outlook.slots() > most_slots,
                stays || heard.in_batches.is_within(LAG_MAX, now),
                outlook.disk_room >= DISK_ROOM_MIN || outlook.disk_room > most_room / 2,
            ];
            Reverse((fitness, self.chosen == Some(*id), heard.posting.posts, outlook.built))
        });
        ranked.into_iter().map(|(id, ..)| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    const IDLE: Posting = Posting { posts: false, is_stuck: false, lacks_bond: false };
    const POSTS: Posting = Posting { posts: true, ..IDLE };

    struct World {
        roster: Roster<u64>,
        now: Instant,
        steps: u64,
    }

    fn outlook(built: u64, slots: usize) -> Option<Outlook> {
        let mut outlook = Outlook::at_rest(Duration::from_secs(12), slots);
        outlook.built = built;
        Some(outlook)
    }

    impl World {
        /// Builder 1 posts.
        fn new() -> Self {
            let mut world = Self { roster: Roster::default(), now: Instant::now(), steps: 0 };
            assert_eq!(world.run(1, |_| vec![(1, outlook(0, 8))]), Some(1));
            world
        }

        /// Takes the `reports` of each step, and returns the builder that posts at the end.
        fn run(
            &mut self,
            steps: u64,
            reports: impl Fn(u64) -> Vec<(u64, Option<Outlook>)>,
        ) -> Option<u64> {
            for _ in 0..steps {
                (self.now, self.steps) = (self.now + STEP, self.steps + 1);
                for (builder, outlook) in reports(self.steps) {
                    self.roster.take_report(self.now, builder, builder, outlook, IDLE);
                }
                self.roster.choose(self.now, true);
            }
            self.roster.chosen
        }
    }

    #[test]
    fn a_builder_that_is_a_little_behind_keeps_the_lead_and_a_slow_one_loses_it() {
        let mut world = World::new();
        let a_little_behind = |step| vec![(1, outlook(step, 8)), (2, outlook(step + 10, 8))];
        assert_eq!(world.run(100, a_little_behind), Some(1));
        let slow = |step| vec![(1, outlook(50 + step / 2, 8)), (2, outlook(step + 10, 8))];
        assert_eq!(world.run(60, slow), Some(2));
    }

    #[test]
    fn a_poster_that_builds_as_fast_as_the_best_may_be_seconds_behind_it() {
        let chosen = |built: fn(u64) -> u64| {
            let World { mut roster, mut now, .. } = World::new();
            let choices = (0..300).map(|step| {
                now += STEP;
                roster.take_report(now, 1, 1, outlook(built(step), 8), POSTS);
                roster.take_report(now, 2, 2, outlook(200 + step, 8), IDLE);
                roster.choose(now, true);
                roster.chosen
            });
            choices.take_while(|chosen| *chosen == Some(1)).count()
        };
        let (steady, far_behind) = (chosen(|step| 150 + step), chosen(|step| step));
        assert_eq!([steady, far_behind, chosen(|step| 150 + step / 2)], [300, 120, 20]);
    }

    #[test]
    fn a_builder_that_is_silent_or_lacks_its_trees_or_disk_or_most_provers_loses_the_lead() {
        for first in
            [None, Some(None), Some(outlook(0, 4)), Some(outlook(0, 8).map(|it| it.within(9)))]
        {
            let reports =
                |_| first.map(|it| (1, it)).into_iter().chain([(2, outlook(0, 8))]).collect();
            assert_eq!(World::new().run(11, reports), Some(2));
        }
    }

    #[test]
    fn among_builders_that_are_short_of_disk_the_lead_goes_to_one_with_far_more() {
        let chosen = |rooms: [usize; 2]| {
            let reports = |_| (1..).zip(rooms.map(|it| Some(outlook(0, 8)?.within(it)))).collect();
            World::new().run(1, reports).unwrap()
        };
        assert_eq!([[0, 9000], [4000, 9000], [5000, 9000], [0, 0]].map(chosen), [2, 2, 1, 1]);
    }

    #[test]
    fn a_builder_that_goes_without_the_proofs_that_another_has_loses_the_lead() {
        let (mut world, mut ahead) = (World::new(), outlook(1, 8));
        ahead.as_mut().unwrap().proven = 1;
        let reports = |_| vec![(1, outlook(1, 8)), (2, ahead)];
        assert_eq!([world.run(100, reports), world.run(1, reports)], [Some(1), Some(2)]);
    }

    #[test]
    fn a_builder_whose_posts_are_stuck_loses_the_lead_only_to_one_whose_posts_are_not() {
        let World { mut roster, now, .. } = World::new();
        let mut chosen = |stuck: [bool; 2]| {
            for (builder, is_stuck) in (1..).zip(stuck) {
                roster.take_report(
                    now,
                    builder,
                    builder,
                    outlook(0, 8),
                    Posting { is_stuck, ..IDLE },
                );
            }
            roster.choose(now, true);
            roster.chosen.unwrap()
        };
        assert_eq!(
            [[true, true], [true, false], [true, true], [false, false]].map(&mut chosen),
            [1, 2, 2, 2]
        );
    }

    #[test]
    fn the_line_of_builders_passes_over_one_that_is_silent_or_slow_or_lacks_its_trees() {
        for (second, upstream) in
            [(Some(outlook(9, 8)), 2), (None, 1), (Some(outlook(0, 8)), 1), (Some(None), 1)]
        {
            let mut world = World::new();
            let others = [1, 3].map(|builder| (builder, outlook(9, 8)));
            world.run(1, |_| vec![(2, outlook(0, 8))]);
            world.run(25, |_| second.map(|it| (2, it)).into_iter().chain(others).collect());
            let nearest = |builder| world.roster.ahead_of(builder, world.now).next().copied();
            assert_eq!([nearest(1), nearest(3)], [None, Some(upstream)]);
        }
    }

    #[test]
    fn admission_goes_by_a_lone_builder_only_until_its_lease_ends() {
        let mut world = World::new();
        world.run(29, |_| Vec::new());
        assert!(world.roster.outlook().is_some());
        world.run(1, |_| Vec::new());
        assert!(world.roster.outlook().is_none());
    }

    #[test]
    fn a_new_leader_keeps_the_builder_that_posts_and_a_follower_appoints_none() {
        let (mut roster, now) = (Roster::default(), Instant::now());
        roster.take_report(now, 1, (), outlook(9, 8), IDLE);
        roster.choose(now, false);
        assert_eq!(roster.take_report(now, 2, (), outlook(8, 8), POSTS), None);
        roster.choose(now, true);
        assert_eq!(roster.take_report(now, 2, (), outlook(8, 8), POSTS), Some(true));
        assert_eq!(roster.take_report(now, 1, (), outlook(9, 8), IDLE), Some(false));
    }
}

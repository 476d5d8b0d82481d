//! Decides who does each job. It has no clock and no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// The leader does all jobs itself while they need less than one in so many of its cores, as a call adds
/// a round trip. On eight cores, that is up to about 10,000 trades a second.
const CORES_FOR_ONE: u32 = 12;
/// It also keeps a burst that this share of its cores could work off in this time.
const BURST: Duration = Duration::from_millis(100);
/// A call costs the leader about as much as a job of this size.
const COST_MIN: Duration = Duration::from_micros(250);
/// The pause before a follower is probed. It doubles with each late job, until one is in time.
const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_MAX: Duration = Duration::from_secs(1);

pub struct Dispatch {
    cores: u32,
    /// When the leader's share of its cores would have done all jobs so far.
    busy_until: Instant,
    /// By seat.
    followers: BTreeMap<usize, Follower>,
}

struct Follower {
    standing: Standing,
    /// The cost of the jobs that it has.
    load: Duration,
    pause: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Prompt,
    /// It is probed from this time on. No order waits for a probe, so a dead follower costs only one wait.
    Resting(Instant),
    Probed,
}

#[derive(Default)]
pub struct Choice {
    /// `None` leaves the job to the leader.
    pub follower: Option<usize>,
    pub to_probe: Vec<usize>,
}

impl Dispatch {
    pub fn new(cores: usize, seats: impl Iterator<Item = usize>, now: Instant) -> Self {
        let follower = || Follower {
            standing: Standing::Resting(now),
            load: Duration::ZERO,
            pause: PAUSE_MIN,
        };
        let followers = seats.map(|seat| (seat, follower())).collect();
        Self { cores: cores as u32, busy_until: now, followers }
    }

    /// Whether a large job would go to a follower now.
    pub fn is_offloading(&self, now: Instant) -> bool {
        self.is_heavy(now) && self.followers.values().any(|it| it.standing == Standing::Prompt)
    }

    fn is_heavy(&self, now: Instant) -> bool {
        self.busy_until > now + BURST
    }

    /// The outcome of the job and of each probe must be noted.
    pub fn choose(&mut self, cost: Duration, now: Instant) -> Choice {
        let busy_until = self.busy_until.max(now) + cost * CORES_FOR_ONE / self.cores;
        self.busy_until = busy_until.min(now + 2 * BURST);
        let mut choice = Choice::default();
        if !self.is_heavy(now) || cost < COST_MIN {
            return choice;
        }
        for (seat, follower) in &mut self.followers {
            if matches!(follower.standing, Standing::Resting(until) if until <= now) {
                follower.standing = Standing::Probed;
                choice.to_probe.push(*seat);
            }
        }
        let prompt = self.followers.iter_mut().filter(|(_, it)| it.standing == Standing::Prompt);
        if let Some((seat, follower)) = prompt.min_by_key(|(_, it)| it.load) {
            follower.load += cost;
            choice.follower = Some(*seat);
        }
        choice
    }

    pub fn note_job(&mut self, seat: usize, cost: Duration, is_in_time: bool, now: Instant) {
        let follower = self.followers.get_mut(&seat).expect("it was chosen");
        follower.load -= cost;
        match (follower.standing, is_in_time) {
            (Standing::Prompt, true) => follower.pause = PAUSE_MIN,
            (Standing::Prompt, false) => {
                follower.standing = Standing::Resting(now + follower.pause);
                follower.pause = PAUSE_MAX.min(2 * follower.pause);
            }
            (Standing::Resting(_) | Standing::Probed, _) => {}
        }
    }

    pub fn note_probe(&mut self, seat: usize, is_in_time: bool, now: Instant) {
        let follower = self.followers.get_mut(&seat).expect("it was chosen");
        follower.standing =
            if is_in_time { Standing::Prompt } else { Standing::Resting(now + follower.pause) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Plays a job in each millisecond, on eight cores. `answers` is given a seat, the millisecond and
    /// whether it is a probe. Returns who got each job, and the number of probes.
    fn play(
        costs: impl Iterator<Item = Duration>,
        answers: impl Fn(usize, u32, bool) -> bool,
    ) -> (Vec<Option<usize>>, usize) {
        let start = Instant::now();
        let mut dispatch = Dispatch::new(8, [1, 2].into_iter(), start);
        let (mut chosen, mut probes, mut last) = (Vec::new(), 0, None);
        for (cost, ms) in costs.zip(0..) {
            let now = start + ms * MS;
            let Choice { follower, to_probe } = dispatch.choose(cost, now);
            if let Some((seat, cost)) = std::mem::replace(&mut last, follower.zip(Some(cost))) {
                dispatch.note_job(seat, cost, answers(seat, ms, false), now);
            }
            probes += to_probe.len();
            to_probe.into_iter().for_each(|it| dispatch.note_probe(it, answers(it, ms, true), now));
            chosen.push(follower);
        }
        (chosen, probes)
    }

    fn cores_for(cores: f64, ms: usize) -> impl Iterator<Item = Duration> {
        std::iter::repeat_n(MS.mul_f64(cores), ms)
    }

    fn count(chosen: &[Option<usize>]) -> [usize; 3] {
        [None, Some(1), Some(2)].map(|who| chosen.iter().filter(|it| **it == who).count())
    }

    #[test]
    fn a_light_load_and_a_short_burst_make_no_call() {
        let costs = cores_for(0.5, 1000).chain(cores_for(4.0, 10)).chain(cores_for(0.5, 1000));
        let (chosen, probes) = play(costs, |_, _, _| true);
        assert_eq!((count(&chosen), probes), ([2010, 0, 0], 0));
    }

    #[test]
    fn followers_share_a_heavy_load_for_as_long_as_it_lasts() {
        let (chosen, probes) =
            play(cores_for(2.0, 1100).chain(cores_for(0.2, 500)), |_, _, _| true);
        assert_eq!((count(&chosen[100..1100]), probes), ([0, 500, 500], 2));
        assert_eq!(count(&chosen[1300..]), [300, 0, 0]);
    }

    #[test]
    fn a_follower_that_dies_misses_one_job_and_is_used_again_once_it_answers() {
        let (chosen, _) = play(cores_for(2.0, 3000), |seat, ms, _| seat == 2 || ms / 1000 != 1);
        assert_eq!(count(&chosen[1001..2000]), [0, 0, 999]);
        assert_eq!(count(&chosen[2100..]), [0, 450, 450]);
    }

    #[test]
    fn a_follower_that_is_quick_only_with_probes_gets_a_job_a_second() {
        let (chosen, _) = play(cores_for(2.0, 12_000), |seat, _, is_probe| seat == 2 || is_probe);
        assert!((9..=10).contains(&count(&chosen[2000..])[1]));
    }
}

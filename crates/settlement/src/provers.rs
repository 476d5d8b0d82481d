//! The provers that have checked in, and how far each is believed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use veil_api::overview::{ProverProgress, ProverState};
use veil_api::proving::{JobId, LEASE};

use crate::speed::Work;

const NAME_CHARS_MAX: usize = 40;
const PROVERS_MAX: usize = 4096;
/// Copies of one prover's folder may run side by side, but cannot crowd the others out.
const RUNS_OF_CERTIFICATE_MAX: usize = 256;
/// How long a silent prover is still listed, as down.
const MEMORY: Duration = Duration::from_secs(3600);
/// How long a prover gets no jobs after a wrong proof, and no groups after holding one up.
const BAR: Duration = Duration::from_secs(120);

/// One process of a prover, which is called a run. Whoever has a certificate can invent any number
/// of runs, so a rule that guards against a dishonest prover must look at the certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId {
    /// The start of its fingerprint.
    pub certificate: u64,
    pub run: u64,
}

impl WorkerId {
    fn runs_of(certificate: u64) -> RangeInclusive<Self> {
        Self { certificate, run: 0 }..=Self { certificate, run: u64::MAX }
    }
}

#[cfg(test)]
impl From<u64> for WorkerId {
    /// Makes a worker that shares its certificate with no other.
    fn from(certificate: u64) -> Self {
        Self { certificate, run: 0 }
    }
}

/// What a prover says of itself.
#[derive(Debug, Clone, Default)]
pub struct Claims {
    pub name: String,
    pub slots: usize,
    pub proof_cost: Duration,
    pub is_short_of_cores: bool,
}

pub struct Prover {
    pub claims: Claims,
    /// It has proven a batch, and no later worker has beaten it to a proof since.
    pub delivers: bool,
    /// A batch that it was given only to show that it delivers.
    pub trial: Option<JobId>,
    pub is_trial_called_off: bool,
    /// Its proofs of batches that were the first to arrive.
    pub proofs: u64,
    pub known_since: Instant,
    seen: Instant,
    /// When it last checked in after being down, and the time before that.
    back_at: [Option<Instant>; 2],
    barred_at: Option<Instant>,
    held_up_group_at: Option<Instant>,
}

impl Prover {
    pub fn state(&self, now: Instant) -> ProverState {
        if now - self.seen > LEASE {
            ProverState::Down
        } else if self.barred_at.is_some_and(|since| now - since < BAR) {
            ProverState::Barred
        } else {
            ProverState::Up
        }
    }

    /// The ends of its last two spells of being down, the latest first.
    fn last_downs(&self, now: Instant) -> [Option<Instant>; 2] {
        if self.state(now) == ProverState::Down {
            [Some(now), self.back_at[0]]
        } else {
            self.back_at
        }
    }

    /// Whether it was down just once in the last `time`. One that keeps going down is simply slow.
    pub fn hung_within(&self, now: Instant, time: Duration) -> bool {
        self.last_downs(now).map(|at| at.is_some_and(|at| now - at <= time)) == [true, false]
    }

    fn bar(&mut self, now: Instant) {
        (self.barred_at, self.delivers) = (Some(now), false);
    }

    pub fn held_up_group(&mut self, now: Instant) {
        self.held_up_group_at = Some(now);
    }

    fn holds_up_groups(&self, now: Instant) -> bool {
        self.held_up_group_at.is_some_and(|since| now - since < BAR)
    }
}

/// What one certificate has proven, in rounds that are as long as a full batch's proof.
struct Output {
    round_began: Instant,
    in_round: Work,
    in_best_round: Work,
}

#[derive(Default)]
pub struct Provers {
    all: BTreeMap<WorkerId, Prover>,
    /// The runs whose proofs were lately wrong, and when. They outlast the runs' own entries.
    wrong: BTreeMap<WorkerId, Instant>,
    outputs: BTreeMap<u64, Output>,
}

impl Provers {
    /// Returns whether the prover may work.
    pub fn check_in(&mut self, now: Instant, worker: WorkerId, claims: &Claims) -> bool {
        if !self.all.contains_key(&worker) && !self.make_room(now, worker.certificate) {
            return false;
        }
        let prover = self.all.entry(worker).or_insert_with(|| Prover {
            claims: Claims::default(),
            delivers: false,
            trial: None,
            is_trial_called_off: false,
            proofs: 0,
            known_since: now,
            seen: now,
            back_at: [None; 2],
            barred_at: None,
            held_up_group_at: None,
        });
        prover.claims =
            Claims { name: claims.name.chars().take(NAME_CHARS_MAX).collect(), ..*claims };
        prover.back_at = prover.last_downs(now);
        prover.seen = now;
        let barred_at = Self::certificate_barred_at(&self.wrong, now, worker.certificate);
        if let Some(since) = barred_at.filter(|_| !prover.delivers) {
            prover.bar(since);
        }
        prover.state(now) == ProverState::Up
    }

    /// Bars `worker` from jobs, because it has returned a wrong proof.
    pub fn bar(&mut self, now: Instant, worker: WorkerId) {
        self.update(worker, |prover| prover.bar(now));
        if Self::certificate_barred_at(&self.wrong, now, worker.certificate).is_none() {
            self.wrong.retain(|run, at| run.certificate != worker.certificate || now - *at < BAR);
            self.wrong.insert(worker, now);
        }
    }

    /// Whether its proofs are not worth checking, even if it has never checked in.
    pub fn is_barred(&self, now: Instant, worker: WorkerId) -> bool {
        let since = self.get(worker).and_then(|prover| prover.barred_at);
        since.is_some_and(|since| now - since < BAR)
            || (!self.delivers(worker)
                && Self::certificate_barred_at(&self.wrong, now, worker.certificate).is_some())
    }

    /// A single run with a wrong proof may be one bad machine among several that share a
    /// certificate. After a second, all of the certificate's runs that have not delivered a good
    /// proof are barred, so that a new name does not escape the bar.
    fn certificate_barred_at(
        wrong: &BTreeMap<WorkerId, Instant>,
        now: Instant,
        certificate: u64,
    ) -> Option<Instant> {
        let mut times = wrong.range(WorkerId::runs_of(certificate)).map(|(_, at)| *at);
        Some(times.next()?.max(times.next()?)).filter(|since| now - *since < BAR)
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Prover> {
        self.all.get(&worker)
    }

    pub fn update(&mut self, worker: WorkerId, change: impl FnOnce(&mut Prover)) {
        self.all.entry(worker).and_modify(change);
    }

    pub fn delivers(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|prover| prover.delivers)
    }

    pub fn up(&self, now: Instant) -> impl Iterator<Item = (WorkerId, &Prover)> {
        let all = self.all.iter().map(|(worker, prover)| (*worker, prover));
        all.filter(move |(_, prover)| prover.state(now) == ProverState::Up)
    }

    /// What the provers say that a full batch costs. It is the lower median, by certificate, so that no
    /// one prover can make every job look on time.
    pub fn claimed_cost(&self, now: Instant) -> Duration {
        let mut least = BTreeMap::new();
        for (worker, Prover { claims, .. }) in self.up(now) {
            let cost = least.entry(worker.certificate).or_insert(claims.proof_cost);
            *cost = claims.proof_cost.min(*cost);
        }
        lower_median(least.into_values())
    }

    /// The lower median of the slots that the certificates claim.
    pub fn usual_slots(&self, now: Instant) -> usize {
        lower_median(self.claimed_slots(now).into_values())
    }

    /// The most slots to count on. The deadline's slack covers the loss of half, so one certificate
    /// counts for more than all the others only as far as it has proven that much at once.
    pub fn credible_slots(&self, now: Instant) -> usize {
        let claimed = self.claimed_slots(now);
        let Some((largest, most)) = claimed.iter().max_by_key(|(_, slots)| **slots) else {
            return 0;
        };
        let proven = self.outputs.get(largest).map_or(0, |it| it.in_best_round.full_batches());
        match claimed.values().sum::<usize>() - most {
            0 => *most,
            others => others + others.max(proven),
        }
    }

    /// Records the first proof of a batch. `round` is the time that a full batch takes to prove.
    pub fn note_proof(&mut self, now: Instant, certificate: u64, work: Work, round: Duration) {
        let last = self.outputs.get(&certificate);
        let (round_began, in_round) = match last {
            Some(it) if now - it.round_began < round => (it.round_began, it.in_round + work),
            _ => (now, work),
        };
        let in_best_round = last.map_or(in_round, |it| it.in_best_round.max(in_round));
        self.outputs.insert(certificate, Output { round_began, in_round, in_best_round });
    }

    /// The slots that each certificate claims.
    fn claimed_slots(&self, now: Instant) -> BTreeMap<u64, usize> {
        let mut claimed = BTreeMap::<_, usize>::new();
        for (worker, prover) in self.up(now) {
            *claimed.entry(worker.certificate).or_default() += prover.claims.slots;
        }
        claimed
    }

    /// Every later batch waits for a group, so a prover that has held up a group gets no more while
    /// other provers can take them.
    pub fn may_aggregate(&self, now: Instant, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|prover| !prover.holds_up_groups(now))
            || self.up(now).all(|(_, other)| other.holds_up_groups(now) || !other.delivers)
    }

    /// In order of name, with `prover-10` after `prover-9`.
    pub fn list(&mut self, now: Instant) -> Vec<(WorkerId, ProverProgress)> {
        self.forget_departed(now);
        let describe = |(&worker, prover): (&WorkerId, &Prover)| {
            let (name, slots) = (prover.claims.name.clone(), prover.claims.slots as u32);
            (
                worker,
                ProverProgress { name, slots, state: prover.state(now), proofs: prover.proofs },
            )
        };
        let mut provers: Vec<_> = self.all.iter().map(describe).collect();
        provers.sort_by_cached_key(|(worker, it)| (it.name.len(), it.name.clone(), *worker));
        provers
    }

    fn make_room(&mut self, now: Instant, certificate: u64) -> bool {
        let has_room = |all: &BTreeMap<WorkerId, Prover>| {
            let runs = all.keys().filter(|worker| worker.certificate == certificate).count();
            all.len() < PROVERS_MAX && runs < RUNS_OF_CERTIFICATE_MAX
        };
        self.forget_departed(now);
        if !has_room(&self.all) {
            self.all.retain(|_, prover| prover.state(now) != ProverState::Down);
        }
        has_room(&self.all)
    }

    /// A restarted prover has a new id, so a silent one goes once its name is heard again.
    fn forget_departed(&mut self, now: Instant) {
        let mut last_heard = BTreeMap::new();
        for Prover { claims, seen, .. } in self.all.values() {
            let last = last_heard.entry(claims.name.clone()).or_insert(*seen);
            *last = (*last).max(*seen);
        }
        self.all.retain(|_, Prover { claims, seen, .. }| {
            now - *seen <= if last_heard[&claims.name] > *seen { LEASE } else { MEMORY }
        });
        self.outputs.retain(|it, _| self.all.range(WorkerId::runs_of(*it)).next().is_some());
    }
}

fn lower_median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(name: &str) -> Claims {
        Claims { name: name.into(), slots: 4, ..Claims::default() }
    }

    fn states(provers: &mut Provers, now: Instant) -> Vec<(u64, ProverState)> {
        provers
            .list(now)
            .into_iter()
            .map(|(worker, prover)| (worker.certificate, prover.state))
            .collect()
    }

    #[test]
    fn a_silent_prover_is_down_until_its_successor_checks_in() {
        let (mut provers, start) = (Provers::default(), Instant::now());
        let later = start + 2 * LEASE;
        provers.check_in(start, 1.into(), &named("a"));
        provers.check_in(later, 3.into(), &named("b"));
        provers.bar(later, 3.into());
        assert_eq!(states(&mut provers, later), [(1, ProverState::Down), (3, ProverState::Barred)]);
        provers.check_in(later, 2.into(), &named("a"));
        assert_eq!(states(&mut provers, later), [(2, ProverState::Up), (3, ProverState::Barred)]);
        assert_eq!(states(&mut provers, later + 2 * MEMORY), []);
    }

    #[test]
    fn provers_that_have_gone_never_keep_a_new_one_out() {
        let (mut provers, start) = (Provers::default(), Instant::now());
        for worker in 0..PROVERS_MAX as u64 {
            assert!(provers.check_in(start, worker.into(), &named("")));
        }
        assert!(!provers.check_in(start, u64::MAX.into(), &named("new")));
        assert!(provers.check_in(start + 2 * LEASE, u64::MAX.into(), &named("new")));
    }

    #[test]
    fn one_certificate_neither_crowds_the_others_out_nor_sets_the_assumed_cost() {
        let (mut provers, now) = (Provers::default(), Instant::now());
        let boast = Claims { proof_cost: Duration::MAX, ..named("thief") };
        for run in 0..PROVERS_MAX as u64 {
            provers.check_in(now, WorkerId { certificate: 1, run }, &boast);
        }
        assert!(provers.check_in(now, 2.into(), &named("honest")));
        assert_eq!(provers.claimed_cost(now), Duration::ZERO);
    }

    #[test]
    fn a_second_run_with_a_wrong_proof_bars_the_untried_runs_of_its_certificate() {
        let (mut provers, start) = (Provers::default(), Instant::now());
        let run = |run| WorkerId { certificate: 1, run };
        let may_work = |provers: &mut Provers, now| {
            [run(1), run(2), run(3), 2.into()].map(|it| provers.check_in(now, it, &named("")))
        };
        assert_eq!(may_work(&mut provers, start), [true; 4]);
        provers.bar(start, run(1));
        assert_eq!(may_work(&mut provers, start), [false, true, true, true]);
        let later = start + BAR / 2;
        provers.check_in(later, run(5), &named(""));
        provers.update(run(5), |prover| prover.delivers = true);
        provers.bar(later, run(2));
        assert_eq!(may_work(&mut provers, later), [false, false, false, true]);
        assert!(provers.check_in(later, run(5), &named("")));
        assert!(!provers.check_in(start + BAR, run(4), &named("")));
        assert_eq!(may_work(&mut provers, later + BAR), [true; 4]);
    }

    #[test]
    fn a_bar_also_covers_the_proofs_of_runs_that_never_check_in() {
        let (mut provers, now) = (Provers::default(), Instant::now());
        let runs = [0, 1, 2].map(|run| WorkerId { certificate: 1, run });
        provers.check_in(now, runs[0], &Claims::default());
        provers.bar(now, runs[0]);
        assert_eq!(runs.map(|run| provers.is_barred(now, run)), [true, false, false]);
        provers.bar(now, runs[1]);
        assert_eq!(runs.map(|run| provers.is_barred(now, run)), [true; 3]);
        assert_eq!(runs.map(|run| provers.is_barred(now + BAR, run)), [false; 3]);
    }
}

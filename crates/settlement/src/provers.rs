//! The provers that have checked in, and how far each is believed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::overview::{ProverProgress, ProverState};
use veil_api::proving::{JobId, LEASE};

const NAME_CHARS_MAX: usize = 40;
const PROVERS_MAX: usize = 4096;
/// Copies of one prover's folder may run side by side, but cannot crowd the others out.
const RUNS_OF_CERTIFICATE_MAX: usize = 256;
/// How long a silent prover is still listed, as down.
const MEMORY: Duration = Duration::from_secs(3600);
/// How long a prover gets no jobs after a wrong proof, and no groups after holding one up.
const BAR: Duration = Duration::from_secs(120);

/// One run of a prover. Whoever has a certificate can name as many runs as they like, so no rule that
/// guards against a prover may go by the run alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId {
    /// The start of its fingerprint.
    pub certificate: u64,
    pub run: u64,
}

#[cfg(test)]
impl From<u64> for WorkerId {
    /// With a certificate of its own.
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
}

pub struct Prover {
    pub claims: Claims,
    /// It has proven a batch, and no later worker has beaten it to a proof since.
    pub delivers: bool,
    /// A batch that it was given only to show that it delivers.
    pub trial: Option<JobId>,
    /// Its proofs of batches that were the first to arrive.
    pub proofs: u64,
    seen: Instant,
    /// When it last checked in after being down.
    back_at: Option<Instant>,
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

    /// The last moment at which it counted as down.
    pub fn last_down(&self, now: Instant) -> Option<Instant> {
        if self.state(now) == ProverState::Down { Some(now) } else { self.back_at }
    }

    pub fn bar(&mut self, now: Instant) {
        (self.barred_at, self.delivers) = (Some(now), false);
    }

    pub fn held_up_group(&mut self, now: Instant) {
        self.held_up_group_at = Some(now);
    }

    fn holds_up_groups(&self, now: Instant) -> bool {
        self.held_up_group_at.is_some_and(|since| now - since < BAR)
    }
}

#[derive(Default)]
pub struct Provers(BTreeMap<WorkerId, Prover>);

impl Provers {
    /// Returns whether the prover may work.
    pub fn check_in(&mut self, now: Instant, worker: WorkerId, claims: &Claims) -> bool {
        if !self.0.contains_key(&worker) && !self.make_room(now, worker.certificate) {
            return false;
        }
        let prover = self.0.entry(worker).or_insert_with(|| Prover {
            claims: Claims::default(),
            delivers: false,
            trial: None,
            proofs: 0,
            seen: now,
            back_at: None,
            barred_at: None,
            held_up_group_at: None,
        });
        prover.claims =
            Claims { name: claims.name.chars().take(NAME_CHARS_MAX).collect(), ..*claims };
        prover.back_at = prover.last_down(now);
        prover.seen = now;
        prover.state(now) == ProverState::Up
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Prover> {
        self.0.get(&worker)
    }

    pub fn update(&mut self, worker: WorkerId, change: impl FnOnce(&mut Prover)) {
        self.0.entry(worker).and_modify(change);
    }

    pub fn delivers(&self, worker: WorkerId) -> bool {
        self.get(worker).is_some_and(|prover| prover.delivers)
    }

    pub fn up(&self, now: Instant) -> impl Iterator<Item = (WorkerId, &Prover)> {
        let all = self.0.iter().map(|(worker, prover)| (*worker, prover));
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
        let mut costs = Vec::from_iter(least.into_values());
        costs.sort_unstable();
        costs.get(costs.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Every later batch waits for a group, so one that has held a group up gets none while others can.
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
        let mut provers: Vec<_> = self.0.iter().map(describe).collect();
        provers.sort_by_cached_key(|(worker, it)| (it.name.len(), it.name.clone(), *worker));
        provers
    }

    fn make_room(&mut self, now: Instant, certificate: u64) -> bool {
        let has_room = |all: &BTreeMap<WorkerId, Prover>| {
            let runs = all.keys().filter(|worker| worker.certificate == certificate).count();
            all.len() < PROVERS_MAX && runs < RUNS_OF_CERTIFICATE_MAX
        };
        self.forget_departed(now);
        if !has_room(&self.0) {
            self.0.retain(|_, prover| prover.state(now) != ProverState::Down);
        }
        has_room(&self.0)
    }

    /// A restarted prover has a new id, so a silent one goes once its name is heard again.
    fn forget_departed(&mut self, now: Instant) {
        let mut last_heard = BTreeMap::new();
        for Prover { claims, seen, .. } in self.0.values() {
            let last = last_heard.entry(claims.name.clone()).or_insert(*seen);
            *last = (*last).max(*seen);
        }
        self.0.retain(|_, Prover { claims, seen, .. }| {
            now - *seen <= if last_heard[&claims.name] > *seen { LEASE } else { MEMORY }
        });
    }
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
        provers.update(3.into(), |prover| prover.bar(later));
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
}

//! A stolen prover whose proofs are all valid, beside the small pool.

use veil_api::proving::SLOTS_MAX;

use super::*;

/// The first is the most that a thief can claim a proof to cost, and still have all of its slots count.
/// The second tries to stretch the pool's patience.
const CLAIMS: [Duration; 2] = [Duration::from_secs(60), Duration::MAX];

impl World {
    /// It is heard before the others in each second.
    pub(super) fn run_thief(&mut self) {
        let (now, second, worker) = (self.now(), self.second, self.machines.workers.into());
        let dawdles = self.fault == Fault::ThiefDawdles;
        let (jobs, others) = self.workers.split_last_mut().unwrap();
        let is_due = |job: &JobId, done: &mut u64| match dawdles {
            true => others.iter().filter_map(|it| it.get(job)).any(|done| *done <= second),
            false => *done <= second,
        };
        for (job, _) in jobs.extract_if(.., is_due) {
            self.tracker.proven(now, worker, &job, Duration::ZERO);
        }
        let report = Report {
            worker,
            claims: Claims {
                name: "thief".into(),
                slots: SLOTS_MAX,
                proof_cost: self.thiefs_claim,
                ..Claims::default()
            },
            room: if dawdles { SLOTS_MAX } else { usize::from(jobs.is_empty()) },
            working: jobs.keys().copied().collect(),
            finished: BTreeSet::new(),
        };
        let instructions = self.tracker.check_in(now, &report, true);
        jobs.retain(|job, _| !instructions.abandon.contains(job));
        jobs.extend(instructions.start.into_iter().map(|job| (job, second + 30)));
    }
}

fn robbed(seed: u64, fault: Fault, rate: usize, thiefs_claim: Duration) -> World {
    let rate = |second| if second < TRAFFIC_S { rate } else { 0 };
    World { thiefs_claim, ..World::new(seed, fault) }.run_with(rate, 3 * TRAFFIC_S)
}

fn assert_in_time(fault: Fault, rate: usize) {
    for (claim, seed) in CLAIMS.into_iter().flat_map(|claim| (0..20).map(move |seed| (claim, seed)))
    {
        let wait = robbed(seed, fault, rate, claim).longest_wait_s;
        let run = format!("seed {seed}, {rate}/s, claiming {claim:?}");
        assert!(wait <= DEADLINE_S, "{run}: a receipt was late, after {wait} s");
    }
}

#[test]
fn no_receipt_of_an_overload_is_late_when_a_thief_that_delivers_claims_slots_that_it_lacks() {
    assert_in_time(Fault::ThiefBoasts, CAPACITY * 10);
}

#[test]
fn no_receipt_is_late_when_a_thief_holds_up_every_job_of_a_load_that_the_others_can_carry() {
    for rate in [1, 30, CAPACITY / 3, CAPACITY * 9 / 10] {
        assert_in_time(Fault::ThiefDawdles, rate);
    }
}

/// A known limit, see journal/bugs/stolen_prover_holds_jobs.md.
#[test]
#[should_panic(expected = "a receipt was late")]
fn no_receipt_of_an_overload_is_late_when_a_thief_outproves_the_others_but_holds_up_every_job() {
    assert_in_time(Fault::ThiefDawdles, CAPACITY * 10);
}

/// As is this.
#[test]
#[should_panic(expected = "trades were refused")]
fn no_trade_that_the_others_could_carry_is_refused_when_a_thief_holds_up_every_job() {
    let refused_s = robbed(0, Fault::ThiefDawdles, CAPACITY / 3, CLAIMS[0]).refused_at.len();
    assert!(refused_s == 0, "trades were refused for {refused_s} s");
}

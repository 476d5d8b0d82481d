use veil_protocol::{Refusal, Unavailable};

use super::*;
use crate::admission::Gate;
use crate::posting_cost::ACTION_BYTES;
use crate::provers::Claims;
use crate::speed::Pace;

#[test]
fn old_batches_are_excused_only_while_the_first_is_newly_proven_whoever_posts() {
    let (start, block) = (Instant::now(), Duration::from_secs(12));
    let (at, mut tracker) =
        (|blocks: u32| start + block * blocks, Tracker::new(start, block, 7200));
    tracker.observe(start, LedgerView { block_bytes: 1 << 20, ..LedgerView::default() });
    let ids = [0, 1, 2].map(|number| JobId::of_batch(number, [0; 32]));
    for (id, built_at) in ids.into_iter().zip([0, 1, 29]) {
        let (cost, work, rows) = (tracker.full_cost, Work::FULL, FULL_BATCH_ROWS);
        tracker.batch_built(at(built_at), Built { id, height: 0, actions: 1, cost, work, rows });
    }
    let claims = Claims { name: "hung".into(), slots: 1, ..Claims::default() };
    let (working, finished) = Default::default();
    let report = Report { worker: 1.into(), claims, room: 0, working, finished };
    // The builder loses the posting and gets it back, and no group is ever proven.
    let age_at = |tracker: &mut Tracker, blocks| {
        for leading in [false, true] {
            tracker.check_in(at(blocks), &report, leading);
        }
        tracker.posting(at(blocks)).oldest_age
    };

    assert!(tracker.proven(at(20), report.worker, &ids[1], block));
    assert_eq!(age_at(&mut tracker, 30), block * 30, "the first is not proven");
    assert!(tracker.proven(at(30), report.worker, &ids[0], block));
    assert_eq!(age_at(&mut tracker, 31), block * 2, "only the third counts");
    assert_eq!(age_at(&mut tracker, 34), block * 5);
    assert_eq!(age_at(&mut tracker, 35), block * 35, "posting has failed");
}

const BLOCK: Duration = Duration::from_secs(12);

fn idle_report(worker: u64) -> Report {
    let claims = Claims { name: "prover".into(), slots: 1, ..Claims::default() };
    let (working, finished) = Default::default();
    Report { worker: worker.into(), claims, room: 1, working, finished }
}

/// With one idle prover, on a ledger whose blocks hold `block_bytes`.
fn idle_tracker(now: Instant, block_bytes: u64) -> Tracker {
    let mut tracker = Tracker::new(now, BLOCK, 7200);
    tracker.full_cost = PostingCost::of(RulesVersion::Third, BATCH_ACTIONS_MAX, 0);
    tracker.observe(now, LedgerView { block_bytes, funds: u128::MAX, ..LedgerView::default() });
    tracker.check_in(now, &idle_report(1), true);
    tracker
}

fn build(tracker: &mut Tracker, now: Instant, number: u64, actions: usize) -> JobId {
    let id = JobId::of_batch(number, [0; 32]);
    let (cost, work) = (PostingCost::of(RulesVersion::Third, actions, 0), Work::of(actions, 0));
    tracker.batch_built(now, Built { id, height: 0, actions, cost, work, rows: 1000 });
    id
}

fn room(tracker: &mut Tracker, now: Instant) -> Result<usize, Refusal> {
    Gate::default().room(now, &tracker.outlook(now), 0)
}

#[test]
fn what_is_admitted_fits_the_blocks_of_the_budget_with_its_own_proof() {
    let now = Instant::now();
    for block_kib in [10, 12, 16, 24] {
        let actions = room(&mut idle_tracker(now, block_kib << 10), now).unwrap() as u64;
        let blocks = (actions * ACTION_BYTES + LONE_BATCH_BYTES).div_ceil(block_kib << 10);
        assert!((15..=17).contains(&blocks), "{block_kib} KiB: {blocks} blocks");
    }
    let refusal = Unavailable::PostingBacklog.retry_after(BLOCK / 4);
    assert_eq!(room(&mut idle_tracker(now, 8 << 10), now), Err(refusal));
}

#[test]
fn each_small_group_that_waits_is_charged_a_whole_proof() {
    let now = Instant::now();
    let mut tracker = idle_tracker(now, 16 << 10);
    for number in 0..3 {
        let id = build(&mut tracker, now, number, 10);
        tracker.proven(now, 1.into(), &id, Duration::ZERO);
        tracker.check_in(now, &idle_report(1), true);
    }
    assert_eq!(tracker.bytes_waiting(), 3 * (LONE_BATCH_BYTES + 10 * ACTION_BYTES));
}

#[test]
fn a_job_during_which_its_prover_hung_does_not_set_the_pace() {
    for checks_in_first in [false, true] {
        let (start, hang) = (Instant::now(), BLOCK * 55);
        let mut tracker = idle_tracker(start, 128 << 20);
        let before = tracker.outlook(start).pool;
        let id = build(&mut tracker, start, 0, 80);
        let mut now = start;
        for task in [Task::Prove, Task::Aggregate] {
            let job = JobId { task, ..id };
            assert_eq!(tracker.check_in(now, &idle_report(1), true).start, [job]);
            now += hang;
            if checks_in_first {
                let report = Report { finished: [job].into(), ..idle_report(1) };
                tracker.check_in(now, &report, true);
            }
            assert!(tracker.proven(now, 1.into(), &job, hang));
            let after = tracker.outlook(now).pool;
            assert_eq!((after.pace, after.group_pace), (before.pace, before.group_pace));
        }
    }
}

#[test]
fn a_time_that_the_builder_did_not_see_pass_does_not_slow_the_pace() {
    // The builder starts during a hang, the prover is forgotten in one, or the prover lies.
    for (is_granted, wait) in [(false, BLOCK * 55), (true, BLOCK * 1000), (true, Duration::ZERO)] {
        let start = Instant::now();
        let (mut tracker, now) = (idle_tracker(start, 128 << 20), start + wait);
        let before = tracker.outlook(start).pool.pace;
        let id = build(&mut tracker, start, 0, 80);
        if is_granted {
            assert_eq!(tracker.check_in(start, &idle_report(1), true).start, [id]);
        }
        tracker.dispatcher.refresh(now);
        tracker.dispatcher.provers.list(now);
        let worker = if is_granted { 1 } else { 2 };
        tracker.check_in(now, &Report { finished: [id].into(), ..idle_report(worker) }, true);
        assert!(tracker.proven(now, worker.into(), &id, wait.max(BLOCK * 55)));
        assert_eq!(tracker.outlook(now).pool.pace, before);
    }
}

#[test]
fn a_slow_prover_that_keeps_checking_in_sets_the_pace() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    let id = build(&mut tracker, start, 0, BATCH_ACTIONS_MAX);
    let (report, took) = (Report { working: [id].into(), ..idle_report(1) }, BLOCK * 5);
    for second in 0..took.as_secs() {
        tracker.check_in(start + Duration::from_secs(second), &report, true);
    }
    tracker.proven(start + took, 1.into(), &id, took);
    assert_eq!(tracker.outlook(start + took).pool.pace, Pace::of(Work::FULL, took));
}

#[test]
fn no_prover_is_given_a_trial_while_settlement_is_behind() {
    for (age_blocks, trials) in [(1, 1), (15, 0)] {
        let start = Instant::now();
        let mut tracker = idle_tracker(start, 128 << 20);
        let (id, now) = (build(&mut tracker, start, 0, 400), start + BLOCK * age_blocks);
        assert_eq!(tracker.check_in(now, &idle_report(1), true).start, [id]);
        assert_eq!(tracker.check_in(now, &idle_report(2), true).start.len(), trials);
    }
}

#[test]
fn provers_that_are_short_of_cores_leave_a_batch_to_its_first_holder() {
    let now = Instant::now();
    let mut tracker = idle_tracker(now, 128 << 20);
    let id = build(&mut tracker, now, 0, 400);
    for worker in [1, 2] {
        assert_eq!(tracker.check_in(now, &idle_report(worker), true).start, [id]);
    }
    let abandoned = [1, 2].map(|worker| {
        let mut report = Report { working: [id].into(), ..idle_report(worker) };
        assert_eq!(tracker.check_in(now, &report, true).abandon, []);
        report.claims.is_short_of_cores = true;
        tracker.check_in(now, &report, true).abandon
    });
    assert_eq!(abandoned, [vec![], vec![id]]);
}

#[test]
fn a_prover_that_is_spared_a_long_trial_counts_for_one_round_after_the_first_proof() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    tracker.rhythm.block_time = Duration::from_secs(2);
    tracker.dispatcher.refresh(start);
    let id = build(&mut tracker, start, 0, BATCH_ACTIONS_MAX);
    let mut two_slots = idle_report(3);
    two_slots.claims.slots = 2;
    let reports = [idle_report(1), idle_report(2), two_slots];
    let started = reports.map(|report| tracker.check_in(start, &report, true).start);
    assert_eq!(started, [vec![id], vec![], vec![id]]);

    assert!(tracker.proven(start, 1.into(), &id, Duration::from_secs(2)));
    let trusted = [0, 1, 3].map(|second| {
        let now = start + Duration::from_secs(second);
        for worker in [1, 2] {
            tracker.check_in(now, &Report { room: 0, ..idle_report(worker) }, true);
        }
        tracker.outlook(now).pool.trusted_slots
    });
    assert_eq!(trusted, [2, 2, 1]);
}

#[test]
fn a_new_pool_counts_for_no_less_after_its_first_proof_while_the_others_are_on_schedule() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    let ids = [(0, 180), (1, 2000), (2, 2000), (3, 2000)]
        .map(|(number, actions)| build(&mut tracker, start, number, actions));
    let trusted = Vec::from_iter((0..30).map(|second| {
        let now = start + Duration::from_secs(second);
        for (worker, id) in (1..).zip(ids) {
            tracker.check_in(now, &Report { working: [id].into(), ..idle_report(worker) }, true);
        }
        if second == 2 {
            assert!(tracker.proven(now, 1.into(), &ids[0], now - start));
        }
        tracker.outlook(now).pool.trusted_slots
    }));
    // At the first proof's pace, a full batch needs 18 s.
    assert_eq!([1, 2, 27, 28].map(|second| trusted[second]), [4, 4, 4, 1]);
}

/// As after an outage, with provers that share too few cores.
#[test]
fn a_pool_that_turns_out_slow_is_not_given_its_open_jobs_twice() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    let ids: Vec<_> = ([400, 130].into_iter().chain([0; 10]).zip(0..))
        .map(|(actions, number)| build(&mut tracker, start, number, actions))
        .collect();
    let (mut now, took) = (start, Duration::from_secs(7));
    while now < start + took {
        for worker in [0, 1] {
            let report = Report { working: [ids[worker]].into(), ..idle_report(worker as u64) };
            tracker.check_in(now, &report, true);
        }
        now += Duration::from_secs(1);
    }
    tracker.outlook(now);
    tracker.proven(now, 1.into(), &ids[1], took);
    for empty in &ids[2..] {
        assert_eq!(tracker.check_in(now, &idle_report(1), true).start, [*empty]);
        tracker.proven(now, 1.into(), empty, Duration::ZERO);
    }
    let pool = tracker.outlook(now).pool;
    assert_eq!(tracker.check_in(now, &idle_report(1), true).start, []);
    assert_eq!(pool.pace, Pace::of(Work::of(130, 0), took));
    assert_eq!(pool.group_pace.time_for(Work::FULL_GROUP).as_secs(), 26);
}

#[test]
fn trades_are_refused_while_reorganizations_undo_every_post() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    let (id, mut now) = (build(&mut tracker, start, 0, 10), start);
    tracker.proven(start, 1.into(), &id, Duration::ZERO);
    for height in 1..=41 {
        now = start + BLOCK * height;
        let included = u64::from(height % 2);
        tracker.observe(now, LedgerView { height, included, ..tracker.ledger() });
    }
    tracker.check_in(now, &idle_report(1), true);
    assert!(room(&mut tracker, now).is_err(), "trades are taken though no post lasts");
}

#[test]
fn reorganizations_shorten_a_batchs_wait_and_then_shut_admission_until_they_thin_out() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    let after_each_block = (1..=40).map(|height| {
        let (now, reorgs) = (start + BLOCK * height, height.min(30).into());
        tracker.observe(now, LedgerView { height, reorgs, ..tracker.ledger() });
        tracker.check_in(now, &idle_report(1), true);
        let open_for = tracker.outlook(now).seal_wait(10, false);
        (open_for.as_secs() / BLOCK.as_secs(), room(&mut tracker, now).err())
    });
    let (open_blocks, refusals): (Vec<_>, Vec<_>) = after_each_block.unzip();
    assert_eq!(open_blocks[..13], [11, 11, 11, 11, 11, 11, 9, 7, 5, 3, 1, 1, 1]);
    let refusal = Some(Unavailable::PostingBacklog.retry_after(BLOCK));
    assert_eq!(refusals, [vec![None; 14], vec![refusal; 17], vec![None; 9]].concat());
}

#[test]
fn what_is_admitted_fits_through_the_link_to_the_ledger() {
    let now = Instant::now();
    let mut tracker = idle_tracker(now, 128 << 20);
    let unhindered = room(&mut tracker, now).unwrap() as u64;
    let mut room_after = |bytes_a_second: u64| {
        tracker.uplink.record(now, 100 * bytes_a_second, Duration::from_secs(100));
        room(&mut tracker, now).unwrap() as u64
    };
    assert_eq!([4000, 4000].map(&mut room_after), [unhindered; 2], "it may be a failover");
    let seconds = (room_after(4000) * ACTION_BYTES + LONE_BATCH_BYTES) / 4000;
    assert!((150..=204).contains(&seconds), "{seconds} s");
    assert!(room_after(1 << 30) > unhindered * 99 / 100);
}

#[test]
fn a_prover_that_keeps_hanging_during_a_job_sets_the_pace() {
    let start = Instant::now();
    let mut tracker = idle_tracker(start, 128 << 20);
    let id = build(&mut tracker, start, 0, BATCH_ACTIONS_MAX);
    let (report, took) = (Report { working: [id].into(), ..idle_report(1) }, BLOCK * 5);
    for second in (0..took.as_secs()).step_by(4) {
        tracker.check_in(start + Duration::from_secs(second), &report, true);
    }
    tracker.proven(start + took, 1.into(), &id, took);
    assert_eq!(tracker.outlook(start + took).pool.pace, Pace::of(Work::FULL, took));
}

/// The seconds from a prover's last hang until trades are taken, after a job with two hangs.
fn reopens_after(is_heard: impl Fn(u64) -> bool) -> Option<u64> {
    let start = Instant::now();
    let (at, mut tracker) =
        (|second| start + Duration::from_secs(second), idle_tracker(start, 128 << 20));
    let job = build(&mut tracker, start, 0, 80);
    assert_eq!(tracker.check_in(start, &idle_report(1), true).start, [job]);
    for second in [150, 300] {
        tracker.check_in(at(second), &Report { working: [job].into(), ..idle_report(1) }, true);
    }
    assert!(tracker.proven(at(300), 1.into(), &job, at(300) - start));
    tracker.observe(at(300), LedgerView { included: 1, finalized: 1, ..tracker.ledger() });
    (0..500).filter(|second| is_heard(*second)).find(|second| {
        tracker.check_in(at(300 + second), &idle_report(1), true);
        room(&mut tracker, at(300 + second)).is_ok()
    })
}

#[test]
#[should_panic(expected = "trading stays shut")]
fn a_prover_that_hung_twice_in_a_job_counts_as_slow_only_while_it_goes_on_hanging() {
    assert_eq!(reopens_after(|second| second % 100 < 20), None);
    let three_blocks = 3 * BLOCK.as_secs();
    assert!(reopens_after(|_| true).is_some_and(|it| it <= three_blocks), "trading stays shut");
}

#[test]
fn a_certificate_outweighs_all_others_only_as_far_as_it_has_proven_at_once() {
    let now = Instant::now();
    let mut tracker = idle_tracker(now, 128 << 20);
    let mut large = idle_report(2);
    large.claims.slots = 10;
    tracker.dispatcher.refresh(now);
    let mut numbers = 0..;
    let trusted = [1, 4, 2, 30].map(|at_once| {
        let now = now + BLOCK * 2 * numbers.start as u32;
        for report in [&idle_report(1), &large] {
            tracker.check_in(now, report, true);
        }
        for number in numbers.by_ref().take(at_once) {
            let id = build(&mut tracker, now, number, BATCH_ACTIONS_MAX);
            tracker.proven(now, large.worker, &id, Duration::from_secs(15));
        }
        tracker.outlook(now).pool.trusted_slots
    });
    assert_eq!(trusted, [2, 5, 5, 11]);
}

#[test]
fn a_starved_half_of_a_pool_counts_for_what_it_can_prove_and_a_busy_half_in_full() {
    let trusted = [15, 30, 240].map(|seconds| {
        let now = Instant::now();
        let mut tracker = idle_tracker(now, 128 << 20);
        for (worker, cost) in [(1, 15), (2, seconds)] {
            let mut report = idle_report(worker);
            (report.claims.slots, report.claims.proof_cost) = (8, Duration::from_secs(cost));
            tracker.check_in(now, &report, true);
        }
        tracker.outlook(now).pool.trusted_slots
    });
    assert_eq!(trusted, [16, 16, 9]);
}

#[test]
fn no_one_claim_inflates_a_pool_that_has_yet_to_deliver() {
    let now = Instant::now();
    let mut tracker = idle_tracker(now, 128 << 20);
    tracker.check_in(now, &idle_report(2), true);
    for run in 0..10 {
        let mut boast = Report { worker: WorkerId { certificate: 3, run }, ..idle_report(3) };
        boast.claims.slots = 100;
        tracker.check_in(now, &boast, true);
    }
    assert_eq!(tracker.outlook(now).pool.trusted_slots, 4);
}

#[test]
fn another_posters_group_is_left_alone_until_the_ledger_has_its_batches() {
    let now = Instant::now();
    let mut tracker = idle_tracker(now, 128 << 20);
    let group = JobId { task: Task::Aggregate, ..build(&mut tracker, now, 0, 10) };
    let report = Report { working: [group].into(), ..idle_report(1) };
    assert_eq!(tracker.check_in(now, &report, true).abandon, []);
    tracker.observe(now, LedgerView { height: 1, included: 1, ..tracker.ledger() });
    assert_eq!(tracker.check_in(now, &report, true).abandon, [group]);
}

#[test]
fn a_link_that_lets_only_short_bursts_through_quickly_counts_as_slow() {
    let now = Instant::now();
    let uplink = &mut idle_tracker(now, 128 << 20).uplink;
    for _ in 0..10 {
        uplink.record(now, 64 << 10, Duration::from_millis(5));
        uplink.record(now, 1 << 20, Duration::from_secs(8));
    }
    assert!(uplink.time_for(now, 1 << 20) > Duration::from_secs(4), "the probes hide a slow link");

    // Only a long probe shows that it has recovered, and that waits until no post needs the link.
    let later = now + BLOCK;
    assert_eq!(uplink.probe_bytes(later, false, 0), Some(64 << 10));
    (0..3).for_each(|_| uplink.record(later, 64 << 10, Duration::from_millis(5)));
    assert!(uplink.time_for(later, 1 << 20) > Duration::from_secs(4));
    assert_eq!(uplink.probe_bytes(later, true, 0), Some(1 << 20));
    uplink.record(later, 1 << 20, Duration::from_millis(100));
    assert_eq!(uplink.time_for(later, 1 << 20), Duration::ZERO);
    assert_eq!(uplink.probe_bytes(later + BLOCK, true, 0), Some(64 << 10));

    // What it carried long ago says nothing of it now.
    assert!(uplink.time_for(later + BLOCK * 51, 1 << 20) > Duration::from_secs(4));
}

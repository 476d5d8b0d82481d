use std::time::Duration;

use veil_protocol::{Action, HEIGHT_LIMIT, Lapse};

use super::*;
use crate::ordering::Command;
use crate::testing::Bench;

const STREAM: StreamId = 7;
const UNIX_SECONDS: u64 = 1000;

/// A leader whose log commits when the test says so. Actions are named by number.
struct Leader {
    bench: Bench,
    triage: Triage,
    now: Instant,
    admission: Result<(), Refusal>,
}

fn busy() -> Refusal {
    Unavailable::NoProvers.retry_after(PARKING_TIME)
}

fn unknown_note() -> Verdict {
    Verdict::Refused(Refusal::UnknownNote { leg: 0 })
}

impl Leader {
    fn new() -> Self {
        let now = Instant::now();
        Self { bench: Bench::new(), triage: Triage::new(now), now, admission: Ok(()) }
    }

    fn chain(&mut self, length: usize) -> Vec<ActionRef> {
        let notes = self.bench.deposit();
        self.bench.chain(notes, length)
    }

    fn arrive(&mut self, id: usize, action: &ActionRef, resend: bool, until: Option<u64>) {
        let request = Request {
            id: id as u64,
            action: action.clone(),
            resend,
            until,
            decline: None,
            era: None,
            fence: 0,
        };
        self.triage.arrive(STREAM, request);
    }

    fn send(&mut self, id: usize, action: &ActionRef, resend: bool) {
        self.arrive(id, action, resend, None);
        self.wait(Duration::ZERO);
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        let admit = &mut |_| self.admission.clone();
        self.triage.sort(&self.bench.ordering, admit, self.now, UNIX_SECONDS).unwrap();
    }

    fn commit(&mut self) {
        let (entries, tickets): (_, Vec<_>) = self.triage.for_log.drain(..).unzip();
        let verdicts = self.bench.apply(Command::Actions(entries));
        for (ticket, verdict) in tickets.into_iter().zip(verdicts) {
            self.triage.logged(vec![ticket], vec![verdict]);
        }
        self.wait(Duration::ZERO);
    }

    fn answers(&mut self) -> Vec<(usize, Verdict)> {
        let decided = self.triage.decided.drain(..);
        decided.map(|(ticket, verdict)| (ticket.id as usize, verdict)).collect()
    }

    fn placed(&mut self) -> Vec<usize> {
        let answers = self.answers();
        assert!(answers.iter().all(|(_, it)| matches!(it, Verdict::Placed(_))), "{answers:?}");
        answers.into_iter().map(|(id, _)| id).collect()
    }
}

#[test]
fn a_chain_that_arrives_in_any_order_is_accepted_in_one_commit() {
    let mut leader = Leader::new();
    let chain = leader.chain(6);
    for link in [4, 2, 5, 1, 3, 0] {
        leader.send(link, &chain[link], false);
    }
    assert_eq!(leader.answers(), [], "nothing is answered before the commit");
    leader.commit();
    assert_eq!(leader.placed(), [0, 1, 2, 3, 4, 5]);
    assert!(leader.triage.expected.is_empty());
    assert_eq!((leader.triage.admitted, leader.triage.parking.len()), (0, 0));
}

#[test]
fn an_action_whose_input_never_comes_is_refused_after_the_parking_time() {
    let mut leader = Leader::new();
    let chain = leader.chain(2);
    leader.send(1, &chain[1], false);
    leader.wait(PARKING_TIME / 2);
    assert_eq!((leader.answers(), leader.triage.parked_of(STREAM)), (vec![], 1));
    leader.wait(PARKING_TIME / 2);
    assert_eq!(leader.answers(), [(1, unknown_note())]);

    let child = leader.chain(3);
    leader.send(1, &child[1], false);
    leader.wait(PARKING_TIME);
    leader.send(2, &child[2], false);
    assert_eq!(
        leader.answers(),
        [(1, unknown_note()), (2, unknown_note())],
        "its child need not wait"
    );
}

#[test]
fn the_descendants_of_a_refused_action_are_refused_without_waiting() {
    let mut leader = Leader::new();
    let chain = leader.chain(4);
    leader.send(2, &chain[2], false);
    leader.admission = Err(busy());
    leader.send(0, &chain[0], false);
    leader.admission = Ok(());
    leader.send(1, &chain[1], false);
    leader.send(3, &chain[3], false);
    let when_to_retry = (0..4).map(|link| (link, Verdict::Refused(busy())));
    assert_eq!(leader.answers(), when_to_retry.collect::<Vec<_>>());
    assert!(leader.triage.for_log.is_empty(), "first copies are refused without the log");

    (0..4).for_each(|link| leader.send(link, &chain[link], false));
    leader.commit();
    assert_eq!(leader.placed(), [0, 1, 2, 3]);
}

#[test]
fn a_resend_is_refused_only_through_the_log() {
    let mut leader = Leader::new();
    let chain = leader.chain(1);
    leader.admission = Err(busy());
    leader.send(0, &chain[0], true);
    assert_eq!(leader.answers(), []);
    leader.commit();
    assert_eq!(leader.answers(), [(0, Verdict::Refused(busy()))]);

    leader.admission = Ok(());
    leader.send(1, &chain[0], false);
    assert_eq!(leader.answers(), [(1, Verdict::Refused(Refusal::RefusedBefore))]);
}

#[test]
fn resends_that_never_expire_leave_half_of_the_tombstones_to_those_that_do() {
    let mut leader = Leader::new();
    leader.bench.ordering.limit_tombstones(64);
    let [a, b, c] = leader.bench.deposit();
    let invented = [(); 2].map(|()| leader.bench.owner.deposit().1);
    let refused = |leader: &mut Leader, expiry, resends| {
        leader.bench.owner.expiry = expiry;
        let mut resend = || {
            let (action, _) = leader.bench.swap(&invented[0], &invented[1]);
            leader.send(0, &action, true);
            leader.wait(PARKING_TIME);
            leader.commit();
            leader.answers() == [(0, unknown_note())]
        };
        (0..resends).filter(|_| resend()).count()
    };
    assert_eq!(refused(&mut leader, HEIGHT_LIMIT - 1, 100), 32);

    // The child of a double spend passes triage, and only the log can refuse it.
    let (first, _) = leader.bench.swap(&a, &b);
    let (second, [a, c]) = leader.bench.swap(&a, &c);
    let (child, _) = leader.bench.swap(&a, &c);
    [first, second, child].iter().zip(0..).for_each(|(action, n)| leader.send(n, action, true));
    leader.commit();
    let answers = leader.answers();
    assert!(matches!(answers[0], (0, Verdict::Placed(_))) && answers[2] == (2, Verdict::Undecided));

    assert_eq!(refused(&mut leader, 300, 100), 32);
}

#[test]
fn a_resend_of_a_live_note_is_refused_though_strangers_have_taken_all_the_common_tombstones() {
    let mut leader = Leader::new();
    leader.bench.ordering.limit_tombstones(64);
    let [greedy, honest] = leader.bench.deposit();
    let invented = [(); 2].map(|()| leader.bench.owner.deposit().1);
    leader.bench.owner.expiry = 300;
    let mut refused = |note, resends| {
        let mut resend = || {
            let (action, _) = leader.bench.swap(&invented[0], note);
            leader.send(0, &action, true);
            leader.wait(PARKING_TIME);
            leader.commit();
            leader.answers() == [(0, unknown_note())]
        };
        (0..resends).filter(|_| resend()).count()
    };
    assert_eq!(
        [refused(&invented[1], 100), refused(&greedy, 100), refused(&honest, 1)],
        [64, 16, 1]
    );
}

#[test]
fn a_second_copy_of_an_admitted_action_is_never_refused() {
    let mut leader = Leader::new();
    let chain = leader.chain(1);
    leader.send(0, &chain[0], false);
    leader.admission = Err(busy());
    leader.send(1, &chain[0], false);
    leader.commit();
    leader.send(2, &chain[0], false);
    let answers = leader.answers();
    let [(0, Verdict::Placed(_)), (1, Verdict::SpentTogether(_)), (2, Verdict::SpentTogether(_))] =
        answers[..]
    else {
        panic!("{answers:?}");
    };
}

#[test]
fn of_two_spends_of_a_note_in_one_group_the_second_and_its_child_are_refused() {
    let mut leader = Leader::new();
    let [a, b, c] = leader.bench.deposit();
    let (first, _) = leader.bench.swap(&a, &b);
    let (second, [a, c]) = leader.bench.swap(&a, &c);
    let (child, _) = leader.bench.swap(&a, &c);
    [first, second, child].iter().zip(0..).for_each(|(action, n)| leader.send(n, action, false));
    leader.commit();
    let spent = Verdict::Refused(Refusal::Spent { leg: 0 });
    assert_eq!(leader.answers()[1..], [(1, spent), (2, unknown_note())]);
}

#[test]
fn admission_counts_the_actions_that_the_log_has_not_applied() {
    let mut leader = Leader::new();
    for (id, action) in leader.chain(3).iter().enumerate() {
        leader.arrive(id, action, false, None);
    }
    let room_for_two = &mut |in_flight| if in_flight < 2 { Ok(()) } else { Err(busy()) };
    leader.triage.sort(&leader.bench.ordering, room_for_two, leader.now, UNIX_SECONDS).unwrap();
    assert_eq!(leader.answers(), [(2, Verdict::Refused(busy()))]);
}

#[test]
fn a_full_parking_refuses_at_once() {
    let mut leader = Leader::new();
    leader.triage.parked_max = 64;
    let chain = leader.chain(66);
    (1..chain.len()).for_each(|link| leader.send(link, &chain[link], false));
    let overloaded = Verdict::Refused(Unavailable::Overloaded.retry_after(PARKING_TIME));
    assert_eq!(leader.answers(), [(65, overloaded)]);
}

#[test]
fn an_offer_lapses_by_the_clock_unless_it_has_a_receipt() {
    let mut leader = Leader::new();
    let chain = leader.chain(2);
    leader.arrive(0, &chain[0], false, Some(UNIX_SECONDS));
    leader.wait(Duration::ZERO);
    leader.commit();
    assert_eq!(leader.placed(), [0]);
    for (id, link, resend) in [(1, 0, true), (2, 1, false), (3, 1, true)] {
        leader.arrive(id, &chain[link], resend, Some(UNIX_SECONDS - 1));
    }
    leader.wait(Duration::ZERO);
    let answers = leader.answers();
    let [(1, Verdict::SpentTogether(_)), (2, Verdict::Refused(Refusal::Lapsed))] = answers[..]
    else {
        panic!("{answers:?}");
    };
    leader.commit();
    assert_eq!(leader.answers(), [(3, Verdict::Refused(Refusal::Lapsed))]);
}

#[test]
fn an_offer_lapses_by_its_signed_time_though_a_gateway_drops_or_extends_the_stated_one() {
    for (side, stated) in [(0, None), (1, None), (0, Some(u64::MAX))] {
        let mut leader = Leader::new();
        let chain = leader.bench.genesis.rules().chain;
        let notes: [_; 2] = leader.bench.deposit();
        let [lapsed, in_time] = [UNIX_SECONDS - 1, UNIX_SECONDS].map(|until| {
            let (mut action, _) = leader.bench.owner.swap(&notes[0], &notes[1]);
            let Action::Swap { legs, .. } = &mut action else { unreachable!() };
            let mut order = legs[side].signed.order.clone();
            order.salt = Lapse::new(until, 0).unwrap().salt(&order.head, &order.terms);
            legs[side].signed = notes[side].keys.sign(&chain, order, None);
            leader.bench.check(action)
        });
        leader.arrive(0, &lapsed, false, stated);
        leader.wait(Duration::ZERO);
        assert_eq!(leader.answers(), [(0, Verdict::Refused(Refusal::Lapsed))]);
        leader.send(1, &in_time, false);
        leader.commit();
        assert_eq!(leader.placed(), [1]);
    }
}

#[test]
fn parked_resends_that_fall_due_together_do_not_fill_a_log_that_is_behind() {
    for (is_log_behind, logged) in [(false, 40), (true, REFUSALS_IN_SLOW_LOG)] {
        let mut leader = Leader::new();
        leader.triage.is_log_behind = is_log_behind;
        for (id, heir) in leader.chain(41).iter().enumerate().skip(1) {
            leader.send(id, heir, true);
        }
        leader.wait(PARKING_TIME);
        assert_eq!(leader.triage.for_log.len(), logged);
        let unknown = leader.answers().into_iter().filter(|(_, it)| *it == Verdict::Undecided);
        assert_eq!(unknown.count(), 40 - logged);
    }
}

//! The book's rules. The real builder runs behind it, and fails on a batch that cannot be proven.

use veil_protocol::{Promise, Unavailable};
use veil_sample::Held;
use veil_store::aged::spent_note;

use super::*;
use crate::testing::{AGED, Bench};

fn placed(verdict: Verdict) -> Placement {
    let Verdict::Placed(placement) = verdict else { panic!("not placed: {verdict:?}") };
    placement
}

fn busy() -> Refusal {
    Unavailable::ProvingBacklog.retry_after(std::time::Duration::from_secs(1))
}

/// Where a second copy of `action` is found to be, before or after its batch is built.
fn found_again(bench: &mut Bench, action: &CheckedAction) -> Spend<Placement> {
    let Verdict::SpentTogether(place) = bench.submit(action) else { panic!("not a retry") };
    let unbuilt = bench.book().unbuilt_spend(place);
    unbuilt.unwrap_or_else(|| {
        let statement = &bench.shared.unsettled.lock()[&place.batch];
        place.of_batch(&statement.batch, statement.first_leg_position())
    })
}

#[test]
fn each_placement_is_the_promise_that_the_built_batch_keeps() {
    let mut bench = Bench::new();
    let [a, b, leaving] = bench.deposit();
    bench.seal();
    bench.exit(&[&leaving]);
    let [c] = bench.deposit();
    bench.observe(5, 0, Vec::new());
    let (withdrawal, a) = bench.owner.withdraw(&a);
    let (swap, [a, _]) = bench.owner.swap(&a, &b);
    let (split, [a, _]) = bench.owner.split(&a);
    let (chained, _) = bench.owner.swap(&c, &a);

    let actions = [withdrawal, swap, split, chained].map(|action| bench.check(action));
    let placements = actions.each_ref().map(|action| placed(bench.submit(action)));
    let retries_agree = |bench: &mut Bench| {
        for (action, receipt) in actions.iter().zip(placements) {
            assert_eq!(
                found_again(bench, action),
                Spend::Action { receipt, posted: *action.posted() }
            );
        }
    };
    retries_agree(&mut bench);
    bench.seal();
    let built = bench.built().remove(1);
    retries_agree(&mut bench);

    let kept: Vec<_> = Promise::kept_by(&built.batch, built.first_leg_position()).collect();
    let given = placements.iter().zip(&actions).map(|(at, action)| at.promise(action.posted()));
    assert_eq!(given.collect::<Vec<_>>(), kept);
    assert_eq!(built.batch.height, 5);
    assert_eq!(bench.book().state().nullifiers, built.next.nullifiers);
    assert_eq!(bench.book().recent.keys().count(), 0);
}

#[test]
fn n1_refuses_another_action_on_a_spent_note_before_and_after_its_batch_is_built() {
    let mut bench = Bench::new();
    let [a, b, c] = bench.deposit();
    let (first, _) = bench.swap(&a, &b);
    let (second, _) = bench.swap(&c, &a);
    let (same_notes, _) = bench.swap(&a, &b);
    placed(bench.submit(&first));
    for _ in 0..2 {
        assert_eq!(bench.submit(&second), Verdict::Refused(Refusal::Spent { leg: 1 }));
        let found = found_again(&mut bench, &same_notes);
        assert!(matches!(found, Spend::Action { posted, .. } if posted == *first.posted()));
        bench.seal();
        bench.built();
    }
    assert!(bench.is_live(&c));
}

#[test]
fn n1_a_clearance_does_not_hide_a_spend_that_came_after_it_built_or_not() {
    let mut bench = Bench::new();
    let [a, b, c] = bench.deposit();
    let (first, _) = bench.swap(&a, &b);
    let (second, _) = bench.swap(&c, &a);
    let mut clearances = vec![bench.book().history().clear(&second).unwrap()];
    assert_eq!(bench.book().lasting_verdict(&second, clearances[0]).unwrap(), None);
    placed(bench.submit(&first));
    for _ in 0..2 {
        clearances.push(bench.book().history().clear(&second).unwrap());
        for clearance in &clearances {
            let verdict = bench.book().lasting_verdict(&second, *clearance).unwrap();
            assert_eq!(verdict, Some(Verdict::Refused(Refusal::Spent { leg: 1 })));
        }
        bench.seal();
        bench.built();
    }
}

#[test]
fn n1_refuses_a_note_that_was_spent_before_genesis() {
    let mut bench = Bench::new();
    let [live] = bench.deposit();
    let (note, keys) = spent_note(&AGED, 3).unwrap();
    let (action, _) = bench.swap(&live, &Held { note, keys });
    assert_eq!(bench.submit(&action), Verdict::Refused(Refusal::Spent { leg: 1 }));
    assert_eq!(bench.book().find(&note.head.nullifier()).unwrap(), Some(None));
}

#[test]
fn l1_refuses_a_note_that_does_not_exist_and_takes_it_once_it_does() {
    let mut bench = Bench::new();
    let [a] = bench.deposit();
    let (deposit, b) = bench.owner.deposit();
    let (action, _) = bench.swap(&a, &b);
    assert_eq!(bench.submit(&action), Verdict::Refused(Refusal::UnknownNote { leg: 1 }));
    bench.observe(1, 0, vec![InboxEntry::Deposit(deposit)]);
    placed(bench.submit(&action));
}

#[test]
fn l9_accepts_an_order_at_its_expiry_and_not_after() {
    let mut bench = Bench::new();
    let [a, b, c, d] = bench.deposit();
    bench.owner.expiry = 7;
    let (in_time, _) = bench.swap(&a, &b);
    let (late, _) = bench.swap(&c, &d);
    bench.observe(7, 0, Vec::new());
    assert_eq!(placed(bench.submit(&in_time)).height, 7);
    bench.observe(8, 0, Vec::new());
    assert_eq!(bench.submit(&late), Verdict::Refused(Refusal::Expired { height: 8 }));
    assert!(matches!(found_again(&mut bench, &in_time), Spend::Action { .. }));
    bench.seal();
    assert_eq!(bench.built()[0].batch.height, 7);
}

#[test]
fn a_delayed_copy_cannot_land_after_its_resend_was_refused() {
    let mut bench = Bench::new();
    let [a, b] = bench.deposit();
    let (deposit, late) = bench.owner.deposit();
    bench.owner.expiry = 7;
    let (declined, _) = bench.swap(&a, &b);
    let (early, _) = bench.swap(&a, &late);
    assert_eq!(bench.log(&declined, true, Some(busy())), Verdict::Refused(busy()));
    assert_eq!(bench.log(&early, true, None), Verdict::Refused(Refusal::UnknownNote { leg: 1 }));

    bench.observe(7, 0, vec![InboxEntry::Deposit(deposit)]);
    for action in [&declined, &early] {
        assert_eq!(bench.submit(action), Verdict::Refused(Refusal::RefusedBefore));
    }
    bench.observe(8, 0, Vec::new());
    assert!(bench.book().state().tombstones.is_empty());
    assert_eq!(bench.submit(&declined), Verdict::Refused(Refusal::Expired { height: 8 }));
}

#[test]
fn a_resend_is_not_declined_if_an_earlier_copy_was_accepted() {
    let mut bench = Bench::new();
    let [a, b] = bench.deposit();
    let (action, _) = bench.swap(&a, &b);
    placed(bench.submit(&action));
    assert!(matches!(bench.log(&action, true, Some(busy())), Verdict::SpentTogether(_)));
}

#[test]
fn a_resend_stays_undecided_when_there_is_no_room_for_its_tombstone() {
    let mut bench = Bench::new();
    let [a, b] = bench.deposit();
    for _ in 0..TOMBSTONES_MAX {
        let (action, _) = bench.swap(&a, &b);
        assert_eq!(bench.log(&action, true, Some(busy())), Verdict::Refused(busy()));
    }
    let (action, _) = bench.swap(&a, &b);
    assert_eq!(bench.log(&action, true, Some(busy())), Verdict::Undecided);
    placed(bench.log(&action, true, None));
}

#[test]
fn an_exit_is_paid_once_and_never_undoes_a_receipt() {
    let mut bench = Bench::new();
    let [a, b, leaving] = bench.deposit();
    bench.seal();
    let (action, [a_next, _]) = bench.swap(&a, &b);
    placed(bench.submit(&action));
    bench.exit(&[&a, &leaving, &leaving]);
    assert!(bench.is_live(&leaving), "the exits wait for the next batch");
    bench.seal();
    assert!(!bench.is_live(&leaving));

    let (too_late, _) = bench.swap(&leaving, &a_next);
    assert_eq!(bench.submit(&too_late), Verdict::Refused(Refusal::Spent { leg: 0 }));
    let (withdrawal, _) = bench.owner.withdraw(&leaving);
    let withdrawal = bench.check(withdrawal);
    assert_eq!(found_again(&mut bench, &withdrawal), Spend::Other);
    bench.seal();
    let paid: Vec<_> = bench.built().iter().map(|built| built.batch.exits_paid.clone()).collect();
    assert_eq!(paid, [vec![], vec![], vec![false, true], vec![false]]);
}

#[test]
fn b3_takes_inbox_entries_once_and_in_order_whatever_leaders_repeat_or_skip() {
    let mut bench = Bench::new();
    let entries: Vec<_> = (0..6).map(|_| InboxEntry::Deposit(bench.owner.deposit().0)).collect();
    for range in [0..2, 1..4, 5..6, 0..1, 4..6] {
        let (inbox_from, inbox) = (range.start as u64, entries[range].to_vec());
        bench.apply(&Command::Observe { height: 1, final_batches: 0, inbox_from, inbox });
    }
    bench.seal();
    assert_eq!(bench.built()[0].inbox, entries);
}

#[test]
fn b4_seals_a_batch_that_is_full_of_actions_or_of_inbox_entries() {
    let mut bench = Bench::new();
    let mut notes = bench.deposit();
    for count in 0..=BATCH_ACTIONS_MAX {
        let action;
        (action, notes) = bench.swap(&notes[0], &notes[1]);
        assert_eq!(placed(bench.submit(&action)).batch as usize, count / BATCH_ACTIONS_MAX);
    }
    let flood = (0..=BATCH_INBOX_MAX).map(|_| InboxEntry::Deposit(bench.owner.deposit().0));
    let flood = flood.collect();
    bench.observe(1, 0, flood);
    bench.seal();
    let sizes =
        bench.built().into_iter().map(|built| (built.inbox.len(), built.batch.actions.len()));
    let expected = [(2, BATCH_ACTIONS_MAX), (0, 1), (BATCH_INBOX_MAX, 0), (1, 0)];
    assert_eq!(sizes.collect::<Vec<_>>(), expected);
}

#[test]
fn actions_and_inbox_entries_count_as_unbuilt_until_their_batch_is_built() {
    let mut bench = Bench::new();
    let unbuilt = |book: &Book| (book.unbuilt_actions(), book.unbuilt_inbox_entries());
    let [a, b] = bench.deposit();
    let (action, _) = bench.swap(&a, &b);
    placed(bench.submit(&action));
    let [_] = bench.deposit();
    assert_eq!(unbuilt(&bench.book()), (1, 3));

    // Straight to the book, so that no builder takes the batch.
    let mut book = bench.book();
    book.apply(Command::Seal { batch: 0 }).unwrap();
    assert_eq!(unbuilt(&book), (1, 3));
    book.mark_built(&[]);
    assert_eq!(unbuilt(&book), (0, 1));
}

#[test]
fn a_seal_closes_only_the_batch_that_it_names_and_never_an_empty_one() {
    let mut bench = Bench::new();
    bench.seal();
    let [_] = bench.deposit();
    bench.apply(&Command::Seal { batch: 0 });
    let [_] = bench.deposit();
    bench.apply(&Command::Seal { batch: 0 });
    assert_eq!(bench.built().len(), 1);
}

#[test]
fn a_receipt_never_gets_the_deadline_of_a_batch_left_open_through_an_outage() {
    let mut bench = Bench::new();
    let mut notes = bench.deposit();
    let mut place_at = |height| {
        let action;
        (action, notes) = bench.swap(&notes[0], &notes[1]);
        let entries = vec![Entry::new(action, false, None)];
        let placement = placed(bench.apply(&Command::Actions { height, entries }).remove(0));
        (placement.batch, placement.height)
    };
    assert_eq!([10, 11, 40, 39].map(&mut place_at), [(0, 10), (0, 10), (1, 40), (1, 40)]);
}

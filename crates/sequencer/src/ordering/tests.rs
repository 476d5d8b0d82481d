//! The ordering state's rules. Real trees are built behind it, and fail on a batch that cannot be proven.

mod orders;

use veil_protocol::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Charter, Element, Elements, Fee, InboxEntry, Line, Promise,
    Trail, Unavailable,
};
use veil_sample::Held;
use veil_store::aged::spent_note;

use super::*;
use crate::archive::{Found, spender};
use crate::parcel::{ActionRef, is_retry_of};
use crate::testing::{AGED, Bench, observe};

fn placed(verdict: Verdict) -> Placement {
    let Verdict::Placed(placement) = verdict else { panic!("not placed: {verdict:?}") };
    placement
}

fn busy() -> Refusal {
    Unavailable::ProvingBacklog.retry_after(std::time::Duration::from_secs(1))
}

/// Where a second copy of `action` is found to be, before or after its batch is built.
fn found_again(bench: &mut Bench, action: &ActionRef) -> Found {
    let Verdict::SpentTogether(place) = bench.submit(action) else { panic!("not a retry") };
    match bench.ordering.spender(place, action.legs()[0].nullifier) {
        Spender::Other => None,
        Spender::Recent(placement, action) => Some((placement, *action.checked().posted())),
        Spender::Stored(place, _) => spender(&bench.sealed[place.batch as usize], place).unwrap(),
    }
}

#[test]
fn each_placement_is_the_promise_that_the_built_batch_keeps() {
    let mut bench = Bench::new();
    let [a, b, leaving] = bench.deposit();
    bench.seal();
    bench.exit(&[&leaving]);
    let [c] = bench.deposit();
    bench.observe(5, Vec::new());
    let (withdrawal, a) = bench.owner.withdraw(&a);
    let (swap, [a, _]) = bench.owner.swap(&a, &b);
    let (split, [a, _]) = bench.owner.split(&a);
    let (chained, _) = bench.owner.swap(&c, &a);

    let actions = [withdrawal, swap, split, chained].map(|action| bench.check(action));
    let placements = actions.each_ref().map(|action| placed(bench.submit(action)));
    let retries_agree = |bench: &mut Bench| {
        for (action, receipt) in actions.iter().zip(placements) {
            assert_eq!(found_again(bench, action), Some((receipt, *action.checked.posted())));
        }
    };
    retries_agree(&mut bench);
    bench.seal();
    let built = bench.built().remove(1);
    retries_agree(&mut bench);

    let kept: Vec<_> = Promise::kept_by(&built.batch, built.first_leg_position()).collect();
    let given =
        placements.iter().zip(&actions).map(|(at, action)| at.promise(action.checked.posted()));
    assert_eq!(given.collect::<Vec<_>>(), kept);
    assert_eq!(built.batch.height, 5);
    assert_eq!(bench.ordering.state().nullifiers, built.next.nullifiers);
    assert!(!built.inserted.iter().any(|nullifier| bench.ordering.spent.is_recent(nullifier)));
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
        assert!(matches!(found, Some((_, posted)) if posted == *first.checked.posted()));
        bench.seal();
        bench.built();
    }
    assert!(bench.is_live(&c));
}

#[test]
fn n1_a_probe_does_not_hide_a_spend_that_came_after_it_built_or_not() {
    let mut bench = Bench::new();
    let [a, b, c] = bench.deposit();
    let (first, _) = bench.swap(&a, &b);
    let (second, _) = bench.owner.swap(&c, &a);
    let mut probed = vec![bench.check(second.clone())];
    assert_eq!(bench.ordering.lasting_verdict(&probed[0]).unwrap(), None);
    placed(bench.submit(&first));
    for _ in 0..2 {
        probed.push(bench.check(second.clone()));
        for action in &probed {
            let verdict = bench.ordering.lasting_verdict(action).unwrap();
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
    let status = bench.ordering.status_of(&note.head.nullifier(), Probe::default());
    assert_eq!(status.unwrap(), NullifierStatus::SpentBeforeGenesis);
}

#[test]
fn l1_refuses_a_note_that_does_not_exist_and_takes_it_once_it_does() {
    let mut bench = Bench::new();
    let [a] = bench.deposit();
    let (deposit, b) = bench.owner.deposit();
    let (action, _) = bench.swap(&a, &b);
    assert_eq!(bench.submit(&action), Verdict::Refused(Refusal::UnknownNote { leg: 1 }));
    bench.observe(1, vec![InboxEntry::Deposit(deposit)]);
    placed(bench.submit(&action));
}

#[test]
fn l9_accepts_an_order_at_its_expiry_and_not_after() {
    let mut bench = Bench::new();
    let [a, b, c, d] = bench.deposit();
    bench.owner.expiry = 7;
    let (in_time, _) = bench.swap(&a, &b);
    let (late, _) = bench.swap(&c, &d);
    bench.observe(7, Vec::new());
    assert_eq!(placed(bench.submit(&in_time)).height, 7);
    bench.observe(8, Vec::new());
    assert_eq!(bench.submit(&late), Verdict::Refused(Refusal::Expired { height: 8 }));
    assert!(found_again(&mut bench, &in_time).is_some());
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

    bench.observe(7, vec![InboxEntry::Deposit(deposit)]);
    for action in [&declined, &early] {
        assert_eq!(bench.submit(action), Verdict::Refused(Refusal::RefusedBefore));
    }
    bench.observe(8, Vec::new());
    assert!(bench.ordering.state().tombstones.is_empty());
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
    bench.ordering.limit_tombstones(32);
    for _ in 0..64 {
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
    assert_eq!(found_again(&mut bench, &withdrawal), None);
    bench.seal();
    let paid: Vec<_> = bench.built().iter().map(|built| built.batch.exits_paid.clone()).collect();
    assert_eq!(paid, [vec![], vec![], vec![false, true], vec![false]]);
}

#[test]
fn r5_closes_each_line_where_the_builder_does_and_in_a_batch_that_can_prove_it() {
    let mut bench = Bench::new();
    let mut charter = Charter::clone(&bench.ordering.state().charter);
    charter.begin(RulesVersion::Fifth, 0);
    charter.revision += 1;
    let charter = Some(Arc::new(charter));
    let (height, final_batches, open_blocks_max, block) = (0, 0, 10, None);
    bench.apply(Command::Chore(Chore::Observe {
        height,
        final_batches,
        charter,
        open_blocks_max,
        block,
    }));

    let line = |n| Line { owner: Elements([Element::new(n); 5]), trail: Trail(Elements::ZERO) };
    // These stand for names that collide with the line's, and reach its batch before its closure.
    let revoke = |step| InboxEntry::Exit(line(0).closing_exits(step).last().unwrap().0);
    let lines = (0..BATCH_INBOX_MAX as u32 / 2 + 1).map(|n| InboxEntry::Closure(line(n)));
    bench.observe(0, (1..=3).map(revoke).chain(lines).collect());
    let mut built = bench.built();
    // A replica that starts again must find the open batch's step as it was.
    let frontiers = Frontiers::starting_at(&built.last().unwrap().next);
    let state = bench.ordering.state().clone();
    let orders = crate::testing::no_orders(&bench.genesis);
    bench.ordering =
        OrderingState::new(state, bench.history.clone(), &[], frontiers, orders).unwrap();
    bench.seal();
    built.extend(bench.built());

    let steps = Vec::from_iter(built.iter().map(|built| built.batch.closed_steps.clone()));
    assert_eq!(steps, [vec![], [vec![4], vec![1; BATCH_INBOX_MAX / 2 - 1]].concat(), vec![1]]);
    assert!(bench.sealed.iter().map(|sealed| sealed.paid_exits).eq([3, 2048, 1]));
}

#[test]
fn b3_takes_inbox_entries_once_and_in_order_whatever_leaders_repeat_or_skip() {
    let mut bench = Bench::new();
    let entries: Vec<_> = (0..6).map(|_| InboxEntry::Deposit(bench.owner.deposit().0)).collect();
    for range in [0..2, 1..4, 5..6, 0..1, 4..6] {
        let (from, entries) = (range.start as u64, entries[range].to_vec());
        bench.apply(Command::Chore(Chore::Inbox { from, entries }));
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
    bench.observe(1, flood);
    bench.seal();
    let sizes =
        bench.built().into_iter().map(|built| (built.inbox.len(), built.batch.actions.len()));
    let expected = [(2, BATCH_ACTIONS_MAX), (0, 1), (BATCH_INBOX_MAX, 0), (1, 0)];
    assert_eq!(sizes.collect::<Vec<_>>(), expected);
}

#[test]
fn actions_and_inbox_entries_count_as_unbuilt_until_their_batch_is_built() {
    let mut bench = Bench::new();
    let unbuilt = |ordering: &OrderingState, built| {
        let Load { actions, inbox_entries } = ordering.load_after(built);
        (actions, inbox_entries)
    };
    let [a, b] = bench.deposit();
    let (action, _) = bench.swap(&a, &b);
    placed(bench.submit(&action));
    let [_] = bench.deposit();
    assert_eq!(unbuilt(&bench.ordering, 0), (1, 3));

    bench.seal();
    assert_eq!(unbuilt(&bench.ordering, 0), (1, 3));
    assert_eq!([1, 2].map(|built| unbuilt(&bench.ordering, built)), [(0, 1); 2]);
    bench.apply(observe(9, 1));
    assert_eq!(unbuilt(&bench.ordering, 0), (0, 1), "a final batch waits for nobody");
}

#[test]
fn a_seal_closes_only_the_batch_that_it_names_and_never_an_empty_one() {
    let mut bench = Bench::new();
    bench.seal();
    let [_] = bench.deposit();
    bench.apply(Command::Chore(Chore::Seal { batch: 0 }));
    let [_] = bench.deposit();
    bench.apply(Command::Chore(Chore::Seal { batch: 0 }));
    assert_eq!(bench.built().len(), 1);
}

#[test]
fn a_receipt_never_gets_the_deadline_of_a_batch_left_open_through_an_outage() {
    let mut bench = Bench::new();
    let mut notes = bench.deposit();
    let mut place_at = |height| {
        let action;
        (action, notes) = bench.swap(&notes[0], &notes[1]);
        bench.apply(observe(height, 0));
        let placement = placed(bench.submit(&action));
        (placement.batch, placement.height)
    };
    assert_eq!([10, 11, 40, 39].map(&mut place_at), [(0, 10), (0, 10), (1, 40), (1, 40)]);
}

/// Logs a charter whose fee falls by one unit from height 5 on, and returns the rules from then.
fn lower_fee_at_five(bench: &mut Bench) -> Rules {
    let mut charter = Charter::at_genesis(&bench.genesis);
    charter.revision += 1;
    charter.fee_changes.push((5, Fee::new(bench.genesis.fee.units() - 1).unwrap()));
    let (later, charter) = (charter.rules_at(5), Some(Arc::new(charter)));
    let chore =
        Chore::Observe { height: 4, final_batches: 0, charter, open_blocks_max: 12, block: None };
    bench.apply(Command::Chore(chore));
    later
}

#[test]
fn an_action_is_placed_only_in_a_batch_with_the_rules_that_it_was_checked_under() {
    let mut bench = Bench::new();
    let [a, b, c, d] = bench.deposit();
    let later_rules = lower_fee_at_five(&mut bench);
    let [first, second] = [bench.owner.swap(&a, &b).0, bench.owner.swap(&c, &d).0];
    let too_soon = bench.check_under(&later_rules, first.clone());
    assert_eq!(bench.submit(&too_soon), Verdict::Undecided);
    let receipt = placed(bench.submit(&bench.check(first)));

    bench.apply(observe(5, 0));
    assert_eq!(bench.submit(&bench.check(second.clone())), Verdict::Undecided);
    placed(bench.submit(&bench.check_under(&later_rules, second)));
    let (found, posted) = found_again(&mut bench, &too_soon).unwrap();
    assert_ne!(posted, *too_soon.checked.posted());
    assert_eq!(found, receipt);
    assert!(is_retry_of(&too_soon.checked, &posted, bench.genesis.fee), "a retry is recognised");
    bench.seal();
    let rules: Vec<_> = bench.built().iter().map(|built| built.rules).collect();
    assert_eq!(rules, [bench.genesis.rules(), later_rules]);
}

#[test]
fn a_refused_resend_cannot_land_under_another_fee() {
    let mut bench = Bench::new();
    let [a, b] = bench.deposit();
    let later_rules = lower_fee_at_five(&mut bench);
    let (action, _) = bench.owner.swap(&a, &b);
    let resend = bench.check(action.clone());
    assert_eq!(bench.log(&resend, true, Some(busy())), Verdict::Refused(busy()));
    bench.apply(observe(5, 0));
    let delayed = bench.check_under(&later_rules, action);
    assert_eq!(bench.submit(&delayed), Verdict::Refused(Refusal::RefusedBefore));
}

#[test]
fn a_tombstone_of_the_first_release_still_bars_its_action() {
    let mut bench = Bench::new();
    let [a, b] = bench.deposit();
    let (action, _) = bench.swap(&a, &b);
    bench.ordering.state.first_tombstones.insert((action.expiry, action.checked.posted().id()));
    assert_eq!(bench.submit(&action), Verdict::Refused(Refusal::RefusedBefore));
}

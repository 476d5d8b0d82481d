//! Histories that a log cannot rule out. Each has its file in `journal/bugs`.

use veil_protocol::Action;

use super::*;
use crate::ordering::Entry;

/// Builder 3 joins before a backup. It is then cut off with a batch that the backup lacks.
#[test]
fn a_cut_off_builder_that_a_backup_knows_breaks_no_later_receipt() {
    let ((mut lost, chain), (mut backup, _)) = (World::settled(), World::settled());
    lost.hear(&[1, 2, 3]);
    lost.send(0, 0, &chain);
    lost.commit();
    assert_eq!(lost.placed(), 1);
    let held = lost.core.ordering().state().open.clone();

    backup.hear(&[1, 2, 3]);
    backup.restart();
    backup.hear(&[1, 2]);
    backup.reach(8, |_| ());
    backup.wait(TICK);
    backup.commit();
    if backup.core.summary(backup.now).sealed_batches > held.number {
        backup.settle(8);
    }
    backup.send(0, 0, &chain);
    backup.commit();
    assert_eq!(backup.placed(), 1);
    let last = &backup.status().finalized.rollup;
    let can_settle = held.number == last.batches && held.height >= last.height;
    assert!(!can_settle, "a receipt was given in the place of a batch that can still settle");
}

/// `cut_off_builder_overtakes.md`. While it is cut off, its mandate keeps it from posting.
#[test]
fn a_cut_off_builder_that_is_newer_than_a_backup_breaks_no_later_receipt() {
    // A quick restore gives the later receipt the height of the lost batch.
    for height in [8, 5] {
        let (mut backup, chain) = World::settled();
        let lost = RollupState { batches: 2, height: 5, ..backup.status().head.rollup.clone() };
        backup.restart();
        backup.hear(&[1, 2]);
        backup.reach(height, |_| ());
        backup.send(0, 0, &chain);
        backup.commit();
        assert_eq!(backup.placed(), 1);

        let lost = RollupState { nullifiers: lost.nullifiers + 1, ..lost };
        backup.surroundings.holdings.as_mut().unwrap().push(holding(3, &lost));
        for _ in 0..180 {
            backup.surroundings.ledger.as_mut().unwrap().asked_at = backup.now;
            backup.wait(Duration::from_secs(1));
            backup.commit();
        }
        let summary = backup.core.summary(backup.now);
        assert_eq!((summary.doubt, summary.sealed_batches), (Some(Unavailable::Fencing), 2));
        assert_eq!(*summary.cleared_builders, [1, 2]);

        // The proof counts even once the builder has dropped its batch.
        backup.hear(&[1, 2]);
        assert!(backup.core.admission.has_noticed_loss());
        assert!(backup.core.ordering().state().lineage.fence > lost.height);
    }
}

#[test]
fn a_builder_that_may_only_be_ahead_of_a_slow_leader_proves_no_loss() {
    let (mut world, chain) = World::settled();
    world.send(0, 0, &chain);
    world.commit();
    let ahead = RollupState { batches: 2, height: 5, ..world.status().head.rollup.clone() };
    world.surroundings.holdings.as_mut().unwrap().push(holding(3, &ahead));
    world.wait(TICK);
    assert!(!world.core.admission.has_noticed_loss() && world.log.is_empty());
}

/// `known-19-dishonest-sequencer.md`
#[test]
#[should_panic(expected = "an honest replica sealed an action that no proof can cover")]
fn a_stolen_leader_that_logs_an_unsigned_action_does_not_stop_settlement() {
    let mut follower = Bench::new();
    let [a, b] = follower.deposit();
    let (mut action, _) = follower.owner.swap(&a, &b);
    let Action::Swap { legs, .. } = &mut action else { unreachable!() };
    legs[0].signed.order.salt.0[0] ^= 1;
    let entry = Entry { action: follower.check(action), resend: false, decline: None };
    follower.apply(Command::Actions(vec![entry]));
    follower.seal();
    follower.built();
    let checked =
        follower.sealed.into_iter().flat_map(|it| Action::check_all(it.actions, &it.rules));
    let unprovable = checked.filter(Result::is_err).count();
    assert!(unprovable == 0, "an honest replica sealed an action that no proof can cover");
}

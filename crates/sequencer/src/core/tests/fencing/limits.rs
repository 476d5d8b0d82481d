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
        let rollback_evidence = [EndorsedBatch { number: 1, height: 5, is_replaced: true }].into();
        let holding = Holding { rollback_evidence, ..holding(3, &lost) };
        backup.surroundings.holdings.as_mut().unwrap().push(holding);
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

/// Whether a leader notices a loss when a builder shows this. Its batch 1 is open at height 5, and its log then reaches `height`.
fn notices(
    built: Option<RollupState>,
    rollback_evidence: &[EndorsedBatch],
    height: Height,
) -> bool {
    let (mut world, chain) = World::settled();
    world.send(0, 0, &chain);
    world.commit();
    let (built, rollback_evidence) = (built.map(Arc::new), rollback_evidence.into());
    let holding =
        Holding { builder: 3, name: None, built, misses_blocks: false, rollback_evidence };
    world.surroundings.holdings.as_mut().unwrap().push(holding);
    world.step(Input::Committed(Command::Chore(Chore::Seal { batch: 1 })));
    world.reach(height, |_| ());
    world.wait(TICK);
    world.core.admission.has_noticed_loss()
}

#[test]
fn a_builder_that_has_dropped_a_lost_batch_still_proves_the_loss() {
    let shown = |number, height, is_replaced| [EndorsedBatch { number, height, is_replaced }];
    assert!(notices(None, &shown(1, 5, true), 5));
    // The log has yet to seal as many, and could do so until its height has moved on.
    assert!(!notices(None, &shown(4, 5, false), 5));
    assert!(notices(None, &shown(4, 5, false), 6));
    assert!(!notices(None, &shown(1, 5, false), 6));
    assert!(!notices(None, &shown(4, 6, false), 6));
    assert!(!notices(None, &shown(1, 7, true), 6));
}

#[test]
fn a_builders_word_for_a_lost_batch_ends_no_order() {
    let last = World::settled().0.status().head.rollup.clone();
    let lie = RollupState { batches: 2, height: 5, nullifiers: last.nullifiers + 1, ..last };
    assert!(!notices(Some(lie), &[], 6));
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

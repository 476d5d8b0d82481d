mod earlier_rules;
mod limits;

use super::*;

impl World {
    /// A log whose one batch is final at height 5, and that knows builders 1 and 2.
    fn settled() -> (Self, Vec<ActionRef>) {
        Self::settled_on(Bench::new())
    }

    fn settled_on(bench: Bench) -> (Self, Vec<ActionRef>) {
        let (mut world, chain) = Self::on(bench, 1);
        world.step(Input::Committed(Command::Chore(Chore::Seal { batch: 0 })));
        world.settle(0);
        world.hear(&[1, 2]);
        world.reach(5, |_| ());
        (world, chain)
    }

    fn hear(&mut self, builders: &[u8]) {
        let empty = |&it: &u8| Holding {
            builder: it.into(),
            name: Some([it; 32]),
            built: None,
            misses_blocks: false,
            rollback_evidence: Arc::default(),
        };
        self.surroundings.holdings = Some(builders.iter().map(empty).collect());
        self.wait(TICK);
        self.commit();
    }

    /// The ledger makes every sealed batch final. The last has this `height`.
    fn settle(&mut self, height: Height) {
        let batches = self.core.summary(self.now).sealed_batches;
        let status = self.status();
        for rollup in [&mut status.head.rollup, &mut status.finalized.rollup] {
            (rollup.batches, rollup.height) = (batches, height);
        }
        self.wait(TICK);
        self.commit();
    }

    /// Checks that nothing is decided until an empty batch, sealed at `height`, is final.
    #[track_caller]
    fn assert_fenced_at(&mut self, height: Height, action: &[ActionRef]) {
        assert_eq!(self.core.summary(self.now).sealed_batches, 1);
        self.learn_of_break(true, 1);
        self.reach(height, |_| ());
        self.wait(TICK);
        self.commit();
        assert_eq!(self.core.summary(self.now).sealed_batches, 2);
        self.assert_in_doubt(action, Unavailable::Fencing);
        self.settle(height);
        assert_eq!(self.core.summary(self.now).doubt, None);
    }
}

#[test]
fn after_trust_disk_nothing_is_decided_until_a_later_batch_is_final() {
    let (mut world, chain) = World::settled();
    let lost = world.core.ordering().era();
    (world.surroundings.reign, world.status().head.height) = (9, 8);
    world.hear(&[1, 2]);
    world.restart();
    world.reach(7, |_| ());
    world.assert_in_doubt(&chain, Unavailable::Fencing);
    world.assert_fenced_at(8, &chain);
    // The disks that were given up may have refused it.
    world.submit_in(Some(lost), 0, 0, &chain, true);
    world.commit();
    assert!(matches!(world.decisions[&0], Decision::OtherEra(_)));
}

#[test]
fn a_fence_is_sealed_only_at_a_height_whose_receipt_key_is_at_hand() {
    let (mut world, chain) = World::settled();
    let lost = world.status().charter.receipt_key;
    world.surroundings.holds_receipt_key = Arc::new(move |key| *key != lost);
    (world.surroundings.reign, world.status().head.height) = (9, 8);
    world.hear(&[1, 2]);
    world.reach(8, |_| ());
    world.reach(9, |charter| replace_receipt_key(charter, 9));
    world.assert_fenced_at(9 + veil_protocol::RECEIPT_KEY_NOTICE_BLOCKS, &chain);
}

#[test]
fn after_a_start_every_known_builder_is_awaited() {
    let (mut world, chain) = World::settled();
    world.restart();
    world.hear(&[1]);
    world.reach(7, |_| ());
    world.assert_in_doubt(&chain, Unavailable::NoBuilder);
    world.hear(&[2]);
    world.send(0, 0, &chain);
    world.commit();
    assert_eq!((world.placed(), world.core.summary(world.now).sealed_batches), (1, 1));
}

#[test]
fn a_builder_that_stays_silent_after_a_start_is_fenced_off_and_forgotten() {
    let (mut world, chain) = World::settled();
    world.restart();
    world.hear(&[1]);
    world.assert_fenced_at(8, &chain);
    // It returns with batches that can no longer settle.
    let lost = RollupState { batches: 9, height: 5, ..world.status().head.rollup.clone() };
    world.restart();
    world.surroundings.holdings.as_mut().unwrap().push(holding(2, &lost));
    world.wait(TICK);
    assert_eq!(world.core.summary(world.now).doubt, None);
}

#[test]
fn a_replica_that_rejoins_a_running_group_awaits_no_builder() {
    let (mut world, _) = World::settled();
    world.restart();
    world.surroundings.leading = None;
    world.hear(&[1]);
    let (charter, block) = (None, None);
    let news = Chore::Observe { height: 6, final_batches: 1, charter, open_blocks_max: 9, block };
    world.step(Input::Committed(Command::Chore(news)));
    assert_eq!(world.core.summary(world.now).doubt, None);
}

#[test]
fn a_follower_does_not_vouch_for_a_log_that_it_knows_to_have_gone_back() {
    let (mut world, _) = World::settled();
    world.restart();
    (world.surroundings.leading, world.surroundings.has_gone_back) = (None, true);
    world.hear(&[1, 2]);
    assert_eq!(world.core.summary(world.now).doubt, Some(Unavailable::Fencing));
}

#[test]
fn another_batch_that_shows_itself_after_a_start_is_fenced_off_though_it_goes_again() {
    let (mut world, chain) = World::settled();
    world.restart();
    world.status().head.rollup.batches = 2;
    world.assert_in_doubt(&chain, Unavailable::BehindLedger);
    world.status().head.rollup.batches = 1;
    world.hear(&[1, 2]);
    world.assert_fenced_at(6, &chain);
}

#[test]
fn a_log_that_is_ten_minutes_old_at_a_start_is_fenced_and_a_younger_one_is_not() {
    let blocks = Duration::from_mins(10).div_duration_f64(Bench::new().genesis.block_time());
    let old = 5 + blocks.ceil() as Height;
    for (height, doubt) in [(old - 1, None), (old, Some(Unavailable::Fencing))] {
        let (mut world, chain) = World::settled();
        world.restart();
        world.reach(height, |_| ());
        assert_eq!(world.core.summary(world.now).doubt, doubt);
        if doubt.is_some() {
            world.assert_fenced_at(height + 1, &chain);
        }
    }
}

#[test]
fn a_replica_that_leads_at_once_in_a_rolling_restart_awaits_no_builder() {
    let (mut world, _) = World::settled();
    world.restart();
    world.surroundings.is_unbroken = true;
    world.hear(&[1]);
    assert_eq!(world.core.summary(world.now).doubt, None);
}

#[test]
fn a_batch_of_which_the_ledger_has_a_piece_at_a_start_is_fenced_off_unless_it_is_the_logs_own() {
    for offered in [1, 2] {
        let (mut world, chain) = World::settled();
        world.restart();
        world.status().offered_batches = offered;
        world.hear(&[1, 2]);
        if offered == 2 {
            world.assert_fenced_at(6, &chain);
        }
        assert_eq!(world.core.summary(world.now).doubt, None);
    }
}

#[test]
fn a_log_that_lacks_a_gateways_receipt_decides_nothing_until_that_is_given_up() {
    let (mut world, chain) = World::settled();
    let notes = world.core.ordering().state().notes;
    world.restart();
    world.surroundings.testimony.latest = Some(ShownReceipt { height: 5, position: notes - 1 });
    world.hear(&[1, 2]);
    assert_eq!(world.core.summary(world.now).doubt, None);

    // The gateway is heard only when the log's age has set off a fence.
    world.restart();
    world.reach(500, |_| ());
    world.surroundings.testimony.latest = Some(ShownReceipt { height: 5, position: notes });
    world.assert_in_doubt(&chain, Unavailable::BehindLedger);
    world.surroundings.reign = 9;
    world.hear(&[1, 2]);
    world.assert_fenced_at(501, &chain);
}

#[test]
fn a_lost_receipt_from_above_the_ledgers_head_shows_that_the_ledger_went_back_too() {
    let (mut world, chain) = World::settled();
    let position = world.core.ordering().state().notes;
    world.restart();
    world.surroundings.testimony.latest = Some(ShownReceipt { height: 400, position });
    world.hear(&[1, 2]);
    world.assert_in_doubt(&chain, Unavailable::LedgerRolledBack);
    world.reach(500, |_| ());
    assert_eq!(world.core.summary(world.now).doubt, Some(Unavailable::BehindLedger));
}

#[test]
fn a_leader_that_is_shown_its_successors_receipt_notices_no_loss_once_it_has_stepped_down() {
    let (mut world, _) = World::settled();
    let position = world.core.ordering().state().notes;
    world.restart();
    world.surroundings.is_unbroken = true;
    world.surroundings.testimony.latest = Some(ShownReceipt { height: 5, position });
    world.hear(&[1, 2]);
    assert!(world.core.admission.has_noticed_loss());
    world.surroundings.leading = None;
    world.wait(TICK);
    assert!(!world.core.admission.has_noticed_loss());
}

#[test]
fn a_log_that_has_displaced_a_receipt_decides_nothing_but_seals_what_it_has_promised() {
    let (mut world, chain) = World::settled();
    world.send(0, 0, &chain);
    world.commit();
    world.surroundings.testimony.displaced = Some(5);
    world.wait(Duration::from_mins(3));
    world.commit();
    let summary = world.core.summary(world.now);
    assert_eq!((summary.doubt, summary.sealed_batches), (Some(Unavailable::BehindLedger), 2));
    assert!(summary.lacks_receipt && summary.refusing.is_some());

    let lineage = world.core.ordering().state().lineage.clone();
    let lineage = crate::ordering::Lineage { given_up: 6, ..lineage };
    world.step(Input::Committed(Command::Chore(Chore::Lineage { lineage, inbox_entries: 0 })));
    assert_eq!(world.core.summary(world.now).doubt, None);
}

#[test]
fn a_height_that_a_lost_log_had_sets_off_a_fence_which_keeps_its_refusals() {
    let (mut world, chain) = World::settled();
    let lost = world.core.ordering().era();
    world.restart();
    world.surroundings.testimony.logged_height = Some(6);
    world.status().finalized.height = 7;
    world.hear(&[1, 2]);
    world.assert_fenced_at(8, &chain);
    assert!(!world.core.ordering().lacks_height(6));
    world.submit_in(Some(lost), 0, 0, &chain, true);
    world.commit();
    assert!(matches!(world.decisions[&0], Decision::OtherEra(_)));
}

/// A known limit, see journal/bugs/young_backup_lacks_receipt.md.
#[test]
#[should_panic(expected = "a backup was taken for the latest data")]
fn a_young_backup_is_noticed_though_no_other_node_remembers_what_it_lacks() {
    let ((mut lost, chain), (mut backup, _)) = (World::settled(), World::settled());
    lost.send(0, 0, &chain);
    lost.commit();
    assert_eq!(lost.placed(), 1);
    backup.restart();
    backup.hear(&[1, 2]);
    let doubt = backup.core.summary(backup.now).doubt;
    assert!(doubt.is_some(), "a backup was taken for the latest data");
}

#[test]
fn a_final_freeze_stands_in_for_a_fence() {
    let (mut world, chain) = World::settled();
    (world.surroundings.reign, world.status().head.height) = (9, 8);
    world.hear(&[1, 2]);
    world.restart();
    world.status().head.frozen = true;
    world.reach(7, |_| ());
    world.assert_in_doubt(&chain, Unavailable::Fencing);
    world.status().finalized.frozen = true;
    world.wait(TICK);
    assert_eq!(world.core.summary(world.now).doubt, None);
}

#[test]
fn a_final_freeze_gives_up_a_receipt_that_the_log_lacks() {
    let (mut world, chain) = World::settled();
    let position = world.core.ordering().state().notes;
    world.surroundings.testimony.latest = Some(ShownReceipt { height: 5, position });
    world.assert_in_doubt(&chain, Unavailable::BehindLedger);
    world.status().finalized.frozen = true;
    world.wait(TICK);
    assert_eq!(world.core.summary(world.now).doubt, None);
}

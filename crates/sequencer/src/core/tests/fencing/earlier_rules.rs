//! A chain whose rules have no empty batch, and so no fence.

use veil_protocol::RulesVersion;

use super::*;

/// At this height, the log of [`World::settled`] is over ten minutes old.
const LONG_AFTER: Height = 1000;

impl World {
    fn under_the_third_rules() -> (Self, Vec<ActionRef>) {
        Self::settled_on(Bench::amended(|genesis| genesis.starts_under = RulesVersion::Third))
    }

    /// Checks that nothing is decided until an upgrade at `height`, and the fence that follows it.
    #[track_caller]
    fn assert_waits_for_an_upgrade(&mut self, height: Height, action: &[ActionRef]) {
        self.reach(height - 1, |_| ());
        self.assert_in_doubt(action, Unavailable::NeedsUpgrade);
        self.reach(height - 1, |charter| charter.begin(RulesVersion::Fourth, height));
        self.assert_fenced_at(height, action);
    }
}

#[test]
fn a_lost_receipt_stops_trading_until_it_is_given_up_and_the_chain_is_upgraded() {
    for is_displaced in [false, true] {
        let (mut world, chain) = World::under_the_third_rules();
        let position = world.core.ordering().state().notes;
        world.surroundings.testimony = match is_displaced {
            true => Testimony { displaced: Some(5), ..Testimony::default() },
            false => Testimony {
                latest: Some(ShownReceipt { height: 5, position }),
                ..Testimony::default()
            },
        };
        world.assert_in_doubt(&chain, Unavailable::BehindLedger);
        assert!(world.core.summary(world.now).lacks_receipt);

        let lineage = crate::ordering::Lineage { fence: 6, given_up: 6, ..Default::default() };
        world.step(Input::Committed(Command::Chore(Chore::Lineage { lineage, inbox_entries: 0 })));
        world.assert_waits_for_an_upgrade(9, &chain);
    }
}

#[test]
fn after_trust_disk_trading_waits_for_an_upgrade_and_later_losses_still_count() {
    let (mut world, chain) = World::under_the_third_rules();
    world.surroundings.reign = 9;
    world.hear(&[1, 2]);
    world.assert_waits_for_an_upgrade(9, &chain);
    world.surroundings.testimony.displaced = Some(9);
    world.assert_in_doubt(&chain, Unavailable::BehindLedger);
}

#[test]
fn a_piece_of_a_lost_batch_at_a_start_stops_trading_until_an_upgrade() {
    let (mut world, chain) = World::under_the_third_rules();
    world.restart();
    world.status().offered_batches = 2;
    world.hear(&[1, 2]);
    world.assert_waits_for_an_upgrade(9, &chain);
}

#[test]
fn nothing_is_admitted_until_the_sixth_rules_and_a_long_stop_then_needs_no_fence() {
    let (mut world, chain) = World::under_the_third_rules();
    world.restart();
    world.status().finalized.height = LONG_AFTER;
    world.hear(&[1]);
    world.send(0, 0, &chain);
    world.commit();
    let refusing = |world: &mut World| world.core.summary(world.now).refusing.map(|it| it.kind());
    assert_eq!((world.placed(), refusing(&mut world)), (0, Some("needs_upgrade")));
    world.reach(LONG_AFTER + 1, |charter| charter.begin(RulesVersion::Sixth, LONG_AFTER + 1));
    assert_eq!((world.core.summary(world.now).doubt, refusing(&mut world)), (None, None));
}

#[test]
fn an_old_backup_from_before_the_upgrade_is_fenced() {
    let (mut world, chain) = World::under_the_third_rules();
    world.restart();
    world.reach(LONG_AFTER, |charter| charter.begin(RulesVersion::Fourth, 400));
    world.assert_fenced_at(LONG_AFTER + 1, &chain);
}

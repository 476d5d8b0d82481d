//! An action takes effect only in the era that it names, and a fence is never lowered.

use veil_market::Era;

use super::*;
use crate::ordering::Lineage;

const LOST: Era = Era(7);

impl World {
    fn raise_level(&mut self, level: u32) {
        let inputs = vec![veil_orders::Input::Level(level)];
        let entry = TableEntry { epoch: 0, time: veil_market::Time(0), is_beat: false, inputs };
        self.step(Input::Table(entry.committed(0, ())));
    }
}

fn in_era(era: Era, links: usize) -> (World, Vec<ActionRef>) {
    let (mut world, chain) = World::before_survey(Bench::new(), links);
    world.learn_of_break(false, era.0);
    (world, chain)
}

#[test]
fn a_refusal_outlasts_a_rebuild_even_for_a_copy_that_is_not_marked_as_a_resend() {
    let ((mut lost, chain), (mut rebuilt, _)) = (in_era(LOST, 1), in_era(Era(8), 0));
    lost.surroundings.short_of_room = true;
    lost.wait(TICK);
    lost.submit(0, 0, &chain, true);
    lost.commit();
    assert!(matches!(lost.decisions[&0], Decision::Refused(_)));
    for resend in [false, true] {
        rebuilt.submit_in(Some(LOST), 0, 0, &chain, resend);
        rebuilt.commit();
        assert_eq!(rebuilt.placed(), 0, "a refused action got a receipt");
        assert!(matches!(rebuilt.decisions.remove(&0), Some(Decision::OtherEra(Era(8)))));
    }
    rebuilt.send(0, 0, &chain);
    rebuilt.commit();
    assert_eq!(rebuilt.placed(), 1);
}

#[test]
fn no_action_is_judged_before_a_break_is_logged_and_a_retry_then_gets_its_receipt() {
    let (mut world, chain) = in_era(LOST, 2);
    world.send(0, 0, &chain[..1]);
    world.commit();
    world.begin_epoch();
    world.step(Input::Joined { stream: 0, epoch: EPOCH + 1 });
    world.submit_in(Some(LOST), 0, 1, &chain, true);
    world.commit();
    assert_eq!(world.decisions.len(), 1);
    world.learn_of_break(false, 8);
    assert!(matches!(world.decisions[&1], Decision::Retry(..)));
    assert!(matches!(world.decisions[&2], Decision::OtherEra(Era(8))));
}

#[test]
fn an_action_that_names_no_era_is_taken_only_below_the_third_level() {
    for (level, placed) in [(2, 1), (3, 0)] {
        let (mut world, chain) = in_era(LOST, 1);
        world.raise_level(level);
        world.submit_in(None, 0, 0, &chain, false);
        world.commit();
        assert_eq!(world.placed(), placed);
    }
}

#[test]
fn after_a_fence_an_action_that_names_no_era_spends_earlier_notes_only_if_it_is_surely_new() {
    const FENCE: Height = 6;
    let taken = |era, resend, fence| {
        let (mut world, chain) = in_era(LOST, 2);
        let lineage = Lineage { fence: FENCE, ..Lineage::default() };
        world.step(Input::Committed(Command::Chore(Chore::Lineage { lineage, inbox_entries: 0 })));
        world.status().finalized.rollup.height = FENCE;
        world.wait(TICK);
        let action = chain[0].clone();
        let request = Request { id: 0, action, resend, until: None, decline: None, era, fence };
        world.step(Input::Requests { stream: 0, requests: vec![request] });
        world.commit();
        let is_refused = matches!(world.decisions[&0], Decision::Refused(Refusal::RefusedBefore));
        // This one spends notes from after the fence.
        world.submit_in(None, 0, 1, &chain[1..], true);
        world.commit();
        assert_eq!(world.placed(), if is_refused { 0 } else { 2 });
        !is_refused
    };
    assert!(!taken(None, true, FENCE), "a resend that may have been refused got a receipt");
    assert!(!taken(None, false, 0), "a copy that was held up got a receipt");
    assert!(taken(None, false, FENCE) && taken(Some(LOST), true, 0));
}

#[test]
fn a_restore_that_nobody_notices_lets_no_resend_without_an_era_spend_earlier_notes() {
    for (is_unbroken, resend, placed) in [(false, true, 0), (false, false, 1), (true, true, 1)] {
        let (mut world, chain) = in_era(LOST, 1);
        world.raise_level(2);
        world.status().finalized.rollup.height = 5;
        world.begin_epoch();
        world.learn_of_break(is_unbroken, 8);
        world.step(Input::Joined { stream: 0, epoch: EPOCH + 1 });
        let (action, fence) = (chain[0].clone(), world.core.ordering.state().lineage.fence);
        let request =
            Request { id: 0, action, resend, until: None, decline: None, era: None, fence };
        world.step(Input::Requests { stream: 0, requests: vec![request] });
        world.commit();
        assert_eq!(world.placed(), placed, "unbroken: {is_unbroken}, resend: {resend}");
        assert!(world.decisions.contains_key(&0));
    }
}

#[test]
fn a_leaders_entry_does_not_undo_the_fence_of_a_rebuild_that_it_has_raced() {
    let (mut world, _) = in_era(LOST, 0);
    world.raise_level(3);
    let rebuilt = Lineage { fence: 6, given_up: 6, ..Lineage::default() };
    let with_builder = Lineage { builders: [[1; 32]].into(), ..Lineage::default() };
    for lineage in [rebuilt.clone(), with_builder.clone()] {
        world.step(Input::Committed(Command::Chore(Chore::Lineage { lineage, inbox_entries: 0 })));
    }
    let both = Lineage { builders: with_builder.builders, ..rebuilt };
    assert_eq!(world.core.ordering.state().lineage, both);
}

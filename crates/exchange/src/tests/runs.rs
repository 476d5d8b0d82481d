//! A log that may have gone back to a snapshot matches nothing until that is known.

use veil_api::exchange::PAUSE;

use super::*;

const LEAD: Command = Command::Lead { reign: 0, is_copy: false };

#[test]
fn a_log_has_reached_its_own_marks_and_none_that_came_after_its_snapshot() {
    let mut engine = World::new().engine;
    engine.start_run(1);
    engine.set_time(10, 0);
    let (saved, mut snapshot) = (engine.mark(), engine.restored());
    engine.set_time(11, 0);
    let later = engine.mark();
    engine.start_run(2);
    let restarted = engine.mark();

    // Neither its clock nor further starts may bring it past them.
    for run in 3..6 {
        let marks = [saved, later, restarted];
        assert_eq!(marks.map(|it| snapshot.has_reached(it)), [true, false, false]);
        assert_eq!(marks.map(|it| engine.has_reached(it)), [true; 3]);
        for log in [&mut snapshot, &mut engine] {
            log.start_run(run);
            log.set_time(run * 100, 0);
            *log = log.restored();
        }
    }
}

#[test]
fn a_mark_is_level_with_where_the_doubt_began_however_long_that_lasts() {
    let mut engine = World::new().engine;
    let stale = engine.mark();
    engine.set_time(60_000, 0);
    let recent = engine.mark();
    engine.set_time(61_000, 0);
    for run in 1..4 {
        assert_eq!([stale, recent].map(|it| engine.is_level_with(it)), [false, true]);
        engine.start_run(run);
        engine.set_time(run * 100_000, 0);
    }
}

#[test]
fn old_orders_match_only_once_the_log_is_known_to_be_whole() {
    for is_whole in [true, false] {
        let mut world = World::new();
        let old = world.trade(1, sell(5, 10));
        world.engine.start_run(1);
        world.apply(LEAD).unwrap();
        world.trade(2, buy(2, 10));
        let immediate = world.trade(3, LimitOrder { kind: Kind::ImmediateOrCancel, ..buy(1, 10) });
        assert!(matches!(world.ending(immediate), Some(Ending::Refused(_))));

        // Nor do a new leader and an operator that takes trades end the doubt.
        world.engine = world.engine.restored();
        world.apply(LEAD).unwrap();
        world.observe(1);
        world.settle();
        assert_eq!(world.fills(old), []);

        world.apply(Command::Verdict { is_whole }).unwrap();
        world.settle();
        assert_eq!(world.report(old).filled, if is_whole { 2 } else { 0 });
        assert_eq!(world.ending(old), (!is_whole).then_some(Ending::Restored));
        let new = world.trade(4, sell(1, 9));
        world.trade(5, buy(1, 9));
        assert_eq!(world.fills(new), [(1, 9)]);
    }
}

#[test]
fn an_empty_book_waits_for_no_gateway() {
    let mut world = World::new();
    world.engine.start_run(1);
    world.apply(LEAD).unwrap();
    let order = world.trade(1, sell(1, 10));
    world.trade(2, buy(1, 10));
    assert_eq!(world.fills(order), [(1, 10)]);
}

#[test]
fn a_pause_that_runs_out_as_a_copy_starts_makes_no_match() {
    let mut world = World::new();
    let lasting = |world: &mut World, trader, order| {
        let placement = world.sign(trader, order, 4);
        let lifetime_ms = Some(2 * PAUSE.as_millis() as u64);
        world.hand_in_with(trader, placement, Conditions { lifetime_ms, ..Default::default() })
    };
    let paused = lasting(&mut world, 1, sell(5, 10)).unwrap();
    world.apply(Command::Pause(paused)).unwrap();
    lasting(&mut world, 2, buy(5, 10)).unwrap();
    world.engine.start_run(1);
    world.engine.set_time(PAUSE.as_millis() as u64, 0);
    world.apply(Command::Lead { reign: 0, is_copy: true }).unwrap();
    world.settle();
    assert_eq!((world.fills(paused), world.ending(paused)), (vec![], Some(Ending::Restored)));
}

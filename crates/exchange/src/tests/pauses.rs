//! An order that is held still for its replacement.

use veil_api::exchange::PAUSE;

use super::*;

impl World {
    fn replace(&mut self, old: OrderKey, order: LimitOrder) -> Result<OrderKey, Rejection> {
        let placement = Placement { replaces: Some(old.id), ..self.sign(1, order, 4) };
        let replaced_after = Some(self.report(old).fills);
        self.hand_in_with(1, placement, Conditions { replaced_after, ..Default::default() })
    }
}

#[test]
fn a_paused_order_takes_no_new_fill_and_is_reported_once_those_under_way_are_answered() {
    for is_refused in [false, true] {
        let mut world = World::new();
        let old = world.trade(1, sell(10, 10));
        world.place(2, LimitOrder { kind: Kind::ImmediateOrCancel, ..buy(4, 10) });
        world.apply(Command::Pause(old)).unwrap();
        assert!(world.engine.report(&old).is_none());
        if is_refused {
            world.refuse_one(Refusal::RefusedBefore);
        }
        world.settle();
        world.engine = world.engine.restored();
        let late = world.trade(3, LimitOrder { kind: Kind::ImmediateOrCancel, ..buy(1, 10) });
        assert_eq!((world.ending(late), world.shown()), (Some(Ending::Unmatched), [None; 2]));
        assert_eq!(world.report(old).filled, if is_refused { 0 } else { 4 });

        world.replace(old, sell(6, 11)).unwrap();
        assert_eq!((world.ending(old), world.shown()), (Some(Ending::Replaced), [None, Some(11)]));
    }
}

#[test]
fn a_cancel_stops_the_replacement_of_a_paused_order_whose_note_is_spent() {
    for is_by_id in [true, false] {
        let mut world = World::new();
        let old = world.trade(1, sell(10, 10));
        world.apply(Command::Pause(old)).unwrap();
        world.apply(Command::Gone(world.notes[0].nullifier())).unwrap();
        assert_eq!(world.ending(old), None);
        let renewal = world.renewal(old, 4);

        let all = Command::CancelAll { trader: old.trader, market: None };
        world.apply(if is_by_id { Command::Cancel(old) } else { all }).unwrap();
        assert_eq!(world.replace(old, sell(20, 11)).err(), Some(Rejection::Overtaken));
        assert_eq!(world.renew(old, renewal), Err(Rejection::Overtaken));
        assert_eq!((world.ending(old), world.shown()), (Some(Ending::Cancelled), [None; 2]));
    }
}

#[test]
fn a_paused_order_goes_back_to_its_place_when_it_is_resumed_or_renewed_or_its_time_is_up() {
    for way in ["resumed", "renewed", "lapsed"] {
        let mut world = World::new();
        let [old, behind] = [1, 2].map(|trader| {
            let placement = world.sign(trader, sell(10, 10), 4);
            let lifetime_ms = Some(2 * PAUSE.as_millis() as u64);
            world
                .hand_in_with(trader, placement, Conditions { lifetime_ms, ..Default::default() })
                .unwrap()
        });
        world.apply(Command::Pause(old)).unwrap();
        let renewal = world.renewal(old, 4);
        match way {
            "resumed" => drop(world.apply(Command::Resume(old))),
            "renewed" => world.renew(old, renewal).unwrap(),
            _ => world.engine.set_time(PAUSE.as_millis() as u64, 0),
        }
        world.trade(3, buy(1, 10));
        assert_eq!([old, behind].map(|it| world.fills(it)), [vec![(1, 10)], vec![]], "{way}");
    }
}

#[test]
fn an_order_whose_note_was_spent_in_a_pause_can_be_replaced_once_until_a_cancel_or_its_deadline() {
    let pause = PAUSE.as_millis() as u64;
    for event in ["none", "other market", "cancel", "all", "market", "timer", "deadline", "restore"]
    {
        let mut world = World::new();
        let placement = world.sign(1, sell(10, 10), 4);
        let conditions = Conditions { lifetime_ms: Some(3 * pause), ..Default::default() };
        let old = world.hand_in_with(1, placement, conditions).unwrap();
        world.apply(Command::Pause(old)).unwrap();
        world.engine.set_time(pause, 0);
        world.apply(Command::Gone(world.notes[0].nullifier())).unwrap();
        assert_eq!(world.ending(old), Some(Ending::NoteSpent));
        world.engine = world.engine.restored();
        let (trader, other) = (old.trader, Market { base: Asset(3), ..MARKET });
        let command = match event {
            "other market" => Command::CancelAll { trader, market: Some(other) },
            "cancel" => Command::Cancel(old),
            "all" => Command::CancelAll { trader, market: None },
            "market" => Command::CancelAll { trader, market: Some(MARKET.inverse()) },
            "timer" => Command::CancelAfter { trader, ms: Some(1) },
            "restore" => Command::Lead { reign: 1, is_copy: false },
            _ => Command::Resolve(old),
        };
        world.apply(command).unwrap();
        world.engine.set_time(if event == "deadline" { 3 * pause } else { 2 * pause }, 0);
        let new = world.replace(old, sell(20, 11));
        assert_eq!(new.is_ok(), ["none", "other market"].contains(&event), "{event}");
        assert_eq!(world.ending(old) == Some(Ending::Replaced), new.is_ok(), "{event}");
        assert_eq!(world.replace(old, sell(20, 12)).err(), Some(Rejection::Overtaken));
        world.engine.set_time(3 * pause, 0);
        assert_eq!(world.shown(), [None; 2]);
    }
}

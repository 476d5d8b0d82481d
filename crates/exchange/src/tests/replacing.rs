//! Replacements on another note, and renewals.

use super::*;

#[test]
fn a_replacement_on_another_note_happens_whole_or_not_at_all() {
    let mut world = World::new();
    let old = world.trade(1, sell(10, 10));
    let larger = Placement { replaces: Some(old.id), ..world.sign(1, sell(50, 11), 4) };
    let replace = |world: &mut World, replaced_after| {
        world.hand_in_with(1, larger.clone(), Conditions { replaced_after, ..Default::default() })
    };
    assert_eq!(replace(&mut world, None).err(), Some(Rejection::Overtaken));
    world.place(2, buy(4, 10));
    for _ in ["in flight", "receipted"] {
        assert_eq!(replace(&mut world, Some(0)).err(), Some(Rejection::Overtaken));
        world.settle();
    }
    assert_eq!((world.ending(old), world.shown()), (None, [None, Some(10)]));

    for _ in ["first", "repeat"] {
        replace(&mut world, Some(1)).unwrap();
        assert_eq!((world.ending(old), world.shown()), (Some(Ending::Replaced), [None, Some(11)]));
    }
}

#[test]
fn a_requote_cannot_claim_other_balances_for_its_note() {
    let mut world = World::new();
    let old = world.trade(1, sell(10, 10));
    let balances = Balances::of(FUNDS, &[(MARKET.base, 2 * FUNDS)]).unwrap();
    let richer = OwnedNote { balances, ..world.notes[0].clone() };
    let chain = sign_chain(&seed(1), &world.rollup, &richer, sell(2 * FUNDS, 10), 4).unwrap();
    let placement = Placement { id: OrderId(99), replaces: Some(old.id), chain };
    assert_eq!(world.hand_in(1, placement).err(), Some(Rejection::Overtaken));
}

#[test]
fn a_renewed_order_keeps_its_id_its_place_and_its_fills_and_a_repeat_changes_nothing() {
    let mut world = World::new();
    let maker = world.trade_with(1, sell(10, 10), 2);
    let behind = world.trade(2, sell(10, 10));
    world.trade(3, buy(1, 10));
    let renewal = world.renewal(maker, 4);
    for size in [2, 3, 4] {
        world.renew(maker, renewal.clone()).unwrap();
        world.trade(3, buy(size, 10));
    }
    world.renew(maker, renewal).unwrap();
    assert_eq!(world.fills(maker), [(1, 10), (2, 20), (3, 30), (4, 40)]);
    assert_eq!((world.ending(maker), world.fills(behind)), (Some(Ending::Filled), vec![]));
}

#[test]
fn a_renewal_cannot_change_an_order_or_bring_back_one_that_was_cancelled() {
    let mut world = World::new();
    let maker = world.trade_with(1, sell(10, 10), 2);
    let stale = world.renewal(maker, 4);
    world.trade(2, buy(1, 10));
    assert_eq!(world.renew(maker, stale.clone()), Err(Rejection::Overtaken));
    let too_large = Renewal { after_fills: 1, ..stale };
    assert_eq!(world.renew(maker, too_large), Err(Rejection::OtherTerms));

    world.trade(2, buy(1, 10));
    let late = world.renewal(maker, 4);
    world.apply(Command::Cancel(maker)).unwrap();
    assert_eq!(world.renew(maker, late), Err(Rejection::Overtaken));
    assert_eq!((world.ending(maker), world.shown()), (Some(Ending::OutOfLinks), [None; 2]));
}

#[test]
fn a_replacement_that_would_be_turned_away_leaves_the_old_order_except_in_an_old_log() {
    for (asker, kind, ending) in
        [(2, Kind::PostOnly, Ending::WouldTake), (1, Kind::GoodTillTime, Ending::SelfTrade)]
    {
        let mut world = World::new();
        world.trade(asker, sell(5, 12));
        let old = world.trade(1, LimitOrder { kind, ..buy(5, 10) });
        let moved = world.sign(1, LimitOrder { kind, ..buy(5, 12) }, 4);
        let moved = Placement { replaces: Some(old.id), ..moved };
        let conditions = Conditions { replaced_after: Some(0), ..Default::default() };
        assert_eq!(
            world.hand_in_with(1, moved.clone(), conditions).err(),
            Some(Rejection::WouldTake)
        );
        assert_eq!((world.ending(old), world.shown()), (None, [Some(10), Some(12)]));

        let (new, fee) = (OrderKey { id: moved.id, ..old }, world.rollup.genesis().fee);
        let logged =
            Command::Place { trader: old.trader, placement: moved.into(), conditions, fee };
        world.apply(logged).unwrap();
        assert_eq!([old, new].map(|it| world.ending(it)), [Some(Ending::Replaced), Some(ending)]);
    }
}

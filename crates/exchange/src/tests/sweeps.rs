//! Nothing that was decided on before a cancel of all orders, or a timer, rests after it.

use super::*;

const MAKER: PublicKey = PublicKey([1; 32]);

impl World {
    fn place_as_of(&mut self, known: u64, order: LimitOrder) -> Result<(), Rejection> {
        let (placement, fee) = (self.sign(1, order, 4).into(), self.rollup.genesis().fee);
        let guards = Guards { lease: None, sweep: Some(known) };
        self.take_guarded(MAKER, guards, Step::Place(placement, Conditions::default(), fee))
    }
}

#[test]
fn a_cancel_that_finds_nothing_still_bars_what_is_on_its_way_in_its_market() {
    let mut world = World::new();
    let elsewhere = LimitOrder { market: Market { base: Asset(3), ..MARKET }, ..sell(5, 10) };
    for (market, there) in [(Some(MARKET.inverse()), Ok(())), (None, Err(Rejection::Swept))] {
        let before = world.engine.sweep_of(MAKER);
        assert_eq!(world.apply(Command::CancelAll { trader: MAKER, market }).map(drop), Ok(()));
        world.engine = world.engine.restored();
        assert_eq!(world.place_as_of(before, sell(5, 10)), Err(Rejection::Swept));
        assert_eq!(world.place_as_of(before, elsewhere), there);
        assert_eq!(world.place_as_of(world.engine.sweep_of(MAKER), sell(5, 10)), Ok(()));
    }
    assert_eq!(world.engine.sweep_of(PublicKey([2; 32])), 0);
}

#[test]
fn a_timer_bars_the_renewal_of_an_order_that_was_off_the_book_when_it_ran_out() {
    let mut world = World::new();
    let order = world.trade_with(1, sell(10, 10), 1);
    world.trade(2, buy(1, 10));
    world.apply(Command::CancelAfter { trader: MAKER, ms: Some(100) }).unwrap();
    world.engine.set_time(100, 0);

    let renewal = Step::Renew(world.renewal(order, 4).into(), world.rollup.genesis().fee);
    let guards = Guards { lease: None, sweep: Some(0) };
    assert_eq!(world.take_guarded(MAKER, guards, renewal), Err(Rejection::Swept));
    assert_eq!(world.shown(), [None; 2]);
}

#[test]
fn a_leader_whose_log_may_lack_a_cancel_ends_every_order_once() {
    let mut world = World::new();
    for (reign, is_copy, ends) in
        [(0, false, false), (0, true, true), (7, false, true), (7, false, false)]
    {
        let order = world.trade(1, sell(5, 10));
        world.engine = world.engine.restored();
        world.apply(Command::Lead { reign, is_copy }).unwrap();
        assert_eq!(world.ending(order), ends.then_some(Ending::Restored));
    }
}

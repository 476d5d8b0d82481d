//! Ticks, lots, least values and halts, and a book that is full.

use veil_api::exchange::{Misfit, Repricing, RuleChange, weight_of};

use super::*;
use crate::engine::Settings;

/// As FEE, USDC and ETH have.
const DECIMALS: [u8; 3] = [4, 6, 8];
const ETH: u64 = 100_000_000;
const NO_CHANGE: RuleChange =
    RuleChange { market: MARKET, tick: None, lot: None, least: None, halted: None };

/// The price is in millionths of a USDC for one ETH.
fn at(micros: u128, order: LimitOrder) -> LimitOrder {
    LimitOrder { price: Rate::new(micros, ETH.into()).unwrap(), ..order }
}

impl World {
    pub(super) fn configure(&mut self, decimals: &[u8], room: usize) {
        let settings = Settings { decimals: decimals.into(), first_authority: None, room };
        self.apply(Command::Configure(settings)).unwrap();
    }

    fn with_rules(change: RuleChange) -> Self {
        let mut world = Self::new();
        world.configure(&DECIMALS, usize::MAX);
        world.apply(Command::ChangeRules(change)).unwrap();
        world.engine = world.engine.restored();
        world
    }

    fn misfit(&mut self, order: LimitOrder) -> Option<Misfit> {
        let placement = self.sign(1, order, 1);
        match self.hand_in(1, placement) {
            Err(Rejection::Misfit(misfit)) => Some(misfit),
            placed => placed.map(|_| None).unwrap(),
        }
    }
}

#[test]
fn by_default_going_first_costs_a_cent_or_a_fifth_digit_and_dust_is_refused() {
    let mut world = World::with_rules(NO_CHANGE);
    let inverse = |size, quote, base| {
        turned_round(LimitOrder { price: Rate::new(quote, base).unwrap(), ..buy(1, 1) }, size)
    };
    let immediate = LimitOrder { kind: Kind::ImmediateOrCancel, ..at(1_999_999_999, sell(ETH, 1)) };
    for (case, (order, misfit)) in [
        (at(59_999_990_000, sell(ETH, 1)), None),
        (at(1_999_999_000, sell(ETH, 1)), Some(Misfit::Tick)),
        (at(123_450, sell(ETH, 1)), None),
        (at(123_456, sell(ETH, 1)), Some(Misfit::Tick)),
        (LimitOrder { price: Rate::new(20, 3).unwrap(), ..sell(3 * ETH, 1) }, Some(Misfit::Tick)),
        (immediate, None),
        (at(2_000_000_000, sell(ETH / 2000, 1)), None),
        (at(2_000_000_000, sell(ETH / 2000 - 1, 1)), Some(Misfit::Least)),
        (inverse(1_000_000_000, 1_000_000, 49_975), None),
        (inverse(1_000_000_000, 10_000_000, 499_751), Some(Misfit::Tick)),
        (inverse(20_000, 20, 1), Some(Misfit::Least)),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(world.misfit(order), misfit, "case {case}");
    }
}

#[test]
fn an_operators_rules_hold_either_way_round_and_for_repricings() {
    let (tick, lot) = (Rate::new(5, 1), 10.try_into().ok());
    let mut world = World::with_rules(RuleChange { tick, lot, least: Some(200), ..NO_CHANGE });
    assert_eq!(world.misfit(sell(20, 11)), Some(Misfit::Tick));
    assert_eq!(world.misfit(sell(25, 10)), Some(Misfit::Lot));
    assert_eq!(world.misfit(sell(10, 10)), Some(Misfit::Least));
    assert_eq!(world.misfit(turned_round(sell(1, 11), 220)), Some(Misfit::Tick));
    assert_eq!(world.misfit(turned_round(sell(1, 10), 190)), Some(Misfit::Least));

    let bid = world.trade(1, buy(20, 10));
    for (price, misfit) in [(9, Misfit::Tick), (5, Misfit::Least)] {
        let repricing = Repricing { id: bid.id, revision: 1, price: Rate::new(price, 1).unwrap() };
        assert_eq!(world.take_step(bid.trader, None, Step::Reprice(repricing)), Err(misfit.into()));
    }
}

#[test]
fn a_remainder_below_the_least_value_sets_no_price() {
    let mut world = World::with_rules(RuleChange { least: Some(100), ..NO_CHANGE });
    let (cheap, _) = (world.trade(1, sell(20, 10)), world.trade(1, sell(20, 30)));
    world.trade(2, buy(19, 10));
    assert_eq!((world.ending(cheap), world.shown()), (Some(Ending::BelowLeast), [None, Some(30)]));
    let taker = world.trade(2, buy(21, 30));
    assert_eq!((world.ending(taker), world.shown()), (Some(Ending::BelowLeast), [None, None]));
}

#[test]
fn nothing_trades_in_a_halt_and_orders_keep_their_places() {
    let mut world = World::with_rules(RuleChange { least: Some(1), ..NO_CHANGE });
    let [first, second] = [(); 2].map(|()| world.trade(3, sell(5, 10)));
    let halt = |halted| Command::ChangeRules(RuleChange { halted: Some(halted), ..NO_CHANGE });
    world.apply(halt(true)).unwrap();
    assert_eq!((world.misfit(buy(5, 10)), world.shown()), (Some(Misfit::Halted), [None; 2]));
    world.apply(Command::Cancel(second)).unwrap();
    world.apply(halt(false)).unwrap();
    world.trade(2, buy(10, 10));
    assert_eq!([first, second].map(|it| world.fills(it).len()), [1, 0]);
}

#[test]
fn long_chains_under_many_keys_give_up_links_and_keep_nobody_out() {
    let mut world = World::new();
    world.configure(&[], 10 * weight_of(8));
    let hoarded = [1, 2, 3, 4, 5, 6, 7, 8].map(|key| world.trade_with(key, sell(100, 90), 64));
    let honest = world.trade_with(20, sell(100, 10), 64);
    world.trade_with(21, sell(100, 90), 64);
    world.engine = world.engine.restored();
    assert!(hoarded.iter().all(|order| world.ending(*order).is_none()));

    // Only orders that each paid for a note fill it, and even then it takes those that never rest.
    let late = world.sign(22, sell(100, 90), 1);
    assert_eq!(world.hand_in(22, late).err(), Some(Rejection::Overloaded));
    for _ in 0..8 {
        world.trade_with(22, LimitOrder { kind: Kind::ImmediateOrCancel, ..buy(1, 10) }, 1);
    }
    assert_eq!((world.fills(honest).len(), world.ending(honest)), (8, Some(Ending::OutOfLinks)));
}

#[test]
#[should_panic(expected = "a trader with no order is kept out")]
fn orders_that_never_trade_cannot_keep_another_trader_off_the_book() {
    let mut world = World::new();
    world.configure(&[], 10 * weight_of(8));
    (1..=10).for_each(|key| _ = world.trade_with(key, sell(100, 1_000_000), 8));
    let honest = world.sign(20, sell(100, 10), 8);
    assert!(world.hand_in(20, honest).is_ok(), "a trader with no order is kept out");
}

#[test]
fn rules_that_were_set_before_their_token_was_known_get_its_decimals() {
    let mut world = World::new();
    world.apply(Command::Lead { reign: 0, is_copy: false }).unwrap();
    world.configure(&[], usize::MAX);
    world.apply(Command::ChangeRules(RuleChange { halted: Some(true), ..NO_CHANGE })).unwrap();
    world.configure(&DECIMALS, usize::MAX);
    let rules = world.engine.rules(MARKET).unwrap();
    let decimals = [MARKET.base, MARKET.quote].map(|asset| DECIMALS[usize::from(asset.0)]);
    assert_eq!((rules.decimals, rules.halted), (decimals, true));
}

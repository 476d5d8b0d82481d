//! A distant maker sets a quote again before it has had its answers, while a taker hits it.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use veil_desk::{CallId, Failure, Outcome, Placement, Quote, Stream, Wish};
use veil_market::Side::{Buy, Sell};
use veil_market::{Decline, OrderId};
use veil_order_sim::wishes::*;
use veil_order_sim::{Weather, World, show_outcome};

use super::scene::*;

struct Setting {
    call: CallId,
    /// `None` cancels the quote.
    quote: Option<Quote>,
    at: u64,
    made: Duration,
}

/// A fill, which was matched while its taker's call ran.
struct Sale {
    at: u64,
    size: u64,
    called: Duration,
    answered: Duration,
}

#[test]
fn a_quote_trades_only_as_the_settings_allow_that_its_maker_may_think_are_standing() {
    assert!((0..30).map(play).sum::<usize>() > 100);
}

#[test]
fn a_price_that_has_used_up_its_fills_does_not_come_back_on_a_later_row() {
    play(264);
}

#[test]
fn a_setting_stands_although_earlier_ones_have_traded_its_amount_meanwhile() {
    play(33);
}

#[test]
fn a_setting_stands_although_the_desk_hears_late_that_its_row_has_run_out() {
    play(292);
}

/// Returns the number of fills.
fn play(seed: u64) -> usize {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut world = World::at_level(seed, 1, super::LEVEL);
    let (maker, taker) = (world.trader(&FUNDS), world.trader(&FUNDS));
    let distance = *[3, 5, 30, 100, 250].choose(&mut rng).unwrap();
    world.set_distance(maker, ms(distance));
    if seed % 3 == 1 {
        world.weather = Weather { loss: 0.0, repeat: 0.05, delay: 0.1 };
    }
    let [setting_gap, sale_gap] = [(); 2].map(|()| [1, 3, 8].choose(&mut rng).unwrap() * distance);
    // Only amounts tell settings apart that share a price.
    let mut prices = Vec::from_iter((0..16).map(|step| 1990 + step % [16, 2][seed as usize % 2]));
    prices.shuffle(&mut rng);
    let limits_fills = rng.random_bool(0.5);
    let mut settings = Vec::new();
    let mut takings: Vec<(CallId, OrderId, Duration)> = Vec::new();
    for at in prices {
        let quote = rng.random_bool(0.9).then_some(Quote {
            limit: price(*[at, at, at, at + 5, 2020].choose(&mut rng).unwrap()),
            fills: (limits_fills && rng.random_bool(0.6)).then(|| rng.random_range(1..4)),
            size: [1, 1, 2, 3, 12].choose(&mut rng).unwrap() * UNIT / 2,
            ..quote(Buy, 1, at)
        });
        let call = world.call(maker, &settings.len().to_string(), set([("bid", quote)]));
        settings.push(Setting { call, quote, at, made: world.now() });
        if seed % 3 == 2 && rng.random_bool(0.1) {
            world.claim(Stream { exchange: world.home(ETH_USDC), member: rng.random_range(0..2) });
        }
        for _ in 0..rng.random_range(0..2 * setting_gap) {
            let is_idle = takings.last().is_none_or(|(call, ..)| world.answer(*call).is_some());
            if is_idle && rng.random_range(0..sale_gap) == 0 {
                let size = *[UNIT / 10, UNIT / 2, UNIT].choose(&mut rng).unwrap();
                let sale = Wish::Place(Placement { size, ..immediate(Sell, 1, 1700) });
                let id = takings.len().to_string();
                takings.push((
                    world.call(taker, &id, sale),
                    world.order_id(taker, &id),
                    world.now(),
                ));
            }
            world.run(ms(1));
        }
    }
    world.run(ms(12_000));

    let sales = Vec::from_iter(world.fills(taker).iter().map(|fill| {
        let (call, _, called) = *takings.iter().find(|it| Some(it.1) == fill.order).unwrap();
        let answered = called + world.answer(call).unwrap().after;
        Sale { at: fill.got.amount / fill.gave.amount, size: fill.gave.amount, called, answered }
    }));
    for first in 0..settings.len() {
        check(&world, &settings, first, &sales);
    }
    sales.len()
}

/// Once the setting `first` is answered, the fills at each price must fit it and the later ones that may have traded.
fn check(world: &World, settings: &[Setting], first: usize, sales: &[Sale]) {
    let answer_to = |setting: &Setting| world.answer(setting.call).unwrap().clone();
    let outcome_of = |setting: &Setting| match answer_to(setting) {
        unknown if unknown.outcome == Outcome::Unknown => Outcome::Unknown,
        answered => parts(answered).remove(0),
    };
    let outcome = outcome_of(&settings[first]);
    if let Outcome::Failed(why) | Outcome::Refused(why) = &outcome {
        let is_superseded = [Failure::Cancelled, Decline::Cancelled.into()].contains(why);
        assert!(is_superseded, "setting {first} has {}", show_outcome(&outcome));
    } else if outcome == Outcome::Unknown {
        return;
    }
    let told = settings[first].made + answer_to(&settings[first]).after;
    let since = if first == 0 { Duration::ZERO } else { told };
    let later = Vec::from_iter(sales.iter().filter(|sale| sale.called >= since));
    for (last, sale) in later.iter().enumerate() {
        let sold = Vec::from_iter(later[..=last].iter().filter(|other| other.at == sale.at));
        let may_have_traded = |setting: &&Setting| {
            setting.at == sale.at
                && setting.made <= sale.answered
                && matches!(outcome_of(setting), Outcome::Done(_) | Outcome::Unknown)
        };
        let quotes = Vec::from_iter(
            settings[first..].iter().filter(may_have_traded).filter_map(|it| it.quote),
        );
        let size: u64 = quotes.iter().map(|quote| quote.size).sum();
        let fills: usize = quotes.iter().map(|quote| quote.fills.map_or(999, usize::from)).sum();
        assert!(
            sold.iter().map(|sale| sale.size).sum::<u64>() <= size,
            "the amount after setting {first}"
        );
        assert!(sold.len() <= fills, "the fills after setting {first} at {}", sale.at);
    }
}

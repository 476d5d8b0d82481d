//! A run whose calls and faults all follow from a seed.

use std::num::NonZeroU64;
use std::ops::RangeFrom;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use veil_desk::{CallId, Effect, Input, Limit, Outcome, Placement, Quote, Stream, Wish};
use veil_market::{ExchangeId, Kind, Market, Side};
use veil_protocol::Asset;

use crate::trace::show_outcome;
use crate::wishes::{
    BTC, BTC_USDC, ETH, ETH_USDC, FEE, FEE_USDC, UNIT, USDC, cancel, limit, price, quote,
};
use crate::world::{Device, Weather, World};

const STEPS: usize = 150;
/// These play at format level 3, and every second request id has a date.
pub const THIRD_LEVEL_SEEDS: RangeFrom<u64> = 1_000_000..;

/// What a run came to, so that a test can see that its runs do something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub done: usize,
    pub refused: usize,
    pub failed: usize,
    pub unknown: usize,
    pub trades: usize,
    pub moves: usize,
}

struct Run {
    world: World,
    rng: StdRng,
    /// Draws pauses and shown sizes, so that a seed's other calls and faults do not depend on them.
    extras: StdRng,
    /// The devices of each trader.
    traders: Vec<Vec<Device>>,
    /// Each call, with its trader.
    made: Vec<(usize, String, Wish)>,
    calls: Vec<CallId>,
    has_dates: bool,
}

/// Three traders with two devices each trade on two exchanges. Three seeds in four have faults.
pub fn run_seed(seed: u64) -> Tally {
    let has_dates = THIRD_LEVEL_SEEDS.contains(&seed);
    let mut world = if has_dates { World::at_level(seed, 2, 3) } else { World::new(seed, 2) };
    let funds = [(FEE, 200 * UNIT), (ETH, 60 * UNIT), (BTC, 60 * UNIT), (USDC, 10_000 * UNIT)];
    let with_second = |_| {
        let first = world.trader(&funds);
        vec![first, world.restore_phrase(first)]
    };
    let traders = (0..3).map(with_second).collect();
    let mut run = Run {
        world,
        rng: StdRng::seed_from_u64(!seed),
        extras: StdRng::seed_from_u64(seed.rotate_left(32)),
        traders,
        made: Vec::new(),
        calls: Vec::new(),
        has_dates,
    };
    let fault_chance = [0.0, 0.05, 0.15, 0.3][seed as usize % 4];
    for _ in 0..STEPS {
        if run.rng.random_bool(fault_chance) {
            run.fault();
        }
        run.call();
        if run.extras.random_bool(fault_chance / 3.0) {
            run.pause();
        }
        let most = *[1, 3, 10, 10, 100, 600].choose(&mut run.rng).expect("there are some");
        run.world.run(Duration::from_micros(run.rng.random_range(0..most * 1000)));
    }
    run.world.settle();
    run.spend_all();
    run.tally()
}

impl Run {
    fn call(&mut self) {
        let repeated =
            self.made[self.made.len().saturating_sub(8)..].choose(&mut self.rng).cloned();
        let (trader, request_id, wish) = match (self.rng.random_range(0..20), repeated) {
            (0..3, Some(repeated)) => repeated,
            (3, Some((trader, request_id, Wish::Place(place)))) => {
                (trader, request_id, Wish::Place(Placement { size: place.size + UNIT, ..place }))
            }
            _ => {
                let trader = self.rng.random_range(0..self.traders.len());
                let name = self.made.len().to_string();
                let is_dated = self.has_dates && self.made.len().is_multiple_of(2);
                let request_id = if is_dated { self.world.dated_id(&name, 0) } else { name };
                (trader, request_id, self.wish(trader))
            }
        };
        let device = *self.traders[trader].choose(&mut self.rng).expect("a trader has devices");
        self.world.start(device);
        self.calls.push(self.world.call(device, &request_id, wish.clone()));
        self.made.push((trader, request_id, wish));
    }

    fn wish(&mut self, trader: usize) -> Wish {
        let device = self.traders[trader][0];
        let open = Vec::from_iter(self.world.open_orders(device).into_keys());
        let recent = self.made.iter().rev().find(|(maker, ..)| *maker == trader);
        let recent = recent.map(|(_, request_id, _)| self.world.order_id(device, request_id));
        let order =
            open.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.7)).or(recent);
        let (market, side, at) = self.price(trader);
        let place = Placement {
            market,
            exchange: self.exchange(),
            show: self.show(),
            ..limit(side, self.rng.random_range(1..12), at)
        };
        let is_hard = self.rng.random_bool(0.3);
        match (self.rng.random_range(0..40), order) {
            (0..4, Some(order)) if is_hard => Wish::Cancel { order, is_hard },
            (0..4, Some(order)) => cancel(order),
            (4..7, Some(order)) => {
                Wish::Replace { order, price: Some(price(at)), size: is_hard.then_some(place.size) }
            }
            (7, _) => {
                Wish::Sweep { market: self.rng.random_bool(0.5).then_some(market.pair()), is_hard }
            }
            (8, _) => Wish::Timer { after_ms: is_hard.then(|| self.rng.random_range(0..3000)) },
            (9..17, _) => Wish::Quotes(
                (0..self.rng.random_range(1..4)).map(|at| self.quote(trader, at)).collect(),
            ),
            (17..23, _) => Wish::Place(Placement {
                kind: Kind::ImmediateOrCancel,
                show: None,
                is_fill_or_kill: is_hard,
                ..place
            }),
            (23..25, _) => Wish::Place(Placement {
                kind: Kind::ImmediateOrCancel,
                show: None,
                limit: Limit::Slippage(30_000),
                ..place
            }),
            (25..27, _) => Wish::Place(Placement { stop: Some(price(at)), ..place }),
            (27..30, _) => {
                Wish::Place(Placement { kind: Kind::PostOnly, lifetime_ms: 3000, ..place })
            }
            _ => Wish::Place(place),
        }
    }

    /// Two of the traders lean to one side each, or most orders would end at one of their own.
    fn price(&mut self, trader: usize) -> (Market, Side, u64) {
        let market = *[ETH_USDC, ETH_USDC, ETH_USDC, BTC_USDC, FEE_USDC]
            .choose(&mut self.rng)
            .expect("there are some");
        let side =
            if self.rng.random_bool([0.85, 0.15, 0.5][trader]) { Side::Buy } else { Side::Sell };
        (market, side, self.rng.random_range(97..104))
    }

    /// Only the third format level has shown sizes.
    fn show(&mut self) -> Option<NonZeroU64> {
        let is_shown = self.has_dates && self.extras.random_bool(0.3);
        NonZeroU64::new(self.extras.random_range(1..=UNIT)).filter(|_| is_shown)
    }

    /// It comes some milliseconds after a call, when an order may be between two rows.
    fn pause(&mut self) {
        let (trader, ..) = self.made.last().expect("a call has been made");
        let device = *self.traders[*trader].choose(&mut self.extras).expect("a trader has devices");
        self.world.run(Duration::from_micros(self.extras.random_range(0..8000)));
        let span = Duration::from_millis(self.extras.random_range(100..6000));
        match self.extras.random_bool(0.7) {
            true => self.world.pause(device, span),
            false => self.world.sleep(device, span),
        }
    }

    fn exchange(&mut self) -> Option<ExchangeId> {
        self.rng.random_bool(0.1).then(|| ExchangeId(self.rng.random_range(0..2)))
    }

    fn quote(&mut self, trader: usize, level: usize) -> (String, Option<Quote>) {
        let (market, side, at) = self.price(trader);
        let at = if side == Side::Buy { at - 2 } else { at + 2 };
        let name = format!("{side:?} {level}");
        let mut quote =
            Quote { market, show: self.show(), ..quote(side, self.rng.random_range(1..8), at) };
        if self.rng.random_bool(0.3) {
            quote.limit = quote.price;
        }
        if level == 2 {
            (quote.fills, quote.lifetime_ms) = (Some(1), 10_000);
        }
        (name, self.rng.random_bool(0.9).then_some(quote))
    }

    fn fault(&mut self) {
        let trader = self.rng.random_range(0..self.traders.len());
        let device = *self.traders[trader].choose(&mut self.rng).expect("a trader has devices");
        let exchange = ExchangeId(self.rng.random_range(0..2));
        let stream = Stream { exchange, member: self.rng.random_range(0..2) };
        let is_well = self.rng.random_bool(0.7);
        let world = &mut self.world;
        match self.rng.random_range(0..23) {
            0..4 => world.crash(device),
            4 => world.set_online(device, is_well),
            5 => world.set_sync_time(device, Duration::from_millis(200)),
            6 if self.traders[trader].len() < 3 => {
                self.traders[trader].push(world.copy_folder(device))
            }
            7 => world.input(device, Input::Guard(is_well)),
            8 => world.stop_member(world.leader(exchange)),
            9 | 10 => world.set_exchange_up(exchange, true),
            11 => world.claim(stream),
            12 => world.set_lying(exchange, is_well),
            13 => world.set_sequencers_up(is_well),
            14 => world.set_gateways_up(is_well),
            15 => world.cut_power(),
            16 => world.decide_break(),
            17 => world.back_up(),
            18 => world.restore(),
            19 | 20 => world.weather = Weather { loss: 0.1, repeat: 0.1, delay: 0.2 },
            21 => world.scan(device),
            _ => world.weather = Weather::default(),
        }
    }

    /// An order for all that is available must be taken, wherever those funds are.
    fn spend_all(&mut self) {
        for devices in &self.traders {
            let device = *devices.choose(&mut self.rng).expect("a trader has devices");
            for asset in [ETH, USDC] {
                let size = self.world.desk(device).balance(asset).available as u64;
                let market = Market { base: asset, quote: Asset(9) };
                let all = Placement { market, size, ..limit(Side::Sell, 1, 1_000) };
                if size >= UNIT {
                    let answered =
                        self.world.ask(device, &format!("all of {asset:?}"), Wish::Place(all));
                    assert!(
                        matches!(answered.outcome, Outcome::Done(_)),
                        "an order that fits {}",
                        show_outcome(&answered.outcome)
                    );
                    assert!(self.world.desk(device).balance(asset).available == 0);
                }
            }
        }
        self.world.check();
    }

    fn tally(&self) -> Tally {
        let mut tally =
            Tally { trades: self.world.trades(), moves: self.world.moves(), ..Tally::default() };
        let outcomes = self.calls.iter().filter_map(|call| self.world.answer(*call));
        let parts = outcomes.flat_map(|answered| match &answered.outcome {
            Outcome::Done(Effect::Quotes(parts)) => parts.clone(),
            whole => vec![whole.clone()],
        });
        for outcome in parts {
            match outcome {
                Outcome::Done(_) => tally.done += 1,
                Outcome::Refused(_) => tally.refused += 1,
                Outcome::Failed(_) => tally.failed += 1,
                Outcome::Unknown => tally.unknown += 1,
            }
        }
        tally
    }
}

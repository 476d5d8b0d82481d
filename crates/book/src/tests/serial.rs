//! Invariants 1, 2 and 6: matching ahead of the log gives what a plain serial matcher gives.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_market::{Decline, Kind, OrderId, Rate, Side, Ticket};

use super::scene::{Scene, rate, trader};
use crate::queue::Stage;

/// A maker, a taker, and what each gave.
type Trade = (u64, u64, u64, u64);

#[derive(Default)]
struct Serial {
    /// The orders that rest, the earliest first, each with what is left of it.
    resting: Vec<(Ticket, u64)>,
    stops: Vec<Ticket>,
    trades: Vec<Trade>,
    /// Each best bid and each best ask that there has been.
    prices: [BTreeSet<Option<u64>>; 2],
}

/// What a `taker` would pay for a unit at `price`.
fn cost(taker: Side, price: Rate) -> i64 {
    price.lot_value() as i64 * if taker == Side::Buy { 1 } else { -1 }
}

impl Serial {
    fn open(&mut self, ticket: Ticket) {
        if let Some(old) = ticket.replaces {
            if !self.is_open(old) || self.would_end_at_once(&ticket) {
                return;
            }
            self.resting.retain(|(order, _)| order.id != old);
            self.stops.retain(|stop| stop.id != old);
        }
        match ticket.stop {
            Some(_) => self.stops.push(ticket),
            None => self.take(ticket),
        }
        self.note_prices();
        while let Some(stop) = self.next_stop() {
            self.stops.retain(|other| other.id != stop.id);
            self.take(stop);
            self.note_prices();
        }
    }

    fn is_open(&self, id: OrderId) -> bool {
        self.resting.iter().map(|(order, _)| order).chain(&self.stops).any(|order| order.id == id)
    }

    fn best_for(&self, taker: Side) -> Option<&Ticket> {
        let makers = self.resting.iter().map(|(maker, _)| maker);
        makers.filter(|it| it.order.side != taker).min_by_key(|it| cost(taker, it.order.price))
    }

    fn would_end_at_once(&self, new: &Ticket) -> bool {
        let side = new.order.side;
        self.best_for(side).filter(|_| new.stop.is_none()).is_some_and(|maker| {
            cost(side, maker.order.price) <= cost(side, new.order.price)
                && (maker.trader == new.trader || new.order.kind == Kind::PostOnly)
        })
    }

    /// Sales go first, and of each side the stop that the market passed first.
    fn next_stop(&self) -> Option<Ticket> {
        let level = |stop: &Ticket| cost(stop.order.side, stop.stop.unwrap());
        let is_reached = |stop: &&Ticket| {
            let side = stop.order.side;
            self.best_for(side).is_some_and(|best| cost(side, best.order.price) >= level(stop))
        };
        let reached = self.stops.iter().filter(is_reached);
        reached.min_by_key(|stop| (stop.order.side == Side::Buy, level(stop))).copied()
    }

    fn take(&mut self, taker: Ticket) {
        let side = taker.order.side;
        let cost = |ticket: &Ticket| cost(side, ticket.order.price);
        let mut resting = self.resting.clone();
        let mut trades = Vec::new();
        let mut left = taker.order.size;
        let mut may_rest = taker.order.kind != Kind::ImmediateOrCancel;
        while left > 0 {
            let others = resting.iter_mut().filter(|(maker, left)| {
                maker.order.side != side && *left > 0 && cost(maker) <= cost(&taker)
            });
            let Some((maker, room)) = others.min_by_key(|(maker, _)| cost(maker)) else { break };
            if maker.trader == taker.trader || taker.order.kind == Kind::PostOnly {
                may_rest = false;
                break;
            }
            let size = left.min(*room);
            let value = size * maker.order.price.lot_value();
            let (maker_gives, taker_gives) = maker.order.side.give_and_get(size, value);
            trades.push((maker.id.0, taker.id.0, maker_gives, taker_gives));
            left -= size;
            *room -= size;
        }
        if !taker.is_fill_or_kill || left == 0 {
            resting.extend(may_rest.then_some((taker, left)));
            resting.retain(|(_, left)| *left > 0);
            self.resting = resting;
            self.trades.extend(trades);
        }
    }

    fn note_prices(&mut self) {
        for (at, side) in [Side::Sell, Side::Buy].into_iter().enumerate() {
            let best = self.best_for(side).map(|best| best.order.price.lot_value());
            self.prices[at].insert(best);
        }
    }
}

fn any_ticket(scene: &Scene, id: u64, random: &mut StdRng) -> Ticket {
    let kinds = [Kind::PostOnly, Kind::GoodTillTime, Kind::ImmediateOrCancel];
    let kind = kinds[random.random_range(0..3)];
    let side = if random.random() { Side::Buy } else { Side::Sell };
    let ticket =
        scene.ticket(id, kind, side, random.random_range(1..6), random.random_range(8..12));
    Ticket {
        trader: trader(random.random_range(0..12)),
        is_fill_or_kill: kind == Kind::ImmediateOrCancel && random.random_ratio(1, 4),
        ..ticket
    }
}

/// Lets the log judge a few commands, or none.
fn judge_some(scene: &mut Scene, seed: u64, random: &mut StdRng) {
    while random.random_ratio(1 + seed as u32 % 3, 4) {
        scene.judge(random.random_range(1..4));
        let mut orders = scene.books[0].orders.values();
        let waits = orders.any(|one| one.is_confirmed() && matches!(one.stage, Stage::Waiting(_)));
        // A stop enters behind orders that came after its verdict.
        let has_cause = scene.books[0].orders.values().any(|one| {
            one.reserved.fills > 0 || one.replacements > 0 || one.is_triggering || one.is_triggered
        });
        assert!(!waits || has_cause, "seed {seed}: an order waits past its own verdict");
    }
}

#[test]
fn any_mix_of_false_orders_and_late_verdicts_gives_the_fills_of_serial_matching() {
    let mut early_matches = 0;
    for seed in 0..4000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut scene = Scene::new();
        let mut serial = Serial::default();
        for id in 0..40 {
            let ticket = any_ticket(&scene, id, &mut random);
            if random.random_ratio(1, 4) {
                scene.log.false_orders.insert(ticket.id, Decline::NoSuchNote);
            } else {
                serial.open(ticket);
            }
            let before = scene.matches_in_flight();
            scene.open(ticket);
            early_matches += scene.matches_in_flight() - before;
            judge_some(&mut scene, seed, &mut random);
        }
        scene.settle();
        assert_eq!(scene.log.trades, serial.trades, "seed {seed}");
    }
    assert!(early_matches > 10_000, "only {early_matches} matches went ahead of the log");
}

/// Sends orders that can never open, and takers whose fills the log refuses.
fn send_noise(
    scene: &mut Scene,
    ids: &mut std::ops::RangeFrom<u64>,
    seed: u64,
    random: &mut StdRng,
) {
    for id in ids.take(random.random_range(0..4)) {
        let ticket = Ticket { trader: trader(id), ..any_ticket(scene, id, random) };
        if ticket.order.kind == Kind::ImmediateOrCancel && random.random_ratio(3, 4) {
            scene.log.unfillable.insert(ticket.row_id());
        } else {
            scene.log.false_orders.insert(ticket.id, Decline::NoSuchNote);
        }
        scene.open(ticket);
        judge_some(scene, seed, random);
    }
}

/// Each real order comes once the one before it has its answer, as a stop or a replacement takes
/// effect only at a verdict. Noise is in flight throughout. No two makers share a price, since a
/// refused fill may cost one its turn there.
#[test]
fn no_false_or_unfillable_order_changes_a_fill_a_trigger_a_replacement_or_a_price() {
    let (mut triggers, mut replacements, mut refused_fills) = (0, 0, 0);
    for seed in 0..3000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut scene, mut serial, mut noise_ids) = (Scene::new(), Serial::default(), 1000..);
        // A new leader's stops wait for makers.
        scene.wait(5000);
        for id in 0..30 {
            let mut ticket = any_ticket(&scene, id, &mut random);
            let open = serial.resting.iter().map(|(order, _)| order).chain(&serial.stops);
            let open = Vec::from_iter(open.copied());
            if let Some(old) = open.get(random.random_range(0..12)) {
                ticket = Ticket { trader: old.trader, replaces: Some(old.id), ..ticket };
                ticket.order.side = old.order.side;
            }
            if ticket.order.kind == Kind::ImmediateOrCancel && random.random() {
                // Stops that one fall reaches together enter in either order.
                ticket.stop = serial.stops.is_empty().then(|| rate(random.random_range(8..12)));
            }
            let shares_price = open.iter().any(|other| {
                (other.order.side, other.order.price) == (ticket.order.side, ticket.order.price)
            });
            if shares_price && ticket.order.kind != Kind::ImmediateOrCancel {
                continue;
            }
            let stops = serial.stops.len() + usize::from(ticket.stop.is_some());
            serial.open(ticket);
            triggers += usize::from(serial.stops.len() < stops && ticket.replaces.is_none());
            replacements += usize::from(ticket.replaces.is_some());

            send_noise(&mut scene, &mut noise_ids, seed, &mut random);
            scene.open(ticket);
            send_noise(&mut scene, &mut noise_ids, seed, &mut random);
            scene.settle();
            let open = BTreeSet::from_iter(scene.log.rows.values().map(|row| row.ticket.id));
            let expected = (0..=id).map(OrderId).filter(|id| serial.is_open(*id)).collect();
            assert_eq!((&scene.log.trades, open), (&serial.trades, expected), "seed {seed}");
        }
        for prices in &scene.shown {
            for (price, real) in [prices.bid, prices.ask].into_iter().zip(&serial.prices) {
                let price = price.map(Rate::lot_value);
                assert!(price.is_none() || real.contains(&price), "seed {seed}: showed {price:?}");
            }
        }
        refused_fills += scene.log.refused_fills;
    }
    assert!(triggers > 1000 && replacements > 5000 && refused_fills > 5000);
}

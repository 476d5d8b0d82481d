//! Random trading through refusals and changes of leader.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_api::exchange::Event;
use veil_protocol::Unavailable;

use super::*;

impl World {
    /// Another member takes over from a snapshot, and resends what has no answer.
    fn fail_over(&mut self) {
        self.engine = self.engine.restored();
        self.sent = self.engine.unanswered().map(sent).collect();
    }

    /// Either way round, at prices that leave fractions of a unit.
    pub(super) fn random_order(&mut self, rng: &mut StdRng) -> OrderKey {
        let side = if rng.random() { Side::Buy } else { Side::Sell };
        let kinds =
            [Kind::GoodTillTime, Kind::GoodTillTime, Kind::ImmediateOrCancel, Kind::PostOnly];
        let mut order = LimitOrder {
            price: Rate::new(rng.random_range(695..705), 7).unwrap(),
            kind: kinds[rng.random_range(0..kinds.len())],
            ..limit(side, rng.random_range(200..5000), 1)
        };
        if rng.random_ratio(1, 3) {
            order = turned_round(order, order.price.lot_value() * rng.random_range(20..700));
        }
        let trader = rng.random_range(0..8);
        let placement = self.sign(trader, order, rng.random_range(1..8));
        self.hand_in(trader, placement).unwrap()
    }
}

#[test]
fn through_failovers_and_refusals_each_receipt_is_one_fill_for_each_side_and_no_book_crosses() {
    for seed in 0..48 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut world, mut orders) = (World::new(), Vec::new());
        for step in 0..300 {
            let recent = orders.iter().rev().nth(rng.random_range(0..4)).copied();
            match (rng.random_range(0..20), recent) {
                (0, Some(order)) => drop(world.apply(Command::Cancel(order)).unwrap()),
                (1, Some(order)) => world.spend_elsewhere(order),
                (2, _) if !world.sent.is_empty() && rng.random() => {
                    world.refuse_one(Unavailable::Overloaded.retry_after(Duration::ZERO));
                }
                (3 | 4, _) => world.observe(1),
                (5, _) => {
                    // The operator has taken these in, and the leader dies before it hears so.
                    world.sent.clone().into_iter().for_each(|(_, it)| drop(world.execute(it)));
                    world.fail_over();
                    world.settle();
                }
                (6..12, _) => drop(world.answer_one()),
                _ => orders.push(world.random_order(&mut rng)),
            }
            if let Some(order) = recent.filter(|_| seed >= 24 && step % 3 == 0) {
                let price = Rate::new(rng.random_range(695..705), 7).unwrap();
                let _ =
                    world.reprice(order, step, if rng.random() { price } else { price.inverse() });
            }
            let prices = world.engine.restored().prices(MARKET);
            assert!(prices.bid.zip(prices.ask).is_none_or(|(bid, ask)| bid < ask), "seed {seed}");
        }
        world.settle();
        world.observe(1);
        world.settle();

        let mut sides = vec![Vec::new(); world.receipts as usize];
        for key in &orders {
            let (report, fills) = (world.report(*key), world.engine.fills(key, 0).unwrap());
            assert_eq!(
                report.filled,
                fills.iter().map(|fill| fill.size).sum::<u64>(),
                "seed {seed}"
            );
            assert!(report.filled <= report.order.size, "seed {seed}");
            for fill in fills {
                let amounts = report.order.side.give_and_get(fill.size, fill.value);
                sides[fill.receipt.promise.batch as usize].push((key.trader, amounts));
            }
        }
        assert!(sides.len() > 20, "seed {seed}");
        for both in sides {
            let [(one, (gives, gets)), other] = both[..] else { panic!("seed {seed}") };
            assert!(one != other.0 && (gets, gives) == other.1, "seed {seed}");
        }

        // Nothing is left behind in any index.
        for trader in (0..8).map(|trader| PublicKey([trader; 32])) {
            world.apply(Command::CancelAll { trader, market: None }).unwrap();
        }
        assert_eq!((world.engine.open_orders(), world.engine.notes(0).count()), (0, 0));
        assert!(world.engine.markets(None).is_empty(), "seed {seed}");
        world.engine.pass_time(0);
        assert!(!world.engine.is_due(u64::MAX), "seed {seed}");
    }
}

#[test]
fn each_side_is_told_of_its_fill_and_nobody_else() {
    let mut world = World::new();
    let keys = [world.place(1, sell(5, 10)), world.place(2, buy(2, 10))];
    let (id, action) = world.sent.pop_front().unwrap();
    let receipted = world.execute(action).unwrap();
    let receipt = receipted.receipt.clone();
    world.engine.apply(Command::Answer(id, Ok(receipted))).unwrap();
    let events = world.engine.take_effects().events.into_iter();
    let fills = events.filter_map(|(trader, event)| match event {
        Event::Filled(fill) => Some((trader, fill.order, fill.receipt)),
        _ => None,
    });
    assert!(fills.eq(keys.map(|key| (key.trader, key.id, receipt.clone()))));
}

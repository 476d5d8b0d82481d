//! Every kind of input at random, with odd prices, in both namings of a market.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_market::{
    Ask, Cause, Command, Credit, Decline, Event, GuardId, Kind, LimitOrder, MemberId, OrderId,
    Rate, RowId, Rules, Set, Side, Term, Ticket, ToExchange,
};
use veil_protocol::Unavailable;

use super::scene::{EXCHANGE, MARKET, Scene, trader};
use crate::Book;
use crate::order::{Order, Usage};
use crate::sizes::ShownSizes;

const TRADERS: u64 = 5;
const CREDIT: Credit = Credit { opens: 99, fills: 99, refusal: None };

struct Fuzz {
    scene: Scene,
    random: StdRng,
    ids: u64,
    /// The orders whose cancels each member has heard.
    heard: [BTreeSet<RowId>; 2],
}

impl Fuzz {
    fn any_price(&mut self) -> Rate {
        Rate::new(self.random.random_range(15..25), self.random.random_range(9..12)).unwrap()
    }

    /// One of the latest ids, and the number of its trader.
    fn any_order(&mut self) -> (OrderId, u64) {
        let id = self.ids.saturating_sub(self.random.random_range(0..15));
        (OrderId(id), id % TRADERS)
    }

    fn open(&mut self) {
        self.ids += u64::from(self.random.random_ratio(9, 10));
        let id = self.ids;
        let price = self.any_price();
        let stop = self.any_price();
        let random = &mut self.random;
        let kinds = [Kind::PostOnly, Kind::GoodTillTime, Kind::ImmediateOrCancel];
        let kind = kinds[random.random_range(0..3)];
        let side = if random.random() { Side::Buy } else { Side::Sell };
        let size = random.random_range(1..9) * [price.lot(), 7919][random.random_range(0..2)];
        let plain = self.scene.ticket(id, kind, side, size, 1);
        let (market, price) =
            if random.random() { (MARKET, price) } else { (MARKET.inverse(), price.inverse()) };
        let ticket = Ticket {
            trader: trader(id % TRADERS),
            order: LimitOrder { market, price, ..plain.order },
            show: NonZeroU64::new(id % 3).filter(|_| kind != Kind::ImmediateOrCancel),
            is_quote: kind == Kind::PostOnly && random.random(),
            stop: (kind != Kind::PostOnly && random.random_ratio(1, 6)).then_some(stop),
            guard: random.random_ratio(1, 8).then_some(GuardId(0)),
            replaces: (id > TRADERS && random.random_ratio(1, 5)).then(|| OrderId(id - TRADERS)),
            fee_budget: plain.fee_budget.min(random.random_range(2..40)),
            ..plain
        };
        if random.random_ratio(1, 6) {
            let reason = if random.random() { Decline::Overtaken } else { Decline::NoSuchNote };
            self.scene.log.false_orders.insert(ticket.id, reason);
        }
        self.scene.open_for(ticket, random.random_range(1..9));
    }

    fn step(&mut self) {
        let (id, number) = self.any_order();
        let key = trader(number);
        let member = self.random.random_range(0..2);
        let term = self.scene.books[self.scene.leader].term();
        match self.random.random_range(0..100) {
            0..35 => self.open(),
            35..50 if term.is_some() => {
                let total = self.random.random_range(0..30_000);
                let set = self.scene.setting(id.0, self.random.random_range(0..9), 1, total);
                let price = self.any_price();
                self.scene.send(key, ToExchange::Set(Set { price, ..set }));
            }
            50..56 => {
                let request = self.scene.request(number, Ask::Cancel(vec![id]));
                self.scene.books[member].receive(key, ToExchange::Request(request));
                self.heard[member].insert(RowId::of(&key, id));
            }
            56 => self.scene.ask(number, Ask::Sweep(None)),
            57..61 if let Some(term) = term => {
                let until = self.scene.now + Duration::from_millis(900);
                self.scene.send(key, ToExchange::Present { guard: GuardId(0), term, until });
            }
            61..66 => self.scene.wait(self.random.random_range(0..400)),
            66..68 => self.scene.elect(member),
            68 => self.scene.log.end(RowId::of(&key, id), Cause::NoteSpent),
            69 => _ = self.scene.log.spoiled.insert(RowId::of(&key, id)),
            70..72 => {
                let refusal = Unavailable::NoProvers.retry_after(Duration::ZERO);
                let refusal = self.random.random_ratio(1, 4).then_some(refusal);
                let fills = self.random.random_range(0..9);
                self.scene.books[member].set_credit(Credit { fills, refusal, ..CREDIT });
            }
            72 => {
                let halted = self.random.random_ratio(1, 4);
                let least = Some(self.random.random_range(1..30));
                self.scene.log.push(Event::Rules(Rules { halted, least, ..usual_rules() }));
            }
            73 if self.random.random_ratio(1, 3) => {
                self.scene.log.break_era();
                self.scene.elect(member);
            }
            74 => self.scene.log.resume(),
            75 if member != self.scene.leader => {
                self.scene.publish();
                self.scene.books[member].reset(&self.scene.log.image());
            }
            _ => self.scene.judge(self.random.random_range(1..6)),
        }
    }

    /// Invariants 5 and 6, for the commands that the last step has added.
    fn check(&mut self, sent_before: Option<(Term, u64)>) {
        self.scene.collect();
        let leader = self.scene.leader;
        // A member need remember a cancel only until the log has ended the order.
        self.heard[leader].retain(|row| !self.scene.log.ended.contains_key(row));
        let is_new = |term, number| Some((term, number)) > sent_before;
        for (term, number, command) in &self.scene.in_flight {
            if let (true, Command::Match { taker, fills }) = (is_new(*term, *number), command) {
                let mut rows = fills.iter().map(|fill| &fill.maker).chain([taker]);
                assert!(!rows.any(|row| self.heard[leader].contains(row)), "a cancel was ignored");
            }
        }
        let book = &self.scene.books[leader];
        let rules = book.rules(MARKET.pair()).unwrap();
        let can_trade = |it: &Order| it.is_firm() && !it.is_used_up(it.committed(), &rules);
        let best = |side| book.best(MARKET.pair(), side, can_trade);
        let is_matching = book.leadership.as_ref().is_some_and(|led| led.matches_from <= book.now);
        let is_crossed = best(0).zip(best(1)).is_some_and(|(one, other)| one.crosses(&other));
        assert!(!(is_matching && is_crossed), "two orders that could trade both rest");
        let prices = book.prices(MARKET.pair());
        assert!(prices.bid.zip(prices.ask).is_none_or(|(bid, ask)| bid < ask), "crossed prices");
        let Some(queue) = book.queues.get(&MARKET.pair()) else { return };
        for (side, price) in [(1, prices.bid), (0, prices.ask)] {
            let Some(price) = price else { continue };
            let mut recounted = ShownSizes::default();
            for order in book.orders.values() {
                recounted.count(order.id, &order.ticket, order.side(), order.shows_at());
            }
            assert!(queue.sizes.at(side, price) == recounted.at(side, price), "a sum has drifted");
        }
    }

    /// Once nothing hinders the book, it has just the log's rows, and nothing is set aside.
    fn finish(mut self) -> usize {
        let scene = &mut self.scene;
        scene.log.resume();
        scene.log.push(Event::Rules(usual_rules()));
        scene.publish();
        scene.books[scene.leader].set_credit(CREDIT);
        for _ in 0..3 {
            scene.wait(5000);
            scene.settle();
        }
        assert_eq!(scene.log.bad_fills, 0);
        let fresh = Book::new(EXCHANGE, MemberId(9), &scene.log.image(), false);
        for book in scene.books.iter().chain([&fresh]) {
            assert_eq!(book.order_count(), scene.log.rows.len());
            for (id, row) in &scene.log.rows {
                let order = &book.orders[id];
                assert!(order.committed() + order.speculated == Usage::of(&row.progress));
                assert_eq!([order.takings, order.closings, order.replacements], [0; 3]);
                assert!(!order.is_immediate() || order.awaits_stop().is_some());
            }
        }
        scene.log.trades.len()
    }
}

fn usual_rules() -> Rules {
    Rules::usual(MARKET, [0, 0])
}

#[test]
fn random_inputs_break_no_invariant_and_leave_nothing_behind() {
    let mut trades = 0;
    for seed in 0..6000 {
        println!("seed {seed}");
        let random = StdRng::seed_from_u64(seed);
        let mut fuzz = Fuzz { scene: Scene::new(), random, ids: 0, heard: Default::default() };
        for _ in 0..300 {
            let sent_before = fuzz.scene.in_flight.back().map(|(term, number, _)| (*term, *number));
            fuzz.step();
            fuzz.check(sent_before);
        }
        trades += fuzz.finish();
    }
    assert!(trades > 20_000, "only {trades} trades");
}

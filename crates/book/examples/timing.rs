//! Times a book with a million rows in 1,500 markets: loading, taking over, and changing quotes.
//!
//! It has no signatures, log or network. Run it with `cargo run --release -p veil-book --example timing`.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_book::Book;
use veil_market::{
    ChainTerms, Entry, Era, Event, ExchangeId, GuardId, Image, Kind, LimitOrder, Market, MemberId,
    Moment, OrderId, Progress, Rate, Row, Set, Side, Term, Ticket, Time, ToExchange,
};
use veil_protocol::{Asset, Elements, Fee, PublicKey, Salt, TicketHash};

const ROWS: u64 = 1_000_000;
const QUOTES: u64 = 60_000;
const MARKETS: u64 = 1500;
const CHANGES: u64 = 2_000_000;
const GUARD: GuardId = GuardId(1);
const MOMENT: Moment = Moment { era: Era(1), time: Time(1 << 50), height: 0 };

/// Twenty makers have all the quotes.
fn trader(row: u64) -> PublicKey {
    let number = if row < QUOTES { row % 20 } else { row % 400_000 };
    PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 8]))
}

fn side(row: u64) -> Side {
    if (row / MARKETS).is_multiple_of(2) { Side::Buy } else { Side::Sell }
}

/// This far from the middle of the market, on the row's side.
fn price(row: u64, distance: u64) -> Rate {
    let price = if side(row) == Side::Buy { 10_000 - distance } else { 10_000 + distance };
    Rate::new(price.into(), 1).expect("a price is above zero")
}

fn row(number: u64, random: &mut StdRng) -> Row {
    let is_quote = number < QUOTES;
    let order = LimitOrder {
        market: Market { base: Asset(2 + (number % MARKETS) as u16), quote: Asset(1) },
        side: side(number),
        size: 1000,
        price: price(number, if is_quote { 1 } else { random.random_range(1..2000) }),
        kind: Kind::PostOnly,
        expiry: 1000,
    };
    let ticket = Ticket {
        trader: trader(number),
        id: OrderId(number),
        exchange: ExchangeId(0),
        note: trader(number),
        attempt: 0,
        request_tag: 0,
        order,
        is_quote,
        is_fill_or_kill: false,
        show: None,
        may_self_trade: false,
        stop: None,
        guard: is_quote.then_some(GUARD),
        replaces: None,
        max_fee: Fee::ZERO,
        fee_budget: 0,
        era: MOMENT.era,
        as_of: MOMENT.time,
        open_by: MOMENT.time,
        deadline: MOMENT.time + Duration::from_secs(random.random_range(3600..86_400)),
    };
    Row {
        ticket,
        ticket_hash: TicketHash(Elements::ZERO),
        salt: Salt([0; 8]),
        last_step: 1 << 19,
        progress: Progress {
            step: 0,
            note: Elements::ZERO,
            fills: 0,
            filled: 0,
            value: 0,
            fees: 0,
        },
        dated: MOMENT.time,
        place: number,
        is_suspended: false,
        is_triggered: false,
    }
}

fn main() {
    let mut random = StdRng::seed_from_u64(1);
    let image = Image {
        moment: MOMENT,
        chain: ChainTerms { fee: Fee::ZERO, decimals: vec![0; 2 + MARKETS as usize] },
        rules: Vec::new(),
        timers: Vec::new(),
        rows: (0..ROWS).map(|number| row(number, &mut random)).collect(),
    };

    let start = Instant::now();
    let mut book = Book::new(ExchangeId(0), MemberId(0), &image, false);
    println!("loading {} rows: {:.2?}", book.order_count(), start.elapsed());

    let start = Instant::now();
    let term = Term { began: MOMENT.time, era: MOMENT.era };
    let events = vec![Event::Claimed { term, member: MemberId(0), previous: None }];
    book.follow(&Entry { moment: MOMENT, events });
    book.take_output();
    println!("taking over: {:.2?}", start.elapsed());

    let until = MOMENT.time + Duration::from_secs(60);
    let start = Instant::now();
    for maker in 0..20 {
        book.receive(trader(maker), ToExchange::Present { guard: GUARD, term, until });
    }
    println!("hearing the makers' guards: {:.2?}", start.elapsed());

    let start = Instant::now();
    for quote in 0..QUOTES {
        let price = price(quote, random.random_range(1..50));
        let set = Set { id: OrderId(quote), term, revision: 1, price, total: 100, until };
        book.receive(trader(quote), ToExchange::Set(set));
    }
    println!("stating {} quotes: {:.2?}", book.take_output().notices.len(), start.elapsed());

    book.advance(MOMENT.time + Duration::from_secs(2));
    let start = Instant::now();
    let mut results = 0;
    for revision in 2..CHANGES + 2 {
        let quote = random.random_range(0..QUOTES);
        let price = price(quote, random.random_range(1..50));
        let set = Set { id: OrderId(quote), term, revision, price, total: 100, until };
        book.receive(trader(quote), ToExchange::Set(set));
        if revision.is_multiple_of(64) {
            results += book.take_output().notices.len() as u32;
        }
    }
    println!("{results} changes to quotes: {:.2?} each", start.elapsed() / results);
}

//! Two members of one exchange, and the commands that are on their way to the log.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use veil_market::{
    Ask, Cause, Command, Decline, ExchangeId, FromExchange, Kind, LimitOrder, Market, MemberId,
    OffBook, Open, OrderId, Prices, Rate, Request, Set, Side, SignedRequest, Term, Ticket, Time,
    ToExchange,
};
use veil_protocol::{
    Asset, Balances, ChainId, Fee, KeyKind, Nullifier, PublicKey, Salt, Seed, Signature,
    SignedStandingOrder, SlotIndex,
};

use super::log::{FEE, Log};
use crate::Book;

const CHAIN: ChainId = ChainId([0; 32]);
pub const EXCHANGE: ExchangeId = ExchangeId(0);
pub const MARKET: Market = Market { base: Asset(1), quote: Asset(2) };

pub struct Scene {
    pub log: Log,
    pub books: [Book; 2],
    /// The member that traders speak to.
    pub leader: usize,
    pub in_flight: VecDeque<(Term, u64, Command)>,
    pub notices: Vec<FromExchange>,
    /// Each change of prices that a leader has given out.
    pub shown: Vec<Prices>,
    pub now: Time,
}

pub fn rate(price: u64) -> Rate {
    Rate::new(price.into(), 1).unwrap()
}

/// Each order has a trader of its own, unless a test gives it another's.
pub fn trader(number: u64) -> PublicKey {
    PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 8]))
}

fn sign(ticket: &Ticket) -> SignedStandingOrder {
    let seed = Seed::from_entropy(&[0; 16]);
    let keys = seed.deposit_keys(&CHAIN, KeyKind::Schnorr, &Nullifier::MIN);
    let [give_slot, get_slot] = [1, 2].map(|slot| SlotIndex::new(slot).unwrap());
    let balances = Balances::of(0, &[(MARKET.base, 1)]).unwrap();
    let terms = ticket.terms(&balances, give_slot, get_slot).unwrap();
    let head = keys.head(Nullifier::MIN);
    let order = seed.standing_order(&CHAIN, head, terms, Salt([0; 8]), 1, ticket.hash(&CHAIN));
    keys.sign_standing(&CHAIN, order)
}

impl Scene {
    pub fn new() -> Self {
        let log = Log::new();
        let books = [0, 1].map(|member| Book::new(EXCHANGE, MemberId(member), &log.image(), false));
        let now = log.time;
        let mut scene = Self {
            log,
            books,
            leader: 0,
            in_flight: VecDeque::new(),
            notices: Vec::new(),
            shown: Vec::new(),
            now,
        };
        scene.elect(0);
        scene
    }

    pub fn ticket(&self, id: u64, kind: Kind, side: Side, size: u64, price: u64) -> Ticket {
        let takes = kind != Kind::PostOnly;
        Ticket {
            trader: trader(id),
            id: OrderId(id),
            exchange: EXCHANGE,
            note: trader(id),
            attempt: 0,
            request_tag: 0,
            order: LimitOrder { market: MARKET, side, size, price: rate(price), kind, expiry: 9 },
            is_quote: false,
            is_fill_or_kill: false,
            show: None,
            may_self_trade: false,
            stop: None,
            guard: None,
            replaces: None,
            max_fee: Fee::new(if takes { FEE as i64 } else { 0 }).unwrap(),
            fee_budget: if takes { 1000 * FEE } else { 0 },
            era: self.log.era,
            as_of: self.log.time,
            open_by: self.now + Duration::from_secs(10),
            deadline: self.now + Duration::from_secs(3600),
        }
    }

    pub fn maker(&self, id: u64, side: Side, size: u64, price: u64) -> Ticket {
        self.ticket(id, Kind::PostOnly, side, size, price)
    }

    pub fn taker(&self, id: u64, side: Side, size: u64, price: u64) -> Ticket {
        self.ticket(id, Kind::ImmediateOrCancel, side, size, price)
    }

    pub fn limit(&self, id: u64, side: Side, size: u64, price: u64) -> Ticket {
        self.ticket(id, Kind::GoodTillTime, side, size, price)
    }

    pub fn quote(&self, id: u64, side: Side, size: u64, limit: u64) -> Ticket {
        Ticket { is_quote: true, ..self.maker(id, side, size, limit) }
    }

    pub fn send(&mut self, trader: PublicKey, message: ToExchange) {
        self.books[self.leader].receive(trader, message);
        self.collect();
    }

    pub fn open(&mut self, ticket: Ticket) {
        self.open_for(ticket, 1000);
    }

    /// Sends an order that the log will decline.
    pub fn open_false(&mut self, ticket: Ticket) {
        self.log.false_orders.insert(ticket.id, Decline::NoSuchNote);
        self.open(ticket);
    }

    /// The book checks no signature, so one signed order serves every ticket.
    pub fn open_for(&mut self, ticket: Ticket, fills_max: u32) {
        static ORDER: OnceLock<SignedStandingOrder> = OnceLock::new();
        let mut signed = ORDER.get_or_init(|| sign(&self.maker(0, Side::Sell, 1, 1))).clone();
        signed.order.ticket = ticket.hash(&CHAIN);
        signed.order.last_step = fills_max;
        let open =
            Open { ticket, signed, balances: Balances::EMPTY, blind: None, funding_move: None };
        self.send(ticket.trader, ToExchange::Open(open.into()));
    }

    /// Opens it, and lets the log judge all that follows.
    pub fn place(&mut self, ticket: Ticket) {
        self.open(ticket);
        self.settle();
    }

    pub fn setting(&self, id: u64, revision: u64, price: u64, total: u64) -> Set {
        let term = self.books[self.leader].term().unwrap();
        Set { id: OrderId(id), term, revision, price: rate(price), total, until: Time::NEVER }
    }

    pub fn set(&mut self, id: u64, revision: u64, price: u64, total: u64) {
        self.send(trader(id), ToExchange::Set(self.setting(id, revision, price, total)));
    }

    pub fn request(&self, number: u64, ask: Ask) -> Arc<SignedRequest> {
        let Log { era, time, .. } = self.log;
        let request = Request { trader: trader(number), era, as_of: time, nonce: 0, ask };
        Arc::new(SignedRequest {
            request,
            signature: Signature { point: [0; 32], scalar: [0; 32] },
        })
    }

    pub fn ask(&mut self, number: u64, ask: Ask) {
        self.send(trader(number), ToExchange::Request(self.request(number, ask)));
    }

    /// The log judges this many commands in one entry.
    pub fn judge(&mut self, count: usize) {
        for (term, number, command) in self.in_flight.drain(..count.min(self.in_flight.len())) {
            self.log.judge(term, number, &command);
        }
        self.publish();
    }

    pub fn settle(&mut self) {
        for _ in 0..1000 {
            if self.in_flight.is_empty() {
                return;
            }
            self.judge(usize::MAX);
        }
        panic!("the book keeps sending commands");
    }

    pub fn publish(&mut self) {
        self.log.time = self.log.time.max(self.now);
        let entry = self.log.entry();
        self.now = entry.moment.time;
        self.books.iter_mut().for_each(|book| book.follow(&entry));
        self.collect();
    }

    pub fn elect(&mut self, member: usize) {
        self.leader = member;
        self.log.claim(MemberId(member as u64));
        self.publish();
    }

    pub fn wait(&mut self, millis: u64) {
        self.now = self.now + Duration::from_millis(millis);
        self.books.iter_mut().for_each(|book| book.advance(self.now));
        self.collect();
    }

    pub fn collect(&mut self) {
        for book in &mut self.books {
            let output = book.take_output();
            self.notices.extend(output.notices.into_iter().map(|(_, notice)| notice));
            self.shown.extend(output.prices.into_iter().map(|(_, prices)| prices));
            for parcel in output.parcels {
                let numbered = (parcel.first..).zip(parcel.commands);
                self.in_flight.extend(numbered.map(|(at, command)| (parcel.term, at, command)));
            }
        }
    }

    pub fn matches_in_flight(&self) -> usize {
        let commands = self.in_flight.iter().map(|(_, _, command)| command);
        commands.filter(|command| matches!(command, Command::Match { .. })).count()
    }

    /// The bid and the ask, where both are whole numbers.
    pub fn prices(&self) -> [Option<u64>; 2] {
        let prices = self.books[self.leader].prices(MARKET.pair());
        [prices.bid, prices.ask].map(|price| price.map(Rate::lot_value))
    }

    pub fn cause(&self, id: u64) -> Option<Cause> {
        self.log.ended.values().find(|(ended, _)| ended.0 == id).map(|(_, cause)| *cause)
    }

    /// The last that the owner was told of a quote.
    pub fn stated(&self, quote: u64) -> Option<(u64, Result<(), OffBook>)> {
        self.notices.iter().rev().find_map(|notice| match notice {
            FromExchange::Stated { id, revision, result, .. } if id.0 == quote => {
                Some((*revision, *result))
            }
            _ => None,
        })
    }

    pub fn rested(&self) -> Vec<(u64, u32)> {
        let rested = self.notices.iter().filter_map(|notice| match notice {
            FromExchange::Rested { id, fills } => Some((id.0, *fills)),
            _ => None,
        });
        rested.collect()
    }
}

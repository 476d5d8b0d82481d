//! A program that signs its own tickets, and speaks to an exchange's members with no wallet.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use veil_api::gateway::GatewayClient;
use veil_api::trading::{Event, Link, Member, Traders};
use veil_market::{
    Answer, Ask, Cause, Decline, ExchangeId, FromExchange, Kind, LimitOrder, Market, Moment, Open,
    OrderId, Rate, Side, Term, Ticket, ToExchange,
};
use veil_orders::testing::Trader;
use veil_protocol::{Balances, ChainId, HeldNote, Seed};
use veil_wallet::{Phrase, Rollup};

use crate::harness::{Cluster, await_deposits, block_on};

pub const EXCHANGE: ExchangeId = ExchangeId(0);
const PATIENCE: Duration = Duration::from_secs(60);

/// A cluster's first exchange, and its market T2/T3.
pub struct Venue {
    pub chain: ChainId,
    pub members: Vec<Member>,
    pub market: Market,
    /// The latest that is known.
    pub moment: Moment,
}

/// It trades from one note.
pub struct Bot {
    pub venue: Venue,
    pub trader: Trader,
    pub note: HeldNote,
    leader: Option<(usize, Term)>,
    links: Vec<Link>,
    events: mpsc::Receiver<(usize, Event)>,
    unread: VecDeque<FromExchange>,
    runtime: Runtime,
}

pub fn rate(price: u128) -> Rate {
    Rate::new(price, 1).unwrap()
}

impl Venue {
    pub fn of(cluster: &Cluster) -> Self {
        block_on(async {
            let rollup = Rollup::new(cluster.ledger().genesis().await.unwrap());
            let gateways = cluster.target().gateway_urls().unwrap();
            let listing = GatewayClient::new(&gateways).unwrap().listing().await.unwrap().listing;
            Self {
                chain: *rollup.chain(),
                members: Member::all(&listing.directory, EXCHANGE, gateways[0].authority()),
                market: rollup.market("T2/T3").unwrap(),
                moment: listing.moment,
            }
        })
    }

    pub fn sign_in(&self, seed: &Seed) -> Traders {
        Traders { chain: self.chain, keys: Arc::new([seed.account_key()]), watch_prices: true }
    }
}

impl Bot {
    /// Deposits 10 FEE and 10,000 of what an order on this `side` gives, and connects.
    pub fn funded(cluster: &Cluster, name: &'static str, side: Side) -> Self {
        let symbol = if side == Side::Sell { "T2" } else { "T3" };
        let (wallet, phrase) = cluster.trader(name, &format!("10000 {symbol} 10 FEE"));
        await_deposits(&[&wallet]);
        Self::connect(Venue::of(cluster), phrase.parse::<Phrase>().unwrap().seed(), side)
    }

    /// Its note exists only if the owner of `seed` has made the deposit of [`Self::funded`].
    pub fn connect(venue: Venue, seed: Seed, side: Side) -> Self {
        let asset = if side == Side::Sell { venue.market.base } else { venue.market.quote };
        let mut trader = Trader::with_seed(seed, venue.chain);
        let mut bot = Self {
            venue,
            // That is the note of the account's second transaction. The first was the faucet's.
            note: trader.note(Balances::of(100_000, &[(asset, 10_000)]).unwrap()),
            trader,
            leader: None,
            links: Vec::new(),
            events: mpsc::channel(1).1,
            unread: VecDeque::new(),
            runtime: Runtime::new().unwrap(),
        };
        bot.reconnect();
        bot
    }

    /// Drops its streams, and returns once a leader has greeted a new one.
    pub fn reconnect(&mut self) {
        let events;
        (events, self.events) = mpsc::channel(1024);
        let traders = self.venue.sign_in(&self.trader.seed);
        let open = |(number, member)| Link::open(member, traders.clone(), number, events.clone());
        let links = self.venue.members.iter().cloned().enumerate().map(open);
        self.links = self.runtime.block_on(async { links.collect() });
        self.unread.clear();
        self.await_clock();
    }

    pub fn term(&self) -> Term {
        self.leader.unwrap().1
    }

    pub fn send(&self, message: ToExchange) {
        self.links[self.leader.unwrap().0].send(0, message);
    }

    /// Sends a request to every member.
    pub fn ask(&mut self, ask: Ask) {
        let request = ToExchange::Request(self.trader.request(ask, self.venue.moment));
        self.links.iter().for_each(|link| link.send(0, request.clone()));
    }

    pub fn ticket(&mut self, side: Side, size: u64, price: u128, kind: Kind) -> Ticket {
        let Venue { market, moment, .. } = self.venue;
        let order = LimitOrder { market, side, size, price: rate(price), kind, expiry: 1 << 20 };
        let ticket = self.trader.ticket(EXCHANGE, order, moment);
        Ticket { fee_budget: ticket.fee_budget / 16, ..ticket }
    }

    /// Returns once the log has opened the order, or declined it.
    pub fn place(&mut self, ticket: Ticket) -> Result<(), Decline> {
        let open = self.trader.sign(ticket, &self.note);
        self.open(open)
    }

    pub fn open(&mut self, open: Open) -> Result<(), Decline> {
        let own = open.ticket.id;
        self.send(ToExchange::Open(open.into()));
        self.await_answer(|answer| match answer {
            Answer::Open(row) if row.ticket.id == own => Some(Ok(())),
            Answer::Declined { id, reason, .. } if id == own => Some(Err(reason)),
            _ => None,
        })
    }

    pub fn await_end(&mut self, id: OrderId) -> Cause {
        self.await_answer(|answer| match answer {
            Answer::Ended(ended) if ended.id == id => Some(ended.cause),
            _ => None,
        })
    }

    pub fn await_clock(&mut self) {
        self.await_message(|message| matches!(message, FromExchange::Clock(_)).then_some(()));
    }

    pub fn await_answer<T>(&mut self, pick: impl Fn(Answer) -> Option<T>) -> T {
        self.await_message(|message| match message {
            FromExchange::Answer(signed) if signed.is_under_stamp() => pick(signed.answer),
            _ => None,
        })
    }

    /// Skips messages until `pick` takes one.
    pub fn await_message<T>(&mut self, pick: impl Fn(FromExchange) -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(picked) = std::iter::from_fn(|| self.unread.pop_front()).find_map(&pick) {
                return picked;
            }
            let event =
                self.runtime.block_on(async { timeout_at(deadline, self.events.recv()).await });
            let (member, Event::Heard(heard)) = event.expect("it never came").unwrap() else {
                continue;
            };
            for news in &heard.news {
                match news {
                    FromExchange::Leading(Some(term)) => self.leader = Some((member, *term)),
                    FromExchange::Clock(stamp) => self.venue.moment = stamp.moment,
                    _ => {}
                }
            }
            self.unread.extend(heard.news);
            self.unread.extend(heard.items.into_iter().map(|(_, item)| item));
        }
    }
}

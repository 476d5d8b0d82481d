//! One trader, and its part of the load.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tokio::time::sleep_until;
use veil_api::trading::proto::{Item, TraderMessage};
use veil_api::trading::{Inbound, MESSAGE_ITEMS_MAX, Member, Outbound, Traders};
use veil_chain::{Call, NewNote, Transaction};
use veil_market::{
    Answer, Ask, Cause, ExchangeId, FromExchange, Kind, LimitOrder, Market, Moment, OrderId, Rate,
    Set, Side, Term, Ticket, Time, ToExchange,
};
use veil_orders::testing::Trader;
use veil_protocol::{Asset, Balances, ChainId, Encoded, HeldNote, KeyKind, Note, Nullifier};

use crate::options::Options;
use crate::tally::Tally;

const MARKETS: usize = 1500;
const SIZE: u64 = 1_000_000_000;
/// It covers an immediate order's fees, and the price of a place in the inbox.
const FEES: u64 = 100_000;

pub struct Dealer {
    number: usize,
    chain: ChainId,
    options: Arc<Options>,
    trader: Trader,
    /// One for each quote, and a last one that all immediate orders use in turn.
    notes: Vec<(Market, HeldNote)>,
    quotes: Vec<(OrderId, ToExchange)>,
    plan: Vec<(Duration, Step)>,
}

enum Step {
    Set(OrderId),
    Signed(OrderId, Item),
}

pub struct Seated {
    plan: Vec<(Duration, Step)>,
    term: Term,
    /// When each item that the stream has sent was due.
    sent: Vec<Duration>,
    stream: (Outbound, Inbound),
}

impl Dealer {
    pub fn new(number: usize, chain: ChainId, options: &Arc<Options>) -> Self {
        let trader = Trader::new(rand::random(), chain);
        let options = options.clone();
        Self { number, chain, options, trader, notes: vec![], quotes: vec![], plan: vec![] }
    }

    pub fn deposit(&mut self) -> Vec<Transaction> {
        let count = self.options.quotes / self.options.traders;
        let markets = Vec::from_iter((0..=count).map(|at| market(self.number * count + at)));
        let mut calls = Vec::new();
        for markets in markets.chunks(32) {
            let minted = markets.iter().map(|market| (market.base, SIZE));
            calls.push(Call::Faucet(minted.chain([(Asset::FEE, 64 * FEES)]).collect()));
            let mut deposited = Vec::new();
            for (market, index) in markets.iter().zip(0..) {
                let origin = Nullifier::of_deposit(&self.trader.key, calls.len() as u64, index);
                let keys = self.trader.seed.deposit_keys(&self.chain, KeyKind::Schnorr, &origin);
                let balances = Balances::of(FEES, &[(market.base, SIZE)]).expect("they fit a note");
                deposited.push(NewNote { lock: keys.lock(), balances });
                let note = Note { head: keys.head(origin), balances };
                self.notes.push((*market, HeldNote::plain(keys, note)));
            }
            calls.push(Call::Deposit(deposited));
        }
        let key = self.trader.seed.account_key();
        let sign = |(call, nonce)| Transaction::sign(&key, &self.chain, nonce, call);
        calls.into_iter().zip(0..).map(sign).collect()
    }

    pub fn last_note(&self) -> Note {
        self.notes.last().expect("it has deposited").1.note
    }

    pub fn sign(mut self, moment: Moment) -> Self {
        let last = self.notes.len() - 1;
        self.quotes = (0..last).map(|note| self.open(note, Kind::PostOnly, moment)).collect();
        let mut standing = Vec::from_iter(self.quotes.iter().map(|(id, _)| *id));
        let seconds = self.options.orders.len();
        for due in self.turns(&self.options.orders) {
            let (id, open) = self.open(last, Kind::ImmediateOrCancel, moment);
            self.plan.push((due, Step::Signed(id, item(&open))));
        }
        for due in self.turns(&vec![self.options.cancels; seconds]) {
            let Some(id) = standing.pop() else { break };
            let cancel = ToExchange::Request(self.trader.request(Ask::Cancel(vec![id]), moment));
            self.plan.push((due, Step::Signed(id, item(&cancel))));
        }
        for due in self.turns(&vec![self.options.sets; seconds]) {
            // A few quotes are far busier than the rest.
            let quote = rand::random::<f64>().powi(3) * standing.len() as f64;
            self.plan.extend(standing.get(quote as usize).map(|id| (due, Step::Set(*id))));
        }
        self.plan.sort_by_key(|(due, _)| *due);
        self
    }

    pub async fn open_quotes(self, member: &Member) -> Result<Seated> {
        let keys = Arc::new([self.trader.seed.account_key()]);
        let traders = Traders { chain: self.chain, keys, watch_prices: true };
        let (outbound, mut inbound) = member.open(&traders).await?;
        let FromExchange::Leading(Some(term)) = inbound.next().await?.news[0] else {
            bail!("the member has stopped leading");
        };
        for quotes in self.quotes.chunks(MESSAGE_ITEMS_MAX) {
            outbound.send(message(quotes.iter().map(|(_, open)| item(open)))).await?;
            let mut opened = 0;
            while opened < quotes.len() {
                for (_, heard) in inbound.next().await?.items {
                    let FromExchange::Answer(signed) = heard else { continue };
                    if let Answer::Declined { reason, .. } = signed.answer {
                        bail!("a quote was declined: {reason}");
                    }
                    opened += 1;
                }
            }
        }
        let sent = vec![Duration::ZERO; self.quotes.len()];
        Ok(Seated { plan: self.plan, term, sent, stream: (outbound, inbound) })
    }

    fn open(&mut self, note: usize, kind: Kind, moment: Moment) -> (OrderId, ToExchange) {
        let (market, held) = &self.notes[note];
        let order = LimitOrder {
            market: *market,
            side: Side::Sell,
            size: SIZE,
            price: price(0),
            kind,
            expiry: 1 << 20,
        };
        let ticket = self.trader.ticket(ExchangeId(0), order, moment);
        let ticket = Ticket { is_quote: kind == Kind::PostOnly, ..ticket };
        (ticket.id, ToExchange::Open(self.trader.sign(ticket, held).into()))
    }

    /// When it is this trader's turn, if all together send so many in each second.
    fn turns(&self, rates: &[usize]) -> Vec<Duration> {
        let times = rates.iter().zip(0..).flat_map(|(&rate, second)| {
            (0..rate)
                .map(move |at| Duration::from_secs_f64(f64::from(second) + at as f64 / rate as f64))
        });
        times.skip(self.number).step_by(self.options.traders).collect()
    }
}

impl Seated {
    pub async fn play(self, tally: Arc<Tally>) {
        let Self { plan, term, sent, stream: (outbound, mut inbound) } = self;
        let awaited =
            HashMap::<_, _>::from_iter(plan.iter().filter_map(|(due, step)| match step {
                Step::Signed(id, _) => Some((*id, *due)),
                Step::Set(_) => None,
            }));
        let sent = Mutex::new(sent);
        let write = |(due, step): (Duration, Step)| {
            sent.lock().push(due);
            match step {
                Step::Signed(_, item) => item,
                Step::Set(id) => {
                    let revision = 1 + due.as_nanos() as u64;
                    let price = price(rand::random_range(0..50));
                    item(&ToExchange::Set(Set {
                        id,
                        term,
                        revision,
                        price,
                        total: SIZE,
                        until: Time::NEVER,
                    }))
                }
            }
        };
        let writing = async {
            let mut plan = plan.into_iter().peekable();
            while let Some((due, _)) = plan.peek() {
                sleep_until(tally.start + *due).await;
                let now = tally.start.elapsed();
                let due = std::iter::from_fn(|| plan.next_if(|(due, _)| *due <= now));
                let _ = outbound.send(message(due.take(MESSAGE_ITEMS_MAX).map(write))).await;
            }
        };
        let reading = async {
            while let Ok(heard) = inbound.next().await {
                let rejected = heard
                    .rejected
                    .iter()
                    .map(|(item, _)| ("rejected", sent.lock()[*item as usize]));
                let answered =
                    heard.items.into_iter().filter_map(|(_, item)| judge(item, &awaited));
                tally.count(answered.chain(rejected));
            }
            tally.count([("stream broken", tally.start.elapsed())]);
        };
        tokio::join!(writing, reading);
    }
}

fn judge(
    item: FromExchange,
    awaited: &HashMap<OrderId, Duration>,
) -> Option<(&'static str, Duration)> {
    let (answer, id) = match item {
        FromExchange::Stated { revision, result, .. } => {
            let answer = if result.is_ok() { "set" } else { "set refused" };
            return Some((answer, Duration::from_nanos(revision - 1)));
        }
        FromExchange::Answer(signed) => match signed.answer {
            Answer::Ended(ended) if ended.cause == Cause::Cancelled => ("cancelled", ended.id),
            Answer::Ended(ended) => ("order carried", ended.id),
            Answer::Declined { id, .. } => ("order declined", id),
            Answer::Undecided { id, .. } => ("order undecided", id),
            _ => return None,
        },
        _ => return None,
    };
    Some((answer, *awaited.get(&id)?))
}

fn market(number: usize) -> Market {
    let number = (number % MARKETS) as u16;
    Market { base: Asset(100 + number % 500), quote: Asset(10 + number / 500) }
}

fn price(ticks: u128) -> Rate {
    Rate::new(100 + ticks, 1).expect("it is above zero")
}

fn item(message: &ToExchange) -> Item {
    Item { trader: 0, body: message.encode().into() }
}

fn message(items: impl Iterator<Item = Item>) -> TraderMessage {
    TraderMessage { items: items.collect(), ..TraderMessage::default() }
}

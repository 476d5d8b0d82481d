//! The book's state, and what its caller reads of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use veil_market::{
    ChainTerms, Command, Credit, ExchangeId, FromExchange, Image, MemberId, Pair, Parcel, Prices,
    Rate, RowId, Rules, Term, Time,
};
use veil_protocol::PublicKey;

use crate::ended_quotes::EndedQuotes;
use crate::heard::Heard;
use crate::order::Order;
use crate::queue::{Absence, Listing, Queue, Rank};
use crate::rests::Rests;
use crate::term::{Leadership, Pending, Unanswered};
use crate::trader::Trader;
use crate::unjudged::Unjudged;

/// What a leader may have in flight before the sequencers have said.
const FIRST_CREDIT: Credit = Credit { opens: 1024, fills: 1024, refusal: None };

/// What the caller must send. It sends an entry's answers and fills before the notices that follow
/// from that entry.
#[derive(Default)]
pub struct Output {
    pub parcels: Vec<Parcel>,
    /// For each of the trader's streams.
    pub notices: Vec<(PublicKey, FromExchange)>,
    /// The markets whose best prices have changed, as [`Pair::market`] names them.
    pub prices: Vec<(Pair, Prices)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Alarm {
    Order(RowId),
    Trader(PublicKey),
    /// A pause at the start of a term is over.
    Markets,
    /// The guards that this term has not heard are due.
    Guards,
    /// It comes for as long as any price is absent, or any order waits.
    Tick,
}

/// Measures waits for absent orders. It runs only while their owners could bring them back.
#[derive(Default)]
pub struct Watch {
    pub reading: Duration,
    /// When the log last gave a verdict, or came to owe one.
    pub log_heard: Time,
    /// `None` while no tick is due.
    pub last_tick: Option<Duration>,
    /// When each absence changes its weight.
    pub deadlines: BTreeSet<(Duration, RowId)>,
    /// Until then owners are stating their orders again, and nobody runs out of patience.
    pub restating_until: Duration,
    /// When this term began, for as long as it may have inherited absences.
    pub inherited_at: Option<Duration>,
    /// The orders that this term began by awaiting and that takers may still wait for, and the reading
    /// at which it next asks who is there.
    pub roll: Option<(Duration, Vec<RowId>)>,
    /// Whether it has asked in this term.
    pub has_called_roll: bool,
    /// The markets in which a missing price has held back a stop since the last tick.
    pub holding_stops: BTreeSet<Pair>,
}

pub struct Book {
    pub(crate) exchange: ExchangeId,
    pub(crate) member: MemberId,
    /// The caller's estimate of the log's clock. Only a new image sets it back.
    pub(crate) now: Time,
    pub(crate) chain: ChainTerms,
    /// The markets for which the operator has set rules.
    pub(crate) rules: HashMap<Pair, Rules>,
    pub(crate) credit: Credit,
    pub(crate) leadership: Option<Leadership>,
    /// This member may have lost cancels that it heard before it started.
    pub(crate) may_have_missed_cancels: bool,

    pub(crate) orders: HashMap<RowId, Box<Order>>,
    pub(crate) traders: HashMap<PublicKey, Trader>,
    pub(crate) queues: HashMap<Pair, Queue>,
    /// The orders that a change of leader concerns: quotes, guarded orders and those that must end.
    pub(crate) tended: HashSet<RowId>,
    pub(crate) absences: HashMap<RowId, Absence>,
    pub(crate) watch: Watch,
    pub(crate) heard: Heard,
    pub(crate) unjudged: Unjudged,
    pub(crate) ended_quotes: EndedQuotes,
    pub(crate) rests: Rests,
    /// The latest order to end, if its stop had been triggered. Any replacement opens next.
    pub(crate) ended_stop: Option<(RowId, Rate)>,
    pub(crate) parked: BTreeSet<(Rank, RowId)>,
    pub(crate) alarms: BTreeSet<(Time, Alarm)>,
    pub(crate) last_rank: Rank,
    pub(crate) last_turn: u64,
    pub(crate) unanswered: BTreeMap<RowId, Unanswered>,

    /// The orders whose facts have changed since their stages were worked out.
    pub(crate) marked: Vec<RowId>,
    /// The markets that have changed since they were last matched.
    pub(crate) unmatched: BTreeSet<Pair>,
    /// The markets whose first waiting order needs word from the log, or an absent order.
    pub(crate) blocked: BTreeSet<Pair>,
    /// The markets that have changed since the last output.
    pub(crate) unshown: Vec<Pair>,
    pub(crate) notices: Vec<(PublicKey, FromExchange)>,
}

impl Book {
    /// A book with none of the image's rows yet.
    pub(crate) fn empty(exchange: ExchangeId, member: MemberId, image: &Image) -> Self {
        Self {
            exchange,
            member,
            now: image.moment.time,
            chain: image.chain.clone(),
            rules: image.rules.iter().map(|rules| (rules.market.pair(), *rules)).collect(),
            credit: FIRST_CREDIT,
            leadership: None,
            may_have_missed_cancels: false,
            orders: HashMap::default(),
            traders: HashMap::default(),
            queues: HashMap::default(),
            tended: HashSet::default(),
            absences: HashMap::default(),
            watch: Watch::default(),
            heard: Heard::default(),
            unjudged: Unjudged::default(),
            ended_quotes: EndedQuotes::default(),
            rests: Rests::default(),
            ended_stop: None,
            parked: BTreeSet::new(),
            alarms: BTreeSet::new(),
            last_rank: Rank::logged(0),
            last_turn: 0,
            unanswered: BTreeMap::new(),
            marked: Vec::new(),
            unmatched: BTreeSet::new(),
            blocked: BTreeSet::new(),
            unshown: Vec::new(),
            notices: Vec::new(),
        }
    }

    /// The term in which this member leads, as far as it has followed the log.
    pub fn term(&self) -> Option<Term> {
        self.leadership.as_ref().map(|leadership| leadership.term)
    }

    /// The open orders, with those that the log has not judged yet.
    pub fn order_count(&self) -> usize {
        self.orders.len()
    }

    /// Keeps the `token` for as long as it has this order, so that its caller can count orders by their tokens.
    pub fn attach(&mut self, id: RowId, token: Arc<dyn Send + Sync>) {
        if let Some(order) = self.orders.get_mut(&id) {
            order.token.get_or_insert(token);
        }
    }

    /// How many more `Open`s it may have in flight.
    pub fn unused_credit(&self) -> u32 {
        self.leadership
            .as_ref()
            .map_or(0, |led| self.credit.opens.saturating_sub(led.opens_in_flight))
    }

    pub fn fills_in_flight(&self) -> u32 {
        self.leadership.as_ref().map_or(0, |led| led.fills_in_flight)
    }

    /// `None` if the chain lacks one of the market's tokens.
    pub fn rules(&self, pair: Pair) -> Option<Rules> {
        if let Some(queue) = self.queues.get(&pair) {
            return Some(queue.rules);
        }
        let market = pair.market();
        let decimals = |asset: veil_protocol::Asset| self.chain.decimals.get(usize::from(asset.0));
        let usual = Rules::usual(market, [*decimals(market.base)?, *decimals(market.quote)?]);
        Some(self.rules.get(&pair).copied().unwrap_or(usual))
    }

    /// The markets that have had resting orders since the last output.
    pub fn markets(&self) -> impl Iterator<Item = Pair> {
        BTreeSet::from_iter(self.queues.keys().copied()).into_iter()
    }

    /// When [`Self::advance`] next has something to do.
    pub fn next_alarm(&self) -> Option<Time> {
        self.alarms.first().map(|(time, _)| *time)
    }

    pub fn take_output(&mut self) -> Output {
        Output { parcels: self.take_parcels(), ..self.take_news() }
    }

    /// The same without parcels, so that more commands can gather.
    pub fn take_news(&mut self) -> Output {
        let notices = std::mem::take(&mut self.notices);
        Output { parcels: Vec::new(), notices, prices: self.take_prices() }
    }

    /// The commands that the next output's parcels will have.
    pub fn unsent(&self) -> &[Command] {
        self.leadership.as_ref().map_or(&[], |leadership| &leadership.unsent)
    }

    /// The best listed order on one side of a market, among those that `counts`.
    pub(crate) fn best(
        &self,
        pair: Pair,
        side: usize,
        counts: impl Fn(&Order) -> bool,
    ) -> Option<Listing> {
        let listed = &self.queues.get(&pair)?.listed[side];
        listed.iter().find(|listing| counts(&self.orders[&listing.id])).copied()
    }

    /// Changes an order's facts, if it is still there, and marks it.
    pub(crate) fn change(&mut self, id: RowId, change: impl FnOnce(&mut Order)) {
        if let Some(order) = self.orders.get_mut(&id) {
            change(order);
            self.marked.push(id);
        }
    }

    pub(crate) fn mark_trader(&mut self, trader: &PublicKey, scope: Option<Pair>) {
        if let Some(trader) = self.traders.get(trader) {
            self.marked.extend(trader.orders(scope));
        }
    }

    /// Returns the command's number. A standby sends nothing.
    pub(crate) fn send(&mut self, command: Command, pending: Pending) -> Option<u64> {
        let leadership = self.leadership.as_mut()?;
        if !leadership.awaits_verdict() {
            self.watch.log_heard = self.now;
        }
        Some(leadership.send(command, pending))
    }

    /// The chain must have the market's tokens.
    pub(crate) fn queue_of(&mut self, pair: Pair) -> &mut Queue {
        if !self.queues.contains_key(&pair) {
            let rules = self.rules(pair).expect("only a known market has a queue");
            self.queues.insert(pair, Queue::new(rules));
        }
        self.queues.get_mut(&pair).expect("it was just made")
    }

    fn take_parcels(&mut self) -> Vec<Parcel> {
        let Some(leadership) = &mut self.leadership else { return Vec::new() };
        let (first, commands) = leadership.take_unsent();
        Parcel::pack(self.exchange, leadership.term, first, commands)
    }
}

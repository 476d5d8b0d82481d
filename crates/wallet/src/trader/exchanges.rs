//! A link to every member of every exchange, and what their leaders show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use veil_api::trading::{Event, Heard, Link, Member, Rejection, Traders};
use veil_desk::{Input, Stream};
use veil_market::{Directory, ExchangeId, FromExchange, Pair, Prices, Term, ToExchange};

use super::checking::{Said, check};
use crate::Connection;

/// A leader sends the clock every half second, so one that is silent for this long counts as lost.
const SILENCE: Duration = Duration::from_secs(2);
/// What is heard this soon after a silence may have lain unread, as when the program was paused.
const BACKLOG_TIME: Duration = Duration::from_millis(400);
/// The owner hears at most this often that exchanges drop its messages.
const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);
const HEARD_QUEUED: usize = 1024;

pub(super) struct Exchanges {
    traders: Traders,
    runtime: Handle,
    heard: mpsc::Sender<(Stream, Event)>,
    lines: BTreeMap<Stream, Line>,
    /// Each link has a number of its own, so that none is taken for an earlier one.
    opened: usize,
    last_event: Instant,
    /// No prices are given as current before this.
    backlog_until: Instant,
    /// What the desk has yet to be told.
    pub inputs: Vec<Input>,
    /// The prices that were last announced.
    shown: BTreeMap<ExchangeId, BTreeMap<Pair, Prices>>,
    /// Those that have yet to be.
    pub changed: Vec<(ExchangeId, Pair, Prices)>,
    /// Why messages are being dropped, if the owner has yet to be told.
    pub complaint: Option<Rejection>,
    next_complaint: Instant,
}

struct Line {
    member: Member,
    link: Link,
    /// `None` unless its member leads.
    lead: Option<Lead>,
    is_closed: bool,
}

struct Lead {
    term: Term,
    prices: BTreeMap<Pair, Prices>,
    has_all_prices: bool,
    /// `None` once the desk has been told that it is lost.
    heard: Option<Instant>,
}

impl Exchanges {
    pub fn new(
        traders: Traders,
        connection: watch::Receiver<Connection>,
        runtime: Handle,
    ) -> (Self, mpsc::Receiver<Said>) {
        let (heard, unchecked) = mpsc::channel(HEARD_QUEUED);
        let (checked, receiver) = mpsc::channel(HEARD_QUEUED);
        runtime.spawn(check(unchecked, connection, checked));
        let exchanges = Self {
            traders,
            runtime,
            heard,
            lines: BTreeMap::new(),
            opened: 0,
            last_event: Instant::now(),
            backlog_until: Instant::now(),
            inputs: Vec::new(),
            shown: BTreeMap::new(),
            changed: Vec::new(),
            complaint: None,
            next_complaint: Instant::now(),
        };
        (exchanges, receiver)
    }

    /// Keeps links to just these `members`. One that stays keeps its stream, and so its guard.
    pub fn link_to(&mut self, members: Vec<Member>) {
        let gone =
            self.lines.extract_if(.., |_, line| !members.iter().any(|new| line.leads_to(new)));
        self.inputs.extend(gone.map(|(stream, _)| Input::Closed(stream)));
        let _entered = self.runtime.enter();
        for member in members {
            if self.lines.values().any(|line| line.leads_to(&member)) {
                continue;
            }
            self.opened += 1;
            let stream = Stream { exchange: member.exchange, member: self.opened };
            let link = Link::open(member.clone(), self.traders.clone(), stream, self.heard.clone());
            self.lines.insert(stream, Line { member, link, lead: None, is_closed: false });
        }
    }

    pub fn send(&self, stream: Stream, message: ToExchange) {
        if let Some(line) = self.lines.get(&stream) {
            line.link.send(0, message);
        }
    }

    pub fn send_to_all(&self, exchange: ExchangeId, message: &ToExchange) {
        self.lines_of(exchange).for_each(|(_, line)| line.link.send(0, message.clone()));
    }

    pub fn hear(&mut self, Said { stream, event, items }: Said) {
        let now = Instant::now();
        if now > std::mem::replace(&mut self.last_event, now) + SILENCE {
            self.backlog_until = now + BACKLOG_TIME;
        }
        let leader = self.leader(stream.exchange).map(|(leader, _)| leader);
        let Some(line) = self.lines.get_mut(&stream) else { return };
        line.is_closed = matches!(event, Event::Closed(_));
        let Event::Heard(Heard { news, has_more_prices, rejected, spacing, .. }) = event else {
            line.lead = None;
            return self.inputs.push(Input::Closed(stream));
        };
        let mut reasons = rejected.into_iter().map(|(_, reason)| reason);
        if let Some(reason) =
            reasons.find(|reason| matches!(reason, Rejection::RateLimited | Rejection::Overloaded))
            && Instant::now() >= self.next_complaint
        {
            self.complaint = Some(reason);
            self.next_complaint = Instant::now() + COMPLAINT_PAUSE;
        }
        let is_new_term = news.iter().any(|message| matches!(message, FromExchange::Leading(_)));
        if is_new_term && line.lead.take().is_some() {
            // The markets that it does not name again are empty now.
            self.inputs.push(Input::Closed(stream));
        }
        let mut messages = line.revive();
        let pairs = Vec::from_iter(news.iter().filter_map(|message| line.note(message)));
        if let Some(lead) = &mut line.lead {
            lead.has_all_prices |= !has_more_prices;
        }
        messages.extend(news);
        self.inputs.extend(messages.into_iter().map(|message| Input::Exchange(stream, message)));
        self.inputs.push(Input::Spacing(stream, spacing));
        self.inputs.extend(items.into_iter().map(|item| Input::Checked(stream, item)));
        self.announce(stream.exchange, (leader == Some(stream) && !is_new_term).then_some(pairs));
    }

    /// The machine has slept for this `span`, which its instants leave out.
    pub fn age_by(&mut self, span: Duration) {
        // Any longer silence has the same effect, and an instant cannot go back at will.
        let span = span.min(2 * SILENCE);
        let leads = self.lines.values_mut().filter_map(|line| line.lead.as_mut()?.heard.as_mut());
        for heard in leads.chain([&mut self.last_event]) {
            *heard = heard.checked_sub(span).unwrap_or(*heard);
        }
    }

    /// Gives up on the leaders that have fallen silent, until they speak again.
    pub fn notice_silence(&mut self) {
        for (stream, line) in &mut self.lines {
            let Some(lead) = &mut line.lead else { continue };
            if lead.heard.take_if(|heard| heard.elapsed() > SILENCE).is_some() {
                self.inputs.push(Input::Closed(*stream));
            }
        }
    }

    /// `None` while its leader is out of reach.
    pub fn prices(&self, exchange: ExchangeId) -> Option<&BTreeMap<Pair, Prices>> {
        let is_current = Instant::now() >= self.backlog_until;
        self.leader(exchange).filter(|_| is_current).map(|(_, lead)| &lead.prices)
    }

    /// Announces the prices of each market whose home is another in `new` than in `old`.
    pub fn follow_homes(&mut self, old: &Directory, new: &Directory) {
        for pair in BTreeSet::from_iter(self.shown.values().flat_map(BTreeMap::keys).copied()) {
            if let Some(home) = new.home(pair).filter(|home| old.home(pair) != Some(*home)) {
                let prices = self.shown.get(&home).and_then(|shown| shown.get(&pair));
                self.changed.push((home, pair, prices.copied().unwrap_or_default()));
            }
        }
    }

    /// Whether the last try to reach each of its members has failed.
    pub fn is_down(&self, exchange: ExchangeId) -> bool {
        let mut lines = self.lines_of(exchange).peekable();
        lines.peek().is_some() && lines.all(|(_, line)| line.is_closed)
    }

    /// Compares the leader's prices with those last shown, for these `pairs` or else for all.
    fn announce(&mut self, exchange: ExchangeId, pairs: Option<Vec<Pair>>) {
        let mut shown = self.shown.remove(&exchange).unwrap_or_default();
        let mut changed = Vec::new();
        if let Some((_, Lead { prices: latest, .. })) = self.leader(exchange) {
            for pair in
                pairs.unwrap_or_else(|| shown.keys().chain(latest.keys()).copied().collect())
            {
                let prices = latest.get(&pair).copied().unwrap_or_default();
                if put(&mut shown, pair, prices) != prices {
                    changed.push((exchange, pair, prices));
                }
            }
        }
        self.changed.extend(changed);
        self.shown.insert(exchange, shown);
    }

    fn leader(&self, exchange: ExchangeId) -> Option<(Stream, &Lead)> {
        let leads = self
            .lines_of(exchange)
            .filter_map(|(stream, line)| Some((*stream, line.lead.as_ref()?)));
        let latest =
            leads.filter(|(_, lead)| lead.heard.is_some()).max_by_key(|(_, lead)| lead.term);
        latest.filter(|(_, lead)| lead.has_all_prices)
    }

    fn lines_of(&self, exchange: ExchangeId) -> impl Iterator<Item = (&Stream, &Line)> {
        self.lines.range(Stream { exchange, member: 0 }..=Stream { exchange, member: usize::MAX })
    }
}

impl Line {
    /// A stream that is open has checked its member's name already.
    fn leads_to(&self, member: &Member) -> bool {
        self.member == *member || (self.lead.is_some() && self.member.url == member.url)
    }

    /// What the desk must hear again, if it has been told that this leader was lost.
    fn revive(&mut self) -> Vec<FromExchange> {
        let Some(lead) = &mut self.lead else { return Vec::new() };
        if lead.heard.replace(Instant::now()).is_some() {
            return Vec::new();
        }
        let prices = lead.prices.iter().map(|(pair, prices)| FromExchange::Prices(*pair, *prices));
        [FromExchange::Leading(Some(lead.term))].into_iter().chain(prices).collect()
    }

    /// Returns the market whose prices the `message` has, if it has any.
    fn note(&mut self, message: &FromExchange) -> Option<Pair> {
        match *message {
            FromExchange::Leading(term) => {
                let heard = Some(Instant::now());
                let lead =
                    |term| Lead { term, prices: BTreeMap::new(), has_all_prices: false, heard };
                self.lead = term.map(lead);
                None
            }
            FromExchange::Prices(pair, prices) => {
                put(&mut self.lead.as_mut()?.prices, pair, prices);
                Some(pair)
            }
            _ => None,
        }
    }
}

/// Returns the prices from before. An empty market takes no room.
fn put(markets: &mut BTreeMap<Pair, Prices>, pair: Pair, prices: Prices) -> Prices {
    let before = markets.remove(&pair).unwrap_or_default();
    if prices != Prices::default() && markets.len() < veil_desk::PRICES_MAX {
        markets.insert(pair, prices);
    }
    before
}

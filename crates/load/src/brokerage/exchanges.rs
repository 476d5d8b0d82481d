//! The streams to the exchanges' members, and what they say to every trader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, watch};
use veil_api::trading::{Event, Guest, Link, Member, Traders};
use veil_desk::{Chain, Checked, Stream};
use veil_market::{FromExchange, Kind, Pair, Spacer, Term, ToExchange};

use super::route::Route;

pub(super) struct Exchanges {
    links: RwLock<BTreeMap<Stream, (Member, Link)>>,
    events: mpsc::Sender<(Stream, Event)>,
    /// Desks read these three when they next run, so that no news wakes the idle ones.
    pub chain: watch::Sender<Chain>,
    pub leaders: watch::Sender<Leaders>,
    pub clock: RwLock<Option<(Stream, Checked)>>,
    /// For each member that is overloaded. A spacing is for a whole stream, so no one desk could keep to it.
    spacers: Mutex<BTreeMap<Stream, Spacer>>,
    /// The stream of the member that has last become overloaded.
    pub overloaded: watch::Sender<Option<Stream>>,
    opened: Instant,
}

/// The streams whose members say that they lead.
pub(super) type Leaders = BTreeMap<Stream, Lead>;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Lead {
    pub term: Term,
    /// It differs once a stream has been opened again, even if the term is the same.
    announcement: u64,
}

impl Exchanges {
    pub fn connect(route: &Route, events: mpsc::Sender<(Stream, Event)>) -> Self {
        let exchanges = Self {
            links: RwLock::default(),
            events,
            chain: watch::Sender::new(route.chain()),
            leaders: watch::Sender::default(),
            clock: RwLock::default(),
            spacers: Mutex::default(),
            overloaded: watch::Sender::default(),
            opened: Instant::now(),
        };
        exchanges.follow(route);
        exchanges
    }

    /// Opens a stream to each member that is new, or has moved.
    pub fn follow(&self, route: &Route) {
        let chain = route.chain();
        let nobody =
            Traders { chain: *chain.charter.chain(), keys: Arc::new([]), watch_prices: false };
        for (stream, member) in route.members() {
            if self.links.read().get(&stream).is_none_or(|(known, _)| *known != member) {
                let link = Link::open(member.clone(), nobody.clone(), stream, self.events.clone());
                self.links.write().insert(stream, (member, link));
            }
        }
        self.chain.send_replace(chain);
    }

    /// Takes note of the news for all, and returns the messages for single traders.
    pub fn hear(&self, stream: Stream, event: Event) -> Vec<(usize, Checked)> {
        let Event::Heard(heard) = event else {
            self.note_spacing(stream, Duration::ZERO);
            self.note_role(stream, None);
            return Vec::new();
        };
        self.note_spacing(stream, heard.spacing);
        let charter = self.chain.borrow().charter.clone();
        for news in heard.news {
            match news {
                FromExchange::Leading(term) => self.note_role(stream, term),
                FromExchange::Clock(_) => {
                    let clock = Checked::all(&charter, vec![news]).remove(0);
                    *self.clock.write() = Some((stream, clock));
                }
                _ => {}
            }
        }
        if let Some((_, rejection)) = heard.rejected.first() {
            tracing::debug!("{} dropped a message: {rejection}", stream.exchange);
        }
        let (traders, messages): (Vec<_>, Vec<_>) = heard.items.into_iter().unzip();
        traders.into_iter().zip(Checked::all(&charter, messages)).collect()
    }

    pub async fn leading_members(&self) -> Vec<Member> {
        let count = self.chain.borrow().exchanges.len();
        let _ = self.leaders.subscribe().wait_for(|leaders| leaders.len() >= count).await;
        let links = self.links.read();
        self.leaders.borrow().keys().map(|stream| links[stream].0.clone()).collect()
    }

    pub fn streams(&self) -> Vec<Stream> {
        self.links.read().keys().copied().collect()
    }

    /// Whether the spacing allows one more immediate order in this market, which is then counted.
    /// `None` if there is no spacing.
    pub fn take_room(&self, market: Pair) -> Option<bool> {
        let mut spacers = self.spacers.lock();
        let is_home =
            |stream: &Stream| self.chain.borrow().directory.home(market) == Some(stream.exchange);
        let spacer = spacers.iter_mut().find(|(stream, _)| is_home(stream));
        spacer.map(|(_, spacer)| spacer.take(self.opened.elapsed(), rand::random))
    }

    /// Nothing comes between the `messages`.
    pub fn send(&self, stream: Stream, messages: Vec<(Guest, ToExchange)>) {
        for (_, message) in &messages {
            if matches!(message, ToExchange::Open(open) if open.ticket().order.kind != Kind::ImmediateOrCancel)
                && let Some(spacer) = self.spacers.lock().get_mut(&stream)
            {
                spacer.owe(self.opened.elapsed());
            }
        }
        if let Some((_, link)) = self.links.read().get(&stream) {
            link.send_as(messages);
        }
    }

    fn note_spacing(&self, stream: Stream, spacing: Duration) {
        let mut spacers = self.spacers.lock();
        if spacing.is_zero() {
            spacers.remove(&stream);
            return;
        }
        let begin = || {
            self.overloaded.send_replace(Some(stream));
            Spacer::default()
        };
        spacers.entry(stream).or_insert_with(begin).spacing = spacing;
    }

    fn note_role(&self, stream: Stream, term: Option<Term>) {
        let lead = term.map(|term| Lead { term, announcement: rand::random() });
        self.leaders.send_if_modified(|leaders| match lead {
            Some(lead) => leaders.insert(stream, lead) != Some(lead),
            None => leaders.remove(&stream).is_some(),
        });
    }
}

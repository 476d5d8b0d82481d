//! States quotes under mandates, and states them again each second and to each new leader.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior, interval, sleep};
use veil_api::trading::{Event, Guest, Link, Member, Traders};
use veil_market::{
    Era, FromExchange, GUARD_LIFETIME, LimitOrder, Listing, Misfit, OffBook, OrderId, Rate, Rules,
    Set, Term, Time, ToExchange,
};

use super::grant::{Grant, MandateError};
use crate::Connection;
use crate::trader::fetch_listing;

const RENEWAL: Duration = Duration::from_secs(1);
const LISTING_PERIOD: Duration = Duration::from_secs(2);
const EVENTS_MAX: usize = 1024;

/// Its quotes leave the book four seconds after [`Self::next`] was last awaited.
pub struct Delegate {
    quotes: Vec<Quote>,
    connection: Connection,
    listing: Arc<Listing>,
    next_listing: JoinSet<Option<Arc<Listing>>>,
    /// Each link has a number of its own, so that none is taken for an earlier one.
    members: BTreeMap<usize, MemberLink>,
    links_opened: usize,
    sender: mpsc::Sender<(usize, Event)>,
    events: mpsc::Receiver<(usize, Event)>,
    /// The log's latest time, and when it was heard.
    clock: Option<(Time, Instant)>,
    renewals: Interval,
    news: VecDeque<DelegateNews>,
}

/// What an exchange has said of a quote. Only the owner can check it.
#[derive(Clone, Copy, PartialEq)]
pub struct DelegateNews {
    /// The quote's id.
    pub quote: OrderId,
    /// Its price and the base units that are open, `None` if nothing is to be, or why it cannot stand.
    pub standing: Result<Option<(Rate, u64)>, NotStanding>,
    /// The base units that it has traded in all. `None` if it has ended unheard, and the exchange
    /// does not say.
    pub filled: Option<u64>,
}

/// Why a quote does not stand as it was set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotStanding {
    /// The exchange has said so.
    #[error(transparent)]
    OffBook(OffBook),
    /// No renewal has been confirmed for as long as one lasts.
    #[error("the exchange does not answer; the price is set again when it does")]
    Unanswered,
    /// The exchange has taken a setting that this delegate never sent.
    #[error("someone else has set this quote; if that was not your bot, cancel the mandate")]
    SetByAnother,
}

struct MemberLink {
    member: Member,
    link: Link,
    term: Option<Term>,
}

struct Quote {
    grant: Grant,
    guest: Guest,
    price: Rate,
    /// What is to be open, beyond the fills that were known when it was set.
    amount: u64,
    /// `None` until an exchange has said what the quote has traded.
    filled_at_set: Option<u64>,
    filled: Option<u64>,
    /// The total after the last fill that it has heard of. Only a break can take that back.
    receipted: u64,
    /// The link and the term that have told of every fill so far.
    informant: Option<(usize, Term)>,
    has_missed_fills: bool,
    era: Option<Era>,
    revision: u64,
    /// The first revision of the latest setting. Results of earlier ones are out of date.
    first_revision: u64,
    result: Option<Result<(), OffBook>>,
    /// Whether an exchange has accepted the latest setting.
    has_stood: bool,
    /// Whether the latest revision came from another holder of the mandate.
    is_set_by_another: bool,
    told: Option<DelegateNews>,
    /// When an exchange last answered a setting or a renewal.
    answered: Instant,
}

impl Delegate {
    /// Starts to connect to each member of the exchanges of `grants`. Every quote starts off the book.
    pub async fn open(connection: &Connection, grants: Vec<Grant>) -> Result<Self, MandateError> {
        if BTreeSet::from_iter(grants.iter().map(Grant::quote)).len() < grants.len() {
            return Err(MandateError::Twice);
        }
        let listing = fetch_listing(connection).await.ok_or(MandateError::NoExchange)?;
        let is_listed = |grant: &Grant| listing.directory.exchanges.contains_key(&grant.exchange);
        if connection.authority().is_none() || !grants.iter().all(is_listed) {
            return Err(MandateError::NoExchange);
        }
        let (sender, events) = mpsc::channel(EVENTS_MAX);
        let quotes = grants
            .into_iter()
            .enumerate()
            .map(|(number, grant)| Quote::new(number, grant))
            .collect();
        let mut renewals = interval(RENEWAL);
        renewals.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut delegate = Self {
            quotes,
            connection: connection.clone(),
            listing,
            next_listing: JoinSet::new(),
            members: BTreeMap::new(),
            links_opened: 0,
            sender,
            events,
            clock: None,
            renewals,
            news: VecDeque::new(),
        };
        delegate.follow_listing();
        Ok(delegate)
    }

    /// Puts `amount` base units of a quote at `price`, or as many as its mandate has left. Zero takes
    /// it off the book, and so does a price that is refused.
    pub fn set(&mut self, id: OrderId, price: Rate, amount: u64) -> Result<(), MandateError> {
        let number = self.quotes.iter().position(|quote| quote.grant.quote() == id);
        let number = number.ok_or(MandateError::NoSuchQuote)?;
        let quote = &mut self.quotes[number];
        let terms = LimitOrder { size: amount, ..quote.grant.terms };
        let rules = self.listing.rules.iter().find(|it| it.market.pair() == terms.market.pair());
        let checked = match (terms.improved_to(price), rules.filter(|_| amount > 0)) {
            (None, _) => Err(MandateError::BeyondLimit),
            (Some(setting), Some(rules)) => {
                // Fills can leave a mandate with any amount.
                let is_rest =
                    amount >= quote.grant.terms.size.saturating_sub(quote.filled.unwrap_or(0));
                let lot = if is_rest { NonZeroU64::MIN } else { rules.lot };
                Rules { lot, ..*rules }.check_setting(&setting).map_err(Into::into)
            }
            (Some(_), None) => Ok(()),
        };
        match checked {
            Ok(()) => quote.set(price, amount),
            Err(_) => quote.set(quote.price, 0),
        }
        self.state(number);
        checked
    }

    /// Waits for a quote to change. It is safe to drop the future.
    pub async fn next(&mut self) -> DelegateNews {
        loop {
            if let Some(news) = self.news.pop_front() {
                return news;
            }
            tokio::select! {
                Some((member, event)) = self.events.recv() => self.hear(member, event),
                Some(fetched) = self.next_listing.join_next() => {
                    if let Ok(Some(listing)) = fetched {
                        self.listing = listing;
                    }
                    self.follow_listing();
                }
                _ = self.renewals.tick() => {
                    self.state_all();
                    self.news.extend(self.quotes.iter_mut().filter_map(Quote::take_news));
                }
            }
        }
    }

    /// Takes every quote off the book. The mandates stay good.
    pub async fn close(mut self) {
        self.quotes.iter_mut().for_each(|quote| quote.set(quote.price, 0));
        self.state_all();
        drop(self.events);
        futures::future::join_all(self.members.into_values().map(|member| member.link.close()))
            .await;
    }

    /// Keeps links to the listed members, and asks for the next listing.
    fn follow_listing(&mut self) {
        let connection = self.connection.clone();
        self.next_listing.spawn(async move {
            sleep(LISTING_PERIOD).await;
            fetch_listing(&connection).await
        });
        let Some(authority) = self.connection.authority() else { return };
        let exchanges = BTreeSet::from_iter(self.quotes.iter().map(|quote| quote.grant.exchange));
        let members_of = |exchange| Member::all(&self.listing.directory, exchange, authority);
        let listed = Vec::from_iter(exchanges.into_iter().flat_map(members_of));
        // A leader stays until it stops, as it may still have a price to take away.
        self.members.retain(|_, link| link.term.is_some() || listed.contains(&link.member));
        let chain = *self.connection.rollup().chain();
        for member in listed {
            if self.members.values().all(|link| link.member != member) {
                self.links_opened += 1;
                let traders = Traders { chain, keys: Arc::new([]), watch_prices: false };
                let link =
                    Link::open(member.clone(), traders, self.links_opened, self.sender.clone());
                self.members.insert(self.links_opened, MemberLink { member, link, term: None });
            }
        }
    }

    fn hear(&mut self, member: usize, event: Event) {
        let Some(link) = self.members.get_mut(&member) else { return };
        let Event::Heard(heard) = event else {
            link.term = None;
            for quote in &mut self.quotes {
                quote.informant.take_if(|(link, _)| *link == member);
            }
            return;
        };
        let before = (link.term, self.clock.is_some());
        for news in heard.news {
            match news {
                FromExchange::Leading(term) => link.term = term,
                FromExchange::Clock(signed) => {
                    self.clock = Some((signed.moment.time, Instant::now()))
                }
                _ => {}
            }
        }
        if before != (link.term, self.clock.is_some()) {
            self.state_all();
        }
        for (number, message) in heard.items {
            let quote = &mut self.quotes[number];
            let was_waiting = quote.filled_at_set.is_none() && quote.amount > 0;
            quote.hear(member, message);
            if was_waiting {
                quote.set(quote.price, quote.amount);
                self.state(number);
            } else {
                self.news.extend(quote.take_news());
            }
        }
    }

    fn state_all(&mut self) {
        (0..self.quotes.len()).for_each(|number| self.state(number));
    }

    fn state(&mut self, number: usize) {
        let quote = &mut self.quotes[number];
        let members =
            self.members.values().filter(|link| link.member.exchange == quote.grant.exchange);
        let Some(MemberLink { link, term: Some(term), .. }) =
            members.max_by_key(|member| member.term)
        else {
            return;
        };
        let Some(now) = self.clock.map(|(time, heard)| time + heard.elapsed()) else { return };
        if now >= quote.grant.mandate.expiry {
            return quote.expire();
        }
        // The time puts it after every revision of a delegate that ran earlier.
        quote.revision = now.0.max(quote.revision.saturating_add(1));
        let Quote { revision, price, .. } = *quote;
        let set = Set {
            id: quote.grant.quote(),
            term: *term,
            revision,
            price,
            total: quote.total(),
            until: quote.grant.mandate.expiry.min(now + GUARD_LIFETIME),
        };
        link.send_as(vec![(quote.guest.clone(), ToExchange::Set(set))]);
    }
}

impl Quote {
    fn new(number: usize, grant: Grant) -> Self {
        Self {
            guest: Guest {
                number,
                key: grant.key().into(),
                mandate: Some(grant.mandate.clone().into()),
            },
            price: grant.terms.price,
            grant,
            amount: 0,
            filled_at_set: None,
            filled: None,
            receipted: 0,
            informant: None,
            has_missed_fills: false,
            era: None,
            revision: 0,
            first_revision: 0,
            result: None,
            has_stood: false,
            is_set_by_another: false,
            told: None,
            answered: Instant::now(),
        }
    }

    fn set(&mut self, price: Rate, amount: u64) {
        self.price = price;
        self.amount = amount;
        self.filled_at_set = self.filled;
        self.first_revision = self.revision.saturating_add(1);
        self.result = None;
        self.has_stood = false;
        self.told = None;
    }

    /// No exchange answers for a mandate that has ended.
    fn expire(&mut self) {
        if self.result != Some(Err(OffBook::NoSuchQuote)) {
            self.has_missed_fills = self.informant.is_none();
        }
        self.filled.get_or_insert(0);
        self.result = Some(Err(OffBook::NoSuchQuote));
        self.answered = Instant::now();
    }

    /// A setting that was refused must not come back by a renewal. One that only lapsed may, and so
    /// may one that stood before a halt.
    fn is_refused(&self) -> bool {
        match self.result {
            None | Some(Ok(()) | Err(OffBook::Expired | OffBook::NoSuchQuote)) => false,
            Some(Err(OffBook::Misfit(Misfit::Halted))) => !self.has_stood,
            Some(Err(_)) => true,
        }
    }

    fn total(&self) -> u64 {
        let filled = self.filled_at_set.filter(|_| self.amount > 0 && !self.is_refused());
        filled.map_or(0, |filled| filled.saturating_add(self.amount).min(self.grant.terms.size))
    }

    fn hear(&mut self, link: usize, message: FromExchange) {
        match message {
            FromExchange::Fill(fill, _) => {
                self.receipted = self.receipted.max(fill.after.filled);
                self.filled = self.filled.max(Some(self.receipted));
            }
            FromExchange::Stated { term, revision, filled, result, .. } => {
                self.answered = Instant::now();
                if self.era.replace(term.era).is_some_and(|era| era != term.era) {
                    self.receipted = 0;
                }
                // An exchange that has forgotten an ended quote says that it has traded nothing.
                let is_told = result != Err(OffBook::NoSuchQuote) || filled > 0;
                if is_told {
                    self.informant = Some((link, term));
                }
                self.has_missed_fills = self.informant != Some((link, term));
                if is_told || self.filled.is_none() {
                    // The answer leaves out the fills that came after its `Set`.
                    let filled = filled.max(self.receipted);
                    self.filled = Some(filled);
                    // A fill that has come to nothing must not be offered on top of the amount.
                    self.filled_at_set = self.filled_at_set.min(self.filled);
                }
                // The answer to an earlier revision leaves this as it is.
                if revision >= self.revision {
                    self.is_set_by_another = revision > self.revision;
                }
                if revision > self.revision {
                    // The next renewal then takes the quote back.
                    self.revision = revision;
                } else if revision >= self.first_revision && !self.is_refused() {
                    self.result = Some(result);
                    self.has_stood |= result.is_ok();
                }
            }
            _ => {}
        }
    }

    fn take_news(&mut self) -> Option<DelegateNews> {
        let filled = self.filled?;
        let open = self.total().saturating_sub(filled);
        let result = match self.answered.elapsed() < GUARD_LIFETIME {
            true if self.is_set_by_another => Err(NotStanding::SetByAnother),
            true => self.result?.map_err(NotStanding::OffBook),
            false => Err(NotStanding::Unanswered),
        };
        let standing = result.map(|()| (open > 0).then_some((self.price, open)));
        let filled = (!self.has_missed_fills || filled == self.grant.terms.size).then_some(filled);
        let news = DelegateNews { quote: self.grant.quote(), standing, filled };
        (self.told.replace(news) != Some(news)).then_some(news)
    }
}

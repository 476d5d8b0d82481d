//! What anyone may know: who leads, the best prices and the log's clock.
//!
//! It keeps only the latest of each, and a stream keeps only how far it has read. So any number of
//! streams can watch every market, and a slow one skips prices that have changed again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use veil_market::{FromExchange, Pair, Prices, SignedMoment, Sizes, Term, Time};

/// Each clock costs every stream a message, and its trader a signature's check.
const CLOCK_INTERVAL: Duration = Duration::from_millis(500);
/// This many take about a megabyte.
const MESSAGE_PRICES_MAX: usize = 1 << 15;

#[derive(Default)]
pub struct Bulletin {
    term: Option<Term>,
    clock: Option<SignedMoment>,
    /// When `clock` came.
    clock_heard: Option<Instant>,
    /// The time of the last clock that every stream is to get. A new stream gets the very latest.
    rung: Option<Time>,
    /// Each market's prices, by the number of their last change.
    prices: BTreeMap<u64, (Pair, Prices)>,
    numbers: HashMap<Pair, u64>,
    changes: u64,
}

/// How far one stream has read.
#[derive(Default)]
pub struct Reader {
    watches_prices: bool,
    reads_sizes: bool,
    is_rationed: bool,
    /// `None` until it has been told anything.
    term: Option<Option<Term>>,
    changes: u64,
    rung: Option<Time>,
}

impl Bulletin {
    pub fn of_term(term: Option<Term>) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn term(&self) -> Option<Term> {
        self.term
    }

    /// The log's time, which is taken to go on while the log is silent.
    pub fn now(&self) -> Option<Time> {
        Some(self.clock.as_ref()?.moment.time + self.clock_heard?.elapsed())
    }

    pub fn show(&mut self, pair: Pair, prices: Prices) {
        if let Some(earlier) = self.numbers.insert(pair, self.changes) {
            self.prices.remove(&earlier);
        }
        self.prices.insert(self.changes, (pair, prices));
        self.changes += 1;
    }

    /// Returns whether every stream is to get it.
    pub fn set_clock(&mut self, clock: SignedMoment) -> bool {
        let time = clock.moment.time;
        let is_due = self.rung.is_none_or(|rung| time >= rung + CLOCK_INTERVAL);
        self.clock = Some(clock);
        self.clock_heard = Some(Instant::now());
        if is_due {
            self.rung = Some(time);
        }
        is_due
    }
}

impl Reader {
    pub fn new(watches_prices: bool) -> Self {
        Self { watches_prices, ..Self::default() }
    }

    /// A client of release 0.6.0 cannot decode prices that have sizes, so a reader must ask for them.
    pub fn with_sizes(self, reads_sizes: bool) -> Self {
        Self { reads_sizes, ..self }
    }

    /// What is new. A term's first clock comes after all of its prices so far.
    pub fn read(&mut self, bulletin: &Bulletin) -> Vec<FromExchange> {
        let mut news = Vec::new();
        if self.term != Some(bulletin.term) {
            // A trader forgets a leader's prices when its term ends.
            if self.term.flatten().is_some() && bulletin.term.is_some() {
                news.push(FromExchange::Leading(None));
            }
            news.push(FromExchange::Leading(bulletin.term));
            let Self { watches_prices, reads_sizes, .. } = *self;
            *self =
                Self { watches_prices, reads_sizes, term: Some(bulletin.term), ..Self::default() };
        }
        if self.watches_prices {
            let unread = bulletin.prices.range(self.changes..).take(MESSAGE_PRICES_MAX);
            for (number, (pair, prices)) in unread {
                news.push(self.news_of(*pair, *prices));
                self.changes = number + 1;
            }
        }
        if !self.lacks_prices(bulletin) {
            news.extend(self.read_clock(bulletin));
        }
        news
    }

    /// Whether it has had the term's first clock, and so all prices up to then.
    pub fn knows_term(&self, bulletin: &Bulletin) -> bool {
        self.term == Some(bulletin.term) && self.rung.is_some()
    }

    /// Only what is new of these `markets`, and the clock. A later [`Self::read`] gives the rest.
    pub fn skim(&mut self, bulletin: &Bulletin, markets: BTreeSet<Pair>) -> Vec<FromExchange> {
        let numbers = markets.iter().filter_map(|pair| bulletin.numbers.get(pair));
        let unread = numbers.filter(|number| self.watches_prices && **number >= self.changes);
        let prices = unread.map(|number| bulletin.prices[number]);
        let mut news = Vec::from_iter(prices.map(|(pair, prices)| self.news_of(pair, prices)));
        news.extend(self.read_clock(bulletin));
        news
    }

    /// Gives the news, if it is any.
    pub fn note_ration(&mut self, is_rationed: bool) -> Option<FromExchange> {
        let is_rationed = is_rationed && self.watches_prices && self.term.flatten().is_some();
        let is_new = std::mem::replace(&mut self.is_rationed, is_rationed) != is_rationed;
        is_new.then_some(FromExchange::Rationed(is_rationed))
    }

    fn news_of(&self, pair: Pair, prices: Prices) -> FromExchange {
        let sizes = if self.reads_sizes { prices.sizes } else { Sizes::default() };
        FromExchange::Prices(pair, Prices { sizes, ..prices })
    }

    fn read_clock(&mut self, bulletin: &Bulletin) -> Option<FromExchange> {
        let is_new = std::mem::replace(&mut self.rung, bulletin.rung) != bulletin.rung;
        bulletin.clock.filter(|_| is_new).map(FromExchange::Clock)
    }

    pub fn lacks_prices(&self, bulletin: &Bulletin) -> bool {
        self.watches_prices && self.changes < bulletin.changes
    }
}

#[cfg(test)]
mod tests {
    use veil_market::{Era, Market, Rate};
    use veil_protocol::Asset;

    use super::*;

    fn bulletin(began: u64) -> Bulletin {
        Bulletin::of_term(Some(Term { began: Time(began), era: Era(1) }))
    }

    fn show(bulletin: &mut Bulletin, base: u16, ask: u128) {
        let pair = Market { base: Asset(base), quote: Asset(0) }.pair();
        bulletin.show(pair, Prices { ask: Rate::new(ask, 1), ..Prices::default() });
    }

    fn read(reader: &mut Reader, bulletin: &Bulletin) -> Vec<String> {
        let describe = |news| match news {
            FromExchange::Leading(term) => format!("term {:?}", term.map(|term| term.began.0)),
            FromExchange::Prices(_, prices) => format!("ask {}", prices.ask.unwrap().lot_value()),
            _ => "other".into(),
        };
        reader.read(bulletin).into_iter().map(describe).collect()
    }

    #[test]
    fn a_slow_reader_gets_the_latest_prices_and_hears_that_a_term_has_ended() {
        let mut first = bulletin(1);
        let mut reader = Reader::new(true);
        show(&mut first, 1, 10);
        assert_eq!(read(&mut reader, &first), ["term Some(1)", "ask 10"]);
        for (base, ask) in [(1, 11), (2, 20), (1, 12)] {
            show(&mut first, base, ask);
        }
        assert_eq!(read(&mut reader, &first), ["ask 20", "ask 12"]);
        assert!(read(&mut reader, &first).is_empty());
        assert_eq!(read(&mut Reader::new(false), &first), ["term Some(1)"]);
        assert_eq!(read(&mut reader, &bulletin(2)), ["term None", "term Some(2)"]);
    }

    #[test]
    fn only_a_reader_that_has_asked_for_sizes_gets_them() {
        let mut bulletin = bulletin(1);
        let pair = Market { base: Asset(1), quote: Asset(0) }.pair();
        let mut prices = Prices { ask: Rate::new(10, 1), ..Prices::default() };
        let plain = prices;
        prices.sizes.ask.base = 5;
        bulletin.show(pair, prices);
        for (reads_sizes, expected) in [(true, prices), (false, plain)] {
            let reader = || Reader::new(true).with_sizes(reads_sizes);
            for news in [reader().read(&bulletin), reader().skim(&bulletin, [pair].into())] {
                assert!(
                    matches!(news.last(), Some(FromExchange::Prices(_, got)) if *got == expected)
                );
            }
        }
    }

    #[test]
    fn a_skim_gives_one_markets_price_and_the_next_reading_misses_none() {
        let mut bulletin = bulletin(1);
        let mut reader = Reader::new(true);
        reader.read(&bulletin);
        show(&mut bulletin, 1, 10);
        show(&mut bulletin, 2, 20);
        let own = Market { base: Asset(2), quote: Asset(0) }.pair();
        let skimmed = reader.skim(&bulletin, [own].into());
        assert!(matches!(skimmed[..], [FromExchange::Prices(pair, _)] if pair == own));
        assert_eq!(read(&mut reader, &bulletin), ["ask 10", "ask 20"]);
    }

    #[test]
    fn prices_that_do_not_fit_one_message_come_in_the_next() {
        let mut bulletin = bulletin(1);
        let mut reader = Reader::new(true);
        (1..=40_000).for_each(|base| show(&mut bulletin, base, 1));
        assert_eq!(reader.read(&bulletin).len(), 1 + MESSAGE_PRICES_MAX);
        assert!(reader.lacks_prices(&bulletin));
        assert_eq!(reader.read(&bulletin).len(), 40_000 - MESSAGE_PRICES_MAX);
        assert!(!reader.lacks_prices(&bulletin));
    }
}

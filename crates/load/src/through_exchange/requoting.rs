//! What market makers do besides trading: they move their quotes, or sign their orders anew.

use std::sync::Arc;
use std::time::Instant;

use veil_desk::{Effect, Limit, Outcome, Placement, Wish};
use veil_market::{Kind, Side};

use super::quote::{Quote, Sale, scaled};
use super::state::{Book, ThroughExchange};
use crate::brokerage::{Session, new_request_id};
use crate::events::{Event, Quoted};
use crate::setback::order_of;
use crate::workload::Trader;

/// For each trade, beside the two that bring its own quote to its price and back.
const REQUOTES: usize = 8;

impl ThroughExchange {
    /// Follows the messages of a trade.
    pub(super) fn keep_quoting(self: &Arc<Self>, sale: &Sale) {
        if let Some(count) = self.signed_requotes {
            let count = (count + rand::random::<f64>()) as usize;
            return drop(self.pit.tasks.spawn(self.clone().sign_again(*sale, count)));
        }
        let with_book = |maker| Some((maker, self.makers.book(maker)?));
        let Some((maker, book)) = with_book(sale.maker).or_else(|| with_book(self.makers.any()?))
        else {
            return;
        };
        let mut left = REQUOTES;
        while left > 0 {
            match self.requote(maker, &book.lock(), left) {
                0 => return,
                moved => left -= moved,
            }
        }
    }

    /// Moves up to `most` different quotes in one call. Returns how many.
    fn requote(&self, maker: Trader, book: &Book, most: usize) -> usize {
        // The locks keep this call ahead of any that withdraws one of its quotes.
        let free = book.recent.iter().filter_map(|place| place.try_read().ok());
        let stands = Vec::from_iter(free.filter(|stand| stand.quote.is_some()).take(most));
        if stands.is_empty() {
            return 0;
        }

        let quotes = Vec::from_iter(stands.iter().filter_map(|stand| stand.quote.clone()));
        let began = Instant::now();
        let called = self.brokerage.work(maker, move |session| move_away(session, &quotes));
        let events = self.pit.events.clone();
        self.pit.tasks.spawn(async move {
            let Outcome::Done(Effect::Quotes(parts)) = called.await.await else { return };
            let done = parts.iter().filter(|part| matches!(part, Outcome::Done(_)));
            events.send(Event::Quoted(Quoted {
                repriced: done.count() as u64,
                wait: Some(began.elapsed()),
                ..Quoted::default()
            }));
        });
        stands.len()
    }

    /// Replaces one of the maker's resting orders so many times. They ask twice the price of `sale`
    /// or more, so this suits only a workload with one market and one price.
    async fn sign_again(self: Arc<Self>, sale: Sale, count: usize) {
        let book = self.book_of(sale.maker);
        let mut resting = book.lock().replaceable.pop();
        for _ in 0..count {
            let Some(price) = scaled(sale.price, 1000 * rand::random_range(2..10)) else { return };
            let wish = match resting {
                Some(order) => Wish::Replace { order, price: Some(price), size: None },
                None => Wish::Place(Placement {
                    market: sale.market,
                    side: Side::Sell,
                    size: sale.sold.amount,
                    sells_all: false,
                    limit: Limit::Price(price),
                    kind: Kind::PostOnly,
                    is_fill_or_kill: false,
                    show: None,
                    stop: None,
                    lifetime_ms: veil_desk::QUOTE_LIFETIME_MAX.as_millis() as u64,
                    fills: None,
                    exchange: None,
                }),
            };
            let began = Instant::now();
            let outcome = self.brokerage.call(sale.maker, wish).await;
            resting = order_of(outcome, sale.maker, sale.sold).ok().map(|order| order.id);
            self.pit.events.send(Event::Quoted(Quoted {
                signed: resting.is_some().into(),
                wait: Some(began.elapsed()),
                ..Quoted::default()
            }));
        }
        book.lock().replaceable.extend(resting);
    }
}

fn move_away(
    session: &mut Session,
    quotes: &[Arc<Quote>],
) -> impl Future<Output = Outcome> + use<> {
    let change = |quote: &Arc<Quote>| {
        let terms = quote.left(&session.desk).and(quote.away(rand::random_range(1000..1100)))?;
        Some((quote.terms.name.clone(), Some(terms)))
    };
    let changes = quotes.iter().filter_map(change).collect();
    let outcome = session.call(new_request_id(), Wish::Quotes(changes));
    // The desk would otherwise send only the last of several changes to one quote.
    session.poll();
    outcome
}

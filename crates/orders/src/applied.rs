//! What an entry did, and who is to hear of it. Writing that out is left to other threads.

use std::ops::Range;
use std::sync::Arc;

use veil_market::{Answer, Ended, Event, ExchangeId, Moment, OrderFill, OrderId};
use veil_protocol::{Commitment, Promise, PublicKey, SignedStandingOrder};

use crate::ends::End;
use crate::row::Shown;
use crate::{Fault, Sender, Trade};

/// Who may be shown an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    Exchanges,
    Only(Sender),
    /// A row's exchange, and whoever brought the request that ended the row.
    Both(ExchangeId, Sender),
}

pub struct Applied {
    pub moment: Moment,
    /// Each comes with the position of its input in the entry.
    pub faults: Vec<(usize, Fault)>,
    /// The positions of each input's events. The others come from the table's upkeep.
    pub spans: Vec<Range<usize>>,
    pub told: Arc<Told>,
    pub(crate) _litter: Litter,
}

/// All that an entry's events are made from. It can be kept for a while.
pub struct Told {
    pub moment: Moment,
    pub(crate) news: Vec<(Audience, News)>,
    pub(crate) trades: Vec<(Arc<Trade>, Promise)>,
}

/// What the table is done with. Freeing it waits for memory, so that is left to other threads.
#[derive(Default)]
pub(crate) struct Litter {
    pub ends: Vec<End>,
    pub orders: Vec<Arc<SignedStandingOrder>>,
}

/// An event, in the form that is quickest to make.
pub(crate) enum News {
    Open {
        row: Shown,
        is_suspended: bool,
    },
    Ended {
        trader: PublicKey,
        id: OrderId,
        end: End,
    },
    /// The number of a trade in its entry.
    Traded(usize),
    Other(Event),
}

impl Audience {
    pub fn includes(self, sender: Sender) -> bool {
        match self {
            Self::Exchanges => sender != Sender::Gateway,
            Self::Only(only) => sender == only,
            Self::Both(exchange, asker) => sender == Sender::Exchange(exchange) || sender == asker,
        }
    }
}

impl Applied {
    pub fn event_count(&self) -> usize {
        self.told.event_count()
    }

    /// See [`Told::events`].
    pub fn into_events(self) -> Vec<(Audience, Event)> {
        self.told.events()
    }
}

impl Told {
    pub fn event_count(&self) -> usize {
        self.news.len()
    }

    /// In the order in which they happened. The answers among them are the leaves of the entry's
    /// [`AnswerTree`](veil_market::AnswerTree).
    pub fn events(&self) -> Vec<(Audience, Event)> {
        let fills = self.fills();
        self.news.iter().map(|(audience, news)| (*audience, self.event_of(news, &fills))).collect()
    }

    /// Those that the members of `exchange` follow.
    pub fn events_for(&self, exchange: ExchangeId) -> Vec<Event> {
        let heard =
            self.news.iter().filter(|(audience, _)| audience.includes(Sender::Exchange(exchange)));
        let fills = self.fills();
        heard.map(|(_, news)| self.event_of(news, &fills)).collect()
    }

    /// Whether it has any of those.
    pub fn concerns(&self, exchange: ExchangeId) -> bool {
        self.news.iter().any(|(audience, _)| audience.includes(Sender::Exchange(exchange)))
    }

    fn fills(&self) -> Vec<[OrderFill; 2]> {
        Trade::fills(&Vec::from_iter(self.trades.iter().map(|(trade, _)| &**trade)))
    }

    fn event_of(&self, news: &News, fills: &[[OrderFill; 2]]) -> Event {
        match news {
            News::Open { row, is_suspended } => {
                Event::Answer(Answer::Open(Box::new(row.to_row(*is_suspended))))
            }
            News::Ended { trader, id, end } => {
                Event::Answer(Answer::Ended(Box::new(ended(*trader, *id, end))))
            }
            News::Traded(number) => {
                let (_, promise) = &self.trades[*number];
                let [maker, taker] = fills[*number].clone();
                Event::Traded(Box::new(veil_market::Trade {
                    maker,
                    taker,
                    promise: promise.clone(),
                }))
            }
            News::Other(event) => event.clone(),
        }
    }
}

impl News {
    /// See [`Shown::take_note`].
    pub(crate) fn take_note(&mut self, successors: &[Commitment]) {
        if let Self::Open { row, .. } | Self::Ended { end: End { row: Some(row), .. }, .. } = self {
            row.take_note(successors);
        }
    }
}

fn ended(trader: PublicKey, id: OrderId, end: &End) -> Ended {
    let row = end.row.as_ref().map(|row| row.to_row(end.was_suspended));
    Ended {
        trader,
        id,
        cause: end.cause,
        request_tag: row.as_ref().map(|row| row.ticket.request_tag),
        dated: row.as_ref().map(|row| row.dated),
        ended: end.at,
        row,
    }
}

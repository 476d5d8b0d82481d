//! Setting and cancelling quotes.

use veil_desk::{Effect, Failure, Outcome, Quote, Wish};
use veil_market::{Cause, Market, OrderId};

use super::error::TradeError;
use super::handle::Trader;
use super::messages::{Present, Question, ask};
use super::ordering::error_of;
use super::views::{Order, StandingQuote};
use crate::recovery::off_thread;
use crate::wallet::migrate::quote_calls::{self, QuoteCalls};
use crate::{Error, RequestId};

/// Puts `quote` in the place of whatever stands under `name`. `None` only cancels.
#[derive(Clone)]
pub struct Requote {
    /// The maker's own name for one place on a book.
    pub name: String,
    pub quote: Option<Quote>,
}

/// How one [`Requote`] ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Requoted {
    /// It went on the book as this order.
    Placed(OrderId),
    /// Nothing was to stand there, and nothing does.
    Cancelled,
    /// It is not on the book and never will be, and what stood under its name is gone.
    Refused {
        cause: Box<str>,
        retry_after_ms: Option<u32>,
        /// `None` if only the words are known.
        error: Option<TradeError>,
    },
}

/// How a call of [`Trader::requote`] ended.
pub struct Quoted {
    /// One for each change, in order.
    pub results: Vec<Requoted>,
    /// An earlier call with the same id did the work.
    pub repeated: bool,
    /// What the moves that made its notes cost, in base units of the fee token.
    pub fee: u64,
}

impl Trader {
    /// Makes up to 64 `changes`, each under a name of its own, and each done or refused by itself.
    ///
    /// A call with the id of an earlier one only reports that one's results. After [`Error::Unknown`]
    /// or [`TradeError::OnlyCancelled`], call again with the same id. After any other error, this call
    /// has done nothing.
    pub async fn requote(&self, id: &RequestId, changes: Vec<Requote>) -> Result<Quoted, Error> {
        if changes.is_empty() {
            return Err(TradeError::Desk(Failure::TooManyQuotes).into());
        }
        let usual = self.chosen_exchange(None).await?;
        let routed = |quote: Quote| Quote { exchange: quote.exchange.or(usual), ..quote };
        let sets = Vec::from_iter(changes.iter().map(|change| change.quote.is_some()));
        let changes = changes.into_iter().map(|change| (change.name, change.quote.map(routed)));
        let changes = Vec::from_iter(changes);
        if let Some(quoted) = self.quoted_before_upgrade(id, &changes).await? {
            return Ok(quoted);
        }
        let cancels = Vec::from_iter(changes.iter().filter(|(_, quote)| quote.is_none()).cloned());
        let called = match self.call(Some(id.as_str()), Wish::Quotes(changes)).await {
            Err(Error::Trade(TradeError::Unsaved(cause))) if !cancels.is_empty() => {
                // A cancel needs no disk, but a repeat must not undo a later call.
                let has_call = Present::HasCall(self.order_id(id.as_str())?);
                if !ask!(self, Question::Present(has_call) => Yes)? {
                    self.call(None, Wish::Quotes(cancels)).await?;
                }
                return Err(TradeError::OnlyCancelled(cause).into());
            }
            called => called?,
        };
        let parts = match &called.outcome {
            Outcome::Done(Effect::Quotes(parts)) => parts,
            Outcome::Unknown => return Err(Error::Unknown),
            other => return Err(error_of(other)),
        };
        let results = parts.iter().zip(sets).map(|(part, is_set)| match part {
            Outcome::Done(Effect::Order(order)) if is_set => Ok(Requoted::Placed(order.id)),
            Outcome::Done(_) => Ok(Requoted::Cancelled),
            Outcome::Unknown => Err(Error::Unknown),
            Outcome::Refused(failure) | Outcome::Failed(failure) => {
                Ok(Requoted::refused(&error_of(part), failure))
            }
        });
        Ok(Quoted {
            results: results.collect::<Result<_, _>>()?,
            repeated: called.is_repeat,
            fee: self.cost_of(&called).fee,
        })
    }

    /// The results of the call with this id, if a daemon of an earlier release had it.
    async fn quoted_before_upgrade(
        &self,
        id: &RequestId,
        changes: &[(String, Option<Quote>)],
    ) -> Result<Option<Quoted>, Error> {
        let read = || {
            let vault = self.shared.vault.share();
            let chain = *self.rollup().chain();
            off_thread(move || QuoteCalls::read(&vault, &chain))
        };
        let Some(call) = self.shared.old_quote_calls.get_or_try_init(read).await?.get(id) else {
            return Ok(None);
        };
        if !call.has_terms(id, changes) {
            return Err(Error::OtherTerms);
        }
        let result = |change| match call.results.get(&change).cloned() {
            Some(quote_calls::Requoted::Placed(order)) => Requoted::Placed(order),
            Some(quote_calls::Requoted::Refused { cause, retry_after_ms }) => {
                let error = Some(Failure::Earlier(cause.to_string()).into());
                Requoted::Refused { cause, retry_after_ms, error }
            }
            None if changes[change].1.is_some() => Requoted::Refused {
                cause:
                    "the upgrade ended it before it had an answer; see the fills, and set it anew"
                        .into(),
                retry_after_ms: None,
                error: Some(TradeError::NotPlaced(Cause::Upgraded)),
            },
            Some(quote_calls::Requoted::Cancelled) | None => Requoted::Cancelled,
        };
        Ok(Some(Quoted {
            results: (0..changes.len()).map(result).collect(),
            repeated: true,
            fee: call.fee,
        }))
    }

    /// Ends this folder's quotes in one market or in all, and refuses those of calls under way.
    pub async fn cancel_quotes(&self, market: Option<Market>) -> Result<Vec<OrderId>, Error> {
        match self.call(None, Wish::CancelQuotes(market.map(Market::pair))).await?.outcome {
            Outcome::Done(Effect::Swept { orders, .. }) => {
                let orders = orders.iter().filter_map(Order::of);
                Ok(orders
                    .filter(|order| order.filled < order.terms.size)
                    .map(|order| order.id)
                    .collect())
            }
            Outcome::Unknown => Err(Error::Unknown),
            other => Err(error_of(&other)),
        }
    }

    /// The quotes that are, or may be, open.
    pub async fn quotes(&self) -> Result<Vec<StandingQuote>, Error> {
        self.require_phrase()?;
        let quotes = ask!(self, Question::Present(Present::Quotes) => Quotes)?;
        let standing = |(name, summary)| {
            Some(StandingQuote { name, order: Order::of(&summary).filter(Order::is_open)? })
        };
        Ok(quotes.into_iter().filter_map(standing).collect())
    }
}

impl Requoted {
    fn refused(error: &Error, failure: &Failure) -> Self {
        Self::Refused {
            cause: error.to_string().into(),
            retry_after_ms: error.retry_after_ms(),
            error: Some(failure.clone().into()),
        }
    }
}

//! Taking over the orders, fills and outcomes of a folder from release 0.4.0 or earlier.

use std::sync::Arc;

use veil_desk::{
    Effect, Failure, Fill, Legacy, Outcome as Ending, Pricing, Summary, Traded, Wish,
    place_again_id,
};
use veil_market::{Decline, ExchangeId, Side, Time};
use veil_protocol::Slot;

use super::error::TradeError;
use super::handle::Trader;
use super::invocation::Invocation;
use super::listing;
use super::messages::{Present, Question, ask};
use super::requests::{Cancel, OrderName, OrderRequest, ReplaceRequest};
use super::views::{Order, RecordedFill};
use crate::recovery::off_thread;
use crate::wallet::migrate::rests::Rest;
use crate::wallet::migrate::traded_orders::TradedOrders;
use crate::{Error, Outcome, RequestId};

#[derive(Default)]
pub struct Imported {
    /// They keep their numbers, so they must come in order, and before the folder's notes.
    pub fills: Vec<RecordedFill>,
    /// All have ended. Those that were open have the cause `Upgraded`.
    pub orders: Vec<Order>,
    pub outcomes: Vec<OldOutcome>,
}

/// What a command has come to.
pub struct OldOutcome {
    /// `None` if it had no request id, and was interrupted before it said so.
    pub id: Option<RequestId>,
    pub request: OldRequest,
    /// The orders that it placed or cancelled, or why it was refused.
    pub result: Result<Vec<Order>, String>,
}

pub enum OldRequest {
    Place(OrderRequest),
    Replace(ReplaceRequest),
    Cancel(Cancel),
    /// Its outcome stays with the rest of the wallet.
    Other,
}

impl Trader {
    /// Saves what an earlier release has left. It may come in parts, and a repeat does nothing.
    pub async fn import(&self, imported: Imported) -> Result<(), Error> {
        let Imported { fills, orders, outcomes } = imported;
        let in_outcomes = outcomes.iter().flat_map(|outcome| outcome.result.iter().flatten());
        let traded = in_outcomes.chain(&orders).filter(|order| !order.fills.is_empty());
        let order_fills = traded.map(|order| (order.id, order.fills.clone())).collect();
        let legacy = Legacy {
            fills: fills.into_iter().map(fill_of).collect(),
            orders: orders.iter().map(summary_of).collect(),
            calls: outcomes
                .into_iter()
                .map(|outcome| self.call_of(outcome))
                .collect::<Result<_, Error>>()?,
        };
        self.ask(Question::Import(legacy, order_fills)).await.map(drop)
    }

    /// Imports the order that another folder placed for this request under release 0.4.0, if it traded.
    pub(super) async fn import_if_traded(
        &self,
        id: &RequestId,
        request: OrderRequest,
    ) -> Result<(), Error> {
        let rollup = self.rollup();
        let traded = self.traded_orders().await?;
        let Some(old) = traded.find(id, &request) else { return Ok(()) };
        if ask!(self, Question::Present(Present::HasCall(self.order_id(id.as_str())?)) => Yes)? {
            return Ok(());
        }
        let vault = self.shared.vault.share();
        let order = off_thread(move || traded.order(&vault, &rollup, old, &request)).await?;
        let outcome = OldOutcome {
            id: Some(id.clone()),
            request: OldRequest::Place(request),
            result: Ok(vec![order]),
        };
        self.import(Imported { outcomes: vec![outcome], ..Imported::default() }).await
    }

    async fn traded_orders(&self) -> Result<Arc<TradedOrders>, Error> {
        if let Some(traded) = self.shared.traded_orders.get() {
            return Ok(traded.clone());
        }
        let vault = self.shared.vault.share();
        let rollup = self.rollup();
        let traded = Arc::new(off_thread(move || TradedOrders::read(&vault, &rollup)).await?);
        if traded.is_whole {
            let _ = self.shared.traded_orders.set(traded.clone());
        }
        Ok(traded)
    }

    /// Gives a command without a request id the outcome file by which its rerun finds the outcome.
    fn call_of(&self, outcome: OldOutcome) -> Result<(String, Wish, Ending), Error> {
        let id = outcome.id.clone();
        let (wish, ending) = outcome.into_call();
        let verb = match &wish {
            Wish::Place(place) if place.side == Side::Buy => "buy",
            Wish::Place(_) => "sell",
            Wish::Replace { .. } => "replace",
            _ => "cancel",
        };
        let run = match id {
            Some(id) => Invocation::without_file(Some(&id)),
            None => {
                Invocation::begin(&self.shared.vault, self.rollup().chain(), verb, &wish, None)?
            }
        };
        Ok((run.request_id.expect("it has an id or an outcome file"), wish, ending))
    }

    /// Signs anew what was left of each order that the upgrade ended, for the time that it had left.
    /// Returns each old order with the outcome of its new one. None is placed twice, by any folder.
    /// Each keeps its limit on fills, and its exchange unless another is `named`. One whose terms or
    /// remainder this folder cannot know is not placed.
    pub async fn place_again(
        &self,
        named: Option<ExchangeId>,
    ) -> Result<Vec<(Order, Outcome<Order>)>, Error> {
        let mut rests = Rest::read_all(&self.shared.vault, &self.rollup())?;
        let upgraded = ask!(self, Question::Present(Present::Upgraded) => Orders)?;
        let mut placed = Vec::new();
        for old in upgraded.iter().filter_map(Order::of) {
            let blocks = old.terms.expiry.saturating_sub(self.rollup().final_height());
            let lifetime = self.rollup().genesis().block_time() * blocks;
            let left = old.terms.size.saturating_sub(old.filled);
            let rest = rests.remove(&old.id);
            let fills = rest.as_ref().and_then(|rest| rest.fills);
            if left == 0 || lifetime.is_zero() || fills == Some(0) {
                continue;
            }
            let request = OrderRequest {
                kind: old.terms.kind,
                lifetime_ms: lifetime.as_millis() as u64,
                fills,
                exchange: named,
                ..OrderRequest::limit(old.terms.market, old.terms.side, left, old.terms.price)
            };
            let outcome = self.place_once(&old, request, rest.as_ref()).await?;
            let barred = [Decline::Cancelled.into(), Failure::unrecorded()].map(TradeError::Desk);
            if matches!(&outcome.result, Err(Error::Trade(error)) if barred.contains(error)) {
                // Another folder knows that the old order was cancelled.
                self.call(None, Wish::Cancel { order: old.id, is_hard: false }).await?;
            } else {
                placed.push((old, outcome));
            }
        }
        Ok(placed)
    }

    /// Where an order goes that was at these `urls`. Those releases had no homes, and sent every order
    /// that named no exchange to the first. So one that was there may have been meant for it, or for any.
    async fn exchange_again(
        &self,
        request: &OrderRequest,
        urls: &[String],
    ) -> Result<Option<ExchangeId>, Error> {
        let chosen = self.chosen_exchange(request.exchange).await?;
        if chosen.is_some() || urls.is_empty() {
            return Ok(chosen);
        }
        let directory = &self.listing().await?.directory;
        if directory.exchanges.len() < 2 {
            return Ok(None);
        }
        let urls = Vec::from_iter(urls.iter().filter_map(|url| url.parse().ok()));
        let old =
            listing::exchange_at(&urls, directory).await.ok_or(TradeError::OldExchangeUnknown)?;
        if directory.exchanges.keys().next() != Some(&old) {
            return Ok(Some(old));
        }
        let is_home = directory.home(request.market.pair()) == Some(old);
        is_home.then_some(None).ok_or(TradeError::OldExchangeUnknown.into())
    }

    /// A refusal uses its request id up, so each try takes the next of a series.
    async fn place_once(
        &self,
        old: &Order,
        request: OrderRequest,
        rest: Option<&Rest>,
    ) -> Result<Outcome<Order>, Error> {
        let mut refusals = 0;
        loop {
            let id = place_again_id(old.id, refusals);
            match self.summary(self.order_id(&id)?).await? {
                None => {
                    let exchange = match rest {
                        Some(rest) => self.exchange_again(&request, &rest.urls).await,
                        None => Err(TradeError::RestUnknown.into()),
                    };
                    let request = match exchange {
                        Ok(exchange) => OrderRequest { exchange, ..request },
                        Err(error) => return Ok(Outcome::undone(error, crate::Verdict::Failed)),
                    };
                    return Ok(self.place(request, id.parse().ok().as_ref()).await);
                }
                Some(summary) if summary.has_opened => {
                    let result = Ok(self.with_fills(&summary).await?);
                    let done = Outcome::undone(Error::Unknown, crate::Verdict::Done);
                    return Ok(Outcome { result, repeated: true, ..done });
                }
                Some(summary) if matches!(summary.status, veil_desk::Status::Ended(_)) => {
                    refusals += 1;
                }
                Some(summary) => return Err(TradeError::OrderUnknown(summary.id).into()),
            }
        }
    }
}

impl OldOutcome {
    fn into_call(self) -> (Wish, Ending) {
        let wish = match &self.request {
            OldRequest::Place(request) => request.wish(),
            OldRequest::Replace(request) => request.wish(),
            OldRequest::Cancel(cancel) => {
                cancel.wish(cancel.order.as_ref().and_then(OrderName::whole))
            }
            OldRequest::Other => Wish::Reserve,
        };
        let outcome = match (&wish, self.result) {
            (Wish::Reserve, _) => Ending::Done(Effect::Nothing),
            (_, Err(cause)) => Ending::Refused(Failure::Earlier(cause)),
            (Wish::Sweep { .. }, Ok(orders)) => Ending::Done(Effect::Swept {
                orders: orders.iter().map(summary_of).collect(),
                unlisted: 0,
            }),
            (_, Ok(orders)) => Ending::Done(
                orders
                    .first()
                    .map_or(Effect::Nothing, |order| Effect::Order(summary_of(order).into())),
            ),
        };
        (wish, outcome)
    }
}

fn summary_of(order: &Order) -> Summary {
    let market = order.terms.market;
    let (gave, got) = order.terms.side.give_and_get(
        Slot { asset: market.base, amount: order.filled },
        Slot { asset: market.quote, amount: order.value },
    );
    Summary {
        id: order.id,
        request_id: None,
        times: Default::default(),
        is_fill_or_kill: false,
        show: None,
        terms: Some((order.exchange, order.terms)),
        status: order.status,
        traded: Traded { fills: order.fills.len() as u32, gave, got, fees: order.fees },
        stop: None,
        has_opened: true,
        has_stood: true,
        pricing: if order.at_market { Pricing::AtMarket } else { Pricing::Named },
        quote_limit: order.quote_limit,
    }
}

fn fill_of(recorded: RecordedFill) -> Fill {
    let RecordedFill { market, fill, .. } = recorded;
    let (gave, got) = recorded.side.give_and_get(
        Slot { asset: market.base, amount: fill.size },
        Slot { asset: market.quote, amount: fill.value },
    );
    Fill {
        sequence: recorded.sequence,
        nullifier: fill.spent,
        order: recorded.order,
        tag: None,
        market: Some(market),
        exchange: recorded.exchange,
        quote: recorded.quote,
        gave,
        got,
        fee: recorded.fee,
        time: Time(recorded.unix_ms.saturating_mul(1000)),
        is_time_exact: recorded.is_time_exact,
        receipt: fill.receipt,
        voids: recorded.voids,
    }
}

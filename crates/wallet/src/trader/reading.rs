//! Reading orders, fills, balances and prices.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::try_join_all;
use veil_desk::{Balance, Failure, Meter, Status, Summary};
use veil_market::{ExchangeId, Listing, Market, OrderId, Prices, Rules};

use super::error::TradeError;
use super::handle::Trader;
use super::listing;
use super::messages::{Past, Present, Question, ask};
use super::requests::OrderName;
use super::views::{Order, OrderFill, Orders, RecordedFill};
use crate::{Error, RequestId};

impl Trader {
    /// Has the sequencers list the owner's orders, and follows every note. Returns whether that could
    /// be done within a few seconds.
    pub async fn catch_up(&self) -> Result<bool, Error> {
        Ok(ask!(self, Question::CatchUp(None) => Yes)? && !self.is_ahead_of_ledger())
    }

    /// Whether every exchange is in reach, and every fill so far is in the record.
    pub async fn is_up_to_date(&self) -> Result<bool, Error> {
        if self.is_ahead_of_ledger() {
            return Err(Error::LedgerForgot);
        }
        ask!(self, Question::Present(Present::IsUpToDate) => Yes)
    }

    /// The desk then has fills that are undone, and nothing can take them back.
    fn is_ahead_of_ledger(&self) -> bool {
        self.connection().has_ledger_forgotten.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// The open orders and quotes of all devices, and `with_ended` the last 1,024 that have ended.
    pub async fn orders(&self, with_ended: bool) -> Result<Orders, Error> {
        self.require_phrase()?;
        let up_to_date = self.catch_up().await?;
        let summaries = ask!(self, Question::Present(Present::Orders { with_ended }) => Orders)?;
        let orders = summaries.iter().filter_map(Order::of);
        let cut_at = match with_ended {
            true => ask!(self, Question::Present(Present::CutAt) => CutAt)?,
            false => None,
        };
        Ok(Orders {
            orders: orders.filter(|order| with_ended || order.is_open()).collect(),
            cut_at,
            up_to_date,
        })
    }

    /// One order, with its fills. Unless it has ended, it is unknown while the sequencers do not answer.
    pub async fn order(&self, name: &OrderName) -> Result<Order, Error> {
        let is_caught_up = ask!(self, Question::CatchUp(name.whole()) => Yes)?;
        let summary = self.summary(self.order_named(name).await?).await?;
        match summary {
            Some(mut summary) if summary.terms.is_some() => {
                if !is_caught_up && !matches!(summary.status, Status::Ended(_)) {
                    summary.status = Status::Unknown;
                }
                let mut order = self.with_fills(&summary).await?;
                self.add_receipts(order.fills.iter_mut().collect()).await;
                Ok(order)
            }
            Some(summary) if summary.has_opened && is_caught_up => {
                Err(TradeError::Forgotten(summary.id).into())
            }
            _ => Err(not_found(is_caught_up)),
        }
    }

    /// The id and the market of the order that `name` means.
    pub async fn identify(&self, name: &OrderName) -> Result<(OrderId, Market), Error> {
        let id = self.order_named(name).await?;
        match self.summary(id).await?.and_then(|summary| summary.terms) {
            Some((_, terms)) => Ok((id, terms.market)),
            None => Ok((id, self.order(name).await?.terms.market)),
        }
    }

    /// The same for an order that the request `id` is to replace. Another folder may have done that so
    /// long ago that only the new order is known.
    pub async fn identify_replaced(
        &self,
        name: &OrderName,
        id: Option<&RequestId>,
    ) -> Result<(OrderId, Market), Error> {
        use TradeError::{CannotLookUp, Forgotten, NoSuchOrder};
        let meant = self.order_meant(name, id).await;
        let name = &meant.as_ref().map_or_else(|_| name.clone(), |order| (*order).into());
        let identified = match meant {
            Ok(_) => self.identify(name).await,
            Err(error) => Err(error),
        };
        let error = match identified {
            Err(Error::Trade(Forgotten(_))) => TradeError::Desk(Failure::NothingToReplace),
            Err(Error::Trade(error @ (NoSuchOrder | CannotLookUp))) => error,
            identified => return identified,
        };
        let Some(id) = id else { return Err(error.into()) };
        let new = self.order_id(id.as_str())?;
        let market = match self.order(&new.into()).await {
            Ok(order) => Some(order.terms.market),
            Err(Error::Trade(Forgotten(_))) => {
                self.summary(new).await?.and_then(|summary| self.traded_in(&summary))
            }
            Err(Error::Trade(NoSuchOrder)) => return Err(error.into()),
            Err(_) => return Err(TradeError::OrderUnknown(new).into()),
        };
        name.whole().zip(market).ok_or(TradeError::UsedElsewhere(new).into())
    }

    /// The market of an order's fills, named the usual way round.
    pub(super) fn traded_in(&self, Summary { traded, .. }: &Summary) -> Option<Market> {
        (traded.fills > 0)
            .then(|| self.rollup().usual_market([traded.gave.asset, traded.got.asset]))
    }

    /// The order that `name` means. A whole id is taken as it is.
    pub async fn order_named(&self, name: &OrderName) -> Result<OrderId, Error> {
        self.require_phrase()?;
        if let Some(id) = name.whole() {
            return Ok(id);
        }
        if let Some(id) = self.known_as(name).await? {
            return Ok(id);
        }
        let is_caught_up = self.catch_up().await?;
        self.known_as(name).await?.ok_or_else(|| not_found(is_caught_up))
    }

    /// The same for the request `id`, whose repeats mean the order that its first run did.
    pub(super) async fn order_meant(
        &self,
        name: &OrderName,
        id: Option<&RequestId>,
    ) -> Result<OrderId, Error> {
        let Some(id) = id.filter(|_| name.whole().is_none()) else {
            return self.order_named(name).await;
        };
        let request = self.order_id(id.as_str())?;
        let question = |found| Question::Meant { request, short: name.0.clone(), found };
        if let Some(earlier) = ask!(self, question(None) => Meant)? {
            return Ok(earlier);
        }
        let found = self.order_named(name).await?;
        Ok(ask!(self, question(Some(found)) => Meant)?.unwrap_or(found))
    }

    /// Up to `most` of the fills after number `after`.
    pub async fn fills(&self, after: u64, most: usize) -> Result<Vec<RecordedFill>, Error> {
        let fills = ask!(self, Question::Past(Past::Fills { after, most: most as u64 }) => Fills)?;
        let rollup = self.rollup();
        Ok(fills.into_iter().map(|fill| RecordedFill::of(fill, &rollup)).collect())
    }

    /// The same, with the receipts of those that were found on the ledger, if the operator gives them.
    pub async fn receipted_fills(
        &self,
        after: u64,
        most: usize,
    ) -> Result<Vec<RecordedFill>, Error> {
        let mut fills = self.fills(after, most).await?;
        let trades = fills.iter_mut().filter(|recorded| recorded.voids.is_none());
        let trades = Vec::from_iter(trades.map(|recorded| &mut recorded.fill));
        self.add_receipts(trades).await;
        fills.iter_mut().for_each(|fill| fill.date_by_batch(&self.rollup()));
        Ok(fills)
    }

    /// The record never changes, so a fill that was found on the ledger has no receipt there.
    async fn add_receipts(&self, mut fills: Vec<&mut OrderFill>) {
        fills.retain(|fill| fill.receipt.is_none());
        let notes = Vec::from_iter(fills.iter().map(|fill| fill.spent));
        let mut lacking = HashMap::<_, _>::from_iter(notes.iter().copied().zip(fills));
        for receipt in self.connection().past_receipts(&notes).await.unwrap_or_default() {
            for leg in &receipt.promise.legs {
                if let Some(fill) = lacking.remove(&leg.nullifier) {
                    fill.receipt = Some(receipt.clone());
                }
            }
        }
    }

    /// What the desk has of each asset, and how much of that is available. It asks nobody.
    pub async fn balances(&self) -> Result<Vec<Balance>, Error> {
        ask!(self, Question::Present(Present::Balances) => Balances)
    }

    /// The base units that a permit's orders have traded, or still may.
    pub async fn volume_used(&self, meter: Meter) -> Result<u128, Error> {
        ask!(self, Question::Present(Present::VolumeUsed(meter)) => Units)
    }

    /// The best prices in `market`, at the [chosen exchange](Self::chosen_exchange) or else at its home.
    pub async fn prices(
        &self,
        market: Market,
        exchange: Option<ExchangeId>,
    ) -> Result<Prices, Error> {
        let pair = market.pair();
        let home = self.listing().await?.directory.home(pair);
        let exchange = self.chosen_exchange(exchange).await?.or(home);
        let exchange = exchange.ok_or(TradeError::Desk(Failure::NoExchange))?;
        let shown = ask!(self, Question::Present(Present::Prices(exchange, Some(pair))) => Prices)?;
        let prices = shown.first().map_or_else(Prices::default, |(_, prices)| *prices);
        Ok(if market == pair.market() { prices } else { prices.inverse() })
    }

    /// The markets that have resting orders, at the chosen exchange or else each at its home.
    pub async fn markets(
        &self,
        exchange: Option<ExchangeId>,
    ) -> Result<Vec<(Market, Prices)>, Error> {
        let chosen = self.chosen_exchange(exchange).await?;
        let listing = self.listing().await?;
        let directory = &listing.directory;
        let all = || directory.exchanges.keys().copied().collect();
        let exchanges: Vec<_> = chosen.map_or_else(all, |exchange| vec![exchange]);
        let each = exchanges.into_iter().map(|exchange| async move {
            let question = Question::Present(Present::Prices(exchange, None));
            let mut shown = ask!(self, question => Prices)?;
            shown.retain(|(pair, _)| chosen.or_else(|| directory.home(*pair)) == Some(exchange));
            Ok::<_, Error>(shown)
        });
        let mut markets = try_join_all(each).await?.concat();
        markets.sort_by_key(|(pair, _)| *pair);
        Ok(markets.into_iter().map(|(pair, prices)| (pair.market(), prices)).collect())
    }

    /// What `market` asks of an order. Without a gateway, those are the rules that were last heard of.
    pub async fn rules(&self, market: Market) -> Result<Rules, Error> {
        let connection = self.connection();
        let listing = match listing::fetch(&connection).await {
            Some(listing) => listing,
            None => self.listing().await?,
        };
        let decimals = [market.base, market.quote].map(|asset| connection.rollup().decimals(asset));
        let set = listing.rules.iter().find(|rules| rules.market.pair() == market.pair());
        Ok(set.copied().unwrap_or(Rules::usual(market, decimals)))
    }

    /// The `named` exchange, or else the one whose URLs the connection has, if it has any.
    pub async fn chosen_exchange(
        &self,
        named: Option<ExchangeId>,
    ) -> Result<Option<ExchangeId>, Error> {
        let connection = self.connection();
        let (None, Some(urls)) = (named, connection.exchange.as_ref()) else { return Ok(named) };
        let identify = || async {
            let exchange = listing::exchange_at(urls, &self.listing().await?.directory).await;
            Ok::<_, Error>(exchange.ok_or(TradeError::StrangeExchange)?)
        };
        Ok(Some(*self.shared.pinned.get_or_try_init(identify).await?))
    }

    /// The exchanges, the markets' homes and their rules, as last heard of.
    pub async fn listing(&self) -> Result<Arc<Listing>, Error> {
        ask!(self, Question::Present(Present::Listing) => Listing)
    }

    pub(super) async fn summary(&self, id: OrderId) -> Result<Option<Summary>, Error> {
        Ok(ask!(self, Question::Present(Present::Order(id)) => Orders)?.pop())
    }

    pub(super) async fn with_fills(&self, summary: &Summary) -> Result<Order, Error> {
        let mut order = Order::of(summary).ok_or(TradeError::PlacedElsewhere(summary.id))?;
        if summary.traded.fills > 0 {
            order.fills =
                ask!(self, Question::Past(Past::FillsOf(Box::new(summary.clone()))) => OrderFills)?;
        }
        Ok(order)
    }

    async fn known_as(&self, name: &OrderName) -> Result<Option<OrderId>, Error> {
        let all = ask!(self, Question::Present(Present::Orders { with_ended: true }) => Orders)?;
        let mut fitting = all.iter().map(|order| order.id).filter(|id| name.fits(*id));
        match (fitting.next(), fitting.next()) {
            (_, Some(_)) => Err(TradeError::AmbiguousOrder.into()),
            (only, None) => Ok(only),
        }
    }
}

fn not_found(is_caught_up: bool) -> Error {
    if is_caught_up { TradeError::NoSuchOrder } else { TradeError::CannotLookUp }.into()
}

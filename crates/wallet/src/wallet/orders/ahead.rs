//! The first step of a cancel. It needs only the exchanges: not the ledger, and not the directory's lock.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use veil_api::exchange::{Ending, ExchangeClient, ExchangeError, Market, OrderId, Report};
use veil_protocol::{Asset, ChainId, Seed};
use veil_rpc::NodeUrl;

use super::visits::within;
use super::{Order, OrderFill, OrderName, OrderState};
use crate::wallet::intent::{Intent, Target, request_name};
use crate::{Effect, Error, Outcome, Phrase, Request, RequestId, Vault};

/// A report waits for fills that are under way, and those wait for the operator.
const REPORT_PATIENCE: Duration = Duration::from_secs(1);

/// What to take off the books.
#[derive(Clone, Default)]
pub struct Cancel {
    /// `None` for every open order.
    pub order: Option<OrderName>,
    /// Of those, only the ones in this market.
    pub market: Option<Market>,
    /// Their notes are to be spent too, which only the wallet can do.
    pub hard: bool,
}

/// How far a cancel has come without the wallet.
#[derive(Default)]
pub struct CancelledAhead {
    /// The orders that it took off a book.
    pub ended: Vec<OrderId>,
    /// The one that was named, if an exchange has it.
    pub order: Option<OrderId>,
    /// Every exchange has answered, and nothing that was to be cancelled is open there.
    pub is_whole: bool,
    /// Its outcome, if the wallet has nothing to add.
    pub outcome: Option<Outcome>,
    /// The exchanges' chain.
    chain: Option<ChainId>,
    /// As the exchanges report them.
    orders: Vec<Order>,
}

/// One cancel, which takes effect once for its `id`.
pub struct Canceller<'a> {
    /// It need not hold its directory.
    pub vault: &'a Vault,
    /// The terms.
    pub cancel: &'a Cancel,
    /// The request's name, if it has one.
    pub id: Option<&'a RequestId>,
}

impl Cancel {
    /// The request for the wallet, once the name has been found to mean `order`.
    pub fn request(&self, order: Option<OrderId>) -> Request {
        self.market.map_or(Request::Cancel { order, hard: self.hard }, Request::CancelIn)
    }
}

impl CancelledAhead {
    pub(in crate::wallet) fn leave_out(&mut self, is_left_out: impl Fn(OrderId) -> bool) {
        self.ended.retain(|id| !is_left_out(*id));
        self.orders.retain(|order| !is_left_out(order.id));
    }
}

impl Canceller<'_> {
    /// Cancels on each exchange that answers, unless its id has been used.
    pub async fn run(&self, exchanges: &[Vec<NodeUrl>]) -> Result<CancelledAhead, Error> {
        let seed = self.vault.phrase().parse::<Phrase>()?.seed();
        let ahead = self.send(None, exchanges, &seed).await;
        Ok(ahead.chain.map(|chain| self.earlier(&chain)).transpose()?.flatten().unwrap_or(ahead))
    }

    /// Makes a whole cancel's result its outcome, for a caller that has no ledger to catch up with.
    pub fn conclude_alone(&self, ahead: CancelledAhead) -> Result<CancelledAhead, Error> {
        match ahead.chain {
            Some(chain) => self.conclude(&chain, ahead),
            None => Ok(ahead),
        }
    }

    /// What an earlier run with the same id came to, if it came to an end.
    pub(in crate::wallet) fn earlier(
        &self,
        chain: &ChainId,
    ) -> Result<Option<CancelledAhead>, Error> {
        let saved =
            self.id.map(|id| self.vault.load::<Intent>(&request_name(id, chain))).transpose()?;
        let Some(Intent { request, conclusion, orders: targets, cost, .. }) = saved.flatten()
        else {
            return Ok(None);
        };
        let order = if let Request::Cancel { order, .. } = request { order } else { None };
        let is_named = match &self.cancel.order {
            Some(name) => order.is_some_and(|id| name.fits(id)),
            None => order.is_none(),
        };
        if !is_named || request != self.cancel.request(order) {
            return Err(Error::OtherTerms);
        }
        let ended = targets.iter().filter(|it| it.was_open).map(|it| it.id).collect();
        let outcome = |effect| Outcome { repeated: true, cost, ..Outcome::done(effect, ended) };
        Ok(conclusion.map(|it| CancelledAhead {
            order,
            outcome: it.ok().map(outcome),
            ..Default::default()
        }))
    }

    /// `own` is a stream that is open already, and the orders that may be on their way in it.
    pub(in crate::wallet) async fn send(
        &self,
        own: Option<(ExchangeClient, Vec<OrderId>)>,
        others: &[Vec<NodeUrl>],
        seed: &Seed,
    ) -> CancelledAhead {
        let at_own =
            join_all(own.map(async |(client, sent)| self.cancel_at(client.ahead(), sent).await));
        let at_others = join_all(others.iter().map(async |members| {
            let (client, _) = within(ExchangeClient::connect_alone(members, seed)).await?;
            self.cancel_at(client.ahead(), Vec::new()).await
        }));
        let (at_own, at_others) = tokio::join!(at_own, at_others);
        let mut all = CancelledAhead { is_whole: true, ..Default::default() };
        for each in at_own.into_iter().chain(at_others).map(Result::unwrap_or_default) {
            all.ended.extend(each.ended);
            all.orders.extend(each.orders);
            (all.order, all.chain) = (all.order.or(each.order), all.chain.or(each.chain));
            all.is_whole &= each.is_whole;
        }
        let is_found = self.cancel.order.is_none() || all.orders.len() == 1;
        CancelledAhead { is_whole: all.is_whole && is_found && all.chain.is_some(), ..all }
    }

    pub(in crate::wallet) fn conclude(
        &self,
        chain: &ChainId,
        mut ahead: CancelledAhead,
    ) -> Result<CancelledAhead, Error> {
        if !ahead.is_whole || self.cancel.hard {
            return Ok(ahead);
        }
        let effect = Effect::Cancelled { orders: ahead.orders.clone(), hard: false };
        if let Some(id) = self.id {
            let market = |id| {
                ahead.orders.iter().find(|it| it.id == id).map_or(NO_MARKET, |it| it.terms.market)
            };
            let target = |&id| Target { id, market: market(id), was_open: true };
            let request = self.cancel.request(ahead.order);
            let mut intent = Intent::new(request_name(id, chain), Some(id.clone()), request);
            (intent.orders, intent.conclusion) =
                (ahead.ended.iter().map(target).collect(), Some(Ok(effect.clone())));
            // A repeat would cancel again, so it must not be told that nothing has happened.
            self.vault.save_unlocked(&intent.name, &intent).map_err(|_| Error::Unknown)?;
        }
        ahead.outcome = Some(Outcome::done(effect, ahead.ended.clone()));
        Ok(ahead)
    }

    async fn cancel_at(
        &self,
        client: ExchangeClient,
        sent: Vec<OrderId>,
    ) -> Result<CancelledAhead, ExchangeError> {
        let mut ahead = CancelledAhead { chain: Some(client.chain()), ..Default::default() };
        if !matches!(self.earlier(&client.chain()), Ok(None)) {
            return Ok(ahead);
        }
        let cancelled = match &self.cancel.order {
            Some(name) => {
                ahead.order = open_order(&client, name).await?;
                Vec::from_iter(ahead.order)
            }
            None => {
                let all = client.cancel_all(self.cancel.market);
                // It has overtaken whatever was on its way, which these now bar.
                sent.into_iter().for_each(|id| drop(client.cancel(id)));
                (ahead.ended, _) =
                    within(async { tokio::try_join!(all, client.prices(NO_MARKET)) }).await?;
                ahead.ended.clone()
            }
        };
        let mut reports = Vec::new();
        for id in &cancelled {
            let (client, answer) = (&client, client.cancel(*id));
            reports
                .push(timeout(REPORT_PATIENCE, async move { shown(client, answer.await?).await }));
        }
        let reports = join_all(reports).await;
        ahead.orders = reports.into_iter().flatten().flatten().collect();
        let has_all = ahead.orders.len() == cancelled.len();
        ahead.is_whole = has_all || self.cancel.order.is_none();
        if !has_all && self.cancel.order.is_none() {
            let unfinished = timeout(REPORT_PATIENCE, unfinished(&client, &ahead)).await;
            ahead.orders.extend(unfinished.into_iter().flatten().flatten());
        }
        let is_cancelled = |id: &OrderId| {
            let order = ahead.orders.iter().find(|it| it.id == *id);
            order.is_none_or(|it| {
                matches!(it.state, OrderState::Sent | OrderState::Ended(Ending::Cancelled))
            })
        };
        ahead.ended =
            Vec::from_iter(ahead.ended.iter().copied().chain(ahead.order).filter(is_cancelled));
        Ok(ahead)
    }
}

/// Stands in where the market does not matter.
const NO_MARKET: Market = Market { base: Asset::FEE, quote: Asset::FEE };

/// The one open order that `name` can mean. The wallet judges every other case.
async fn open_order(
    client: &ExchangeClient,
    name: &OrderName,
) -> Result<Option<OrderId>, ExchangeError> {
    if let Some(id) = name.whole() {
        return Ok(within(client.is_open(id)).await?.then_some(id));
    }
    let open = within(client.orders(false)).await;
    let fitting =
        Vec::from_iter(open?.into_iter().map(|report| report.id).filter(|id| name.fits(*id)));
    Ok(fitting.first().copied().filter(|_| fitting.len() == 1))
}

/// The cancelled orders that wait for fills under way. How they end is not known yet.
async fn unfinished(
    client: &ExchangeClient,
    ahead: &CancelledAhead,
) -> Result<Vec<Order>, ExchangeError> {
    let mut waiting = client.orders(false).await?;
    waiting.retain(|it| {
        ahead.ended.contains(&it.id) && ahead.orders.iter().all(|shown| shown.id != it.id)
    });
    let mut orders = Vec::new();
    for report in waiting {
        orders.push(Order { state: OrderState::Sent, ..shown(client, report).await? });
    }
    Ok(orders)
}

async fn shown(client: &ExchangeClient, report: Report) -> Result<Order, ExchangeError> {
    let fills = if report.fills > 0 { client.fills(report.id, 0).await? } else { Vec::new() };
    let fills = fills.into_iter().map(|it| OrderFill {
        size: it.size,
        value: it.value,
        spent: it.leg.nullifier(),
        receipt: Some(it.receipt),
    });
    let state = report.ending.map_or(OrderState::Open, OrderState::Ended);
    Ok(Order {
        id: report.id,
        terms: report.order,
        at_market: false,
        fills: fills.collect(),
        state,
    })
}

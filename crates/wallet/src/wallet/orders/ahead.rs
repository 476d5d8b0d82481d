//! The first step of a cancel. It needs only the exchanges: not the ledger, and not the directory's lock.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use veil_api::exchange::{
    Ending, ExchangeClient, ExchangeError, ExchangeId, Kind, Market, OrderId, Rejection, Report,
};
use veil_protocol::{Asset, ChainId};
use veil_rpc::NodeUrl;

use super::visits::within;
use super::{Backing, Order, OrderFill, OrderName, OrderState, Venue, rest_of, saved_venues};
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
    /// The one that has answered, until the answers are put together.
    exchange: Option<ExchangeId>,
    /// As the exchanges report them.
    pub(in crate::wallet) orders: Vec<Order>,
    /// Of the named order, for a hard cancel.
    pub(in crate::wallet) backing: Backing,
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
        let cancel_at = async |expected, members: Vec<NodeUrl>| {
            let signed_in = ExchangeClient::connect_alone_to(expected, &members, &seed);
            self.cancel_at(within(signed_in).await?.0, Vec::new()).await
        };
        let mut each = join_all(exchanges.iter().map(|it| cancel_at(None, it.clone()))).await;
        let chain = each.iter().flatten().find_map(|it| it.chain);
        let mut knows_all = true;
        if let Some(chain) = chain.filter(|_| each.iter().flatten().all(|it| it.order.is_none())) {
            let venues = saved_venues(self.vault, &chain).ok().flatten();
            knows_all = venues.is_some();
            let is_tried = |venue: &Venue| {
                each.iter().zip(exchanges).any(|(tried, members)| match tried {
                    Ok(reached) if venue.id.is_some() => reached.exchange == venue.id,
                    _ => venue.is_among(members),
                })
            };
            let unnamed = venues.into_iter().flatten().filter(|venue| !is_tried(venue));
            let unnamed = join_all(unnamed.map(|venue| cancel_at(venue.id, venue.members()))).await;
            each.extend(unnamed);
        }
        let mut ahead = self.gather(each);
        ahead.is_whole &= knows_all;
        Ok(ahead.chain.map(|chain| self.earlier(&chain)).transpose()?.flatten().unwrap_or(ahead))
    }

    /// Makes a whole cancel's result its outcome, for a caller that has no ledger to catch up with.
    ///
    /// Nothing can check a fill then, so how an order that has any has ended is not known.
    pub fn conclude_alone(&self, mut ahead: CancelledAhead) -> Result<CancelledAhead, Error> {
        for order in &mut ahead.orders {
            let is_filled = matches!(order.state, OrderState::Ended(Ending::Filled | Ending::Dust));
            if is_filled || !order.fills.is_empty() {
                (order.fills, order.state) = (Vec::new(), OrderState::Sent);
            }
        }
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

    /// Puts together what each exchange has answered.
    pub(in crate::wallet) fn gather(
        &self,
        each: Vec<Result<CancelledAhead, impl Sized>>,
    ) -> CancelledAhead {
        let mut all = CancelledAhead { is_whole: true, ..Default::default() };
        for each in each.into_iter().map(Result::unwrap_or_default) {
            all.ended.extend(each.ended);
            all.orders.extend(each.orders);
            (all.order, all.chain) = (all.order.or(each.order), all.chain.or(each.chain));
            all.is_whole &= each.is_whole;
            all.backing.link = all.backing.link.or(each.backing.link);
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

    /// `sent` are the orders that may be on their way in the stream of `client`.
    pub(in crate::wallet) async fn cancel_at(
        &self,
        client: ExchangeClient,
        sent: Vec<OrderId>,
    ) -> Result<CancelledAhead, ExchangeError> {
        let (client, chain, exchange) = (client.ahead(), client.chain(), client.exchange());
        let ahead =
            CancelledAhead { chain: Some(chain), exchange: Some(exchange), ..Default::default() };
        match (self.earlier(&chain), &self.cancel.order) {
            (Ok(None), Some(name)) => cancel_one(&client, name, self.cancel.hard, ahead).await,
            (Ok(None), None) => cancel_all(&client, self.cancel.market, sent, ahead).await,
            _ => Ok(ahead),
        }
    }
}

/// Whether a quoter may put the rest of an order back that has ended in this way.
pub(super) fn may_be_refilled(kind: Kind, ending: Option<&Ending>) -> bool {
    kind == Kind::PostOnly && ending == Some(&Ending::OutOfLinks)
}

/// Cancels an order. If it was a quote that has been put back, this also cancels what stands for it
/// now, and returns that id. A rest that has yet to arrive is barred.
pub(super) async fn cancel_with_rest(
    client: &ExchangeClient,
    order: OrderId,
) -> Result<(Report, Option<OrderId>), ExchangeError> {
    let report = client.cancel(order).await?;
    let (mut id, mut ending) = (order, report.ending.clone());
    while may_be_refilled(report.order.kind, ending.as_ref()) {
        id = rest_of(id);
        ending = match client.cancel(id).await {
            Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => None,
            rest => rest?.ending,
        };
    }
    Ok((report, (id != order && ending == Some(Ending::Cancelled)).then_some(id)))
}

/// The wallet judges an order that is not open, or whose report does not come in time.
async fn cancel_one(
    client: &ExchangeClient,
    name: &OrderName,
    hard: bool,
    mut ahead: CancelledAhead,
) -> Result<CancelledAhead, ExchangeError> {
    ahead.order = open_order(client, name).await?;
    ahead.is_whole = ahead.order.is_none();
    let Some(id) = ahead.order.or(name.whole()) else { return Ok(ahead) };
    if hard && ahead.order.is_some() {
        // There is none once the order has ended.
        ahead.backing.link = within(client.next_link(id)).await.ok();
    }
    let cancel = async {
        let (report, rest) = cancel_with_rest(client, id).await?;
        ahead.ended.extend(rest);
        if ahead.order.is_some() {
            ahead.ended.extend((report.ending == Some(Ending::Cancelled)).then_some(id));
            ahead.orders.push(shown(client, report).await?);
            ahead.is_whole = true;
        }
        Ok::<_, ExchangeError>(())
    };
    let _ = timeout(REPORT_PATIENCE, cancel).await;
    Ok(ahead)
}

async fn cancel_all(
    client: &ExchangeClient,
    market: Option<Market>,
    sent: Vec<OrderId>,
    mut ahead: CancelledAhead,
) -> Result<CancelledAhead, ExchangeError> {
    let all = client.cancel_all(market);
    // It has overtaken whatever was on its way, which these now bar.
    sent.into_iter().for_each(|id| drop(client.cancel(id)));
    (ahead.ended, _) = within(async { tokio::try_join!(all, client.prices(NO_MARKET)) }).await?;
    let mut reports = Vec::new();
    for id in &ahead.ended {
        let answer = client.cancel(*id);
        reports.push(timeout(REPORT_PATIENCE, async move { shown(client, answer.await?).await }));
    }
    ahead.orders = join_all(reports).await.into_iter().flatten().flatten().collect();
    if ahead.orders.len() < ahead.ended.len() {
        let unfinished = timeout(REPORT_PATIENCE, unfinished(client, &ahead)).await;
        ahead.orders.extend(unfinished.into_iter().flatten().flatten());
    }
    let is_cancelled = |id: &OrderId| {
        let order = ahead.orders.iter().find(|it| it.id == *id);
        order.is_none_or(|it| {
            matches!(it.state, OrderState::Sent | OrderState::Ended(Ending::Cancelled))
        })
    };
    ahead.ended = Vec::from_iter(ahead.ended.iter().copied().filter(is_cancelled));
    Ok(CancelledAhead { is_whole: true, ..ahead })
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

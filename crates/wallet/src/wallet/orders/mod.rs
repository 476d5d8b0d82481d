//! The orders that a wallet has on exchanges, and looking at them.

mod ahead;
mod backing;
mod cancel;
mod elsewhere;
mod ids;
mod place;
mod refused;
mod replace;
mod tracked;
mod venues;
mod visits;

use std::collections::HashSet;
use std::str::FromStr;

use veil_api::exchange::{
    Ending, ExchangeClient, ExchangeError, Market, OrderId, Prices, Rejection, Rules,
};
use veil_api::gateway::Spend;
use veil_api::ledger::ScanLeg;

pub use self::ahead::{Cancel, CancelledAhead, Canceller};
pub(super) use self::tracked::{Backing, Tracked, Venue, ran_its_course, rest_of};
pub use self::tracked::{Order, OrderFill, OrderState};
pub(super) use self::venues::saved_venues;
pub(super) use self::visits::{FETCHES_AT_ONCE, within};
use super::connection::ask;
use super::view::View;
pub(super) use super::view::Visit;
use super::{Error, RequestId, Wallet};
use crate::{Activity, Event, Mark};

const ID_DIGITS: usize = 16;
/// Ended orders are forgotten, oldest first, beyond about this many bytes of the state file.
const ENDED_BYTES_KEPT: usize = 1 << 20;
/// Of those that only an exchange remembers.
const ENDED_LISTED: usize = 1024;

/// A list of orders.
pub struct Orders {
    /// The open ones come last.
    pub orders: Vec<Order>,
    /// Every exchange answered, so no order is missing.
    pub up_to_date: bool,
}

/// An order's id, or as much of its start as tells it from the owner's other orders.
#[derive(Clone, Debug)]
pub struct OrderName(String);

impl Wallet {
    /// Catches up, and lists the open orders on every exchange. `ended` adds those that ended lately,
    /// and the quotes of a quoter that the wallet runs behind.
    pub async fn orders(&mut self, ended: bool) -> Result<Orders, Error> {
        let mut view = self.sync_to_read().await?;
        let mut orders = Vec::new();
        let mut up_to_date = !view.visits.is_empty() && view.silent_exchange().is_none();
        if ended {
            let known = self.state.orders.len();
            up_to_date &= self.absorb_others(&mut view, None).await?.is_none();
            // Other devices' old orders must not push this directory's own out.
            orders.extend(self.state.orders.drain(known..).map(|order| order.shown()));
        }
        orders.extend(self.state.orders.iter().map(Tracked::shown));
        orders.retain(|it| it.state.is_open() || (ended && it.state != OrderState::Rejected));
        orders.retain(|order| ended || !self.is_quote(order.id));
        orders.sort_by_key(|order| order.state.is_open());
        Ok(Orders { orders, up_to_date })
    }

    /// Catches up, and finds one order, open or ended, with the receipts of its fills.
    pub async fn order(&mut self, name: &OrderName) -> Result<Order, Error> {
        let mut view = self.sync_to_read().await?;
        let id = self.find(&mut view, name).await?;
        if self.tracked(id).is_some_and(Tracked::may_be_replaced) {
            self.look_up(&mut view, id).await?;
            let saved = self.save();
            self.unless_only_reading(saved)?;
        }
        let mut order = self.tracked(id).expect("it was just found").shown();
        let mut lacking: Vec<_> =
            order.fills.iter_mut().filter(|it| it.receipt.is_none()).collect();
        let spent: Vec<_> = lacking.iter().map(|fill| fill.spent).collect();
        if view.operator.is_ok()
            && let Ok(spends) = ask(self.connection.gateway()?.lookup(&spent)).await
        {
            for (fill, spend) in lacking.iter_mut().zip(spends) {
                if let Some(Spend::Action { receipt, .. }) = spend {
                    fill.receipt = Some((*self.rollup().verify(receipt)?).clone());
                }
            }
        }
        Ok(order)
    }

    /// The order that `name` stands for, in a command that has the request id `rerun`, if any.
    pub async fn identify(
        &mut self,
        name: &OrderName,
        rerun: Option<&RequestId>,
    ) -> Result<(OrderId, Market), Error> {
        self.running = None;
        self.take_directory().await?;
        // The order may be long forgotten, or a newer one may start with the same digits.
        let earlier = rerun.map(|id| self.intent_of(id)).transpose()?.flatten();
        let mut targets = earlier.iter().flat_map(|intent| &intent.orders);
        if let Some(target) = targets.find(|target| name.fits(target.id)) {
            return Ok((target.id, target.market));
        }
        let known = name.whole().and_then(|id| self.tracked(id)).map(|order| order.id);
        let id = match known {
            Some(id) => id,
            None => {
                let mut view = self.sync().await?;
                self.find(&mut view, name).await?
            }
        };
        Ok((id, self.tracked(id).expect("it was just found").terms.market))
    }

    /// The best resting prices in `market`, on the connection's first exchange.
    pub async fn prices(&self, market: Market) -> Result<Prices, Error> {
        Ok(within(self.sign_in().await?.prices(market)).await?)
    }

    /// What `market` asks of an order there.
    pub async fn rules(&self, market: Market) -> Result<Rules, Error> {
        Ok(within(self.sign_in().await?.rules(market)).await?)
    }

    /// The markets that have resting orders there.
    pub async fn markets(&self) -> Result<Vec<(Market, Prices)>, Error> {
        Ok(within(self.sign_in().await?.markets()).await?)
    }

    /// Whether `event`, in which the owner has `leg`, is a fill of an order that any device signed.
    pub(super) fn is_fill(&self, event: &Event, leg: Option<&ScanLeg>) -> bool {
        let is_link = |ScanLeg { key, salt, .. }: &ScanLeg| {
            let marks = [Mark::Quote, Mark::Order, Mark::Immediate];
            marks.iter().any(|mark| mark.is_on(&self.seed, key, salt))
        };
        matches!(event.activity, Activity::Trade(_)) && leg.is_some_and(is_link)
    }

    pub(super) fn tracked(&self, id: OrderId) -> Option<&Tracked> {
        self.state.orders.iter().find(|order| order.id == id)
    }

    /// Ends the orders that can never fill again, and forgets those that ended long ago.
    pub(super) fn follow_orders(&mut self, view: &View) {
        let (intents, mut bytes) = (&self.state.intents, 0);
        let listed: HashSet<_> =
            view.visits.iter().flat_map(|visit| &visit.open).map(|report| report.id).collect();
        for order in &mut self.state.orders {
            // A command that is about the order must not depend on its exchange to see it end.
            let is_target = intents.iter().any(|it| it.needs(order.id));
            order.follow(view, listed.contains(&order.id) && !is_target);
            if !self.state.dead_orders.contains(&order.id) && order.has_ended_on_own_links(view) {
                self.state.dead_orders.insert(order.id);
            }
            // Its replacement is to have no more links than it had left.
            if !intents.iter().any(|it| it.is_replacing(order.id)) {
                order.forget_dead_links(view);
            }
        }
        self.state.orders.reverse();
        self.state.orders.retain(|order| {
            if order.state().is_open() || intents.iter().any(|intent| intent.needs(order.id)) {
                return true;
            }
            bytes += borsh::object_length(order).unwrap_or(0);
            bytes <= ENDED_BYTES_KEPT
        });
        self.state.orders.reverse();
        // Another folder may have placed its own order under the id of one that was rejected here.
        let ended = self.state.orders.iter().filter(|order| !order.state().is_open());
        let ended: HashSet<_> = ended.map(|order| order.id).collect();
        self.state.dead_orders.retain(|id| ended.contains(id));
    }

    fn tracked_mut(&mut self, id: OrderId) -> Option<&mut Tracked> {
        self.state.orders.iter_mut().find(|order| order.id == id)
    }

    /// Leaves the order among the tracked ones.
    async fn find(&mut self, view: &mut View, name: &OrderName) -> Result<OrderId, Error> {
        let fitting = |wallet: &Self| -> Vec<_> {
            let shown = wallet.state.orders.iter().filter(|it| it.state() != OrderState::Rejected);
            shown.map(|order| order.id).filter(|id| name.fits(*id)).collect()
        };
        let mut silence = view.silent_exchange().cloned();
        if fitting(self).is_empty() {
            silence = silence.or(match name.whole() {
                Some(id) => self.look_up(view, id).await?,
                None => self.absorb_others(view, Some(name)).await?,
            });
        }
        match (&fitting(self)[..], silence) {
            (&[id], _) => Ok(id),
            ([], Some(silence)) => Err(Error::CannotLookUp(silence)),
            ([], None) if view.visits.is_empty() => Err(Error::NoExchange),
            ([], None) => Err(Error::NoSuchOrder),
            _ => Err(Error::AmbiguousOrder),
        }
    }

    /// Adds the order `id`, if an exchange has it. Returns why one did not answer, if so.
    pub(super) async fn look_up(
        &mut self,
        view: &mut View,
        id: OrderId,
    ) -> Result<Option<ExchangeError>, Error> {
        let mut silence = None;
        for client in view.exchanges() {
            let found =
                async { self.absorb(view, &client, &within(client.order(id)).await?).await };
            silence = silence_in(found.await)?.or(silence);
        }
        Ok(silence)
    }

    /// Adds the orders that only the exchanges or a quoter remember, or those of them that `name` fits.
    /// Returns why an exchange did not answer, if so.
    async fn absorb_others(
        &mut self,
        view: &mut View,
        name: Option<&OrderName>,
    ) -> Result<Option<ExchangeError>, Error> {
        let mut silence = None;
        for client in view.exchanges() {
            let absorbed = async {
                // A maker has left far more than anyone would read, and most never traded.
                let from = name.map_or(OrderId(0), OrderName::least);
                let (mut ended, mut ids) = (Vec::new(), HashSet::new());
                for is_traded in [true, false] {
                    let mut next = Some(from);
                    while let Some(from) = next.filter(|_| ended.len() < ENDED_LISTED) {
                        let page;
                        (page, next) = match is_traded {
                            true => within(client.traded(from)).await?,
                            false => within(client.ended(from)).await?,
                        };
                        ended.extend(page.into_iter().filter(|it| ids.insert(it.id)));
                        next = next.filter(|id| name.is_none_or(|name| name.fits(*id)));
                    }
                }
                ended.extend(view.listed_at(&client).into_iter().filter(|it| ids.insert(it.id)));
                ended.retain(|it| {
                    // Another device may have placed it, or put it back, since it ended here.
                    let is_news = |own: &Tracked| {
                        let has_changed = it.ending != Some(Ending::NoteSpent)
                            || it.fills as usize > own.fills.len();
                        own.state == OrderState::Rejected || own.may_be_replaced() && has_changed
                    };
                    name.is_none_or(|name| name.fits(it.id))
                        && self.tracked(it.id).is_none_or(is_news)
                });
                self.absorb_all(view, &client, &ended).await
            };
            silence = silence_in(absorbed.await)?.or(silence);
        }
        Ok(silence)
    }

    async fn sign_in(&self) -> Result<ExchangeClient, Error> {
        let members = self.connection.exchanges.first().ok_or(Error::NoExchange)?;
        Ok(self.caller().sign_in(members, None).await?)
    }
}

fn silence_in(asked: Result<(), Error>) -> Result<Option<ExchangeError>, Error> {
    match asked {
        Ok(()) | Err(Error::Exchange(ExchangeError::Rejected(Rejection::NoSuchOrder))) => Ok(None),
        Err(Error::Exchange(error)) => Ok(Some(error)),
        Err(other) => Err(other),
    }
}

impl OrderName {
    pub(super) fn fits(&self, id: OrderId) -> bool {
        id.to_string().starts_with(&self.0)
    }

    /// The first id that it fits.
    fn least(&self) -> OrderId {
        format!("{:0<ID_DIGITS$}", self.0).parse().expect("it is hex digits")
    }

    fn whole(&self) -> Option<OrderId> {
        self.0.parse().ok().filter(|_| self.0.len() == ID_DIGITS)
    }
}

impl From<OrderId> for OrderName {
    fn from(id: OrderId) -> Self {
        Self(id.to_string())
    }
}

impl FromStr for OrderName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim_matches(|c: char| !c.is_alphanumeric()).to_ascii_lowercase();
        let digits = text.strip_prefix("0x").unwrap_or(&text);
        let is_id = (1..=ID_DIGITS).contains(&digits.len())
            && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        let name = is_id.then(|| Self(digits.into()));
        name.ok_or("an order's id is 16 hex digits, or the first few; see `veil wallet orders`")
    }
}

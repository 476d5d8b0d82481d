//! Asking exchanges about the owner's orders, and checking what they say.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use veil_api::exchange::{
    Ending, ExchangeClient, ExchangeError, ExchangeId, Fill, OrderId, Rejection, Report,
};
use veil_protocol::{Charter, Nullifier, Seed};
use veil_rpc::NodeUrl;

use super::{OrderState, Tracked, Venue};
use crate::wallet::view::{View, Visit};
use crate::wallet::{Error, Wallet};
use crate::{Activity, Mark, OwnedNote};

/// Each takes a share of the stream's window, which quotes need too.
pub(in crate::wallet) const FETCHES_AT_ONCE: usize = 16;
/// How long an exchange may take over something that needs no receipt.
const EXCHANGE_PATIENCE: Duration = Duration::from_secs(5);
/// And over all that one sync asks of it, however many orders it lists.
const VISIT_PATIENCE: Duration = Duration::from_secs(15);

/// What it takes to sign in, apart from the wallet, which is busy scanning meanwhile.
pub(super) struct Caller {
    seed: Seed,
    charter: Arc<Charter>,
    former_addresses: Vec<String>,
    /// A quoter's stream, and the URLs that it stands for.
    shared: Option<(Vec<NodeUrl>, Result<ExchangeClient, ExchangeError>)>,
}

impl View {
    /// Why some exchange has not told of its orders, if one has not.
    pub(in crate::wallet) fn silent_exchange(&self) -> Option<&ExchangeError> {
        self.visits.iter().find_map(|visit| visit.client.as_ref().err())
    }

    /// Where new orders go.
    pub(super) fn chosen_exchange(&self) -> Result<ExchangeClient, Error> {
        Ok(self.visits.first().ok_or(Error::NoExchange)?.client.clone()?)
    }

    pub(super) fn exchanges(&self) -> Vec<ExchangeClient> {
        self.visits.iter().filter_map(|visit| visit.client.clone().ok()).collect()
    }

    /// Has each exchange that answers turn away the rerun of any device's half-done `replace`.
    pub(in crate::wallet) async fn stop_replacements(&self) {
        join_all(self.exchanges().iter().map(|client| within(client.ahead().cancel_all(None))))
            .await;
    }

    /// The orders that an exchange called open.
    pub(super) fn listed_at(&self, client: &ExchangeClient) -> Vec<Report> {
        let is_it = |visit: &&Visit| {
            visit.client.as_ref().is_ok_and(|it| it.exchange() == client.exchange())
        };
        self.visits.iter().filter(is_it).flat_map(|visit| visit.open.clone()).collect()
    }

    pub(super) fn exchange_at(&self, venue: &Venue) -> Result<ExchangeClient, ExchangeError> {
        let found = self.visits.iter().find(|visit| visit.is_at(venue)).map(|it| it.client.clone());
        let silence = || self.silent_exchange().cloned();
        let unnamed = || ExchangeError::Unreachable("its address was not given".into());
        found.unwrap_or_else(|| Err(silence().unwrap_or_else(unnamed)))
    }
}

impl Visit {
    pub(super) fn is_at(&self, venue: &Venue) -> bool {
        match (&self.client, venue.id) {
            // Another exchange may have taken over its address.
            (Ok(client), Some(id)) => client.exchange() == id,
            (Ok(client), None) => venue.is_among(&client.members()),
            (Err(_), _) => venue.is_among(&self.urls),
        }
    }

    /// One that `is_remembered` is of an exchange that no other visit has found.
    fn covers(&self, other: &Self, is_remembered: bool) -> bool {
        let Ok(client) = &self.client else { return false };
        match &other.client {
            Ok(others) => others.exchange() == client.exchange(),
            Err(_) => !is_remembered && other.urls.iter().any(|url| client.members().contains(url)),
        }
    }
}

impl Venue {
    pub(in crate::wallet) fn of(client: &ExchangeClient) -> Self {
        let urls = client.members().iter().map(ToString::to_string).collect();
        Self { id: Some(client.exchange()), urls }
    }

    pub(in crate::wallet) fn is_among(&self, urls: &[NodeUrl]) -> bool {
        urls.iter().any(|url| self.urls.contains(&url.to_string()))
    }

    pub(in crate::wallet) fn members(&self) -> Vec<NodeUrl> {
        self.urls.iter().filter_map(|url| url.parse().ok()).collect()
    }
}

impl Caller {
    pub async fn sign_in(
        &self,
        urls: &[NodeUrl],
        expected: Option<ExchangeId>,
    ) -> Result<ExchangeClient, ExchangeError> {
        if let Some((_, client)) =
            self.shared.as_ref().filter(|(its, _)| its == urls && expected.is_none())
        {
            return client.clone();
        }
        let signing_in = ExchangeClient::connect_to(
            expected,
            urls,
            &self.charter,
            &self.seed,
            &self.former_addresses,
        );
        Ok(within(signing_in).await?.0)
    }

    async fn visit(&self, urls: Vec<NodeUrl>, expected: Option<ExchangeId>) -> Visit {
        let mut open = Vec::new();
        let client = async {
            let client = self.sign_in(&urls, expected).await?;
            open = within(client.orders(false)).await?;
            Ok(client)
        };
        Visit { client: client.await, urls, open }
    }
}

impl Wallet {
    pub(super) fn caller(&self) -> Caller {
        let old = self.state.orders.iter().filter(|order| order.venue.id.is_none());
        let members = old.flat_map(|order| order.venue.members());
        let former_addresses: Vec<_> = members.map(|url| url.address().to_owned()).collect();
        // Only a sign-in takes over the orders of release 0.2.0.
        let shared = self.quoters_client().filter(|_| former_addresses.is_empty());
        let shared = self.connection.exchanges.first().cloned().zip(shared);
        Caller {
            seed: self.seed.clone(),
            charter: self.rollup().charter(),
            former_addresses,
            shared,
        }
    }

    /// Lists the open orders on the connection's exchanges, and on any other that holds signatures.
    pub(in crate::wallet) fn visit_exchanges(&self) -> impl Future<Output = Vec<Visit>> + use<> {
        let (caller, named) = (self.caller(), self.connection.exchanges.clone());
        // Whoever names only the ledger wants nobody else to be asked.
        let may_call = !named.is_empty() || self.connection.gateway().is_ok();
        let open = self.state.orders.iter().filter(|order| may_call && order.state().is_open());
        let mut remembered = Vec::new();
        for venue in open.map(|order| &order.venue) {
            remembered.extend((!remembered.contains(venue)).then(|| venue.clone()));
        }
        async move {
            let mut visits = join_all(named.into_iter().map(|urls| caller.visit(urls, None))).await;
            remembered.retain(|venue| !visits.iter().any(|visit| visit.is_at(venue)));
            visits.extend(
                join_all(remembered.iter().map(|it| caller.visit(it.members(), it.id))).await,
            );
            visits
        }
    }

    /// Brings the orders up to date with `visits`, and puts those in the view.
    pub(in crate::wallet) async fn follow_exchanges(
        &mut self,
        view: &mut View,
        mut visits: Vec<Visit>,
    ) -> Result<(), Error> {
        // Several addresses may lead to one exchange.
        for index in (1..visits.len()).rev() {
            let mut others = visits.iter().enumerate().filter(|(other, _)| *other != index);
            if others.any(|(_, other)| {
                other.covers(&visits[index], index >= self.connection.exchanges.len())
            }) {
                visits.remove(index);
            }
        }
        for visit in &mut visits {
            match timeout(VISIT_PATIENCE, self.follow_exchange(view, visit))
                .await
                .unwrap_or_else(|_| Err(late().into()))
            {
                Err(Error::Exchange(error)) => visit.client = Err(error),
                other => other?,
            }
        }
        view.visits = visits;
        let saved = self.save_venues(view);
        self.unless_only_reading(saved).map(drop)
    }

    async fn follow_exchange(&mut self, view: &mut View, visit: &Visit) -> Result<(), Error> {
        let client = visit.client.clone()?;
        let mut unlisted = Vec::new();
        for order in &mut self.state.orders {
            let is_listed = visit.open.iter().any(|report| report.id == order.id);
            if is_listed || visit.is_at(&order.venue) {
                order.venue = Venue::of(&client);
                let lacks_fills = order.state() == OrderState::Lost
                    && order.state != OrderState::Lost
                    && order.terms.expiry >= view.height();
                unlisted.extend(
                    (!is_listed && (order.state.is_open() || lacks_fills)).then_some(order.id),
                );
            }
        }
        for report in &visit.open {
            match self.tracked(report.id) {
                None if self.is_quote(report.id) => {}
                // It is paused, and its note has gone into a move for the order that is to replace it.
                Some(known)
                    if known.state == OrderState::Ended(Ending::Replaced)
                        && self.state.intents.iter().any(|it| it.is_replacing(known.id)) => {}
                // An old disk can bring back an order that its owner was told is over.
                Some(known) if known.is_withdrawn() => {
                    let answer = within(client.cancel(report.id)).await;
                    self.absorb_answer(view, &client, report.id, answer).await?;
                }
                Some(known) if known.state == OrderState::Sent => unlisted.push(report.id),
                _ => {
                    self.absorb(view, &client, report).await?;
                    // A fill since it was listed has moved it to a note that must be left alone too.
                    unlisted.extend(report.note.filter(|it| !view.holds(it)).map(|_| report.id));
                }
            }
        }
        for id in unlisted {
            let answer = match self.tracked(id).is_some_and(|it| it.state == OrderState::Sent) {
                true => within(client.resolve(id)).await,
                false => within(client.order(id)).await,
            };
            self.absorb_answer(view, &client, id, answer).await?;
        }
        Ok(())
    }

    /// [`Self::absorb`], for an answer that may be that there is no such order.
    pub(super) async fn absorb_answer(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        id: OrderId,
        answer: Result<Report, ExchangeError>,
    ) -> Result<(), Error> {
        match (answer, self.tracked_mut(id)) {
            (Ok(report), _) => return self.absorb(view, client, &Report { id, ..report }).await,
            (Err(ExchangeError::Rejected(Rejection::NoSuchOrder)), Some(order)) => {
                order.state = match order.state.clone() {
                    OrderState::Sent => OrderState::Rejected,
                    OrderState::Open => OrderState::Lost,
                    ended => ended,
                }
            }
            (Err(error), _) => return Err(error.into()),
        }
        Ok(())
    }

    /// Takes a report in, which may be of an order that another device placed.
    pub(super) async fn absorb(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        report: &Report,
    ) -> Result<(), Error> {
        self.absorb_all(view, client, std::slice::from_ref(report)).await
    }

    pub(super) async fn absorb_all(
        &mut self,
        view: &mut View,
        client: &ExchangeClient,
        reports: &[Report],
    ) -> Result<(), Error> {
        let known = |id| self.tracked(id).map_or(0, |order| order.fills.len());
        let behind = Vec::from_iter(
            reports.iter().filter(|it| it.fills as usize > known(it.id)).map(|it| it.id),
        );
        let mut fills = Vec::new();
        for some in behind.chunks(FETCHES_AT_ONCE) {
            let fetched = within(try_join_all(some.iter().map(|id| client.fills(*id, 0)))).await?;
            fills.extend(
                some.iter()
                    .zip(fetched)
                    .flat_map(|(&order, its)| its.into_iter().map(move |it| Fill { order, ..it })),
            );
        }
        for report in reports {
            if self.tracked(report.id).is_none() {
                self.state.orders.push(Tracked::new(
                    report.id,
                    report.order,
                    Venue::of(client),
                    OrderState::Sent,
                ));
            }
        }
        if !fills.is_empty() {
            self.count_fills(view, fills.clone()).await?;
            // Another device may have made the order's note since the operator was last asked.
            let is_short = |it: &Report| {
                self.tracked(it.id).is_some_and(|own| own.fills.len() < it.fills as usize)
            };
            if view.operator.is_ok() && reports.iter().any(is_short) {
                match self.follow_operator(view).await {
                    Ok(()) => self.count_fills(view, fills).await?,
                    Err(Error::OperatorDown(_) | Error::BadAnswer(_)) => {}
                    Err(other) => return Err(other),
                }
            }
        }
        for report in reports {
            let note = report.note.map(|it| self.traded_on_from(view, it, report).unwrap_or(it));
            let is_moving = self.state.flight.is_some();
            let order = self.tracked_mut(report.id).expect("it was just found or added");
            // Once the move for its replacement has landed, nothing can prove its price any more.
            let terms = if is_moving { order.terms } else { report.order };
            order.hear(&Report { note, order: terms, ..report.clone() });
        }
        self.date_fills(client, reports).await;
        Ok(())
    }

    /// The note that trades have made of an open order's `note`, if its report is older than they are.
    fn traded_on_from(
        &self,
        view: &View,
        mut note: Nullifier,
        report: &Report,
    ) -> Option<Nullifier> {
        if report.ending.is_some() || view.holds(&note) {
            return None;
        }
        let is_fill = |activity| matches!(activity, Activity::Trade(swap) if (swap.give.asset, swap.get.asset) == report.order.assets());
        let mut fills =
            self.state.receipted.iter().filter(|it| !it.disowned && is_fill(it.event.activity));
        fills.find(|fill| fill.event.id == note)?;
        for later in fills {
            if later.spent.origin == Some(note) {
                note = later.event.id;
            }
        }
        view.notes().find(|it| it.origin == note).map(OwnedNote::nullifier)
    }

    /// Counts those of `fills` that have the operator's receipt, and are the owner's own trades.
    async fn count_fills(&mut self, view: &mut View, fills: Vec<Fill>) -> Result<(), Error> {
        let denied = self.state.receipted.iter().filter(|it| it.disowned);
        let (denied, mut genuine) =
            (Vec::from_iter(denied.map(|it| it.receipt.clone())), Vec::new());
        for Fill { order, receipt, leg, .. } in fills {
            let (spent, leg) = (leg.nullifier(), (&leg).into());
            // The receipt does not cover the ciphertext, and a false one would hide the note.
            let follows = |note: &OwnedNote| {
                OwnedNote::successor(&self.seed, self.rollup().chain(), &note.balances, &leg)
                    .is_some()
            };
            if view.note(&spent).is_none_or(follows)
                && !denied.contains(&receipt)
                && !self.state.history.is_broken(&receipt)
                && self.record(view, receipt.clone(), vec![leg], None).await.is_ok()
            {
                let is_tagged =
                    Mark::chain_in(&self.seed, &leg.key, &leg.salt) == Some(self.chain_tag(order));
                genuine.push((order, spent, is_tagged, receipt));
            }
        }
        let earliest = genuine.iter().map(|(.., receipt)| receipt.promise.batch).min();
        let trades =
            self.own_trades_since(earliest.unwrap_or(u64::MAX), genuine.iter().map(|it| it.1))?;
        let orders = self.state.orders.iter();
        let mut owners: HashMap<_, _> =
            orders.flat_map(|it| it.fills.iter().map(|fill| (fill.spent, it.id))).collect();
        for (id, spent, is_tagged, receipt) in genuine {
            let order = self.tracked_mut(id).expect("the caller has added it");
            // An order that was signed here starts on its own note, unless another folder sent the same
            // request first. Another device may have renewed it.
            let can_be_its = owners.get(&spent).is_none_or(|owner| *owner == id)
                && (is_tagged
                    || order.chains.is_empty()
                    || order.is_on(&spent)
                    || !order.fills.is_empty());
            if let Some(swap) = trades.get(&spent).filter(|_| can_be_its)
                && order.count_fill(spent, *swap, Some(&receipt))
            {
                owners.insert(spent, id);
            }
        }
        Ok(())
    }
}

/// Bounds a question to an exchange.
pub(in crate::wallet) async fn within<T>(
    question: impl Future<Output = Result<T, ExchangeError>>,
) -> Result<T, ExchangeError> {
    timeout(EXCHANGE_PATIENCE, question).await.map_err(|_| late())?
}

fn late() -> ExchangeError {
    ExchangeError::Unreachable("it did not answer in time".into())
}

//! Giving the desk the notes, fills, orders and outcomes of a folder from an earlier release.
//!
//! Every step can be repeated, and the state keeps its remains until the desk has saved them all.

use std::collections::{BTreeMap, HashMap, HashSet};

use tokio::time::timeout;
use tonic::Code;
use veil_desk::Sighting;
use veil_disk::files;
use veil_market::{Cause, ExchangeId, OrderId};
use veil_protocol::Nullifier;

use super::fills;
use super::intent::{Effect, Intent, Request};
use super::orders::{
    Ending, Limit, Order, OrderFill, OrderRequest, OrderState, ReplaceRequest, Tracked,
};
use super::remains::Remains;
use super::rests::Rest;
use crate::trader::{self, Cancel, Imported, OldOutcome, OldRequest, RecordedFill};
use crate::wallet::connection::OPERATOR_PATIENCE;
use crate::wallet::desk_link::conferring::{deposited, spent};
use crate::wallet::history::listing::Label;
use crate::wallet::notes::exposure::Exposure;
use crate::wallet::requests::intent::outcome_file;
use crate::wallet::state::{State, chain_tag, state_file};
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Checkpoint, VaultError};

/// The most fills or outcomes that go to the desk at once.
const PART: usize = 4096;

/// What the desk must be told in order to hold the notes of this state.
pub(super) fn sightings_of(checkpoint: &Checkpoint, state: &State) -> Vec<Sighting> {
    let settled = checkpoint.notes.iter().map(|found| {
        let exposure = match state.exposures.of(&found.note.nullifier()) {
            None => veil_desk::Exposure::Hidden,
            Some(Exposure::Ordered | Exposure::Quoted) => veil_desk::Exposure::Shown,
            Some(_) => veil_desk::Exposure::Offered,
        };
        Sighting::Found(found.note.held_note().into(), exposure)
    });
    let standing = state.sync.standing();
    settled.chain(standing.map(|held| spent(&held.legs, Some(&held.receipt)))).collect()
}

impl Wallet {
    /// Whether the exchanges of release 0.4.0 and earlier are gone. `None` if nobody says.
    pub(crate) async fn is_cluster_upgraded(&self) -> Option<bool> {
        if self.rollup().takes_orders() {
            return Some(true);
        }
        // That upgrade stops every node first, and only later gateways have a listing.
        match timeout(OPERATOR_PATIENCE, self.connection.gateway().ok()?.listing()).await.ok()? {
            Ok(_) => Some(true),
            Err(status) => (status.code() == Code::Unimplemented).then_some(false),
        }
    }

    /// Leaves the folder to its own release for as long as only that can follow and cancel its orders.
    pub(crate) async fn refuse_early_conversion(&self) -> Result<(), Error> {
        let mut orders = self.state.remains.iter().flat_map(|remains| &remains.orders);
        let height = self.rollup().final_height();
        if orders.any(|order| order.state.is_open() && order.terms.expiry >= height)
            && self.vault.is_earlier(&state_file(self.rollup()))?
            && self.is_cluster_upgraded().await == Some(false)
        {
            return Err(Error::OldOrdersOpen);
        }
        Ok(())
    }

    /// Gives the desk the deposits that an earlier release spent before any final batch had them.
    /// Call it before the receipts are laid over `view`.
    pub(crate) fn sight_old_deposits(&mut self, view: &View) {
        if self.state.remains.is_none() {
            return;
        }
        let legs = self.state.sync.receipted().iter().flat_map(|held| &held.legs);
        let spent = HashSet::<_>::from_iter(legs.map(|leg| leg.key));
        let deposits =
            view.notes().filter(|note| view.is_queued(note) && spent.contains(&note.key()));
        self.state.desk.sight_first(deposits.map(deposited));
    }

    /// Takes the receipts that only an earlier release's daemon had.
    pub(crate) async fn take_old_fills(&mut self, view: &mut View) {
        let Some(remains) = &mut self.state.remains else { return };
        // The wallet can find the trades by itself.
        let Ok(fills) = fills::read(&self.vault, &chain_tag(&self.connection.rollup)) else {
            return;
        };
        let taken = std::mem::replace(&mut remains.fills_taken, fills.len() as u64);
        let mut labels = BTreeMap::new();
        for old in fills.into_iter().filter(|old| old.sequence > taken && old.voids.is_none()) {
            let order = old.order().map(|id| (id, Some(old.market)));
            labels.insert(old.fill.spent, Label { order, unix_ms: old.leg.map(|_| old.unix_ms) });
            if let Some((receipt, leg)) = old.fill.receipt.zip(old.leg) {
                // A false receipt is noted where it is found.
                let _ = self.record(view, receipt, vec![leg], None).await;
            }
        }
        self.label_fills(&labels);
    }

    /// It is over only once `view` has every trade, since the old orders' last fills decide their rests.
    pub(crate) async fn hand_over_remains(&mut self, view: &View) -> Result<(), Error> {
        let Some(Remains { orders, intents, .. }) = self.state.remains.clone() else {
            return Ok(());
        };
        let is_last = view.is_followed || view.ledger.finalized.frozen;
        let orders = self.end_old_orders(view, orders)?;
        if !view.is_upgraded && orders.values().any(|order| order.state.is_open()) {
            return Err(Error::OldOrdersOpen);
        }

        let recorded = fills::read(&self.vault, &chain_tag(self.rollup()))?;
        let mut fills = Vec::from_iter(recorded.into_iter().map(RecordedFill::from));
        if is_last {
            self.add_unnumbered(&mut fills, &view.ledger.finalized).await?;
        }
        for part in fills.chunks(PART) {
            self.trader.import(Imported { fills: part.to_vec(), ..Imported::default() }).await?;
        }

        let mut files =
            outcome_file::names(self.vault.dir(), "request-").map_err(VaultError::from)?;
        files.retain(|name| name.ends_with(&chain_tag(self.rollup())));
        for part in files.chunks(PART) {
            let mut outcomes = Vec::new();
            for name in part {
                let intent = self.vault.load_earlier(name)?;
                outcomes.extend(intent.and_then(|intent| outcome_of(intent, &orders)));
            }
            self.import_with_fees(Imported { outcomes, ..Imported::default() }).await?;
        }
        // These are newer than their own files. One with no file left has been reported.
        let intents = intents.into_iter().filter(|intent| {
            files::exists(&self.vault.dir().join(&intent.name))
                && (intent.id.is_some() || intent.migrated().is_none())
        });
        let outcomes = intents.filter_map(|intent| outcome_of(intent, &orders)).collect();
        let orders = orders.into_values().map(Into::into).collect();
        self.import_with_fees(Imported { orders, outcomes, ..Imported::default() }).await?;
        if is_last {
            self.state.remains = None;
            self.save()?;
        }
        Ok(())
    }

    /// Those releases kept a fill's fee only in the history.
    async fn import_with_fees(&self, mut imported: Imported) -> Result<(), Error> {
        let in_outcomes =
            imported.outcomes.iter_mut().flat_map(|it| it.result.iter_mut().flatten());
        let orders = Vec::from_iter(in_outcomes.chain(&mut imported.orders));
        let notes = orders.iter().flat_map(|order| &order.fills).map(|fill| fill.spent);
        let events = self.own_events_since(0, notes)?;
        let fees = events.iter().map(|event| (event.id, event.fee.max(0).unsigned_abs()));
        let fees = HashMap::<_, _>::from_iter(fees);
        for order in orders {
            order.fees = order.fills.iter().filter_map(|fill| fees.get(&fill.spent)).sum();
        }
        self.trader.import(imported).await
    }

    /// Counts the fills that the open `orders` have had since their release last caught up.
    fn end_old_orders(
        &mut self,
        view: &View,
        mut orders: Vec<Tracked>,
    ) -> Result<BTreeMap<OrderId, Order>, Error> {
        let fills = orders.iter().flat_map(|order| &order.fills);
        let counted = HashSet::<_>::from_iter(fills.map(|fill| fill.spent));
        let open = orders.iter().filter(|order| order.state.is_open());
        let trades = self
            .own_trades_since(0, open.flat_map(links_of).filter(|note| !counted.contains(note)))?;
        let mut labels = BTreeMap::new();
        for order in orders.iter_mut().filter(|order| order.state.is_open()) {
            for note in links_of(order) {
                if let Some(swap) = trades.get(&note) {
                    let held =
                        self.state.sync.receipted().iter().find(|held| held.event.id == note);
                    order.count_fill(note, *swap, held.map(|held| &held.receipt));
                    labels.insert(
                        note,
                        Label { order: Some((order.id, Some(order.terms.market))), unix_ms: None },
                    );
                }
            }
            if order.terms.expiry < view.height() {
                order.state = OrderState::Ended(Ending::Expired);
            } else if order.chains.is_empty() || order.reported.is_some() {
                // Only the folder that signed it can know what is left.
                order.state = OrderState::Lost;
            } else if !order.chains.iter().flatten().any(|note| view.holds(note)) {
                // Another device has used its note, as after a cancel.
                order.state = OrderState::Ended(Ending::NoteSpent);
            }
        }
        self.label_fills(&labels);
        let open = orders.iter().filter(|order| order.state.is_open());
        let rests = open.map(|order| (order.id, Rest::of(order))).collect();
        Rest::save_all(&self.vault, self.rollup(), &rests)?;
        orders.retain(|order| order.state != OrderState::Rejected || !order.fills.is_empty());
        Ok(orders.into_iter().map(|order| (order.id, order.into())).collect())
    }
}

/// The notes that the order's links spend.
fn links_of(order: &Tracked) -> Vec<Nullifier> {
    order.chains.iter().flat_map(|chain| &chain[..chain.len() - 1]).copied().collect()
}

/// `None` if the intent has had no effect that a rerun must not repeat.
fn outcome_of(
    Intent { id, request, progress, .. }: Intent,
    orders: &BTreeMap<OrderId, Order>,
) -> Option<OldOutcome> {
    let request = OldRequest::from(request);
    let result = match progress.conclusion {
        _ if matches!(request, OldRequest::Other) => Ok(Vec::new()),
        Some(Err(refusal)) => Err(refusal.cause),
        Some(Ok(Effect::Placed(order))) => {
            Ok(vec![orders.get(&order.id).cloned().unwrap_or(order)])
        }
        Some(Ok(Effect::Cancelled { orders, .. })) => Ok(orders),
        _ => Ok(vec![progress.attempts.iter().rev().find_map(|id| orders.get(id))?.clone()]),
    };
    let result = result.map(|orders| orders.into_iter().map(Into::into).collect());
    Some(OldOutcome { id, request, result })
}

impl From<Request> for OldRequest {
    fn from(request: Request) -> Self {
        match request {
            Request::Place(OrderRequest {
                market,
                side,
                size,
                limit,
                kind,
                lifetime_ms,
                fills,
            }) => {
                let limit = match limit {
                    Limit::Price(price) => trader::Limit::Price(price),
                    Limit::Slippage(millionths) => trader::Limit::Slippage(millionths),
                };
                Self::Place(trader::OrderRequest {
                    market,
                    side,
                    size,
                    limit,
                    kind,
                    lifetime_ms,
                    fills,
                    is_fill_or_kill: false,
                    show: None,
                    stop: None,
                    exchange: None,
                })
            }
            Request::Replace(ReplaceRequest { order, size, price }) => {
                Self::Replace(trader::ReplaceRequest { order, size, price })
            }
            Request::Cancel { order, hard } => {
                Self::Cancel(Cancel { order: order.map(Into::into), market: None, hard })
            }
            Request::CancelIn(market) => {
                Self::Cancel(Cancel { market: Some(market), ..Cancel::default() })
            }
            _ => Self::Other,
        }
    }
}

impl From<Order> for trader::Order {
    fn from(Order { id, terms, at_market, fills, state }: Order) -> Self {
        let filled = fills.iter().map(|fill| fill.size).fold(0, u64::saturating_add);
        let cause = if filled >= terms.size { Some(Cause::Filled) } else { state.cause() };
        Self {
            request_id: None,
            unix_ms: None,
            expires_unix_ms: None,
            cycle: 0,
            is_fill_or_kill: false,
            show: None,
            fees: 0,
            id,
            // Exchanges had no numbers then.
            exchange: ExchangeId(0),
            terms,
            at_market,
            is_bound_unknown: false,
            quote_limit: None,
            is_mandate: false,
            stop: None,
            status: trader::Status::Ended(cause),
            filled,
            value: fills.iter().map(|fill| fill.value).fold(0, u64::saturating_add),
            fills: fills.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<OrderFill> for trader::OrderFill {
    fn from(OrderFill { size, value, receipt, spent }: OrderFill) -> Self {
        Self { size, value, receipt, spent }
    }
}

impl From<fills::RecordedFill> for RecordedFill {
    fn from(old: fills::RecordedFill) -> Self {
        Self {
            sequence: old.sequence,
            unix_ms: old.unix_ms,
            is_time_exact: true,
            order: old.order(),
            exchange: None,
            quote: old.quote,
            market: old.market,
            side: old.side,
            fee: old.fee.max(0).unsigned_abs(),
            fill: old.fill.into(),
            voids: old.voids,
        }
    }
}

//! The orders that a wallet has on exchanges: following, listing and cancelling them.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;
use veil_api::exchange::{
    Chain, Ending, ExchangeClient, ExchangeError, Fill, Market, OrderId, Prices, Rejection, Report,
    fee_share,
};
use veil_protocol::{Asset, Balances, Nullifier, Refusal, SigningKey, hash_of};
use veil_rpc::NodeUrl;

use super::sync::View;
use super::trading::explain_own;
use super::{Error, Notice, Wallet};
use crate::purse::LINKS_WANTED;
use crate::{OwnedNote, Rollup};

/// How long an exchange may take over something that needs no receipt.
const EXCHANGE_PATIENCE: Duration = Duration::from_secs(5);
/// Ended orders whose signatures are still good are remembered, for a later hard cancel.
const ENDED_KEPT: usize = 64;
/// A fill may spend the note just before a hard cancel does.
const HARD_CANCEL_TRIES: usize = 16;

/// An order whose signatures an exchange holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Tracked {
    pub exchange: String,
    pub report: Report,
    /// The note that each link spends. Of another device's order, only the present one.
    pub notes: Vec<Nullifier>,
    /// What the first note held, if this directory signed the order.
    start: Option<Balances>,
}

/// The result of a cancellation.
pub struct Cancelled {
    /// The order, which may have ended in another way first.
    pub report: Report,
    /// Its note was spent, so nobody can fill it any more.
    pub hard: bool,
}

impl Tracked {
    pub fn new(exchange: &NodeUrl, id: OrderId, chain: &Chain) -> Self {
        let notes: Vec<_> =
            (0..chain.links.len()).filter_map(|link| chain.nullifier(link)).collect();
        let (order, note) = (chain.order, notes.first().copied());
        let report = Report { id, order, fills: 0, filled: 0, value: 0, note, ending: None };
        Self { exchange: exchange.to_string(), report, notes, start: Some(chain.balances) }
    }

    pub fn is_open(&self) -> bool {
        self.report.ending.is_none()
    }

    /// How many fills the order was signed for, or the usual number if that is not known.
    pub fn links(&self) -> usize {
        if self.start.is_some() { self.notes.len() } else { LINKS_WANTED as usize }
    }

    /// Works out the order's progress from its note, with no help from the exchange.
    fn advance(&mut self, rollup: &Rollup, link: usize, note: &OwnedNote) {
        self.report.note = Some(self.notes[link]);
        let Some(start) = self.start else { return };
        let fees = link as i128 * i128::from(fee_share(rollup.genesis().fee).units());
        let traded = |asset| {
            let held = |balances: Balances| -> i128 {
                let slots = balances.held().filter(|slot| slot.asset == asset);
                slots.map(|slot| i128::from(slot.amount)).sum()
            };
            let paid = if asset == Asset::FEE { fees } else { 0 };
            u64::try_from((held(note.balances) + paid - held(start)).abs()).unwrap_or(u64::MAX)
        };
        let Market { base, quote } = self.report.order.market;
        let report = &mut self.report;
        (report.fills, report.filled, report.value) = (link as u32, traded(base), traded(quote));
        if report.filled >= report.order.size {
            report.ending = Some(Ending::Filled);
        }
    }
}

impl Wallet {
    /// Catches up, and lists the open orders on `exchange` and on any other that this directory has
    /// used. With `ended`, it adds those that `exchange` remembers.
    pub async fn orders(&mut self, exchange: &NodeUrl, ended: bool) -> Result<Vec<Report>, Error> {
        let (reports, silence) = self.list_orders(exchange, ended).await?;
        if silence.is_some() {
            self.connection.notify(Notice::ExchangeSilent);
        }
        Ok(reports)
    }

    /// One order, open or ended. `None` is the exchange's word, so while it is out of reach an
    /// order that is not open here is an error.
    pub async fn order(
        &mut self,
        exchange: &NodeUrl,
        id: OrderId,
    ) -> Result<Option<Report>, Error> {
        let (reports, silence) = self.list_orders(exchange, true).await?;
        let found = reports.into_iter().find(|report| report.id == id);
        match silence {
            Some(error) if found.is_none() => return Err(Error::CannotLookUp(error)),
            Some(_) => self.connection.notify(Notice::ExchangeSilent),
            None => {}
        }
        Ok(found)
    }

    /// Also returns why the exchange did not answer, if it did not.
    async fn list_orders(
        &mut self,
        exchange: &NodeUrl,
        ended: bool,
    ) -> Result<(Vec<Report>, Option<ExchangeError>), Error> {
        self.sync_to_read().await?;
        let (mut reports, silence) = match self.visit(exchange).await {
            Ok(client) if ended => (within(client.orders(true)).await?, None),
            visited => (Vec::new(), visited.err()),
        };
        let open = self.state.orders.iter().filter(|order| order.is_open());
        reports.extend(open.map(|order| order.report.clone()));
        self.state.placing = None;
        self.save().map(|()| (reports, silence))
    }

    /// An order's fills, each with a receipt that has been checked.
    pub async fn fills(&self, exchange: &NodeUrl, id: OrderId) -> Result<Vec<Fill>, Error> {
        let fills = within(self.sign_in(exchange).await?.fills(id, 0)).await?;
        for fill in &fills {
            let receipt = self.rollup().verify(fill.receipt.clone());
            if !receipt.is_ok_and(|it| it.promises(&fill.leg.nullifier(), &fill.leg.commitment)) {
                return Err(Error::FalseFill);
            }
        }
        Ok(fills)
    }

    /// The best resting prices in `market`.
    pub async fn prices(&self, exchange: &NodeUrl, market: Market) -> Result<Prices, Error> {
        Ok(within(self.sign_in(exchange).await?.prices(market)).await?)
    }

    /// Asks the exchange to forget an order, which is free. If `hard` is set, or the exchange does
    /// not answer, it also spends the order's note, which costs one fee and needs no trust.
    pub async fn cancel(
        &mut self,
        exchange: &NodeUrl,
        id: OrderId,
        hard: bool,
    ) -> Result<Cancelled, Error> {
        let exchange = self.exchange_of(id).unwrap_or_else(|| exchange.clone());
        let asked = async { within(self.visit(&exchange).await?.cancel(id)).await }.await;
        let hard = match (asked, self.tracked(id)) {
            (Ok(report), Some(order)) => {
                order.report = report;
                hard
            }
            (Ok(report), None) if !hard => return Ok(Cancelled { report, hard }),
            (Ok(report), None) => {
                self.adopt(&exchange, report);
                true
            }
            (Err(error @ ExchangeError::Unreachable(_)), None) => {
                return Err(Error::CannotCancel(error));
            }
            (Err(error), None) => return Err(error.into()),
            (Err(ExchangeError::Rejected(Rejection::NoSuchOrder)), Some(_)) => hard,
            (Err(_), Some(order)) => hard || order.is_open(),
        };
        self.save()?;
        let mut order = self.tracked(id).expect("it was just found or adopted").clone();
        let hard = hard && self.spend_note_of(&mut order).await?;
        order.report.ending.get_or_insert(Ending::Cancelled);
        Ok(Cancelled { report: order.report, hard })
    }

    /// Returns whether the order had a note left to spend.
    async fn spend_note_of(&mut self, order: &mut Tracked) -> Result<bool, Error> {
        for _ in 0..HARD_CANCEL_TRIES {
            let mut view = self.sync_to_act().await?;
            let Some(link) = order.notes.iter().position(|note| view.holds(note)) else {
                return Ok(false);
            };
            let is_its = |note: &&OwnedNote| note.nullifier() == order.notes[link];
            let note = view.notes().find(is_its).expect("the view holds it").clone();
            let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(&view));
            order.advance(&rollup, link, &note);
            let mut notes = self.spendable(&view).await?;
            notes.release(&note.nullifier());
            let action =
                self.plan(&notes, |purse| purse.hard_cancel(&rollup, &note.key(), soon))?;
            match self.send(&mut view, vec![action], None).await {
                Err(Error::Refused(Refusal::Spent { leg: 0 })) => {}
                sent => return sent.map(|_| true).map_err(explain_own),
            }
        }
        Err(Error::SpentElsewhere)
    }

    /// Asks each exchange that has an open order of this wallet which are still open.
    pub(super) async fn visit_exchanges(&mut self) {
        let open = self.state.orders.iter().filter(|order| order.is_open());
        let exchanges: BTreeSet<_> = open.map(|order| order.exchange.clone()).collect();
        for exchange in exchanges.iter().filter_map(|url| url.parse().ok()) {
            // The orders of one that is down simply stay set aside.
            let _ = self.visit(&exchange).await;
        }
    }

    /// Brings each order up to date with its note, and forgets those that can never fill again.
    pub(super) fn follow_orders(&mut self, view: &View) {
        let held: HashMap<_, _> = view.notes().map(|note| (note.nullifier(), note)).collect();
        self.state.orders.retain_mut(|order| {
            let mut links = order.notes.iter().enumerate();
            let Some((link, note)) = links.find_map(|(link, note)| Some((link, held.get(note)?)))
            else {
                return false;
            };
            order.advance(&self.connection.rollup, link, note);
            order.report.order.expiry >= view.height()
        });
        let ended = self.state.orders.iter().filter(|order| !order.is_open()).count();
        let oldest = self.state.orders.extract_if(.., |order| !order.is_open());
        oldest.take(ended.saturating_sub(ENDED_KEPT)).for_each(drop);
    }

    /// Signs in, and takes the exchange's word for which orders are open.
    pub(super) async fn visit(&mut self, url: &NodeUrl) -> Result<ExchangeClient, ExchangeError> {
        let client = self.sign_in(url).await?;
        let (open, exchange) = (within(client.orders(false)).await?, url.to_string());
        for order in self.state.orders.iter_mut().filter(|order| order.exchange == exchange) {
            order.report.ending.get_or_insert(Ending::Cancelled);
        }
        open.into_iter().for_each(|report| self.adopt(url, report));
        Ok(client)
    }

    pub(super) fn tracked(&mut self, id: OrderId) -> Option<&mut Tracked> {
        self.state.orders.iter_mut().find(|order| order.report.id == id)
    }

    pub(super) fn exchange_of(&mut self, id: OrderId) -> Option<NodeUrl> {
        self.tracked(id)?.exchange.parse().ok()
    }

    /// Takes an exchange's report, which may be of an order that another device placed.
    pub(super) fn adopt(&mut self, exchange: &NodeUrl, report: Report) {
        let notes = report.note.into_iter().collect();
        match self.tracked(report.id) {
            Some(order) if order.start.is_some() => order.report = report,
            Some(order) => (order.report, order.notes) = (report, notes),
            None => {
                let exchange = exchange.to_string();
                self.state.orders.push(Tracked { exchange, report, notes, start: None });
            }
        }
    }

    /// Each exchange sees another key, so none can sign in elsewhere or find the ledger account.
    async fn sign_in(&self, url: &NodeUrl) -> Result<ExchangeClient, ExchangeError> {
        let chain = self.rollup().chain();
        let key = hash_of("veil/trader", &(&self.seed, chain, url.address()));
        let key = SigningKey::from_bytes(&key);
        Ok(within(ExchangeClient::sign_in(url, chain, &key)).await?.0)
    }
}

/// Bounds a question to an exchange.
pub(super) async fn within<T>(
    question: impl Future<Output = Result<T, ExchangeError>>,
) -> Result<T, ExchangeError> {
    let late = |_| ExchangeError::Unreachable("it did not answer in time".into());
    timeout(EXCHANGE_PATIENCE, question).await.map_err(late)?
}

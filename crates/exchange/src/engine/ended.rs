//! Orders that have ended, kept for traders who were away, and ids that no order may take.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Ending, Fill, Report};
use veil_chain::persistent::Map;
use veil_protocol::{PublicKey, Signature};

use super::command::OrderKey;
use super::order::OpenOrder;

/// About 250 MB. An older fill's receipt is still to be had from any gateway.
const FILLS_KEPT: usize = 1 << 19;
/// Counted apart, so that a stream of cancelled quotes pushes no fill out.
const UNFILLED_KEPT: usize = 1 << 17;
const BARRED_KEPT: usize = 1 << 17;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct EndedOrder {
    pub report: Report,
    pub fills: Vec<Fill>,
    /// That of its last chain's first link, which tells a repeated renewal.
    pub signature: Option<Signature>,
    /// Its deadline, for as long as a renewal may reopen it.
    pub renewable_until: Option<u64>,
    /// These two carry over to a renewal.
    pub revision: u64,
    pub self_trade: bool,
    pub adopted: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Ended {
    /// Each with its turn to be forgotten.
    orders: Map<OrderKey, (u64, Arc<EndedOrder>)>,
    barred: Map<OrderKey, ()>,
    turns: u64,
    filled_turns: Map<u64, OrderKey>,
    unfilled_turns: Map<u64, OrderKey>,
    barred_turns: Map<u64, OrderKey>,
    fills: usize,
}

impl Ended {
    /// Returns the order's last report.
    pub fn add(&mut self, order: OpenOrder, ending: Ending) -> Report {
        let renewable_until = (ending == Ending::OutOfLinks).then_some(order.deadline);
        let report = Report { ending: Some(ending), ..order.report() };
        let OpenOrder { key, adopted, chain, revision, self_trade, mut fills, .. } = order;
        fills.shrink_to_fit();
        let signature = chain.links.first().map(|link| link.signature);
        let ended = EndedOrder {
            report: report.clone(),
            fills,
            signature,
            renewable_until,
            revision,
            self_trade,
            adopted,
        };
        self.insert(key, ended);
        report
    }

    pub fn insert(&mut self, key: OrderKey, order: EndedOrder) {
        self.turns += 1;
        self.fills += order.fills.len();
        let turn = self.turns;
        self.turns_of(&order).insert(turn, key);
        self.orders.insert(key, (turn, order.into()));
        while let Some(oldest) = self.first_excess() {
            self.take(&oldest);
        }
    }

    pub fn remove(&mut self, key: &OrderKey) -> Option<EndedOrder> {
        self.take(key).map(Arc::unwrap_or_clone)
    }

    /// Keeps any placement or renewal from starting an order under `key`, which is not open.
    pub fn bar(&mut self, key: OrderKey) {
        if let Some((_, order)) = self.orders.get_mut(&key) {
            if order.renewable_until.is_some() {
                Arc::make_mut(order).renewable_until = None;
            }
        } else if self.barred.insert(key, ()).is_none() {
            self.turns += 1;
            self.barred_turns.insert(self.turns, key);
            let oldest = self.barred_turns.get_min().copied();
            if let Some((turn, oldest)) = oldest.filter(|_| self.barred.len() > BARRED_KEPT) {
                self.barred_turns.remove(&turn);
                self.barred.remove(&oldest);
            }
        }
    }

    pub fn hand_over(&mut self, key: OrderKey, trader: PublicKey) {
        let order = self.remove(&key).expect("the order has ended");
        self.insert(OrderKey { trader, ..key }, EndedOrder { adopted: true, ..order });
    }

    pub fn is_barred(&self, key: &OrderKey) -> bool {
        self.barred.contains_key(key)
    }

    pub fn get(&self, key: &OrderKey) -> Option<&EndedOrder> {
        self.orders.get(key).map(|(_, order)| &**order)
    }

    /// One trader's orders, by id.
    pub fn orders_from(&self, from: OrderKey) -> impl Iterator<Item = &EndedOrder> {
        self.orders.range(from.onwards()).map(|(_, (_, order))| &**order)
    }

    fn take(&mut self, key: &OrderKey) -> Option<Arc<EndedOrder>> {
        let (turn, order) = self.orders.remove(key)?;
        self.turns_of(&order).remove(&turn);
        self.fills -= order.fills.len();
        Some(order)
    }

    fn turns_of(&mut self, order: &EndedOrder) -> &mut Map<u64, OrderKey> {
        if order.fills.is_empty() { &mut self.unfilled_turns } else { &mut self.filled_turns }
    }

    fn first_excess(&self) -> Option<OrderKey> {
        let excess = if self.fills > FILLS_KEPT {
            self.filled_turns.get_min()
        } else if self.unfilled_turns.len() > UNFILLED_KEPT {
            self.unfilled_turns.get_min()
        } else {
            None
        };
        excess.map(|(_, key)| *key)
    }
}

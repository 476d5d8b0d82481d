//! Orders that have ended, kept for traders who were away, and ids that no order may take.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Ending, Fill, Report};
use veil_chain::persistent::Map;
use veil_protocol::{NoteSignature, PublicKey};

use super::by_key::ByKey;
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
    pub signature: Option<NoteSignature>,
    /// Its deadline, for as long as a renewal may reopen it.
    pub renewable_until: Option<u64>,
    /// These two carry over to a renewal.
    pub revision: u64,
    pub self_trade: bool,
    pub adopted: bool,
}

/// Each list is in the order in which it is forgotten, so it changes only at its two ends.
#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = rebuild)]
pub struct Ended {
    /// Those without a fill, and those with.
    orders: [Map<Turn, (OrderKey, Arc<EndedOrder>)>; 2],
    barred: Map<Turn, OrderKey>,
    turns: Turn,
    fills: usize,
    #[borsh(skip)]
    places: ByKey<(usize, Turn)>,
    /// Those of them that have fills, which may be few among a maker's.
    #[borsh(skip)]
    traded: ByKey<Turn>,
    #[borsh(skip)]
    barred_keys: ByKey<()>,
}

type Turn = u64;

impl Ended {
    /// A copy that shares the lists, and is good only for encoding.
    pub fn for_saving(&self) -> Self {
        let (orders, barred) = (self.orders.clone(), self.barred.clone());
        Self { orders, barred, turns: self.turns, fills: self.fills, ..Self::default() }
    }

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
        let list = usize::from(!order.fills.is_empty());
        self.orders[list].insert(self.turns, (key, order.into()));
        self.places.insert(key, (list, self.turns));
        if list == 1 {
            self.traded.insert(key, self.turns);
        }
        while let Some(oldest) = self.first_excess() {
            self.take(&oldest);
        }
    }

    pub fn remove(&mut self, key: &OrderKey) -> Option<EndedOrder> {
        self.take(key).map(Arc::unwrap_or_clone)
    }

    /// Keeps any placement or renewal from starting an order under `key`, which is not open.
    pub fn bar(&mut self, key: OrderKey) {
        if let Some((list, turn)) = self.places.get(&key) {
            if self.orders[list][&turn].1.renewable_until.is_some() {
                Arc::make_mut(&mut self.orders[list][&turn].1).renewable_until = None;
            }
        } else if !self.is_barred(&key) {
            self.turns += 1;
            self.barred.insert(self.turns, key);
            self.barred_keys.insert(key, ());
            let oldest = self.barred.get_min().copied();
            if let Some((turn, oldest)) = oldest.filter(|_| self.barred.len() > BARRED_KEPT) {
                self.barred.remove(&turn);
                self.barred_keys.remove(&oldest);
            }
        }
    }

    /// For an order whose replacement has come after its end.
    pub fn mark_replaced(&mut self, key: &OrderKey) {
        if let Some((list, turn)) = self.places.get(key) {
            Arc::make_mut(&mut self.orders[list][&turn].1).report.ending = Some(Ending::Replaced);
        }
    }

    pub fn hand_over(&mut self, key: OrderKey, trader: PublicKey) {
        let order = self.remove(&key).expect("the order has ended");
        self.insert(OrderKey { trader, ..key }, EndedOrder { adopted: true, ..order });
    }

    pub fn is_barred(&self, key: &OrderKey) -> bool {
        self.barred_keys.get(key).is_some()
    }

    pub fn contains(&self, key: &OrderKey) -> bool {
        self.places.get(key).is_some()
    }

    pub fn get(&self, key: &OrderKey) -> Option<&EndedOrder> {
        self.places.get(key).map(|(list, turn)| &*self.orders[list][&turn].1)
    }

    /// One trader's orders, by id.
    pub fn orders_from(&self, from: OrderKey) -> impl Iterator<Item = &EndedOrder> {
        self.places.onwards(from).map(|(list, turn)| &*self.orders[list][&turn].1)
    }

    /// Those of them that have fills.
    pub fn traded_from(&self, from: OrderKey) -> impl Iterator<Item = &EndedOrder> {
        self.traded.onwards(from).map(|turn| &*self.orders[1][&turn].1)
    }

    fn rebuild(&mut self) {
        for (list, orders) in self.orders.iter().enumerate() {
            orders.iter().for_each(|(turn, (key, _))| self.places.insert(*key, (list, *turn)));
        }
        self.orders[1].iter().for_each(|(turn, (key, _))| self.traded.insert(*key, *turn));
        self.barred.values().for_each(|key| self.barred_keys.insert(*key, ()));
    }

    fn take(&mut self, key: &OrderKey) -> Option<Arc<EndedOrder>> {
        let (list, turn) = self.places.remove(key)?;
        self.traded.remove(key);
        let (_, order) = self.orders[list].remove(&turn)?;
        self.fills -= order.fills.len();
        Some(order)
    }

    fn first_excess(&self) -> Option<OrderKey> {
        let [unfilled, filled] = &self.orders;
        let excess = if self.fills > FILLS_KEPT {
            filled.get_min()
        } else if unfilled.len() > UNFILLED_KEPT {
            unfilled.get_min()
        } else {
            None
        };
        excess.map(|(_, (key, _))| *key)
    }
}

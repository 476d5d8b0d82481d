//! The open orders by serial. Every step of matching goes through here, so a lookup is one index.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Serial;
use super::order::OpenOrder;

const OPEN: &str = "an order stays open while it is queued or in flight";

/// A clone copies a pointer for each order.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Slots {
    orders: Vec<Option<Arc<OpenOrder>>>,
    vacant: Vec<Serial>,
}

impl Slots {
    /// It gets the serial that was given up last, if any.
    pub fn insert(&mut self, order: OpenOrder) -> Serial {
        let serial = self.vacant.pop().unwrap_or_else(|| {
            self.orders.push(None);
            self.orders.len() - 1
        });
        self.orders[serial] = Some(order.into());
        serial
    }

    pub fn remove(&mut self, serial: Serial) -> OpenOrder {
        self.vacant.push(serial);
        Arc::unwrap_or_clone(self.orders[serial].take().expect(OPEN))
    }

    pub fn len(&self) -> usize {
        self.orders.len() - self.vacant.len()
    }

    pub fn iter_from(&self, from: Serial) -> impl Iterator<Item = (Serial, &OpenOrder)> {
        let orders = self.orders.iter().enumerate().skip(from);
        orders.filter_map(|(serial, order)| Some((serial, order.as_deref()?)))
    }
}

impl Index<Serial> for Slots {
    type Output = OpenOrder;

    fn index(&self, serial: Serial) -> &OpenOrder {
        self.orders[serial].as_ref().expect(OPEN)
    }
}

impl IndexMut<Serial> for Slots {
    fn index_mut(&mut self, serial: Serial) -> &mut OpenOrder {
        Arc::make_mut(self.orders[serial].as_mut().expect(OPEN))
    }
}

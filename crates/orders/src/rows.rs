//! The open rows, and each way to find them.

use std::hint::black_box;
use std::io;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_index::HashIndex;
use veil_market::{OrderId, RowId, Time};
use veil_protocol::{Height, PublicKey};

use crate::earliest::{Earliest, NEVER};
use crate::pages::Pages;
use crate::row::{Listing, NoteKey, Row};
use crate::traders::{TraderHash, Traders, hash_trader};

/// Where a row is kept. Rows that lapse together end in this order, so a snapshot keeps each in its slot.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot(u64);

#[derive(Default)]
pub struct Rows {
    slots: Pages<Option<Row>>,
    free: Vec<Slot>,
    by_id: HashIndex<[u8; 16]>,
    by_key: HashIndex<NoteKey>,
    by_trader: Traders<Slot>,
    by_deadline: Earliest,
    by_expiry: Earliest,
}

impl Rows {
    #[inline]
    pub fn find(&self, id: &RowId) -> Option<Slot> {
        self.by_id.get(&id.0).map(Slot)
    }

    #[inline]
    pub fn holder_of(&self, key: &NoteKey) -> Option<Slot> {
        self.by_key.get(key).map(Slot)
    }

    /// The row in `slot`, which may have ended.
    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&Row> {
        self.slots[slot.0].as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Row> {
        self.slots[slot.0].as_mut()
    }

    /// Its id and its key must be free.
    pub fn insert(&mut self, row: Row) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| Slot(self.slots.push_back(None)));
        self.add_to_indexes(&row, slot);
        self.slots[slot.0] = Some(row);
        slot
    }

    pub fn remove(&mut self, slot: Slot) -> Row {
        let row = self.slots[slot.0].take().expect("the slot has a row");
        let listing = &row.shown.listing;
        self.by_id.remove(&listing.id.0);
        self.by_key.remove(&row.key);
        self.by_trader.remove(&listing.trader, listing.ticket.id);
        self.by_deadline.set(slot.0, NEVER);
        self.by_expiry.set(slot.0, NEVER);
        self.free.push(slot);
        row
    }

    /// Every slot from number `first` on, each after its number. Some may be free.
    pub fn slots_from(&self, first: u64) -> impl Iterator<Item = (u64, Slot)> {
        (first..self.slots.numbers().end).map(|number| (number, Slot(number)))
    }

    /// In the order of their ids.
    pub fn of_trader(
        &self,
        trader: &PublicKey,
        from: OrderId,
    ) -> impl Iterator<Item = (OrderId, Slot)> {
        let rows = self.by_trader.rows_of(&hash_trader(trader));
        rows.into_iter().flat_map(move |rows| rows.range(from..)).map(|(id, slot)| (*id, *slot))
    }

    pub fn count_of(&self, trader: &TraderHash) -> u64 {
        self.by_trader.rows_of(trader).map_or(0, |rows| rows.len() as u64)
    }

    pub fn any_of(&self, trader: &PublicKey) -> Option<&Row> {
        self.all_of(trader).next()
    }

    pub fn all_of(&self, trader: &PublicKey) -> impl Iterator<Item = &Row> {
        self.of_trader(trader, OrderId(0)).map(|(_, slot)| &self[slot])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        self.slots.iter().flatten()
    }

    pub fn first_deadline(&self) -> Option<(Time, Slot)> {
        self.by_deadline.first().map(|(deadline, slot)| (Time(deadline), Slot(slot)))
    }

    pub fn first_expiry(&self) -> Option<(Height, Slot)> {
        self.by_expiry.first().map(|(expiry, slot)| (expiry as Height, Slot(slot)))
    }

    pub fn prefetch_ids<'a>(&self, ids: impl Iterator<Item = &'a RowId>) {
        self.by_id.prefetch(ids.map(|id| &id.0));
    }

    /// Brings what inserting these rows needs into the processor's cache, but for their ids.
    pub fn prefetch_new<'a>(&self, rows: impl Iterator<Item = (&'a Listing, &'a NoteKey)> + Clone) {
        self.by_key.prefetch(rows.clone().map(|(_, key)| key));
        self.by_trader.prefetch(&Vec::from_iter(rows.map(|(listing, _)| listing.trader)));
    }

    /// The same for removing the rows in `slots`.
    pub fn prefetch_times(&self, slots: &[Slot]) {
        let touch = |slot: &Slot| self.by_deadline.touch(slot.0) ^ self.by_expiry.touch(slot.0);
        black_box(slots.iter().fold(0, |all, slot| all ^ touch(slot)));
    }

    fn add_to_indexes(&mut self, row: &Row, slot: Slot) {
        let Listing { id, trader, ticket, .. } = &*row.shown.listing;
        self.by_id.insert(id.0, slot.0);
        self.by_key.insert(row.key, slot.0);
        self.by_trader.insert(*trader, ticket.id, slot);
        self.by_deadline.set(slot.0, ticket.deadline.0);
        self.by_expiry.set(slot.0, ticket.order.expiry.into());
    }
}

impl Index<Slot> for Rows {
    type Output = Row;

    #[inline]
    fn index(&self, slot: Slot) -> &Row {
        self.get(slot).expect("the slot has a row")
    }
}

impl IndexMut<Slot> for Rows {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Row {
        self.get_mut(slot).expect("the slot has a row")
    }
}

impl BorshSerialize for Rows {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.free, self.slots.numbers().end).serialize(writer)?;
        self.slots.iter().try_for_each(|row| row.serialize(writer))
    }
}

impl BorshDeserialize for Rows {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (free, slots): (_, u64) = BorshDeserialize::deserialize_reader(reader)?;
        let mut rows = Self { free, ..Self::default() };
        for slot in (0..slots).map(Slot) {
            let row = Option::<Row>::deserialize_reader(reader)?;
            if let Some(row) = &row {
                rows.add_to_indexes(row, slot);
            }
            rows.slots.push_back(row);
        }
        Ok(rows)
    }
}

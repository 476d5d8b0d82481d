//! The open rows, and each way to find them.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::io;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_index::HashIndex;
use veil_market::{Kind, OrderId, RowId, Time};
use veil_protocol::{Height, PublicKey};

use crate::earliest::{Earliest, NEVER};
use crate::items::{read_items, write_items};
use crate::row::{Listing, NoteKey, Row};
use crate::slots::Slots;
use crate::traders::{TraderHash, Traders, hash_trader};

/// Where a row is kept. Rows that lapse together end in this order, so a snapshot keeps each in its slot.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot(u64);

/// All that a snapshot has of the rows. A clone is quick.
#[derive(Clone, Default)]
pub struct RowSlots {
    slots: Slots<Row>,
    free: imbl::Vector<Slot>,
}

#[derive(Default)]
pub struct Rows {
    stored: RowSlots,
    by_id: HashIndex<[u8; 16]>,
    by_key: HashIndex<NoteKey>,
    by_trader: Traders<Slot>,
    by_deadline: Earliest,
    by_expiry: Earliest,
    /// The last three indexes lack this row. Most orders end in their first match, and never enter them.
    newest: Option<Slot>,
}

impl RowSlots {
    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        self.slots.iter().flatten()
    }
}

impl Rows {
    pub fn freeze(&self) -> RowSlots {
        self.stored.clone()
    }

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
        self.stored.slots[slot.0].as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Row> {
        self.stored.slots[slot.0].as_mut()
    }

    /// Its id and its key must be free. Nothing else finds it until [`Self::index_newest`].
    pub fn insert(&mut self, row: Row) -> Slot {
        let RowSlots { slots, free } = &mut self.stored;
        let slot = free.pop_back().unwrap_or_else(|| Slot(slots.push_back()));
        let (id, key) = (row.shown.listing.id, row.key);
        slots[slot.0] = Some(row);
        self.add_to_indexes(id, key, slot);
        slot
    }

    /// Must come before any search by trader or by time.
    pub fn index_newest(&mut self) {
        let Some(slot) = self.newest.take() else { return };
        let row = self.stored.slots[slot.0].as_ref().expect("the slot has a row");
        let Listing { trader, ticket, .. } = &*row.shown.listing;
        self.by_trader.insert(*trader, ticket.id, slot);
        self.by_deadline.set(slot.0, ticket.deadline.0);
        self.by_expiry.set(slot.0, ticket.order.expiry.into());
    }

    pub fn remove(&mut self, slot: Slot) -> Row {
        let row = self.stored.slots[slot.0].take().expect("the slot has a row");
        let listing = &row.shown.listing;
        self.by_id.remove(&listing.id.0);
        self.by_key.remove(&row.key);
        if self.newest.take_if(|newest| *newest == slot).is_none() {
            self.by_trader.remove(&listing.trader, listing.ticket.id);
            self.by_deadline.set(slot.0, NEVER);
            self.by_expiry.set(slot.0, NEVER);
        }
        self.stored.free.push_back(slot);
        row
    }

    /// Every slot from number `first` on, each after its number. Some may be free.
    pub fn slots_from(&self, first: u64) -> impl Iterator<Item = (u64, Slot)> {
        (first..self.stored.slots.numbers().end).map(|number| (number, Slot(number)))
    }

    /// In the order of their ids.
    pub fn of_trader(
        &self,
        trader: &PublicKey,
        from: OrderId,
    ) -> impl Iterator<Item = (OrderId, Slot)> {
        let rows = self.rows_of(&hash_trader(trader));
        rows.into_iter().flat_map(move |rows| rows.range(from..)).map(|(id, slot)| (*id, *slot))
    }

    pub fn count_of(&self, trader: &TraderHash) -> u64 {
        self.rows_of(trader).map_or(0, |rows| rows.len() as u64)
    }

    pub fn any_of(&self, trader: &PublicKey) -> Option<&Row> {
        self.all_of(trader).next()
    }

    pub fn all_of(&self, trader: &PublicKey) -> impl Iterator<Item = &Row> {
        self.of_trader(trader, OrderId(0)).map(|(_, slot)| &self[slot])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        self.stored.iter()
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
        let resting =
            rows.filter(|(listing, _)| listing.ticket.order.kind != Kind::ImmediateOrCancel);
        self.by_trader.prefetch(&Vec::from_iter(resting.map(|(listing, _)| listing.trader)));
    }

    /// The same for changing or removing the rows in `slots`.
    pub fn prefetch_changes(&self, slots: &[Slot]) {
        let touch = |&Slot(number): &Slot| {
            let times = self.by_deadline.touch(number) ^ self.by_expiry.touch(number);
            times ^ self.stored.slots.touch(number) as u64
        };
        black_box(slots.iter().fold(0, |all, slot| all ^ touch(slot)));
    }

    fn rows_of(&self, trader: &TraderHash) -> Option<&BTreeMap<OrderId, Slot>> {
        assert!(self.newest.is_none(), "a row is missing from the traders' index");
        self.by_trader.rows_of(trader)
    }

    fn add_to_indexes(&mut self, id: RowId, key: NoteKey, slot: Slot) {
        self.index_newest();
        self.by_id.insert(id.0, slot.0);
        self.by_key.insert(key, slot.0);
        self.newest = Some(slot);
    }
}

impl From<RowSlots> for Rows {
    fn from(stored: RowSlots) -> Self {
        let mut rows = Self { stored, ..Self::default() };
        for slot in rows.stored.slots.numbers().map(Slot) {
            if let Some(row) = rows.get(slot) {
                rows.add_to_indexes(row.shown.listing.id, row.key, slot);
            }
        }
        rows.index_newest();
        rows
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

impl BorshSerialize for RowSlots {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_items(&self.free, writer)?;
        self.slots.numbers().end.serialize(writer)?;
        self.slots.iter().try_for_each(|row| row.serialize(writer))
    }
}

impl BorshDeserialize for RowSlots {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (free, mut slots) = (read_items(reader)?, Slots::default());
        for _ in 0..u64::deserialize_reader(reader)? {
            let number = slots.push_back();
            slots[number] = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(Self { slots, free })
    }
}

impl BorshSerialize for Rows {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.stored.serialize(writer)
    }
}

impl BorshDeserialize for Rows {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        RowSlots::deserialize_reader(reader).map(Self::from)
    }
}

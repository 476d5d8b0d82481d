//! The ids that ended in the last minute, each with its final row.

use std::hint::black_box;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_index::HashIndex;
use veil_market::{Cause, RowId, TICKET_LIFETIME, Time};
use veil_protocol::Commitment;

use crate::row::Shown;
use crate::slots::Slots;
use crate::{Outcome, Sender};

const PREFETCHED_ENDS: usize = 128;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct End {
    pub id: RowId,
    pub cause: Cause,
    pub at: Time,
    /// `None` if a cancel barred the id before any ticket opened.
    pub row: Option<Shown>,
    pub was_suspended: bool,
    /// Whose room it takes.
    pub sender: Sender,
}

/// All that a snapshot has of the ends. The oldest is first, and a clone is quick.
#[derive(Clone, Default)]
pub struct EndQueue(Slots<End>);

#[derive(Default)]
pub struct Ends {
    queue: EndQueue,
    by_id: HashIndex<[u8; 16]>,
    /// The ends from this number on may have notes that are not hashed.
    hashed: u64,
}

impl End {
    pub fn outcome(&self) -> Outcome {
        let opening = self.row.as_ref().map(|row| (row.dated, row.listing.ticket.request_tag));
        Outcome::new(self.cause, opening, self.at)
    }
}

impl EndQueue {
    /// Returns its number.
    fn push(&mut self, end: End) -> u64 {
        let number = self.0.push_back();
        self.0[number] = Some(end);
        number
    }

    fn iter(&self) -> impl Iterator<Item = &End> {
        self.0.iter().flatten()
    }
}

impl Ends {
    pub fn freeze(&self) -> EndQueue {
        self.queue.clone()
    }

    #[inline]
    pub fn find(&self, id: &RowId) -> Option<&End> {
        self.queue.0[self.by_id.get(&id.0)?].as_ref()
    }

    /// Its id must not be here yet.
    pub fn push(&mut self, end: End) {
        self.by_id.insert(end.id.0, self.queue.push(end));
    }

    /// Takes out up to `most` of the oldest ends, if every ticket that could have opened their rows
    /// has lapsed.
    pub fn forget(&mut self, now: Time, most: u64) -> Vec<End> {
        let old =
            self.queue.iter().take(most as usize).take_while(|end| end.at + TICKET_LIFETIME < now);
        let count = old.count();
        let mut ends = Vec::with_capacity(count);
        ends.extend((0..count).map_while(|_| self.queue.0.pop_front()));
        for some in ends.chunks(PREFETCHED_ENDS) {
            self.prefetch(some.iter().map(|end| &end.id));
            // Keeping a row counts a reference to its listing, which would wait for memory each time.
            let rows = some.iter().filter_map(|end| end.row.as_ref());
            black_box(rows.fold(0, |all, row| all ^ Arc::strong_count(&row.listing)));
            some.iter().for_each(|end| _ = self.by_id.remove(&end.id.0));
        }
        ends
    }

    pub fn prefetch<'a>(&self, ids: impl Iterator<Item = &'a RowId>) {
        self.by_id.prefetch(ids.map(|id| &id.0));
    }

    /// See [`Shown::take_note`].
    pub fn take_notes(&mut self, successors: &[Commitment]) {
        let numbers = self.queue.0.numbers();
        for number in self.hashed.max(numbers.start)..numbers.end {
            if let Some(End { row: Some(row), .. }) = &mut self.queue.0[number] {
                row.take_note(successors);
            }
        }
        self.hashed = numbers.end;
    }
}

impl From<EndQueue> for Ends {
    fn from(queue: EndQueue) -> Self {
        let (mut by_id, numbers) = (HashIndex::new(), queue.0.numbers());
        for (end, number) in queue.iter().zip(numbers.clone()) {
            by_id.insert(end.id.0, number);
        }
        Self { queue, by_id, hashed: numbers.end }
    }
}

impl BorshSerialize for EndQueue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let numbers = self.0.numbers();
        (numbers.end - numbers.start).serialize(writer)?;
        self.iter().try_for_each(|end| end.serialize(writer))
    }
}

impl BorshDeserialize for EndQueue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut queue = Self::default();
        for _ in 0..u64::deserialize_reader(reader)? {
            queue.push(End::deserialize_reader(reader)?);
        }
        Ok(queue)
    }
}

impl BorshSerialize for Ends {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.queue.serialize(writer)
    }
}

impl BorshDeserialize for Ends {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        EndQueue::deserialize_reader(reader).map(Self::from)
    }
}

//! The ids that ended in the last minute, each with its final row.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_index::HashIndex;
use veil_market::{Cause, RowId, TICKET_LIFETIME, Time};
use veil_protocol::Commitment;

use crate::pages::Pages;
use crate::row::Shown;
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

#[derive(Default)]
pub struct Ends {
    /// The oldest is first.
    queue: Pages<End>,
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

impl Ends {
    #[inline]
    pub fn find(&self, id: &RowId) -> Option<&End> {
        self.by_id.get(&id.0).map(|number| &self.queue[number])
    }

    /// Its id must not be here yet.
    pub fn push(&mut self, end: End) {
        self.by_id.insert(end.id.0, self.queue.push_back(end));
    }

    /// Takes out up to `most` of the oldest ends, if every ticket that could have opened their rows
    /// has lapsed.
    pub fn forget(&mut self, now: Time, most: u64) -> Vec<End> {
        let old =
            self.queue.iter().take(most as usize).take_while(|end| end.at + TICKET_LIFETIME < now);
        let ends = Vec::from_iter((0..old.count()).map_while(|_| self.queue.pop_front()));
        for some in ends.chunks(PREFETCHED_ENDS) {
            self.prefetch(some.iter().map(|end| &end.id));
            some.iter().for_each(|end| _ = self.by_id.remove(&end.id.0));
        }
        ends
    }

    pub fn prefetch<'a>(&self, ids: impl Iterator<Item = &'a RowId>) {
        self.by_id.prefetch(ids.map(|id| &id.0));
    }

    /// See [`Shown::take_note`].
    pub fn take_notes(&mut self, successors: &[Commitment]) {
        let numbers = self.queue.numbers();
        for number in self.hashed.max(numbers.start)..numbers.end {
            if let Some(row) = &mut self.queue[number].row {
                row.take_note(successors);
            }
        }
        self.hashed = numbers.end;
    }
}

impl BorshSerialize for Ends {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let numbers = self.queue.numbers();
        (numbers.end - numbers.start).serialize(writer)?;
        self.queue.iter().try_for_each(|end| end.serialize(writer))
    }
}

impl BorshDeserialize for Ends {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut ends = Self { hashed: u64::deserialize_reader(reader)?, ..Self::default() };
        for _ in 0..ends.hashed {
            ends.push(End::deserialize_reader(reader)?);
        }
        Ok(ends)
    }
}

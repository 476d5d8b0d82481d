//! The entries of the desk's log.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::{Fact, Record, Status};
use veil_market::{Cause, OrderId};
use zeroize::Zeroizing;

use super::views::OrderFill;

pub(super) const ENDED_LISTED: usize = 1024;
const CHECKPOINT: u8 = 1;

/// Each is stored with its number, which counts from 1.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(super) enum Entry {
    Record(Box<Record>),
    Checkpoint(Box<Record>, Index) = CHECKPOINT,
    OldFills(Vec<(OrderId, Vec<OrderFill>)>),
    /// It starts each new file, so that the loss of the older one is noticed.
    Continued,
}

/// What the archive cannot list by itself.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Index {
    /// The orders that ended last, the oldest first.
    pub ended: VecDeque<OrderId>,
    /// Those that the upgrade ended.
    pub upgraded: BTreeSet<OrderId>,
    pub last_fill: u64,
    pub last_spend: u64,
}

/// An entry that a start may never need. Decoding makes the key of each of its notes again, which is slow.
pub(super) struct EncodedEntry(Zeroizing<Vec<u8>>);

impl EncodedEntry {
    pub fn is_checkpoint(&self) -> bool {
        self.0.first() == Some(&CHECKPOINT)
    }

    pub fn decode(&self) -> Option<Entry> {
        borsh::from_slice(&self.0).ok()
    }
}

impl BorshDeserialize for EncodedEntry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Zeroizing::new(Vec::new());
        reader.read_to_end(&mut bytes)?;
        Ok(Self(bytes))
    }
}

impl Index {
    pub fn add(&mut self, record: &Record) {
        self.last_fill = record.fills.last().map_or(self.last_fill, |fill| fill.sequence);
        self.last_spend = record.spends.last().map_or(self.last_spend, |spend| spend.sequence);
        for (_, fact) in &record.facts {
            let Fact::Order(past) = fact else { continue };
            if past.summary.status == Status::Ended(Some(Cause::Upgraded)) {
                self.upgraded.insert(past.summary.id);
            } else {
                self.upgraded.remove(&past.summary.id);
            }
            self.ended.extend(past.summary.has_opened.then_some(past.summary.id));
        }
        self.ended.drain(..self.ended.len().saturating_sub(ENDED_LISTED));
    }
}

//! Which accounts have records in each stretch of blocks.

use std::collections::HashSet;
use std::io;

use borsh::BorshDeserialize;
use veil_api::ledger::{Fingerprint, PAGE_BYTES, REQUEST_ITEMS_MAX, proto};
use veil_protocol::{AccountId, Height};

use crate::archive::Records;

/// The owner of each record in a file.
#[derive(Default)]
pub(super) struct Owners {
    pub(super) fingerprints: Vec<Fingerprint>,
    /// The numbers of the records that are for everyone, in order.
    pub(super) public: Vec<u64>,
    /// Each block that has records, with the number of its first.
    pub(super) blocks: Vec<(Height, usize)>,
}

/// A kind of record that belongs to one account, or else is for everyone.
pub(super) trait Owned: BorshDeserialize {
    fn owner(&self) -> Option<AccountId>;

    fn height(&self) -> Height;
}

impl Owners {
    pub fn fingerprints(&self) -> &[Fingerprint] {
        &self.fingerprints
    }

    /// The number of the first record in a block after `height`.
    pub(super) fn first_after(&self, height: Height) -> u64 {
        let later = self.blocks.get(self.blocks.partition_point(|block| block.0 <= height));
        later.map_or(self.fingerprints.len(), |(_, start)| *start) as u64
    }

    /// Each block after `height` that has records, and whose they are.
    pub(super) fn blocks_after(
        &self,
        height: Height,
    ) -> impl Iterator<Item = (Height, &[Fingerprint])> {
        let blocks = &self.blocks[self.blocks.partition_point(|block| block.0 <= height)..];
        let ends = blocks.iter().skip(1).map(|(_, start)| *start).chain([self.fingerprints.len()]);
        let owners = |(&(height, start), end)| (height, &self.fingerprints[start..end]);
        blocks.iter().zip(ends).map(owners)
    }

    /// Returns whether there was one.
    pub(super) fn read_page<T: Owned>(
        &mut self,
        records: &Records,
        fingerprint: impl Fn(&T) -> Fingerprint,
    ) -> io::Result<bool> {
        let first = self.fingerprints.len() as u64;
        let page = records.read(first..records.count(), PAGE_BYTES as u64)?;
        for (record, number) in page.iter().zip(first..) {
            let record = T::try_from_slice(record)?;
            if self.blocks.last().is_none_or(|(height, _)| *height != record.height()) {
                self.blocks.push((record.height(), number as usize));
            }
            self.fingerprints.push(fingerprint(&record));
            self.public.extend(record.owner().is_none().then_some(number));
        }
        Ok(!page.is_empty())
    }

    pub(super) fn page<T: Owned>(
        &self,
        records: &Records,
        accounts: &[AccountId],
        (after, cursor): (Height, u64),
    ) -> io::Result<proto::AccountPageReply> {
        let cursor = cursor.max(self.first_after(after));
        let wanted: HashSet<_, foldhash::fast::RandomState> =
            accounts.iter().map(Fingerprint::from).collect();
        let known = self.fingerprints.iter().zip(0..records.count()).skip(cursor as usize);
        let own = known.filter(|(it, _)| wanted.contains(it)).map(|(_, number)| number);
        let public = &self.public[self.public.partition_point(|number| *number < cursor)..];
        let public = public.iter().copied().filter(|number| *number < records.count());
        let mut numbers =
            Vec::from_iter(own.take(REQUEST_ITEMS_MAX).chain(public.take(REQUEST_ITEMS_MAX)));
        numbers.sort_unstable();
        numbers.dedup();
        let (mut reply, mut bytes) = (proto::AccountPageReply::default(), 0);
        for (number, count) in numbers.into_iter().zip(1..) {
            let record = records.get(number)?;
            bytes += record.len();
            if T::try_from_slice(&record)?.owner().is_none_or(|owner| accounts.contains(&owner)) {
                reply.records.push(record);
            }
            if count == REQUEST_ITEMS_MAX || bytes >= PAGE_BYTES {
                reply.next_cursor = Some(number + 1);
                break;
            }
        }
        Ok(reply)
    }
}

//! Finding a few accounts' records among everyone's.

use std::collections::HashSet;
use std::io;

use borsh::BorshDeserialize;
use veil_api::ledger::{Fingerprint, PAGE_BYTES, REQUEST_ITEMS_MAX, proto};
use veil_chain::{Arrival, Movement};
use veil_protocol::{AccountId, Height, InboxEntry};

use super::Index;
use crate::archive::Records;

/// Whose each record of a file is.
#[derive(Default)]
pub(super) struct Owners {
    fingerprints: Vec<Fingerprint>,
    /// The numbers of the records that are for everyone, in order.
    public: Vec<u64>,
    /// Each block that has records, with the number of its first.
    blocks: Vec<(Height, usize)>,
}

/// A kind of record that belongs to one account, or else is for everyone.
pub(super) trait Owned: BorshDeserialize {
    fn owner(&self) -> Option<AccountId>;

    fn height(&self) -> Height;
}

impl Owned for Movement {
    fn owner(&self) -> Option<AccountId> {
        Some(self.account)
    }

    fn height(&self) -> Height {
        self.height
    }
}

impl Owned for Arrival {
    fn owner(&self) -> Option<AccountId> {
        self.entry.deposit().map(|deposit| deposit.account)
    }

    fn height(&self) -> Height {
        self.height
    }
}

impl Index {
    /// A page of the inbox without other accounts' deposits.
    pub fn own_inbox(
        &self,
        accounts: &[AccountId],
        cursor: u64,
    ) -> io::Result<proto::AccountPageReply> {
        self.inbox.read().page::<Arrival>(self.archive.inbox(), accounts, cursor)
    }

    pub fn statement(
        &self,
        accounts: &[AccountId],
        cursor: u64,
    ) -> io::Result<proto::AccountPageReply> {
        self.movements.read().page::<Movement>(self.archive.movements(), accounts, cursor)
    }

    /// A page of [`veil_api::ledger::LedgerClient::movers`].
    pub fn movers(&self, after: Height, last: Height) -> Vec<(Height, Vec<Fingerprint>)> {
        let Owners { fingerprints, blocks, .. } = &*self.movements.read();
        let blocks = &blocks[blocks.partition_point(|(height, _)| *height <= after)..];
        let ends = blocks.iter().skip(1).map(|(_, start)| *start).chain([fingerprints.len()]);
        let fits = |&&(height, start): &&(Height, usize)| {
            height <= last && start - blocks[0].1 < PAGE_BYTES / 16
        };
        let page = blocks.iter().take_while(fits).zip(ends);
        page.map(|(&(height, start), end)| (height, fingerprints[start..end].into())).collect()
    }

    /// Takes in the archive's new inbox entries and movements.
    pub(super) fn read_owners(&self) -> io::Result<()> {
        let of_entry = |arrival: &Arrival| match arrival.entry {
            InboxEntry::Deposit(deposit) => (&deposit.account).into(),
            InboxEntry::Exit(exit) => (&exit.nullifier).into(),
        };
        while self.inbox.write().read_page(self.archive.inbox(), of_entry)? {}
        let of_movement = |movement: &Movement| (&movement.account).into();
        while self.movements.write().read_page(self.archive.movements(), of_movement)? {}
        Ok(())
    }
}

impl Owners {
    pub fn fingerprints(&self) -> &[Fingerprint] {
        &self.fingerprints
    }

    /// Returns whether there was one.
    fn read_page<T: Owned>(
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

    fn page<T: Owned>(
        &self,
        records: &Records,
        accounts: &[AccountId],
        cursor: u64,
    ) -> io::Result<proto::AccountPageReply> {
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

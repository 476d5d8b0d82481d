//! Finding a few accounts' records among everyone's.

use std::io;

use veil_api::ledger::{Fingerprint, PAGE_BYTES, proto};
use veil_chain::{Arrival, Movement};
use veil_protocol::{AccountId, Height, InboxEntry};

use super::Index;
use super::owners::{Owned, Owners};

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

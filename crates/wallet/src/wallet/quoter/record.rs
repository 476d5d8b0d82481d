//! Every fill that a quoter has told of, numbered from 1, on disk.

use std::collections::{HashMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Market, OrderId, Side};
use veil_api::ledger::ScanLeg;
use veil_protocol::Nullifier;

use crate::vault::Log;
use crate::{OrderFill, Vault, VaultError};

/// A trade of an order or quote, checked against the owner's own note.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RecordedFill {
    /// One more than that of the fill before it in this directory.
    pub sequence: u64,
    /// When the quoter heard of it, or for one that it missed, when the exchange made it.
    pub unix_ms: u64,
    /// The exchange's name for the order.
    pub order: OrderId,
    /// The maker's, if the order is one of this directory's quotes.
    pub quote: Option<String>,
    /// The order's book.
    pub market: Market,
    /// The order's side.
    pub side: Side,
    /// The base units of the fee token that the owner paid.
    pub fee: i64,
    /// The amounts and the receipt.
    pub fill: OrderFill,
    /// What the wallet needs to follow its note, unless the wallet found it first.
    pub(super) leg: Option<ScanLeg>,
}

pub(super) struct Record {
    name: String,
    log: Log,
    /// A file that has this many is put away.
    file_fills: u64,
    /// Those of the file that grows.
    newest: Vec<RecordedFill>,
    last: u64,
    /// The note that each fill spent.
    spent: HashSet<Nullifier>,
    counts: HashMap<OrderId, u32>,
}

/// Where some fills are to be read.
pub(super) enum Page {
    Here(Vec<RecordedFill>),
    PutAway { name: String, fills: u64 },
}

impl Record {
    pub const FILE_FILLS: u64 = 4096;

    pub fn open(vault: &Vault, name: &str, file_fills: u64) -> Result<Self, VaultError> {
        let (log, [_, newest]) = vault.log::<RecordedFill>(name)?;
        let (last, spent, counts) = Default::default();
        let name = name.to_owned();
        let mut record = Self { name, log, file_fills, newest: Vec::new(), last, spent, counts };
        while vault.dir().join(record.file_after(record.last)).exists() {
            let page = Page::PutAway { name: record.file_after(record.last), fills: file_fills };
            page.read(vault)?.iter().for_each(|fill| record.count(fill));
        }
        if newest.first().is_some_and(|first| first.sequence != record.last + 1) {
            return Err(VaultError::Damaged(vault.dir().join(record.file_after(record.last))));
        }
        newest.iter().for_each(|fill| record.count(fill));
        Ok(Self { newest, ..record })
    }

    /// The fills after number `after`, for any process. One that a quoter is writing may be left out.
    pub fn read_after(
        vault: &Vault,
        name: &str,
        after: u64,
    ) -> Result<Vec<RecordedFill>, VaultError> {
        let put_away = (after / Self::FILE_FILLS..).map(|number| format!("{name}-{number}"));
        let exists = |name: &String| vault.dir().join(name).exists();
        let mut fills = Vec::new();
        for file in put_away.take_while(exists).chain([name.into()]) {
            for fill in vault.read_log::<RecordedFill>(&file)? {
                if fill.sequence == after + fills.len() as u64 + 1 {
                    fills.push(fill);
                }
            }
        }
        Ok(fills)
    }

    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn has(&self, spent: &Nullifier) -> bool {
        self.spent.contains(spent)
    }

    pub fn fills_of(&self, order: OrderId) -> u32 {
        self.counts.get(&order).map_or(0, |count| *count)
    }

    /// Gives `fill` its number, unless it has one. Tell nobody of it before a [`Self::sync`].
    pub fn add(&mut self, fill: RecordedFill) -> std::io::Result<Option<RecordedFill>> {
        if self.has(&fill.fill.spent) {
            return Ok(None);
        }
        if self.newest.len() as u64 == self.file_fills {
            self.log.put_away(&self.file_after(self.last - 1))?;
            self.newest.clear();
        }
        let fill = RecordedFill { sequence: self.last + 1, ..fill };
        self.log.append(&fill)?;
        self.count(&fill);
        self.newest.push(fill.clone());
        Ok(Some(fill))
    }

    pub fn sync(&self) -> impl Future<Output = std::io::Result<()>> + use<> {
        self.log.sync()
    }

    /// The page that has the fill after number `after`.
    pub fn page(&self, after: u64) -> Page {
        match after.checked_sub(self.last - self.newest.len() as u64) {
            Some(skipped) => {
                Page::Here(self.newest.iter().skip(skipped as usize).cloned().collect())
            }
            None => Page::PutAway { name: self.file_after(after), fills: self.file_fills },
        }
    }

    fn count(&mut self, fill: &RecordedFill) {
        self.last = fill.sequence;
        self.spent.insert(fill.fill.spent);
        *self.counts.entry(fill.order).or_default() += 1;
    }

    fn file_after(&self, sequence: u64) -> String {
        format!("{}-{}", self.name, sequence / self.file_fills)
    }
}

impl Page {
    pub fn read(self, vault: &Vault) -> Result<Vec<RecordedFill>, VaultError> {
        match self {
            Self::Here(fills) => Ok(fills),
            Self::PutAway { name, fills } => match vault.read_log(&name)? {
                read if read.len() as u64 == fills => Ok(read),
                _ => Err(VaultError::Damaged(vault.dir().join(name))),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Asset, PublicKey};

    use super::*;

    fn fill(size: u8) -> RecordedFill {
        let spent = Nullifier::of_key(&PublicKey([size; 32]));
        let fill = OrderFill { size: size.into(), value: 1, receipt: None, spent };
        let (order, market) = (OrderId(7), Market { base: Asset(1), quote: Asset(2) });
        RecordedFill {
            sequence: 0,
            unix_ms: 0,
            order,
            quote: None,
            market,
            side: Side::Buy,
            fee: 0,
            fill,
            leg: None,
        }
    }

    #[test]
    fn each_fill_keeps_one_number_through_restarts_and_a_lost_file_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let open = || Record::open(&vault, "fills", 3);
        for size in 1..=8 {
            let mut record = open().unwrap();
            assert_eq!(record.add(fill(size)).unwrap().unwrap().sequence, u64::from(size));
            assert!(record.add(fill(1)).unwrap().is_none());
        }
        let record = open().unwrap();
        let sizes = |after| {
            Vec::from_iter(record.page(after).read(&vault).unwrap().iter().map(|it| it.fill.size))
        };
        assert_eq!([2, 3, 7, 8].map(sizes), [vec![1, 2, 3], vec![4, 5, 6], vec![8], vec![]]);
        assert_eq!(record.fills_of(OrderId(7)), 8);

        std::fs::remove_file(dir.path().join("fills-1")).unwrap();
        assert!(matches!(open(), Err(VaultError::Damaged(_))));
    }
}

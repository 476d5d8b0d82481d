//! Every fill that a quoter has told of, numbered from 1, on disk.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Ending, Market, OrderId, Side};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Asset, Commitment, Nullifier, Promise, Receipt};

use crate::vault::Log;
use crate::{Order, OrderFill, OrderState, Vault, VaultError};

/// How far past their deadlines a start looks at fills again, in case the last quoter was behind.
const RECHECKED_BLOCKS: u32 = 50;
/// Stored for a fill that has none, as every entry of version 3 has one.
const NO_ORDER: OrderId = OrderId(u64::MAX);

/// A trade of an order or quote, checked against the owner's own note.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RecordedFill {
    /// One more than that of the fill before it in this directory.
    pub sequence: u64,
    /// When the quoter heard of it, or for one that it missed, when the exchange made it.
    pub unix_ms: u64,
    /// The exchange's name for the order, unless no exchange remembered the fill. Its market is then
    /// named as the record last named it, or else with the later token first.
    #[borsh(serialize_with = "write_order", deserialize_with = "read_order")]
    pub order: Option<OrderId>,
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
    #[borsh(deserialize_with = "since_version_4")]
    pub(super) leg: Option<ScanLeg>,
    /// The number of an earlier fill that the operator has given up. This entry is then no trade, but
    /// takes that one back: it has the same amounts, the other side, and no fee or receipt.
    #[borsh(deserialize_with = "since_version_4")]
    pub voids: Option<u64>,
}

/// A fill that may yet be given up.
#[derive(Clone)]
pub(super) struct Unsettled {
    pub sequence: u64,
    pub spent: Nullifier,
    pub promise: Promise,
}

pub(super) struct Record {
    name: String,
    log: Log,
    /// A file that has this many is put away.
    file_fills: u64,
    /// Those of the file that grows.
    newest: Vec<RecordedFill>,
    last: u64,
    /// Each fill that stands, by the note that it spent.
    spent: HashMap<Nullifier, Counted>,
    unsettled: BTreeMap<u64, Unsettled>,
    counts: HashMap<Option<OrderId>, u32>,
    /// Each as it was last named.
    markets: HashSet<Market>,
}

struct Counted {
    sequence: u64,
    /// What it gave and got.
    amounts: (u64, u64),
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
        let (last, spent, unsettled, counts, markets) = Default::default();
        let name = name.to_owned();
        let mut record = Self {
            name,
            log,
            file_fills,
            newest: Vec::new(),
            last,
            spent,
            unsettled,
            counts,
            markets,
        };
        while vault.dir().join(record.file_after(record.last)).exists() {
            let page = Page::PutAway { name: record.file_after(record.last), fills: file_fills };
            page.read(vault)?.iter().for_each(|fill| record.recount(fill));
        }
        if newest.first().is_some_and(|first| first.sequence != record.last + 1) {
            return Err(VaultError::Damaged(vault.dir().join(record.file_after(record.last))));
        }
        newest.iter().for_each(|fill| record.recount(fill));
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

    /// Whether it has the fill that spent `spent`. A rebuild can free a note for another trade, which
    /// only their receipts tell apart.
    pub fn has(&self, spent: &Nullifier, receipt: Option<&Receipt>) -> bool {
        self.spent.contains_key(spent) && self.rival(spent, receipt).is_none()
    }

    /// The number of another fill of the same note. Only one of the two can settle.
    pub fn rival(&self, spent: &Nullifier, receipt: Option<&Receipt>) -> Option<u64> {
        let Unsettled { sequence, promise, .. } =
            self.unsettled.get(&self.spent.get(spent)?.sequence)?;
        (successor_in(promise, spent) != successor_in(&receipt?.promise, spent))
            .then_some(*sequence)
    }

    pub fn unsettled(&self) -> impl Iterator<Item = &Unsettled> {
        self.unsettled.values()
    }

    pub fn note_settled(&mut self, sequence: u64) {
        self.unsettled.remove(&sequence);
    }

    pub fn fills_of(&self, order: OrderId) -> u32 {
        self.counts.get(&Some(order)).map_or(0, |count| *count)
    }

    /// The market of two assets, for a fill whose order is not known.
    pub fn market_of(&self, one: Asset, other: Asset) -> Market {
        let usual = Market { base: one.max(other), quote: one.min(other) };
        if self.markets.contains(&usual.inverse()) { usual.inverse() } else { usual }
    }

    /// Leaves `order`, as its exchange reports it, the fills that are here and their true amounts.
    pub fn check(&self, order: &mut Order) {
        let (reported, side, mut seen) = (order.fills.len(), order.terms.side, HashSet::new());
        order.fills.retain(|it| self.has(&it.spent, it.receipt.as_ref()) && seen.insert(it.spent));
        for fill in &mut order.fills {
            let (give, get) = self.spent[&fill.spent].amounts;
            (fill.size, fill.value) = side.give_and_get(give, get);
        }
        let is_short =
            order.state == OrderState::Ended(Ending::Filled) && order.filled() < order.terms.size;
        if order.fills.len() < reported.max(self.fills_of(order.id) as usize) || is_short {
            order.state = OrderState::Sent;
        }
    }

    /// Gives `fill` its number, unless its note has a fill. Tell nobody of it before a [`Self::sync`].
    pub fn add(&mut self, fill: RecordedFill) -> std::io::Result<Option<RecordedFill>> {
        let standing = self.spent.get(&fill.fill.spent).map(|it| it.sequence);
        if standing != fill.voids {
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

    pub fn written(&self) -> impl Future<Output = std::io::Result<()>> + use<> {
        self.log.written()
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
        let (sequence, spent) = (fill.sequence, fill.fill.spent);
        let count = self.counts.entry(fill.order).or_default();
        if let Some(voided) = fill.voids {
            *count -= 1;
            self.spent.remove(&spent);
            self.unsettled.remove(&voided);
            return;
        }
        *count += 1;
        let amounts = fill.side.give_and_get(fill.fill.size, fill.fill.value);
        self.spent.insert(spent, Counted { sequence, amounts });
        self.markets.remove(&fill.market.inverse());
        self.markets.insert(fill.market);
        if let Some(Receipt { promise, .. }) = fill.fill.receipt.clone() {
            self.unsettled.insert(sequence, Unsettled { sequence, spent, promise });
        }
    }

    /// The quoter that recorded `fill` had judged those whose deadlines had passed by then.
    fn recount(&mut self, fill: &RecordedFill) {
        let height = fill.fill.receipt.as_ref().map_or(0, |receipt| receipt.promise.height());
        while let Some(oldest) = self.unsettled.first_entry()
            && oldest.get().promise.deadline + RECHECKED_BLOCKS < height
        {
            oldest.remove();
        }
        self.count(fill);
    }

    fn file_after(&self, sequence: u64) -> String {
        format!("{}-{}", self.name, sequence / self.file_fills)
    }
}

impl RecordedFill {
    /// The entry that takes it back.
    pub(super) fn voided(self, unix_ms: u64) -> Self {
        let (side, voids) = (self.side.opposite(), Some(self.sequence));
        let fill = OrderFill { receipt: None, ..self.fill };
        Self { unix_ms, side, fee: 0, fill, leg: None, voids, ..self }
    }
}

/// What the action of `promise` makes of the note `spent`.
pub(super) fn successor_in(promise: &Promise, spent: &Nullifier) -> Option<Commitment> {
    promise.legs.iter().find(|leg| leg.nullifier == *spent).map(|leg| leg.commitment)
}

fn write_order(order: &Option<OrderId>, writer: &mut impl io::Write) -> io::Result<()> {
    order.unwrap_or(NO_ORDER).serialize(writer)
}

fn read_order(reader: &mut impl Read) -> io::Result<Option<OrderId>> {
    Ok(Some(OrderId::deserialize_reader(reader)?).filter(|order| *order != NO_ORDER))
}

/// An entry of version 3 ends before this field.
fn since_version_4<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut tag = [0];
    match reader.read(&mut tag)? {
        0 => Ok(None),
        _ => Option::deserialize_reader(&mut tag.chain(reader)),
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
    use veil_api::exchange::{Kind, LimitOrder, Rate};
    use veil_protocol::{ChainId, PublicKey, ReceiptLeg, SigningKey};

    use super::*;

    fn fill(size: u8) -> RecordedFill {
        let spent = Nullifier::of_key(&PublicKey([size; 32]));
        let fill = OrderFill { size: size.into(), value: 1, receipt: None, spent };
        let (order, market) = (Some(OrderId(7)), Market { base: Asset(1), quote: Asset(2) });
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
            voids: None,
        }
    }

    #[test]
    fn a_fill_that_was_given_up_is_taken_back_and_its_note_can_fill_again() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let [given_up, real] = [1, 2].map(|made| {
            let mut fill = fill(1);
            let commitment = borsh::from_slice(&[made; 32]).unwrap();
            let legs = vec![ReceiptLeg { nullifier: fill.fill.spent, commitment, position: 0 }];
            let promise = Promise { batch: 0, index: 0, deadline: 60, legs };
            fill.fill.receipt =
                Some(promise.sign(&ChainId([0; 32]), &SigningKey::from_bytes(&[1; 32])));
            fill
        });
        let open = || Record::open(&vault, "fills", 3).unwrap();
        let has =
            || [&given_up, &real].map(|it| open().has(&it.fill.spent, it.fill.receipt.as_ref()));
        let first = open().add(given_up.clone()).unwrap().unwrap();
        assert_eq!(has(), [true, false]);
        assert_eq!(open().rival(&real.fill.spent, real.fill.receipt.as_ref()), Some(1));

        let void = open().add(first.clone().voided(0)).unwrap().unwrap();
        assert_eq!((void.sequence, void.voids, void.side), (2, Some(1), Side::Sell));
        assert_eq!(open().add(real.clone()).unwrap().unwrap().sequence, 3);
        assert!(open().add(first.voided(0)).unwrap().is_none());
        assert_eq!((has(), open().fills_of(OrderId(7))), ([false, true], 1));
    }

    #[test]
    fn a_cancelled_order_has_only_the_recorded_fills_with_their_true_amounts() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut record = Record::open(&vault, "fills", 3).unwrap();
        let RecordedFill { market, side, fill: real, .. } = record.add(fill(5)).unwrap().unwrap();
        let (price, kind) = (Rate::new(1, 1).unwrap(), Kind::GoodTillTime);
        let terms = LimitOrder { market, side, size: 9, price, kind, expiry: 0 };
        let checked = |fills: &[&OrderFill], ending| {
            let (fills, state) =
                (fills.iter().copied().cloned().collect(), OrderState::Ended(ending));
            let mut order = Order { id: OrderId(7), terms, at_market: false, fills, state };
            record.check(&mut order);
            (order.filled(), order.state)
        };
        let (inflated, invented) = (OrderFill { size: 9, ..real.clone() }, fill(2).fill);
        assert_eq!(
            checked(&[&inflated], Ending::Cancelled),
            (5, OrderState::Ended(Ending::Cancelled))
        );
        assert_eq!(checked(&[&inflated], Ending::Filled), (5, OrderState::Sent));
        assert_eq!(checked(&[&real, &invented], Ending::Cancelled), (5, OrderState::Sent));
        assert_eq!(checked(&[&real, &real], Ending::Cancelled), (5, OrderState::Sent));
        assert_eq!(checked(&[], Ending::Cancelled), (0, OrderState::Sent));
    }

    #[test]
    fn an_entry_of_version_3_is_read_as_a_fill() {
        let whole = borsh::to_vec(&fill(5)).unwrap();
        let old: RecordedFill = borsh::from_slice(&whole[..whole.len() - 2]).unwrap();
        assert_eq!(borsh::to_vec(&old).unwrap(), whole);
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

        drop(record);
        std::fs::remove_file(dir.path().join("fills-1")).unwrap();
        assert!(matches!(open(), Err(VaultError::Damaged(_))));
    }
}

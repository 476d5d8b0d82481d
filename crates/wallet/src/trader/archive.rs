//! What is past: ended orders, request ids, fills and spends. It is only ever read by key.
//!
//! What the log has gained since its last checkpoint is in memory, and the rest is in a B-tree on
//! disk. So neither a start nor the memory grows with the wallet's past.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use redb::{
    Database, ReadOnlyDatabase, ReadTransaction, ReadableDatabase, ReadableTable,
    ReadableTableMetadata, TableDefinition,
};
use veil_desk::{Fact, Fill, History, Record, Spend, Status, Subject, Summary, Tag};
use veil_market::OrderId;

use super::pages::TreeFile;
use super::shelves::{Shelf, Shelves};
use super::views::OrderFill;
use crate::{Vault, VaultError};

const TABLE: TableDefinition<Key, &[u8]> = TableDefinition::new("past");
/// The number of the last of the log's entries that the tree has.
const FILED: TableDefinition<(), u64> = TableDefinition::new("filed");
const FLEETING_KEPT: u64 = 100_000;
/// Once this much waits in memory, the log waits for the archive.
const UNFILED_BYTES_MAX: usize = 16 << 20;
/// Larger values fill a page of the tree alone, so filing many of them together saves nothing.
const SMALL_VALUE_BYTES: usize = 2 << 10;
/// The most fills or spends in one reply.
const PAGE: u64 = 4096;
/// The most fills of an order that are read without a thread for it.
const QUICK_FILLS_MAX: u32 = 64;

/// A keyed hash of a [`Shelf`], and a number on that shelf.
type Key = (u128, u64);
type Table = redb::ReadOnlyTable<Key, &'static [u8]>;

/// Facts of a kind that is forgotten, the oldest first, once there are more than [`FLEETING_KEPT`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fleeting {
    /// The outcome of a call that sets quotes.
    Quotes,
    /// What takes a receipted action back. It is also kept for a day, by when that has settled.
    Undo,
}

#[derive(Default)]
struct Layer {
    last_entry: u64,
    bytes: usize,
    values: BTreeMap<Key, Vec<u8>>,
    fleeting: BTreeMap<Fleeting, Vec<Key>>,
}

pub(super) struct Archive {
    vault: Vault,
    shelves: Shelves,
    file: TreeFile,
    recent: Mutex<Recent>,
    /// The tree as of its last filing. Each new read of it would take locks on the file.
    table: Mutex<Option<Arc<Table>>>,
    tree: RwLock<Tree>,
    /// The numbers of the last fill and the last spend that are synced. No later one is served.
    pub last_fill: AtomicU64,
    pub last_spend: AtomicU64,
    /// The desk has asked for a fact that could not be read, so it must not go on.
    pub fault: Mutex<Option<String>>,
}

#[derive(Default)]
struct Recent {
    /// Each ends at a checkpoint, and waits to be filed. The oldest comes first.
    closed: VecDeque<Arc<Layer>>,
    open: Layer,
}

enum Tree {
    Unmade,
    Own(Database),
    Shared(ReadOnlyDatabase),
    /// It could not be opened.
    Lost,
}

/// The desk's way into the archive.
pub(super) struct Facts(pub Arc<Archive>);

impl Archive {
    /// The file `name` exists once the log has had a checkpoint. A desk that saves nothing is not its
    /// owner, and does without it if it must.
    pub fn open(
        vault: &Vault,
        name: &str,
        exists: bool,
        is_owner: bool,
    ) -> Result<Self, VaultError> {
        let file = TreeFile::new(vault.dir().join(name));
        let tree = match (exists, is_owner) {
            (false, _) => Tree::Unmade,
            (true, true) => Tree::Own(file.open().map_err(|error| file.failed(error))?),
            (true, false) => file.open_to_read().map_or(Tree::Lost, Tree::Shared),
        };
        Ok(Self {
            vault: vault.share(),
            shelves: Shelves::new(vault),
            file,
            recent: Mutex::default(),
            table: Mutex::default(),
            tree: tree.into(),
            last_fill: AtomicU64::new(0),
            last_spend: AtomicU64::new(0),
            fault: Mutex::default(),
        })
    }

    pub fn add(&self, record: &Record) {
        for (subject, fact) in &record.facts {
            let key = self.put(&Shelf::Fact(*subject), 0, fact);
            if let Some(kind) = Fleeting::of(fact) {
                self.recent.lock().open.fleeting.entry(kind).or_default().push(key);
            }
        }
        for fill in &record.fills {
            self.put(&Shelf::Fills, fill.sequence, fill);
            if let Some(tag) = fill.tag {
                self.put(&Shelf::Tagged(tag), fill.sequence, &fill.sequence);
            }
        }
        for spend in &record.spends {
            self.put(&Shelf::Spends, spend.sequence, spend);
        }
    }

    pub fn add_old_fills(&self, orders: &[(OrderId, Vec<OrderFill>)]) {
        orders.iter().for_each(|(id, fills)| _ = self.put(&Shelf::OldFills(*id), 0, fills));
    }

    pub fn fills(&self, after: u64, most: u64) -> Result<Vec<Fill>, VaultError> {
        self.page(&Shelf::Fills, after, most, &self.last_fill)
    }

    pub fn spends(&self, after: u64) -> Result<Vec<Spend>, VaultError> {
        self.page(&Shelf::Spends, after, PAGE, &self.last_spend)
    }

    /// The fills that `order` counts, in order.
    pub fn fills_of(&self, order: &Summary) -> Result<Vec<OrderFill>, VaultError> {
        let mut fills: Vec<Fill> = Vec::new();
        for number in self.read(&Shelf::Tagged(Tag::of(order.id)), 0..=u64::MAX)? {
            fills.extend(self.read(&Shelf::Fills, number..=number)?);
        }
        let Some((_, terms)) = order.terms.filter(|_| !fills.is_empty()) else {
            return Ok(self.read(&Shelf::OldFills(order.id), 0..=0)?.pop().unwrap_or_default());
        };
        let voided = BTreeSet::from_iter(fills.iter().filter_map(|fill| fill.voids));
        fills.retain(|fill| fill.voids.is_none() && !voided.contains(&fill.sequence));
        fills.truncate(order.traded.fills as usize);
        Ok(fills.into_iter().map(|fill| OrderFill::of(fill, terms.side)).collect())
    }

    /// The same without the disk, if `order` has ended and all of its fills are still in memory.
    pub fn recent_fills_of(&self, order: &Summary) -> Option<Vec<OrderFill>> {
        let is_quick =
            matches!(order.status, Status::Ended(_)) && order.traded.fills <= QUICK_FILLS_MAX;
        let (_, terms) = order.terms.filter(|_| is_quick)?;
        let tagged = self.shelves.place_of(&Shelf::Tagged(Tag::of(order.id)));
        let all = self.shelves.place_of(&Shelf::Fills);
        let mut fills = Vec::new();
        for (_, number) in self.unfiled(&((tagged, 0)..=(tagged, u64::MAX))).into_keys() {
            let (_, bytes) = self.unfiled(&((all, number)..=(all, number))).pop_first()?;
            let fill = Fill::try_from_slice(&bytes).ok().filter(|fill| fill.voids.is_none())?;
            fills.push(OrderFill::of(fill, terms.side));
        }
        (fills.len() == order.traded.fills as usize).then_some(fills)
    }

    /// Marks a checkpoint, which follows the log's `last_entry`.
    pub fn close_layer(&self, last_entry: u64) {
        let mut recent = self.recent.lock();
        let layer = Layer { last_entry, ..std::mem::take(&mut recent.open) };
        recent.closed.push_back(layer.into());
    }

    pub fn is_filing(&self) -> bool {
        !self.recent.lock().closed.is_empty()
    }

    /// Whether the open layer should go on growing, because an earlier one is still being filed.
    pub fn is_gathering(&self) -> bool {
        let Recent { closed, open } = &*self.recent.lock();
        let room = UNFILED_BYTES_MAX.min(open.values.len() * SMALL_VALUE_BYTES);
        !closed.is_empty() && open.bytes <= room
    }

    /// How much has come since the last checkpoint.
    pub fn open_bytes(&self) -> usize {
        self.recent.lock().open.bytes
    }

    /// The last of the log's entries that the tree is known to have. Filing one again does no harm.
    pub fn last_filed(&self) -> u64 {
        let read = |transaction: ReadTransaction| {
            Ok(transaction.open_table(FILED)?.get(())?.map_or(0, |entry| entry.value()))
        };
        self.read_tree(read).unwrap_or(0)
    }

    /// A start expects the tree once the log has a checkpoint.
    pub fn make_tree_once(&self) -> io::Result<()> {
        if matches!(*self.tree.read(), Tree::Unmade) {
            let made = self.make_tree()?;
            *self.tree.write() = Tree::Own(made);
        }
        Ok(())
    }

    /// Moves the oldest closed layer to the disk, if it ends by the entry `up_to`. Its records must have
    /// been synced, so that the tree never has what a crash takes from the log.
    pub fn file_layer(&self, up_to: u64) -> io::Result<()> {
        let oldest = self.recent.lock().closed.front().cloned();
        let Some(layer) = oldest.filter(|layer| layer.last_entry <= up_to) else { return Ok(()) };
        let written = self.write(&layer);
        let mut table = self.table.lock();
        *table = None;
        if let Err(error) = written {
            // After a failed write it takes no other until it is opened again.
            let mut tree = self.tree.write();
            *tree = Tree::Lost;
            let error = self.file.failed(error);
            *tree = self
                .file
                .open()
                .map_err(|error| self.file.failed(error))
                .map_or(Tree::Lost, Tree::Own);
            return Err(io::Error::other(error));
        }
        self.recent.lock().closed.pop_front();
        Ok(())
    }

    fn make_tree(&self) -> io::Result<Database> {
        let with_table = || {
            let tree = self.file.create()?;
            let transaction = tree.begin_write()?;
            transaction.open_table(TABLE)?;
            transaction.commit()?;
            Ok::<_, redb::Error>(tree)
        };
        // The desk reads the tree while its first layer is being written.
        with_table().map_err(io::Error::other)
    }

    fn write(&self, layer: &Layer) -> Result<(), redb::Error> {
        let Tree::Own(tree) = &*self.tree.read() else { return Err(redb::Error::PreviousIo) };
        let mut transaction = tree.begin_write()?;
        // A start after a crash would otherwise read the whole tree.
        transaction.set_quick_repair(true);
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in &layer.values {
            table.insert(key, &self.vault.seal(key, value)[..])?;
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        for (kind, keys) in &layer.fleeting {
            let (queue, least_seconds) = kind.queue();
            let mut queue = transaction.open_table(queue)?;
            let next = queue.last()?.map_or(0, |(number, _)| number.value() + 1);
            for (number, key) in (next..).zip(keys) {
                queue.insert(number, (now, *key))?;
            }
            while queue.len()? > FLEETING_KEPT {
                let oldest = queue.first()?.map(|(_, entry)| entry.value());
                let Some((_, key)) = oldest.filter(|(filed, _)| filed + least_seconds <= now)
                else {
                    break;
                };
                queue.pop_first()?;
                table.remove(key)?;
            }
        }
        drop(table);
        transaction.open_table(FILED)?.insert((), layer.last_entry)?;
        Ok(transaction.commit()?)
    }

    fn put(&self, shelf: &Shelf, number: u64, value: &impl BorshSerialize) -> Key {
        let key = (self.shelves.place_of(shelf), number);
        let bytes = borsh::to_vec(value).expect("writing to memory cannot fail");
        let open = &mut self.recent.lock().open;
        open.bytes += bytes.len();
        open.values.insert(key, bytes);
        key
    }

    fn page<T: BorshDeserialize>(
        &self,
        shelf: &Shelf,
        after: u64,
        most: u64,
        last: &AtomicU64,
    ) -> Result<Vec<T>, VaultError> {
        let count = last.load(Ordering::Acquire).saturating_sub(after).min(most).min(PAGE);
        if count == 0 {
            return Ok(Vec::new());
        }
        let page = self.read(shelf, after + 1..=after + count)?;
        (page.len() as u64 == count).then_some(page).ok_or_else(|| self.file.damaged())
    }

    fn read<T: BorshDeserialize>(
        &self,
        shelf: &Shelf,
        numbers: RangeInclusive<u64>,
    ) -> Result<Vec<T>, VaultError> {
        let place = self.shelves.place_of(shelf);
        let keys = (place, *numbers.start())..=(place, *numbers.end());
        // Memory comes first, as a layer leaves it only once the tree has it.
        let mut found = self.unfiled(&keys);
        if found.len() as u64 <= numbers.end() - numbers.start() {
            for (key, sealed) in self.filed(keys).map_err(|error| self.file.failed(error))? {
                let value = self.vault.unseal(&key, &sealed).ok_or_else(|| self.file.damaged())?;
                found.entry(key).or_insert(value);
            }
        }
        found
            .values()
            .map(|bytes| borsh::from_slice(bytes).map_err(|_| self.file.damaged()))
            .collect()
    }

    fn unfiled(&self, keys: &RangeInclusive<Key>) -> BTreeMap<Key, Vec<u8>> {
        let recent = self.recent.lock();
        let mut found = BTreeMap::new();
        for layer in recent.closed.iter().map(Arc::as_ref).chain([&recent.open]) {
            found
                .extend(layer.values.range(keys.clone()).map(|(key, value)| (*key, value.clone())));
        }
        found
    }

    fn filed(&self, keys: RangeInclusive<Key>) -> Result<Vec<(Key, Vec<u8>)>, redb::Error> {
        let Some(table) = self.table()? else { return Ok(Vec::new()) };
        let mut filed = Vec::new();
        for entry in table.range(keys)? {
            let (key, sealed) = entry?;
            filed.push((key.value(), sealed.value().to_vec()));
        }
        Ok(filed)
    }

    /// `None` until the tree has been made.
    fn table(&self) -> Result<Option<Arc<Table>>, redb::Error> {
        let mut table = self.table.lock();
        if table.is_none() {
            *table =
                self.read_tree(|transaction| Ok(Some(transaction.open_table(TABLE)?.into())))?;
        }
        Ok(table.clone())
    }

    fn read_tree<T: Default>(
        &self,
        read: impl FnOnce(ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, redb::Error> {
        match &*self.tree.read() {
            Tree::Unmade => Ok(T::default()),
            Tree::Own(tree) => read(tree.begin_read()?),
            Tree::Shared(tree) => read(tree.begin_read()?),
            Tree::Lost => Err(redb::Error::PreviousIo),
        }
    }
}

impl Fleeting {
    fn of(fact: &Fact) -> Option<Self> {
        match fact {
            Fact::Quoting { .. } | Fact::Requoting { .. } => Some(Self::Quotes),
            Fact::Spend(..) => Some(Self::Undo),
            _ => None,
        }
    }

    /// The table that numbers such facts with the Unix second of their filing, and the seconds for
    /// which each is kept at least.
    fn queue(self) -> (TableDefinition<'static, u64, (u64, Key)>, u64) {
        match self {
            Self::Quotes => (TableDefinition::new("quotes"), 0),
            Self::Undo => (TableDefinition::new("undo"), 24 * 60 * 60),
        }
    }
}

impl History for Facts {
    fn get(&self, subject: &Subject) -> Option<Fact> {
        let found = self.0.read(&Shelf::Fact(*subject), 0..=0);
        found.inspect_err(|error| *self.0.fault.lock() = Some(error.to_string())).ok()?.pop()
    }
}

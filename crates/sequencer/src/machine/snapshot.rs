//! A snapshot's files beside the batches. All are encrypted: they show which notes are spent,
//! and every open order.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::Hash;
use veil_disk::{DataKey, PieceReader, PieceWriter, uncached};
use veil_orders::{FINAL_ROW_BYTES, FrozenTable};
use veil_protocol::{ChainId, Encoded, Format, Genesis, Height};
use veil_replication::{Finding, GrowingFiles, Inspector};
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_store::{IdsSeal, KeyFileCopy, Location, Seal, SpentSet};

use super::legacy::{self, SecondSavedBook};
use super::rebuilt::{OLD_NOTES, Rebuilt, Sets};
use crate::batch_files::BatchFiles;
use crate::keeper::KeptBook;
use crate::ordering::{Backlog, Frontiers, Heights, Lineage, LiveNote, State, TableRecord};

const BOOK_FILE: &str = "book";
const HEIGHTS_FILE: &str = "heights";
const LIVE_FILE: &str = "live";
const ROWS_FILE: &str = "rows";
const TABLE_FILE: &str = "table";
/// It takes the place of that one from format level 3.
const TABLE_PIECES_FILE: &str = "table-pieces";

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedBook {
    chain: ChainId,
    /// Of the nullifier set after the last sealed batch.
    seal: Seal,
    rebuilt: Option<Rebuilt>,
    frontiers: Frontiers,
    backlog: Backlog,
    state: State,
    anchor: Option<(Height, Hash)>,
    notes_before_fence: u64,
    era: Height,
    lineage: Lineage,
    /// `None` from a release that had no order table. The snapshot then has no file for it.
    orders: Option<(TableRecord, IdsSeal)>,
}

impl Encoded for SavedBook {
    const FORMAT: Format = Format { name: "snapshot", version: 5, bytes_max: usize::MAX };

    /// Version 4 adds the four fields after `state`, and version 5 the last.
    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        match version {
            3 => Some([body, &[0; 38]].concat()),
            4 => Some([body, &[0]].concat()),
            _ => None,
        }
    }
}

/// After the last sealed batch, by position.
#[derive(BorshSerialize, BorshDeserialize)]
struct LiveNotes(Vec<LiveNote>);

impl Encoded for LiveNotes {
    const FORMAT: Format = Format { name: "live notes", version: 1, bytes_max: usize::MAX };
}

/// A snapshot has none until a final row is kept, which starts at the second format level.
#[derive(BorshSerialize, BorshDeserialize)]
struct RowsSeal(IdsSeal<FINAL_ROW_BYTES>);

impl Encoded for RowsSeal {
    const FORMAT: Format = Format { name: "seal of final rows", version: 1, bytes_max: usize::MAX };
}

/// A replica's state, with the nullifiers and the live notes after exactly its sealed batches.
pub struct Loaded {
    pub state: State,
    pub sets: Sets,
    pub live: Vec<LiveNote>,
    pub frontiers: Frontiers,
    /// The ledger's height at the last rebuild, or zero.
    pub era: Height,
    /// `None` stands for an empty table.
    pub orders: Option<SavedOrders>,
}

pub struct SavedOrders {
    /// The book's version is its version too.
    pub table: FrozenTable,
    pub record: TableRecord,
    pub ids: IdsSeal,
    pub rows: Option<IdsSeal<FINAL_ROW_BYTES>>,
}

pub fn write(
    dir: &Path,
    key: &DataKey,
    mut state: State,
    KeptBook { live, frontiers, seal }: KeptBook,
    (rebuilt, era): (Option<Rebuilt>, Height),
    SavedOrders { table, record, ids, rows }: SavedOrders,
) -> io::Result<()> {
    let (chain, backlog) = (*state.charter.chain(), std::mem::take(&mut state.backlog));
    let State { anchor, notes_before_fence, .. } = state;
    let lineage = std::mem::take(&mut state.lineage);
    write_file(dir, key, HEIGHTS_FILE, std::mem::take(&mut state.heights))?;
    write_file(
        dir,
        key,
        BOOK_FILE,
        SavedBook {
            chain,
            seal,
            rebuilt,
            frontiers,
            backlog,
            state,
            anchor,
            notes_before_fence,
            era,
            lineage,
            orders: Some((record, ids)),
        },
    )?;
    if let Some(rows) = rows {
        write_file(dir, key, ROWS_FILE, RowsSeal(rows))?;
    }
    write_table(dir, key, table)?;
    write_file(dir, key, LIVE_FILE, LiveNotes(live))
}

/// A table can take gigabytes. See `journal/table-in-pieces.md`.
fn write_table(dir: &Path, key: &DataKey, table: FrozenTable) -> io::Result<()> {
    if format_level() < THIRD_LEVEL {
        return write_table_whole(dir, key, table);
    }
    let path = dir.join(TABLE_PIECES_FILE);
    let mut pieces = PieceWriter::create(&path, key, TABLE_PIECES_FILE.as_bytes())?;
    table.serialize(&mut pieces)?;
    pieces.finish()
}

/// Release 0.6.0 reads only this form. Its one buffer never grows.
fn write_table_whole(dir: &Path, key: &DataKey, table: FrozenTable) -> io::Result<()> {
    let mut sealed = Vec::with_capacity(borsh::object_length(&table)? + DataKey::OVERHEAD);
    key.seal_onto(&mut sealed, TABLE_FILE.as_bytes(), move |plain| {
        table.serialize(plain).expect("writing to memory cannot fail")
    });
    uncached::write(&dir.join(TABLE_FILE), &sealed)
}

fn write_file(dir: &Path, key: &DataKey, name: &str, value: impl Encoded) -> io::Result<()> {
    let mut sealed = Vec::new();
    key.seal_onto(&mut sealed, name.as_bytes(), move |plain| value.encode_onto(plain));
    uncached::write(&dir.join(name), &sealed)
}

/// Also replaces `files` with the snapshot's.
///
/// Replication has checked the files' hashes. So a failure to read one means a wrong key or release,
/// and must not be reported as damage, which would discard the replica's data.
pub fn read(
    dir: &Path,
    key: &DataKey,
    genesis: &Genesis,
    nullifiers: &Location,
    files: &BatchFiles,
) -> io::Result<Loaded> {
    let plain = read_file(dir, key, BOOK_FILE)?;
    if let Some(SecondSavedBook { chain, sealed, state }) = legacy::book(&plain, genesis)? {
        check_chain(chain, genesis)?;
        let backlog = legacy::restore_batches(dir, key, state.open.number, files)?;
        let sets = SpentSet::upgrade(nullifiers, &genesis.aged, &sealed)?.into();
        let (live, frontiers) = (legacy::live_notes(dir, key)?, Frontiers::starting_at(&sealed));
        let state = State { backlog, ..state };
        return Ok(Loaded { state, sets, live, frontiers, era: 0, orders: None });
    }
    let SavedBook {
        chain,
        seal,
        rebuilt,
        frontiers,
        backlog,
        state,
        anchor,
        notes_before_fence,
        era,
        lineage,
        orders,
    } = SavedBook::decode(&plain).map_err(io::Error::other)?;
    check_chain(chain, genesis)?;
    files.restore(dir, state.open.number)?;
    let LiveNotes(live) =
        LiveNotes::decode(&read_file(dir, key, LIVE_FILE)?).map_err(io::Error::other)?;
    let heights = match dir.join(HEIGHTS_FILE).try_exists()? {
        true => Heights::decode(&read_file(dir, key, HEIGHTS_FILE)?).map_err(io::Error::other)?,
        false => Heights::default(),
    };
    let sets = Sets::open(nullifiers, &genesis.aged, &seal, rebuilt)?;
    let rows = read_rows_seal(dir, key)?;
    let with_table = |(record, ids)| {
        // The file's hash has been checked, so a failure to decode it must not be reported as damage.
        let table = read_table(dir, key).map_err(io::Error::other);
        table.map(|table| SavedOrders { table, record, ids, rows })
    };
    Ok(Loaded {
        orders: orders.map(with_table).transpose()?,
        state: State { backlog, anchor, notes_before_fence, lineage, heights, ..state },
        sets,
        live,
        frontiers,
        era,
    })
}

fn read_table(dir: &Path, key: &DataKey) -> io::Result<FrozenTable> {
    let path = dir.join(TABLE_PIECES_FILE);
    match path.try_exists()? {
        true => {
            borsh::from_reader(&mut PieceReader::open(&path, key, TABLE_PIECES_FILE.as_bytes())?)
        }
        false => borsh::from_slice(&read_file(dir, key, TABLE_FILE)?),
    }
}

fn read_rows_seal(dir: &Path, key: &DataKey) -> io::Result<Option<IdsSeal<FINAL_ROW_BYTES>>> {
    if !dir.join(ROWS_FILE).try_exists()? {
        return Ok(None);
    }
    Ok(Some(RowsSeal::decode(&read_file(dir, key, ROWS_FILE)?).map_err(io::Error::other)?.0))
}

fn read_file(dir: &Path, key: &DataKey, name: &str) -> io::Result<Vec<u8>> {
    key.read_file(&dir.join(name), name.as_bytes()).map_err(io::Error::other)
}

/// Checks a snapshot's key files against its seals.
pub struct Seals {
    pub key: DataKey,
    pub genesis: Arc<Genesis>,
    pub nullifiers: Location,
}

impl Inspector for Seals {
    fn inspect(
        &self,
        snapshot: &Path,
        files: &GrowingFiles,
        name: &str,
        bytes: Range<u64>,
    ) -> io::Result<Finding> {
        let read = |offset, into: &mut [u8]| files.read(name, offset, into);
        let (copy, plain) = (KeyFileCopy(&read), read_file(snapshot, &self.key, BOOK_FILE)?);
        let is_sound = match legacy::book(&plain, &self.genesis)? {
            Some(book) => SpentSet::can_upgrade(&self.nullifiers, &copy, &book.sealed)?,
            None => {
                let book = SavedBook::decode(&plain).map_err(io::Error::other)?;
                let rebuilt = book.rebuilt.filter(|_| name.starts_with(OLD_NOTES));
                let read = |name: &str, offset, into: &mut [u8]| files.read(name, offset, into);
                let ids = book.orders.map_or(Ok(None), |(_, ids)| ids.fits(name, &read))?;
                let rows = read_rows_seal(snapshot, &self.key)?;
                match ids.or(rows.map_or(Ok(None), |rows| rows.fits(name, &read))?) {
                    Some(is_sound) => is_sound,
                    None => rebuilt.map_or(book.seal, |rebuilt| rebuilt.old_notes).fits(&copy)?,
                }
            }
        };
        let suspects = Vec::from_iter((!is_sound).then(|| (name.to_owned(), 0..bytes.end)));
        Ok(Finding { until: bytes.end, suspects })
    }

    fn needs_every_byte(&self) -> bool {
        true
    }
}

fn check_chain(chain: ChainId, genesis: &Genesis) -> io::Result<()> {
    let advice = "the data directory belongs to another chain; check the genesis file";
    (chain == genesis.rules().chain).then_some(()).ok_or_else(|| io::Error::other(advice))
}

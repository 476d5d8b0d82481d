//! The chain's history on disk. Every replica writes the same bytes, so a replica that is behind
//! can copy the ends of another's files.
//!
//! A transaction is written once, when its block is made, so snapshots need not hold the blocks that
//! are not final yet. Those of an undone block stay in the file with nothing pointing to them.
//! Batches and scans are put together from their pieces when they are asked for.

mod cold;
mod history;
mod records;
mod volumes;

use std::io::{self, ErrorKind};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rayon::prelude::*;
use veil_api::ledger::{PAGE_BYTES, ScanBatch, proto};
use veil_chain::{
    Arrival, Block, Call, Hash, Header, Movement, Piece, Settlement, Signed, Transaction, encode,
};
use veil_disk::durable;
use veil_protocol::{Batch, Digest, Encoded, Height, PostedBatch};

pub use self::cold::{ColdStorage, Mover};
pub use self::history::{check_history, is_mixed};
pub use self::records::{Checksums, Flaw, Records, mend_flaws};
use self::volumes::Volumes;

/// Transactions go into a new file once the last has this much. Replicas must agree on it.
pub const VOLUME_BYTES: u64 = 256 << 30;
const PAGE: u64 = PAGE_BYTES as u64;
const PAGE_BLOCKS_MAX: usize = 1024;
const PAGE_BATCHES_MAX: u64 = 256;

/// A clone is a reader of the history so far.
#[derive(Clone)]
pub struct Archive {
    transactions: Volumes,
    /// A [`StoredBlock`] for each final block, from height 1.
    blocks: Records,
    /// The ids of each final block's transactions.
    ids: Records,
    /// A [`StoredBatch`] for each final batch.
    batches: Records,
    /// An [`Arrival`] for each final inbox entry.
    inbox: Records,
    /// Each final [`Movement`], since the chain has kept them.
    movements: Records,
}

/// How many records each file holds.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    transactions: u64,
    blocks: u64,
    batches: u64,
    inbox: u64,
    movements: u64,
}

/// A header, and the record of the block's first transaction.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub header: Header,
    first_transaction: u64,
}

/// A settled batch, without its bytes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredBatch {
    pub settlement: Settlement,
    pub inbox_entries: u64,
    /// An estimate of its size in a scan, by which pages are cut before anything is read.
    pub scan_bytes: u64,
}

impl Archive {
    /// Opens the history up to `extent`, and discards anything after it.
    pub fn open(dir: &Path, extent: Extent, volume_ends: &[u64]) -> io::Result<Self> {
        durable::create_dir(dir)?;
        Ok(Self {
            transactions: Volumes::open(dir, "transactions-v1", volume_ends, extent.transactions)?,
            blocks: Records::open(dir, "blocks-v1", extent.blocks)?,
            ids: Records::open(dir, "ids-v1", extent.blocks)?,
            batches: Records::open(dir, "batches-v1", extent.batches)?,
            inbox: Records::open(dir, "inbox-v1", extent.inbox)?,
            movements: Records::open(dir, "movements-v1", extent.movements)?,
        })
    }

    pub fn extent(&self) -> Extent {
        Extent {
            transactions: self.transactions.count(),
            blocks: self.blocks.count(),
            batches: self.batches.count(),
            inbox: self.inbox.count(),
            movements: self.movements.count(),
        }
    }

    /// Where each full file of transactions ends.
    pub fn volume_ends(&self) -> Vec<u64> {
        self.transactions.ends()
    }

    /// Begins a new file of transactions if the last has at least this many `bytes`.
    pub fn close_volume_at(&mut self, bytes: u64) -> io::Result<()> {
        self.transactions.close_at(bytes)
    }

    /// Each file's name, with its length at this extent.
    pub fn files(&self) -> impl Iterator<Item = (String, u64)> {
        let Self { transactions, blocks, ids, batches, inbox, movements } = self;
        transactions
            .files()
            .chain([blocks, ids, batches, inbox, movements].into_iter().flat_map(Records::files))
    }

    /// Stores the transactions of a new block.
    pub fn stage(&mut self, header: Header, transactions: &[Signed]) -> io::Result<StoredBlock> {
        let first_transaction = self.transactions.count();
        self.transactions.append(transactions.iter().map(encode))?;
        Ok(StoredBlock { header, first_transaction })
    }

    /// Makes a staged block the next of the final history.
    pub fn finalize(
        &mut self,
        block: &StoredBlock,
        ids: &[Hash],
        batches: &[StoredBatch],
        arrivals: &[Arrival],
    ) -> io::Result<()> {
        self.blocks.append([encode(block)])?;
        self.ids.append([encode(&ids)])?;
        self.batches.append(batches.iter().map(encode))?;
        self.inbox.append(arrivals.iter().map(encode))
    }

    /// Adds what the latest final block did to accounts.
    pub fn record(&mut self, movements: &[Movement]) -> io::Result<()> {
        self.movements.append(movements.iter().map(encode))
    }

    pub fn movements(&self) -> &Records {
        &self.movements
    }

    pub fn inbox(&self) -> &Records {
        &self.inbox
    }

    /// The height of the last final block.
    pub fn height(&self) -> Height {
        self.blocks.count() as Height
    }

    /// Reads a staged or final block.
    pub fn block(&self, stored: &StoredBlock) -> io::Result<Block> {
        let (volume, numbers) = self.transactions.locate(stored.records());
        let transactions = volume.read_all(numbers)?;
        let transactions = transactions.iter().map(decode).collect::<io::Result<_>>()?;
        Ok(Block { header: stored.header.clone(), transactions })
    }

    /// The ids in the final block at `height`.
    pub fn ids(&self, height: Height) -> io::Result<Vec<Hash>> {
        decode(&self.ids.get(u64::from(height) - 1)?)
    }

    /// The `index`th transaction of the final block at `height`.
    pub fn transaction(&self, height: Height, index: u32) -> io::Result<Transaction> {
        let block: StoredBlock = decode(&self.blocks.get(u64::from(height) - 1)?)?;
        decode(&self.transactions.get(block.first_transaction + u64::from(index))?)
    }

    /// The header of the final block at `height`. Genesis has no record.
    pub fn header(&self, height: Height) -> io::Result<Option<Header>> {
        let number = u64::from(height).checked_sub(1).filter(|it| *it < self.blocks.count());
        number.map(|it| Ok(decode::<StoredBlock>(&self.blocks.get(it)?)?.header)).transpose()
    }

    /// The headers of up to `count` latest final blocks, oldest first.
    pub fn last_headers(&self, count: usize) -> io::Result<Vec<Header>> {
        let end = self.blocks.count();
        let records = self.blocks.read_all(end.saturating_sub(count as u64)..end)?;
        records.iter().map(|record| Ok(decode::<StoredBlock>(record)?.header)).collect()
    }

    /// A page of final blocks from `height`, without the first `skip` transactions of that one.
    pub fn blocks_page(&self, height: Height, mut skip: u32) -> io::Result<Vec<proto::BlockPart>> {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        for number in (u64::from(height.max(1)) - 1..self.blocks.count()).take(PAGE_BLOCKS_MAX) {
            let stored: StoredBlock = decode(&self.blocks.get(number)?)?;
            let (volume, mut wanted) = self.transactions.locate(stored.records());
            wanted.start += u64::from(std::mem::take(&mut skip));
            let transactions = volume.read(wanted.clone(), PAGE - bytes)?;
            let cut_short = transactions.len() < wanted.count();
            let header = Bytes::from(encode(&stored.header));
            bytes +=
                transactions.iter().chain([&header]).map(|record| record.len() as u64).sum::<u64>();
            parts.push(proto::BlockPart { header, transactions });
            if cut_short || bytes >= PAGE {
                break;
            }
        }
        Ok(parts)
    }

    /// A page of encoded [`Arrival`]s from number `cursor`.
    pub fn inbox_page(&self, cursor: u64) -> io::Result<Vec<Bytes>> {
        self.inbox.read(cursor..self.inbox.count(), PAGE)
    }

    /// A final batch's settlement and its encoding as a [`PostedBatch`].
    pub fn batch(&self, number: u64) -> io::Result<Option<(Settlement, Vec<u8>)>> {
        if number >= self.batches.count() {
            return Ok(None);
        }
        let StoredBatch { settlement, .. } = decode(&self.batches.get(number)?)?;
        let encoded = self.posted(&settlement)?.encode();
        Ok(Some((settlement, encoded)))
    }

    /// A page of encoded [`ScanBatch`]es from number `first`.
    pub fn scan_page(&self, first: u64) -> io::Result<Vec<Bytes>> {
        let end = first.saturating_add(PAGE_BATCHES_MAX).min(self.batches.count());
        let (mut page, mut bytes) = (Vec::new(), 0);
        for record in self.batches.read(first..end, PAGE)? {
            let stored: StoredBatch = decode(&record)?;
            bytes += stored.scan_bytes;
            page.push(stored);
            if bytes >= PAGE {
                break;
            }
        }
        page.par_iter().map(|stored| Ok(encode(&self.scan(stored)?.0).into())).collect()
    }

    /// The number of final batches.
    pub fn batches(&self) -> u64 {
        self.batches.count()
    }

    /// A final batch as a scan shows it, and its nullifier root.
    pub fn scan_batch(&self, number: u64) -> io::Result<(ScanBatch, Digest)> {
        self.scan(&decode(&self.batches.get(number)?)?)
    }

    fn scan(&self, stored: &StoredBatch) -> io::Result<(ScanBatch, Digest)> {
        let StoredBatch { settlement, inbox_entries, .. } = stored;
        let posted = self.posted(settlement)?;
        let cursor = settlement.inbox_cursor;
        let arrivals = self.inbox.read_all(cursor..cursor + inbox_entries)?;
        let inbox = arrivals.iter().map(|record| Ok(decode::<Arrival>(record)?.entry));
        let inbox = inbox.collect::<io::Result<Vec<_>>>()?;
        Ok((ScanBatch::new(&posted.batch, settlement, &inbox), posted.batch.nullifier_root))
    }

    fn posted(&self, settlement: &Settlement) -> io::Result<PostedBatch> {
        let mut pieces = Vec::new();
        for place in &settlement.pieces {
            pieces.push(self.transaction(place.height, place.index)?);
        }
        let encoded = Piece::join(pieces.iter().filter_map(Transaction::piece)).map_err(damaged)?;
        match pieces[0].call() {
            Call::Piece(_) => PostedBatch::decode(&encoded),
            _ => Batch::decode(&encoded).map(PostedBatch::from),
        }
        .map_err(damaged)
    }
}

impl StoredBlock {
    fn records(&self) -> std::ops::Range<u64> {
        self.first_transaction..self.first_transaction + u64::from(self.header.transactions)
    }
}

fn decode<T: BorshDeserialize>(record: &Bytes) -> io::Result<T> {
    borsh::from_slice(record)
}

/// Stored data that passed its checksum and still makes no sense.
pub fn damaged(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        ErrorKind::InvalidData,
        format!("the ledger's stored history is damaged: {cause}"),
    )
}

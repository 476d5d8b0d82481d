//! The nullifier set's reads and writes on three storage libraries, with none of its hashing.
//!
//!     cargo run --release -- fjall|redb|rocksdb DIR ENTRIES CACHE_MIB SECONDS
//!
//! For each new key: find the key before it, which also shows that it is unspent; read the group of
//! eight leaves that holds that one; then write the key and the group. A real set would also have to
//! keep the levels above the groups. Reads run on 32 threads, and each batch is one unsynced write.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use redb::{ReadableDatabase, TableDefinition};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Pair = (Vec<u8>, Vec<u8>);
const ORDER: usize = 0;
const GROUPS: usize = 1;
const NAMES: [&str; 2] = ["order", "groups"];

trait Store: Sync {
    fn load(&self, table: usize, sorted: &mut dyn Iterator<Item = Pair>) -> Result<()>;
    fn value_up_to(&self, key: &[u8]) -> Result<Vec<u8>>;
    fn group(&self, key: &[u8]) -> Result<Vec<u8>>;
    fn write(&self, pairs: [Vec<Pair>; 2]) -> Result<()>;
}

struct Fjall(fjall::Database, [fjall::Keyspace; 2]);

impl Store for Fjall {
    fn load(&self, table: usize, sorted: &mut dyn Iterator<Item = Pair>) -> Result<()> {
        let mut ingestion = self.1[table].start_ingestion()?;
        for (key, value) in sorted {
            ingestion.write(key, value)?;
        }
        Ok(ingestion.finish()?)
    }
    fn value_up_to(&self, key: &[u8]) -> Result<Vec<u8>> {
        Ok(self.1[ORDER].range(..=key).next_back().context("no key")?.value()?.to_vec())
    }
    fn group(&self, key: &[u8]) -> Result<Vec<u8>> {
        Ok(self.1[GROUPS].get(key)?.context("no group")?.to_vec())
    }
    fn write(&self, pairs: [Vec<Pair>; 2]) -> Result<()> {
        let mut batch = self.0.batch();
        for (table, pairs) in self.1.iter().zip(pairs) {
            pairs.into_iter().for_each(|(key, value)| batch.insert(table, key, value));
        }
        Ok(batch.commit()?)
    }
}

struct Redb(redb::Database);

fn table(number: usize) -> TableDefinition<'static, &'static [u8], &'static [u8]> {
    TableDefinition::new(NAMES[number])
}

impl Store for Redb {
    fn load(&self, number: usize, sorted: &mut dyn Iterator<Item = Pair>) -> Result<()> {
        let mut sorted = sorted.peekable();
        while sorted.peek().is_some() {
            let transaction = self.0.begin_write()?;
            let mut table = transaction.open_table(table(number))?;
            for (key, value) in sorted.by_ref().take(200_000) {
                table.insert(&key[..], &value[..])?;
            }
            drop(table);
            transaction.commit()?;
        }
        Ok(())
    }
    fn value_up_to(&self, key: &[u8]) -> Result<Vec<u8>> {
        let table = self.0.begin_read()?.open_table(table(ORDER))?;
        let found = redb::ReadableTable::range(&table, ..=key)?.next_back().context("no key")??;
        Ok(found.1.value().to_vec())
    }
    fn group(&self, key: &[u8]) -> Result<Vec<u8>> {
        let table = self.0.begin_read()?.open_table(table(GROUPS))?;
        Ok(redb::ReadableTable::get(&table, key)?.context("no group")?.value().to_vec())
    }
    fn write(&self, pairs: [Vec<Pair>; 2]) -> Result<()> {
        // It frees pages only after a durable commit.
        let transaction = self.0.begin_write()?;
        for (number, pairs) in pairs.into_iter().enumerate() {
            let mut table = transaction.open_table(table(number))?;
            for (key, value) in pairs {
                table.insert(&key[..], &value[..])?;
            }
        }
        Ok(transaction.commit()?)
    }
}

struct Rocks([rocksdb::DB; 2]);

impl Store for Rocks {
    fn load(&self, table: usize, sorted: &mut dyn Iterator<Item = Pair>) -> Result<()> {
        let (mut sorted, path) = (sorted.peekable(), self.0[table].path().with_extension("sst"));
        let options = rocks_options(0);
        while sorted.peek().is_some() {
            let mut writer = rocksdb::SstFileWriter::create(&options);
            writer.open(&path)?;
            for (key, value) in sorted.by_ref().take([1_600_000, 250_000][table]) {
                writer.put(key, value)?;
            }
            writer.finish()?;
            self.0[table].ingest_external_file(vec![&path])?;
        }
        Ok(())
    }
    fn value_up_to(&self, key: &[u8]) -> Result<Vec<u8>> {
        let mut iterator = self.0[ORDER].raw_iterator();
        iterator.seek_for_prev(key);
        Ok(iterator.value().context("no key")?.to_vec())
    }
    fn group(&self, key: &[u8]) -> Result<Vec<u8>> {
        self.0[GROUPS].get(key)?.context("no group")
    }
    fn write(&self, pairs: [Vec<Pair>; 2]) -> Result<()> {
        self.0.par_iter().zip(pairs).try_for_each(|(db, pairs)| {
            let mut batch = rocksdb::WriteBatch::default();
            pairs.into_iter().for_each(|(key, value)| batch.put(key, value));
            Ok(db.write(batch)?)
        })
    }
}

fn rocks_options(cache_bytes: usize) -> rocksdb::Options {
    let (mut options, mut blocks) = (rocksdb::Options::default(), rocksdb::BlockBasedOptions::default());
    blocks.set_block_cache(&rocksdb::Cache::new_lru_cache(cache_bytes));
    options.set_block_based_table_factory(&blocks);
    options.create_if_missing(true);
    options.increase_parallelism(4);
    options.set_write_buffer_size(32 << 20);
    options.set_compression_type(rocksdb::DBCompressionType::None);
    options
}

fn open(name: &str, dir: &Path, cache_bytes: usize) -> Result<Box<dyn Store>> {
    std::fs::create_dir(dir)?;
    Ok(match name {
        "fjall" => {
            let db = fjall::Database::builder(dir).cache_size(cache_bytes as u64).open()?;
            let [order, groups] = NAMES.map(|name| db.keyspace(name, Default::default));
            Box::new(Fjall(db, [order?, groups?]))
        }
        "redb" => {
            Box::new(Redb(redb::Builder::new().set_cache_size(cache_bytes).create(dir.join("db"))?))
        }
        "rocksdb" => {
            let options = || rocks_options(cache_bytes / 2);
            let [order, groups] = NAMES.map(|name| rocksdb::DB::open(&options(), dir.join(name)));
            Box::new(Rocks([order?, groups?]))
        }
        _ => bail!("no such library"),
    })
}

fn io_bytes() -> Result<[f64; 2]> {
    let text = std::fs::read_to_string("/proc/self/io")?;
    let find = |field| text.lines().find_map(|line| line.strip_prefix(field)?.parse().ok());
    Ok(["read_bytes: ", "write_bytes: "].map(|field| find(field).unwrap_or(0.0)))
}

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().collect();
    let [_, name, dir, entries, cache_mib, seconds] = &args[..] else { bail!("five arguments") };
    let (entries, seconds): (u64, u64) = (entries.parse()?, seconds.parse()?);
    let store = open(name, dir.as_ref(), cache_mib.parse::<usize>()? << 20)?;
    rayon::ThreadPoolBuilder::new().num_threads(32).build_global()?;

    let position = || rand::random_range(0..entries).to_be_bytes()[3..].to_vec();
    let sorted_key = |nth: u64| {
        [&(nth * (u64::MAX / entries)).to_be_bytes()[..], &rand::random::<[u8; 20]>()].concat()
    };
    let start = Instant::now();
    store.load(ORDER, &mut (0..entries).map(|nth| (sorted_key(nth), position())))?;
    let group = |nth: u64| (nth.to_be_bytes().to_vec(), rand::random::<[u8; 256]>().to_vec());
    store.load(GROUPS, &mut (0..entries.div_ceil(8)).map(group))?;
    println!("{name}: loaded in {:.0} s", start.elapsed().as_secs_f64());

    for _ in 0..3 {
        let (start, before, mut inserted, mut slowest) = (Instant::now(), io_bytes()?, 0.0, 0);
        while start.elapsed().as_secs() < seconds / 3 {
            let began = Instant::now();
            let read = (0..4_000).into_par_iter().map(|_| {
                let key = rand::random::<[u8; 28]>().to_vec();
                let low = store.value_up_to(&key)?.iter().fold(0, |all, it| all << 8 | u64::from(*it));
                let number = (low / 8).to_be_bytes().to_vec();
                let mut group = store.group(&number)?;
                group[low as usize % 8 * 28..][..28].copy_from_slice(&key);
                Ok(((key, position()), (number, group)))
            });
            let (order, groups) = read.collect::<Result<Vec<_>>>()?.into_iter().unzip();
            store.write([order, groups])?;
            (inserted, slowest) = (inserted + 4_000.0, slowest.max(began.elapsed().as_millis()));
        }
        let (after, rate) = (io_bytes()?, inserted / start.elapsed().as_secs_f64());
        let [read, written] = [0, 1].map(|i| (after[i] - before[i]) / inserted);
        println!("  {rate:.0} insertions/s; each {read:.0} B read, {written:.0} B written; slowest batch {slowest} ms");
    }
    Ok(())
}

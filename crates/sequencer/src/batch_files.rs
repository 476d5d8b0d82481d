//! The sealed batches that are not final yet, one encrypted file each.
//!
//! Snapshots link these files, so the log can be cut long before its batches settle. The folder itself
//! is derived from the last snapshot and the log, and is never synced. Only the latest files stay in the
//! page cache, because a block makes hundreds final at once.
//!
//! A group's only replica has no other to mend a file from, so it keeps a spare of each.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{fs, io};

use parking_lot::Mutex;
use tokio::sync::watch;
use veil_api::building::SealedBatch;
use veil_disk::durable::{self, at};
use veil_disk::{DataKey, uncached};
use veil_protocol::{BatchOutline, Encoded};
use veil_replication::{HashedFile, SPARE_SUFFIX};

/// How each file's name starts.
pub const PREFIX: &str = "batch-";
/// Holds a batch until it takes the place of its damaged file.
const MENDED: &str = "mended";
/// By the time that this many more are written, a batch has reached the disk and the builders.
const CACHED_BATCHES: u64 = 64;
/// The outlines of this many deleted batches are kept, for a builder that returns with others in their place.
const FINAL_OUTLINES: u64 = 1 << 14;

/// Which of a batch's files is meant. Both are sealed under the name of the main one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slot {
    Main,
    Spare,
}

pub struct BatchFiles {
    dir: PathBuf,
    key: DataKey,
    stored: watch::Sender<Range<u64>>,
    rebuilt_at: AtomicU64,
    generation: AtomicU64,
    keeps_spares: AtomicBool,
    /// Taken as each is written, so that no snapshot has to read it back. A file is replaced
    /// only under this lock, which a deletion takes once it has changed `stored`.
    hashes: Mutex<BTreeMap<(u64, Slot), HashedFile>>,
    /// Of the batches that have been written or read since the files were last replaced.
    outlines: Mutex<BTreeMap<u64, BatchOutline>>,
}

impl BatchFiles {
    pub fn new(dir: PathBuf, key: DataKey) -> Self {
        Self {
            dir,
            key,
            stored: watch::Sender::new(0..0),
            rebuilt_at: 0.into(),
            generation: 0.into(),
            keeps_spares: false.into(),
            hashes: Mutex::default(),
            outlines: Mutex::default(),
        }
    }

    pub fn keep_spares(&self, is_wanted: bool) {
        self.keeps_spares.store(is_wanted, Relaxed);
    }

    pub fn has_spare(&self, number: u64) -> bool {
        self.path(number, Slot::Spare).exists()
    }

    fn path(&self, number: u64, slot: Slot) -> PathBuf {
        self.dir.join(slot.name(number))
    }

    /// That of batch `number`, if it is known without a look at the disk.
    pub fn outline(&self, number: u64) -> Option<BatchOutline> {
        self.outlines.lock().get(&number).copied()
    }

    pub fn stored(&self) -> Range<u64> {
        self.stored.borrow().clone()
    }

    /// The final batches that the state was last rebuilt from, or zero. A rebuild gives the later
    /// numbers to other batches.
    pub fn rebuilt_at(&self) -> u64 {
        self.rebuilt_at.load(Relaxed)
    }

    pub fn set_rebuilt_at(&self, batches: u64) {
        self.rebuilt_at.store(batches, Relaxed);
    }

    /// Rises whenever all the files are replaced, after which a number may name another batch.
    pub fn generation(&self) -> u64 {
        self.generation.load(Relaxed)
    }

    /// Adds the next batch. `buffer` is scratch space, which is worth keeping from one to the next.
    pub fn write(&self, batch: &SealedBatch, buffer: &mut Vec<u8>) -> io::Result<()> {
        let number = batch.outline.number;
        buffer.clear();
        let context = Slot::Main.name(number);
        self.key.seal_onto(buffer, context.as_bytes(), |plain| batch.encode_onto(plain));
        let (length, hash) = (buffer.len() as u64, blake3::hash(buffer).into());
        let slots = &Slot::ALL[..=usize::from(self.keeps_spares.load(Relaxed))];
        for &slot in slots {
            let (name, path) = (slot.name(number), self.path(number, slot));
            fs::write(&path, &buffer).map_err(at(&path))?;
            self.hashes.lock().insert((number, slot), HashedFile { name, length, hash });
        }
        self.outlines.lock().insert(number, batch.outline);
        self.stored.send_modify(|stored| stored.end = number + 1);
        // The first starts on its way to the disk, and the second has arrived.
        for number in [number, number.saturating_sub(CACHED_BATCHES)] {
            slots.iter().for_each(|slot| uncached::release(&self.path(number, *slot)));
        }
        Ok(())
    }

    /// The encoded batch, or `None` if it is not here. It blocks.
    pub fn read(&self, number: u64, slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let generation = self.generation();
        if !self.stored().contains(&number) {
            return Ok(None);
        }
        let path = self.path(number, slot);
        let read = self.key.read_file(&path, Slot::Main.name(number).as_bytes());
        if let Some(outline) = read.as_ref().ok().and_then(|it| SealedBatch::outline_of(it).ok()) {
            // `clear` takes this lock after it has changed the generation.
            let mut outlines = self.outlines.lock();
            outlines.extend((generation == self.generation()).then_some((number, outline)));
        }
        let stored = self.stored();
        if number + CACHED_BATCHES < stored.end {
            uncached::release(&path);
        }
        stored.contains(&number).then_some(read).transpose()
    }

    /// Puts an `encoded` batch in the place of its damaged file, unless that has been deleted or is of
    /// another `generation` by now. It blocks.
    pub fn replace(
        &self,
        number: u64,
        slot: Slot,
        generation: u64,
        encoded: &[u8],
    ) -> io::Result<()> {
        // It is a new file, as a snapshot must not change under its hash.
        let (context, mended) = (Slot::Main.name(number), self.dir.join(MENDED));
        fs::write(&mended, self.key.seal(context.as_bytes(), encoded)).map_err(at(&mended))?;
        let mut hashes = self.hashes.lock();
        if generation != self.generation() || !self.stored().contains(&number) {
            return durable::remove(&mended);
        }
        // The next snapshot then hashes and syncs it.
        hashes.remove(&(number, slot));
        fs::rename(&mended, self.path(number, slot)).map_err(at(&mended))
    }

    /// Waits for a batch from `number` on, and returns the first such.
    pub async fn first_from(&self, number: u64) -> u64 {
        let mut stored = self.stored.subscribe();
        let stored = stored.wait_for(|stored| number.max(stored.start) < stored.end).await;
        number.max(stored.expect("this holds the sender").start)
    }

    /// Deletes the first `batches`, the oldest first.
    pub fn forget(&self, batches: u64) -> io::Result<()> {
        let Range { start, end } = self.stored();
        (start..end.min(batches)).try_for_each(|number| {
            self.stored.send_modify(|stored| stored.start = number + 1);
            self.outlines
                .lock()
                .extract_if(..number.saturating_sub(FINAL_OUTLINES), |_, _| true)
                .for_each(drop);
            Slot::ALL.into_iter().try_for_each(|slot| {
                self.hashes.lock().remove(&(number, slot));
                let path = self.path(number, slot);
                match fs::remove_file(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    removed => removed.map_err(at(&path)),
                }
            })
        })
    }

    /// Puts `batches` into `snapshot`, all but those that have since become final. Syncs and returns
    /// those that no earlier snapshot has taken.
    pub fn save(&self, batches: Range<u64>, snapshot: &Path) -> io::Result<Vec<HashedFile>> {
        let saved = share_latest(batches, &self.dir, snapshot)?;
        let saved = (saved.start, Slot::Main)..(saved.end, Slot::Main);
        let mut new =
            Vec::from_iter(self.hashes.lock().extract_if(saved, |_, _| true).map(|it| it.1));
        new.retain(|file| snapshot.join(&file.name).exists());
        for path in new.iter().map(|file| snapshot.join(&file.name)) {
            fs::File::open(&path).and_then(|file| file.sync_all()).map_err(at(&path))?;
        }
        Ok(new)
    }

    /// Deletes every file. The next batch to be written is number `next`.
    pub fn clear(&self, next: u64) -> io::Result<()> {
        self.stored.send_replace(next..next);
        self.generation.fetch_add(1, Relaxed);
        self.hashes.lock().clear();
        self.outlines.lock().clear();
        if self.dir.exists() {
            fs::remove_dir_all(&self.dir).map_err(at(&self.dir))?;
        }
        durable::create_dir(&self.dir)
    }

    /// Replaces the files with those of a `snapshot` of this many batches.
    pub fn restore(&self, snapshot: &Path, batches: u64) -> io::Result<()> {
        self.clear(0)?;
        self.stored.send_replace(share_latest(0..batches, snapshot, &self.dir)?);
        Ok(())
    }
}

impl Slot {
    const ALL: [Self; 2] = [Self::Main, Self::Spare];

    fn name(self, batch: u64) -> String {
        match self {
            Self::Main => format!("{PREFIX}{batch}"),
            Self::Spare => format!("{PREFIX}{batch}{SPARE_SUFFIX}"),
        }
    }
}

/// Links files from the latest batch back to the first that has none, and returns the batches linked.
/// Files are deleted from the oldest on, so that leaves no gap even if some go meanwhile.
fn share_latest(batches: Range<u64>, from: &Path, to: &Path) -> io::Result<Range<u64>> {
    for batch in batches.clone().rev() {
        let [main, spare] = Slot::ALL.map(|slot| share(&slot.name(batch), from, to));
        if !(main? | spare?) {
            return Ok(batch + 1..batches.end);
        }
    }
    Ok(batches)
}

/// Returns whether the file exists.
fn share(name: &str, from: &Path, to: &Path) -> io::Result<bool> {
    let [from, to] = [from, to].map(|dir| dir.join(name));
    // Links cannot cross disks.
    match fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop)) {
        Err(_) if !from.exists() => Ok(false),
        shared => shared.map(|()| true).map_err(at(&to)),
    }
}

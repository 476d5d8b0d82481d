//! Files in memory, which are kept in two stores that can only be read, written and flushed.
//!
//! A browser opens and renames its files only asynchronously, and a wallet needs both at once. So
//! a sync appends all that has changed to one store, as one frame. When that store has grown, the
//! other gets a copy of the files, and takes over. See `journal/browser_wallet.md`.

mod contents;
mod frames;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

pub use self::contents::Contents;
use self::frames::Frame;

/// A store is rewritten once it has grown by this, and by the size that it had at first.
const GROWTH_BYTES: u64 = if cfg!(test) { 8 << 10 } else { 4 << 20 };

/// A file of the browser's.
pub trait Store: Send {
    fn read(&self) -> io::Result<Vec<u8>>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Fails unless all that it holds will outlive the machine.
    fn flush(&self) -> io::Result<()>;
}

/// A file, which outlives its name.
pub struct Node {
    /// No other file of the volume has it.
    pub number: u64,
    pub contents: Mutex<Contents>,
    /// Each shared lock adds one, and the only lock makes it -1.
    pub locks: Mutex<i32>,
}

pub struct Volume {
    stores: [Box<dyn Store>; 2],
    names: BTreeMap<String, Arc<Node>>,
    unstored_names: BTreeSet<String>,
    next_number: u64,
    /// It is in the store of that parity. 0 means that nothing has been stored.
    generation: u64,
    /// Where the last frame that is known to be stored ends.
    end: u64,
    rewrite_at: u64,
    /// A write has failed or been cut short, and may have left something that a start would believe.
    is_untidy: bool,
}

impl Volume {
    /// It writes nothing, so it works when the stores are full.
    pub fn open(stores: [Box<dyn Store>; 2]) -> io::Result<Self> {
        let mut latest = (0, Vec::new());
        for store in &stores {
            let bytes = store.read()?;
            let generation = Frame::take(&mut &bytes[..])?.map_or(0, |first| first.generation);
            if generation > latest.0 {
                latest = (generation, bytes);
            }
        }
        let (generation, bytes) = latest;
        let (mut rest, mut first_end) = (&bytes[..], None);
        let (mut nodes, mut names) = (BTreeMap::new(), BTreeMap::new());
        while let Some(frame) = Frame::take(&mut rest)? {
            first_end.get_or_insert((bytes.len() - rest.len()) as u64);
            for change in frame.files {
                let node = nodes.entry(change.number).or_insert_with(|| Node::new(change.number));
                node.contents.lock().apply(&change)?;
            }
            for (name, number) in frame.names {
                match number.map(|number| nodes.get(&number).ok_or(io::ErrorKind::InvalidData)) {
                    Some(node) => names.insert(name, node?.clone()),
                    None => names.remove(&name),
                };
            }
        }
        Ok(Self {
            stores,
            names,
            unstored_names: BTreeSet::new(),
            next_number: nodes.last_key_value().map_or(1, |(last, _)| last + 1),
            generation,
            end: (bytes.len() - rest.len()) as u64,
            rewrite_at: first_end.map_or(0, |end| 2 * end + GROWTH_BYTES),
            is_untidy: true,
        })
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.names.keys().map(String::as_str)
    }

    pub fn find(&self, name: &str) -> io::Result<Arc<Node>> {
        Ok(self.names.get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    pub fn find_or_create(&mut self, name: &str) -> Arc<Node> {
        self.find(name).unwrap_or_else(|_| {
            let node = Node::new(self.next_number);
            self.next_number += 1;
            self.name(name, node.clone());
            node
        })
    }

    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let node = self.remove(from)?;
        self.name(to, node);
        Ok(())
    }

    pub fn remove(&mut self, name: &str) -> io::Result<Arc<Node>> {
        let node = self.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        self.unstored_names.insert(name.into());
        Ok(node)
    }

    fn name(&mut self, name: &str, node: Arc<Node>) {
        self.names.insert(name.into(), node);
        self.unstored_names.insert(name.into());
    }

    /// Stores every change to every file, or none. After a failure, the next call stores them.
    pub fn sync(&mut self) -> io::Result<()> {
        let news = self.names.values().filter_map(|node| node.contents.lock().news(node.number));
        let named = |name: &String| (name.clone(), self.names.get(name).map(|node| node.number));
        let names = self.unstored_names.iter().map(named).collect();
        let frame = Frame { generation: self.generation, files: news.collect(), names };
        if frame.files.is_empty() && frame.names.is_empty() {
            return Ok(());
        }
        if self.end < self.rewrite_at {
            self.append(&frame)?;
        } else if let Err(error) = self.rewrite() {
            if self.generation == 0 {
                return Err(error);
            }
            // There may be room for a frame, and none for a copy.
            self.rewrite_at = self.end + GROWTH_BYTES;
            self.append(&frame)?;
        }
        self.unstored_names.clear();
        self.names.values().for_each(|node| node.contents.lock().note_stored());
        Ok(())
    }

    fn append(&mut self, frame: &Frame) -> io::Result<()> {
        self.end += self.write(frame, self.end)?;
        Ok(())
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let files = self.names.values().map(|node| node.contents.lock().whole(node.number));
        let names = self.names.iter().map(|(name, node)| (name.clone(), Some(node.number)));
        let generation = self.generation + 1;
        self.end =
            self.write(&Frame { generation, files: files.collect(), names: names.collect() }, 0)?;
        (self.generation, self.rewrite_at) = (generation, 2 * self.end + GROWTH_BYTES);
        // It is done before a frame follows, so that a damaged copy never brings the old files back.
        self.is_untidy = true;
        self.tidy().or(Ok(()))
    }

    /// Returns the length of what it has written.
    ///
    /// A flaw in the last frame would pass for a write that was cut short. So an empty frame follows
    /// once the frame is stored, and the loss of that one takes nothing back.
    fn write(&mut self, frame: &Frame, offset: u64) -> io::Result<u64> {
        self.tidy()?;
        let seal = Frame { generation: frame.generation, ..Frame::default() };
        let store = self.store(frame.generation);
        let put = |frame: &Frame, offset| {
            let bytes = frame.encode()?;
            store.write_at(&bytes, offset).and_then(|()| store.flush()).map(|()| bytes.len() as u64)
        };
        let written = put(frame, offset);
        // The changes are stored even if there is no room for the empty frame.
        let sealed = written.as_ref().ok().and_then(|length| put(&seal, offset + length).ok());
        self.is_untidy = sealed.is_none();
        Ok(written? + sealed.unwrap_or(0))
    }

    /// Leaves only the frames that count. Those are flushed first, as a killed writer may not have.
    fn tidy(&mut self) -> io::Result<()> {
        if self.is_untidy {
            for (generation, size) in [(self.generation, self.end), (self.generation + 1, 0)] {
                let store = self.store(generation);
                store.truncate(size).and_then(|()| store.flush())?;
            }
        }
        self.is_untidy = false;
        Ok(())
    }

    fn store(&self, generation: u64) -> &dyn Store {
        &*self.stores[(generation % 2) as usize]
    }
}

impl Node {
    fn new(number: u64) -> Arc<Self> {
        Arc::new(Self { number, contents: Contents::empty().into(), locks: Mutex::new(0) })
    }
}

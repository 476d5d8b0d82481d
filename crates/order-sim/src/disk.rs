//! A wallet's folder: encoded records, of which a crash loses any tail that was not synced.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use veil_desk::{Fact, Fill, History, Record, Subject};
use veil_protocol::Encoded;

#[derive(Default)]
pub(crate) struct Disk {
    /// From the latest synced checkpoint on.
    synced: Vec<Vec<u8>>,
    /// Each says whether it is a checkpoint.
    unsynced: Vec<(Vec<u8>, bool)>,
    /// The number of records before each sync that has been asked for.
    barriers: BTreeMap<u64, usize>,
    pub facts: Facts,
    pub fills: Vec<Fill>,
    pub spends: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Facts(Arc<Mutex<BTreeMap<Subject, Fact>>>);

impl History for Facts {
    fn get(&self, subject: &Subject) -> Option<Fact> {
        self.0.lock().expect("one thread has it").get(subject).cloned()
    }
}

impl Disk {
    pub fn append(&mut self, record: &Record, is_checkpoint: bool) {
        self.unsynced.push((record.encode(), is_checkpoint));
    }

    pub fn ask_sync(&mut self, number: u64) {
        self.barriers.insert(number, self.unsynced.len());
    }

    pub fn sync(&mut self, number: u64) {
        let Some(&records) = self.barriers.get(&number) else { return };
        self.keep(records);
        self.barriers.retain(|later, _| *later > number);
        self.barriers.values_mut().for_each(|before| *before -= records);
    }

    /// Keeps the first of the unsynced records, as many as `choose` picks of their number.
    pub fn crash(&mut self, choose: impl FnOnce(usize) -> usize) {
        self.keep(choose(self.unsynced.len()));
        self.unsynced.clear();
        self.barriers.clear();
    }

    /// What a start reads.
    pub fn records(&self) -> Vec<Record> {
        self.synced.iter().map(|bytes| Record::decode(bytes).expect("a record decodes")).collect()
    }

    pub fn bytes_to_start(&self) -> usize {
        self.synced.iter().map(Vec::len).sum()
    }

    pub fn copy(&self) -> Self {
        let facts = self.facts.0.lock().expect("one thread has it").clone();
        let facts = Facts(Arc::new(Mutex::new(facts)));
        Self { synced: self.synced.clone(), facts, fills: self.fills.clone(), ..Self::default() }
    }

    fn keep(&mut self, records: usize) {
        for (bytes, is_checkpoint) in self.unsynced.drain(..records) {
            let record = Record::decode(&bytes).expect("a record decodes");
            self.facts.0.lock().expect("one thread has it").extend(record.facts);
            self.fills.extend(record.fills);
            self.spends += record.spends.len();
            if is_checkpoint {
                self.synced.clear();
            }
            self.synced.push(bytes);
        }
    }
}

//! One file for each batch, laid out so that proving an item reads and hashes only its neighbours.
//!
//! A file is the length of its header, the header, and the batch's items in groups. Each part is sealed,
//! which shows any damage, and keeps accounts off the operator's disks. Nothing is synced.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::guide::SpendPlace;
use veil_api::ledger::{BatchHead, Excerpt, Item, ProvenExcerpt, ScanBatch, WINDOW_BATCHES};
use veil_disk::{DataKey, uncached};
use veil_protocol::{Digest, Frontier, MultiProof};

/// A group is a subtree of this level. A full batch then has about as many groups as a group has items.
const GROUP_LEVEL: u32 = 5;
const GROUP_ITEMS: usize = 1 << GROUP_LEVEL;
const PART_BYTES_MAX: u32 = 1 << 20;

pub struct Files {
    pub dir: PathBuf,
    pub key: DataKey,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    head: BatchHead,
    items: Frontier,
    /// The roots of all groups, except a last one that is not full.
    group_roots: Vec<Digest>,
    /// For each group, the bytes and the nullifiers of the groups up to its end.
    group_ends: Vec<(u32, u64)>,
}

/// Items with their paths within their batch, which never change.
#[derive(Clone)]
pub struct ProvenItems {
    excerpt: Excerpt,
    batch_items: u32,
    item_paths: MultiProof,
}

impl ProvenItems {
    pub fn under(self, batch_path: MultiProof) -> ProvenExcerpt {
        ProvenExcerpt::new(self.excerpt, self.batch_items, self.item_paths, batch_path)
    }
}

impl Files {
    pub fn window_dir(&self, window: u64) -> PathBuf {
        self.dir.join(window.to_string())
    }

    /// Returns the batch's leaf in the tree of batches.
    pub fn write(&self, batch: &ScanBatch) -> io::Result<Digest> {
        let (head, items, mut tree) =
            (batch.head(), Vec::from_iter(batch.items()), Frontier::default());
        let growth = tree.extend(&Vec::from_iter(items.iter().map(Item::digest)));
        let digest = head.digest(tree.leaves(), &tree.root());
        let (mut groups, mut group_ends, mut nullifiers) = (Vec::new(), Vec::new(), 0);
        for (nth, group) in items.chunks(GROUP_ITEMS).enumerate() {
            groups.extend(self.seal(&digest, Some(nth), &group)?);
            nullifiers += group.iter().map(Item::spent_count).sum::<u64>();
            group_ends.push((groups.len() as u32, nullifiers));
        }
        let group_roots = (0..).map_while(|nth| growth.node(GROUP_LEVEL, nth)).collect();
        let header =
            self.seal(&digest, None, &Header { head, items: tree, group_roots, group_ends })?;
        fs::create_dir_all(self.window_dir(window_of(batch.number)))?;
        let length = (header.len() as u32).to_le_bytes();
        fs::write(self.path(batch.number), [&length[..], &header, &groups].concat())?;
        uncached::release(&self.path(batch.number));
        Ok(digest)
    }

    /// The items at `places`, all in the batch that has this `digest`.
    pub fn prove(&self, places: &[SpendPlace], digest: &Digest) -> io::Result<ProvenItems> {
        let (file, mut length) = (File::open(self.path(places[0].batch))?, [0; 4]);
        file.read_exact_at(&mut length, 0)?;
        let length = u32::from_le_bytes(length).min(PART_BYTES_MAX);
        let Header { head, items: tree, group_roots, group_ends } =
            self.read(&file, digest, None, (4, length))?;

        let (mut items, mut growths) = (BTreeMap::new(), BTreeMap::new());
        for place in places {
            let nth = group_ends.partition_point(|(_, nullifiers)| *nullifiers <= place.nth);
            let Some(&(end, _)) = group_ends.get(nth) else { continue };
            let (start, mut spent) = nth.checked_sub(1).map_or((0, 0), |last| group_ends[last]);
            let group: Vec<Item> =
                self.read(&file, digest, Some(nth), (4 + length + start, end - start))?;
            let leaves = || Vec::from_iter(group.iter().map(Item::digest));
            growths.entry(nth as u64).or_insert_with(|| Frontier::default().extend(&leaves()));
            items.extend(((nth * GROUP_ITEMS) as u32..).zip(group).find(|(_, item)| {
                spent += item.spent_count();
                spent > place.nth
            }));
        }
        let above = Frontier::default().extend(&group_roots);
        let node = |level: u32, index: u64| match GROUP_LEVEL.checked_sub(level) {
            Some(below @ 1..) => growths[&(index >> below)].node(level, index % (1 << below)),
            _ => above.node(level - GROUP_LEVEL, index),
        };
        let positions = Vec::from_iter(items.keys().map(|&place| u64::from(place)));
        let item_paths = tree
            .paths(&positions, |level, index| node(level, index).ok_or(ErrorKind::InvalidData))?;
        let excerpt = Excerpt { head, items: Vec::from_iter(items) };
        Ok(ProvenItems { excerpt, batch_items: tree.leaves() as u32, item_paths })
    }

    fn path(&self, number: u64) -> PathBuf {
        self.window_dir(window_of(number)).join(number.to_string())
    }

    fn seal(
        &self,
        batch: &Digest,
        group: Option<usize>,
        part: &impl BorshSerialize,
    ) -> io::Result<Vec<u8>> {
        Ok(self.key.seal(&borsh::to_vec(&(batch, group))?, &borsh::to_vec(part)?))
    }

    fn read<T: BorshDeserialize>(
        &self,
        file: &File,
        batch: &Digest,
        group: Option<usize>,
        (start, length): (u32, u32),
    ) -> io::Result<T> {
        let mut sealed = vec![0; length as usize];
        file.read_exact_at(&mut sealed, start.into())?;
        let part = self.key.open(&borsh::to_vec(&(batch, group))?, &sealed);
        borsh::from_slice(&part.map_err(io::Error::other)?)
    }
}

/// Batches are dropped and fetched again a window at a time, which hides the one that is wanted.
pub fn window_of(number: u64) -> u64 {
    number / WINDOW_BATCHES as u64
}

//! Derives the index and the tree from the keys, as an external sort in three parallel passes.
//!
//! A leaf depends on the next key in key order but sits in position order, so linking leaves in
//! place would touch a random page for each. Here every pass reads and writes in long runs:
//!
//! 1. Deal the keys out to shards, by their first bits.
//! 2. Sort each shard. That gives its index and its leaves, which are dealt out to segments, by
//!    their positions.
//! 3. Put each segment's leaves in place, and hash them.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::{Digest, Nullifier};

use super::blob::Blob;
use super::block::{LEAF_BYTES, block_roots};
use super::merkle::Merkle;
use super::order::{SHARDS, locate};
use super::pager::Pager;
use super::shard::{Entry, POSITION_BITS, Shard};
use super::{KEY_BYTES, Key, KeySource, key_ranges};
use crate::digest_bytes::to_bytes;

/// Tests use small segments, so that small sets have several.
const SEGMENT_LEAVES: u64 = if cfg!(test) { 1 << 12 } else { 1 << 19 };
const POSITION_BYTES: usize = POSITION_BITS as usize / 8;

/// A key, then its position.
type KeyRecord = [u8; KEY_BYTES + POSITION_BYTES];
/// A leaf, then its position in its segment.
type LeafRecord = [u8; LEAF_BYTES + 4];

/// The index's shards and the tree, for the first `count` keys of `source`.
pub fn rebuild(
    source: &impl KeySource,
    count: u64,
    pager: &Arc<Pager>,
) -> io::Result<(Vec<Shard>, Merkle)> {
    let (unsorted, least_keys) = deal_keys(source, count, pager)?;

    let segments = Piles::new(pager, count.div_ceil(SEGMENT_LEAVES) as usize);
    let shards = (unsorted.into_par_iter().enumerate())
        .map_init(
            || (Vec::new(), segments.hand()),
            |(bytes, hand), (number, blob)| {
                blob.read_all(bytes)?;
                drop(blob);
                let sorted = sort(bytes.as_chunks().0);
                let after = least_keys[number + 1..].iter().find(|key| **key != Nullifier::MAX.0);
                deal_leaves(&sorted, after.unwrap_or(&Nullifier::MAX.0), hand);
                segments.put_down(hand)?;
                let entry = |(key, position): &(&Key, u64)| Entry::new(locate(key).1, *position);
                Shard::new(pager, &sorted.iter().map(entry).collect::<Vec<_>>())
            },
        )
        .collect::<io::Result<_>>()?;

    Ok((shards, place_leaves(segments.into_blobs(), pager)?))
}

/// Returns each shard's records, and its least key or else the greatest possible one.
fn deal_keys(
    source: &impl KeySource,
    count: u64,
    pager: &Arc<Pager>,
) -> io::Result<(Vec<Blob>, Vec<Key>)> {
    let shards = Piles::new(pager, SHARDS);
    let least_keys = Mutex::new(vec![Nullifier::MAX.0; SHARDS]);
    key_ranges(count).try_for_each_init(
        || (Vec::new(), shards.hand()),
        |(keys, hand), (start, len)| {
            keys.resize(len, Key::default());
            source.read_keys(start, keys)?;
            let mut least = least_keys.lock().clone();
            for (key, position) in keys.iter().zip(start..) {
                let (shard, _) = locate(key);
                hand[shard].extend_from_slice(key);
                hand[shard].extend_from_slice(&position.to_le_bytes()[..POSITION_BYTES]);
                least[shard] = least[shard].min(*key);
            }
            for (shared, own) in least_keys.lock().iter_mut().zip(least) {
                *shared = own.min(*shared);
            }
            shards.put_down(hand)
        },
    )?;
    Ok((shards.into_blobs(), least_keys.into_inner()))
}

/// One shard's keys in order, each with its position.
fn sort(records: &[KeyRecord]) -> Vec<(&Key, u64)> {
    let parse = |index: u32| {
        let (key, stored) = records[index as usize].split_first_chunk().expect("a key comes first");
        let mut position = [0; 8];
        position[..POSITION_BYTES].copy_from_slice(stored);
        (key, u64::from_le_bytes(position))
    };
    // Sorting integers is several times faster than sorting keys, and few keys share a tag.
    let tagged = |index| u64::from(locate(parse(index).0).1) << 32 | u64::from(index);
    let count = u32::try_from(records.len()).expect("a shard has fewer than 2^32 keys");
    let mut order: Vec<_> = (0..count).map(tagged).collect();
    order.sort_unstable();
    for tied in order.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
        tied.sort_unstable_by_key(|item| parse(*item as u32).0);
    }
    order.into_iter().map(|item| parse(item as u32)).collect()
}

/// Hashes the leaves of `sorted`, whose last key is followed by `after`.
fn deal_leaves(sorted: &[(&Key, u64)], after: &Key, hand: &mut [Vec<u8>]) {
    const STEP: usize = 1024;
    for start in (0..sorted.len()).step_by(STEP) {
        let count = STEP.min(sorted.len() - start);
        let keys = sorted[start..].iter().map(|(key, _)| *key).chain([after]).take(count + 1);
        let blocks: Vec<Digest> = keys.map(|key| Nullifier(*key).block()).collect();
        let leaves = compress_each(count, |i| [&blocks[i], &blocks[i + 1]]);
        for (leaf, (_, position)) in leaves.iter().zip(&sorted[start..]) {
            let pile = &mut hand[(position / SEGMENT_LEAVES) as usize];
            pile.extend_from_slice(&to_bytes(leaf));
            pile.extend_from_slice(&((position % SEGMENT_LEAVES) as u32).to_le_bytes());
        }
    }
}

fn place_leaves(segments: Vec<Blob>, pager: &Arc<Pager>) -> io::Result<Merkle> {
    let placed = segments.into_par_iter().map_init(
        || (Vec::new(), Vec::new()),
        |(bytes, leaves), blob| {
            blob.read_all(bytes)?;
            drop(blob);
            let records: &[LeafRecord] = bytes.as_chunks().0;
            leaves.resize(records.len(), [0; LEAF_BYTES]);
            for &[leaf @ .., a, b, c, d] in records {
                leaves[u32::from_le_bytes([a, b, c, d]) as usize] = leaf;
            }
            Ok((Blob::from_bytes(pager, leaves.as_flattened())?, block_roots(leaves)))
        },
    );
    let (mut leaves, mut roots) = (Blob::new(pager), Vec::new());
    for (segment, segment_roots) in placed.collect::<io::Result<Vec<_>>>()? {
        leaves.join(segment);
        roots.extend(segment_roots);
    }
    Merkle::new(leaves, roots)
}

/// Blobs that many threads add records to. Each thread first gathers records in a hand, with a
/// buffer for each pile, so that it takes a lock once for many records.
struct Piles(Vec<Mutex<Blob>>);

impl Piles {
    fn new(pager: &Arc<Pager>, count: usize) -> Self {
        Self((0..count).map(|_| Mutex::new(Blob::new(pager))).collect())
    }

    fn hand(&self) -> Vec<Vec<u8>> {
        vec![Vec::new(); self.0.len()]
    }

    fn put_down(&self, hand: &mut [Vec<u8>]) -> io::Result<()> {
        for (pile, records) in self.0.iter().zip(hand).filter(|(_, records)| !records.is_empty()) {
            pile.lock().append(records)?;
            records.clear();
        }
        Ok(())
    }

    fn into_blobs(self) -> Vec<Blob> {
        self.0.into_iter().map(Mutex::into_inner).collect()
    }
}

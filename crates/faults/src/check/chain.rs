//! Whether the ledger holds one history, with each note spent once.

use std::collections::{HashMap, HashSet};

use crate::record::{FaultKind, Record, Sighting};

pub(super) fn repeated_nullifiers(record: &Record) -> Vec<String> {
    let mut spent: HashSet<_> = record.chain.aged_nullifiers.iter().collect();
    let mut breaches = Vec::new();
    for batch in &record.chain.batches {
        let legs = batch.actions.iter().flat_map(|action| &action.legs);
        for nullifier in batch.exits.iter().chain(legs.map(|leg| &leg.nullifier)) {
            if !spent.insert(nullifier) {
                breaches.push(format!("batch {} settles a nullifier again", batch.number));
            }
        }
    }
    breaches
}

pub(super) fn broken_links(record: &Record) -> Vec<String> {
    let batches = &record.chain.batches;
    let parents =
        [record.chain.genesis_root].into_iter().chain(batches.iter().map(|batch| batch.root));
    let links = batches.iter().zip(parents).zip(0..);
    let broken =
        links.filter(|((batch, parent), at)| batch.parent_root != *parent || batch.number != *at);
    broken.map(|(_, at)| format!("batch {at} does not follow the one before")).collect()
}

/// Every block that a replica ever called final is in the export, and no replica's head went back.
pub(super) fn undone_blocks(record: &Record) -> Vec<String> {
    let (mut heads, mut breaches) = (HashMap::new(), Vec::new());
    let rewinds = record.faults.iter().filter(|fault| fault.kind == FaultKind::Rewound);
    let counts = |it: &&Sighting| {
        !rewinds.clone().any(|fault| (fault.start_ms..=fault.end_ms).contains(&it.at_ms))
    };
    let sightings = record.sightings.iter().filter(counts);
    for Sighting { replica, head_height, final_height, final_hash, .. } in sightings {
        if record.chain.block_hashes.get(*final_height as usize) != Some(final_hash) {
            breaches.push(format!("ledger-{replica} called another block {final_height} final"));
        }
        if heads.insert(replica, head_height).is_some_and(|before| before > head_height) {
            breaches.push(format!("ledger-{replica} went back to block {head_height}"));
        }
    }
    breaches
}

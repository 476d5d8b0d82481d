//! Finding transactions that the ledger no longer remembers, in the blocks that their sender used.

use std::collections::HashMap;
use std::io;

use veil_api::ledger::{Fingerprint, PAGE_BYTES, Progress, Sent, Trace};
use veil_protocol::{AccountId, Height};

use super::Index;

/// The most blocks that one request reads the ids of.
const SEARCHED_BLOCKS_MAX: usize = 256;

impl Index {
    /// Takes a step for one of the senders whose `traces` are open. It must cover the blocks that
    /// made their nonces final.
    pub fn trace(&self, sent: &[Sent], traces: &mut [Trace]) -> io::Result<()> {
        let mut open = Vec::from_iter(sent.iter().zip(traces));
        open.retain(|(_, trace)| matches!(trace, Trace::NotBy(_)));
        let Some(sender) = open.first().map(|(sent, _)| sent.sender) else { return Ok(()) };
        open.retain(|(sent, _)| sent.sender == sender);
        let mut searched = open.iter().map(|(sent, _)| sent.after).min().unwrap_or_default();
        let mut places: HashMap<_, _> = open.iter().map(|(sent, _)| (sent.id, None)).collect();
        let (blocks, mut bytes) = (self.blocks_used_by(&sender, searched), 0);
        for &height in blocks.iter().take(SEARCHED_BLOCKS_MAX) {
            if bytes >= PAGE_BYTES || places.values().all(Option::is_some) {
                break;
            }
            let ids = self.archive.ids(height)?;
            (bytes, searched) = (bytes + size_of_val(ids.as_slice()), height);
            for (id, index) in ids.into_iter().zip(0..) {
                places.entry(id).and_modify(|place| *place = Some((height, index)));
            }
        }
        let (is_over, mut bytes) = (blocks.last().is_none_or(|last| *last == searched), 0);
        for (sent, trace) in open {
            *trace = match places[&sent.id] {
                Some((height, _)) if bytes >= PAGE_BYTES as u64 => Trace::NotBy(height - 1),
                Some((height, index)) => {
                    let transaction = self.archive.transaction(height, index)?;
                    bytes += transaction.size();
                    match *transaction.signature() == sent.signature {
                        true => Trace::Progress(Progress::Final { height }),
                        false => Trace::Displaced,
                    }
                }
                None if is_over => Trace::Displaced,
                None => Trace::NotBy(searched.max(sent.after)),
            };
        }
        Ok(())
    }

    /// The first blocks after `after` that may have a transaction of `sender`'s, one more than a step reads.
    fn blocks_used_by(&self, sender: &AccountId, after: Height) -> Vec<Height> {
        let (owners, wanted, last) =
            (self.movements.read(), Fingerprint::from(sender), self.archive.height());
        // Earlier releases kept no movements.
        let unrecorded = owners.blocks.first().map_or(last, |(height, _)| height - 1);
        let recorded = owners.blocks_after(after).filter(|(_, owners)| owners.contains(&wanted));
        let blocks = (after..unrecorded).map(|before| before + 1).chain(recorded.map(|it| it.0));
        blocks.take_while(|height| *height <= last).take(SEARCHED_BLOCKS_MAX + 1).collect()
    }
}

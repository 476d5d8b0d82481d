//! Finding transactions that the ledger no longer remembers, in the blocks that their sender used.

use std::collections::HashMap;
use std::io;

use veil_api::ledger::{Fingerprint, PAGE_BYTES, Progress, Sent, SentPage, Trace};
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

    /// Adds to `page` what `account` sent from a place on, as far as one step reads. It must cover
    /// the page's final block.
    pub fn sent_by(
        &self,
        account: &AccountId,
        (from, skipped): (Height, u32),
        mut page: SentPage,
    ) -> io::Result<SentPage> {
        let (blocks, mut bytes) = (self.blocks_recording(account, from.saturating_sub(1)), 0);
        let blocks = blocks.into_iter().take_while(|height| *height <= page.finalized);
        for (nth, height) in blocks.enumerate() {
            let count = self.archive.header(height)?.map_or(0, |header| header.transactions);
            for index in if height == from { skipped } else { 0 }..count {
                if nth == SEARCHED_BLOCKS_MAX || bytes >= PAGE_BYTES as u64 {
                    return Ok(SentPage { next: Some((height, index)), ..page });
                }
                let transaction = self.archive.transaction(height, index)?;
                bytes += transaction.size();
                if SentPage::lists(account, &transaction) {
                    page.settled.push((height, transaction));
                }
            }
        }
        Ok(page)
    }

    /// The first blocks after `after` that may have a transaction of `sender`'s, one more than a step reads.
    fn blocks_used_by(&self, sender: &AccountId, after: Height) -> Vec<Height> {
        let (first, last) =
            (self.movements.read().blocks.first().map(|it| it.0), self.archive.height());
        // Earlier releases kept no movements.
        let unrecorded = (after..first.map_or(last, |height| height - 1)).map(|before| before + 1);
        let blocks = unrecorded.chain(self.blocks_recording(sender, after));
        blocks.take_while(|height| *height <= last).take(SEARCHED_BLOCKS_MAX + 1).collect()
    }

    /// Like `blocks_used_by`, but only among the blocks whose movements were recorded.
    fn blocks_recording(&self, sender: &AccountId, after: Height) -> Vec<Height> {
        let (owners, wanted) = (self.movements.read(), Fingerprint::from(sender));
        let recorded = owners.blocks_after(after).filter(|(_, owners)| owners.contains(&wanted));
        recorded.map(|it| it.0).take(SEARCHED_BLOCKS_MAX + 1).collect()
    }
}

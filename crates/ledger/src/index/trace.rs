//! Finding transactions that the ledger no longer remembers, in the blocks that their sender used.

use std::collections::{HashMap, HashSet};
use std::io;

use foldhash::fast::RandomState;
use veil_api::ledger::{Fingerprint, PAGE_BYTES, Progress, Sent, SentPage, Trace};
use veil_protocol::{AccountId, Height};

use super::Index;

/// The most blocks that one request reads the ids of.
const SEARCHED_BLOCKS_MAX: usize = 256;

impl Index {
    /// Takes a step for all of the transactions whose `traces` are open. It must cover the blocks that
    /// made their nonces final.
    pub fn trace(&self, sent: &[Sent], traces: &mut [Trace]) -> io::Result<()> {
        let mut open = Vec::from_iter(sent.iter().zip(traces));
        open.retain(|(_, trace)| matches!(trace, Trace::NotBy(_)));
        let senders = open.iter().map(|(sent, _)| Fingerprint::from(&sent.sender)).collect();
        let mut searched = open.iter().map(|(sent, _)| sent.after).min().unwrap_or_default();
        let mut places: HashMap<_, _> = open.iter().map(|(sent, _)| (sent.id, None)).collect();
        let (blocks, mut bytes) = (self.blocks_used_by(&senders, searched), 0);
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
        let (wanted, mut bytes) = (Fingerprint::from(account), 0);
        let blocks = self.blocks_where(from.saturating_sub(1), |owners| owners.contains(&wanted));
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

    /// The first blocks after `after` that may have a transaction of one of the `senders`, one more than a step reads.
    fn blocks_used_by(
        &self,
        senders: &HashSet<Fingerprint, RandomState>,
        after: Height,
    ) -> Vec<Height> {
        let (first, last) =
            (self.movements.read().blocks.first().map(|it| it.0), self.archive.height());
        // Earlier releases kept no movements.
        let unrecorded = (after..first.map_or(last, |height| height - 1)).map(|before| before + 1);
        let has_any = |owners: &[Fingerprint]| owners.iter().any(|it| senders.contains(it));
        let blocks = unrecorded.chain(self.blocks_where(after, has_any));
        blocks.take_while(|height| *height <= last).take(SEARCHED_BLOCKS_MAX + 1).collect()
    }

    /// As many of the blocks whose movements were recorded, and are of owners that are `wanted`.
    fn blocks_where(&self, after: Height, wanted: impl Fn(&[Fingerprint]) -> bool) -> Vec<Height> {
        let owners = self.movements.read();
        let recorded = owners.blocks_after(after).filter(|(_, owners)| wanted(owners));
        recorded.map(|it| it.0).take(SEARCHED_BLOCKS_MAX + 1).collect()
    }
}

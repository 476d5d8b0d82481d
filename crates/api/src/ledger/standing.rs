//! Where a receipt stands, from the ledger alone. Lateness counts blocks, never time.

use serde::Serialize;
use veil_chain::{FINALITY_DEPTH, Header};
use veil_protocol::{DEADLINE_BLOCKS, Height, Promise};

use super::{FinalBatch, LedgerClient, LedgerError};

/// The statuses of a wallet's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ReceiptStatus {
    /// It is not final, and can still settle in time.
    Receipted,
    /// It is not final, and can no longer settle in time.
    Overdue,
    Final,
    /// It is final, but was included after its deadline.
    Late,
    /// It will never settle as promised.
    Broken,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct ReceiptStanding {
    pub status: ReceiptStatus,
    /// The block that includes the receipt's batch, whether or not that block is final.
    pub block: Option<Height>,
}

impl LedgerClient {
    /// Reads the ledger and sends nothing, though the ledger learns which batch is of interest.
    pub async fn standing(&self, promise: &Promise) -> Result<ReceiptStanding, LedgerError> {
        // The headers are read first, so that a batch that becomes final in between is still found.
        let headers = self.latest_headers().await?;
        let position = promise.legs.first().map_or(0, |leg| leg.position);
        let last = headers.last().map(|head| &head.rollup);
        let included = last.filter(|it| position < it.notes.leaves()).map_or(0, |it| it.batches);
        let (mut batches, mut number) = (0..included, promise.batch);
        // The ledger judges by positions, so a receipt that names the wrong batch is looked for in others.
        while !batches.is_empty() {
            number = if batches.contains(&number) {
                number
            } else {
                batches.start.midpoint(batches.end)
            };
            let Some(FinalBatch { settlement, batch }) = self.batch(number).await? else {
                batches.end = number;
                continue;
            };
            let kept =
                Vec::from_iter(Promise::kept_by(&batch.batch, settlement.first_leg_position));
            let legs = kept.iter().map(|it| it.legs.len() as u64).sum::<u64>();
            if position < settlement.first_position {
                batches.end = number;
            } else if position >= settlement.first_leg_position + legs {
                batches.start = number + 1;
            } else {
                return Ok(settled(promise, kept, settlement.included));
            }
        }
        Ok(unsettled(promise, &headers))
    }
}

/// `kept` are the promises of the batch that has filled the position of `promise`.
fn settled(promise: &Promise, kept: Vec<Promise>, block: Height) -> ReceiptStanding {
    let is_kept =
        kept.iter().any(|it| (&it.legs, it.deadline) == (&promise.legs, promise.deadline));
    let status = match is_kept {
        true if block <= promise.deadline => ReceiptStatus::Final,
        true => ReceiptStatus::Late,
        false => ReceiptStatus::Broken,
    };
    ReceiptStanding { status, block: Some(block) }
}

/// `headers` ends at the head, and reaches back past the last final block.
fn unsettled(promise: &Promise, headers: &[Header]) -> ReceiptStanding {
    // Like the ledger, this goes by the notes' positions. A different batch may have the same
    // number.
    let includes = |header: &Header| match promise.legs.first() {
        Some(leg) => header.rollup.notes.leaves() > leg.position,
        None => header.rollup.batches > promise.batch,
    };
    let block = headers.iter().find(|it| includes(it)).map(|it| it.height);
    let head = headers.last().map_or(0, |head| head.height);
    let finalized = headers.iter().rev().nth(FINALITY_DEPTH as usize);
    // Batches settle in order of height, and none is ever above the ledger's own.
    let height = promise.deadline.saturating_sub(DEADLINE_BLOCKS);
    let is_passed = finalized.is_some_and(|it| it.frozen || it.rollup.height > height);
    let status = if is_passed || height > head {
        ReceiptStatus::Broken
    } else if block.unwrap_or(head + 1) > promise.deadline {
        ReceiptStatus::Overdue
    } else {
        ReceiptStatus::Receipted
    };
    ReceiptStanding { status, block: block.filter(|_| status != ReceiptStatus::Broken) }
}

#[cfg(test)]
mod tests {
    use veil_chain::{Hash, Limits};
    use veil_protocol::{Digest, Nullifier, ReceiptLeg, RollupState};

    use super::ReceiptStatus::*;
    use super::*;

    const PROMISE: Promise = Promise { batch: 7, index: 0, deadline: 60, legs: Vec::new() };

    /// The blocks up to `head`, with batch 7 in block `included`.
    fn headers(head: Height, included: Height) -> Vec<Header> {
        let header = |height| Header {
            height,
            parent: Hash([0; 32]),
            fork: 0,
            limits: Limits::default(),
            transactions: 0,
            transactions_hash: Hash([0; 32]),
            bytes: 0,
            gas: 0,
            rollup: RollupState {
                batches: 7 + u64::from(height >= included),
                ..RollupState::empty()
            },
            inbox_entries: 0,
            bond: 1,
            frozen: false,
            posted_bytes: 0,
            posting_gas: 0,
        };
        (1..=head).map(header).collect()
    }

    #[test]
    fn a_final_batch_keeps_a_promise_only_with_that_action_and_by_the_deadline() {
        let other = Promise { deadline: 70, ..PROMISE };
        for (in_its_place, block, status) in [
            (Some(PROMISE), 60, Final),
            (Some(PROMISE), 61, Late),
            (Some(other), 9, Broken),
            (None, 9, Broken),
        ] {
            assert_eq!(
                settled(&PROMISE, Vec::from_iter(in_its_place), block),
                ReceiptStanding { status, block: Some(block) }
            );
        }
    }

    #[test]
    fn a_receipt_is_overdue_once_no_block_can_be_in_time_and_stays_so_when_included() {
        for (head, included, status, block) in [
            (59, 99, Receipted, None),
            (60, 99, Overdue, None),
            (62, 60, Receipted, Some(60)),
            (62, 61, Overdue, Some(61)),
        ] {
            assert_eq!(
                unsettled(&PROMISE, &headers(head, included)),
                ReceiptStanding { status, block }
            );
        }
    }

    #[test]
    fn a_receipt_that_can_never_settle_is_broken() {
        let status_after = |change: fn(&mut Header), from: usize| {
            let mut headers = headers(30, 99);
            headers[from - 1..].iter_mut().for_each(change);
            unsettled(&PROMISE, &headers).status
        };
        for change in [|it: &mut Header| it.frozen = true, |it: &mut Header| it.rollup.height = 11]
        {
            assert_eq!([27, 28].map(|from| status_after(change, from)), [Broken, Receipted]);
        }
        assert_eq!(unsettled(&PROMISE, &headers(9, 99)).status, Broken);
    }

    #[test]
    fn a_receipt_does_not_get_the_block_of_another_batch_with_its_number() {
        let mut passed = headers(30, 20);
        passed[19..].iter_mut().for_each(|it| it.rollup.height = 11);
        assert_eq!(unsettled(&PROMISE, &passed), ReceiptStanding { status: Broken, block: None });

        let (nullifier, commitment) = (Nullifier([0; Nullifier::BYTES]), Digest::ZERO);
        let legs = vec![ReceiptLeg { nullifier, commitment, position: 1 << 20 }];
        assert_eq!(unsettled(&Promise { legs, ..PROMISE }, &headers(30, 1)).block, None);
    }
}

//! Where a receipt's action stands. "Final" rests on the ledger alone, never on the operator's word.

use axum::http::StatusCode;
use serde::Serialize;
use veil_api::ledger::FinalBatch;
use veil_api::overview::BatchStage;
use veil_protocol::{Height, Promise, Receipt};

use crate::Explorer;
use crate::state::Snapshot;

#[derive(Serialize)]
pub struct Finding {
    batch: u64,
    index: u32,
    deadline: Height,
    #[serde(flatten)]
    standing: Standing,
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "standing", rename_all = "lowercase")]
enum Standing {
    /// `stage` is `None` while the batch is open, or if no sequencer lists it.
    Pending {
        stage: Option<BatchStage>,
    },
    /// The deadline's block has come without it.
    Overdue,
    Final {
        block: Height,
    },
    /// Final, but included after the deadline.
    Late {
        block: Height,
    },
    /// Its batch is final, with something else in its place.
    Broken {
        block: Height,
    },
}

type Failure = (StatusCode, String);

pub async fn look_up(explorer: &Explorer, text: &str) -> Result<Finding, Failure> {
    let receipt = parse(text)?;
    if !receipt.is_signed(&explorer.chain, &explorer.genesis.receipt_key) {
        return Err(unusable("this chain's operator did not sign that receipt"));
    }
    let promise = &receipt.promise;
    let snapshot = explorer.snapshot().await;
    let silent = || (StatusCode::SERVICE_UNAVAILABLE, "the ledger does not answer".to_owned());
    let ledger = snapshot.ledger.as_ref().ok_or_else(silent)?;
    let standing = match ledger.batch(promise.batch).await.map_err(|_| silent())? {
        Some(FinalBatch { settlement, batch }) => {
            let mut kept = Promise::kept_by(&batch.batch, settlement.first_leg_position);
            settled(promise, kept.nth(promise.index as usize), settlement.included)
        }
        None => unsettled(promise, &snapshot),
    };
    Ok(Finding { batch: promise.batch, index: promise.index, deadline: promise.deadline, standing })
}

fn parse(text: &str) -> Result<Receipt, Failure> {
    text.parse().map_err(|_| {
        unusable("that is not a receipt; copy all of one from `veil wallet history --json`")
    })
}

fn settled(promise: &Promise, in_its_place: Option<Promise>, block: Height) -> Standing {
    match in_its_place {
        Some(kept) if kept == *promise && block <= promise.deadline => Standing::Final { block },
        Some(kept) if kept == *promise => Standing::Late { block },
        _ => Standing::Broken { block },
    }
}

fn unsettled(promise: &Promise, snapshot: &Snapshot) -> Standing {
    match snapshot.blocks.as_ref().and_then(|blocks| blocks.last()) {
        Some(head) if head.batches > promise.batch => {
            Standing::Pending { stage: Some(BatchStage::Included) }
        }
        Some(head) if head.height >= promise.deadline => Standing::Overdue,
        _ => {
            let mut batches = snapshot.sequencer.iter().flat_map(|it| &it.overview.batches);
            let batch = batches.find(|batch| batch.number == promise.batch);
            Standing::Pending { stage: batch.map(|batch| batch.stage) }
        }
    }
}

fn unusable(cause: &str) -> Failure {
    (StatusCode::UNPROCESSABLE_ENTITY, cause.into())
}

#[cfg(test)]
mod tests {
    use veil_protocol::{ChainId, SigningKey};

    use super::*;

    const PROMISE: Promise = Promise { batch: 7, index: 0, deadline: 50, legs: Vec::new() };

    #[test]
    fn a_final_batch_keeps_a_promise_only_with_that_action_and_by_the_deadline() {
        assert_eq!(settled(&PROMISE, Some(PROMISE), 50), Standing::Final { block: 50 });
        assert_eq!(settled(&PROMISE, Some(PROMISE), 51), Standing::Late { block: 51 });
        let other = Promise { deadline: 60, ..PROMISE };
        assert_eq!(settled(&PROMISE, Some(other), 9), Standing::Broken { block: 9 });
        assert_eq!(settled(&PROMISE, None, 9), Standing::Broken { block: 9 });
    }

    #[test]
    fn a_receipt_is_read_however_it_was_pasted() {
        let receipt = PROMISE.sign(&ChainId([0; 32]), &SigningKey::from_bytes(&[1; 32]));
        let hex = receipt.to_string();
        let wrapped = format!(" {}\r\n{}\n", &hex[..80], &hex[80..]);
        for text in [wrapped, format!("\"{hex}\","), format!("0x{}", hex.to_uppercase())] {
            assert_eq!(parse(&text), Ok(receipt.clone()));
        }
        assert!(parse(&hex[..hex.len() - 2]).is_err());
    }
}

//! Where a receipt's action stands. "Final" rests on the ledger alone, never on the operator's word.

use axum::http::StatusCode;
use serde::Serialize;
use veil_api::ledger::{ReceiptStanding, ReceiptStatus};
use veil_api::overview::BatchStage;
use veil_protocol::{Height, Receipt};

use crate::view::Explorer;

#[derive(Serialize)]
pub struct Finding {
    batch: u64,
    index: u32,
    deadline: Height,
    /// The receipt's status, with `pending` for `receipted`.
    standing: &'static str,
    block: Option<Height>,
    /// For a batch that is not final. `None` while it is open, or if no leader lists it.
    stage: Option<BatchStage>,
}

type Failure = (StatusCode, String);

pub async fn look_up(explorer: &Explorer, text: &str) -> Result<Finding, Failure> {
    let receipt: Receipt = text.parse().map_err(|_| {
        unusable("that is not a receipt; copy all of one from `veil wallet history --json`")
    })?;
    let snapshot = explorer.snapshot().await;
    let silent = || (StatusCode::SERVICE_UNAVAILABLE, "the ledger does not answer".to_owned());
    let ledger = snapshot.news.as_ref().ok_or_else(silent)?;
    if ledger.status.charter.signer_of(&receipt).is_none() {
        return Err(unusable(
            "the signature does not fit, so a digit is mistyped or the receipt is of another chain",
        ));
    }
    let promise = &receipt.promise;
    let ReceiptStanding { status, block } =
        ledger.replica.standing(promise).await.map_err(|_| silent())?;
    let overview = snapshot.sequencer.iter().filter(|it| it.leads).flat_map(|it| &it.overview);
    let mut listed = overview.flat_map(|it| &it.batches);
    let listed = listed.find(|batch| batch.number == promise.batch).map(|batch| batch.stage);
    let stage = if block.is_some() { Some(BatchStage::Included) } else { listed };
    let (standing, stage) = match status {
        ReceiptStatus::Receipted => ("pending", stage),
        ReceiptStatus::Overdue => ("overdue", stage),
        ReceiptStatus::Final => ("final", None),
        ReceiptStatus::Late => ("late", None),
        ReceiptStatus::Broken => ("broken", None),
    };
    let (batch, index, deadline) = (promise.batch, promise.index, promise.deadline);
    Ok(Finding { batch, index, deadline, standing, block, stage })
}

fn unusable(cause: &str) -> Failure {
    (StatusCode::UNPROCESSABLE_ENTITY, cause.into())
}

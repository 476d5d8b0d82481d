//! Checks the receipts that arrive together as one batch, at about a third of the cost.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use veil_protocol::Receipt;
use veil_wallet::{BadAnswer, GenuineReceipt, Rollup};

/// A larger batch is hardly cheaper, and would keep other threads from sharing the work.
const BATCH_MAX: usize = 24;

type Verdict = Result<GenuineReceipt, BadAnswer>;

#[derive(Default)]
pub(crate) struct Receipts {
    unchecked: Mutex<VecDeque<(Receipt, oneshot::Sender<Verdict>)>>,
}

impl Receipts {
    /// [`Rollup::verify`]. It never waits for receipts that have not arrived.
    ///
    /// Each caller adds one receipt and then checks the oldest few, so none is left behind.
    pub async fn verify(&self, rollup: &Rollup, receipt: Receipt) -> Verdict {
        let (reply, verdict) = oneshot::channel();
        self.unchecked.lock().push_back((receipt, reply));
        // The tasks that the same message woke add theirs meanwhile.
        tokio::task::yield_now().await;
        let (receipts, replies) = self.take_batch();
        for (reply, verdict) in replies.into_iter().zip(rollup.verify_all(receipts)) {
            let _ = reply.send(verdict);
        }
        verdict.await.expect("whoever takes a receipt answers without yielding")
    }

    fn take_batch(&self) -> (Vec<Receipt>, Vec<oneshot::Sender<Verdict>>) {
        let mut unchecked = self.unchecked.lock();
        let count = unchecked.len().min(BATCH_MAX);
        unchecked.drain(..count).unzip()
    }
}

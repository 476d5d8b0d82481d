//! The latest receipt that the gateway has passed on. Sequencers that go back to a backup cannot tell
//! that by themselves, so it is shown to each when it is called.

use std::sync::Arc;

use parking_lot::Mutex;
use tonic::metadata::{MetadataMap, MetadataValue};
use veil_api::gateway::proto::{ActionAnswer, action_answer::Outcome};
use veil_api::sequencer::RECEIPT_HEADER;
use veil_protocol::{Encoded, Receipt};

/// Clones share it.
#[derive(Clone, Default)]
pub struct LastReceipt(Arc<Mutex<Option<Receipt>>>);

impl LastReceipt {
    /// A message has its new receipts in order, and those of retries are earlier ones.
    pub fn note(&self, answers: &[ActionAnswer]) {
        let receipt = answers.iter().rev().find_map(|answer| match &answer.outcome {
            Some(Outcome::Accepted(bytes)) => Receipt::decode(bytes).ok(),
            _ => None,
        });
        let rank = |it: &Receipt| (it.promise.deadline, it.promise.batch, it.promise.index);
        let mut last = self.0.lock();
        if receipt.as_ref().map(rank) > last.as_ref().map(rank) {
            *last = receipt;
        }
    }

    pub fn show_in(&self, headers: &mut MetadataMap) {
        if let Some(receipt) = &*self.0.lock() {
            headers.insert_bin(RECEIPT_HEADER, MetadataValue::from_bytes(&receipt.encode()));
        }
    }
}

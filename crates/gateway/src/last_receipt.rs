//! The latest receipt that the gateway has passed on or been told of. Sequencers that go back to a backup
//! cannot tell that by themselves, so it is shown to each when it is called.

use std::sync::Arc;

use parking_lot::Mutex;
use tonic::metadata::{MetadataMap, MetadataValue};
use veil_api::gateway::proto::action_answer::Outcome;
use veil_api::sequencer::proto::Answers;
use veil_api::sequencer::{RECEIPT_HEADER, recency};
use veil_protocol::{Encoded, Receipt};

/// Clones share it.
#[derive(Clone, Default)]
pub struct LastReceipt(Arc<Mutex<Option<Receipt>>>);

impl LastReceipt {
    /// A message has its new receipts in order, and those of retries are earlier ones.
    pub fn note(&self, message: &Answers) {
        let own = message.answers.iter().rev().find_map(|answer| match &answer.outcome {
            Some(Outcome::Accepted(bytes)) => Some(bytes),
            _ => None,
        });
        let receipts = own.into_iter().chain([&message.latest_receipt]).filter(|it| !it.is_empty());
        let mut last = self.0.lock();
        *last = receipts.flat_map(|it| Receipt::decode(it)).chain(last.take()).max_by_key(recency);
    }

    pub fn show_in(&self, headers: &mut MetadataMap) {
        if let Some(receipt) = &*self.0.lock() {
            headers.insert_bin(RECEIPT_HEADER, MetadataValue::from_bytes(&receipt.encode()));
        }
    }
}

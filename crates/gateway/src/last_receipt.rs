//! The latest receipt that the gateway has passed on or been told of. Sequencers that go back to a backup
//! cannot tell that by themselves, so it is shown to each when it is called.
//!
//! It is also kept in a file, as a gateway may restart together with them. No answer waits for that.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tokio::sync::watch;
use tonic::metadata::{MetadataMap, MetadataValue};
use veil_api::gateway::proto::action_answer::Outcome;
use veil_api::sequencer::proto::Answers;
use veil_api::sequencer::{RECEIPT_HEADER, recency};
use veil_disk::durable;
use veil_node::LedgerTip;
use veil_protocol::{Encoded, Receipt};

/// The name of the file, beside the unsealing key, that holds the receipt.
pub const LAST_RECEIPT: &str = "last-receipt";
/// Any one lost receipt shows a loss, so the file need not have the very last.
const SAVE_PAUSE: Duration = Duration::from_millis(250);

/// Clones share it.
#[derive(Clone)]
pub struct LastReceipt {
    receipt: watch::Sender<Option<Receipt>>,
    path: PathBuf,
}

impl LastReceipt {
    /// Its file is beside `key`. One that cannot be read costs only its evidence, so the gateway
    /// starts without it.
    pub fn load(key: &Path) -> Self {
        let path = Path::new(".").join(key).with_file_name(LAST_RECEIPT);
        let read =
            fs::read(&path).and_then(|bytes| Receipt::decode(&bytes).map_err(io::Error::other));
        let receipt = match read {
            Ok(receipt) => Some(receipt),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                tracing::warn!(%error, "cannot read {}", path.display());
                None
            }
        };
        Self { receipt: watch::Sender::new(receipt), path }
    }

    /// A message has its new receipts in order, and those of retries are earlier ones.
    pub fn note(&self, message: &Answers) {
        let own = message.answers.iter().rev().find_map(|answer| match &answer.outcome {
            Some(Outcome::Accepted(bytes)) => Some(bytes),
            _ => None,
        });
        let receipts = own.into_iter().chain([&message.latest_receipt]).filter(|it| !it.is_empty());
        let Some(new) = receipts.flat_map(|it| Receipt::decode(it)).max_by_key(recency) else {
            return;
        };
        self.receipt.send_if_modified(|last| {
            let is_later = last.as_ref().is_none_or(|last| recency(last) < recency(&new));
            if is_later {
                *last = Some(new);
            }
            is_later
        });
    }

    pub fn show_in(&self, headers: &mut MetadataMap) {
        if let Some(receipt) = &*self.receipt.borrow() {
            headers.insert_bin(RECEIPT_HEADER, MetadataValue::from_bytes(&receipt.encode()));
        }
    }

    /// Keeps the file up to date. Call it before any receipt is noted.
    pub fn keep_saved(
        &self,
        ledger: watch::Receiver<Option<LedgerTip>>,
    ) -> impl Future<Output = Infallible> + use<> {
        let (own, mut changes) = (self.clone(), self.receipt.subscribe());
        let loaded = changes.borrow().clone();
        async move {
            if let Some(loaded) = loaded {
                own.forget_if_ahead_of(ledger, loaded).await;
            }
            let mut was_saved = true;
            loop {
                changes.changed().await.expect("this holds the sender");
                let receipt = changes.borrow_and_update().clone();
                let saved = own.save(receipt).await;
                if let Some(error) = saved.as_ref().err().filter(|_| was_saved) {
                    tracing::warn!(%error, "cannot save the last receipt, which shows a restored backup");
                }
                was_saved = saved.is_ok();
                tokio::time::sleep(SAVE_PAUSE).await;
            }
        }
    }

    /// A receipt from beyond the ledger's head is another chain's, or the ledger has gone back too.
    /// Sequencers ignore it, and it would keep every true one from being shown.
    async fn forget_if_ahead_of(
        &self,
        mut ledger: watch::Receiver<Option<LedgerTip>>,
        loaded: Receipt,
    ) {
        let mut changes = self.receipt.subscribe();
        let head = tokio::select! {
            biased;
            Ok(tip) = ledger.wait_for(Option::is_some) => tip.as_ref().map(|tip| tip.status.head.height),
            _ = changes.wait_for(|last| last.as_ref() != Some(&loaded)) => None,
        };
        if head.is_some_and(|head| loaded.promise.height() > head) {
            self.receipt.send_if_modified(|last| last.take_if(|last| *last == loaded).is_some());
        }
    }

    async fn save(&self, receipt: Option<Receipt>) -> io::Result<()> {
        let path = self.path.clone();
        let write = move || match receipt {
            Some(receipt) => durable::write(&path, &receipt.encode()),
            None => durable::remove(&path),
        };
        veil_host::blocking(write).await?
    }
}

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
use veil_api::gateway::Spend;
use veil_api::gateway::proto::action_answer::Outcome;
use veil_api::sequencer::proto::Answers;
use veil_api::sequencer::{RECEIPT_HEADER, recency};
use veil_disk::durable;
use veil_node::LedgerTip;
use veil_protocol::{ChainId, Encoded, Receipt};

/// The name of the file, beside the unsealing key, that holds the receipt.
pub const LAST_RECEIPT: &str = "last-receipt";
/// Any one lost receipt shows a loss, so the file need not have the very last.
const SAVE_PAUSE: Duration = Duration::from_millis(250);

/// Clones share it.
#[derive(Clone)]
pub struct LastReceipt {
    receipt: watch::Sender<Option<Receipt>>,
    /// Whether the file's receipt may have been given up, and has yet to be compared with the ledger.
    may_be_given_up: watch::Sender<bool>,
    path: PathBuf,
}

impl LastReceipt {
    /// Its file is beside `key`. One that cannot be read costs only its evidence, so the gateway
    /// starts without it. The operator gives up lost blocks by emptying the data directory, which is
    /// what `is_emptied` says.
    pub fn load(key: &Path, is_emptied: bool) -> Self {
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
        let may_be_given_up = watch::Sender::new(is_emptied && receipt.is_some());
        Self { receipt: watch::Sender::new(receipt), may_be_given_up, path }
    }

    /// A message has its new receipts in order, and those of retries are earlier ones.
    pub fn note(&self, message: &Answers) {
        let own = message.answers.iter().rev().find_map(|answer| match &answer.outcome {
            Some(Outcome::Accepted(bytes)) => Some(bytes),
            _ => None,
        });
        let receipts = own.into_iter().chain([&message.latest_receipt]).filter(|it| !it.is_empty());
        self.note_latest(receipts.flat_map(|it| Receipt::decode(it)));
    }

    /// A follower may have answered the look-up, and only a leader tells the gateways of receipts.
    pub fn note_spends(&self, spends: &[Option<Spend>]) {
        self.note_latest(spends.iter().filter_map(|spend| match spend {
            Some(Spend::Action { receipt, .. }) => Some(receipt.clone()),
            Some(Spend::Other) | None => None,
        }));
    }

    fn note_latest(&self, receipts: impl Iterator<Item = Receipt>) {
        let Some(new) = receipts.max_by_key(recency) else { return };
        self.receipt.send_if_modified(|last| {
            let is_later = last.as_ref().is_none_or(|last| recency(last) < recency(&new));
            if is_later {
                *last = Some(new);
            }
            is_later
        });
    }

    pub async fn show_in(&self, headers: &mut MetadataMap) {
        drop(self.may_be_given_up.subscribe().wait_for(|it| !it).await);
        if let Some(receipt) = &*self.receipt.borrow() {
            headers.insert_bin(RECEIPT_HEADER, MetadataValue::from_bytes(&receipt.encode()));
        }
    }

    /// Keeps the file up to date. Call it before any receipt is noted.
    pub fn keep_saved(
        &self,
        chain: ChainId,
        ledger: watch::Receiver<Option<LedgerTip>>,
    ) -> impl Future<Output = Infallible> + use<> {
        let (own, mut changes) = (self.clone(), self.receipt.subscribe());
        let loaded = changes.borrow().clone();
        async move {
            if let Some(loaded) = loaded {
                own.forget_if_void(chain, ledger, loaded).await;
                own.may_be_given_up.send_replace(false);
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

    /// A receipt from beyond the ledger's head shows lost blocks. But one that is damaged or was given
    /// up with them would only keep every true one from being shown.
    async fn forget_if_void(
        &self,
        chain: ChainId,
        mut ledger: watch::Receiver<Option<LedgerTip>>,
        loaded: Receipt,
    ) {
        let mut changes = self.receipt.subscribe();
        let status = tokio::select! {
            biased;
            Ok(tip) = ledger.wait_for(Option::is_some) => tip.as_ref().map(|tip| tip.status.clone()),
            _ = changes.wait_for(|last| last.as_ref() != Some(&loaded)) => None,
        };
        let (Some(status), height) = (status, loaded.promise.height()) else { return };
        let is_signed = loaded.is_signed(&chain, &status.charter.receipt_key_at(height));
        if height > status.head.height && (!is_signed || *self.may_be_given_up.borrow()) {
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

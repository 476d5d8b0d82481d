//! The ledger's latest final block, as the sequencers' leader has signed it. If they go back to a backup
//! together with the ledger, it proves that to them, so that they stop trading at every gateway.

use std::convert::Infallible;
use std::path::PathBuf;

use bytes::Bytes;
use tokio::sync::watch;
use tonic::metadata::{MetadataMap, MetadataValue};
use veil_api::sequencer::BLOCK_HEADER;
use veil_api::sequencer::proto::Answers;
use veil_disk::checked;

/// Empty until there is one. Clones share it.
#[derive(Clone)]
pub struct SignedBlock(watch::Sender<Bytes>);

impl SignedBlock {
    /// Also returns the task that keeps the file at `path` up to date. A damaged file costs only its evidence.
    pub fn load(path: PathBuf) -> (Self, impl Future<Output = Infallible>) {
        let read = checked::read(&path).inspect_err(|error| tracing::warn!("{error}"));
        let (block, mut changes) =
            watch::channel(Bytes::from(read.ok().flatten().unwrap_or_default()));
        let saving = async move {
            while changes.changed().await.is_ok() {
                let (path, block) = (path.clone(), changes.borrow_and_update().clone());
                let write = move || {
                    path.parent().map(veil_disk::durable::create_dir).transpose()?;
                    checked::write(&path, &block)
                };
                if let Ok(Err(error)) = veil_host::blocking(write).await {
                    tracing::warn!(%error, "cannot save the block that shows a restored ledger");
                }
            }
            std::future::pending().await
        };
        (Self(block), saving)
    }

    pub fn note(&self, message: &Answers) {
        if !message.final_block.is_empty() {
            self.0.send_replace(message.final_block.clone());
        }
    }

    pub fn show_in(&self, headers: &mut MetadataMap) {
        headers.insert_bin(BLOCK_HEADER, MetadataValue::from_bytes(&self.0.borrow()));
    }
}

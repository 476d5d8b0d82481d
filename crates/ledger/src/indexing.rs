//! Keeps the index abreast of the archive.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use veil_protocol::RollupState;
use veil_replication::Leadership;

use crate::archive::{Archive, Flaw};
use crate::index::Index;
use crate::machine::Shared;

/// How soon it looks again if no block comes, or after a failure.
const PAUSE: Duration = Duration::from_secs(1);

/// Publishes each longer index. While it fails, wallets ask other replicas or read every batch.
pub async fn keep_up(
    dir: PathBuf,
    genesis: &RollupState,
    shared: &Shared,
    mut leadership: watch::Receiver<Leadership>,
    flaws: mpsc::Sender<Flaw>,
) -> Infallible {
    // Until then, the archive may be one that the group has given up.
    drop(leadership.wait_for(|it| it.ready).await);
    let mut views = shared.views.subscribe();
    loop {
        let archive = views.borrow_and_update().as_ref().map(|view| view.archive.clone());
        let index = shared.indexes.borrow().clone();
        let is_current =
            |archive: &Archive| index.as_ref().is_some_and(|it| it.is_abreast(archive));
        let Some(archive) = archive.filter(|archive| !is_current(archive)) else {
            let _ = tokio::time::timeout(PAUSE, views.changed()).await;
            continue;
        };
        let (dir, genesis) = (dir.clone(), genesis.clone());
        let step = move || match index {
            Some(index) if index.sound_batches() == index.batches() => index.grown(archive),
            index => Index::open(
                &dir,
                &genesis,
                archive,
                index.map_or(u64::MAX, |it| it.sound_batches()),
            ),
        };
        match veil_host::blocking(step).await.unwrap_or_else(|error| Err(io::Error::other(error))) {
            Ok(index) => drop(shared.indexes.send_replace(Some(index))),
            Err(error) => {
                tracing::error!(%error, "cannot bring the index up to date");
                if let Ok(flaw) = error.downcast() {
                    let _ = flaws.try_send(flaw);
                }
                tokio::time::sleep(PAUSE).await;
            }
        }
    }
}

//! Tries the way of an action up to the log. A disk that hangs there holds up no entry, so the
//! replica's own measures would never show it.

use std::convert::Infallible;

use tokio::sync::watch;
use veil_host::Workers;
use veil_protocol::Nullifier;
use veil_replication::{Need, Replica};

use crate::driver::CoreHandle;
use crate::history::History;

/// Not every look-up reads the disk.
const LOOKUPS: usize = 32;

pub async fn watch(
    replica: Replica<()>,
    workers: Workers,
    history: watch::Receiver<Option<History>>,
    core: CoreHandle,
) -> Infallible {
    let answers = || async {
        let history = history.borrow().clone();
        look_up(&workers, history).await;
        core.read(|_| ()).await;
        true
    };
    replica.watch_link(Need::Lookups, answers).await
}

async fn look_up(workers: &Workers, history: Option<History>) {
    let unknown = [(); LOOKUPS].map(|()| Nullifier(rand::random()));
    workers.run(move || drop(history.map(|history| history.probe_all(&unknown)))).await;
}

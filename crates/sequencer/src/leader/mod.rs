//! What a replica does while it leads. All of it is dropped when the term ends.

mod chores;
mod intake;

use std::io;
use std::sync::Arc;

use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot, watch};
use veil_replication::Leadership;

pub use self::intake::Asker;
use self::intake::Intake;
use crate::node::Node;
use crate::triage::Request;

/// Messages from gateways that wait for the intake. When it is full, their streams are not read.
const QUEUED_MESSAGES: usize = 256;

/// Where gateways' actions go during one term. The channel closes when the term ends.
#[derive(Clone)]
pub struct Desk {
    pub term: u64,
    pub requests: mpsc::Sender<Vec<Request<Asker>>>,
}

/// Takes up the leader's work in each term that this replica wins. Returns only on failure.
pub async fn lead_when_elected(
    node: Arc<Node>,
    desk: watch::Sender<Option<Desk>>,
    leading: watch::Sender<bool>,
) -> io::Result<()> {
    let mut leadership = node.replica.leadership();
    while let Some(term) = next_term(&mut leadership).await {
        tracing::info!(term, "leading");
        let (requests, queue) = mpsc::channel(QUEUED_MESSAGES);
        let intake = on_own_thread("intake", Intake::new(node.clone(), term).run(queue))?;
        desk.send_replace(Some(Desk { term, requests }));
        leading.send_replace(true);
        tokio::select! {
            _ = leadership.wait_for(|now| now.leading != Some(term)) => {}
            ended = intake => ended.map_err(|_| io::Error::other("the intake crashed"))??,
            never = chores::seal_in_time(&node, term) => match never {},
            never = chores::log_the_ledger(&node, term) => match never {},
        }
        desk.send_replace(None);
        leading.send_replace(false);
        tracing::info!(term, "no longer leading");
    }
    std::future::pending().await
}

/// Runs `work` until it ends or its result is no longer awaited. The intake computes and waits for
/// the book for milliseconds at a time, which on a shared worker would hold up the log's messages.
fn on_own_thread<T: Send + 'static>(
    name: &str,
    work: impl Future<Output = T> + Send + 'static,
) -> io::Result<oneshot::Receiver<T>> {
    let (mut done, result) = oneshot::channel();
    let work = async move {
        tokio::select! {
            biased;
            () = done.closed() => {}
            output = work => drop(done.send(output)),
        }
    };
    let run = move || match Builder::new_current_thread().enable_time().build() {
        Ok(runtime) => runtime.block_on(work),
        Err(error) => tracing::error!("cannot start a runtime: {error}"),
    };
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(result)
}

async fn next_term(leadership: &mut watch::Receiver<Leadership>) -> Option<u64> {
    leadership.wait_for(|now| now.leading.is_some()).await.ok()?.leading
}

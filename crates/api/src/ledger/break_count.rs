//! The count of the sequencers' breaks, which each of the ledger's replicas keeps for them.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use tonic::Code;

use super::vote::quorum;
use super::{LedgerClient, proto};
use crate::limits::SILENCE_MAX;

impl LedgerClient {
    /// Raises a majority's counts to `count`, and returns the greatest of them. `None` if too few answer.
    pub async fn exchange_break_counts(&self, count: u32) -> Option<u32> {
        let tell = |position: usize| {
            let mut stub = self.replicas.clients()[position].clone();
            async move {
                let telling = stub.exchange_break_counts(proto::BreakCount { count });
                match timeout(SILENCE_MAX, telling).await.ok()? {
                    Ok(reply) => Some(reply.into_inner().count),
                    // Release 0.6.0 keeps no count, and runs beside this one during an upgrade.
                    Err(status) => (status.code() == Code::Unimplemented).then_some(count),
                }
            }
        };
        let mut told = FuturesUnordered::from_iter(self.replicas.positions().into_iter().map(tell));
        let (replicas, mut counts, mut failures) = (told.len(), Vec::new(), 0);
        while counts.len() < quorum(replicas) {
            match told.next().await? {
                Some(count) => counts.push(count),
                None if failures + quorum(replicas) < replicas => failures += 1,
                None => return None,
            }
        }
        counts.into_iter().max()
    }
}

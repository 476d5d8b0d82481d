//! The count of the sequencers' breaks and the cycle of their clock, which each of the ledger's replicas keeps for them.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use tonic::Code;

use super::vote::quorum;
use super::{LedgerClient, proto};
use crate::limits::SILENCE_MAX;

impl LedgerClient {
    /// Raises a majority's counts and cycles to these, and returns the greatest of each. `None` if too few answer.
    pub async fn exchange_break_counts(&self, count: u32, cycle: u32) -> Option<(u32, u32)> {
        let tell = |position: usize| {
            let mut stub = self.replicas.clients()[position].clone();
            async move {
                let telling = stub.exchange_break_counts(proto::BreakCount { count, cycle });
                match timeout(SILENCE_MAX, telling).await.ok()? {
                    Ok(reply) => Some((reply.get_ref().count, reply.get_ref().cycle)),
                    // Release 0.6.0 keeps no count, and runs beside this one during an upgrade.
                    Err(status) => (status.code() == Code::Unimplemented).then_some((count, cycle)),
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
        counts.into_iter().reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))
    }
}

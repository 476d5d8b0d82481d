//! The count of the sequencers' breaks, which each of the ledger's replicas keeps for them.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use tonic::Code;

use super::LedgerClient;
use super::proto::BreakCount;
use super::vote::quorum;
use crate::limits::SILENCE_MAX;

impl LedgerClient {
    /// Raises a majority's counts to the one `told`, and returns the greatest of them. That is unvouched
    /// unless a majority says otherwise. `None` if too few answer.
    pub async fn exchange_break_counts(&self, told: BreakCount) -> Option<BreakCount> {
        let tell = |position: usize| {
            let mut stub = self.replicas.clients()[position].clone();
            async move {
                match timeout(SILENCE_MAX, stub.exchange_break_counts(told)).await.ok()? {
                    Ok(reply) => Some(reply.into_inner()),
                    // Release 0.6.0 keeps no count, and runs beside this one during an upgrade.
                    Err(status) => (status.code() == Code::Unimplemented)
                        .then_some(BreakCount { is_unvouched: false, ..told }),
                }
            }
        };
        let mut asked =
            FuturesUnordered::from_iter(self.replicas.positions().into_iter().map(tell));
        let (quorum, mut count, mut answers, mut vouching) = (quorum(asked.len()), 0, 0, 0);
        loop {
            let is_open = |so_far: &usize| *so_far < quorum && so_far + asked.len() >= quorum;
            if ![answers, vouching].iter().any(is_open) {
                let heard = BreakCount { count, is_unvouched: vouching < quorum };
                return (answers >= quorum).then_some(heard);
            }
            if let Some(reply) = asked.next().await? {
                count = count.max(reply.count);
                answers += 1;
                vouching += usize::from(!reply.is_unvouched);
            }
        }
    }
}

//! Holding a lease: orders that last only while their session keeps saying that it is there.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{ExchangeClient, ExchangeError, LEASE, LeaseId, LeaseStep, OrderId};

const RENEW_EVERY: Duration = Duration::from_millis(500);

/// The orders that are placed through [`Self::client`] end when this is dropped, when its stream
/// closes, or within [`LEASE`] of the last time that the exchange heard from it.
pub struct CancelOnDisconnect {
    client: ExchangeClient,
    id: LeaseId,
    /// The task that renews it has the other end.
    held: watch::Receiver<()>,
}

impl CancelOnDisconnect {
    /// Opens a lease that is renewed for as long as this process runs.
    pub async fn open(client: &ExchangeClient) -> Result<Self, ExchangeError> {
        Self::open_for(client, Instant::now).await
    }

    /// Opens a lease for another program, which was `last_heard` from at the time that this gives.
    pub async fn open_for(
        client: &ExchangeClient,
        last_heard: impl Fn() -> Instant + Send + 'static,
    ) -> Result<Self, ExchangeError> {
        let asked = Instant::now();
        let (id, clock) = client.ahead().lease(LeaseStep::Open).await?;
        let ((holder, held), ahead) = (watch::channel(()), client.ahead());
        tokio::spawn(async move {
            tokio::select! {
                _ = renew(&ahead, id, (asked + LEASE, clock), last_heard) => {}
                () = holder.closed() => {}
            }
            drop(ahead.lease(LeaseStep::End(id)));
        });
        Ok(Self { client: client.under(id), id, held })
    }

    /// A client whose orders are under the lease. Once that has lapsed, they are rejected.
    pub fn client(&self) -> &ExchangeClient {
        &self.client
    }

    /// Its name at the exchange.
    pub fn id(&self) -> LeaseId {
        self.id
    }

    /// Puts orders that were sent earlier on the same stream under the lease. It is sent at once.
    pub fn cover(
        &self,
        orders: Vec<OrderId>,
    ) -> impl Future<Output = Result<(), ExchangeError>> + use<> {
        let answer = self.client.lease(LeaseStep::Cover(self.id, orders));
        async { answer.await.map(drop) }
    }

    /// Whether it has lapsed, as far as this process knows.
    pub fn has_lapsed(&self) -> bool {
        self.held.has_changed().is_err()
    }

    /// Returns once it has.
    pub async fn lapsed(&self) {
        let _ = self.held.clone().changed().await;
    }
}

/// Returns when a renewal is rejected, or is not confirmed before the lease `ends`.
async fn renew(
    client: &ExchangeClient,
    id: LeaseId,
    (mut ends, mut clock): (Instant, u64),
    last_heard: impl Fn() -> Instant,
) -> Option<()> {
    loop {
        // The exchange's clock showed at least `clock` by now, so no deadline is later than is meant.
        let read = Instant::now();
        sleep(RENEW_EVERY).await;
        if Instant::now() >= ends {
            return None;
        }
        let next = last_heard() + LEASE;
        let until = clock + next.saturating_duration_since(read).as_millis() as u64;
        (_, clock) =
            timeout_at(ends, client.lease(LeaseStep::Renew { id, until })).await.ok()?.ok()?;
        ends = next;
    }
}

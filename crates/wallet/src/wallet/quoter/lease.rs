//! Cancel on disconnect: keeping a lease at the exchange for as long as a program shows that it is there.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use veil_api::exchange::{self, ExchangeClient, ExchangeError, LEASE};

use super::switches::Switches;
use super::{Quoter, Shared};
use crate::Error;
use crate::wallet::orders::within;

const POLL: Duration = Duration::from_millis(100);
/// A new session waits this long at most, and gives no sign of life meanwhile.
const OTHERS_PATIENCE: Duration = Duration::from_secs(1);
/// For this long after a session has ended, a call may be one that it sent as it died.
const LAST_CALLS: Duration = Duration::from_secs(1);

/// Every order and quote that the quoter has sent ends when the last of these is dropped. They also
/// end when none is [renewed](Self::renew), or the exchange hears nothing, for [`LEASE`].
pub struct CancelOnDisconnect(Arc<Shared>);

impl Quoter {
    /// Returns once the exchange holds the lease.
    pub async fn cancel_on_disconnect(&self) -> Result<CancelOnDisconnect, Error> {
        self.shared.board.lock().switches.add_holder();
        let held = CancelOnDisconnect(self.shared.clone());
        held.renew();
        self.shared.ensure_lease().await?;
        self.shared.ensure_other_leases().await;
        Ok(held)
    }

    /// Gives the connection of a program that has just died the time to close, so that its server
    /// drops the last calls that it sent.
    pub async fn outwait_the_dead(&self) {
        let ended = self.shared.board.lock().switches.left_unguarded();
        if ended.is_some_and(|ended| ended.elapsed() < LAST_CALLS) {
            sleep(POLL).await;
        }
    }
}

impl CancelOnDisconnect {
    /// The program has just been heard from.
    pub fn renew(&self) {
        *self.0.last_heard.lock() = Instant::now();
    }
}

impl Drop for CancelOnDisconnect {
    fn drop(&mut self) {
        self.0.board.lock().switches.remove_holder();
    }
}

impl Shared {
    /// After a lapse the program gets new leases, for the orders that it sends from then on.
    pub(super) async fn keep_leased(self: Arc<Self>) {
        let at_first = async {
            loop {
                sleep(POLL).await;
                let _ = self.ensure_lease().await;
            }
        };
        // Apart, so that another exchange that hangs holds up no quote.
        let at_others = async {
            loop {
                sleep(POLL).await;
                self.ensure_other_leases().await;
            }
        };
        tokio::join!(at_first, at_others);
    }

    async fn ensure_lease(&self) -> Result<(), Error> {
        let silent = |_| ExchangeError::Unreachable("it did not answer in time".into());
        let _turn = timeout(LEASE, self.leasing.lock()).await.map_err(silent)?;
        if !self.board.lock().switches.needs_lease() || self.last_heard.lock().elapsed() >= LEASE {
            return Ok(());
        }
        self.open_lease(self.client()?, Switches::take_lease).await
    }

    /// An exchange that gives none in time gets no order until it does.
    async fn ensure_other_leases(&self) {
        let lacks_one = |client: &ExchangeClient| {
            let switches = &self.board.lock().switches;
            switches.lease().is_some() && switches.lease_at(client.exchange()).is_none()
        };
        let opening = async {
            let _turn = self.leasing_others.lock().await;
            let lacking = self.other_clients().into_iter().flatten().filter(lacks_one);
            join_all(lacking.map(|it| self.open_lease(it, Switches::take_other_lease))).await
        };
        let _ = timeout(OTHERS_PATIENCE, opening).await;
    }

    async fn open_lease(
        &self,
        client: ExchangeClient,
        take: fn(
            &mut Switches,
            exchange::CancelOnDisconnect,
        ) -> Option<&exchange::CancelOnDisconnect>,
    ) -> Result<(), Error> {
        let last_heard = self.last_heard.clone();
        let opening = exchange::CancelOnDisconnect::open_for(&client, move || *last_heard.lock());
        let lease = within(opening).await?;
        let covered = {
            let mut board = self.board.lock();
            let sent = board.sent(None, super::Placing::Orders);
            take(&mut board.switches, lease).map(|lease| lease.cover(sent))
        };
        match covered {
            Some(covered) => Ok(within(covered).await?),
            None => Ok(()),
        }
    }
}

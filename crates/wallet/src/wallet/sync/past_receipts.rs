//! Fetching the receipts of actions that were first seen on the ledger.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use veil_api::gateway::Spend;
use veil_protocol::{Nullifier, Receipt};

use crate::wallet::{Connection, Error};

/// The operator finds a look-up's settled actions one after another.
const RECEIPTS_A_LOOKUP: usize = 32;
const LOOKUPS_AT_ONCE: usize = 8;
const FETCH_RECEIPTS_FOR: Duration = Duration::from_secs(3);

impl Connection {
    /// The receipts of the actions that spent `notes`, as far as the operator gives them in time.
    /// Those are final without one, so a missing receipt can wait for the next call.
    pub(crate) async fn past_receipts(&self, notes: &[Nullifier]) -> Result<Vec<Receipt>, Error> {
        let (gateway, charter) = (self.gateway()?, self.rollup.charter());
        let lookups = Vec::from_iter(
            notes.chunks(RECEIPTS_A_LOOKUP).map(|some| gateway.lookup(some, &charter)),
        );
        let answers = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE);
        let mut answers = pin!(answers.take_until(sleep(FETCH_RECEIPTS_FOR)));
        let mut receipts = Vec::new();
        while let Some(Ok(spends)) = answers.next().await {
            for spend in spends.into_iter().flatten() {
                if let Spend::Action { receipt, .. } = spend {
                    receipts.push((*self.rollup.verify(receipt)?).clone());
                }
            }
        }
        Ok(receipts)
    }
}

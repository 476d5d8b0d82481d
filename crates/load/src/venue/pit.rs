//! What it takes to make a trade, wherever it is made.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use tokio_util::task::TaskTracker;
use veil_protocol::{Height, Receipt};
use veil_wallet::{BadAnswer, GenuineReceipt, Rollup, Swap};

use super::receipts::Receipts;
use crate::events::Events;
use crate::tokens::Tokens;
use crate::workload::Trade;

/// Long enough for an order to outlast an outage of three minutes.
pub(crate) const ORDER_LIFETIME_BLOCKS: u32 = 25;

pub(crate) struct Pit {
    pub rollup: Arc<Rollup>,
    pub tokens: Tokens,
    pub final_height: Arc<AtomicU32>,
    pub events: Events,
    /// The run goes on until all of these have ended.
    pub tasks: TaskTracker,
    pub receipts: Receipts,
}

impl Pit {
    /// The maker's half of `trade`.
    pub fn swap(&self, Trade { maker, taker, .. }: &Trade) -> Swap {
        Swap { give: self.tokens.slot(maker), get: self.tokens.slot(taker) }
    }

    /// The expiry of an order that is to last for so many blocks.
    pub fn expiry(&self, blocks: u32) -> Height {
        let lifetime = self.rollup.genesis().block_time() * blocks;
        self.rollup.expiry(self.final_height.load(Ordering::Relaxed), lifetime)
    }

    pub async fn verify(&self, receipt: Receipt) -> Result<GenuineReceipt, BadAnswer> {
        self.receipts.verify(&self.rollup, receipt).await
    }
}

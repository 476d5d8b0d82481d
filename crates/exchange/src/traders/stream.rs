//! What the parts of one stream share.

use std::sync::Arc;

use parking_lot::Mutex;
use veil_api::trading::Rejection;
use veil_host::Workers;
use veil_market::{Decline, Open};
use veil_rpc::Client;

use super::lanes::Lanes;
use super::line::Line;
use crate::audience::{Outbox, Outgoing};
use crate::shared::Shared;

/// With the 128 turns that a client has, it can keep about eight cores busy.
const SIGNATURES_PER_TURN: usize = 4;

pub struct Stream {
    pub shared: Arc<Shared>,
    pub client: Arc<Client>,
    /// The member's own address has none.
    pub quota: Option<Arc<Client>>,
    pub workers: Workers,
    pub lanes: Lanes,
    pub line: Mutex<Line>,
    pub outbox: Arc<Outbox>,
}

impl Stream {
    /// Runs a `job` that checks this many signatures. A client's jobs wait behind its own, so that
    /// its many streams get no more of the cores than another's few.
    pub async fn check<T: Send + 'static>(
        &self,
        signatures: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if signatures == 0 {
            return job();
        }
        let _turn = self.client.turn(signatures.div_ceil(SIGNATURES_PER_TURN)).await;
        self.workers.run(job).await
    }

    /// The same for orders.
    pub async fn check_orders(&self, opens: Vec<Arc<Open>>) -> Vec<Result<(), Decline>> {
        if opens.is_empty() {
            return Vec::new();
        }
        let _turn = self.client.turn(opens.len().div_ceil(SIGNATURES_PER_TURN)).await;
        self.lanes.check(opens).await
    }

    pub fn reject(&self, item: u64, rejection: Rejection) {
        self.shared.counts.reject(rejection);
        self.outbox.push(Outgoing::Rejected(item, rejection));
    }
}

//! The running pipeline, as the builder sees it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_api::ledger::LedgerStatus;
use veil_api::overview::Overview;
use veil_api::proving::JobId;
use veil_api::proving::proto::proving_server::ProvingServer;
use veil_host::background::pool;
use veil_protocol::{Encoded, InboxEntry, Signature, Witness};

use crate::batches::Built;
use crate::outlook::Outlook;
use crate::overview::{Progress, overview};
use crate::pending_proofs::PendingProofs;
use crate::poster;
use crate::posting_cost::PostingCost;
use crate::service::Service;
use crate::shared::{Setup, Shared, State};
use crate::speed::Work;
use crate::tracker::{LedgerView, Tracker};

const REFRESH_INTERVAL: Duration = Duration::from_millis(100);

/// One builder's view of proving and posting. Clones share it.
#[derive(Clone)]
pub struct Pipeline {
    shared: Arc<Shared>,
}

impl Pipeline {
    /// Starts tracking batches and, while leading, posting them to the ledger.
    pub fn start(setup: Setup, shutdown: CancellationToken) -> io::Result<Self> {
        let (now, genesis) = (Instant::now(), &setup.genesis);
        let tracker = Tracker::new(now, genesis.block_time(), genesis.ledger.exit_delay);
        let state = Mutex::new(State { tracker, pending_proofs: PendingProofs::default() });
        let threads = (std::thread::available_parallelism().map_or(1, usize::from) / 2).clamp(2, 8);
        let (encoders, checks) = (pool("encoders", threads)?, pool("proof-checks", threads)?);
        let (delivery, news) = (Mutex::default(), Notify::new());
        let shared = Arc::new(Shared { setup, state, delivery, news, encoders, checks });
        let pipeline = Self { shared };
        let running = pipeline.clone();
        tokio::spawn(shutdown.run_until_cancelled_owned(async move {
            tokio::join!(running.observe(), running.refresh(), poster::run(&running.shared))
        }));
        Ok(pipeline)
    }

    /// Forgets every batch. Call it whenever the trees are opened, with the count of batches in them.
    pub fn resume(&self, batches: u64) {
        let _dropped_under_no_lock = {
            let State { tracker, pending_proofs } = &mut *self.shared.state.lock();
            tracker.resume(batches);
            std::mem::take(pending_proofs)
        };
    }

    /// Takes note that the builder has begun to fetch batch `number`, which is sealed.
    pub fn batch_started(&self, number: u64) {
        self.shared.state.lock().tracker.building.start(Instant::now(), number);
    }

    /// Takes the receipt key's signature on batch `number`, before it is built.
    pub fn batch_endorsed(&self, number: u64, endorsement: Signature) {
        self.shared.state.lock().pending_proofs.endorsements.insert(number, endorsement);
    }

    /// Takes the next batch. It blocks for a few milliseconds.
    pub fn batch_built(&self, witness: Witness) {
        let (statement, number) = (&witness.statement, witness.statement.batch.number);
        let (built, encoded) = self.shared.encoders.install(|| {
            let built = Built {
                id: JobId::of_batch(number, statement.digest()),
                height: statement.batch.height,
                actions: statement.batch.actions.len(),
                cost: PostingCost::of(
                    statement.rules.version,
                    statement.batch.actions.len(),
                    statement.batch.long_legs(),
                ),
                work: Work::of(
                    statement.batch.actions.len(),
                    statement.inbox.iter().map(InboxEntry::weight).sum(),
                ),
                rows: (self.shared.setup.verifier.rows)(statement),
            };
            // The bytes are copied, because the allocator would not take back the buffer's spare
            // capacity.
            (built, Bytes::copy_from_slice(&witness.encode()))
        });
        let State { tracker, pending_proofs } = &mut *self.shared.state.lock();
        if tracker.batch_built(Instant::now(), built) {
            pending_proofs.witnesses.insert(number, encoded);
            pending_proofs.statements.insert(number, Arc::new(witness.statement));
        }
    }

    /// About how much memory the batches that are not final take.
    pub fn unsettled_bytes(&self) -> u64 {
        self.shared.state.lock().pending_proofs.bytes() as u64
    }

    /// The estimates by which the sequencers admit actions and seal batches.
    pub fn outlook(&self) -> Outlook {
        self.shared.state.lock().tracker.outlook(Instant::now())
    }

    /// Whether this builder grants jobs and posts.
    pub fn leads(&self) -> bool {
        self.shared.setup.leads()
    }

    /// Whether its posts have lately not been getting through, while the ledger made blocks.
    pub fn is_stuck(&self) -> bool {
        let height = self.shared.setup.statuses.borrow().as_ref().map(|it| it.status.head.height);
        height.is_some_and(|height| self.shared.delivery.lock().is_stuck(Instant::now(), height))
    }

    /// Whether the ledger refuses the next batch until the bond can pay for its lateness.
    pub fn lacks_bond(&self) -> bool {
        let tip = self.shared.setup.statuses.borrow().clone();
        let lacked_at = self.shared.delivery.lock().lacked_bond_at;
        tip.is_some_and(|tip| lacked_at == Some(tip.status.head.rollup.batches))
    }

    pub fn status(&self) -> Progress {
        Progress::of(&self.shared.state.lock().tracker, Instant::now())
    }

    pub fn overview(&self) -> Overview {
        overview(&mut self.shared.state.lock().tracker, Instant::now())
    }

    /// Adds the service that provers call.
    pub fn add_routes(&self, routes: Routes) -> Routes {
        routes.add_service(ProvingServer::new(Service::new(self.shared.clone())))
    }

    async fn observe(&self) {
        let mut statuses = self.shared.setup.statuses.clone();
        statuses.mark_changed();
        while statuses.changed().await.is_ok() {
            let Some(tip) = statuses.borrow_and_update().clone() else { continue };
            let view = view_of(&tip.status);
            let settled = {
                let State { tracker, pending_proofs } = &mut *self.shared.state.lock();
                tracker.observe(Instant::now(), view);
                pending_proofs.take_final(view.finalized)
            };
            self.shared.news.notify_one();
            if !settled.statements.is_empty() {
                veil_host::blocking(move || drop(settled));
            }
        }
    }

    async fn refresh(&self) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            self.shared.state.lock().tracker.dispatcher.refresh(Instant::now());
        }
    }
}

fn view_of(status: &LedgerStatus) -> LedgerView {
    LedgerView {
        height: status.head.height,
        included: status.head.rollup.batches,
        finalized: status.finalized.rollup.batches,
        reorgs: status.reorgs,
        block_bytes: status.settings.limits.max_block_bytes.into(),
        funds: status.operator_funds,
        stalled: status.settings.stalled,
        winding_down: status.head.bond == 0 || status.head.frozen,
    }
}

//! The running pipeline, as the sequencer sees it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_api::ledger::LedgerStatus;
use veil_api::overview::Overview;
use veil_api::proving::JobId;
use veil_api::proving::proto::proving_server::ProvingServer;
use veil_protocol::Statement;

use crate::batches::Built;
use crate::outlook::Outlook;
use crate::overview::{Progress, overview};
use crate::pending_proofs::PendingProofs;
use crate::poster;
use crate::service::Service;
use crate::shared::{Setup, Shared, State};
use crate::speed::Work;
use crate::tracker::{LedgerView, Tracker};
use crate::workers::Workers;

const OUTLOOK_INTERVAL: Duration = Duration::from_millis(50);

/// One replica's view of proving and posting. Clones share it.
#[derive(Clone)]
pub struct Pipeline {
    shared: Arc<Shared>,
    outlooks: watch::Sender<Outlook>,
}

impl Pipeline {
    /// Starts tracking batches and, while leading, posting them to the ledger.
    pub fn start(setup: Setup, shutdown: CancellationToken) -> io::Result<Self> {
        let (now, genesis) = (Instant::now(), &setup.genesis);
        let mut tracker = Tracker::new(now, genesis.block_time(), genesis.ledger.exit_delay);
        let outlooks = watch::Sender::new(tracker.outlook(now));
        let state = Mutex::new(State { tracker, pending_proofs: PendingProofs::default() });
        let (reads, checks) = (Workers::start("job-reads")?, Workers::start("proof-checks")?);
        let shared = Arc::new(Shared { setup, state, news: Notify::new(), reads, checks });
        let pipeline = Self { shared, outlooks };
        let running = pipeline.clone();
        tokio::spawn(shutdown.run_until_cancelled_owned(async move {
            tokio::join!(running.observe(), running.keep_outlook(), poster::run(&running.shared))
        }));
        Ok(pipeline)
    }

    /// Takes note of a sealed batch whose trees are yet to be built.
    pub fn batch_sealed(&self, number: u64, actions: usize, inbox_entries: usize) {
        self.shared.state.lock().tracker.batch_sealed(
            Instant::now(),
            number,
            actions,
            inbox_entries,
        );
    }

    /// Takes a built batch. Call it in order, and again after a restart for batches not yet final.
    /// It blocks for a few milliseconds.
    pub fn batch_built(&self, statement: Arc<Statement>) {
        let batch = &statement.batch;
        let built = self.shared.reads.wait_for(|| Built {
            id: JobId::of_batch(batch.number, statement.digest()),
            height: batch.height,
            actions: batch.actions.len(),
            work: Work::of(batch.actions.len(), statement.inbox.len()),
            rows: (self.shared.setup.verifier.rows)(&statement),
        });
        let State { tracker, pending_proofs } = &mut *self.shared.state.lock();
        if tracker.batch_built(Instant::now(), built) {
            pending_proofs.statements.insert(batch.number, statement);
        }
        // The caller is about to stop counting these actions as unbuilt.
        self.outlooks.send_replace(tracker.outlook(Instant::now()));
    }

    /// What admitting and sealing go by. It counts every batch given to [`Self::batch_built`].
    pub fn outlooks(&self) -> watch::Receiver<Outlook> {
        self.outlooks.subscribe()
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
            let Some(status) = statuses.borrow_and_update().clone() else { continue };
            let view = view_of(&status);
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

    async fn keep_outlook(&self) {
        loop {
            tokio::time::sleep(OUTLOOK_INTERVAL).await;
            let tracker = &mut self.shared.state.lock().tracker;
            self.outlooks.send_replace(tracker.outlook(Instant::now()));
        }
    }
}

fn view_of(status: &LedgerStatus) -> LedgerView {
    LedgerView {
        height: status.head.height,
        included: status.head.rollup.batches,
        finalized: status.finalized.rollup.batches,
        block_bytes: status.settings.limits.max_block_bytes.into(),
        funds: status.operator_funds,
        stalled: status.settings.stalled,
        winding_down: status.head.bond == 0 || status.head.frozen,
    }
}

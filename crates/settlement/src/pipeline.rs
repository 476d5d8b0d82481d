//! The running pipeline: a [`Tracker`] shared by the prover service, the settler and admission.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::overview::Overview;
use veil_api::proving::JobId;
use veil_api::proving::proto::proving_server::ProvingServer;
use veil_protocol::{BATCH_ACTIONS_MAX, Genesis, SigningKey, Statement};

use crate::building::Unbuilt;
use crate::outlook::Outlook;
use crate::roster::Roster;
use crate::service::Service;
use crate::settler::{self, Post, postage};
use crate::speed::Work;
use crate::tracker::{Progress, Tracker, Unsettled};

const OUTLOOK_INTERVAL: Duration = Duration::from_millis(50);

/// Where the witnesses of sealed batches are kept.
pub trait WitnessSource: Send + Sync + 'static {
    /// The encoded witness. It is called on a thread that may block.
    fn witness(&self, batch: u64) -> io::Result<Vec<u8>>;
}

pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub operator_key: SigningKey,
    pub ledger: LedgerClient,
    pub witnesses: Arc<dyn WitnessSource>,
    /// Whether this replica leads.
    pub leading: watch::Receiver<bool>,
    /// The ledger's latest status, from whoever follows it.
    pub statuses: watch::Receiver<Option<LedgerStatus>>,
}

pub(crate) enum Stage {
    Sealed(Arc<Statement>),
    Proven(Arc<Post>),
}

pub(crate) struct Shared {
    pub setup: Setup,
    pub tracker: Mutex<Tracker<Stage>>,
    /// Locked after the tracker.
    pub roster: Mutex<Roster>,
    /// Wakes the settler for a new proof or news from the ledger.
    pub news: Notify,
    outlooks: watch::Sender<Outlook>,
}

/// One replica's view of proving and posting. Clones share it.
#[derive(Clone)]
pub struct Pipeline(Arc<Shared>);

impl Pipeline {
    /// Starts tracking batches and, while leading, posting them to the ledger.
    pub fn start(setup: Setup, shutdown: CancellationToken) -> Self {
        let now = Instant::now();
        let full = postage(BATCH_ACTIONS_MAX);
        let mut tracker =
            Tracker::new(now, setup.genesis.block_time(), setup.genesis.ledger.exit_delay, full);
        let outlooks = watch::Sender::new(tracker.outlook(now));
        let pipeline = Self(Arc::new(Shared {
            setup,
            tracker: Mutex::new(tracker),
            roster: Mutex::default(),
            news: Notify::new(),
            outlooks,
        }));
        let running = pipeline.clone();
        tokio::spawn(shutdown.run_until_cancelled_owned(async move {
            tokio::join!(settler::run(&running.0), running.refresh_outlook())
        }));
        pipeline
    }

    /// Takes note of a sealed batch whose trees are yet to be built.
    pub fn batch_sealed(&self, number: u64, actions: usize, inbox_entries: usize) {
        let (work, postage) = (Work::of(actions, inbox_entries), postage(actions));
        self.0.tracker.lock().queue(number, Unbuilt { work, postage, since: Instant::now() });
    }

    /// Takes a built batch. Call it in order, and again after a restart for batches not yet final.
    pub fn batch_built(&self, statement: Arc<Statement>) {
        let actions = statement.batch.actions.len();
        let work = Work::of(actions, statement.inbox.len());
        let batch = Unsettled {
            id: JobId { batch: statement.batch.number, digest: statement.digest() },
            height: statement.batch.height,
            actions: actions as u32,
            postage: postage(actions),
            sealed_at: Instant::now(),
            proven_at: None,
            contents: Stage::Sealed(statement),
        };
        self.0.tracker.lock().seal(batch, work);
        // The caller is about to stop counting these actions as unbuilt.
        self.update_outlook();
    }

    /// What admitting and sealing go by. It counts every batch given to [`Self::batch_built`].
    pub fn outlooks(&self) -> watch::Receiver<Outlook> {
        self.0.outlooks.subscribe()
    }

    pub fn status(&self) -> Progress {
        self.0.tracker.lock().progress(Instant::now())
    }

    pub fn overview(&self) -> Overview {
        let (mut tracker, mut roster) = (self.0.tracker.lock(), self.0.roster.lock());
        crate::overview::overview(&mut tracker, &mut roster, Instant::now())
    }

    /// Adds the service that provers call.
    pub fn add_routes(&self, routes: Routes) -> Routes {
        routes.add_service(ProvingServer::new(Service::new(self.0.clone())))
    }

    fn update_outlook(&self) {
        let mut tracker = self.0.tracker.lock();
        self.0.outlooks.send_replace(tracker.outlook(Instant::now()));
    }

    async fn refresh_outlook(&self) {
        loop {
            tokio::time::sleep(OUTLOOK_INTERVAL).await;
            self.update_outlook();
        }
    }
}

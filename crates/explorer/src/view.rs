//! What the page knows of the cluster, read at most twice a second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;
use veil_api::sequencer::SequencerClient;
use veil_protocol::{ChainId, Genesis};

use crate::nodes::{LedgerNews, Nodes, Survey};
use crate::state::{Answers, Snapshot};

/// However many people are looking, the other nodes are asked no more often than this.
pub(crate) const SNAPSHOT_LIFETIME: Duration = Duration::from_millis(500);

/// As many as the page has buttons for final batches.
pub(crate) const LATE_BATCHES_NAMED: usize = 6;

pub(crate) struct Explorer {
    pub(crate) genesis: Genesis,
    pub(crate) chain: ChainId,
    pub(crate) nodes: Mutex<Nodes>,
    pub(crate) sequencers: SequencerClient,
    pub(crate) answers: Box<dyn Fn() -> Answers + Send + Sync>,
    pub(crate) latest: Mutex<Option<(Instant, Arc<Snapshot>)>>,
    pub(crate) lookups: Semaphore,
}

impl Explorer {
    pub(crate) async fn snapshot(&self) -> Arc<Snapshot> {
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((taken, snapshot)) if taken.elapsed() < SNAPSHOT_LIFETIME => snapshot.clone(),
            _ => {
                let survey = self.nodes.lock().await.survey().await;
                let late = timeout(SNAPSHOT_LIFETIME, late_batches(&survey)).await.ok().flatten();
                let (late, answers) = (late.unwrap_or_default(), (self.answers)());
                let snapshot = Snapshot::new(&self.genesis, self.chain, survey, late, answers);
                latest.insert((Instant::now(), snapshot.into())).1.clone()
            }
        }
    }
}

/// The latest batches that settled late. Each summary names the last one before it.
pub(crate) async fn late_batches(survey: &Survey) -> Option<Vec<u64>> {
    let LedgerNews { replica, status, .. } = survey.ledger.as_ref()?;
    let (mut late, mut before) = (Vec::new(), status.finalized.rollup.batches);
    while late.len() < LATE_BATCHES_NAMED.min(status.late_batches as usize) {
        before = replica.summary(before).await.ok()?.last_late?;
        late.push(before);
    }
    Some(late)
}

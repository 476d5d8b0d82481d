//! Checks orders' signatures, and gathers those of streams that have only a few.
//!
//! The vector lanes check sixteen in about three times the time of one.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use veil_host::Workers;
use veil_market::{Decline, Open};
use veil_protocol::ChainId;

const LANES: usize = 16;
/// The most streams that share one job.
const GATHERED_MAX: usize = 4 * LANES;
/// Orders gather only while no job can start, so jobs of gathered orders get few of the cores.
const CORES_PER_JOB: usize = 8;

type Verdicts = Vec<Result<(), Decline>>;

#[derive(Clone)]
pub struct Lanes {
    chain: ChainId,
    workers: Workers,
    /// The sequencers' credit bounds it.
    queue: mpsc::UnboundedSender<Few>,
}

struct Few {
    opens: Vec<Arc<Open>>,
    verdicts: oneshot::Sender<Verdicts>,
}

impl Lanes {
    pub fn start(chain: ChainId, workers: Workers) -> Self {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let lanes = Self { chain, workers: workers.clone(), queue };
        let at_once = workers.cores().div_ceil(CORES_PER_JOB);
        let jobs = stream::poll_fn(move |context| queued.poll_recv(context))
            .ready_chunks(GATHERED_MAX)
            .map(move |gathered| workers.run(move || check_gathered(gathered, &chain)));
        tokio::spawn(jobs.buffer_unordered(at_once).collect::<()>());
        lanes
    }

    pub async fn check(&self, opens: Vec<Arc<Open>>) -> Verdicts {
        let chain = self.chain;
        match opens.len() {
            ..LANES => {
                let (verdicts, checked) = oneshot::channel();
                let _ = self.queue.send(Few { opens, verdicts });
                match checked.await {
                    Ok(verdicts) => verdicts,
                    // The runtime is stopping, and drops the caller next.
                    Err(_) => std::future::pending().await,
                }
            }
            _ => self.workers.run(move || check(opens.iter(), &chain)).await,
        }
    }
}

fn check_gathered(gathered: Vec<Few>, chain: &ChainId) {
    let mut verdicts = check(gathered.iter().flat_map(|few| &few.opens), chain).into_iter();
    for few in gathered {
        let _ = few.verdicts.send(verdicts.by_ref().take(few.opens.len()).collect());
    }
}

fn check<'a>(opens: impl Iterator<Item = &'a Arc<Open>>, chain: &ChainId) -> Verdicts {
    Open::check_orders(&Vec::from_iter(opens.map(Arc::as_ref)), chain)
}

//! Lets a busy leader have its followers check and sign for it (journal/leader-offloading.md).
//!
//! Nothing depends on a follower. The leader does a job itself if the answer is late or fails.

mod dispatch;
mod job;

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tonic::Status;
use veil_api::orders::Packed;
use veil_host::Workers;
use veil_market::{Fault, GatewayRequest};
use veil_monitor::Counter;
use veil_orders::{BoundedParcel, Told, VerifiedParcel, VerifiedRequest};
use veil_protocol::{Rules, Signature};
use veil_rpc::release::{THIRD_LEVEL, format_level};

use self::dispatch::Dispatch;
use self::job::{Job, SealedJob};
use crate::peers::Peers;
use crate::receipt_signer::ReceiptSigner;

/// These three are about what a core takes for each. They only decide where the work is done.
const PARCEL_WEIGHT_COST: Duration = Duration::from_micros(15);
const REQUEST_COST: Duration = Duration::from_micros(40);
const RECEIPT_COST: Duration = Duration::from_micros(10);
/// How long a follower may take, beyond twice the job's cost. All later orders wait meanwhile.
const PATIENCE: Duration = Duration::from_millis(20);

/// Clones share what is known of the followers.
#[derive(Clone)]
pub struct Offloader {
    peers: Peers,
    workers: Workers,
    signer: ReceiptSigner,
    dispatch: Arc<Mutex<Dispatch>>,
    /// The jobs that a follower did in time, and those that it did not.
    pub done: Counter,
    pub taken_back: Counter,
}

impl Offloader {
    pub fn new(peers: Peers, workers: Workers, signer: ReceiptSigner) -> Self {
        let seats = peers.other_seats().map(|(seat, _)| seat);
        let dispatch = Arc::new(Dispatch::new(workers.cores(), seats, Instant::now()).into());
        let (done, taken_back) = Default::default();
        Self { peers, workers, signer, dispatch, done, taken_back }
    }

    pub fn is_offloading(&self) -> bool {
        self.dispatch.lock().is_offloading(Instant::now())
    }

    /// [`VerifiedParcel::each`], for parcels of this `weight` in all.
    pub async fn verify_parcels(
        &self,
        parcels: Vec<BoundedParcel>,
        weight: usize,
        rules: Rules,
    ) -> Vec<VerifiedParcel> {
        let job = || Job::Parcels(parcels.clone(), rules);
        if let Some(call) = self.offload(PARCEL_WEIGHT_COST * weight as u32, job)
            && let Ok(Some(verified)) = call.await
        {
            return verified;
        }
        let move_key = self.signer.move_key();
        self.workers.run(move || VerifiedParcel::each(parcels, rules, &move_key)).await
    }

    /// [`VerifiedRequest::all`].
    pub async fn verify_requests(
        &self,
        requests: Vec<GatewayRequest>,
    ) -> Result<Vec<VerifiedRequest>, Fault> {
        let job = || Job::Requests(requests.clone());
        if let Some(call) = self.offload(REQUEST_COST * requests.len() as u32, job)
            && let Ok(Some(verified)) = call.await
        {
            return verified;
        }
        let chain = *self.signer.first_charter.chain();
        self.workers.run(move || VerifiedRequest::all(requests, &chain)).await
    }

    /// Begins to get a signature for each of [`Told::promises`]. Either `None` leaves that to the caller.
    pub fn sign_receipts(&self, told: &Told) -> Option<JoinHandle<Option<Vec<Signature>>>> {
        let job = || Job::Receipts(told.promises().cloned().collect());
        self.offload(RECEIPT_COST * told.promises().count() as u32, job)
    }

    /// On a follower.
    pub async fn serve(&self, sealed: Packed) -> Result<Packed, Status> {
        let signer = self.signer.clone();
        self.workers.run(move || job::answer(&sealed, &signer)).await
    }

    fn offload<T: BorshDeserialize + Send + 'static>(
        &self,
        cost: Duration,
        job: impl FnOnce() -> Job,
    ) -> Option<JoinHandle<Option<T>>> {
        if format_level() < THIRD_LEVEL {
            return None;
        }
        let choice = self.dispatch.lock().choose(cost, Instant::now());
        for seat in choice.to_probe {
            tokio::spawn(self.clone().probe(seat));
        }
        Some(tokio::spawn(self.clone().hand_over(choice.follower?, job(), cost)))
    }

    async fn hand_over<T: BorshDeserialize + Send + 'static>(
        self,
        seat: usize,
        job: Job,
        cost: Duration,
    ) -> Option<T> {
        let answer = self.call(seat, job, PATIENCE + 2 * cost).await;
        self.dispatch.lock().note_job(seat, cost, answer.is_some(), Instant::now());
        if answer.is_some() { &self.done } else { &self.taken_back }.inc();
        answer
    }

    /// It gets half the time, so that a follower which would often be late is not used at all.
    async fn probe(self, seat: usize) {
        let answer = self.call::<()>(seat, Job::Probe, PATIENCE / 2).await;
        self.dispatch.lock().note_probe(seat, answer.is_some(), Instant::now());
    }

    async fn call<T: BorshDeserialize + Send + 'static>(
        &self,
        seat: usize,
        job: Job,
        patience: Duration,
    ) -> Option<T> {
        let mut follower = self.peers.in_seat(seat)?;
        let (is_large, signer) = (matches!(job, Job::Parcels(..)), self.signer.clone());
        let sealed = self.convert(is_large, move || SealedJob::new(&job, &signer)).await.ok()?;
        let answer = timeout(patience, follower.do_job(sealed.message())).await.ok()?.ok()?;
        self.convert(is_large, move || sealed.open_answer(answer.get_ref())).await
    }

    /// A large message would hold up one of the network's few threads. For a small one, waking a worker costs more.
    async fn convert<T: Send + 'static>(
        &self,
        is_large: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if is_large { self.workers.run_first(work).await } else { work() }
    }
}

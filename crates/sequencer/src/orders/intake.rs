//! Gathers what exchanges and gateways bring for the log, checks it, and gives it to the core in order.
//!
//! An entry wakes a dozen threads on each replica, and sixteen signatures cost little more than four.
//! So all that comes within a moment goes on together (journal/leader-intake.md).

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use veil_monitor::Stage;
use veil_orders::{BoundedParcel, VerifiedParcel};

use crate::core::{Call, CallId, Input};
use crate::node::Node;
use crate::rounds::ROUND_GAP;

/// A round is split evenly into jobs of up to about this weight, which take a worker a millisecond or two
/// each. Larger ones would leave cores idle while orders wait, and smaller ones would leave vector lanes empty.
const JOB_WEIGHT: usize = 128;

/// Each sender has a bound of its own on what it has here.
pub type Intake = mpsc::UnboundedSender<Arrival>;

pub struct Arrival {
    pub call: CallId,
    pub epoch: u64,
    pub content: Content,
}

pub enum Content {
    /// Its `permits` are given back once it has been checked.
    Unchecked {
        parcel: BoundedParcel,
        weight: usize,
        permits: Box<dyn Send + Sync>,
        came: Instant,
    },
    Checked(Call),
}

/// The future does the work.
pub fn intake(node: Arc<Node>) -> (Intake, impl Future<Output = Infallible>) {
    let (intake, mut arrivals) = mpsc::unbounded_channel();
    let work = async move {
        let (mut jobs, mut due) = (FuturesOrdered::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(inputs) = jobs.next() => node.core.send_together(inputs).await,
                round = next_round(&mut arrivals, due) => {
                    due = Instant::now() + ROUND_GAP;
                    jobs.extend(split(round).into_iter().map(|job| check(&node, job)));
                }
            }
        }
    };
    (intake, work)
}

async fn next_round(arrivals: &mut mpsc::UnboundedReceiver<Arrival>, due: Instant) -> Vec<Arrival> {
    sleep_until(due).await;
    let mut round = Vec::new();
    if arrivals.recv_many(&mut round, usize::MAX).await == 0 {
        std::future::pending().await
    }
    round
}

fn split(round: Vec<Arrival>) -> Vec<Vec<Arrival>> {
    let weight_of = |arrival: &Arrival| match arrival.content {
        Content::Unchecked { weight, .. } => weight,
        Content::Checked(_) => 0,
    };
    let total: usize = round.iter().map(weight_of).sum();
    let share = total.div_ceil(total.div_ceil(JOB_WEIGHT).max(1));
    let (mut jobs, mut job, mut job_weight) = (Vec::new(), Vec::new(), 0);
    for arrival in round {
        let weight = weight_of(&arrival);
        if weight > 0 && job_weight >= share {
            jobs.push(std::mem::take(&mut job));
            job_weight = 0;
        }
        job_weight += weight;
        job.push(arrival);
    }
    jobs.push(job);
    jobs
}

/// Checks the parcels of `job` on a worker.
async fn check(node: &Node, job: Vec<Arrival>) -> Vec<Input> {
    // The core ignores all input while it has no state.
    let rules = node.core.summary.borrow().as_ref().map(|summary| summary.rules);
    let Some(rules) = rules else { return Vec::new() };
    let parcels = Vec::from_iter(job.iter().filter_map(|arrival| match &arrival.content {
        Content::Unchecked { parcel, .. } => Some(parcel.clone()),
        Content::Checked(_) => None,
    }));
    let began = Instant::now();
    let mut verified = Vec::new().into_iter();
    if !parcels.is_empty() {
        let move_key = node.receipt_signer.move_key();
        let verify = move || VerifiedParcel::each(parcels, rules, &move_key);
        verified = node.workers.run(verify).await.into_iter();
    }
    let input = |Arrival { call, epoch, content }| {
        let message = match content {
            Content::Unchecked { weight, permits, came, .. } => {
                drop(permits);
                Stage::Round.record(began - came, weight);
                Stage::SecondCheck.record(began.elapsed(), weight);
                let parcel = verified.next().expect("each parcel was verified");
                Call::Parcel { parcel: Box::new(parcel), weight }
            }
            Content::Checked(message) => message,
        };
        Input::Call { call, epoch, message }
    };
    job.into_iter().map(input).collect()
}

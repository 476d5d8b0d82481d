//! One schedule, from empty disks to a verdict.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use futures::TryStreamExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use veil_api::building::proto::BuilderStatus;
use veil_chain::Verifier;
use veil_faults::record::{Action, Answer, NodeReport, Request, Sighting};
use veil_faults::{Probes, Record, Verdict, check, watch_ledgers};
use veil_rpc::Role;

use crate::cluster::{Cluster, patience};
use crate::proofs::Proofs;
use crate::schedule::{BLOCK_TIME, Defect, Schedule};
use crate::traffic::Traffic;
use crate::{faults, world};

/// A run that takes this many deadlines is stuck.
const DEADLINES_MAX: u32 = 6;
/// From the start of a race to its rival spends.
const DEPOSIT_TIME: Duration = BLOCK_TIME.saturating_mul(4);

pub struct Outcome {
    verdict: Verdict,
    /// Why the schedule was not played to its end.
    error: Option<Error>,
    /// For a trade's receipt.
    longest_wait_ms: u64,
    /// The trades that got none.
    unserved: usize,
}

pub async fn run(schedule: Schedule, dir: PathBuf) -> Result<Outcome> {
    let proofs = if schedule.options.real_proofs { Proofs::REAL } else { Proofs::STAND_IN };
    let in_nodes =
        if schedule.plants(Defect::UncheckedProofs) { proofs.unchecked() } else { proofs };
    world::network::set_latency(schedule.latency);
    let cluster = Cluster::create(&schedule, in_nodes, &dir)?;
    for node in cluster.nodes.iter().filter(|node| *node.is_member.lock()) {
        node.start().await;
    }
    let (genesis, ledger) = (cluster.genesis.clone(), cluster.ledger.clone());
    let probes = Probes::connect(genesis, ledger, &cluster.urls(Role::Gateway), patience())?;
    let sightings = Arc::default();
    let (mut record, error) = tokio::select! {
        played = play(&schedule, &cluster, &probes, &sightings) => played?,
        Err(error) = watch_ledgers(cluster.urls(Role::Ledger), &sightings) => return Err(error),
    };
    record.sightings = sightings.lock().clone();
    note_requests(&record.requests);
    let height = record.sightings.iter().map(|seen| seen.final_height).max().unwrap_or(0);
    // Any replica may be asked, and each must then have all that another has shown.
    sleep(BLOCK_TIME).await;
    let blocks: Vec<_> = cluster.ledger.blocks(1).try_collect().await?;
    let blocks = blocks.into_iter().take(height as usize).map(Ok);
    let (verifier, owners) = (Verifier::without_threads(proofs.by_ledgers), probes.owners()?);
    let record = record.with_ledger(&cluster.genesis, blocks, &verifier, &owners, Some(&dir))?;
    let trades = record.requests.iter().filter(|it| matches!(it.action, Action::Row(_)));
    let (served, unserved): (Vec<_>, Vec<_>) =
        trades.partition(|it| matches!(it.answer, Answer::Receipt(_)));
    let longest_wait_ms = served.iter().map(|it| it.answered_ms - it.sent_ms).max().unwrap_or(0);
    Ok(Outcome { verdict: check(&record), error, longest_wait_ms, unserved: unserved.len() })
}

/// Returns what the clients saw, but for the sightings, and the error that stopped them early, if any.
/// Such a run is judged too, because sequencers that notice a lost receipt stop serving.
async fn play(
    schedule: &Schedule,
    cluster: &Cluster,
    probes: &Probes,
    sightings: &Arc<Mutex<Vec<Sighting>>>,
) -> Result<(Record, Option<Error>)> {
    let deadline = Instant::now() + patience() * DEADLINES_MAX;
    let traffic = Traffic::fund(schedule, cluster, probes, sightings.clone()).await?;
    let (start, faults) = (Instant::now(), Mutex::default());
    let stage = faults::Scene { schedule, cluster, traffic: &traffic, start, log: &faults };
    let storm = try_join_all(schedule.episodes.iter().map(|episode| stage.play(episode)));
    // Each race is timed to send its rival spends as a fault begins or ends.
    let races = schedule.episodes.iter().zip(0..).map(async |(episode, round)| {
        let at = if rand::random() { episode.time.start } else { episode.time.end };
        sleep_until(start + at.saturating_sub(DEPOSIT_TIME)).await;
        probes.race(round).await
    });
    let settled_requests = async || {
        let requests = [traffic.requests(), probes.requests()?].concat();
        let _ = timeout(patience(), wait_until_final(cluster, &requests)).await;
        anyhow::Ok(requests)
    };
    let playing = async {
        tokio::try_join!(storm, try_join_all(races), traffic.run(schedule, start))?;
        anyhow::Ok((settled_requests().await?, reports(cluster).await))
    };
    let played = timeout_at(deadline, playing).await.context("the run is stuck").flatten();
    let (requests, nodes, error) = match played {
        Ok((requests, nodes)) => (requests, nodes, None),
        Err(error) => (settled_requests().await?, Vec::new(), Some(error)),
    };
    let (rate_min, faults) = (u64::from(schedule.options.rate / 2), faults.into_inner());
    Ok((Record { rate_min, requests, faults, nodes, ..Record::default() }, error))
}

fn note_requests(requests: &[Request]) {
    for Request { action, sent_ms, answered_ms, answer, .. } in requests {
        let answer = match answer {
            Answer::Receipt(receipt) => {
                &format!("batch {}, index {}", receipt.batch, receipt.index)
            }
            Answer::Refused(reason) => reason,
            Answer::Unknown => "unknown",
        };
        let [sent, answered] =
            [sent_ms, answered_ms].map(|ms| Duration::from_millis(*ms) - world::UNIX_TIME);
        tracing::debug!(?action, ?sent, ?answered, "{answer}");
    }
}

async fn wait_until_final(cluster: &Cluster, requests: &[Request]) {
    let batches = requests.iter().filter_map(|request| match &request.answer {
        Answer::Receipt(receipt) => Some(receipt.batch + 1),
        _ => None,
    });
    let batches = batches.max().unwrap_or(0);
    while !cluster.ledger.status().await.is_ok_and(|it| it.finalized.rollup.batches >= batches) {
        sleep(BLOCK_TIME / 2).await;
    }
    // Until the watcher has seen it too.
    sleep(BLOCK_TIME / 2).await;
}

/// Waits for every replica and builder to be back. All share one process, so memory is not measured.
async fn reports(cluster: &Cluster) -> Vec<NodeReport> {
    let deadline = Instant::now() + patience();
    for role in [Role::Ledger, Role::Sequencer] {
        loop {
            let answers = cluster.with_role(role).into_iter().zip(cluster.leaderships(role).await);
            let is_led = |it: veil_replication::Leadership| it.ready && it.leader.is_some();
            let Some((late, _)) = answers.into_iter().find(|(_, it)| !it.is_some_and(is_led))
            else {
                break;
            };
            if Instant::now() > deadline {
                late.troubles.lock().push("did not rejoin".into());
                break;
            }
            sleep(BLOCK_TIME).await;
        }
    }
    let is_ready = |status: &Option<BuilderStatus>| {
        status.as_ref().is_some_and(|it| it.waiting_for.is_empty())
    };
    while let Some(late) = cluster.builder_statuses().await.iter().position(|it| !is_ready(it)) {
        if Instant::now() > deadline {
            cluster.with_role(Role::Builder)[late].troubles.lock().push("did not recover".into());
            break;
        }
        sleep(BLOCK_TIME).await;
    }
    let report = |node: &Arc<crate::cluster::Node>| NodeReport {
        name: node.machine.name(),
        peak_mib: 0,
        troubles: [node.troubles.lock().clone(), node.machine.panics()].concat(),
    };
    cluster.nodes.iter().map(report).collect()
}

impl Outcome {
    pub fn passed(&self) -> bool {
        self.error.is_none() && self.verdict.broken.is_empty()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verdict, error, longest_wait_ms, unserved } = self;
        if let Some(error) = error {
            write!(f, "ERROR {error:#}; ")?;
        }
        write!(f, "longest wait {longest_wait_ms} ms, {unserved} trades unserved, {verdict}")
    }
}

//! A prover that holds real credentials and misbehaves.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use veil_api::proving::proto::{Delivery, Report};
use veil_api::proving::{JobId, Task};
use veil_proof::GroupProof;
use veil_prover::{Builder, Engine};

use crate::Scenario;
use crate::cluster::Cluster;

/// Far more often than real provers check in, so that it wins the next job.
const CHECK_IN_INTERVAL: Duration = Duration::from_millis(10);
const CALL_PATIENCE: Duration = Duration::from_secs(1);
/// Enough to hold up one batch after another for a whole episode.
const FROZEN_SLOTS: u32 = 8;

pub(super) struct MockProver<'a> {
    cluster: &'a Cluster,
    builders: Vec<Builder>,
    scenario: Scenario,
    block_time: Duration,
    rng: StdRng,
    report: Report,
    /// Its earlier names, each of which goes on reporting a group that it will never finish.
    stalled: Vec<Report>,
    last_group: Vec<u8>,
    /// The last that it got, which it shows with whatever it delivers next.
    voucher: Vec<u8>,
    /// Those of the kind that it misbehaves on.
    pub jobs: u32,
    pub delivered: u32,
}

impl<'a> MockProver<'a> {
    pub fn connect(cluster: &'a Cluster, scenario: Scenario, seed: u64) -> Result<Self> {
        let slots = if scenario == Scenario::FrozenProver { FROZEN_SLOTS } else { 1 };
        Ok(Self {
            cluster,
            builders: connect_anew(cluster, seed)?,
            scenario,
            block_time: cluster.genesis.block_time(),
            rng: StdRng::seed_from_u64(seed),
            report: Report { worker: seed, slots, room: slots, ..Report::default() },
            stalled: Vec::new(),
            last_group: Vec::new(),
            voucher: Vec::new(),
            jobs: 0,
            delivered: 0,
        })
    }

    /// Never ends.
    pub async fn work(&mut self) {
        loop {
            let jobs = check_in(&self.builders, &self.report).await;
            for &job in &jobs {
                self.take(job).await;
            }
            if jobs.is_empty() {
                self.renew_stalled().await;
                sleep(CHECK_IN_INTERVAL).await;
            }
        }
    }

    async fn take(&mut self, job: JobId) {
        // A bad aggregator proves batches well, and so is first in line for the group that follows.
        if self.scenario.spoils_groups() && job.task == Task::Prove {
            if let Some(proof) = self.prove(job).await {
                self.deliver(job, &proof, 0..self.builders.len()).await;
            }
            return;
        }
        self.jobs += 1;
        match self.scenario {
            Scenario::FrozenProver => self.report.working.push(job.into()),
            Scenario::CrashAggregator => self.restart(),
            Scenario::StallAggregator => {
                self.stalled.push(Report { working: vec![job.into()], ..self.report.clone() });
                self.restart();
            }
            _ => {
                if let Some(proof) = self.prove(job).await {
                    self.misdeliver(job, proof).await;
                }
            }
        }
    }

    async fn misdeliver(&mut self, job: JobId, proof: Vec<u8>) {
        let all = 0..self.builders.len();
        if self.scenario == Scenario::LateProof {
            // One builder gets it early, so that builders hold different proofs of one batch.
            let first = self.rng.random_range(all.clone());
            self.deliver(job, &proof, first..first + 1).await;
            for _ in 0..2 {
                sleep(self.block_time * self.rng.random_range(1..=3)).await;
                self.deliver(job, &proof, all.clone()).await;
            }
            return;
        }
        let wrong = match job.task {
            Task::Aggregate if self.rng.random() => self.forge_group(proof),
            _ => self.damage(proof),
        };
        self.deliver(job, &wrong, all).await;
        self.restart();
        // Two wrong proofs would bar its certificate for the rest of the episode.
        if let Ok(builders) = connect_anew(self.cluster, self.report.worker) {
            self.builders = builders;
        }
        if self.scenario == Scenario::WrongProof {
            sleep(self.block_time).await;
        }
    }

    fn damage(&mut self, mut proof: Vec<u8>) -> Vec<u8> {
        let at = self.rng.random_range(0..proof.len());
        if self.rng.random() {
            proof[at] ^= 1
        } else {
            proof.truncate(at)
        }
        proof
    }

    /// A well-formed proof with a head too many or too few, or the valid proof of another group.
    fn forge_group(&mut self, proof: Vec<u8>) -> Vec<u8> {
        let mut group: GroupProof = borsh::from_slice(&proof).expect("this process encoded it");
        let earlier = std::mem::replace(&mut self.last_group, proof);
        match self.rng.random_range(0..3) {
            0 => group.heads.push(group.heads[0].clone()),
            1 => drop(group.heads.pop()),
            _ => return earlier,
        }
        veil_chain::encode(&group)
    }

    /// It comes back under a new name, as a restarted prover would.
    fn restart(&mut self) {
        self.report.worker = self.rng.random();
    }

    async fn renew_stalled(&self) {
        join_all(self.stalled.iter().map(|report| check_in(&self.builders, report))).await;
    }

    /// It keeps its leases meanwhile.
    async fn prove(&self, job: JobId) -> Option<Vec<u8>> {
        let proving = async {
            let input = self.fetch(job).await?;
            let work =
                move || Engine::REAL.work(job, input, Duration::ZERO, &CancellationToken::new());
            tokio::task::spawn_blocking(work).await.ok()?.ok()
        };
        let busy = Report { working: vec![job.into()], ..self.report.clone() };
        let renewing = async {
            loop {
                sleep(CALL_PATIENCE / 2).await;
                tokio::join!(check_in(&self.builders, &busy), self.renew_stalled());
            }
        };
        tokio::select! { proof = proving => proof, never = renewing => never }
    }

    async fn fetch(&self, job: JobId) -> Option<Vec<u8>> {
        for builder in &self.builders {
            if let Ok(Ok(input)) = timeout(CALL_PATIENCE, builder.fetch(job)).await {
                return Some(input);
            }
        }
        None
    }

    /// The replies do not matter: the ledger shows whether a wrong proof held anything up.
    async fn deliver(&mut self, job: JobId, proof: &[u8], builders: Range<usize>) {
        let (worker, job, proof) = (self.report.worker, Some(job.into()), proof.to_vec().into());
        let delivery =
            Delivery { worker, job, proof, took_ms: 1, voucher: self.voucher.clone().into() };
        // The leader goes last, so that this prover's next check-in is the first that it hears.
        let mut builders = Vec::from_iter(&self.builders[builders]);
        builders.sort_by_key(|builder| builder.is_leading());
        for builder in builders {
            if let Ok(Ok(voucher)) = timeout(CALL_PATIENCE, builder.deliver(delivery.clone())).await
            {
                self.voucher = voucher.into();
            }
        }
        self.delivered += 1;
    }
}

/// With a certificate of its own, so that no honest prover shares its bar.
fn connect_anew(cluster: &Cluster, run: u64) -> Result<Vec<Builder>> {
    let (identity, urls) =
        (cluster.stray_prover(run)?, cluster.direct_urls(cluster.building_role()));
    let connect = |url| Builder::new(&veil_rpc::Route::new(url), &identity);
    Ok(urls.iter().map(connect).collect::<Result<_, _>>()?)
}

/// The jobs that any builder grants.
async fn check_in(builders: &[Builder], report: &Report) -> Vec<JobId> {
    let ask = async |builder: &Builder| {
        let instructions =
            timeout(CALL_PATIENCE, builder.check_in(report.clone())).await.ok()??;
        JobId::from_wire::<Vec<_>>(instructions.start).ok()
    };
    join_all(builders.iter().map(ask)).await.into_iter().flatten().flatten().collect()
}

//! Asks a group's replicas how they stand, and takes the steps that their answers call for.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use tonic::Code;
use veil_replication::{recency_of, status_of};
use veil_rpc::{NodeUrl, Role};

use super::survey::{Member, Step, Survey};
use super::survivors::Survivors;
use crate::cluster::dir::{ClusterDir, Node};
use crate::cluster::hearsay;
use crate::cluster::rebuild::Progress;
use crate::cluster::up::{POLL, START_PATIENCE};

/// It covers a restart and an election, and the time in which other nodes notice that nobody leads.
const LEADER_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Group<'a> {
    pub cluster: &'a ClusterDir,
    pub role: Role,
}

impl Group<'_> {
    /// Surveys the group until it serves, or will clearly get no leader by itself.
    pub async fn settle(&self, kept: Option<&str>) -> anyhow::Result<Survey> {
        let started = Instant::now();
        loop {
            let is_last = started.elapsed() >= LEADER_PATIENCE;
            let survey = self.survey(&[]).await?;
            let is_starting = |member: &Member| {
                let runs = |node| self.cluster.pid(node).is_some();
                kept.is_none_or(|kept| kept == member.name)
                    || self.cluster.node(&member.name).is_ok_and(runs)
            };
            // Nodes go on naming a leader for a moment after it has lost its majority.
            let is_in_doubt = survey.has_leader()
                || survey.client.is_some()
                || survey.is_majority(Member::has_data)
                || survey.members.iter().filter(|it| it.is_silent()).any(is_starting);
            if survey.serves() || !is_in_doubt || is_last {
                return Ok(survey);
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Returns once the group serves.
    pub async fn revive(&self) -> anyhow::Result<()> {
        let (mut progress, mut stuck_since) = (Progress::new(), Instant::now());
        let mut unfit = Vec::new();
        loop {
            let survey = self.survey(&unfit).await?;
            let holdup = match survey.next_step() {
                Step::Done => return Ok(()),
                Step::Start(names) => self.await_start(&names)?,
                Step::Wait(holdup) => holdup,
                Step::Copy(name) => {
                    stuck_since = Instant::now();
                    format!("the others are copying the data of {name}")
                }
                Step::Trust(name) => match self.trust(self.cluster.node(&name)?).await? {
                    Ok(holdup) => holdup,
                    Err(refusal) => {
                        let refusal = format!("{name} did not take the order: {refusal}");
                        unfit.push(name);
                        if survey.names(Member::has_data).iter().all(|it| unfit.contains(it)) {
                            bail!(refusal);
                        }
                        notice!("{refusal}");
                        refusal
                    }
                },
            };
            ensure!(
                stuck_since.elapsed() < START_PATIENCE,
                "{holdup}; see to that, and run this again\n{survey}"
            );
            progress.wait(&holdup).await;
        }
    }

    async fn survey(&self, unfit: &[String]) -> anyhow::Result<Survey> {
        let survey = self.ask_members(unfit, None).await?;
        if survey.serves() {
            return Ok(survey);
        }
        // The members are asked last, so that their answers are fresh when a step is taken.
        self.ask_members(unfit, hearsay::client_of(self.cluster, self.role).await).await
    }

    async fn ask_members(
        &self,
        unfit: &[String],
        client: Option<String>,
    ) -> anyhow::Result<Survey> {
        let (cluster, role, admin) = (self.cluster, self.role, self.cluster.admin_identity());
        let ask = async |node| {
            let url = url_of(node)?;
            let (status, recency) = tokio::join!(status_of(url, &admin), recency_of(url, &admin));
            let is_silent = recency.as_ref().is_err_and(|it| it.code() != Code::Unimplemented);
            anyhow::Ok((node, url.address(), status.ok().filter(|_| !is_silent), recency.ok()))
        };
        let answers = join_all(cluster.with_role(role).map(ask)).await;
        let noted = Survivors::read(&self.survivors_path())?;
        let (mut survivors, mut members) = (noted.clone(), Vec::new());
        for answer in answers {
            let (Node { name, .. }, address, status, recency) = answer?;
            let is_unfit = unfit.contains(name);
            let mut member =
                Member { name: name.clone(), status, recency, is_survivor: false, is_unfit };
            let has_data = member.status.as_ref().map(|_| member.has_data());
            member.is_survivor = survivors.hear(address, has_data);
            members.push(member);
        }
        let survey = Survey { role, members, client };
        let survivors = if survey.serves() { Survivors::default() } else { survivors };
        if survivors != noted {
            survivors.write(&self.survivors_path())?;
        }
        Ok(survey)
    }

    fn survivors_path(&self) -> PathBuf {
        self.cluster.path().join(format!("{}-survivors", self.role))
    }

    /// Nobody else would start a local cluster's replicas.
    fn await_start(&self, names: &[String]) -> anyhow::Result<String> {
        let nodes = names.iter().map(|name| self.cluster.node(name));
        let nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
        if nodes.iter().all(|node| self.cluster.has_stopped(node)) {
            let advice =
                "empty the data directory of a replica that will not start, and run this again";
            return Err(self.cluster.stopped(nodes[0]).context(advice));
        }
        Ok(format!("waiting for {} to start", names.join(" or ")))
    }

    /// Gives the next order. Returns what the recovery then waits for, or the replica's refusal.
    async fn trust(&self, node: &Node) -> anyhow::Result<Result<String, String>> {
        let (name, url, admin) = (&node.name, url_of(node)?, self.cluster.admin_identity());
        match veil_replication::rejoin(url, &admin).await {
            Err(status) if status.code() == Code::Unimplemented => {}
            Err(status) => return Ok(Ok(format!("{name} does not answer ({})", status.message()))),
            Ok(true) => return Ok(Ok(format!("{name} is asking its group anew"))),
            Ok(false) => {}
        }
        match veil_replication::trust_disk(url, &admin).await {
            Ok(()) => notice!("The group goes on from {name}."),
            Err(status) if status.code() == Code::FailedPrecondition => {
                return Ok(Err(status.message().into()));
            }
            Err(_) => {}
        }
        Ok(Ok(format!("waiting for {name} to take the order")))
    }
}

fn url_of(node: &Node) -> anyhow::Result<&NodeUrl> {
    node.url.as_ref().context("the node has no address")
}

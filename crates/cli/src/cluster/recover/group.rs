//! What a group's replicas say of themselves, and the orders that make them go on from one of them.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use tonic::Code;
use veil_api::gateway::GatewayClient;
use veil_replication::{Status, status_of};
use veil_rpc::{NodeUrl, Role};

use crate::cluster::dir::{ClusterDir, Node};
use crate::cluster::rebuild::Progress;
use crate::cluster::seats::REPLICATED;
use crate::cluster::up::{POLL, START_PATIENCE};

/// It covers a restart and an election, and the time in which a gateway notices that nobody leads.
const LEADER_PATIENCE: Duration = Duration::from_secs(10);

/// A group, and the replica that it is to go on from.
pub(super) struct Group<'a> {
    cluster: &'a ClusterDir,
    kept: &'a Node,
}

/// Each replica of a group, with its status if it answers.
pub(super) struct Survey<'a>(Vec<(&'a Node, Option<Status>)>);

impl<'a> Group<'a> {
    pub fn kept_by(cluster: &'a ClusterDir, kept: &'a Node) -> anyhow::Result<Self> {
        ensure!(
            REPLICATED.contains(&kept.role),
            "{} is no ledger replica or sequencer; other nodes need only be started or replaced",
            kept.name
        );
        Ok(Self { cluster, kept })
    }

    pub fn role(&self) -> Role {
        self.kept.role
    }

    /// Returns once the group has a leader, or will clearly get none by itself. Fails if it then cannot go on
    /// from the kept replica.
    pub async fn survey(&self) -> anyhow::Result<Survey<'a>> {
        let (name, role, started) = (&self.kept.name, self.role(), Instant::now());
        loop {
            let survey = Survey::of(self.cluster, role).await;
            // Replicas go on naming a leader for a moment after it has lost its majority.
            if survey.serves() {
                return Ok(survey);
            }
            let is_starting = |node: &Node| node.name == *name || self.cluster.pid(node).is_some();
            let is_in_doubt = survey.has_leader()
                || survey.is_majority(has_data)
                || survey.silent().any(is_starting);
            let witness = self.trading_gateway().await;
            if (is_in_doubt || witness.is_some()) && started.elapsed() < LEADER_PATIENCE {
                tokio::time::sleep(POLL).await;
                continue;
            }
            if survey.has_leader() {
                return Ok(survey);
            }
            if let Some(gateway) = witness {
                bail!(
                    "nothing was changed, as {gateway} still takes trades; a majority of the sequencers is \
                     running, and only the links to it have failed"
                );
            }
            let Some(kept) = survey.status_of(self.kept) else {
                bail!("{name} does not answer; start it, and run this again\n{survey}")
            };
            ensure!(
                has_data(kept),
                "nothing was changed, as {name} has no data; keep a replica that has. If none has, \
                 see docs/recovery.md\n{survey}"
            );
            return Ok(survey);
        }
    }

    /// A majority that this machine cannot reach may be at work, and must not get a rival.
    async fn trading_gateway(&self) -> Option<&'a str> {
        let gateways = self.cluster.with_role(Role::Gateway);
        let asked = gateways.filter(|_| self.role() == Role::Sequencer).map(async |node| {
            let gateway = GatewayClient::new(std::slice::from_ref(node.url.as_ref()?)).ok()?;
            let status = tokio::time::timeout(10 * POLL, gateway.status()).await.ok()?.ok()?;
            status.refusing.is_none().then_some(node.name.as_str())
        });
        join_all(asked).await.into_iter().flatten().next()
    }

    /// Returns once the group serves. Copying the data takes as long as it takes.
    pub async fn revive(&self) -> anyhow::Result<()> {
        let (mut progress, mut stuck_since) = (Progress::new(), Instant::now());
        let mut is_checked = false;
        loop {
            let survey = Survey::of(self.cluster, self.role()).await;
            if survey.serves() {
                return Ok(());
            }
            let holdup = match survey.status_of(self.kept) {
                // The first successor to start ends every old machine, so this majority will not last.
                _ if survey.has_leader() && !survey.is_majority(|_| true) => format!(
                    "lost {} replicas have come back; stop them, and then start the new ones",
                    self.role()
                ),
                _ if survey.has_leader() => "waiting for a new replica to copy the data".into(),
                Some(_) if !survey.is_majority(|_| true) => {
                    let silent = Vec::from_iter(survey.silent().map(|node| node.name.as_str()));
                    self.ensure_some_run(&survey)?;
                    format!("waiting for {} to start", silent.join(" or "))
                }
                Some(kept) if kept.is_disk_trusted => {
                    stuck_since = Instant::now();
                    format!("the others are copying the data of {}", self.kept.name)
                }
                // The members that have just started may have their data after all.
                Some(_) if !is_checked => {
                    is_checked = !self.survey().await?.has_leader();
                    continue;
                }
                Some(_) => self.trust().await?,
                None => format!("waiting for {} to answer", self.kept.name),
            };
            ensure!(
                stuck_since.elapsed() < START_PATIENCE,
                "{holdup}; see to that, and run this again\n{survey}"
            );
            progress.wait(&holdup).await;
        }
    }

    /// Nobody else would start a local cluster's replicas.
    fn ensure_some_run(&self, survey: &Survey) -> anyhow::Result<()> {
        match survey.silent().next() {
            Some(node) if survey.silent().all(|node| self.cluster.has_stopped(node)) => {
                let advice =
                    "empty the data directory of a replica that will not start, and run this again";
                Err(self.cluster.stopped(node).context(advice))
            }
            _ => Ok(()),
        }
    }

    /// Gives the next order, and returns what the recovery then waits for.
    async fn trust(&self) -> anyhow::Result<String> {
        let (name, url, admin) =
            (&self.kept.name, url_of(self.kept)?, self.cluster.admin_identity());
        match veil_replication::rejoin(url, &admin).await {
            Err(status) if status.code() == Code::Unimplemented => {}
            Err(status) => return Ok(format!("{name} does not answer ({})", status.message())),
            Ok(true) => return Ok(format!("{name} is asking its group anew")),
            Ok(false) => {}
        }
        match veil_replication::trust_disk(url, &admin).await {
            Ok(()) => notice!("The group goes on from {name}."),
            Err(status) if status.code() == Code::FailedPrecondition => {
                bail!("{name} did not take the order: {}", status.message())
            }
            Err(_) => {}
        }
        Ok(format!("waiting for {name} to take the order"))
    }
}

/// The recovery would end in a cluster that takes no trades if the group of `role` is lost too.
pub(super) async fn ensure_other_serves(
    cluster: &ClusterDir,
    role: Role,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let survey = Survey::of(cluster, role).await;
        // A run that goes ahead starts those first.
        if survey.has_leader()
            || (!is_confirmed && survey.silent().any(|it| cluster.has_stopped(it)))
        {
            return Ok(());
        }
        ensure!(
            started.elapsed() < LEADER_PATIENCE,
            "nothing was changed, as no {role} replica leads either; start those, or add --keep \
             for one of them\n{survey}"
        );
        tokio::time::sleep(POLL).await;
    }
}

fn has_data(status: &Status) -> bool {
    status.last_index > 0
}

fn url_of(node: &Node) -> anyhow::Result<&NodeUrl> {
    node.url.as_ref().context("the node has no address")
}

impl<'a> Survey<'a> {
    async fn of(cluster: &'a ClusterDir, role: Role) -> Self {
        let admin = cluster.admin_identity();
        let ask = async |node: &Node| status_of(node.url.as_ref()?, &admin).await.ok();
        Self(join_all(cluster.with_role(role).map(async |node| (node, ask(node).await))).await)
    }

    pub fn role(&self) -> Role {
        self.0[0].0.role
    }

    /// Whether a replica leads, or all that have caught up hear from one that does not answer here. A leader
    /// that has lost its majority knows so, but its remaining followers do not.
    pub fn has_leader(&self) -> bool {
        let views = self.0.iter().flat_map(|(_, status)| status).map(|it| it.leadership);
        let views = Vec::from_iter(views.filter(|it| it.ready));
        views.iter().any(|it| it.leading.is_some())
            || (!views.is_empty() && views.iter().all(|it| it.leader.is_some()))
    }

    /// Whether it has a leader, and a majority on the machines that the cluster's files name.
    fn serves(&self) -> bool {
        self.has_leader() && self.is_majority(has_data)
    }

    pub fn members(&self) -> impl Iterator<Item = &'a Node> {
        self.0.iter().map(|(node, _)| *node)
    }

    pub fn silent(&self) -> impl Iterator<Item = &'a Node> {
        self.0.iter().filter(|(_, status)| status.is_none()).map(|(node, _)| *node)
    }

    fn status_of(&self, member: &Node) -> Option<&Status> {
        self.0.iter().find(|(node, _)| node.name == member.name)?.1.as_ref()
    }

    fn is_majority(&self, wanted: fn(&Status) -> bool) -> bool {
        let statuses = self.0.iter().flat_map(|(_, status)| status);
        statuses.filter(|status| wanted(status)).count() > self.0.len() / 2
    }
}

impl fmt::Display for Survey<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(Node { name, .. }, status)| match status {
            None => writeln!(f, "  {name} does not answer"),
            Some(status) if !has_data(status) => writeln!(f, "  {name} has no data"),
            Some(status) => writeln!(f, "  {name} has the log up to entry {}", status.last_index),
        })
    }
}

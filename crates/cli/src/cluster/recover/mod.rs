//! `veil cluster recover`: makes a group that has lost its majority serve again from one replica.
//!
//! It gives the lost members new machines, waits for a majority and for every replica that has shown its
//! data, and only then trusts the longest log, which is the one step that cannot be undone. Every step starts
//! from what the replicas say, so a run that is interrupted is finished by the next.

mod ending;
mod group;
mod moves;
mod plan;
mod survey;
mod survivors;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use veil_rpc::Role;

use self::group::Group;
use self::plan::{Plan, Request};
use self::survey::Member;
use super::dir::{ClusterDir, Node};
use super::quorum::GovernorKeys;
use super::seats::REPLICATED;
use super::status::{Status, ensure_is_operators};
use super::{rebuild, replace};
use crate::Output;

#[derive(clap::Args)]
pub struct Recover {
    /// The replica whose data is whole, such as sequencer-2. Name one of each group if both are lost.
    #[arg(long, value_name = "NAME", required = true)]
    keep: Vec<String>,
    /// New machines for the lost replicas, with a line `ROLE HOST[:PORT]` for each [default: the old
    /// addresses].
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    #[command(flatten)]
    governor: GovernorKeys,
    /// Confirm that the lost machines are switched off, and go ahead. It also starts a local cluster's
    /// stopped nodes. Without this, nothing is changed.
    #[arg(long)]
    yes: bool,
}

impl Recover {
    /// A local cluster's nodes are started with the program `veil`.
    pub async fn run(
        &self,
        cluster: &mut ClusterDir,
        veil: &Path,
        output: Output,
    ) -> anyhow::Result<()> {
        ensure_is_operators(cluster)?;
        let plan = self.plan(cluster, veil).await?;
        plan.to_string().lines().for_each(|line| notice!("{line}"));
        let (is_recovered, status) = match self.yes {
            true => self.carry_out(&plan, cluster, veil).await?,
            false => {
                // The keys and the hosts are checked too.
                self.replace(&plan, cluster, veil).await?;
                if !plan.lost.is_empty()
                    || plan.are_sequencers_empty
                    || (plan.may_rebuild && rebuild::is_called_for(cluster).await?)
                {
                    self.ensure_confirmed()?;
                }
                (false, Status::of(cluster).await?)
            }
        };
        let verdict = match is_recovered {
            true => "The cluster takes trades again.",
            false => {
                "The group has its majority, so this run gave up nothing. To move a single replica, use \
                 `veil cluster replace`."
            }
        };
        let report = json!({ "recovered": is_recovered, "status": status });
        output.print(&report, format!("{verdict}\n\n{status}"))
    }

    async fn plan(&self, cluster: &ClusterDir, veil: &Path) -> anyhow::Result<Plan> {
        let kept = self.kept(cluster)?;
        let hosts = self.hosts.as_deref().map(|file| moves::read(file, cluster, &kept));
        let hosts = hosts.transpose()?.unwrap_or_default();
        if self.yes && cluster.is_local() {
            cluster.upgrade()?;
            // A replica that will not start counts as lost.
            join_all(cluster.nodes().iter().map(|node| cluster.start(veil, node, true))).await;
        }
        let surveys = REPLICATED.map(async |role| {
            let kept = kept.iter().find(|node| node.role == role);
            Group { cluster, role }.settle(kept.map(|node| node.name.as_str())).await
        });
        let is_unstarted =
            |role: &Role| !self.yes && cluster.with_role(*role).any(|it| cluster.has_stopped(it));
        let request = Request {
            nodes: cluster.nodes(),
            kept: &kept,
            hosts: &hosts,
            is_local: cluster.is_local(),
            unstarted: &Vec::from_iter(REPLICATED.into_iter().filter(is_unstarted)),
        };
        Plan::of(&request, try_join_all(surveys).await?)
    }

    /// Returns whether there was anything to recover, once the cluster takes trades.
    async fn carry_out(
        &self,
        plan: &Plan,
        cluster: &mut ClusterDir,
        veil: &Path,
    ) -> anyhow::Result<(bool, Status)> {
        self.replace(plan, cluster, veil).await?;
        let cluster = &*cluster;
        if self.hosts.is_some() && plan.moves.is_empty() {
            // An earlier run may have been interrupted just after its last move.
            cluster.send_listing(&[]).await?;
        }
        let moved = plan.moves.iter().map(|it| &it.name);
        let mut new = plan.names(Member::is_given_up);
        new.extend(Vec::from_iter(moved.filter(|name| !new.contains(name)).cloned()));
        for name in new.iter().filter(|_| !cluster.is_local()) {
            let node = cluster.node(name)?;
            let address = node.url.as_ref().context("the node has no address")?.address();
            notice!(
                "Copy {} to the machine of {address}, and run `veil node --config FOLDER/node.toml` there.",
                cluster.node_dir(node).display()
            );
        }
        for survey in &plan.lost {
            Group { cluster, role: survey.role }.revive().await?;
        }
        let ending = async {
            // An earlier run may have revived it only a moment ago.
            if self.kept(cluster)?.iter().any(|node| node.role == Role::Ledger) {
                ending::await_new_final_block(cluster).await?;
                rebuild::ensure_no_node_objects(cluster).await?;
            }
            let is_rebuilt =
                plan.may_rebuild && rebuild::rebuild(cluster, veil, true).await?.is_some();
            Ok((is_rebuilt || !plan.lost.is_empty(), rebuild::until_trading(cluster).await?))
        };
        tokio::select! {
            ended = ending => ended,
            failure = ending::watch_other_roles(cluster) => failure,
        }
    }

    /// Without `--yes`, it only checks the moves.
    async fn replace(
        &self,
        plan: &Plan,
        cluster: &mut ClusterDir,
        veil: &Path,
    ) -> anyhow::Result<()> {
        if plan.moves.is_empty() {
            return Ok(());
        }
        let keys = async |cluster: &ClusterDir| {
            let keys = self.governor.two_keys(cluster).await?;
            self.ensure_confirmed().map(|()| keys)
        };
        let moves = Vec::from_iter(plan.moves.iter().map(|it| (&*it.name, &*it.host)));
        let without_data = plan.names(|member| !member.has_data());
        replace::replace(cluster, veil, &moves, &without_data, keys).await.map(drop)
    }

    fn kept<'a>(&self, cluster: &'a ClusterDir) -> anyhow::Result<Vec<&'a Node>> {
        let mut kept = Vec::<&Node>::new();
        for name in &self.keep {
            let node = cluster.node(name)?;
            ensure!(
                REPLICATED.contains(&node.role),
                "{name} is no ledger replica or sequencer; other nodes need only be started or replaced"
            );
            ensure!(
                kept.iter().all(|other| other.role != node.role),
                "name one replica of a group; the data of the others that answer counts too"
            );
            kept.push(node);
        }
        Ok(kept)
    }

    fn ensure_confirmed(&self) -> anyhow::Result<()> {
        ensure!(
            self.yes,
            "nothing was changed; make sure that the lost replicas stay down, and then add --yes"
        );
        Ok(())
    }
}

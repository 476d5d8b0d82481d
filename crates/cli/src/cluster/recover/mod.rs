//! `veil cluster recover`: makes a group that has lost its majority serve again from one replica.
//!
//! It gives the lost members new machines, waits until a majority answers, and only then trusts the kept
//! disk, which is the one step that cannot be undone. Every step starts from what the replicas say, so a run
//! that is interrupted is finished by the next.

mod group;
mod moves;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use veil_rpc::Role;

use self::group::Group;
use super::dir::ClusterDir;
use super::quorum::GovernorKeys;
use super::seats::REPLICATED;
use super::status::ensure_is_operators;
use super::{rebuild, replace};
use crate::Output;

const SEQUENCERS_GIVE_UP: &str = "\
The sequencers go on from the newest data among those that answer. A receipt that none of them has is lost,
unless it is on the ledger. Its notes then stay with their owners, and it can be challenged at the bond's
cost. A replica that led until the loss has every receipt, and one that followed may lack the last ones.
Every open order ends, and trades are refused for about ten blocks.";

const LEDGER_GIVES_UP: &str = "\
The ledger goes on from the newest data among the replicas that answer. A block that none of them has is
lost, with its transactions. A replica that led until the loss has every block, and one that followed may
lack the last ones. If a final block is lost, trading stays shut until you decide what to do.";

const OTHER_DISKS: &str = "\
Every disk that takes no part counts as empty from then on. If a lost machine can be brought back, start
it instead, which gives up nothing.";

const CUT_OFF: &str = "\
Silence is no proof that they are off. If they are only cut off, they go on as a second cluster until the
links are back, and whatever they have promised meanwhile can be lost.";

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
        let was_lost = self.prepare(cluster, veil).await?;
        let mut is_recovered = was_lost;
        // The sequencers take no trades without the ledger, so that comes first.
        for group in self.groups(cluster)?.into_iter().filter(|_| was_lost) {
            group.revive().await?;
        }
        if self.yes {
            // The kept replica may lack batches that the ledger has.
            is_recovered |= rebuild::rebuild(cluster, veil, true).await?.is_some();
        }
        let status = match self.yes {
            true => rebuild::until_trading(cluster).await?,
            false => super::Status::of(cluster).await?,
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

    /// Checks all, says what is at stake, and gets the lost members' folders ready. Returns whether any
    /// group needs recovering.
    async fn prepare(&self, cluster: &mut ClusterDir, veil: &Path) -> anyhow::Result<bool> {
        let groups = self.groups(cluster)?;
        let wanted = self.hosts.as_deref().map(|file| moves::read(file, cluster, &groups));
        let wanted = wanted.transpose()?.unwrap_or_default();
        if self.yes && cluster.is_local() {
            cluster.upgrade()?;
            // A replica that will not start counts as lost.
            join_all(cluster.nodes().iter().map(|node| cluster.start(veil, node, true))).await;
        }
        let surveys = try_join_all(groups.iter().map(Group::survey)).await?;
        let lost = Vec::from_iter(surveys.iter().filter(|survey| !survey.has_leader()));
        for role in REPLICATED.into_iter().filter(|role| groups.iter().all(|it| it.role() != *role))
        {
            group::ensure_other_serves(cluster, role, self.yes).await?;
        }
        if lost.is_empty() {
            return Ok(false);
        }
        let moves = moves::assign(&wanted, &lost)?;
        let silent = lost.iter().flat_map(|survey| survey.silent());
        let silent = Vec::from_iter(silent.map(|node| node.name.clone()));
        for survey in &lost {
            let is_ledger = survey.role() == Role::Ledger;
            notice!("{survey}\n{}", if is_ledger { LEDGER_GIVES_UP } else { SEQUENCERS_GIVE_UP });
        }
        notice!("{OTHER_DISKS}");
        if !cluster.is_local() && !silent.is_empty() {
            let names = silent.join(", ");
            notice!(
                "With --yes you confirm that the lost machines of {names} are switched off.\n{CUT_OFF}"
            );
        }
        moves.iter().for_each(|(name, host)| notice!("{name} moves to {host}."));

        let keys = async |cluster: &ClusterDir| {
            let keys = self.governor.two_keys(cluster).await?;
            self.ensure_confirmed().map(|()| keys)
        };
        if !moves.is_empty() {
            let moves = Vec::from_iter(moves.iter().map(|(name, host)| (&**name, &**host)));
            replace::replace(cluster, veil, &moves, &silent, keys).await?;
        }
        self.ensure_confirmed()?;
        for name in silent.iter().filter(|_| !cluster.is_local()) {
            let node = cluster.node(name)?;
            let address = node.url.as_ref().context("the node has no address")?.address();
            notice!(
                "Copy {} to the machine of {address}, and run `veil node --config FOLDER/node.toml` there.",
                cluster.node_dir(node).display()
            );
        }
        Ok(true)
    }

    /// The ledger comes before the sequencers.
    fn groups<'a>(&self, cluster: &'a ClusterDir) -> anyhow::Result<Vec<Group<'a>>> {
        let groups = self.keep.iter().map(|name| Group::kept_by(cluster, cluster.node(name)?));
        let mut groups = groups.collect::<anyhow::Result<Vec<_>>>()?;
        groups.sort_by_key(|group| group.role() != Role::Ledger);
        ensure!(
            groups.windows(2).all(|pair| pair[0].role() != pair[1].role()),
            "name one replica of a group; the data of the others that answer counts too"
        );
        Ok(groups)
    }

    fn ensure_confirmed(&self) -> anyhow::Result<()> {
        ensure!(
            self.yes,
            "nothing was changed; make sure that the lost replicas stay down, and then add --yes"
        );
        Ok(())
    }
}

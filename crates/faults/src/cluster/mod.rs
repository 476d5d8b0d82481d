//! A cluster of real processes, with a handle on each process, link and disk.

mod create;
pub(crate) mod disk;
mod held;
mod network;
mod node;

use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::process::Command;
use veil_api::ledger::LedgerClient;
use veil_protocol::{DEADLINE_BLOCKS, Genesis, SigningKey};
use veil_rpc::{Identity, NodeUrl, Role, keyfile};

use self::disk::SmallDisk;
pub(crate) use self::held::Held;
pub(crate) use self::network::{Flow, Link};
pub(crate) use self::node::Node;

/// The name at the near end of the traders' links.
pub(crate) const CLIENT: &str = "client";
/// In a node's folder: how far its wall clock is off.
pub(crate) const CLOCK_FILE: &str = "clock-offset";
pub(crate) const POLL: Duration = Duration::from_millis(100);

/// Dropping it ends every process. The nodes come first, as they must end before their disks do.
pub(crate) struct Cluster {
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    disks: Vec<SmallDisk>,
    dir: PathBuf,
    pub genesis: Genesis,
    /// The operator's commands refuse to run side by side.
    pub operators_turn: tokio::sync::Mutex<()>,
}

/// How a replica, or a member of an exchange, stands in its group.
pub(crate) struct Status {
    /// The term in which it leads. Exchanges do not show theirs.
    leading: Option<u64>,
    pub waiting_for: Option<String>,
    /// An exchange has none.
    pub voters: Option<usize>,
}

impl Cluster {
    pub fn with_role(&self, role: Role) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == role).collect()
    }

    pub fn replicas(&self) -> impl Iterator<Item = &Node> {
        self.nodes
            .iter()
            .filter(|node| matches!(node.role, Role::Ledger | Role::Sequencer | Role::Exchange))
    }

    /// That of the nodes that provers work for.
    pub fn building_role(&self) -> Role {
        if self.with_role(Role::Builder).is_empty() { Role::Sequencer } else { Role::Builder }
    }

    /// Addresses that no fault of the network touches.
    pub fn direct_urls(&self, role: Role) -> Vec<NodeUrl> {
        self.with_role(role).iter().filter_map(|node| node.url_now()).collect()
    }

    /// Addresses behind the traders' links.
    pub fn public_urls(&self, role: Role) -> Vec<NodeUrl> {
        self.with_role(role)
            .iter()
            .filter_map(|node| self.route(CLIENT, node).or_else(|| node.url_now()))
            .collect()
    }

    /// The flags that send a wallet through the traders' links. It finds by itself the members of an
    /// exchange that have none.
    pub fn wallet_flags(&self) -> impl Iterator<Item = String> {
        let roles = [Role::Ledger, Role::Gateway, Role::Exchange].into_iter();
        let linked = roles.filter(|&role| self.links.iter().any(|link| link.reaches(role)));
        linked.flat_map(|role| [format!("--{role}"), list(&self.public_urls(role))])
    }

    /// A URL pins the authority and not the host, so it can name a proxy.
    fn route(&self, from: &str, to: &Node) -> Option<NodeUrl> {
        let link = self.links.iter().find(|link| link.from == from && link.to == to.name)?;
        NodeUrl::new(to.role, &link.proxy.address.to_string(), to.url.as_ref()?.authority()).ok()
    }

    /// Holds each flow that `picked` chooses.
    pub fn hold(&self, picked: impl Fn(&Link, Flow) -> bool) -> Held<'_> {
        let flows =
            self.links.iter().flat_map(|link| [(link, Flow::Requests), (link, Flow::Replies)]);
        flows
            .filter(|(link, flow)| picked(link, *flow))
            .map(|(link, flow)| link.hold(flow))
            .collect()
    }

    pub fn cut_off(&self, node: &Node) -> Held<'_> {
        self.hold(|link, _| link.from == node.name || link.to == node.name)
    }

    /// The first time at which no majority of the sequencers had kept running, if there was one.
    pub fn majority_lost_ms(&self) -> Option<u64> {
        let group =
            Vec::from_iter(self.with_role(Role::Sequencer).into_iter().map(Node::absences_ms));
        let is_lost = |at_ms: &u64| {
            let absent = group.iter().filter(|spans| spans.iter().any(|span| span.contains(at_ms)));
            absent.count() > group.len() / 2
        };
        group.iter().flatten().map(|absence| absence.start).filter(is_lost).min()
    }

    pub fn has_small_disks(&self) -> bool {
        !self.disks.is_empty()
    }

    /// How long anything may take before it counts as never.
    pub fn patience(&self) -> Duration {
        self.genesis.block_time() * DEADLINE_BLOCKS
    }

    pub fn ledger(&self) -> Result<LedgerClient> {
        Ok(LedgerClient::new(&self.direct_urls(Role::Ledger), None)?.with_patience(self.patience()))
    }

    /// The program under test. It is killed when dropped.
    pub fn veil(&self) -> Command {
        let mut command = Command::from(node::in_own_session(&self.nodes[0].veil));
        command.kill_on_drop(true);
        command
    }

    /// A `veil` command that knows the ledger, and logs to a file beside the cluster's directory.
    pub fn command(&self, words: &[&str], log: &str) -> Result<Command> {
        let (mut command, log) = (self.veil(), File::create(self.beside(log))?);
        command.args(words).args(["--ledger", &list(&self.direct_urls(Role::Ledger))]);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    /// Runs an operator's command. The last of `words` is the flag that takes the cluster's directory.
    pub async fn operate(&self, words: &[&str]) -> Result<()> {
        let _turn = self.operators_turn.lock().await;
        let output = self.veil().args(words).arg(&self.dir).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// A path beside the cluster's directory.
    pub fn beside(&self, name: &str) -> PathBuf {
        self.dir.with_file_name(name)
    }

    pub fn key(&self, name: &str) -> Result<SigningKey> {
        Ok(SigningKey::from_bytes(&*keyfile::read(&self.dir.join("keys").join(name))?))
    }

    /// A new prover's, for which no node runs.
    pub fn stray_prover(&self, number: u64) -> Result<veil_rpc::Identity> {
        let authority = veil_rpc::Authority::from_key_file(&self.dir.join("keys/authority.key"))?;
        let name = format!("stray-{number}");
        let identity = authority.issue(Role::Prover, &name, &self.dir.join(&name))?;
        Ok(identity)
    }

    /// The replica that leads in the highest term, if any says that it does.
    pub async fn leader(&self, role: Role) -> Option<&Node> {
        let replicas = self.with_role(role);
        let statuses = join_all(replicas.iter().map(|node| self.status(node))).await;
        let terms = statuses.into_iter().map(|status| status?.leading);
        terms
            .zip(replicas)
            .filter(|(term, _)| term.is_some())
            .max_by_key(|(term, _)| *term)
            .map(|(_, node)| node)
    }

    /// A builder that says that it posts, if any does.
    pub async fn poster(&self) -> Option<&Node> {
        let (builders, admin) = (self.with_role(Role::Builder), self.admin());
        let posts = async |node: &&Node| {
            Some(veil_api::building::status_of(node.url.as_ref()?, &admin).await?.posts)
        };
        let answers = join_all(builders.iter().map(posts)).await;
        answers.into_iter().zip(builders).find(|(it, _)| *it == Some(true)).map(|(_, node)| node)
    }

    /// Waits until every replica takes part, and notes a trouble for each that never does.
    pub async fn wait_for_replicas(&self) -> bool {
        let (since, mut all_joined) = (Instant::now(), true);
        for node in self.replicas() {
            loop {
                let status = self.status(node).await;
                let Some(awaited) = status.map_or(Some("its start".into()), |now| now.waiting_for)
                else {
                    break;
                };
                if since.elapsed() > self.patience() || !node.is_running() {
                    node.add_trouble(format!("never joined its group, waiting for {awaited}"));
                    all_joined = false;
                    break;
                }
                tokio::time::sleep(POLL).await;
            }
        }
        all_joined
    }

    pub async fn status(&self, node: &Node) -> Option<Status> {
        let url = node.url_now()?;
        if node.role == Role::Exchange {
            let status = veil_api::trading::status_of(&url, &self.admin()).await?;
            let leading = status.is_leading.then_some(0);
            return Some(Status { leading, waiting_for: status.waiting_for, voters: None });
        }
        let status = veil_replication::status_of(&url, &self.admin()).await.ok()?;
        Some(Status {
            leading: status.leadership.leading,
            waiting_for: status.waiting_for,
            voters: status.voters,
        })
    }

    fn admin(&self) -> Identity {
        Identity::in_dir(&self.dir.join("keys/admin"))
    }
}

/// As the command line takes them.
pub(crate) fn list(urls: &[NodeUrl]) -> String {
    urls.iter().map(NodeUrl::to_string).collect::<Vec<_>>().join(",")
}

//! `veil cluster status`.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use serde::{Serialize, Serializer};
use tokio::time::timeout;
use veil_api::ledger::LedgerClient;
use veil_api::orders::OrdersClient;
use veil_api::sequencer::SequencerClient;
use veil_explorer::{Health, Verdict, browser_wallet};
use veil_replication::{Lacks, Need};
use veil_rpc::release::Release;
use veil_rpc::{NodeUrl, Role};

use super::dir::{ClusterDir, Node};

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// `quoting`, `funding` or `down`, if the cluster has a maker.
    pub maker: Option<&'static str>,
    pub batches: Batches,
    /// With no leading sequencer, only those that the ledger has included.
    pub nullifiers: Option<u64>,
    /// The ledger's head, if it answers.
    pub height: Option<u32>,
    /// The web page, on a gateway that is up.
    pub page: Option<String>,
    /// Where a browser opens the wallet, if the cluster is local and serves it.
    pub wallet_url: Option<String>,
}

#[derive(Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub pid: Option<u32>,
    pub up: bool,
    pub leader: bool,
    /// The group that it belongs to: `ledger`, `sequencer`, or an exchange's name.
    pub group: Option<String>,
    /// What the node needs before it can take part.
    pub waiting_for: Option<String>,
    /// What a replica lacks to lead well.
    #[serde(serialize_with = "by_name")]
    pub lacks: Lacks,
    /// How many members of a replica's group vote, unless that is changing.
    pub voters: Option<usize>,
    /// The release that it runs, if it says.
    pub release: Option<String>,
    /// The level of the formats that it writes.
    pub format_level: Option<u32>,
    pub data_dir: PathBuf,
    pub url: Option<NodeUrl>,
    /// The base of `health`, `ready` and `metrics`.
    pub monitor: String,
}

fn by_name<S: Serializer>(lacks: &Lacks, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(lacks.iter().map(Need::name))
}

/// Only a leading sequencer knows the first two counts, and only the ledger the last two.
#[derive(Serialize)]
pub struct Batches {
    pub sealed: Option<u64>,
    pub proven: Option<u64>,
    pub included: Option<u64>,
    #[serde(rename = "final")]
    pub finalized: Option<u64>,
}

impl Status {
    /// Asks every node. One that is down or paused delays the answer by a second or two at most.
    pub async fn of(cluster: &ClusterDir) -> anyhow::Result<Self> {
        ensure_is_operators(cluster)?;
        let sequencers =
            SequencerClient::new(&cluster.urls(Role::Sequencer), &cluster.admin_identity())?;
        let ledgers =
            LedgerClient::new(&cluster.urls(Role::Ledger), None)?.with_patience(Duration::ZERO);
        let table = OrdersClient::new(&cluster.urls(Role::Sequencer), &cluster.admin_identity())?;
        let (listed, admin) = (cluster.listing().nodes, cluster.admin_identity());
        let pids = Vec::from_iter(cluster.nodes().iter().map(|node| cluster.pid(node)));
        let healths = listed.iter().zip(&pids).map(|(node, pid)| {
            Health::of(node, cluster.is_local().then_some(pid.is_some()), &admin)
        });
        let releases = listed.iter().map(|node| veil_monitor::release_at(&node.monitor));
        let (wallet_url, healths, releases, sequencer, table, ledger) = tokio::join!(
            wallet_url(cluster),
            join_all(Vec::from_iter(healths)),
            join_all(Vec::from_iter(releases)),
            sequencers.status(),
            timeout(PATIENCE, table.status(Duration::ZERO)),
            timeout(PATIENCE, ledgers.status())
        );
        let leader = sequencer.ok().filter(|status| status.leader);
        let ledger = ledger.ok().and_then(Result::ok);
        let table = table.ok().and_then(Result::ok);
        let seen = Vec::from_iter(listed.into_iter().zip(healths));
        let level = releases.iter().flatten().map(|found| found.format_level).max();
        let verdict = Verdict::of(&seen, leader.as_ref(), table, ledger.as_ref(), level);
        let nodes = cluster.nodes().iter().zip(pids).zip(seen).zip(releases);
        let nodes = Vec::from_iter(nodes.map(|(((node, pid), (_, health)), release)| {
            NodeStatus::new(cluster, node, pid, health, release)
        }));
        let gateways = nodes.iter().filter(|node| node.role == Role::Gateway && node.up);
        let page = gateways.min_by_key(|node| node.waiting_for.is_some());
        let page = page.map(|gateway| gateway.monitor.clone());
        let head = ledger.as_ref().map(|ledger| &ledger.head);
        let included = head.map(|head| head.rollup.batches);
        Ok(Self {
            verdict,
            maker: cluster.maker_state(),
            batches: Batches {
                // The ledger may have answered a moment after the sequencer.
                sealed: leader.as_ref().and_then(|it| included.max(it.batches.sealed)),
                proven: leader.as_ref().and_then(|it| included.max(it.batches.proven)),
                included,
                finalized: ledger.as_ref().map(|ledger| ledger.finalized.rollup.batches),
            },
            nullifiers: leader.map(|it| it.nullifiers).max(head.map(|it| it.rollup.nullifiers)),
            height: head.map(|head| head.height),
            nodes,
            page,
            wallet_url,
        })
    }

    pub fn is_up(&self, node: &Node) -> bool {
        self.nodes.iter().any(|it| it.name == node.name && it.up)
    }

    pub fn leads(&self, node: &Node) -> bool {
        self.nodes.iter().any(|it| it.name == node.name && it.leader)
    }

    pub fn leader(&self, role: Role) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.role == role && node.leader)
    }
}

/// Always on the first gateway, as a browser keeps a separate wallet for each port.
async fn wallet_url(cluster: &ClusterDir) -> Option<String> {
    let gateway = cluster.with_role(Role::Gateway).next().filter(|_| cluster.is_local())?;
    let reply =
        timeout(PATIENCE, veil_monitor::fetch(&gateway.monitor, browser_wallet::PATH, None));
    let is_served = reply.await.ok()?.ok()?.status == 200;
    is_served.then(|| format!("http://{}{}", gateway.monitor, browser_wallet::PATH))
}

/// Traders get `cluster.toml` alone.
pub(super) fn ensure_is_operators(cluster: &ClusterDir) -> anyhow::Result<()> {
    let pages = Vec::from_iter(cluster.with_role(Role::Gateway).map(Node::monitor_url));
    anyhow::ensure!(
        cluster.keys_dir().exists(),
        "this command is for the cluster's operator, whose directory has a folder `keys`; anyone \
         else can see the cluster's state on its page, at {}",
        pages.join(" or ")
    );
    Ok(())
}

impl NodeStatus {
    fn new(
        cluster: &ClusterDir,
        node: &Node,
        pid: Option<u32>,
        health: Health,
        release: Option<Release>,
    ) -> Self {
        let (release, format_level) =
            release.map(|found| (found.release, found.format_level)).unzip();
        let Health { up, leader, waiting_for, lacks, voters } = health;
        let (data_dir, monitor) = (cluster.data_dir(node), node.monitor_url());
        let Node { name, role, url, .. } = node.clone();
        let group = node.group().map(String::from);
        Self {
            name,
            role,
            pid,
            up,
            leader,
            group,
            waiting_for,
            lacks,
            voters,
            release,
            format_level,
            data_dir,
            url,
            monitor,
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let releases = BTreeSet::from_iter(self.nodes.iter().flat_map(|node| &node.release));
        for node in &self.nodes {
            let state: String = match (node.up, &node.waiting_for) {
                (false, _) => "down".into(),
                (_, Some(reason)) => format!("waiting: {reason}"),
                _ if node.leader => "leader".into(),
                _ => "up".into(),
            };
            let lacks = node.lacks.iter().next().map(|_| format!(", lacks {}", node.lacks));
            let release = node.release.as_ref().filter(|_| releases.len() > 1);
            let release = release.map(|release| format!(", release {release}"));
            let state = state + &lacks.unwrap_or_default() + &release.unwrap_or_default();
            let pid = node.pid.map_or(String::new(), |pid| pid.to_string());
            let address = node.url.as_ref().map_or("", NodeUrl::address);
            let other =
                node.group.as_ref().filter(|it| node.role == Role::Exchange && **it != node.name);
            let joins = other.map_or(String::new(), |group| format!(" (member of {group})"));
            writeln!(f, "{:<13} {pid:>8}  {address:<22} {state}{joins}", node.name)?;
        }
        let Batches { sealed, proven, included, finalized } = self.batches;
        let counts = [sealed, proven, included, finalized];
        let show = |count: Option<u64>| count.map_or("unknown".into(), |count| count.to_string());
        match counts.map(show) {
            _ if counts == [None; 4] => writeln!(f, "\nBatches: unknown")?,
            [sealed, proven, included, finalized] => writeln!(
                f,
                "\nBatches: {sealed} sealed, {proven} proven, {included} included, {finalized} final"
            )?,
        }
        let is_partial = sealed.is_none() && self.nullifiers.is_some();
        let at_least = if is_partial { "at least " } else { "" };
        writeln!(f, "Nullifiers: {at_least}{}", show(self.nullifiers))?;
        if let Some(page) = &self.page {
            writeln!(f, "Web page: {page}")?;
        }
        self.wallet_url.iter().try_for_each(|url| writeln!(f, "Browser wallet: {url}"))?;
        self.maker.iter().try_for_each(|state| writeln!(f, "Maker: {state}"))?;
        let Verdict { trading, refusing, exchanges, warnings, .. } = &self.verdict;
        warnings.iter().try_for_each(|warning| writeln!(f, "Warning: {warning}"))?;
        match refusing {
            None if *trading == Some(true) && !exchanges.is_empty() => write!(f, "Taking trades"),
            None => write!(f, "Taking direct swaps"),
            Some(reason) => write!(f, "Refusing trades: {reason}"),
        }?;
        exchanges
            .iter()
            .flat_map(|exchange| &exchange.trouble)
            .try_for_each(|line| write!(f, "\n{line}"))
    }
}

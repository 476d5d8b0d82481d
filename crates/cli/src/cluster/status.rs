//! `veil cluster status`.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::net::TcpStream;
use tokio::time::timeout;
use veil_api::ledger::LedgerClient;
use veil_api::sequencer::SequencerClient;
use veil_rpc::{NodeUrl, Role};

use super::dir::{ClusterDir, Node};

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub accepting: bool,
    /// Why trades are being refused.
    pub refusing: Option<String>,
    pub batches: Batches,
    pub nullifiers: Option<u64>,
    /// The ledger's head, if it answers.
    pub height: Option<u32>,
    /// The web page, on a gateway that is up.
    pub page: Option<String>,
}

#[derive(Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub pid: Option<u32>,
    pub up: bool,
    pub leader: bool,
    /// What a replica needs before it can take part.
    pub waiting_for: Option<String>,
    pub data_dir: PathBuf,
    pub url: Option<NodeUrl>,
    /// The base of `health`, `ready` and `metrics`.
    pub monitor: String,
}

/// The counts are unknown if neither a sequencer nor the ledger answers.
#[derive(Default, Serialize)]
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
        let sequencers =
            SequencerClient::new(&cluster.urls(Role::Sequencer), &cluster.admin_identity())?;
        let ledgers =
            LedgerClient::new(&cluster.urls(Role::Ledger), None)?.with_patience(Duration::ZERO);
        let nodes = join_all(cluster.nodes().iter().map(|node| NodeStatus::of(cluster, node)));
        let (nodes, sequencer, ledger) =
            tokio::join!(nodes, sequencers.status(), timeout(PATIENCE, ledgers.status()));
        let refusing = match &sequencer {
            Ok(status) if status.leader => status.refusing.as_ref().map(ToString::to_string),
            _ => Some("no sequencer leads".into()),
        };
        let gateway = nodes.iter().find(|node| node.role == Role::Gateway && node.up);
        let page = gateway.map(|gateway| gateway.monitor.clone());
        let refusing = refusing.or(page.is_none().then(|| "no gateway is up".into()));
        let accepting = refusing.is_none();
        let mut status = Self {
            nodes,
            accepting,
            refusing,
            batches: Batches::default(),
            nullifiers: None,
            height: None,
            page,
        };
        if let Ok(sequencer) = sequencer {
            let counts = sequencer.batches;
            let [sealed, proven, included, finalized] =
                [counts.sealed, counts.proven, counts.included, counts.finalized].map(Some);
            status.batches = Batches { sealed, proven, included, finalized };
            status.nullifiers = Some(sequencer.nullifiers);
        }
        // What has settled is still known when every sequencer is down.
        if let Ok(Ok(ledger)) = ledger {
            let (batches, included) = (&status.batches, Some(ledger.head.rollup.batches));
            let (sealed, proven) = (batches.sealed.max(included), batches.proven.max(included));
            status.batches = Batches {
                sealed,
                proven,
                included,
                finalized: Some(ledger.finalized.rollup.batches),
            };
            status.nullifiers = status.nullifiers.max(Some(ledger.head.rollup.nullifiers));
            status.height = Some(ledger.head.height);
        }
        Ok(status)
    }

    pub fn leader(&self, role: Role) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.role == role && node.leader)
    }
}

impl NodeStatus {
    async fn of(cluster: &ClusterDir, node: &Node) -> Self {
        let pid = cluster.pid(node);
        let address = node.url.as_ref().map_or(node.monitor.as_str(), NodeUrl::address);
        let up = match cluster.manifest.local {
            true => pid.is_some(),
            false => matches!(timeout(PATIENCE, TcpStream::connect(address)).await, Ok(Ok(_))),
        };
        let (leader, waiting_for) = match (&node.url, node.role) {
            (Some(url), Role::Ledger | Role::Sequencer) if up => {
                match veil_replication::status_of(url, &cluster.admin_identity()).await {
                    Ok(status) => (status.leadership.leading.is_some(), status.waiting_for),
                    Err(_) => (false, Some("it does not answer yet".into())),
                }
            }
            _ => (false, None),
        };
        let (data_dir, monitor) = (cluster.data_dir(node), node.monitor_url());
        let Node { name, role, url, .. } = node.clone();
        Self { name, role, pid, up, leader, waiting_for, data_dir, url, monitor }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for node in &self.nodes {
            let state = match (node.up, &node.waiting_for) {
                (false, _) => "down".into(),
                (_, Some(reason)) => format!("waiting: {reason}"),
                _ if node.leader => "leader".into(),
                _ => "up".into(),
            };
            let pid = node.pid.map_or(String::new(), |pid| pid.to_string());
            let address = node.url.as_ref().map_or("", NodeUrl::address);
            writeln!(f, "{:<13} {pid:>8}  {address:<22} {state}", node.name)?;
        }
        let Batches { sealed, proven, included, finalized } = self.batches;
        match [sealed, proven, included, finalized, self.nullifiers] {
            [Some(sealed), Some(proven), Some(included), Some(finalized), Some(nullifiers)] => {
                writeln!(
                    f,
                    "\nBatches: {sealed} sealed, {proven} proven, {included} included, \
                     {finalized} final\nNullifiers: {nullifiers}"
                )?;
            }
            _ => writeln!(f, "\nBatches: unknown\nNullifiers: unknown")?,
        }
        if let Some(page) = &self.page {
            writeln!(f, "Web page: {page}")?;
        }
        match &self.refusing {
            None => write!(f, "Taking trades"),
            Some(reason) => write!(f, "Refusing trades: {reason}"),
        }
    }
}

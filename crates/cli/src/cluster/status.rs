//! `veil cluster status`.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use serde::{Serialize, Serializer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::sequencer::SequencerClient;
use veil_protocol::{Refusal, Unavailable};
use veil_replication::{Lacks, Need};
use veil_rpc::{NodeUrl, Role};

use super::dir::{ClusterDir, Node};

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    /// Whether it is `accepting`, and every exchange is `trading` too.
    pub trading: bool,
    pub accepting: bool,
    /// Why trades are being refused.
    pub refusing: Option<String>,
    /// Whether those refusals will go on until the operator acts.
    #[serde(skip)]
    pub needs_operator: bool,
    pub exchanges: Vec<ExchangeStatus>,
    /// `quoting`, `funding` or `down`, if the cluster has a maker.
    pub maker: Option<&'static str>,
    pub batches: Batches,
    /// With no leading sequencer, only those that the ledger has included.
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
    /// The replicated group that it belongs to: `ledger`, `sequencer`, or an exchange's name.
    pub group: Option<String>,
    /// What the node needs before it can take part.
    pub waiting_for: Option<String>,
    /// What a replica lacks to lead well.
    #[serde(serialize_with = "by_name")]
    pub lacks: Lacks,
    pub data_dir: PathBuf,
    pub url: Option<NodeUrl>,
    /// The base of `health`, `ready` and `metrics`.
    pub monitor: String,
}

fn by_name<S: Serializer>(lacks: &Lacks, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(lacks.iter().map(Need::name))
}

/// Direct swaps go on without an exchange, so one that is dead does not show in `accepting`.
#[derive(Serialize)]
pub struct ExchangeStatus {
    pub name: String,
    /// Whether a member leads and reaches a gateway, so that orders can be placed and cancelled.
    pub trading: bool,
    #[serde(skip)]
    has_leader: bool,
    pub members: usize,
    /// The members that are down.
    pub down: Vec<String>,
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
        let sequencers =
            SequencerClient::new(&cluster.urls(Role::Sequencer), &cluster.admin_identity())?;
        let ledgers =
            LedgerClient::new(&cluster.urls(Role::Ledger), None)?.with_patience(Duration::ZERO);
        let nodes = join_all(cluster.nodes().iter().map(|node| NodeStatus::of(cluster, node)));
        let (nodes, sequencer, ledger) =
            tokio::join!(nodes, sequencers.status(), timeout(PATIENCE, ledgers.status()));
        let leader = sequencer.ok().filter(|status| status.leader);
        let ledger = ledger.ok().and_then(Result::ok);
        let mut gateways = nodes.iter().filter(|node| node.role == Role::Gateway && node.up);
        let page = gateways.clone().min_by_key(|node| node.waiting_for.is_some());
        let page = page.map(|gateway| gateway.monitor.clone());
        let refusal = leader.as_ref().and_then(|leader| leader.refusing.as_ref());
        let remedy = refusal.and_then(|refusal| lasting_cause(refusal, ledger.as_ref()));
        let refusing = match (&leader, refusal) {
            (None, _) => Some("no sequencer leads".into()),
            (_, Some(refusal)) => remedy.clone().or(Some(refusal.to_string())),
            _ if page.is_none() => Some("no gateway is up".into()),
            _ => gateways.all(|it| it.waiting_for.is_some()).then(|| "no gateway is ready".into()),
        };
        let head = ledger.as_ref().map(|ledger| &ledger.head);
        let included = head.map(|head| head.rollup.batches);
        let exchanges =
            Vec::from_iter(cluster.exchanges().map(|first| ExchangeStatus::of(first, &nodes)));
        Ok(Self {
            trading: refusing.is_none() && exchanges.iter().all(|exchange| exchange.trading),
            accepting: refusing.is_none(),
            refusing,
            needs_operator: remedy.is_some(),
            exchanges,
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
        })
    }

    pub fn leads(&self, node: &Node) -> bool {
        self.nodes.iter().any(|it| it.name == node.name && it.leader)
    }

    pub fn leader(&self, role: Role) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.role == role && node.leader)
    }
}

/// The cause of a refusal that no wait will end, with its remedy.
fn lasting_cause(refusal: &Refusal, ledger: Option<&LedgerStatus>) -> Option<String> {
    let Refusal::Unavailable { cause, .. } = refusal else { return None };
    let remedy = match cause {
        Unavailable::LedgerStalled if ledger?.settings.stalled => {
            return Some(
                "the ledger's admin has stalled it; run `veil ledger set --stalled false`".into(),
            );
        }
        Unavailable::WindingDown if ledger?.head.frozen => {
            return Some(
                "the rollup is frozen for good; owners leave with `veil wallet exit`".into(),
            );
        }
        Unavailable::WindingDown if !ledger?.charter.covers(ledger?.finalized.height) => {
            return Some("challenges have used up the receipt key's part of the bond, so it may be stolen; run `veil operator rotate-key receipt`".into());
        }
        Unavailable::WindingDown => {
            return Some("the operator's bond is used up; run `veil operator bond AMOUNT`".into());
        }
        Unavailable::NoFundsForPosts => "add to its account with `veil ledger fund AMOUNT`",
        Unavailable::NoRoom => "the leader's log says which, so free some",
        Unavailable::LedgerFull => "free space on the disks of its replicas",
        Unavailable::BehindLedger => "bring back the latest data, or run `veil cluster rebuild`",
        Unavailable::LedgerRolledBack => "bring back the latest data, as in docs/operations.md",
        _ => return None,
    };
    Some(format!("{cause}; {remedy}"))
}

/// A process that exists may still be paused, or cut off from the sequencers.
async fn gateway_need(url: &NodeUrl) -> Option<String> {
    let gateway = GatewayClient::new(std::slice::from_ref(url)).ok()?;
    match timeout(PATIENCE, gateway.status()).await {
        Ok(Ok(status)) => match status.refusing {
            Some(Refusal::Unavailable {
                cause: Unavailable::NoQuorum | Unavailable::Unreachable,
                ..
            }) => Some("it reaches no leading sequencer".into()),
            _ => status.waiting_for,
        },
        _ => Some("it does not answer yet".into()),
    }
}

/// A prover has only its HTTP port, and works on if it cannot get that. A paused one takes the call, and is silent.
async fn prover_need(monitor: &str) -> Option<String> {
    let ask = async {
        let mut stream = TcpStream::connect(monitor).await?;
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
        stream.read_u8().await
    };
    timeout(PATIENCE, ask).await.is_err().then(|| "it does not answer yet".into())
}

/// Beyond its log, as for the builder inside it.
async fn sequencer_need(url: &NodeUrl, admin: &veil_rpc::Identity) -> Option<String> {
    match SequencerClient::new(std::slice::from_ref(url), admin).ok()?.status().await {
        Ok(status) => status.waiting_for,
        Err(_) => Some("it does not answer yet".into()),
    }
}

/// Whether it is the one that posts, and what it waits for.
async fn builder_state(url: &NodeUrl, admin: &veil_rpc::Identity) -> (bool, Option<String>) {
    match veil_api::building::status_of(url, admin).await {
        Some(status) => (status.posts, Some(status.waiting_for).filter(|it| !it.is_empty())),
        None => (false, Some("it does not answer yet".into())),
    }
}

impl ExchangeStatus {
    fn of(first: &Node, nodes: &[NodeStatus]) -> Self {
        let is_member =
            |it: &&NodeStatus| it.role == Role::Exchange && it.group.as_deref() == first.group();
        let members = Vec::from_iter(nodes.iter().filter(is_member));
        Self {
            name: first.group().unwrap_or(&first.name).into(),
            trading: members.iter().any(|it| it.leader && !it.lacks.contains(Need::Gateway)),
            has_leader: members.iter().any(|member| member.leader),
            members: members.len(),
            down: members.iter().filter(|it| !it.up).map(|it| it.name.clone()).collect(),
        }
    }
}

impl fmt::Display for ExchangeStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, members, down, .. } = self;
        if self.has_leader {
            let advice = "check its links, and `gateways` in its members' node.toml";
            return write!(f, "Exchange {name} takes no orders: it reaches no gateway; {advice}");
        }
        write!(
            f,
            "Exchange {name} takes no orders and no cancels: none of its {members} members leads; "
        )?;
        match &down[..] {
            [] => write!(f, "see what they wait for above"),
            down => write!(f, "start {}", down.join(", ")),
        }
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
        let mut lacks = Lacks::default();
        let (leader, waiting_for) = match (&node.url, node.role) {
            (Some(url), Role::Ledger | Role::Sequencer | Role::Exchange) if up => {
                match veil_replication::status_of(url, &cluster.admin_identity()).await {
                    Ok(status) => {
                        lacks = status.lacks;
                        let mut waiting_for = status.waiting_for;
                        if waiting_for.is_none() && node.role == Role::Sequencer {
                            waiting_for = sequencer_need(url, &cluster.admin_identity()).await;
                        }
                        (status.leadership.leading.is_some(), waiting_for)
                    }
                    Err(_) => (false, Some("it does not answer yet".into())),
                }
            }
            (Some(url), Role::Builder) if up => builder_state(url, &cluster.admin_identity()).await,
            (Some(url), Role::Gateway) if up => (false, gateway_need(url).await),
            (_, Role::Prover) if up => (false, prover_need(&node.monitor).await),
            _ => (false, None),
        };
        let (data_dir, monitor) = (cluster.data_dir(node), node.monitor_url());
        let Node { name, role, url, .. } = node.clone();
        let group = node.group().map(String::from);
        Self { name, role, pid, up, leader, group, waiting_for, lacks, data_dir, url, monitor }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for node in &self.nodes {
            let state: String = match (node.up, &node.waiting_for) {
                (false, _) => "down".into(),
                (_, Some(reason)) => format!("waiting: {reason}"),
                _ if node.leader => "leader".into(),
                _ => "up".into(),
            };
            let lacks = node.lacks.iter().next().map(|_| format!(", lacks {}", node.lacks));
            let state = state + &lacks.unwrap_or_default();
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
        self.maker.iter().try_for_each(|state| writeln!(f, "Maker: {state}"))?;
        let dead = Vec::from_iter(self.exchanges.iter().filter(|exchange| !exchange.trading));
        match &self.refusing {
            None if dead.is_empty() => write!(f, "Taking trades"),
            None => write!(f, "Taking direct swaps"),
            Some(reason) => write!(f, "Refusing trades: {reason}"),
        }?;
        dead.iter().try_for_each(|exchange| write!(f, "\n{exchange}"))
    }
}

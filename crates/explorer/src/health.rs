//! The health of one node, for the page and for `veil cluster status`.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use veil_api::gateway::GatewayClient;
use veil_api::sequencer::SequencerClient;
use veil_protocol::{Refusal, Unavailable};
use veil_replication::Lacks;
use veil_rpc::{Identity, NodeUrl, Role};

use crate::listing::Listed;

const PATIENCE: Duration = Duration::from_secs(1);
const SILENT: &str = "it does not answer yet";
/// What a node that a full disk has stopped waits for.
pub const ROOM: &str = "room on its disk, which is full";

/// The default is a node that is down.
#[derive(Clone, Default)]
pub struct Health {
    pub up: bool,
    pub leader: bool,
    /// What the node needs before it can take part.
    pub waiting_for: Option<String>,
    /// What a replica lacks to lead well.
    pub lacks: Lacks,
    /// How many members of a replica's group vote.
    pub voters: Option<usize>,
}

impl Health {
    /// Asks `node` as the admin or as a gateway, and waits a second or two at most. On its own
    /// machine, the caller may know whether it `is_running`.
    pub async fn of(node: &Listed, is_running: Option<bool>, identity: &Identity) -> Self {
        let address = node.url.as_ref().map_or(node.monitor.as_str(), NodeUrl::address);
        let up = match is_running {
            Some(is_running) => is_running,
            None => matches!(timeout(PATIENCE, TcpStream::connect(address)).await, Ok(Ok(_))),
        };
        let health = match (&node.url, node.role) {
            _ if !up => Self::default(),
            (Some(url), Role::Ledger | Role::Sequencer) => replica(url, identity).await,
            (Some(url), Role::Exchange) => member(url, identity).await,
            (Some(url), Role::Builder) => builder(url, identity).await,
            (Some(url), Role::Gateway) => Self::needing(gateway_need(url).await),
            _ => Self::needing(prover_need(&node.monitor).await),
        };
        let stores = matches!(node.role, Role::Ledger | Role::Sequencer | Role::Builder);
        if stores && (!health.up || health.is_silent()) && waits_for_room(&node.monitor).await {
            return Self::needing(Some(ROOM.into()));
        }
        health
    }

    /// Whether it takes connections and answers nothing, as a paused process does.
    pub fn is_silent(&self) -> bool {
        self.waiting_for.as_deref() == Some(SILENT)
    }

    fn needing(waiting_for: Option<String>) -> Self {
        Self { up: true, waiting_for, ..Self::default() }
    }
}

async fn replica(url: &NodeUrl, identity: &Identity) -> Health {
    let Ok(status) = veil_replication::status_of(url, identity).await else {
        return Health::needing(Some(SILENT.into()));
    };
    let mut waiting_for = status.waiting_for;
    if waiting_for.is_none() && url.role() == Role::Sequencer {
        waiting_for = sequencer_need(url, identity).await;
    }
    let leader = status.leadership.leading.is_some();
    Health { leader, lacks: status.lacks, voters: status.voters, ..Health::needing(waiting_for) }
}

/// What a sequencer waits for besides its log, such as the builder inside it.
async fn sequencer_need(url: &NodeUrl, identity: &Identity) -> Option<String> {
    match SequencerClient::new(std::slice::from_ref(url), identity).ok()?.status().await {
        Ok(status) => status.waiting_for,
        Err(_) => Some(SILENT.into()),
    }
}

async fn member(url: &NodeUrl, identity: &Identity) -> Health {
    match veil_api::trading::status_of(url, identity).await {
        Some(status) => Health { leader: status.is_leading, ..Health::needing(status.waiting_for) },
        None => Health::needing(Some(SILENT.into())),
    }
}

/// The builder that posts counts as the leader.
async fn builder(url: &NodeUrl, identity: &Identity) -> Health {
    let Some(status) = veil_api::building::status_of(url, identity).await else {
        return Health::needing(Some(SILENT.into()));
    };
    let waiting_for = Some(status.waiting_for).filter(|need| !need.is_empty());
    Health { leader: status.posts, ..Health::needing(waiting_for) }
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
        _ => Some(SILENT.into()),
    }
}

/// A node that is waiting for disk space has only its HTTP port open.
async fn waits_for_room(monitor: &str) -> bool {
    let mut reply = String::new();
    let ask = async {
        let mut stream = TcpStream::connect(monitor).await?;
        stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n").await?;
        stream.take(1024).read_to_string(&mut reply).await
    };
    let _ = timeout(PATIENCE / 4, ask).await;
    reply.contains(ROOM)
}

/// A prover has only its HTTP port, and works on if it cannot get that. A paused one takes the call, and is silent.
async fn prover_need(monitor: &str) -> Option<String> {
    let ask = async {
        let mut stream = TcpStream::connect(monitor).await?;
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
        stream.read_u8().await
    };
    timeout(PATIENCE, ask).await.is_err().then(|| SILENT.into())
}

//! Asks every node at once, and waits only briefly for those that do not answer.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;
use veil_api::exchange::proto::Group;
use veil_api::exchange::proto::exchange_client::ExchangeClient;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::overview::Overview;
use veil_api::sequencer::{SequencerClient, SequencerStatus};
use veil_chain::Header;
use veil_rpc::{Channel, Identity, NodeUrl, Role};

const PATIENCE: Duration = Duration::from_millis(1500);

pub struct Nodes(Vec<Node>);

struct Node {
    name: String,
    address: String,
    channel: Channel,
    source: Source,
}

enum Source {
    Sequencer(SequencerClient),
    Ledger(LedgerClient),
    /// With the exchange that it last said it belongs to.
    Exchange(ExchangeClient<Channel>, Mutex<Option<Vec<u8>>>),
    /// Of other roles, the page shows only whether they answer.
    None,
}

#[derive(Serialize)]
pub struct NodeState {
    name: String,
    condition: Condition,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
enum Condition {
    Leader,
    Up,
    /// It answers, but is catching up or has no quorum.
    Waiting,
    Down,
}

pub struct LedgerNews {
    /// The replica that gave it.
    pub replica: LedgerClient,
    /// Oldest first.
    pub headers: Vec<Header>,
    pub status: Box<LedgerStatus>,
}

enum News {
    Sequencer(SequencerStatus, Overview),
    Ledger(LedgerNews),
    /// A leader's list of members, or `None` from any other member.
    Exchange(Option<Group>),
}

/// What the nodes said.
#[derive(Default)]
pub struct Survey {
    pub nodes: Vec<NodeState>,
    /// The members of each exchange that has no leader.
    pub stranded: Vec<String>,
    /// From the leader, or else from any replica.
    pub sequencer: Option<(SequencerStatus, Overview)>,
    pub ledger: Option<LedgerNews>,
}

impl Nodes {
    /// Nodes are named as in `veil cluster status`, by role and position.
    pub fn new(urls: &[NodeUrl], identity: &Identity) -> Result<Self, veil_rpc::Error> {
        let node = |(position, url): (usize, &NodeUrl)| {
            let (role, alone) = (url.role(), std::slice::from_ref(url));
            let number = urls[..position].iter().filter(|other| other.role() == role).count();
            let channel = veil_rpc::channel(url, None)?;
            let source = match role {
                Role::Exchange => {
                    Source::Exchange(ExchangeClient::new(channel.clone()), Mutex::default())
                }
                Role::Sequencer => Source::Sequencer(SequencerClient::new(alone, identity)?),
                Role::Ledger => {
                    Source::Ledger(LedgerClient::new(alone, None)?.with_patience(Duration::ZERO))
                }
                _ => Source::None,
            };
            Ok(Node {
                name: format!("{role}-{number}"),
                address: url.address().into(),
                channel,
                source,
            })
        };
        urls.iter().enumerate().map(node).collect::<Result<_, _>>().map(Self)
    }

    pub async fn survey(&self) -> Survey {
        let mut survey = Survey::default();
        let answers = join_all(self.0.iter().map(ask)).await;
        let led = Vec::from_iter(answers.iter().filter_map(|(_, news)| match news {
            Some(News::Exchange(group)) => group.clone(),
            _ => None,
        }));
        for (node, (mut condition, news)) in self.0.iter().zip(answers) {
            if node.is_stranded(&led) {
                survey.stranded.push(node.name.clone());
                condition = if news.is_some() { Condition::Waiting } else { condition };
            }
            survey.nodes.push(NodeState { name: node.name.clone(), condition });
            match news {
                Some(News::Sequencer(status, overview))
                    if status.leader || survey.sequencer.is_none() =>
                {
                    survey.sequencer = Some((status, overview));
                }
                Some(News::Ledger(news)) => survey.ledger = Some(news),
                _ => {}
            }
        }
        survey
    }
}

impl Node {
    /// Whether it is a member of an exchange other than those that are `led`.
    fn is_stranded(&self, led: &[Group]) -> bool {
        let Source::Exchange(_, exchange) = &self.source else { return false };
        let is_its = |group: &Group| {
            group.members.contains(&self.address)
                || exchange.lock().as_deref() == Some(&group.exchange[..])
        };
        !led.iter().any(is_its)
    }
}

async fn ask(node: &Node) -> (Condition, Option<News>) {
    let (answers, news) = tokio::join!(
        timeout(PATIENCE, veil_rpc::answers(node.channel.clone())),
        timeout(PATIENCE, node.source.news()),
    );
    let news = news.ok().flatten();
    let condition = match (&news, &node.source) {
        (Some(News::Sequencer(status, _)), _) if status.leader => Condition::Leader,
        (Some(News::Sequencer(status, _)), _) if status.waiting_for.is_some() => Condition::Waiting,
        (Some(News::Exchange(Some(_))), _) => Condition::Leader,
        (Some(_), _) => Condition::Up,
        (None, _) if answers != Ok(true) => Condition::Down,
        (None, Source::None) => Condition::Up,
        (None, _) => Condition::Waiting,
    };
    (condition, news)
}

impl Source {
    async fn news(&self) -> Option<News> {
        match self {
            Self::Sequencer(replica) => {
                let (status, overview) =
                    tokio::try_join!(replica.status(), replica.overview()).ok()?;
                Some(News::Sequencer(status, overview))
            }
            Self::Ledger(replica) => {
                let (headers, status) =
                    tokio::try_join!(replica.latest_headers(), replica.status()).ok()?;
                Some(News::Ledger(LedgerNews {
                    replica: replica.clone(),
                    headers,
                    status: status.into(),
                }))
            }
            Self::Exchange(member, exchange) => {
                // Every member greets a caller, and only the leader asks it to sign in.
                let mut call =
                    member.clone().trade(futures::stream::empty()).await.ok()?.into_inner();
                let greeting = call.message().await.ok()??;
                *exchange.lock() = Some(greeting.group.as_ref()?.exchange.to_vec());
                Some(News::Exchange(greeting.group.filter(|_| !greeting.challenge.is_empty())))
            }
            Self::None => None,
        }
    }
}

//! Asks every node at once, and waits only briefly for those that do not answer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;
use veil_api::exchange::proto::Group;
use veil_api::exchange::proto::exchange_client::ExchangeClient;
use veil_api::gateway::proto::SequencerStatusRequest;
use veil_api::gateway::proto::gateway_client::GatewayClient;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::overview::Overview;
use veil_api::sequencer::{SequencerClient, SequencerStatus};
use veil_chain::Header;
use veil_rpc::{Channel, Directory, Identity, NodeUrl, Role, Route};

const PATIENCE: Duration = Duration::from_millis(1500);
/// Shorter, so that a builder that hangs is not taken for its sequencer.
const BUILDER_PATIENCE: Duration = Duration::from_millis(1300);

pub struct Nodes {
    identity: Identity,
    /// Each as it was last connected.
    nodes: Mutex<Vec<Arc<Node>>>,
    _directories: Vec<Directory>,
}

struct Node {
    name: String,
    route: Route,
    /// Where the route led when `source` was made.
    url: NodeUrl,
    channel: Channel,
    source: Source,
}

enum Source {
    Sequencer(SequencerClient),
    Ledger(LedgerClient),
    /// With the exchange that it last said it belongs to.
    Exchange(ExchangeClient<Channel>, Mutex<Option<Vec<u8>>>),
    Gateway(GatewayClient<Channel>),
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
    Sequencer(SequencerStatus, Option<Overview>),
    Ledger(LedgerNews),
    /// A leader's list of members, or `None` from any other member.
    Exchange(Option<Group>),
    /// A gateway says that it can pass no trade on.
    Outage,
}

/// What the nodes said.
#[derive(Default)]
pub struct Survey {
    pub nodes: Vec<NodeState>,
    /// The members of each exchange that has no leader.
    pub stranded: Vec<String>,
    /// From the leader, or else from any replica. The overview is a builder's, if one answers.
    pub sequencer: Option<(SequencerStatus, Option<Overview>)>,
    pub ledger: Option<LedgerNews>,
}

impl Nodes {
    /// Nodes are named as in `veil cluster status`, by role and position. No name is used again once it is `removed`.
    pub fn new(
        urls: &[NodeUrl],
        removed: &[String],
        identity: &Identity,
    ) -> Result<Self, veil_rpc::Error> {
        let of_role = |role| Vec::from_iter(urls.iter().filter(|it| it.role() == role).cloned());
        let groups = [Role::Sequencer, Role::Ledger, Role::Exchange].map(of_role);
        let directories = groups.iter().map(|members| Directory::follow(members, None));
        let _directories = directories.collect::<Result<Vec<_>, _>>()?;
        let node = |(position, url): (usize, &NodeUrl)| {
            let role = url.role();
            let number = urls[..position].iter().filter(|other| other.role() == role).count();
            let followed = _directories.iter().flat_map(Directory::routes);
            let route = followed.filter(|it| it.url().role() == role).nth(number).cloned();
            let route = route.unwrap_or_else(|| Route::new(url));
            let names = (0..).map(|number| format!("{role}-{number}"));
            let name = names.filter(|name| !removed.contains(name)).nth(number);
            Node::connect(name.expect("they never end"), route, identity)
        };
        let nodes = Mutex::new(urls.iter().enumerate().map(node).collect::<Result<_, _>>()?);
        Ok(Self { identity: identity.clone(), nodes, _directories })
    }

    /// Every node, wherever it has moved.
    fn current(&self) -> Vec<Arc<Node>> {
        let mut nodes = self.nodes.lock();
        for node in nodes.iter_mut().filter(|node| node.url != node.route.url()) {
            if let Ok(moved) = Node::connect(node.name.clone(), node.route.clone(), &self.identity)
            {
                *node = moved;
            }
        }
        nodes.clone()
    }

    pub async fn survey(&self) -> Survey {
        let (mut survey, nodes) = (Survey::default(), self.current());
        let answers = join_all(nodes.iter().map(|node| ask(node))).await;
        let led = Vec::from_iter(answers.iter().filter_map(|(_, news)| match news {
            Some(News::Exchange(group)) => group.clone(),
            _ => None,
        }));
        for (node, (mut condition, news)) in nodes.iter().zip(answers) {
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
    fn connect(
        name: String,
        route: Route,
        identity: &Identity,
    ) -> Result<Arc<Self>, veil_rpc::Error> {
        let (url, channel) = (route.url(), route.channel(None)?);
        let alone = std::slice::from_ref(&url);
        let source = match url.role() {
            Role::Exchange => {
                Source::Exchange(ExchangeClient::new(channel.clone()), Mutex::default())
            }
            Role::Sequencer => Source::Sequencer(SequencerClient::new(alone, identity)?),
            Role::Ledger => {
                Source::Ledger(LedgerClient::new(alone, None)?.with_patience(Duration::ZERO))
            }
            Role::Gateway => Source::Gateway(GatewayClient::new(channel.clone())),
            _ => Source::None,
        };
        Ok(Arc::new(Self { name, route, url, channel, source }))
    }

    /// Whether it is a member of an exchange other than those that are `led`.
    fn is_stranded(&self, led: &[Group]) -> bool {
        let Source::Exchange(_, exchange) = &self.source else { return false };
        let is_its = |group: &Group| {
            group.members.iter().any(|it| it == self.url.address())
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
        (Some(News::Outage), _) => Condition::Waiting,
        (Some(_), _) => Condition::Up,
        (None, _) if answers != Ok(true) => Condition::Down,
        (None, Source::None | Source::Gateway(_)) => Condition::Up,
        (None, _) => Condition::Waiting,
    };
    (condition, news)
}

impl Source {
    async fn news(&self) -> Option<News> {
        match self {
            Self::Sequencer(replica) => {
                let overview = timeout(BUILDER_PATIENCE, replica.overview());
                let (status, overview) = tokio::join!(replica.status(), overview);
                Some(News::Sequencer(status.ok()?, overview.ok().and_then(Result::ok)))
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
            Self::Gateway(gateway) => {
                let status = gateway.clone().status(SequencerStatusRequest {}).await.ok()?;
                (!status.get_ref().waiting_for.is_empty()).then_some(News::Outage)
            }
            Self::None => None,
        }
    }
}

//! Asks every node at once, and waits only briefly for those that do not answer.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_api::orders::{OrdersClient, TableStatus};
use veil_api::overview::{Overview, ProverState};
use veil_api::sequencer::{SequencerClient, SequencerStatus};
use veil_chain::Header;
use veil_protocol::Charter;
use veil_rpc::{Directory, Identity, NodeUrl, Role};

use crate::health::Health;
use crate::listing::{LISTING_FILE, Listed, Listing};

const PATIENCE: Duration = Duration::from_millis(1500);
/// This wait is shorter, so that a hung builder does not make its sequencer look hung.
const BUILDER_PATIENCE: Duration = Duration::from_millis(1300);
const DISK_PATIENCE: Duration = Duration::from_millis(200);

pub struct Nodes {
    identity: Identity,
    orders: OrdersClient,
    path: PathBuf,
    /// The list of nodes, as it was last read from the file.
    listing: Listing,
    has_file: bool,
    /// Whether the log already says that the file cannot be read.
    has_warned: bool,
    /// The names of each group's members, and where they are now.
    groups: Vec<(Vec<String>, Directory)>,
    /// The last directory of exchanges that the sequencers returned.
    exchanges: veil_market::Directory,
    /// The last charter that the ledger returned.
    charter: Option<Arc<Charter>>,
}

pub struct LedgerNews {
    /// The replica that gave it.
    pub replica: LedgerClient,
    /// Oldest first.
    pub headers: Vec<Header>,
    pub status: Box<LedgerStatus>,
}

/// What the nodes said.
pub struct Survey {
    pub nodes: Vec<(Listed, Health)>,
    /// The names of retired nodes.
    pub removed: Vec<String>,
    /// Whether it covers every node. If not, it has only the replicas that the gateway calls.
    pub is_whole: bool,
    /// From the leader, or else from any replica. The overview is a builder's, if one answers.
    pub sequencer: Option<(SequencerStatus, Option<Overview>)>,
    pub table: Option<TableStatus>,
    pub ledger: Option<LedgerNews>,
}

impl Nodes {
    /// The list of nodes is at `path`. Until that can be read, it knows only the `replicas`.
    pub fn new(
        path: PathBuf,
        replicas: &[NodeUrl],
        orders: OrdersClient,
        identity: &Identity,
    ) -> Self {
        let (identity, listing) = (identity.clone(), Listing::of_replicas(replicas));
        let groups = follow_groups(&listing, &identity);
        Self {
            identity,
            orders,
            exchanges: Default::default(),
            path,
            listing,
            has_file: false,
            has_warned: false,
            groups,
            charter: None,
        }
    }

    pub async fn survey(&mut self) -> Survey {
        self.read_listing().await;
        let mut listing = self.where_they_are_now();
        let urls = |role| {
            listing.nodes.iter().flat_map(|node| &node.url).filter(move |url| url.role() == role)
        };
        let identity = &self.identity;
        let (healths, sequencers, ledgers, table) = tokio::join!(
            join_all(Vec::from_iter(
                listing.nodes.iter().map(|node| Health::of(node, None, identity))
            )),
            join_all(Vec::from_iter(urls(Role::Sequencer).map(|url| ask_sequencer(url, identity)))),
            join_all(Vec::from_iter(urls(Role::Ledger).map(ask_ledger))),
            ask_table(&self.orders),
        );
        let (table, exchanges) = table.unzip();
        if let Some(exchanges) = exchanges {
            self.exchanges = exchanges;
        }
        let sequencer = sequencers.into_iter().flatten().max_by_key(|(status, _)| status.leader);
        let ledger = ledgers.into_iter().flatten().max_by_key(|news| news.status.revision);
        let mut nodes = Vec::from_iter(listing.nodes.iter().cloned().zip(healths));
        self.charter =
            ledger.as_ref().map(|news| news.status.charter.clone()).or(self.charter.take());
        self.charter.iter().for_each(|charter| listing.retire(charter));
        nodes.retain(|(node, _)| !listing.removed.contains(&node.name));

        // A firewall may hide a prover's port from the gateway, and nothing else needs it.
        let provers = sequencer
            .iter()
            .flat_map(|(_, overview)| overview)
            .flat_map(|overview| &overview.provers);
        for working in provers.filter(|prover| prover.state == ProverState::Up) {
            let own = nodes
                .iter_mut()
                .filter(|(node, _)| node.role == Role::Prover && node.name == working.name);
            own.for_each(|(_, health)| health.up = true);
        }
        Survey {
            nodes,
            removed: listing.removed,
            is_whole: self.has_file,
            sequencer,
            table,
            ledger,
        }
    }

    /// The last list stands if the file cannot be read.
    async fn read_listing(&mut self) {
        let path = self.path.clone();
        let read = timeout(DISK_PATIENCE, veil_host::blocking(move || std::fs::read(path))).await;
        let Ok(Ok(bytes)) = read else { return };
        let listing = match bytes.and_then(|bytes| Listing::parse(&bytes)) {
            Ok(listing) => listing,
            Err(error) => {
                if !std::mem::replace(&mut self.has_warned, true) {
                    tracing::warn!(
                        "the page may miss nodes, as {LISTING_FILE} cannot be read ({error}); run \
                         `veil cluster upgrade`, and copy that file into this gateway's folder"
                    );
                }
                return;
            }
        };
        self.has_file = true;
        self.has_warned = false;
        if listing != self.listing {
            self.groups = follow_groups(&listing, &self.identity);
            self.listing = listing;
        }
    }

    /// Replicas tell their callers of their moves, so the list need not be copied again for those.
    fn where_they_are_now(&self) -> Listing {
        let mut listing = self.listing.clone();
        listing.follow_members(&self.exchanges);
        for (names, directory) in &self.groups {
            let members = listing.nodes.iter_mut().filter(|node| names.contains(&node.name));
            members.zip(directory.routes()).for_each(|(node, route)| node.url = Some(route.url()));
        }
        listing
    }
}

fn follow_groups(listing: &Listing, identity: &Identity) -> Vec<(Vec<String>, Directory)> {
    let replicas = listing.nodes.iter().filter(|node| node.role != Role::Exchange);
    let groups = BTreeSet::from_iter(replicas.flat_map(|node| &node.group));
    let follow = |group: &String| {
        let members = listing.nodes.iter().filter(|node| node.group.as_ref() == Some(group));
        let members = members.filter_map(|node| Some((node.name.clone(), node.url.clone()?)));
        let (names, urls): (Vec<_>, Vec<_>) = members.unzip();
        Some((names, Directory::follow(&urls, Some(identity)).ok()?))
    };
    groups.into_iter().filter_map(follow).collect()
}

async fn ask_sequencer(
    url: &NodeUrl,
    identity: &Identity,
) -> Option<(SequencerStatus, Option<Overview>)> {
    let replica = SequencerClient::new(std::slice::from_ref(url), identity).ok()?;
    let (status, overview) = tokio::join!(
        timeout(PATIENCE, replica.status()),
        timeout(BUILDER_PATIENCE, replica.overview())
    );
    Some((status.ok()?.ok()?, overview.ok().and_then(Result::ok)))
}

async fn ask_table(sequencers: &OrdersClient) -> Option<(TableStatus, veil_market::Directory)> {
    let ask = async { tokio::try_join!(sequencers.status(Duration::ZERO), sequencers.listing()) };
    let (status, signed) = timeout(PATIENCE, ask).await.ok()?.ok()?;
    Some((status, signed.listing.directory))
}

async fn ask_ledger(url: &NodeUrl) -> Option<LedgerNews> {
    let replica =
        LedgerClient::new(std::slice::from_ref(url), None).ok()?.with_patience(Duration::ZERO);
    let ask = async { tokio::try_join!(replica.latest_headers(), replica.status()) };
    let (headers, status) = timeout(PATIENCE, ask).await.ok()?.ok()?;
    Some(LedgerNews { replica, headers, status: status.into() })
}

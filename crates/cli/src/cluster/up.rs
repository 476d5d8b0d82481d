//! `veil cluster up`: a whole cluster on this machine.

use std::net::{Ipv4Addr, UdpSocket};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use veil_api::gateway::GatewayClient;
use veil_node::LOST_FINAL_BLOCKS;
use veil_rpc::{Role, free_ports};

use super::create::{ChainOptions, Placement, create, unchanged};
use super::dir::ClusterDir;
use super::order_table::OrderTable;
use super::status::Status;

const LEDGERS: usize = 3;
pub(super) const POLL: Duration = Duration::from_millis(100);
/// Long enough to rebuild a very large nullifier set.
pub(super) const START_PATIENCE: Duration = Duration::from_secs(900);
/// A cause that needs the operator must last this long, as nodes that start can misjudge one.
const LASTING: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Default, clap::Args)]
pub struct Up {
    /// Holds all data, logs and keys.
    #[arg(long, alias = "cluster", env = "VEIL_CLUSTER", default_value = super::USUAL_DIR)]
    pub dir: PathBuf,
    /// Keep the nodes running after the terminal closes.
    #[arg(long)]
    pub detach: bool,
    /// Sequencer replicas: 1, 3 or 5 [default: 3].
    #[arg(long, value_name = "N")]
    pub sequencers: Option<usize>,
    /// Builder processes. With none, each sequencer runs one inside [default: 0].
    #[arg(long, value_name = "N")]
    pub builders: Option<usize>,
    /// Prover processes. They share this machine's cores [default: 2 to 4].
    #[arg(long, value_name = "N")]
    pub provers: Option<NonZeroUsize>,
    /// Batches that each prover works on at once [default: its share of the cores].
    #[arg(long, value_name = "N")]
    pub prover_slots: Option<NonZeroUsize>,
    /// Gateways [default: 2].
    #[arg(long, value_name = "N")]
    pub gateways: Option<NonZeroUsize>,
    /// Exchanges [default: 1].
    #[arg(long, value_name = "N")]
    pub exchanges: Option<usize>,
    /// Members of each exchange: 1, 3 or 5 [default: 3].
    #[arg(long, value_name = "N")]
    pub exchange_members: Option<usize>,
    /// Also run a funded maker, which quotes ETH/USDC, BTC/USDC and FEE/USDC on both sides.
    #[arg(long)]
    pub maker: bool,
    /// Resume the orders that a planned stop has suspended. Leave it out if the cluster has run from a copy since.
    #[arg(long)]
    pub resume_orders: bool,
    #[command(flatten)]
    pub chain: ChainOptions,
}

impl Up {
    /// Creates or resumes the cluster with the program `veil`, and waits until it takes trades.
    pub async fn run(&self, veil: &Path) -> anyhow::Result<ClusterDir> {
        crate::vectors::warn_of_shortfall();
        let mut claims = Vec::new();
        let cluster = if ClusterDir::exists(&self.dir) {
            self.resume()?
        } else {
            let (up, nodes) = (self.clone(), self.placements(&mut claims)?);
            tokio::task::spawn_blocking(move || create(&up.dir, true, &up.chain, nodes)).await??
        };
        let starts = cluster.nodes().iter().map(|node| cluster.start(veil, node, self.detach));
        futures::future::try_join_all(starts).await?;
        wait_until_accepting(&cluster).await?;
        if self.resume_orders
            && let Err(cause) = OrderTable::of(&cluster)?.resume_suspended().await
        {
            notice!("warning: {cause:#}");
        }
        if self.maker || cluster.maker().is_some() {
            cluster.start_maker(veil, self.detach).await?;
        }
        Ok(cluster)
    }

    fn resume(&self) -> anyhow::Result<ClusterDir> {
        let cluster = ClusterDir::open(&self.dir)?;
        self.chain.check_against(&cluster)?;
        let count = |role| cluster.with_role(role).count();
        unchanged("--sequencers", self.sequencers, count(Role::Sequencer))?;
        unchanged("--builders", self.builders, count(Role::Builder))?;
        unchanged("--provers", self.provers.map(usize::from), count(Role::Prover))?;
        unchanged("--gateways", self.gateways.map(usize::from), count(Role::Gateway))?;
        unchanged("--exchanges", self.exchanges, cluster.exchanges().count())?;
        for first in cluster.exchanges() {
            unchanged("--exchange-members", self.exchange_members, cluster.members(first).count())?;
        }
        cluster.ensure_local()?;
        cluster.upgrade()?;
        Ok(cluster)
    }

    /// The ports stay reserved for as long as `claims` is kept.
    fn placements(&self, claims: &mut Vec<UdpSocket>) -> anyhow::Result<Vec<Placement>> {
        let sequencers = self.sequencers.unwrap_or(3);
        ensure!([1, 3, 5].contains(&sequencers), "--sequencers must be 1, 3 or 5");
        let members = self.exchange_members.unwrap_or(3);
        ensure!([1, 3, 5].contains(&members), "--exchange-members must be 1, 3 or 5");
        let gateways = self.gateways.map_or(2, usize::from);
        let listeners = [
            (Role::Ledger, LEDGERS),
            (Role::Sequencer, sequencers),
            (Role::Builder, self.builders.unwrap_or(0)),
            (Role::Gateway, gateways),
        ];
        let roles = listeners
            .into_iter()
            .flat_map(|(role, count)| std::iter::repeat_n((role, None), count));
        // First members come first, so that `exchange-1` names the second exchange if there is one.
        let exchanges = self.exchanges.unwrap_or(1);
        let joins = (0..members).map(|member| (member > 0).then_some(member * exchanges));
        let roles =
            roles.chain(joins.flat_map(|it| std::iter::repeat_n((Role::Exchange, it), exchanges)));
        let mut ports = free_ports();
        let mut free_address = || {
            let (port, claim) = ports.next().context("no loopback port is free")?;
            claims.push(claim);
            anyhow::Ok(format!("{}:{port}", Ipv4Addr::LOCALHOST))
        };
        let mut nodes = Vec::new();
        for (role, joins) in roles {
            let (address, monitor) = (Some(free_address()?), free_address()?);
            nodes.push(Placement { role, address, monitor, slots: None, joins });
        }
        let slots = veil_prover::slots_for_machine();
        let provers = self.provers.map_or((slots / 2).clamp(2, 4), usize::from);
        for prover in 0..provers {
            let share = NonZeroUsize::new((slots + prover) / provers).unwrap_or(NonZeroUsize::MIN);
            let (monitor, slots) = (free_address()?, self.prover_slots.or(Some(share)));
            nodes.push(Placement {
                role: Role::Prover,
                address: None,
                monitor,
                slots,
                joins: None,
            });
        }
        Ok(nodes)
    }
}

/// On the way it logs the markets' rules, as soon as it can, since a restored log may lack a halt.
pub(super) async fn wait_until_accepting(cluster: &ClusterDir) -> anyhow::Result<Status> {
    let started = Instant::now();
    let (mut last_hopeful, mut last_progress) = (started, started);
    let mut is_published = false;
    loop {
        if let Some(node) =
            cluster.nodes().iter().find(|node| cluster.is_local() && cluster.pid(node).is_none())
        {
            return Err(cluster.stopped(node));
        }
        let status = Status::of(cluster).await?;
        if !is_published && status.verdict.suspended_orders.is_some() {
            let published = OrderTable::of(cluster)?.publish().await;
            published.context("the nodes are running, but need `veil cluster publish`")?;
            is_published = true;
        }
        let all_joined = status.nodes.iter().all(|node| node.waiting_for.is_none());
        // Such a cluster settles and serves exits, and must run for its operator to start the rules.
        if is_published
            && all_joined
            && (status.verdict.awaits_rules()
                || status.verdict.accepting && gateways_answer(cluster).await?)
            && status.verdict.exchanges.iter().all(|exchange| exchange.has_leader)
        {
            return Ok(status);
        }
        let mut needs = status.nodes.iter().filter_map(|node| node.waiting_for.as_deref());
        let is_stuck = status.verdict.needs_operator && !status.verdict.awaits_rules();
        if !is_stuck && !needs.any(|need| need == LOST_FINAL_BLOCKS) {
            last_hopeful = Instant::now();
        }
        let cause = holdup(&status);
        ensure!(
            last_hopeful.elapsed() < LASTING,
            "the nodes are running, but take no trades: {cause}"
        );
        if started.elapsed() > START_PATIENCE {
            bail!("the nodes are running, but take no trades yet:\n{status}");
        }
        if last_progress.elapsed() >= PROGRESS_INTERVAL {
            last_progress = Instant::now();
            notice!("still starting: {cause}");
        }
        tokio::time::sleep(POLL).await;
    }
}

fn holdup(status: &Status) -> String {
    let mut nodes = status.nodes.iter().filter(|_| !status.verdict.needs_operator);
    let node =
        nodes.find_map(|it| Some(format!("{} is waiting: {}", it.name, it.waiting_for.as_ref()?)));
    node.or(status.verdict.refusing.clone())
        .unwrap_or("a gateway or an exchange is not ready".into())
}

async fn gateways_answer(cluster: &ClusterDir) -> anyhow::Result<bool> {
    for url in cluster.urls(Role::Gateway) {
        if !GatewayClient::new(&[url])?.status().await.is_ok_and(|status| status.refusing.is_none())
        {
            return Ok(false);
        }
    }
    Ok(true)
}

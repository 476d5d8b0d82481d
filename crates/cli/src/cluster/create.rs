//! Makes a new cluster's keys, genesis and node folders.

use std::fs;
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use veil_protocol::{
    Aged, Encoded, Genesis, LedgerParams, RulesVersion, SigningKey, Token, UnsealingKey,
};
use veil_rpc::release::NEWEST_LEVEL;
use veil_rpc::{Authority, NodeUrl, Role, keyfile};

use super::dir::{ClusterDir, GENESIS, Manifest, Node};
use super::node_files::{self, DATA_KEY, OPERATOR_KEY, Purpose, RECEIPT_KEY, UNSEALING_KEY};
use super::seats;
use super::terms::Terms;
use crate::node::format_level;

const OPERATOR_FUNDS: u64 = 10_000_000_000;
const BLOCK_TIME: Duration = Duration::from_secs(12);
const BLOCK_TIME_MIN: Duration = Duration::from_millis(200);
const PROOF_COST: Duration = Duration::from_secs(30);
/// Three days of 12-second blocks.
const EXIT_DELAY_BLOCKS: u32 = 21_600;
const STARTS_UNDER: RulesVersion = RulesVersion::Seventh;

/// What is fixed when a cluster is created.
#[derive(Clone, Default, clap::Args)]
pub struct ChainOptions {
    /// The base ledger's block time [default: 12s].
    #[arg(long, value_parser = veil_wallet_api::times::duration, value_name = "DURATION")]
    pub block_time: Option<Duration>,
    /// CPU time that a proof of 2,000 trades is topped up to; 0s for none [default: 30s].
    #[arg(long, value_parser = veil_wallet_api::times::duration, value_name = "DURATION")]
    pub proof_cost: Option<Duration>,
    /// Nullifiers at genesis [default: 0].
    #[arg(long, value_name = "N")]
    pub aged: Option<u64>,
    /// Blocks that a deposit or exit may wait before the rollup freezes [default: 21600].
    #[arg(long, value_name = "BLOCKS")]
    pub exit_delay: Option<u32>,
    /// Base units of the fee token that the operator starts with [default: 10000000000].
    #[arg(long, value_name = "UNITS")]
    pub operator_funds: Option<u64>,
    /// The addresses that may read the nodes' metrics, beside 127.0.0.1.
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    pub scrapers: Vec<IpAddr>,
    #[command(flatten)]
    pub terms: Terms,
}

/// A node to be created.
pub struct Placement {
    pub role: Role,
    /// `HOST:PORT`. Provers have none.
    pub address: Option<String>,
    /// The `HOST:PORT` of its health checks and metrics.
    pub monitor: String,
    /// For a prover that must share its machine.
    pub slots: Option<NonZeroUsize>,
    /// For a member of an exchange, how far back in the list its first member is.
    pub joins: Option<usize>,
}

impl ChainOptions {
    /// Fails if an option was given that an existing cluster does not have.
    pub fn check_against(&self, cluster: &ClusterDir) -> anyhow::Result<()> {
        let genesis = cluster.genesis()?;
        unchanged("--block-time", self.block_time, genesis.block_time())?;
        unchanged("--proof-cost", self.proof_cost, cluster.manifest.proof_cost)?;
        unchanged("--aged", self.aged, genesis.aged.count)?;
        unchanged("--exit-delay", self.exit_delay, genesis.ledger.exit_delay)?;
        let scrapers = Some(&self.scrapers).filter(|given| !given.is_empty());
        unchanged("--scrapers", scrapers, &cluster.manifest.scrapers)?;
        let Terms { tokens, fee, bond } = &self.terms;
        ensure!(
            fee.is_none_or(|fee| fee == genesis.fee)
                && bond.is_none_or(|bond| bond == genesis.ledger.bond)
                && (tokens.is_empty() || self.terms.tokens()? == genesis.tokens),
            "this cluster began with other --tokens, --fee or --bond; leave them out, and change \
             them with `veil operator`"
        );
        unchanged("--operator-funds", self.operator_funds, genesis.ledger.operator_funds)
    }

    fn check_exit_delay(&self) -> anyhow::Result<()> {
        let blocks = self.exit_delay.unwrap_or(EXIT_DELAY_BLOCKS);
        let block_time = self.block_time.unwrap_or(BLOCK_TIME);
        STARTS_UNDER
            .check_exit_delay(blocks, block_time)
            .context("this chain could freeze itself")?;
        // A full batch of inbox entries takes about a quarter of the time of one of trades.
        ensure!(
            block_time * blocks >= self.proof_cost.unwrap_or(PROOF_COST) / 2,
            "the exit delay must last at least half of --proof-cost, or deposits could freeze the chain"
        );
        Ok(())
    }

    fn block_time_ms(&self) -> anyhow::Result<u32> {
        let block_time = self.block_time.unwrap_or(BLOCK_TIME);
        ensure!(block_time >= BLOCK_TIME_MIN, "--block-time must be at least {BLOCK_TIME_MIN:?}");
        block_time.as_millis().try_into().context("--block-time is too long")
    }
}

pub(super) fn unchanged<T: PartialEq + std::fmt::Debug>(
    flag: &str,
    given: Option<T>,
    existing: T,
) -> anyhow::Result<()> {
    ensure!(
        given.is_none_or(|given| given == existing),
        "this cluster has {flag} {existing:?}; leave the option out, or use a new directory"
    );
    Ok(())
}

/// Creates a cluster in `path`, which must be missing or empty.
pub fn create(
    path: &Path,
    local: bool,
    options: &ChainOptions,
    nodes: Vec<Placement>,
) -> anyhow::Result<ClusterDir> {
    let (block_time_ms, tokens) = (options.block_time_ms()?, options.terms.tokens()?);
    options.check_exit_delay()?;
    veil_disk::durable::create_dir(path)?;
    let empty = fs::read_dir(path)?.next().is_none();
    ensure!(empty, "{} is not empty; a new cluster needs an empty directory", path.display());
    let proof_cost = options.proof_cost.unwrap_or(PROOF_COST);
    let scrapers = options.scrapers.clone();
    let manifest = Manifest { local, proof_cost, scrapers, ..Manifest::default() };
    let mut cluster = ClusterDir::new(path, manifest)?;

    let genesis = new_genesis(&cluster, options, block_time_ms, tokens)?;
    veil_disk::durable::write(&path.join(GENESIS), &genesis.encode())?;
    keyfile::generate(&cluster.keys_dir().join(DATA_KEY))?;
    let authority = Authority::from_seed(&*keyfile::generate(&cluster.authority_key_path())?)?;
    authority.issue(Role::Admin, "admin", &cluster.keys_dir().join("admin"))?;
    for node in add_nodes(&mut cluster, nodes)? {
        format_level::save(&cluster.node_dir(&node), NEWEST_LEVEL)?;
    }
    Ok(cluster)
}

/// Writes the folders of new nodes, and then lists them, so that a listed node is always complete.
pub fn add_nodes(
    cluster: &mut ClusterDir,
    placements: Vec<Placement>,
) -> anyhow::Result<Vec<Node>> {
    add_nodes_for(Purpose::NewNode, cluster, placements)
}

pub(super) fn add_nodes_for(
    purpose: Purpose,
    cluster: &mut ClusterDir,
    placements: Vec<Placement>,
) -> anyhow::Result<Vec<Node>> {
    let authority = Authority::from_key_file(&cluster.authority_key_path())?;
    // Traders' keys follow from the authority in a URL, and the newest may not be in force yet.
    let in_force = cluster.nodes().iter().find_map(|node| Some(node.url.as_ref()?.authority()));
    let pinned = in_force.unwrap_or(authority.key());
    let mut added = Vec::new();
    for Placement { role, address, monitor, joins, .. } in &placements {
        let removed = cluster.manifest.removed.iter().filter(|name| name.starts_with(role.name()));
        let name = format!("{role}-{}", cluster.with_role(*role).count() + removed.count());
        let joins = joins.map(|back| cluster.nodes()[cluster.nodes().len() - back].name.clone());
        let url =
            address.as_ref().map(|address| NodeUrl::new(*role, address, pinned)).transpose()?;
        added.push(Node { name, role: *role, url, monitor: monitor.clone(), joins });
        cluster.manifest.nodes.extend(added.last().cloned());
    }
    if cluster.nodes().len() > added.len() {
        cluster.note_changed_gateways(&added);
    }
    let mut rosters = Vec::new();
    for role in seats::REPLICATED {
        let newcomers = added.iter().filter(|node| node.role == role).count();
        if (1..cluster.with_role(role).count()).contains(&newcomers) {
            rosters.push((role, seats::roster(cluster, role, &added)?));
        }
    }
    for (node, placement) in added.iter().zip(&placements) {
        node_files::write(cluster, &authority, node, placement.slots, purpose)?;
    }
    rosters.iter().try_for_each(|(role, roster)| seats::write(cluster, *role, roster))?;
    cluster.save()?;
    Ok(added)
}

fn new_genesis(
    cluster: &ClusterDir,
    options: &ChainOptions,
    block_time_ms: u32,
    tokens: Vec<Token>,
) -> anyhow::Result<Genesis> {
    let keys = cluster.keys_dir();
    let new_signer =
        |path: &Path| keyfile::generate(path).map(|key| SigningKey::from_bytes(&key).public());
    let aged = Aged { seed: rand::random(), count: options.aged.unwrap_or(0) };
    if aged.count > 0 {
        notice!("Ageing the chain by {} nullifiers", aged.count);
    }
    Ok(Genesis {
        fee: options.terms.fee(),
        operator: new_signer(&keys.join(OPERATOR_KEY))?,
        receipt_key: new_signer(&keys.join(RECEIPT_KEY))?,
        sealing_key: UnsealingKey::from_bytes(&*keyfile::generate(&keys.join(UNSEALING_KEY))?)
            .public(),
        tokens,
        state: veil_store::aged::state(&aged, cluster.path())?,
        aged,
        ledger: LedgerParams {
            block_time_ms,
            admin: new_signer(&cluster.admin_key_path())?,
            bond: options.terms.bond(),
            operator_funds: options.operator_funds.unwrap_or(OPERATOR_FUNDS),
            exit_delay: options.exit_delay.unwrap_or(EXIT_DELAY_BLOCKS),
        },
        governor: Some(cluster.new_governor()?),
        starts_under: STARTS_UNDER,
    })
}

//! A cluster of simulated machines, each with the configuration of one node.

mod node;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use veil_api::building::proto::BuilderStatus;
use veil_api::ledger::LedgerClient;
use veil_protocol::{Aged, Encoded, Genesis, RulesVersion, SigningKey};
use veil_replication::{Leadership, Tuning};
use veil_rpc::{Authority, Identity, Member, NodeUrl, Role, Stage, keyfile};

pub use self::node::{Config, Node, Stop};
use crate::proofs::Proofs;
use crate::schedule::{BLOCK_TIME, Defect, Fault, Schedule};
use crate::world::{Machine, Syncing};

/// Of each group, in a schedule that resizes one.
pub const NEWCOMERS: usize = 2;
const PORT: u16 = 7000;
const AGED: Aged = Aged { seed: [3; 32], count: 100 };
const TOKENS: usize = 3;
const DEADLINE_BLOCKS: u32 = 50;
/// A replica answers calls within this time of its start.
const START_TIME: Duration = Duration::from_millis(300);

pub struct Cluster {
    pub genesis: Genesis,
    pub nodes: Vec<Arc<Node>>,
    pub ledger: LedgerClient,
    pub ledger_admin: SigningKey,
    admin: Identity,
}

/// What the nodes' configurations are made from.
struct Plan<'a> {
    schedule: &'a Schedule,
    dir: &'a Path,
    authority: Authority,
    urls: Vec<NodeUrl>,
    proofs: Proofs,
}

impl Cluster {
    /// No node is running yet. Each has a folder in `dir`, which is its disk.
    pub fn create(schedule: &Schedule, proofs: Proofs, dir: &Path) -> Result<Self> {
        let mut genesis = veil_sample::genesis(AGED, dir)?;
        genesis.starts_under = RulesVersion::Seventh;
        genesis.tokens.truncate(TOKENS);
        genesis.ledger.block_time_ms = BLOCK_TIME.as_millis() as u32;
        let authority = Authority::from_seed(&rand::random())?;
        let admin = authority.issue(Role::Admin, "admin", &dir.join("keys"))?;
        let mut plan = Plan { schedule, dir, authority, urls: Vec::new(), proofs };
        std::fs::write(plan.genesis(), genesis.encode())?;
        keyfile::write(&plan.key(), &veil_sample::SECRET)?;

        let counts = [
            (Role::Ledger, 3),
            (Role::Sequencer, schedule.sequencers),
            (Role::Gateway, 2),
            (Role::Prover, 2),
            (Role::Builder, schedule.builders),
        ];
        let mut machines = Vec::new();
        for (role, member) in
            counts.into_iter().flat_map(|(role, n)| (0..n).map(move |n| (role, n)))
        {
            let machine = Machine::new(&dir.join(format!("{role}-{member}")));
            plan.urls.push(plan.authority.url(role, SocketAddr::new(machine.ip(), PORT))?);
            if role == Role::Sequencer && schedule.plants(Defect::NoSync) {
                machine.set_syncing(Syncing::Pretends);
            }
            machines.push((machine, member));
        }
        let node = |((machine, member), url): ((Machine, usize), &NodeUrl)| {
            Ok(Node::new(machine, url.clone(), plan.config(machine, url.role(), member)?))
        };
        let mut nodes: Vec<_> =
            machines.into_iter().zip(&plan.urls).map(node).collect::<Result<_>>()?;
        if schedule.episodes.iter().any(|episode| episode.fault == Fault::Resize) {
            nodes.extend(plan.newcomers(Role::Ledger)?);
            nodes.extend(plan.newcomers(Role::Sequencer)?);
        }
        Ok(Self {
            nodes,
            ledger: LedgerClient::new(&plan.urls(Role::Ledger), None)?.with_patience(patience()),
            ledger_admin: SigningKey::from_bytes(&veil_sample::SECRET),
            genesis,
            admin,
        })
    }

    pub fn with_role(&self, role: Role) -> Vec<&Arc<Node>> {
        self.nodes.iter().filter(|node| node.role() == role && *node.is_member.lock()).collect()
    }

    pub fn urls(&self, role: Role) -> Vec<NodeUrl> {
        self.with_role(role).into_iter().map(|node| node.url()).collect()
    }

    /// What each replica of a group says of itself, if it answers.
    pub async fn leaderships(&self, role: Role) -> Vec<Option<Leadership>> {
        let ask = async |url: NodeUrl| {
            veil_replication::status_of(&url, &self.admin).await.ok().map(|it| it.leadership)
        };
        join_all(self.urls(role).into_iter().map(ask)).await
    }

    /// Whether a leader of the group has all of its members as voters.
    pub async fn all_vote(&self, role: Role) -> bool {
        let urls = self.urls(role);
        let asked = urls.iter().map(|url| veil_replication::status_of(url, &self.admin));
        let mut statuses = join_all(asked).await.into_iter().flatten();
        statuses
            .any(|status| status.leadership.leading.is_some() && status.voters == Some(urls.len()))
    }

    /// Orders the group to remove those that have left in `roster`, and returns whether it has.
    pub async fn remove_members(&self, role: Role, roster: &[Member]) -> bool {
        let order = async |node: &Arc<Node>| {
            veil_replication::remove_members(&node.url(), &self.admin, roster)
                .await
                .unwrap_or(false)
        };
        let replicas = self.nodes.iter().filter(|node| node.role() == role);
        join_all(replicas.map(order)).await.contains(&true)
    }

    /// Orders a replica that has just started to trust its disk. One that is not waiting refuses.
    pub async fn trust_disk(&self, replica: &Node) {
        tokio::time::sleep(START_TIME).await;
        let outcome = veil_replication::trust_disk(&replica.url(), &self.admin).await;
        tracing::info!(?outcome, "{} is told to trust its disk", replica.machine.name());
    }

    /// What each builder that runs on its own says of itself, if it answers.
    pub async fn builder_statuses(&self) -> Vec<Option<BuilderStatus>> {
        let ask = async |url: NodeUrl| veil_api::building::status_of(&url, &self.admin).await;
        join_all(self.urls(Role::Builder).into_iter().map(ask)).await
    }
}

/// The longest that anything is waited for.
pub fn patience() -> Duration {
    BLOCK_TIME * DEADLINE_BLOCKS
}

impl Plan<'_> {
    fn genesis(&self) -> PathBuf {
        self.dir.join("genesis.bin")
    }

    /// It serves for every purpose.
    fn key(&self) -> PathBuf {
        self.dir.join("keys/secret.key")
    }

    fn urls(&self, role: Role) -> Vec<NodeUrl> {
        self.urls.iter().filter(|url| url.role() == role).cloned().collect()
    }

    /// Replicas that a group can be given later.
    fn newcomers(&self, role: Role) -> Result<Vec<Arc<Node>>> {
        let mut roster =
            Vec::from_iter(self.urls(role).iter().map(|url| Member::at(url.address())));
        let mut nodes = Vec::new();
        for seat in roster.len()..roster.len() + NEWCOMERS {
            let machine = Machine::new(&self.dir.join(format!("{role}-{seat}")));
            let url = self.authority.url(role, SocketAddr::new(machine.ip(), PORT))?;
            roster.push(Member { stage: Stage::Joining.into(), ..Member::at(url.address()) });
            nodes.push(Node::new(machine, url, self.config(machine, role, seat)?));
        }
        for node in &nodes {
            *node.is_member.lock() = false;
            node.config.lock().replica().map(|(_, group)| group.set_roster(&roster)).transpose()?;
        }
        Ok(nodes)
    }

    fn config(&self, machine: Machine, role: Role, member: usize) -> Result<Config> {
        let (name, listen) = (machine.name(), SocketAddr::new(machine.ip(), PORT));
        let (data_dir, genesis) = (self.dir.join(&name), self.genesis());
        let identity = self.authority.issue(role, &name, &self.dir.join("keys").join(&name))?;
        let snapshot_every_bytes = self.schedule.snapshot_every_bytes;
        // It is beside the machine's disk, and a power cut empties it.
        let memo_dir = self.dir.join("memory").join(&name);
        std::fs::create_dir_all(&memo_dir)?;
        let replication = veil_replication::Config {
            memo_dir: Some(memo_dir),
            tuning: Tuning {
                snapshot_every_bytes,
                log_bytes_max: snapshot_every_bytes,
                ..Tuning::default()
            },
            ..veil_replication::Config::new(data_dir.join("raft"), self.urls(role), member)
        };
        let (sequencers, proofs) = (self.urls(Role::Sequencer), self.proofs);
        Ok(match role {
            Role::Ledger => {
                let config = veil_ledger::Config {
                    listen,
                    genesis,
                    upgrade: None,
                    remembered_outcomes: None,
                    archive_dir: data_dir.join("archive"),
                    identity,
                    replication,
                    limits: Default::default(),
                    cold: Default::default(),
                    reserve_mib: Some(0),
                    monitor: None,
                };
                Config::Ledger(config, proofs.by_ledgers)
            }
            Role::Sequencer => {
                let config = veil_sequencer::Config {
                    listen,
                    data_dir,
                    genesis,
                    data_key: self.key(),
                    operator_key: (self.schedule.builders == 0).then(|| self.key()),
                    receipt_key: self.key(),
                    ledgers: self.urls(Role::Ledger),
                    identity,
                    replication,
                    // The real machine's room must have no bearing on a run.
                    reserves: veil_sequencer::Reserves { disk_mib: 0, memory_mib: 0 },
                    cache: veil_sequencer::Cache { memory_mib: Some(256), dir: None },
                    monitor: None,
                };
                Config::Sequencer(config, proofs.by_builders)
            }
            Role::Builder => {
                let config = veil_builder::Config {
                    listen,
                    url: self.urls(role).swap_remove(member),
                    data_dir,
                    genesis,
                    operator_key: self.key(),
                    sequencers,
                    ledgers: self.urls(Role::Ledger),
                    identity,
                    cache: veil_builder::Cache { memory_mib: Some(256), dir: None },
                    reserve_mib: Some(0),
                    monitor: None,
                };
                Config::Builder(config, proofs.by_builders)
            }
            Role::Gateway => Config::Gateway(veil_gateway::Config {
                listen,
                data_dir,
                genesis,
                unsealing_key: self.key(),
                ledgers: self.urls(Role::Ledger),
                sequencers,
                identity,
                limits: Default::default(),
                monitor: None,
                peers: Vec::new(),
                removed: Vec::new(),
            }),
            _ => {
                let (proof_cost, slots) = (Duration::ZERO, 2.try_into().ok());
                let config = veil_prover::Config {
                    name,
                    identity,
                    sequencers,
                    ledgers: Vec::new(),
                    proof_cost,
                    slots,
                    monitor: None,
                };
                Config::Prover(config, proofs.engine)
            }
        })
    }
}

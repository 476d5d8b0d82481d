//! `veil node`: runs one node of any role.

pub mod format_level;
mod full_disk;
pub(crate) mod pid_file;
mod proofs;
pub(crate) mod succession;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;
use veil_chain::Verifier;
use veil_rpc::{Identity, NodeUrl};

pub use self::proofs::Proofs;
use crate::allocator::{
    keep_freed_memory, release_freed_memory_below, reuse_memory_between_proofs, touch_ahead,
};
use crate::known_nodes::KnownNodes;

/// The name of the configuration file in a node's folder.
pub(crate) const CONFIG: &str = "node.toml";
/// Marks a folder that `veil cluster restore` has not finished.
pub(crate) const RESTORING: &str = "restoring";
/// See [`veil_replication::Config::memo_dir`].
const MEMO_DIR: &str = "/dev/shm";
/// See [`veil_replication::Config::roster_copy`].
pub(crate) const ROSTER_COPY: &str = "known-members";
/// See [`veil_replication::Config::founded_mark`].
pub(crate) const FOUNDED_MARK: &str = "founded";
/// With less than this available above its reserve, a node stops keeping freed memory.
const LOW_MEMORY_MIB: u64 = 256;
/// The Raft library reports every election and retry, which buries what an operator can act on.
const DEFAULT_LOG_FILTER: &str = "warn,veil=info,openraft=off";

/// One table, named for the role. Paths in it are relative to its file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeConfig {
    Ledger(veil_ledger::Config),
    Sequencer(veil_sequencer::Config),
    Builder(veil_builder::Config),
    Gateway(veil_gateway::Config),
    Prover(veil_prover::Config),
    Exchange(veil_exchange::Config),
}

#[derive(clap::Args)]
pub struct Command {
    /// The node.toml in a folder that `veil cluster init` wrote.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn read_config(text: &str) -> anyhow::Result<NodeConfig> {
    let tables = text.parse::<toml::Table>()?.values().filter(|it| it.is_table()).count();
    anyhow::ensure!(
        tables == 1,
        "it has {tables} tables, and needs one for the node's role, such as [sequencer]; copy it \
         again from the folder that `veil cluster init` wrote"
    );
    crate::settings::from_text(text).map_err(|error| {
        let is_about = |words| error.to_string().contains(words);
        match is_about("missing field") || is_about("unknown field") {
            true => {
                error.context("if an earlier release wrote it, run `veil cluster upgrade` first")
            }
            false => error,
        }
    })
}

/// A node's configuration, and its folder, from which the paths in it start.
pub fn load(config: &Path) -> anyhow::Result<(NodeConfig, PathBuf)> {
    let path = std::path::absolute(config)?;
    let text = crate::pasted::read_file(&path)?;
    let config = read_config(&text).with_context(|| format!("in {}", path.display()))?;
    let folder = path.parent().context("the configuration is in no folder")?;
    Ok((config, folder.into()))
}

impl Command {
    pub async fn run(self, proofs: &Proofs) -> anyhow::Result<()> {
        let (mut config, folder) = load(&self.config)?;
        anyhow::ensure!(
            !folder.join(RESTORING).exists(),
            "the restore of this folder did not finish; run `veil cluster restore` again"
        );
        match config {
            NodeConfig::Prover(_) => reuse_memory_between_proofs(),
            // No receipt waits for it, and the page cache needs whatever it does not reuse in a block.
            NodeConfig::Builder(_) => keep_freed_memory(Duration::from_secs(15)),
            NodeConfig::Sequencer(_) | NodeConfig::Gateway(_) | NodeConfig::Exchange(_) => {
                keep_freed_memory(Duration::from_hours(1));
            }
            NodeConfig::Ledger(_) => {}
        }
        // On loopback, the nodes of a cluster share one machine's memory.
        if let NodeConfig::Sequencer(veil_sequencer::Config { listen, .. })
        | NodeConfig::Gateway(veil_gateway::Config { listen, .. })
        | NodeConfig::Exchange(veil_exchange::Config { listen, .. }) = &config
            && !listen.ip().is_loopback()
        {
            std::thread::spawn(touch_ahead);
        }
        let reserve_mib = match &config {
            NodeConfig::Sequencer(config) => config.reserves.memory_mib,
            _ => 0,
        };
        release_freed_memory_below(
            reserve_mib.saturating_add(LOW_MEMORY_MIB).saturating_mul(1 << 20),
        );
        // The allocator's settings above run the program again, which needs its first directory.
        let own_command = full_disk::own_command();
        std::env::set_current_dir(&folder)?;
        let shutdown = crate::signal::on_interrupt()?;
        pid_file::hold(&folder).await?;
        start_logging();
        tracing::info!(version = crate::version(), "starting");
        if let (
            NodeConfig::Prover(_) | NodeConfig::Sequencer(_) | NodeConfig::Builder(_),
            Some(warning),
        ) = (&config, crate::vectors::shortfall())
        {
            tracing::warn!("{warning}");
        }
        if let Some(group) = config.group_mut() {
            group.memo_dir = memo_dir();
            group.roster_copy = Some(folder.join(ROSTER_COPY));
            group.founded_mark = Some(folder.join(FOUNDED_MARK));
        }
        let (identity, lists) = config.replica_lists();
        for urls in lists {
            let known = KnownNodes::recall(&folder, urls.clone());
            urls.clone_from(&known.latest);
            known.follow(identity);
        }
        let (tell, mut causes) = mpsc::channel(1);
        if let Some((identity, ledgers, group)) = config.as_replica() {
            let (identity, ledgers) = (identity.clone(), ledgers.to_vec());
            let revocation = succession::await_own_revocation(identity.clone(), ledgers.clone());
            let caught_up = group.map(|group| group.caught_up.clone());
            tokio::spawn(succession::revoke_predecessors(identity, ledgers, caught_up));
            tokio::spawn(stop_for(revocation, tell.clone(), shutdown.clone()));
        }
        format_level::resume(&folder)?;
        let (identity, ledgers) = config.way_to_the_ledger();
        let outdating = format_level::follow(folder, identity.clone(), ledgers.to_vec());
        tokio::spawn(stop_for(outdating, tell, shutdown.clone()));
        // The ports of a run that has failed must be free for what follows it.
        let run = async || {
            let stop = shutdown.child_token();
            let _stop_all = stop.clone().drop_guard();
            config.clone().run(proofs, stop).await
        };
        let mut outcome = run().await;
        while outcome.as_ref().is_err_and(must_rejoin) && !shutdown.is_cancelled() {
            outcome = run().await;
        }
        if let Err(error) = &outcome
            && veil_replication::is_full_disk(error.as_ref())
            && let Some((dirs, monitor)) = config.disks_and_monitor()
        {
            tracing::error!("waiting for room, after: {error:#}");
            let restart = full_disk::restart_with_room(dirs, monitor, own_command?);
            shutdown.run_until_cancelled(restart).await.transpose()?;
        }
        causes.try_recv().map_or(outcome, Err).inspect(|()| tracing::info!("stopped"))
    }
}

/// Stops the node in good order once there is a `cause`, which then becomes its error.
async fn stop_for(
    cause: impl Future<Output = anyhow::Error>,
    tell: mpsc::Sender<anyhow::Error>,
    shutdown: CancellationToken,
) {
    tell.try_send(cause.await).ok();
    shutdown.cancel();
}

/// A directory on a disk could be restored with the data, and would then vouch for an old copy.
fn memo_dir() -> Option<PathBuf> {
    if veil_disk::is_in_memory(Path::new(MEMO_DIR)) {
        return Some(MEMO_DIR.into());
    }
    tracing::warn!(
        "{MEMO_DIR} is not a tmpfs, so after a crash this replica may wait for all others"
    );
    None
}

/// A replica that learns that a move of its own was undone, or that its data was given up, must rejoin
/// its group as at any start. So must one that `veil cluster recover` goes on from.
fn must_rejoin(error: &anyhow::Error) -> bool {
    use veil_replication::Error::{GivenUp, MovedBack, Recalled};
    let cause = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(veil_ledger::Error::Replication(cause)), _)
        | (_, Some(veil_sequencer::Error::Replication(cause))) => cause,
        _ => return false,
    };
    matches!(cause, MovedBack | GivenUp | Recalled)
}

impl NodeConfig {
    /// Its identity, the ledger's replicas and its group, if it is of a role that can move.
    fn as_replica(&self) -> Option<(&Identity, &[NodeUrl], Option<&veil_replication::Config>)> {
        match self {
            Self::Ledger(it) => {
                Some((&it.identity, &it.replication.members, Some(&it.replication)))
            }
            Self::Sequencer(it) => Some((&it.identity, &it.ledgers, Some(&it.replication))),
            Self::Exchange(it) => Some((&it.identity, &it.ledgers, None)),
            _ => None,
        }
    }

    /// Its identity, and its lists of the members of groups that it does not belong to.
    fn replica_lists(&mut self) -> (&Identity, Vec<&mut Vec<NodeUrl>>) {
        match self {
            Self::Ledger(node) => (&node.identity, Vec::new()),
            Self::Sequencer(node) => (&node.identity, vec![&mut node.ledgers]),
            Self::Builder(veil_builder::Config { identity, sequencers, ledgers, .. })
            | Self::Gateway(veil_gateway::Config { identity, sequencers, ledgers, .. })
            | Self::Prover(veil_prover::Config { identity, sequencers, ledgers, .. })
            | Self::Exchange(veil_exchange::Config { identity, sequencers, ledgers, .. }) => {
                (identity, vec![sequencers, ledgers])
            }
        }
    }

    /// Where it stores its data and shows its health, if it is of a role that stores any.
    fn disks_and_monitor(self) -> Option<(Vec<PathBuf>, Option<veil_monitor::Config>)> {
        match self {
            Self::Ledger(node) => {
                Some((vec![node.archive_dir, node.replication.data_dir], node.monitor))
            }
            Self::Sequencer(node) => {
                Some((vec![node.data_dir, node.replication.data_dir], node.monitor))
            }
            Self::Builder(node) => Some((vec![node.data_dir], node.monitor)),
            _ => None,
        }
    }

    fn way_to_the_ledger(&self) -> (&Identity, &[NodeUrl]) {
        match self {
            Self::Ledger(config) => (&config.identity, &config.replication.members),
            Self::Sequencer(config) => (&config.identity, &config.ledgers),
            Self::Builder(config) => (&config.identity, &config.ledgers),
            Self::Gateway(config) => (&config.identity, &config.ledgers),
            Self::Prover(config) => (&config.identity, &config.ledgers),
            Self::Exchange(config) => (&config.identity, &config.ledgers),
        }
    }

    fn group_mut(&mut self) -> Option<&mut veil_replication::Config> {
        match self {
            Self::Ledger(config) => Some(&mut config.replication),
            Self::Sequencer(config) => Some(&mut config.replication),
            _ => None,
        }
    }

    async fn run(self, proofs: &Proofs, shutdown: CancellationToken) -> anyhow::Result<()> {
        match self {
            NodeConfig::Ledger(config) => {
                veil_ledger::run_with(config, Verifier::new(proofs.by_ledgers)?, shutdown).await?
            }
            NodeConfig::Sequencer(config) => {
                on_few_threads(3, veil_sequencer::run_with(config, proofs.by_builders, shutdown))?
                    .await??
            }
            NodeConfig::Gateway(config) => {
                on_few_threads(2, veil_gateway::run(config, shutdown))?.await??
            }
            NodeConfig::Builder(config) => {
                veil_builder::run_with(config, proofs.by_builders, shutdown).await?
            }
            NodeConfig::Prover(config) => {
                veil_prover::run_with(config, proofs.engine, shutdown).await?
            }
            NodeConfig::Exchange(config) => {
                on_few_threads(2, veil_exchange::run(config, shutdown))?.await??
            }
        }
        Ok(())
    }
}

/// For a node whose tasks only move messages, and compute on other threads. With a thread for each
/// core, much of its time would go to waking them.
fn on_few_threads<F>(
    per_eight_cores: usize,
    node: F,
) -> std::io::Result<veil_host::Thread<F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    let cores = std::thread::available_parallelism()?.get();
    veil_host::threads("node", (cores * per_eight_cores / 8).max(2), node)
}

/// JSON lines on standard error, or plain text for a terminal. `RUST_LOG` sets the level.
fn start_logging() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| crate::stderr::Lines);
    if std::io::stderr().is_terminal() {
        logs.init()
    } else {
        logs.json().flatten_event(true).init()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_no_role_or_from_an_earlier_release_is_named_as_such() {
        let cause = |text| read_config(text).map(drop).unwrap_err().to_string();
        assert!(["", "version = 1"].map(cause).iter().all(|it| it.contains("the node's role")));
        assert!(cause("[exchange]\nlisten = '127.0.0.1:1'").contains("veil cluster upgrade"));
    }
}

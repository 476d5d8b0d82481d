//! `veil cluster`.

mod backup;
mod control;
mod courier;
mod create;
mod dir;
mod exchanges;
mod governor;
mod hearsay;
mod host;
mod hosts;
mod key_marks;
mod listing;
mod maker;
mod market_rules;
mod node_files;
mod objectors;
mod old_exchange;
mod order_table;
mod process;
mod quorum;
mod raise_formats;
mod rebuild;
mod recover;
mod remove;
mod replace;
mod replace_machine;
mod restart;
mod restore;
mod seats;
mod secrets;
mod status;
pub(crate) mod terms;
#[cfg(test)]
mod tests;
mod trust_disk;
mod up;
mod upgrade;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use veil_rpc::Role;

pub use create::ChainOptions;
pub use dir::{ClusterDir, Node};
pub use objectors::ensure_none_misses_blocks;
pub use order_table::OrderTable;
pub use status::{NodeStatus, Status};
pub use up::Up;

use self::control::Control;
pub(crate) use self::courier::Courier;
pub(crate) use self::dir::USUAL_DIR;
pub(crate) use self::quorum::{GovernorKeys, Quorum};
pub(crate) use self::raise_formats::reach_format_level;
use crate::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or resume a cluster on this machine, and return when it takes trades.
    Up(Up),
    /// Show each node, and how far batches have come.
    Status {
        #[command(flatten)]
        dir: Dir,
        /// Exit with status 1 unless the sequencers take trades and every exchange takes orders.
        #[arg(long)]
        check: bool,
    },
    /// Start one node, without waiting for it to catch up.
    Start(NodeName),
    /// Stop one node.
    Stop(NodeName),
    /// Restart nodes one at a time, while the cluster goes on trading.
    Restart {
        #[command(flatten)]
        dir: Dir,
        /// The nodes to restart [default: all that are running, or with --exec all].
        names: Vec<String>,
        /// A shell command that restarts one node, such as 'ssh {host} systemctl restart veil@{name}'.
        #[arg(long, value_name = "COMMAND")]
        exec: Option<String>,
    },
    /// Run the maker that `up --maker` starts.
    #[command(hide = true)]
    Maker(Dir),
    /// Stop every node, and keep the data.
    Down(Dir),
    /// Write a folder of configuration and keys for each node of a cluster on many machines.
    Init {
        /// A line `ROLE HOST[:PORT]` for each node, and `exchange HOST HOST HOST` for each exchange.
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// A new directory. Copy each node's folder to its host, and keep the rest private.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        chain: ChainOptions,
    },
    /// Rewrite the folders of a stopped cluster that an earlier release made. `up` does so too.
    Upgrade(Dir),
    /// End a rolling upgrade: have every node write this release's formats, with no way back.
    RaiseFormats {
        #[command(flatten)]
        dir: Dir,
        /// Go ahead. Without this, nothing is changed.
        #[arg(long)]
        yes: bool,
    },
    /// Tell the sequencers of the exchanges and the markets' rules in the cluster's directory, and the
    /// gateways of its nodes.
    Publish(Dir),
    /// Move a replica or an exchange's member to a new address, while the cluster goes on trading.
    /// With a host in place of the name, it replaces every node of that machine.
    Replace {
        #[command(flatten)]
        node: NodeName,
        /// The new HOST[:PORT].
        host: String,
        /// A member that has moved before, and whose data is on no machine any more.
        #[arg(long, value_name = "NAME")]
        without: Vec<String>,
        #[command(flatten)]
        governor: GovernorKeys,
    },
    /// Make a group that has lost its majority serve again from one replica. It says what may be lost,
    /// and returns when trades are taken.
    Recover {
        #[command(flatten)]
        dir: Dir,
        #[command(flatten)]
        recover: recover::Recover,
    },
    /// Make sequencers that have lost their data, or that the ledger has left behind, go on from the
    /// ledger. It says what that gives up.
    Rebuild {
        #[command(flatten)]
        dir: Dir,
        /// Go ahead, and start a local cluster's stopped nodes. Without this, nothing is changed.
        #[arg(long)]
        yes: bool,
    },
    /// Back up the running cluster to a folder or to S3. A later backup there adds only what is new.
    Backup {
        #[command(flatten)]
        dir: Dir,
        #[command(flatten)]
        backup: backup::Backup,
    },
    /// Bring a lost cluster back from a backup and its keys. It says what that gives up.
    Restore {
        #[command(flatten)]
        dir: Dir,
        #[command(flatten)]
        restore: restore::Restore,
    },
    /// Make a waiting replica go on with any majority of its group, for this start only. It says what
    /// that gives up.
    TrustDisk {
        #[command(flatten)]
        node: NodeName,
        /// Go ahead. Without this, nothing is changed.
        #[arg(long)]
        yes: bool,
    },
    /// Write folders for more nodes of any role, which can join while the cluster runs.
    Add {
        #[command(flatten)]
        dir: Dir,
        /// A line `ROLE HOST[:PORT]` for each new node, or `exchange HOST HOST HOST` for an exchange.
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
    },
    /// Retire nodes or a whole exchange while the cluster runs, and revoke their certificates.
    Remove {
        #[command(flatten)]
        dir: Dir,
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        governor: GovernorKeys,
    },
}

#[derive(clap::Args)]
pub struct Dir {
    /// The cluster's directory.
    #[arg(long, alias = "cluster", env = "VEIL_CLUSTER", default_value = USUAL_DIR)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct NodeName {
    #[command(flatten)]
    dir: Dir,
    /// As `veil cluster status` shows it, such as sequencer-0.
    name: String,
}

impl Dir {
    fn open(&self) -> anyhow::Result<ClusterDir> {
        ClusterDir::open(&self.dir)
    }
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Up(up) => {
                let cluster = up.run(&std::env::current_exe()?).await?;
                if !output.json && veil_explorer::browser_wallet::bundle().is_none() {
                    notice!(
                        "To serve the wallet for browsers too, run scripts/browser-wallet in the \
                         repository, or put a release's folder browser-wallet beside this program."
                    );
                }
                print_status(&cluster, output).await
            }
            Self::Maker(dir) => dir.open()?.run_maker().await,
            Self::Status { dir, check } => {
                let cluster = dir.open()?;
                let status = Status::of(&cluster).await?;
                output.print(&status, &status)?;
                ensure!(
                    status.verdict.trading == Some(true) || !check,
                    "the cluster is not taking every kind of trade"
                );
                if check {
                    OrderTable::of(&cluster)?.ensure_homes().await?;
                }
                Ok(())
            }
            Self::Start(NodeName { dir, name }) => {
                let cluster = dir.open()?;
                let node = cluster.node(&name)?;
                cluster.ensure_local()?;
                cluster.upgrade()?;
                cluster.start(&std::env::current_exe()?, node, true).await?;
                output.print(
                    &serde_json::json!({"name": name, "pid": cluster.pid(node)}),
                    format!("Started {name}"),
                )
            }
            Self::Stop(NodeName { dir, name }) => {
                let cluster = dir.open()?;
                cluster.stop(cluster.node(&name)?).await?;
                output.print(
                    &serde_json::json!({"name": name, "pid": null}),
                    format!("Stopped {name}"),
                )
            }
            Self::Restart { dir, names, exec } => {
                let (cluster, veil) = (dir.open()?, std::env::current_exe()?);
                let control = exec.as_deref().map_or(Control::Local(&veil), Control::Command);
                restart::rolling(&cluster, control, &names).await?;
                print_status(&cluster, output).await
            }
            Self::Down(dir) => {
                dir.open()?.down().await?;
                output.print(&serde_json::json!({"up": false}), "Stopped every node")
            }
            Self::Init { hosts, out, chain } => {
                let cluster = tokio::task::block_in_place(|| init(&hosts, &out, &chain))?;
                cluster.warn_of_shared_keys()?;
                print_folders(&cluster, cluster.nodes(), output)
            }
            Self::Upgrade(dir) => {
                let upgraded = dir.open()?.upgrade()?;
                let text = match upgraded {
                    true => {
                        "Copy each node's folder over the one on its host, and start the nodes."
                    }
                    false => "The cluster is up to date.",
                };
                output.print(&serde_json::json!({ "upgraded": upgraded }), text)
            }
            Self::RaiseFormats { dir, yes } => {
                let raised = raise_formats::raise_formats(&dir.open()?, yes).await?;
                let level = veil_rpc::release::NEWEST_LEVEL;
                output.print(
                    &serde_json::json!({ "raised": raised, "format_level": level }),
                    format!("Every node writes format level {level}, this release's newest."),
                )
            }
            Self::Publish(dir) => {
                let cluster = dir.open()?;
                let table = OrderTable::of(&cluster)?;
                cluster.adopt_directory(table.listing().await?.directory)?;
                cluster.update_directory()?;
                cluster.send_listing(&[]).await?;
                table.publish().await?;
                let text = "The sequencers have the exchanges and the markets' rules.";
                output.print(&serde_json::json!({ "published": true }), text)
            }
            Self::Remove { dir, names, governor } => {
                remove::print(&remove::remove(&mut dir.open()?, &names, &governor).await?, output)
            }
            Self::Replace { node: NodeName { dir, name }, host, without, governor } => {
                let mut cluster = dir.open()?;
                let veil = std::env::current_exe()?;
                let nodes = replace_machine::replace(
                    &mut cluster,
                    &veil,
                    &name,
                    &host,
                    &without,
                    &governor,
                )
                .await?;
                match cluster.manifest.local {
                    true => print_status(&cluster, output).await,
                    false => {
                        notice!(
                            "Once a member has caught up from its new folder, its old certificate is revoked. \
                             If the old machine is in other hands, replace the keys that it held with \
                             `veil operator rotate-key`."
                        );
                        print_folders(&cluster, &nodes, output)
                    }
                }
            }
            Self::Recover { dir, recover } => {
                recover.run(&mut dir.open()?, &std::env::current_exe()?, output).await
            }
            Self::Rebuild { dir, yes } => {
                let rebuilt =
                    rebuild::rebuild(&dir.open()?, &std::env::current_exe()?, yes).await?;
                rebuild::print(rebuilt, output)
            }
            Self::Backup { dir, backup } => backup.run(&dir.open()?, output).await,
            Self::Restore { dir, restore } => {
                restore.run(&dir.dir, &std::env::current_exe()?, output).await
            }
            Self::TrustDisk { node: NodeName { dir, name }, yes } => {
                let cluster = dir.open()?;
                trust_disk::trust_disk(&cluster, cluster.node(&name)?, yes).await?;
                output.print(
                    &serde_json::json!({"name": name, "trusted": true}),
                    format!("{name} goes on once a majority of its group answers"),
                )
            }
            Self::Add { dir, hosts } => {
                let mut cluster = dir.open()?;
                if hosts::read(&hosts, Default::default())?
                    .iter()
                    .any(|it| it.role == Role::Exchange)
                {
                    cluster.ensure_upgraded()?;
                    cluster.catch_up_directory().await?;
                }
                let added = add(&mut cluster, &hosts)?;
                cluster.send_listing(&added).await?;
                if added.iter().any(|node| node.role == Role::Exchange) {
                    OrderTable::of(&cluster)?.announce_exchanges().await;
                }
                print_folders(&cluster, &added, output)
            }
        }
    }
}

fn init(hosts: &Path, out: &Path, chain: &ChainOptions) -> anyhow::Result<ClusterDir> {
    let nodes = hosts::read_new(hosts)?;
    create::create(out, false, chain, nodes)
}

fn add(cluster: &mut ClusterDir, hosts: &Path) -> anyhow::Result<Vec<Node>> {
    cluster.ensure_upgraded()?;
    let _lock = cluster.lock_keys()?;
    let line =
        |node: create::Placement| format!("{} {}", node.role, node.address.unwrap_or(node.monitor));
    let lines = Vec::from_iter(hosts::read(hosts, Default::default())?.into_iter().map(line));
    let is_same =
        |last: &&dir::Growth| BTreeSet::from_iter(&last.lines) == BTreeSet::from_iter(&lines);
    if let Some(last) = cluster.manifest.last_growth.as_ref().filter(is_same) {
        let made = cluster.nodes().iter().filter(|node| last.monitors.contains(&node.monitor));
        if made.clone().count() == lines.len() {
            notice!("These nodes were added before. For more on the same hosts, name their ports.");
            return Ok(made.cloned().collect());
        }
    }
    let nodes = hosts::read(hosts, cluster.nodes().iter().flat_map(Node::addresses).collect())?;
    // All of a local cluster is on one host, so there the same lines can well mean more replicas.
    if !cluster.is_local() && nodes.iter().any(|node| seats::REPLICATED.contains(&node.role)) {
        hosts::ensure_replicas_are_new(&crate::pasted::read_file(hosts)?, cluster.nodes())?;
        let monitors = nodes.iter().map(|node| node.monitor.clone()).collect();
        cluster.manifest.last_growth = Some(dir::Growth { lines, monitors });
    }
    create::add_nodes(cluster, nodes)
}

async fn print_status(cluster: &ClusterDir, output: Output) -> anyhow::Result<()> {
    let status = Status::of(cluster).await?;
    output.print(&status, &status)
}

fn print_folders(cluster: &ClusterDir, nodes: &[Node], output: Output) -> anyhow::Result<()> {
    let line = |node: &Node| {
        let address = node.url.as_ref().map_or("", |url| url.address());
        format!("{:<13} {address:<22} {}\n", node.name, node.monitor_url())
    };
    for lone in
        nodes.iter().filter(|it| it.role == Role::Exchange && cluster.members(it).count() == 1)
    {
        notice!(
            "warning: {} has one member, so its markets stop whenever that is down; for \
             standbys, put three hosts on its line",
            lone.name
        );
    }
    let lines: String = nodes.iter().map(line).collect();
    let text = format!(
        "{lines}\nCopy each node's folder from {} to its host, and run \
         `veil node --config FOLDER/node.toml`.",
        cluster.path().display()
    );
    output.print(&serde_json::json!({ "nodes": nodes }), text)
}

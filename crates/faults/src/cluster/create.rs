//! Makes a cluster with `veil cluster init`, and puts a proxy into every URL of its configuration.

use std::ffi::OsString;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;
use toml::{Table, Value};
use veil_rpc::{NodeUrl, Role};

use super::disk::{self, SmallDisk};
use super::{CLIENT, CLOCK_FILE, Cluster, Link, Node};
use crate::{Options, RunDir, Scenario, Schedule};

const AGED: &str = "1000";
const SHORT_LOG_BYTES: i64 = 256 << 10;
/// A ledger logs every proof, so the same time is many more bytes.
const SHORT_LEDGER_LOG_BYTES: i64 = 4 << 20;
/// The default is more than a small disk holds.
const SMALL_RESERVE_MIB: i64 = 32;

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    role: Role,
    url: Option<NodeUrl>,
}

impl Cluster {
    /// No node is running yet.
    pub async fn create(options: &Options, schedule: &Schedule, run: &RunDir) -> Result<Self> {
        // On a loopback address of its own, no other cluster can take a dead node's port.
        let [a, b] = [(); 2].map(|()| rand::random_range(1..255));
        let (ip, dir) = (IpAddr::from(Ipv4Addr::new(127, a, b, 1)), run.cluster());
        init(options, schedule, run, ip)?;
        let faketime = options.faketime.as_ref().filter(|_| schedule.has(Scenario::ClockJump));
        let mut nodes = Vec::new();
        for Listed { name, role, url } in listed_in(&dir)? {
            let dir = dir.join(&name);
            let env = faketime.map_or(Ok(Vec::new()), |library| fake_clock(library, &dir))?;
            let veil = options.veil.clone();
            nodes.push(Node { name, role, url, dir, veil, env, process: Default::default() });
        }
        let genesis = veil_api::read_genesis(&dir.join("genesis.bin"))?;
        let mut cluster = Self {
            nodes,
            links: Vec::new(),
            disks: Vec::new(),
            dir,
            genesis,
            operators_turn: Default::default(),
        };
        cluster.links = cluster.open_links(ip, schedule)?;
        for node in &cluster.nodes {
            cluster.configure(node, schedule)?;
        }
        if schedule.has(Scenario::FullDisk) && options.can_mount {
            let with_disks = cluster.replicas().filter(|node| node.role != Role::Exchange);
            let mounts = with_disks.map(|node| SmallDisk::mount(&node.data_dir()));
            cluster.disks = mounts.collect::<Result<_>>()?;
        }
        Ok(cluster)
    }

    /// Handles on the nodes that `veil cluster add` has made since. None is running yet.
    pub fn added_nodes(&self) -> Result<Vec<Node>> {
        let mut listed = listed_in(&self.dir)?;
        listed.retain(|new| self.nodes.iter().all(|old| old.name != new.name));
        let node = |Listed { name, role, url }| Node {
            dir: self.dir.join(&name),
            name,
            role,
            url,
            veil: self.nodes[0].veil.clone(),
            env: Vec::new(),
            process: Default::default(),
        };
        Ok(listed.into_iter().map(node).collect())
    }

    fn open_links(&self, ip: IpAddr, schedule: &Schedule) -> Result<Vec<Link>> {
        let mut links = Vec::new();
        // Wallets find members that move in the operator's listing, so those get no proxies.
        let moves =
            |node: &Node| node.role == Role::Exchange && schedule.has(Scenario::MoveExchange);
        for to in self.nodes.iter().filter(|node| !moves(node)) {
            let Some(url) = &to.url else { continue };
            // A group is resized only if its members know each other by their listed addresses.
            let is_direct = |from: &Node| {
                schedule.has(Scenario::Resize)
                    && from.role == to.role
                    && matches!(to.role, Role::Ledger | Role::Sequencer)
            };
            let callers = self.nodes.iter().filter(|from| !is_direct(from));
            let callers = callers.map(|node| node.name.as_str()).chain([CLIENT]);
            for from in callers.filter(|from| *from != to.name) {
                links.push(Link::open(ip, from, &to.name, url.address().parse()?)?);
            }
        }
        Ok(links)
    }

    fn configure(&self, node: &Node, schedule: &Schedule) -> Result<()> {
        let path = node.dir.join("node.toml");
        let mut text = fs::read_to_string(&path)?;
        for other in &self.nodes {
            // A builder's own URL is passed on to every prover, so they share one link to it.
            let is_own = other.role == Role::Builder && other.name == node.name;
            let caller = if is_own { &self.with_role(Role::Prover)[0].name } else { &node.name };
            if let (Some(direct), Some(proxied)) = (&other.url, self.route(caller, other)) {
                text = text.replace(&direct.to_string(), &proxied.to_string());
            }
        }
        let mut config: Table = text.parse()?;
        let mut set =
            |key: &str, value: i64| set(&mut config, &format!("{}.{key}", node.role), value);
        match node.role {
            Role::Prover => set("slots", 1)?,
            Role::Sequencer if schedule.has(Scenario::FullDisk) => {
                set("reserves.disk_mib", SMALL_RESERVE_MIB)?
            }
            _ => {}
        }
        if schedule.short_logs && matches!(node.role, Role::Ledger | Role::Sequencer) {
            let bytes =
                if node.role == Role::Ledger { SHORT_LEDGER_LOG_BYTES } else { SHORT_LOG_BYTES };
            set("replication.tuning.snapshot_every_bytes", bytes)?;
            set("replication.tuning.log_bytes_max", 4 * bytes)?;
        }
        Ok(fs::write(path, toml::to_string(&config)?)?)
    }
}

fn listed_in(dir: &Path) -> Result<Vec<Listed>> {
    let manifest: Manifest = toml::from_str(&fs::read_to_string(dir.join("cluster.toml"))?)?;
    Ok(manifest.nodes)
}

fn init(options: &Options, schedule: &Schedule, run: &RunDir, ip: IpAddr) -> Result<()> {
    let (provers, proof_cost_s) = schedule.pool();
    let listeners = [
        ("ledger", 3),
        ("sequencer", schedule.sequencers),
        ("builder", schedule.builders()),
        ("gateway", 2),
    ];
    let roles = listeners.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
    let mut ports = (10_000..32_000).filter(|port| TcpListener::bind((ip, *port)).is_ok());
    let mut hosts: String =
        roles.zip(&mut ports).map(|(role, port)| format!("{role} {ip}:{port}\n")).collect();
    if schedule.has_exchange() {
        let members: String = ports.take(3).map(|port| format!(" {ip}:{port}")).collect();
        hosts += &format!("exchange{members}\n");
    }
    hosts += &format!("prover {ip}\n").repeat(provers as usize);
    let hosts_file = run.0.join("hosts");
    fs::write(&hosts_file, hosts)?;

    let mut init = Command::new(&options.veil);
    init.args(["cluster", "init", "--hosts"]).arg(hosts_file).arg("--out").arg(run.cluster());
    init.args(["--block-time", &format!("{}ms", options.block_time.as_millis())]);
    disk::run(init.args(["--proof-cost", &format!("{proof_cost_s}s"), "--aged", AGED]))
}

/// The environment under which a node's wall clock follows a file in its folder.
fn fake_clock(library: &Path, dir: &Path) -> Result<Vec<(&'static str, OsString)>> {
    fs::write(dir.join(CLOCK_FILE), "+0")?;
    Ok(vec![
        ("LD_PRELOAD", library.into()),
        ("FAKETIME_TIMESTAMP_FILE", dir.join(CLOCK_FILE).into()),
        ("FAKETIME_CACHE_DURATION", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ("FAKETIME_DISABLE_SHM", "1".into()),
    ])
}

fn set(table: &mut Table, dotted_key: &str, value: i64) -> Result<()> {
    let Some((first, rest)) = dotted_key.split_once('.') else {
        table.insert(dotted_key.into(), value.into());
        return Ok(());
    };
    let inner = table.entry(first).or_insert(Value::Table(Table::new())).as_table_mut();
    set(inner.with_context(|| format!("`{first}` is not a table"))?, rest, value)
}

//! Records all that a cluster writes down or sends: files, logs, metrics and traffic.

use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;

use veil::cluster::{ClusterDir, Node};
use veil_testkit::Proxy;

/// Each node moves here and keeps its port, and a relay takes over its public address.
const BEHIND_THE_RELAY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// So small that the run takes snapshots, and a replica with an empty disk is sent one.
const SNAPSHOT_EVERY_BYTES: i64 = 2_000;

/// Bytes, and where they were seen.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Record {
    pub place: String,
    pub bytes: Vec<u8>,
}

pub struct Watcher {
    cluster: ClusterDir,
    records: HashSet<Record>,
    /// Each with its node's name.
    relays: Vec<(String, Proxy)>,
    metrics: Vec<(String, SocketAddr)>,
}

impl Watcher {
    /// Puts a relay in front of every node of a cluster that is down.
    pub fn attach(dir: &Path) -> Self {
        let cluster = ClusterDir::open(dir).unwrap();
        let (records, relays, metrics) = Default::default();
        let mut watcher = Self { cluster: cluster.clone(), records, relays, metrics };
        cluster.nodes().iter().for_each(|node| watcher.rewire(node));
        watcher
    }

    fn rewire(&mut self, node: &Node) {
        let path = self.cluster.node_dir(node).join("node.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let tables = config.iter_mut().filter_map(|(_, value)| value.as_table_mut());
        for (key, value) in tables.flatten() {
            if key == "listen" {
                let public: SocketAddr = value.as_str().unwrap().parse().unwrap();
                let private = SocketAddr::from((BEHIND_THE_RELAY, public.port()));
                *value = private.to_string().into();
                let relay = Proxy::open(public, private).unwrap();
                relay.record();
                self.relays.push((node.name.clone(), relay));
            } else if key == "monitor" {
                let address = value["listen"].as_str().unwrap().parse().unwrap();
                self.metrics.push((node.name.clone(), address));
            } else if key == "replication" && node.role == veil_rpc::Role::Sequencer {
                value["tuning"]["snapshot_every_bytes"] = SNAPSHOT_EVERY_BYTES.into();
            }
        }
        fs::write(path, config.to_string()).unwrap();
    }

    pub fn note(&mut self, place: &str, bytes: impl Into<Vec<u8>>) {
        self.records.insert(Record { place: place.into(), bytes: bytes.into() });
    }

    /// Keeps what is in the data directories and the metrics now. Much of it is deleted later.
    pub fn look(&mut self) {
        for node in self.cluster.nodes().to_vec() {
            self.walk(&self.cluster.data_dir(&node));
        }
        for (name, address) in self.metrics.clone() {
            let Ok(mut stream) = TcpStream::connect(address) else { continue };
            let mut page = Vec::new();
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
            stream.read_to_end(&mut page).unwrap();
            self.note(&format!("metrics of {name}"), page);
        }
    }

    /// Whether a file of this node holds `bytes` now.
    pub fn has_seen(&mut self, name: &str, bytes: &[u8]) -> bool {
        self.look();
        let mut files = self.records.iter().filter(|record| record.place.starts_with(name));
        files.any(|file| file.bytes.windows(bytes.len()).any(|run| run == bytes))
    }

    /// Everything that was seen, and every file of the cluster. Names are searched too.
    pub fn finish(mut self) -> Vec<Record> {
        self.walk(self.cluster.clone().path());
        let names = Vec::from_iter(self.records.iter().map(|record| record.place.as_str()));
        self.note("file names", names.join("\n"));
        let streams = self.relays.iter().flat_map(|(name, relay)| {
            let place = format!("traffic of {name}");
            relay.recorded().into_iter().map(move |bytes| Record { place: place.clone(), bytes })
        });
        self.records.into_iter().chain(streams).collect()
    }

    /// A running node may delete a file at any moment.
    fn walk(&mut self, path: &Path) {
        if let Ok(entries) = fs::read_dir(path) {
            entries.flatten().for_each(|entry| self.walk(&entry.path()));
        } else if let Ok(bytes) = fs::read(path) {
            let place = path.strip_prefix(self.cluster.path()).unwrap();
            self.note(&place.to_string_lossy(), bytes);
        }
    }
}

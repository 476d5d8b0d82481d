//! Nodes that run from folders of their own, as on other machines.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::harness::Cluster;

/// A node that was started by hand, and is killed if the test fails.
pub struct Process(pub String, pub Child);

impl Process {
    pub fn restart(self, cluster: &Cluster) -> Self {
        let name = self.0.clone();
        drop(self);
        start(cluster, &name)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.1.kill(), self.1.wait());
    }
}

/// The copy is outside the cluster's directory, so the node can rely on nothing there.
pub fn copy_and_start(cluster: &Cluster, name: &str) -> Process {
    copy_folder(&cluster.path("cluster").join(name), &cluster.path(name));
    if name.starts_with("prover") {
        let config = cluster.path(name).join("node.toml");
        let text = fs::read_to_string(&config).unwrap();
        fs::write(&config, text.replace("[prover]\n", "[prover]\nslots = 2\n")).unwrap();
    }
    start(cluster, name)
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn start(cluster: &Cluster, name: &str) -> Process {
    let mut node = Command::new(env!("CARGO_BIN_EXE_veil"));
    node.args(["node", "--config"]).arg(cluster.path(name).join("node.toml"));
    Process(name.into(), node.stderr(Stdio::null()).spawn().unwrap())
}

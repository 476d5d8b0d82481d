//! A chain with stand-in proofs works, and cannot pass for a proven one.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

struct Cluster<'a>(&'a Path);

impl Cluster<'_> {
    fn run(&self, line: &str) -> (bool, Value) {
        let output = Command::new(env!("CARGO_BIN_EXE_veil-unproven"))
            .arg("--json")
            .args(line.split(' '))
            .env("VEIL_CLUSTER", self.0.join("cluster"))
            .env("VEIL_WALLET", self.0.join("wallet"))
            .env("VEIL_PASSPHRASE", "test")
            .output()
            .unwrap();
        eprint!("{}", String::from_utf8_lossy(&output.stderr));
        (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_default())
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        self.run("cluster down");
    }
}

#[test]
fn its_batches_settle_and_fail_an_audit() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster(dir.path());
    for line in [
        "cluster up --detach --sequencers 1 --provers 1 --block-time 1s --proof-cost 0s",
        "wallet new",
        "wallet fund 100 USDC",
        "wallet withdraw 10 USDC --wait",
    ] {
        assert!(cluster.run(line).0, "{line}");
    }
    let (passed, report) = cluster.run("audit");
    assert!(!passed && report["valid"] == false, "{report}");
}

//! `veil bench proof`, as a script would call it.

use std::process::{Command, Output};

fn bench(args: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_veil")).args(["bench", "proof"]).args(args).output().unwrap()
}

fn report(args: &[&str]) -> serde_json::Value {
    let output = bench(&[args, &["--json"]].concat());
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn it_proves_tops_up_and_verifies_a_batch() {
    let report = report(&["--trades", "20", "--aged", "5000", "--proof-cost", "200s"]);
    let figure = |name: &str| report[name].as_f64().unwrap();
    assert!(figure("total_cpu_s") >= figure("real_cpu_s").max(1.98));
    assert!(figure("posted_bytes") > figure("proof_bytes") + 20.0 * 161.0);
    assert!(figure("posted_bytes") < figure("proof_bytes") + 20.0 * 305.0, "its legs are short");
    assert!(figure("proven_bits") >= 100.0);
    assert!(figure("verify_ms") > 0.0);
    assert_eq!(report["peak_bytes"].is_u64(), cfg!(target_os = "linux"));
}

#[test]
fn batches_share_a_group_and_its_bytes() {
    let [one, three] = ["1", "3"]
        .map(|batches| report(&["--trades", "1", "--batches", batches, "--proof-cost", "0s"]));
    assert_eq!(three["groups"], 1);
    let [one, three] = [one, three].map(|report| report["proof_bytes"].as_u64().unwrap());
    assert!(one < three && three < 2 * one, "{one}, {three}");
}

#[test]
fn it_proves_on_several_cores_at_once() {
    let output = bench(&["--trades", "2", "--at-once", "3", "--proof-cost", "0s"]);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn it_names_the_limit_when_a_size_is_out_of_range() {
    for (args, limit) in [
        (["--trades", "0"], "1..=2000"),
        (["--trades", "2001"], "1..=2000"),
        (["--batches", "65"], "1..=64"),
        (["--aged", "2000000000000"], "0..1099511371776"),
    ] {
        let output = bench(&args);
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(limit), "{output:?}");
    }
}

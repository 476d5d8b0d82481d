use std::process::Command;

use serde_json::Value;

use crate::harness::Cluster;

#[test]
fn status_says_that_the_counts_are_unknown_when_no_node_answers() {
    let cluster = Cluster::up("--aged 7");
    cluster.stop_operator();
    let status = cluster.json("cluster status");
    assert_eq!((&status["nullifiers"], &status["batches"]["final"]), (&7.into(), &0.into()));
    assert!(status["batches"]["sealed"].is_null() && status["batches"]["proven"].is_null());
    let text = String::from_utf8(cluster.run("cluster status", "").stdout).unwrap();
    assert!(text.contains("unknown sealed") && text.contains("Nullifiers: at least 7"), "{text}");

    cluster.json("cluster down");
    let status = cluster.json("cluster status");
    let batches =
        ["sealed", "proven", "included", "final"].map(|count| status["batches"].get(count));
    assert_eq!((status.get("nullifiers"), batches), (Some(&Value::Null), [Some(&Value::Null); 4]));
    let text = String::from_utf8(cluster.run("cluster status", "").stdout).unwrap();
    assert!(text.contains("Batches: unknown") && text.contains("Nullifiers: unknown"), "{text}");
}

#[test]
fn a_node_does_not_keep_a_lock_that_its_starter_held() {
    let cluster = Cluster::up("");
    cluster.json("cluster stop gateway-0");
    // `flock` leaves its descriptor open in the command that it runs.
    let mut start = Command::new("flock");
    start.args([
        "lock",
        env!("CARGO_BIN_EXE_veil"),
        "cluster",
        "start",
        "--dir",
        "cluster",
        "gateway-0",
    ]);
    assert!(start.current_dir(cluster.path("")).output().unwrap().status.success());
    std::fs::File::open(cluster.path("lock")).unwrap().try_lock().unwrap();
}

#[test]
fn a_node_is_not_called_started_while_its_killed_forerunner_holds_the_lock() {
    const NO_SUCH_PROCESS: u32 = 1 << 30;
    let cluster = Cluster::up("--block-time 1s");
    cluster.json("cluster stop gateway-1");
    let path = cluster.path("cluster/gateway-1/node.pid");
    std::fs::write(&path, NO_SUCH_PROCESS.to_string()).unwrap();
    let forerunner = std::fs::File::open(path).unwrap();
    forerunner.lock().unwrap();
    let blocked = cluster.run("cluster start gateway-1", "");
    assert!(crate::harness::stderr(&blocked).contains("already running"), "{blocked:?}");

    forerunner.unlock().unwrap();
    cluster.json("cluster start gateway-1");
    cluster.signal("gateway-1", "CONT");
}

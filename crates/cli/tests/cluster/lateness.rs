//! Metrics, the page's API, `veil receipt` and `veil audit` all judge lateness by block height.

use serde_json::{Value, json};

use crate::harness::{Cluster, Trader, ask, await_deposits, block_on, eventually, stderr};

fn node(cluster: &Cluster, name: &str) -> Value {
    cluster.nodes().into_iter().find(|node| node["name"] == name).unwrap()
}

fn metric(node: &Value, name: &str) -> Option<f64> {
    let (_, text) = ask(node, "/metrics")?;
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

fn page_state(cluster: &Cluster) -> Value {
    let gateway = node(cluster, "gateway-0");
    serde_json::from_str(&eventually("the page", || ask(&gateway, "/api/state")).1).unwrap()
}

/// A receipt whose batch cannot be proven until the prover is started again.
fn stuck_receipt(cluster: &Cluster) -> String {
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _): (Trader, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out offer");
    alice.await_final();
    bob.accept_with_no_prover("offer")
}

fn await_status(cluster: &Cluster, receipt: &str, statuses: &[&str]) -> Value {
    eventually(statuses[0], || {
        let report = cluster.json(&format!("receipt {receipt}"));
        statuses.iter().any(|status| report["status"] == *status).then_some(report)
    })
}

#[test]
fn a_batch_that_is_late_because_the_sequencer_was_down_is_reported_everywhere() {
    let cluster = Cluster::up("--block-time 500ms");
    let receipt = stuck_receipt(&cluster);
    cluster.json("cluster stop sequencer-0");
    assert_eq!(cluster.json(&format!("receipt {receipt}"))["status"], "receipted");
    let before = cluster.json("audit");
    assert_eq!((&before["late_batches"], &before["bond_burned"]), (&json!(0), &json!("0")));
    await_status(&cluster, &receipt, &["overdue"]);

    cluster.json("cluster up --dir cluster --detach");
    let standing = await_status(&cluster, &receipt, &["late", "final", "broken"]);
    assert_eq!(standing["status"], "late");
    let sequencer = node(&cluster, "sequencer-0");
    let is_counted = || metric(&sequencer, "veil_late_batches_total").filter(|late| *late > 0.0);
    assert_eq!(eventually("the metric", is_counted), 1.0);
    cluster.json("cluster restart sequencer-0");
    assert_eq!(eventually("the metric", || metric(&sequencer, "veil_late_batches_total")), 1.0);
    assert_eq!(page_state(&cluster)["ledger"]["late_batches"], 1);

    let audit = cluster.json("audit");
    let late = json!({ "batch": standing["batch"], "deadline": standing["deadline"], "block": standing["block"] });
    assert_eq!((&audit["late_batches"], &audit["latest_late"]), (&json!(1), &json!([late])));
    let units = |field: &Value| veil_wallet::parse_amount(field.as_str().unwrap(), 4).unwrap();
    let left = block_on(async { cluster.ledger().status().await.unwrap().finalized.bond });
    assert_eq!(units(&audit["bond"]), left);
    assert_eq!(units(&audit["bond_burned"]), units(&before["bond"]) - left);
    assert!(left < units(&before["bond"]));
    let held = |asset| audit["escrow"].as_array().unwrap().iter().find(|it| it["asset"] == asset);
    assert_eq!(["USDC", "ETH"].map(|asset| &held(asset).unwrap()["amount"]), ["100", "5"]);
}

#[test]
fn a_batch_that_waits_out_a_stalled_ledger_is_not_late() {
    let cluster = Cluster::up("--block-time 500ms");
    let receipt = stuck_receipt(&cluster);
    cluster.json("ledger set --stalled true");
    cluster.json("cluster start prover-0");
    // By the clock, the deadline passes.
    std::thread::sleep(std::time::Duration::from_millis(56 * 500));
    let sequencer = node(&cluster, "sequencer-0");
    let [used, allowed] = ["veil_oldest_batch_age_seconds", "veil_deadline_seconds"]
        .map(|name| eventually(name, || metric(&sequencer, name)));
    assert!(0.0 < used && used < allowed, "{used} of {allowed}");
    assert_eq!(cluster.json(&format!("receipt {receipt}"))["status"], "receipted");

    cluster.json("ledger set --stalled false");
    assert_eq!(await_status(&cluster, &receipt, &["final", "late", "broken"])["status"], "final");
    let batches = cluster.json("audit")["batches"].as_f64();
    let has_caught_up = || metric(&sequencer, "veil_batches{stage=\"final\"}") >= batches;
    eventually("the sequencer to see it", || has_caught_up().then_some(()));
    assert_eq!(metric(&sequencer, "veil_late_batches_total"), Some(0.0));
    assert_eq!(cluster.json("audit")["late_batches"], 0);

    // The ledger alone is enough, and another chain's receipt gets no status.
    cluster.stop_operator();
    assert_eq!(cluster.json(&format!("receipt 0x{receipt}"))["status"], "final");
    let promise = receipt.parse::<veil_protocol::Receipt>().unwrap().promise;
    let stranger = veil_protocol::SigningKey::from_bytes(&[7; 32]);
    let forged = promise.sign(&veil_protocol::ChainId([0; 32]), &stranger);
    assert!(stderr(&cluster.run(&format!("receipt {forged}"), "")).contains("did not sign"));
}

#[test]
fn a_following_auditor_waits_for_a_ledger_that_is_away_and_reports_its_progress() {
    let cluster = Cluster::up("--block-time 500ms");
    cluster.json("cluster down");
    let address = veil_testkit::free_address();
    let mut auditor = cluster.spawn(&format!("audit --follow --json --monitor {address}"));
    let port = json!({ "monitor": address.to_string() });
    let says_why = |(status, text): &(u16, String)| *status == 503 && text.contains("unavailable");
    eventually("the auditor to miss the ledger", || {
        assert!(auditor.try_wait().unwrap().is_none());
        ask(&port, "/ready").filter(says_why)
    });
    cluster.json("cluster up --dir cluster --detach");
    eventually("a checked block", || metric(&port, "veil_audit_height").filter(|it| *it > 0.0));
    crate::harness::send_signal(auditor.id().into(), "INT");
    let report = crate::harness::success(&auditor.wait_with_output().unwrap()).unwrap();
    assert_eq!(report["valid"], true);
}

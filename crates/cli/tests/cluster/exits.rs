use std::io::{BufRead, BufReader};

use veil_protocol::{AbsenceProof, Digest, IndexedLeaf, MultiProof, Nullifier, Receipt};

use crate::harness::{Cluster, ask, await_deposits, block_on, eventually, stderr, success, tokens};

#[test]
fn an_exit_pays_every_note_once_and_undoes_no_receipt() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    let (carol, _) = cluster.trader("carol", "1 FEE");
    await_deposits(&[&alice, &bob, &carol]);
    alice.json("offer --give 10 USDC --get 1 ETH --out taken");
    alice.json("offer --give 20 USDC --get 1 BTC --out open");
    bob.json("accept taken");

    let report = alice.json("exit --wait");
    assert_eq!((&report["finished"], &report["frozen"]), (&true.into(), &false.into()));
    assert_eq!(tokens(&report), "90 USDC, 1 ETH");
    assert_eq!(tokens(&alice.json("exit")), "90 USDC, 1 ETH");
    assert_eq!(alice.holds(), "");
    assert_eq!(bob.holds(), "0.9988 FEE, 10 USDC, 4 ETH");

    // An empty wallet has not left until the withdrawal that emptied it is final.
    carol.await_final();
    carol.json("withdraw all FEE");
    carol.json("exit --wait");
    assert!(carol.history("withdrawal")[0]["block"].is_u64());
}

#[test]
fn a_waiting_exit_outlasts_a_ledger_outage() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    eventually("settled deposits", || {
        alice.history("deposit").iter().all(|row| row["status"] == "final").then_some(())
    });
    // Without a prover, the exit cannot end before the outage begins.
    cluster.json("cluster stop prover-0");
    let mut exit = cluster.spawn("wallet exit --wait --wallet alice --json");
    let mut notices = BufReader::new(exit.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notices.any(|line| line.contains("waiting for the operator to pay")));

    let majority = ["ledger-0", "ledger-1"];
    for name in majority {
        cluster.json(&format!("cluster stop {name}"));
    }
    assert!(notices.any(|line| line.contains("waiting for the ledger to come back")));
    for name in majority.into_iter().chain(["prover-0"]) {
        cluster.json(&format!("cluster start {name}"));
    }
    let report = success(&exit.wait_with_output().unwrap());
    let report = report.unwrap_or_else(|| panic!("{:?}", Vec::from_iter(notices)));
    assert_eq!((&report["finished"], tokens(&report)), (&true.into(), "100 USDC".into()));
}

/// Rules out every nullifier, under a root of its own.
async fn lying_auditor() -> String {
    let leaf = IndexedLeaf { key: Nullifier::MIN, next: Nullifier::MAX };
    let proof =
        AbsenceProof { index: 0, leaf, path: MultiProof { siblings: vec![Digest::ZERO; 10] } };
    let pages = axum::Router::new().fallback(borsh::to_vec(&proof).unwrap());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, pages).into_future());
    url
}

#[test]
fn with_the_operator_gone_receipts_fall_overdue_and_the_phrase_gets_everything_out() {
    let cluster = Cluster::up("--block-time 600ms --exit-delay 60 --aged 1000");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out kept");
    alice.json("offer --give 20 USDC --get 1 ETH --out lost");
    bob.json("accept kept");
    alice.await_final();

    let receipt = bob.accept_with_no_prover("lost");
    cluster.stop_operator();
    for node in cluster.nodes().iter().filter(|node| node["role"] != "ledger") {
        let name = node["name"].as_str().unwrap();
        std::fs::remove_dir_all(cluster.path("cluster").join(name)).unwrap();
    }
    assert_eq!(bob.holds(), "0.9976 FEE, 30 USDC, 3 ETH");
    bob.json("faucet 2 BTC");
    bob.json("deposit 2 BTC");

    eventually("the deadline", || (bob.history("trade")[1]["status"] == "overdue").then_some(()));
    assert!(stderr(&bob.run("balance")).contains("veil wallet challenge"));
    let bond = block_on(async { cluster.ledger().status().await.unwrap().head.bond });
    let verdict = cluster.json(&format!("challenge {receipt}"));
    let deadline = receipt.parse::<Receipt>().unwrap().promise.deadline;
    let late_blocks = verdict["height"].as_u64().unwrap() - u64::from(deadline);
    assert_eq!(verdict["bond"], bond - late_blocks * bond.div_ceil(2 * 60));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let output =
        bob.run(&format!("exit --wait --json --auditor {}", runtime.block_on(lying_auditor())));
    assert!(stderr(&output).contains("its proof is false"), "{}", stderr(&output));
    let report = success(&output).unwrap();
    assert_eq!((&report["finished"], &report["frozen"]), (&true.into(), &true.into()));
    assert_eq!(tokens(&report), "10 USDC, 4 ETH, 2 BTC");
    assert_eq!(bob.history("trade")[1]["status"], "broken");
    assert_eq!(bob.json("challenge")["paid"]["amount"], "500");

    let (copy, _) = cluster.restore("copy", &phrase);
    let address = veil_testkit::free_address();
    let mut auditor = cluster.spawn(&format!("audit --follow --json --monitor {address}"));
    let ask = |path: &str| ask(&serde_json::json!({ "monitor": address.to_string() }), path);
    // The least nullifier is the sentinel's, which no leaf rules out.
    eventually("the auditor", || ask(&format!("/unspent/{:056}", 0)).filter(|it| it.0 == 404));
    assert_eq!(ask("/unspent/0").unwrap().0, 400);
    let output = copy.run(&format!("exit --json --auditor http://{address}"));
    auditor.kill().and_then(|()| auditor.wait()).unwrap();
    assert!(!stderr(&output).contains("auditor"), "{}", stderr(&output));
    assert_eq!(tokens(&success(&output).unwrap()), "90 USDC, 1 ETH");
    assert_eq!(tokens(&alice.json("exit")), "90 USDC, 1 ETH");
    assert_eq!(alice.holds(), "");
}

#[test]
fn an_exit_calls_no_exchange() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.json("buy 1 ETH/USDC --price 50");
    cluster.json("cluster stop exchange-0");
    let in_its_place = cluster.target().exchange_url().unwrap();
    let in_its_place = std::net::TcpListener::bind(in_its_place.address()).unwrap();
    in_its_place.set_nonblocking(true).unwrap();
    assert_eq!(alice.json("exit --wait")["finished"], true);
    assert!(in_its_place.accept().is_err());
}

//! Builders that run on their own.

use std::fs;
use std::io::Write;
use std::time::{Duration, Instant};

use serde_json::Value;
use tokio::sync::watch;
use veil::cluster::ClusterDir;
use veil_api::proving::proto::{Report, proving_client::ProvingClient};
use veil_protocol::Receipt;
use veil_rpc::{Identity, Role};

use crate::harness::{
    Cluster, ask, await_deposits, await_ready, block_on, eventually, stderr, success,
};

fn poster(cluster: &Cluster) -> Value {
    let posts = |node: &Value| node["role"] == "builder" && node["leader"] == true;
    eventually("a builder that posts", || cluster.nodes().into_iter().find(posts))
}

#[test]
fn any_one_builder_is_enough_and_receipts_settle_after_all_have_lost_their_disks() {
    let cluster = Cluster::up_with("--builders 2 --exchanges 0", "--block-time 1s");
    assert!(!cluster.path("cluster/keys/sequencer-0/operator.key").exists());
    assert!(!cluster.path("cluster/keys/builder-0/receipt.key").exists());
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    eventually("a batch that one builder passes to the other", || {
        alice.json("withdraw 0.01 USDC");
        let passes_on = |(_, metrics): (_, String)| {
            let count = |line: &str| line.strip_prefix("veil_relayed_batches_total ")?.parse().ok();
            metrics.lines().find_map(count) > Some(0_u64)
        };
        cluster.nodes().iter().filter_map(|node| ask(node, "/metrics")).any(passes_on).then_some(())
    });

    // The other must have been given the new key too, or it could not take over.
    cluster.json("operator rotate-key operator");
    cluster.signal(poster(&cluster)["name"].as_str().unwrap(), "KILL");
    alice.json("withdraw 1 USDC");
    alice.await_final();

    let receipt = alice.json("withdraw 2 USDC")["receipts"][0].as_str().unwrap().to_owned();
    let builders = cluster.nodes().into_iter().filter(|node| node["role"] == "builder");
    for builder in Vec::from_iter(builders) {
        cluster.json(&format!("cluster stop {}", builder["name"].as_str().unwrap()));
        fs::remove_dir_all(builder["data_dir"].as_str().unwrap()).unwrap();
    }
    eventually("refusals", || {
        let status = cluster.json("cluster status");
        status["refusing"].as_str()?.contains("no builder is working").then_some(())
    });
    cluster.json("cluster start builder-1");
    await_ready(&poster(&cluster));
    alice.await_final();
    assert_eq!(cluster.json(&format!("receipt {receipt}"))["status"], "final");
    assert_eq!(cluster.json("audit")["valid"], true);

    let refused = stderr(&cluster.run("cluster remove builder-0 builder-1", ""));
    assert!(refused.contains("the last builder"), "{refused}");
}

#[test]
fn a_stolen_prover_certificate_makes_no_receipt_late() {
    let cluster = Cluster::up_with("--builders 1 --exchanges 0", "--block-time 2s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    // A prover that has proven nothing yet would get the batch anyway, as a trial.
    alice.json("withdraw 1 USDC --wait");
    let builder = ClusterDir::open(&cluster.path("cluster")).unwrap().urls(Role::Builder).remove(0);
    let stolen = Identity::in_dir(&cluster.path("cluster/keys/prover-0"));
    let (runtime, (taken, latest)) =
        (tokio::runtime::Runtime::new().unwrap(), watch::channel(None));
    // The thief proves nothing, and passes its jobs from one worker to the next.
    runtime.spawn(async move {
        let mut builder = ProvingClient::new(veil_rpc::channel(&builder, Some(&stolen)).unwrap());
        let (mut working, started) = (Vec::new(), Instant::now());
        loop {
            let report = Report {
                worker: 1 + started.elapsed().as_millis() as u64 / 500,
                slots: working.len() as u32 + 1,
                room: 1,
                working: working.clone(),
                name: "prover-0".into(),
                ..Report::default()
            };
            working.extend(
                builder.check_in(report).await.into_iter().flat_map(|it| it.into_inner().start),
            );
            taken.send_replace(working.iter().map(|job| job.batch).max());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    // The honest prover is paused until the thief holds the receipt's batch.
    eventually("a receipt", || {
        cluster.signal("prover-0", "STOP");
        let paid = success(&alice.run("withdraw 1 USDC --json"));
        if let Some(paid) = &paid {
            let receipt: Receipt = paid["receipts"][0].as_str().unwrap().parse().unwrap();
            eventually("the theft", || {
                (*latest.borrow() == Some(receipt.promise.batch)).then_some(())
            });
        }
        cluster.signal("prover-0", "CONT");
        paid
    });
    alice.await_all_rows(&["final", "late"]);
    let status = block_on(async { cluster.ledger().status().await.unwrap() });
    assert_eq!(status.late_batches, 0);
}

#[test]
fn a_wiped_builder_copies_the_others_leaves_and_takes_them_from_the_ledger_if_they_are_wrong() {
    let cluster = Cluster::up("--builders 2 --block-time 2s --aged 1000");
    cluster.json("load --out out --rate 50 --traders 100 --seconds 10");
    let log = cluster.path("cluster/builder-1/node.log");
    let wipe = || {
        cluster.json("cluster stop builder-1");
        fs::remove_dir_all(cluster.path("cluster/builder-1/data")).unwrap();
        fs::remove_file(&log).unwrap();
        cluster.json("cluster start builder-1");
        eventually("its trees", || {
            fs::read_to_string(&log).ok().filter(|log| log.contains("at the ledger's final batch"))
        })
    };
    // On a busy machine, the other builder may answer too late to be chosen.
    let copy =
        || eventually("a copy", || Some(wipe()).filter(|log| log.contains("copied another")));
    let sound = copy();
    assert!(!sound.contains("damaged") && !sound.contains("fetching final batches\",\"from\":0,"));

    let notes = cluster.path("cluster/builder-0/data/nullifiers/notes-0");
    let mut notes = fs::OpenOptions::new().write(true).open(notes).unwrap();
    notes.write_all(&[0; 32]).unwrap();
    let misled = copy();
    assert!(misled.contains("damaged") && misled.contains("fetching final batches\",\"from\":0,"));
}

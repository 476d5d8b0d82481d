//! What an operator decides about orders: breaks, markets' rules and homes, and the exchanges.

use std::fs;

use futures::TryStreamExt;
use serde_json::Value;
use tonic::Code;
use veil_api::gateway::GatewayClient;
use veil_market::{Answer, Ask, GatewayRequest, OrderId, REQUEST_IDS_MAX, Request};
use veil_protocol::SigningKey;

use crate::harness::{
    Cluster, Trader, ask, await_deposits, block_on, copy_dir, eventually, stderr,
};

const UP: &str = "cluster up --dir cluster --detach";

fn suspended(cluster: &Cluster) -> Value {
    cluster.json("cluster status")["suspended_orders"].take()
}

fn await_no_orders(trader: &Trader) {
    eventually("the order's end", || {
        trader.json("orders")["orders"].as_array()?.is_empty().then_some(())
    });
}

#[test]
fn a_reboot_suspends_orders_until_their_owner_resumes_or_the_operator_ends_them() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "1000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    let take = || bob.json("buy 1 ETH/USDC --price 100 --ioc")["filled"].take();
    let await_fill = || eventually("a fill", || (take() == "1").then_some(()));
    let stop_and_start = |reboots: bool| {
        let memos = cluster.memos();
        cluster.json("cluster down");
        memos.iter().filter(|_| reboots).for_each(|memo| fs::remove_file(memo).unwrap());
        cluster.json(&format!("{UP} --resume-orders"))["suspended_orders"].take()
    };
    let order = alice.json("sell 5 ETH/USDC --price 100")["id"].as_str().unwrap().to_owned();

    assert_eq!(stop_and_start(true), 1);
    let advice = "`veil wallet orders --resume ID`";
    assert!(String::from_utf8(cluster.run("cluster status", "").stdout).unwrap().contains(advice));
    let gateway = cluster.nodes().into_iter().find(|node| node["role"] == "gateway").unwrap();
    eventually("the page", || {
        ask(&gateway, "/api/state").filter(|(_, page)| page.contains(advice))
    });
    cluster.json("cluster restart sequencer-0");
    assert_eq!(cluster.json(UP)["suspended_orders"], 1, "a restart decided an earlier break");
    assert!(stderr(&cluster.run("operator orders resume", "")).contains("cannot resume"));
    bob.fails(&format!("orders --resume {order}"), "no such order");
    assert_eq!(take(), "0");
    assert_eq!(alice.json(&format!("orders --resume {order}"))["orders"][0]["status"], "open");
    await_fill();

    cluster.json("cluster down");
    assert_eq!(cluster.json(UP)["suspended_orders"], 1, "nobody has vouched for this start");
    assert_eq!(take(), "0");
    assert_eq!(stop_and_start(false), 0);
    cluster.json("cluster restart sequencer-0");
    assert_eq!(cluster.json(UP)["suspended_orders"], 0);
    await_fill();

    assert_eq!(stop_and_start(true), 1);
    assert_eq!(stop_and_start(false), 1, "a planned stop decided an earlier break");
    assert_eq!(cluster.json("operator orders end")["ended"], 1);
    assert_eq!(cluster.json("operator orders resume")["resumed"], 0);
    assert_eq!(alice.json(&format!("orders --resume {order}"))["orders"][0]["cause"], "restored");
    assert_eq!(take(), "0");
    assert_eq!(suspended(&cluster), 0);
    await_no_orders(&alice);
    assert_eq!(alice.json("orders --all")["orders"][0]["cause"], "restored");
}

#[test]
fn a_halt_and_a_home_outlast_a_log_that_goes_back_to_a_backup() {
    let nodes = "--sequencers 1 --gateways 1 --exchanges 2 --exchange-members 1";
    let cluster = Cluster::up_with(nodes, "--block-time 500ms");
    let (data, backup) = (cluster.path("cluster/sequencer-0/data"), cluster.path("backup"));
    cluster.json("cluster stop sequencer-0");
    copy_dir(&data, &backup);
    cluster.json(UP);
    let is_at_first = cluster.json("operator market ETH/USDC")["home"] == "exchange-0";
    let other = if is_at_first { "exchange-1" } else { "exchange-0" };
    let set = cluster.json(&format!("operator market ETH/USDC --halt --home {other}"));
    assert_eq!((&set["halted"], &set["home"]), (&true.into(), &other.into()));
    let refused = cluster.run("operator market ETH/USDC --resume --home gateway-0", "");
    assert!(stderr(&refused).contains("not an exchange"));

    cluster.json("cluster stop sequencer-0");
    fs::remove_dir_all(&data).unwrap();
    copy_dir(&backup, &data);
    cluster.json(UP);
    assert_eq!(cluster.json("operator market ETH/USDC"), set);
}

#[test]
fn a_market_stays_home_when_an_exchange_is_added_and_moves_when_its_own_is_removed() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "1 ETH 1 FEE");
    fs::write(cluster.path("hosts"), format!("exchange {}", veil_testkit::free_address())).unwrap();
    cluster.json("cluster add --hosts hosts");
    cluster.json("cluster start exchange-1");
    eventually("a leader", || (cluster.json("cluster status")["trading"] == true).then_some(()));
    for token in 0..16 {
        assert_eq!(cluster.json(&format!("operator market T{token}/USDC"))["home"], "exchange-0");
    }
    await_deposits(&[&alice]);
    assert_eq!(alice.json("sell 1 ETH/USDC --price 100")["exchange"], "exchange-0");

    cluster.json("cluster remove exchange-0");
    await_no_orders(&alice);
    assert_eq!(alice.json("sell 1 ETH/USDC --price 100")["exchange"], "exchange-1");
}

#[test]
fn a_gateway_refuses_forged_and_oversized_requests_and_has_the_log_answer_others() {
    let cluster = Cluster::up("--block-time 500ms");
    block_on(async {
        let gateway = GatewayClient::new(&cluster.target().gateway_urls().unwrap()).unwrap();
        let genesis = cluster.ledger().genesis().await.unwrap();
        let chain = genesis.rules().chain;
        let signed = gateway.listing().await.unwrap();
        assert!(signed.is_signed(&chain, &genesis.receipt_key));
        let moment = signed.listing.moment;
        let [trader, stranger] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let read = async |ids: usize, signer: &SigningKey| {
            let ask = Ask::Read((0..ids as u64).map(OrderId).collect());
            let request = Request {
                trader: trader.public(),
                era: moment.era,
                as_of: moment.time,
                nonce: 1,
                ask,
            };
            let request = GatewayRequest::new(request.sign(&chain, signer).into(), &chain, signer);
            gateway.ask_log(&request).await?.try_concat().await
        };
        assert_eq!(read(1, &stranger).await.err().unwrap().code(), Code::Unauthenticated);
        let oversized = read(REQUEST_IDS_MAX + 1, &trader).await;
        assert_eq!(oversized.err().unwrap().code(), Code::InvalidArgument);

        let answers = read(REQUEST_IDS_MAX, &trader).await.unwrap();
        assert_eq!(answers.len(), REQUEST_IDS_MAX + 1);
        assert!(matches!(answers[REQUEST_IDS_MAX].answer, Answer::Replied { .. }));
        for answer in answers {
            assert!(
                answer.is_under_stamp() && answer.stamp.is_signed(&chain, &genesis.receipt_key)
            );
        }
    });
}

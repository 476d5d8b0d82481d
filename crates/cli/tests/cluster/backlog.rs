//! A wallet that leaves its unsettled fills with the desk, as a busy daemon's does.

use tokio::runtime::Runtime;
use veil_api::gateway::GatewayClient;
use veil_market::{Kind, Side};
use veil_wallet::trader::OrderRequest;
use veil_wallet::{Connection, Status, Wallet};

use crate::harness::{Cluster, await_deposits, eventually};
use crate::rebuilding::{SEQUENCERS, rebuild, wipe};

#[test]
fn fills_that_only_the_desk_has_end_in_the_history_as_final_or_broken() {
    let cluster =
        Cluster::up_with("--sequencers 3 --gateways 1 --exchange-members 1", "--block-time 500ms");
    let (maker, _) = cluster.trader("maker", "100 T2 1 FEE");
    let (taker, _) = cluster.trader("taker", "700 T3 1 FEE");
    await_deposits(&[&maker, &taker]);
    maker.json("sell 100 T2/T3 --price 7");

    let runtime = Runtime::new().unwrap();
    let mut wallet = runtime.block_on(async {
        let gateway = GatewayClient::new(&cluster.target().gateway_urls().unwrap()).unwrap();
        let connection = Connection::open(cluster.ledger(), Some(gateway), drop).await.unwrap();
        Wallet::open(taker.vault(), connection.with_unsettled_up_to(0)).await.unwrap()
    });
    let trader = wallet.trader().clone();
    let market = trader.rollup().market("T2/T3").unwrap();
    let price = trader.rollup().price("7", market).unwrap();
    let one = OrderRequest {
        kind: Kind::ImmediateOrCancel,
        ..OrderRequest::limit(market, Side::Buy, 1, price)
    };
    let buy = || {
        let order = runtime.block_on(trader.place(one, None)).into_result();
        order.ok().filter(|order| order.filled == 1)
    };
    runtime.block_on(wallet.catch_up()).unwrap();
    let settled = eventually("a fill", buy);
    runtime.block_on(wallet.catch_up()).unwrap();
    maker.await_all_rows(&["final", "late"]);
    runtime.block_on(wallet.catch_up()).unwrap();

    let lost = eventually("a fill with no prover", || {
        cluster.signal("prover-0", "STOP");
        let order = buy();
        cluster.signal("prover-0", if order.is_some() { "KILL" } else { "CONT" });
        order
    });
    runtime.block_on(wallet.catch_up()).unwrap();
    SEQUENCERS.iter().for_each(|name| wipe(&cluster, name));
    rebuild(&cluster);
    eventually("the lost fill to be taken back", || {
        runtime.block_on(wallet.catch_up()).ok()?;
        runtime.block_on(trader.fills(2, 1)).unwrap().pop().filter(|fill| fill.voids == Some(2))
    });

    let history = runtime.block_on(wallet.history()).unwrap();
    for (order, is_lost) in [(settled, false), (lost, true)] {
        let mut entries = history.iter().filter(|entry| entry.receipt == order.fills[0].receipt);
        let entry = entries.next().unwrap();
        assert_eq!((entry.status == Status::Broken, entries.count()), (is_lost, 0));
        assert_eq!(entry.order.map(|order| order.id), Some(order.id));
    }
}

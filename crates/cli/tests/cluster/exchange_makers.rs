//! What an exchange offers market makers: requotes, pushed prices and risk controls.

use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::time::timeout;
use veil_api::exchange::{
    BATCH_ITEMS_MAX, CancelOnDisconnect, Change, Conditions, Ending, Event, Events, ExchangeClient,
    ExchangeError, Flaw, Kind, LEASE, LimitOrder, Market, OrderId, Placement, Rate, Rejection,
    Repricing, Side,
};
use veil_protocol::{Balances, Breach, Seed};
use veil_wallet::{OwnedNote, Phrase, Rollup, sign_chain};

use crate::exchange_group::{kill, leader};
use crate::harness::{Cluster, await_deposits, eventually};

/// A program that sells T2 for T3, from one note.
struct Maker<'a> {
    cluster: &'a Cluster,
    runtime: Runtime,
    rollup: Rollup,
    seed: Seed,
    note: OwnedNote,
    market: Market,
}

fn rate(price: u128) -> Rate {
    Rate::new(price, 1).unwrap()
}

impl<'a> Maker<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        let (trader, phrase) = cluster.trader("maker", "1000 T2 10 FEE");
        await_deposits(&[&trader]);
        let runtime = Runtime::new().unwrap();
        let rollup =
            Rollup::new(runtime.block_on(async { cluster.ledger().genesis().await }).unwrap());
        let (seed, market) =
            (phrase.parse::<Phrase>().unwrap().seed(), rollup.market("T2/T3").unwrap());
        let balances = Balances::of(100_000, &[(market.base, 1000)]).unwrap();
        // The account's first transaction was the faucet's.
        let deposit = (&seed.account_key().public(), 1, 0);
        let note = OwnedNote::to_deposit(&seed, &rollup, deposit, balances);
        Self { cluster, runtime, rollup, seed, note, market }
    }

    fn connect(&self, seed: &Seed) -> (ExchangeClient, Events) {
        let members = self.cluster.target().exchange_urls().unwrap();
        self.runtime
            .block_on(ExchangeClient::connect(&members, &self.rollup.charter(), seed, &[]))
            .unwrap()
    }

    fn placement(&self, id: u64, price: u128) -> Placement {
        let (market, price, kind) = (self.market, rate(price), Kind::PostOnly);
        let order = LimitOrder { market, side: Side::Sell, size: 10, price, kind, expiry: 1 << 20 };
        let chain = sign_chain(&self.seed, &self.rollup, &self.note, order, 2).unwrap();
        Placement { id: OrderId(id), replaces: None, chain }
    }

    fn place(&self, client: &ExchangeClient, id: u64, conditions: Conditions) {
        let placed = self.runtime.block_on(client.place_with(self.placement(id, 7), conditions));
        assert_eq!(placed.unwrap().ending, None);
    }

    fn ending(&self, client: &ExchangeClient, id: u64) -> Option<Ending> {
        self.runtime.block_on(client.order(OrderId(id))).unwrap().ending
    }
}

#[test]
fn a_batch_requotes_in_one_step_and_a_stranger_is_pushed_prices_and_nothing_else() {
    let cluster = Cluster::up("--block-time 1s");
    let maker = Maker::new(&cluster);
    let (client, _) = maker.connect(&maker.seed);
    let (stranger, mut events) = maker.connect(&Seed::from_entropy(&[1]));
    assert!(maker.runtime.block_on(stranger.watch(maker.market)).unwrap().ask.is_none());
    let mut next_ask = || match events.blocking_recv().unwrap() {
        Event::Prices(_, prices) => prices.ask.map(Rate::lot_value),
        _ => panic!("a stranger heard of more than prices"),
    };
    assert_eq!(next_ask(), None);

    let batch = |changes| maker.runtime.block_on(client.batch(changes));
    let reprice = |revision, price| {
        Change::Reprice(Repricing { id: OrderId(1), revision, price: rate(price) })
    };
    let place = Change::Place(maker.placement(1, 7).into(), Conditions::default());
    let results = batch(vec![place, reprice(1, 6), reprice(2, 9)]).unwrap();
    assert!(matches!(results[..], [Ok(Some(_)), Err(Rejection::BeyondLimit), Ok(None)]));
    assert_eq!(next_ask(), Some(9));
    let markets = maker.runtime.block_on(stranger.markets()).unwrap();
    assert!(matches!(markets[..], [(market, _)] if market == maker.market));

    // A fill that leaves the best price as it was shows nowhere.
    let (taker, _) = cluster.trader("taker", "100 T3 1 FEE");
    assert_eq!(taker.json("buy 2 T2/T3 --price 20")["value"], "18");
    for count in [0, BATCH_ITEMS_MAX + 1] {
        let refused = batch(vec![reprice(3, 8); count]).err();
        assert!(matches!(refused, Some(ExchangeError::Rejected(Rejection::Malformed(_)))));
    }
    batch(vec![reprice(3, 8), Change::Cancel(OrderId(1))]).unwrap();
    assert_eq!(next_ask(), None);
}

#[test]
fn orders_end_when_their_maker_falls_silent_or_disconnects_but_not_with_a_leader() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 1s");
    let maker = Maker::new(&cluster);
    let (onlooker, _) = maker.connect(&maker.seed);
    let await_end = |id| eventually("the order's end", || maker.ending(&onlooker, id));
    let leased = |id| {
        let (client, _) = maker.connect(&maker.seed);
        let lease = maker.runtime.block_on(CancelOnDisconnect::open(&client)).unwrap();
        maker.place(lease.client(), id, Conditions::default());
        lease
    };
    drop(leased(1));
    assert_eq!(await_end(1), Ending::Disconnected);

    // Only renewals at the new leader can keep it for this long.
    let (lease, killed) = (leased(2), leader(&cluster));
    kill(&cluster, &killed);
    assert!(maker.runtime.block_on(async { timeout(2 * LEASE, lease.lapsed()).await }).is_err());
    assert_eq!(maker.ending(&onlooker, 2), None);
    cluster.json(&format!("cluster start {killed}"));
    crate::exchange_group::await_members(&cluster);

    // The leader never hears of this disconnect.
    let (paused, late) = (leader(&cluster), onlooker.under(lease.id()));
    cluster.signal(&paused, "STOP");
    drop(lease);
    kill(&cluster, &paused);
    assert_eq!(await_end(2), Ending::Disconnected);
    let placed = maker.runtime.block_on(late.place(maker.placement(5, 7)));
    assert!(matches!(placed, Err(ExchangeError::Rejected(Rejection::Lapsed))));

    maker.place(&onlooker, 3, Conditions::default());
    maker.runtime.block_on(onlooker.cancel_after(Some(Duration::from_millis(300)))).unwrap();
    assert_eq!(await_end(3), Ending::TimerFired);

    cluster.json("ledger set --stalled true");
    maker.place(&onlooker, 4, Conditions { lifetime_ms: Some(2000), ..Conditions::default() });
    assert_eq!(await_end(4), Ending::Expired);
}

#[test]
fn each_order_of_a_batch_is_judged_by_its_own_signature_and_by_the_fee_that_it_was_signed_for() {
    let cluster = Cluster::up("--block-time 500ms");
    let maker = Maker::new(&cluster);
    let (client, _) = maker.connect(&maker.seed);
    let results = |placements: Vec<Placement>| {
        let changes =
            placements.into_iter().map(|it| Change::Place(it.into(), Conditions::default()));
        let results = maker.runtime.block_on(client.batch(changes.collect())).unwrap();
        Vec::from_iter(results.into_iter().map(Result::err))
    };
    let [mut empty, mut forged, good] = [1, 2, 3].map(|id| maker.placement(id, 7));
    empty.chain.links.clear();
    forged.chain.order.size = 9;
    let flaws = [Some(Flaw::Links.into()), Some(Flaw::Invalid(Breach::Unsigned).into()), None];
    assert_eq!(results(vec![empty, forged, good]), flaws);

    cluster.json("operator set-fee 0.0051");
    assert_eq!(eventually("the new fee", || maker.ending(&client, 3)), Ending::FeeRaised);
    assert_eq!(results(vec![maker.placement(4, 7)]), [Some(Rejection::FeeRaised)]);
}

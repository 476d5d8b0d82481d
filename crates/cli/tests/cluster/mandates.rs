//! A bot that quotes under a mandate.

use std::io::{BufRead, BufReader, Write};
use std::sync::mpsc;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::timeout;
use tonic::{Code, Status};
use veil_api::trading::proto::{Item, SignIn, TraderMessage};
use veil_api::trading::{Rejection, Traders};
use veil_market::{
    Ask, FromExchange, Kind, Mandate, OffBook, OrderId, Set, Side, Ticket, Time, ToExchange,
};
use veil_protocol::{Encoded, SigningKey};

use crate::bot::{Bot, rate};
use crate::harness::{Cluster, await_deposits, block_on, eventually};

const PATIENCE: Duration = Duration::from_mins(2);

#[test]
fn a_machine_with_no_wallet_quotes_within_what_the_owner_signed_until_she_cancels() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 1000 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "1000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    let ask = alice.json("mandate sell 3 ETH/USDC --limit 90 --out ask")["id"].clone();
    let bid = alice.json("mandate buy 2 ETH/USDC --limit 110 --out bid")["id"].clone();
    let await_book = |prices: Value| {
        eventually("the prices", || {
            let book = bob.json("book ETH/USDC");
            (json!([book["bid"], book["ask"]]) == prices).then_some(())
        })
    };
    await_book(json!([null, null]));

    let mut bot = cluster.spawn("wallet quote ask bid --wallet nowhere");
    let mut input = bot.stdin.take().unwrap();
    let (sender, lines) = mpsc::channel();
    let output = BufReader::new(bot.stdout.take().unwrap());
    std::thread::spawn(move || output.lines().try_for_each(|line| sender.send(line.unwrap())));
    let await_line = |part: &str| {
        while !lines.recv_timeout(PATIENCE).expect(part).contains(part) {}
    };
    // A line that cannot be read must not leave the old price.
    for (price, shown) in [(json!("101"), json!("101")), (json!(102), Value::Null)] {
        writeln!(input, "{}", json!({ "order": ask, "price": price, "amount": "1" })).unwrap();
        await_book(json!([null, shown]));
    }
    let mut set = |order: &Value, price, amount| {
        writeln!(input, "{}", json!({ "order": order, "price": price, "amount": amount })).unwrap();
    };
    set(&bid, "80", "1");
    set(&ask, "100", "1");
    await_book(json!(["80", "100"]));
    let buy = || {
        let filled = || bob.json("buy 5 ETH/USDC --price 120 --ioc")["filled"].clone();
        eventually("a fill", || Some(filled()).filter(|filled| filled != "0"))
    };
    assert_eq!(buy(), "1");
    await_line(r#""amount":"0","filled":"1""#);
    set(&ask, "89", "1");
    await_line("beyond the one that the owner signed");

    let mut thief = cluster.spawn("wallet quote bid --wallet nowhere");
    let stolen = json!({ "order": bid, "price": "85", "amount": "1" });
    writeln!(thief.stdin.as_ref().unwrap(), "{stolen}").unwrap();
    await_line("someone else has set this quote");
    thief.kill().and_then(|()| thief.wait()).unwrap();
    await_book(json!(["80", null]));

    // A new leader knows no price until it is told again.
    set(&ask, "95", "9");
    cluster.json("cluster stop exchange-0");
    // The ask was answered last, so its line can come a second after the bid's.
    await_line(r#""filled":"1","reason":"the exchange does not answer"#);
    cluster.json("cluster start exchange-0");
    await_line(r#""price":"95","amount":"2""#);
    eventually("the exchange", || bob.run("book ETH/USDC").status.success().then_some(()));
    await_book(json!(["80", "95"]));
    assert_eq!(buy(), "2");
    assert!(alice.holds().ends_with("FEE, 1290 USDC, 7 ETH"));

    alice.json(&format!("cancel {}", bid.as_str().unwrap()));
    await_line(r#""filled":"0","reason":"the exchange knows no such open quote""#);
    await_book(json!([null, null]));
    drop(input);
    assert!(bot.wait().unwrap().success() && !cluster.path("nowhere").exists());
}

#[test]
fn an_exchange_lets_a_delegate_state_and_hear_of_its_own_quote_alone() {
    let cluster = Cluster::up("--block-time 1s");
    let mut owner = Bot::funded(&cluster, "owner", Side::Sell);
    let quote = Ticket { is_quote: true, ..owner.ticket(Side::Sell, 1000, 7, Kind::PostOnly) };
    owner.place(quote).unwrap();
    let chain = owner.venue.chain;
    let [delegate, stranger] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let owner_key = owner.trader.seed.account_key();
    let [mandate, expired] = [Time::NEVER, Time(1)]
        .map(|expiry| Mandate::new(&chain, &owner_key, quote.id, delegate.public(), expiry));
    let mut prolonged = expired.clone();
    prolonged.expiry = Time::NEVER;
    let other_id = OrderId(quote.id.0 + 1);
    let mut widened = mandate.clone();
    widened.quote = other_id;
    let set = Set {
        id: quote.id,
        term: owner.term(),
        revision: 1,
        price: rate(6),
        total: 1000,
        until: owner.venue.moment.time,
    };
    let sweep = owner.trader.request(Ask::Sweep(None), owner.venue.moment);
    let messages = [
        ToExchange::Set(Set { id: other_id, ..set }),
        ToExchange::Request(sweep),
        ToExchange::Set(Set { revision: u64::MAX, ..set }),
        ToExchange::Set(Set { until: Time::NEVER, ..set }),
        ToExchange::Set(set),
    ];
    assert!(!expired.allows(&ToExchange::Set(set), set.until));
    let stated =
        |id| FromExchange::Stated { id, term: set.term, revision: 1, filled: 0, result: Ok(()) };
    assert!(mandate.shows(&stated(quote.id)) && !mandate.shows(&stated(other_id)));

    let converse = async |key: &SigningKey, mandate: &Mandate| {
        let traders = Traders { chain, ..Traders::onlooker() };
        let (outbound, mut inbound) = owner.venue.members[0].open(&traders).await?;
        let mandate = borsh::to_vec(mandate).unwrap().into();
        let sign_ins = vec![SignIn { mandate, ..inbound.challenge.sign(key) }];
        let items = messages
            .iter()
            .map(|message| Item { trader: 0, body: message.encode().into() })
            .collect();
        outbound.send(TraderMessage { sign_ins, items, ..Default::default() }).await.unwrap();
        let mut rejected = Vec::new();
        loop {
            let heard = inbound.next().await?;
            rejected.extend(heard.rejected);
            if let Some((_, FromExchange::Stated { result, .. })) = heard.items.first() {
                return Ok::<_, Status>((rejected, *result));
            }
        }
    };
    let heard_by = |key, mandate| {
        block_on(async {
            timeout(PATIENCE, converse(key, mandate)).await.unwrap().map_err(|status| status.code())
        })
    };
    assert_eq!(heard_by(&stranger, &mandate), Err(Code::Unauthenticated));
    assert_eq!(heard_by(&delegate, &widened), Err(Code::Unauthenticated));
    assert_eq!(heard_by(&delegate, &prolonged), Err(Code::Unauthenticated));
    let rejected = Vec::from_iter((0..4).map(|item| (item, Rejection::BeyondMandate)));
    assert_eq!(heard_by(&delegate, &mandate), Ok((rejected, Err(OffBook::BeyondLimit))));
}

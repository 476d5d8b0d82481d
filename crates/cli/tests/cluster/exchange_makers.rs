//! What an exchange offers market makers: quotes, pushed prices and risk controls.

use std::time::Duration;

use veil_market::{
    Answer, Ask, Cause, Decline, FromExchange, GUARD_LIFETIME, GuardId, Kind, OffBook, OrderId,
    Set, Side, Ticket, Time, ToExchange,
};
use veil_protocol::{Fee, Seed};

use crate::bot::{Bot, Venue, rate};
use crate::exchange_group::{await_members, kill, leader};
use crate::harness::{Cluster, block_on};

fn sale(maker: &mut Bot) -> Ticket {
    maker.ticket(Side::Sell, 10, 7, Kind::PostOnly)
}

fn state(maker: &mut Bot, id: OrderId, revision: u64, price: u128) -> Result<(), OffBook> {
    let set =
        Set { id, term: maker.term(), revision, price: rate(price), total: 10, until: Time::NEVER };
    maker.send(ToExchange::Set(set));
    maker.await_message(|message| match message {
        FromExchange::Stated { result, .. } => Some(result),
        _ => None,
    })
}

fn present(maker: &Bot, guard: GuardId) {
    maker.send(ToExchange::Present { guard, term: maker.term(), until: Time::NEVER });
}

fn place_guarded(maker: &mut Bot, guard: GuardId) -> Result<OrderId, Decline> {
    let ticket = Ticket { guard: Some(guard), ..sale(maker) };
    maker.place(ticket).map(|()| ticket.id)
}

#[test]
fn a_quote_moves_with_no_signature_and_a_stranger_is_pushed_prices_and_nothing_else() {
    let cluster = Cluster::up("--block-time 1s");
    let (taker, _) = cluster.trader("taker", "100 T3 1 FEE");
    let maker = &mut Bot::funded(&cluster, "maker", Side::Sell);
    let mut stranger = Bot::connect(Venue::of(&cluster), Seed::from_entropy(&[1]), Side::Buy);
    let market = maker.venue.market;
    let mut next_ask = || {
        stranger.await_message(|message| match message {
            FromExchange::Prices(pair, prices) if pair.market() == market => Some(prices.ask),
            FromExchange::Prices(_, prices) => Some(prices.bid.map(|bid| bid.inverse())),
            FromExchange::Clock(_) => None,
            _ => panic!("a stranger heard of more than prices"),
        })
    };

    let quote = Ticket { is_quote: true, ..sale(maker) };
    maker.place(quote).unwrap();
    assert_eq!(state(maker, quote.id, 1, 6), Err(OffBook::BeyondLimit));
    assert_eq!(state(maker, quote.id, 2, 9), Ok(()));
    assert!(next_ask() == Some(rate(9)));

    // A fill that leaves the best price as it was shows nowhere.
    assert_eq!(taker.json("buy 2 T2/T3 --price 20")["value"], "18");
    assert_eq!(state(maker, quote.id, 3, 8), Ok(()));
    assert!(next_ask() == Some(rate(8)));
    maker.ask(Ask::Cancel(vec![quote.id]));
    assert!(next_ask().is_none());
}

#[test]
fn orders_end_when_their_maker_falls_silent_or_disconnects_but_not_with_a_leader() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 1s");
    let maker = &mut Bot::funded(&cluster, "maker", Side::Sell);
    present(maker, GuardId(1));
    let id = place_guarded(maker, GuardId(1)).unwrap();
    maker.reconnect();
    maker.ask(Ask::Read(vec![id]));
    assert_eq!(maker.await_end(id), Cause::Disconnected);

    // Only word to the new leader can keep it for this long.
    let guard = GuardId(2);
    present(maker, guard);
    let id = place_guarded(maker, guard).unwrap();
    let first_term = maker.term();
    std::thread::scope(|scope| {
        let failover = scope.spawn(|| {
            let killed = leader(&cluster);
            kill(&cluster, &killed);
            cluster.json(&format!("cluster start {killed}"));
            await_members(&cluster);
        });
        while !failover.is_finished()
            || maker.venue.moment.time < maker.term().began + 2 * GUARD_LIFETIME
        {
            present(maker, guard);
            maker.await_clock();
        }
    });
    assert!(maker.term() > first_term);
    maker.ask(Ask::Read(vec![id]));
    assert!(matches!(maker.await_answer(Some), Answer::Open(_)));

    // The next leader never hears of this guard.
    kill(&cluster, &leader(&cluster));
    maker.reconnect();
    maker.ask(Ask::Read(vec![id]));
    assert_eq!(maker.await_end(id), Cause::Disconnected);
    assert_eq!(place_guarded(maker, guard), Err(Decline::Disconnected));

    let timed = sale(maker);
    maker.place(timed).unwrap();
    let deadline = Some(maker.venue.moment.time + Duration::from_secs(1));
    maker.ask(Ask::Timer { name: 1, deadline });
    assert_eq!(maker.await_end(timed.id), Cause::TimerFired);

    cluster.json("ledger set --stalled true");
    maker.reconnect();
    let brief =
        Ticket { deadline: maker.venue.moment.time + Duration::from_secs(3), ..sale(maker) };
    maker.place(brief).unwrap();
    assert_eq!(maker.await_end(brief.id), Cause::Expired);
}

#[test]
fn a_higher_fee_ends_a_taker_that_was_signed_for_less_and_no_maker() {
    let cluster = Cluster::up("--block-time 500ms");
    let maker = &mut Bot::funded(&cluster, "maker", Side::Sell);
    let taker = &mut Bot::funded(&cluster, "taker", Side::Buy);
    maker.reconnect();
    let resting = sale(maker);
    maker.place(resting).unwrap();
    cluster.json("operator set-fee 0.0051");

    let charter = block_on(async { cluster.ledger().status().await }).unwrap().charter;
    let raised = Fee::new(51).unwrap();
    taker.reconnect();
    while charter.fee_at(taker.venue.moment.height) != raised {
        taker.await_clock();
    }
    for (max_fee, cause) in [(Fee::new(24).unwrap(), Cause::FeeRaised), (raised, Cause::Filled)] {
        let ticket = Ticket { max_fee, ..taker.ticket(Side::Buy, 10, 7, Kind::GoodTillTime) };
        taker.place(ticket).unwrap();
        assert_eq!(taker.await_end(ticket.id), cause);
    }
    assert_eq!(maker.await_end(resting.id), Cause::Filled);
}

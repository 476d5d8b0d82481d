//! Reproduces the orders' part of `tests/vectors/vectors.json`, which a Python program computed.

#[expect(dead_code, reason = "other tests share it")]
mod common;

use std::sync::Arc;

use serde_json::Value;
use veil_api::trading::{Challenge, Rejection};
use veil_market::{
    Answer, Ask, Cause, Decline, Ended, Era, ExchangeId, GatewayRequest, GuardId, Kind, LimitOrder,
    Market, Moment, Open, OrderId, Progress, Rate, Reply, Request, Row, SentOpen, Set, Side,
    SignedAnswer, SignedListing, Term, Ticket, Time, ToExchange,
};
use veil_protocol::{
    Asset, ChainId, Encoded, Fee, Note, PublicKey, Rules, RulesVersion, Salt, SigningKey,
};

use crate::common::{assert_listed, decoded, encoded, vectors};

const NOW: u64 = 1_800_000_000_000_000;
const ERA: Era = Era(77);
const EXCHANGE: ExchangeId = ExchangeId(3);
const MOMENT: Moment = Moment { era: ERA, time: Time(NOW), height: 800 };
const MARKET: Market = Market { base: Asset(36), quote: Asset(35) };

fn vector(name: &str) -> Value {
    vectors()["exchange"][name].take()
}

fn chain() -> ChainId {
    ChainId(decoded(&vectors()["chain"]))
}

fn trader() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn receipt_key() -> PublicKey {
    SigningKey::from_bytes(&[3; 32]).public()
}

fn rate(quote: u64, base: u64) -> Rate {
    Rate::new(quote.into(), base.into()).unwrap()
}

fn message(index: usize) -> Vec<u8> {
    hex::decode(vector("messages")[index].as_str().unwrap()).unwrap()
}

fn open(index: usize) -> Arc<Open> {
    let Ok(ToExchange::Open(SentOpen::Plain(open))) = ToExchange::decode(&message(index)) else {
        panic!("message {index} is no `Open`");
    };
    open
}

fn quote() -> Ticket {
    Ticket {
        trader: trader().public(),
        id: OrderId(1),
        exchange: EXCHANGE,
        note: open(0).signed.order.head.posted_key(),
        attempt: 2,
        request_tag: 0xABCD_1234,
        order: LimitOrder {
            market: MARKET,
            side: Side::Sell,
            size: 1_000_000,
            price: rate(7, 3),
            kind: Kind::PostOnly,
            expiry: 900,
        },
        is_quote: true,
        is_fill_or_kill: false,
        show: None,
        may_self_trade: false,
        stop: None,
        guard: Some(GuardId(6)),
        replaces: None,
        max_fee: Fee::ZERO,
        fee_budget: 0,
        era: ERA,
        as_of: Time(NOW),
        open_by: Time(NOW + 10_000_000),
        deadline: Time(NOW + 1_000_000_000),
    }
}

fn request(ask: Ask) -> GatewayRequest {
    let request = Request { trader: trader().public(), era: ERA, as_of: Time(NOW), nonce: 9, ask };
    GatewayRequest::new(request.sign(&chain(), &trader()).into(), &chain(), &trader())
}

#[test]
fn a_quote_and_a_stop_that_another_program_signed_are_valid() {
    let rules = Rules {
        chain: chain(),
        fee: Fee::new(8).unwrap(),
        operator: PublicKey([0; 32]),
        version: RulesVersion::Fifth,
    };
    let stop = Ticket {
        id: OrderId(2),
        order: LimitOrder {
            market: Market { quote: Asset::FEE, ..MARKET },
            side: Side::Buy,
            size: 30,
            price: rate(5, 2),
            kind: Kind::ImmediateOrCancel,
            expiry: 901,
        },
        is_quote: false,
        is_fill_or_kill: true,
        stop: Some(rate(9, 4)),
        guard: None,
        replaces: Some(OrderId(1)),
        max_fee: Fee::new(16).unwrap(),
        fee_budget: 1024,
        ..quote()
    };
    for (index, ticket) in [quote(), stop].into_iter().enumerate() {
        assert!(open(index).ticket == ticket, "ticket {index} differs");
        assert_eq!(open(index).check(&rules), Ok(()));
    }
}

#[test]
fn a_traders_other_messages_match() {
    let challenge =
        Challenge { chain: chain(), exchange: EXCHANGE, is_bound: true, nonce: [2; 32] };
    assert_eq!(hex::encode(challenge.sign(&trader()).signature), vector("sign_in"));

    let until = Time(NOW + 1_000_000);
    let asks = [
        Ask::Cancel(vec![OrderId(1), OrderId(2)]),
        Ask::Sweep(Some(MARKET.pair())),
        Ask::Timer { name: 7, deadline: Some(until) },
        Ask::Read(vec![OrderId(1)]),
        Ask::List { from: OrderId(2) },
    ];
    let requests = asks.map(request);
    assert_eq!(Value::from_iter(requests.iter().map(encoded)), vector("gateway_requests"));

    let term = Term { began: Time(NOW - 5), era: ERA };
    let set = Set { id: OrderId(1), term, revision: 4, price: rate(8, 3), total: 500, until };
    assert_eq!(ToExchange::Request(requests[0].signed.clone()).encode(), message(2));
    assert_eq!(ToExchange::Set(set).encode(), message(3));
    assert_eq!(ToExchange::Present { guard: GuardId(6), term, until }.encode(), message(4));
}

#[test]
fn each_answer_of_an_entry_matches_and_is_signed() {
    let (ticket, open) = (quote(), open(0));
    let Ticket { trader, id, .. } = ticket;
    let note = Note { head: open.signed.order.head, balances: open.balances }.commitment();
    let row = Row {
        ticket,
        ticket_hash: ticket.hash(&chain()),
        salt: Salt(*b"the salt"),
        last_step: 64,
        progress: Progress { step: 4, note, fills: 3, filled: 30, value: 70, fees: 0 },
        dated: Time(NOW + 1),
        place: 12,
        is_suspended: true,
        is_triggered: false,
    };
    let ended = Ended {
        trader,
        id,
        cause: Cause::Cancelled,
        dated: Some(row.dated),
        request_tag: Some(ticket.request_tag),
        ended: Time(NOW + 2),
        row: Some(row.clone()),
    };
    let reply = Reply::Swept { market: Some(MARKET.pair()), at: ended.ended, orders: 1 };
    let answers = [
        Answer::Open(row.clone().into()),
        Answer::Ended(ended.into()),
        Answer::Absent { trader, id },
        Answer::Declined { trader, id, ticket: row.ticket_hash, reason: Decline::Late },
        Answer::Undecided { trader, id },
        Answer::Replied { trader, nonce: 9, reply },
    ];
    for (index, answer) in answers.into_iter().enumerate() {
        let signed: SignedAnswer = decoded(&vector("answers")[index]);
        assert!(signed.answer == answer, "answer {index} differs");
        assert_eq!(signed.stamp.moment, MOMENT);
        assert!(signed.is_under_stamp() && signed.stamp.is_signed(&chain(), &receipt_key()));
    }
}

#[test]
fn a_listing_is_signed_and_gives_the_same_homes() {
    let signed: SignedListing = decoded(&vector("listing"));
    assert!(signed.is_signed(&chain(), &receipt_key()));
    let directory = &signed.listing.directory;
    assert_eq!(directory.exchanges[&EXCHANGE][0].address, "example.com:7003");
    let home = |base| directory.home(Market { base: Asset(base), quote: Asset::FEE }.pair());
    assert_eq!(home(1), Some(EXCHANGE));
    assert_eq!(Value::from_iter((2..10).map(|base| home(base).unwrap().0)), vector("homes"));
    let rules = signed.listing.rules[0];
    assert!(rules.tick == Some(rate(7, 3)) && rules.lot.get() == 10 && rules.halted);
}

#[test]
fn the_page_numbers_every_cause_and_rejection_as_the_code_does() {
    assert_listed::<Cause>("Ending");
    assert_listed::<veil_market::BadTicket>("Bad ticket");
    assert_listed::<veil_market::OffBook>("Off the book");
    assert_listed::<veil_market::RequestFault>("Request fault");
    assert_listed::<Decline>("Decline");
    assert_listed::<Rejection>("Rejection");
    assert_listed::<veil_market::Flaw>("Flaw");
    assert_listed::<veil_market::Misfit>("Misfit");
    assert_listed::<Kind>("Kind");
}

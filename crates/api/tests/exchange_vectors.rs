//! Holds the exchange's part of `docs/spec/wire.md` true, against the vectors of `tests/vectors`.

mod common;

use serde_json::Value;
use veil_api::exchange::{
    Answer, Chain, Change, Conditions, Ending, Event, Fill, Flaw, Kind, LeaseId, LeaseStep,
    LimitOrder, Market, Misfit, OrderId, Placement, Prices, Rate, Rejection, Renewal, Reply,
    Report, Repricing, Request, Rules, SIGN_IN_DOMAIN, Side,
};
use veil_protocol::{Asset, ChainId, Encoded, Fee, SigningKey};

use self::common::{assert_listed, decoded, encoded, receipt, vectors};

const MARKET: Market = Market { base: Asset(36), quote: Asset(35) };
const ONE: OrderId = OrderId(1);
const LEASE: LeaseId = LeaseId(9);
const TWO: OrderId = OrderId(2);

fn rate(quote: u128, base: u128) -> Rate {
    Rate::new(quote, base).unwrap()
}

fn sale() -> LimitOrder {
    let (price, kind) = (rate(7, 3), Kind::PostOnly);
    LimitOrder { market: MARKET, side: Side::Sell, size: 1_000_000, price, kind, expiry: 900 }
}

fn chains(vectors: &Value) -> [Chain; 2] {
    [0, 1].map(|at| decoded(&vectors["exchange"]["chains"][at]))
}

fn all_encoded<T: Encoded>(values: impl IntoIterator<Item = T>) -> Value {
    values.into_iter().map(|value| hex::encode(value.encode())).collect()
}

#[test]
fn a_sign_in_and_every_link_of_a_chain_from_the_page_are_accepted() {
    let vectors = vectors();
    let (id, fee): (ChainId, _) = (decoded(&vectors["chain"]), Fee::new(24).unwrap());
    let signature = SigningKey::from_bytes(&[1; 32]).sign(SIGN_IN_DOMAIN, &(id, [2u8; 32]));
    assert_eq!(encoded(&signature), vectors["exchange"]["sign_in"]);
    assert!(chains(&vectors)[0].order == sale());
    for chain in chains(&vectors) {
        assert_eq!((chain.check(fee), chain.links.len()), (Ok(()), 3));
        assert!((0..3).all(|link| chain.signed(link, fee).unwrap().is_signed(&id)));
    }
}

#[test]
fn every_request_matches_the_vectors() {
    let vectors = vectors();
    let [selling, buying] = chains(&vectors);
    let placed =
        |id, replaces, chain: &Chain| Placement { id, replaces, chain: chain.clone() }.into();
    let (lifetime_ms, shown) = (Some(60_000), Some(rate(5, 2)));
    let conditions = Conditions { lifetime_ms, replaced_after: Some(3), shown, self_trade: true };
    let repricing = Repricing { id: ONE, revision: 4, price: rate(8, 3) };
    let place = Change::Place(placed(TWO, None, &buying), conditions);
    let requests = [
        Request::Place(placed(ONE, None, &selling)),
        Request::Cancel(ONE),
        Request::Order(ONE),
        Request::Orders { ended: true, from: TWO },
        Request::Fills { order: ONE, from: 3 },
        Request::Prices(MARKET),
        Request::PlaceWith(placed(TWO, Some(ONE), &buying), conditions),
        Request::Renew(Renewal { id: ONE, after_fills: 3, chain: selling }.into()),
        Request::Resolve(ONE),
        Request::CancelAll(Some(MARKET)),
        Request::CancelAfter(lifetime_ms),
        Request::Markets { after: None },
        Request::Watch(MARKET),
        Request::Reprice(repricing),
        Request::Batch(vec![place, Change::Reprice(repricing), Change::Cancel(ONE)]),
        Request::CancelOnDisconnect(LeaseStep::End(LEASE)),
        Request::CancelOnDisconnect(LeaseStep::Renew { id: LEASE, until: 5000 }),
        Request::CancelOnDisconnect(LeaseStep::Open),
        Request::CancelOnDisconnect(LeaseStep::Cover(LEASE, vec![ONE, TWO])),
        Request::CancelAfterOn { timer: 7, ms: lifetime_ms },
        Request::Traded { from: TWO },
        Request::Rules(MARKET),
        Request::FillTimes { order: ONE, from: 3 },
    ];
    assert_eq!(all_encoded(requests), vectors["exchange"]["requests"]);
}

#[test]
fn every_answer_and_event_matches_the_vectors() {
    let vectors = vectors();
    let (note, ending) = (chains(&vectors)[0].nullifier(0), Some(Ending::Cancelled));
    let report = Report { id: ONE, order: sale(), fills: 3, filled: 5, value: 6, note, ending };
    let (receipt, leg) = (receipt(&vectors), decoded(&vectors["actions"][0]["legs"][0]["posted"]));
    let fill =
        Fill { order: ONE, index: 3, size: 5, value: 6, fee: Fee::new(12).unwrap(), receipt, leg };
    let prices = Prices { bid: None, ask: Some(rate(7, 3)) };
    let replies = [
        Reply::Order(report.clone()),
        Reply::Orders(vec![report.clone()]),
        Reply::Fills(vec![fill.clone()]),
        Reply::Prices(prices),
        Reply::Cancelled(vec![ONE, TWO]),
        Reply::Markets(vec![(MARKET, prices)]),
        Reply::Done,
        Reply::Batch(vec![Ok(Some(report.clone())), Ok(None), Err(Rejection::WouldTake)]),
        Reply::Lease { id: LEASE, now: 1000 },
        Reply::Rules(Rules {
            tick: Some(rate(7, 3)),
            least: Some(5),
            ..Rules::usual(MARKET, [8, 6])
        }),
        Reply::Times(vec![1000]),
    ];
    let results = replies.map(Ok).into_iter().chain([Err(Rejection::Malformed("why".into()))]);
    assert_eq!(all_encoded(results.map(Answer)), vectors["exchange"]["answers"]);
    let events = [Event::Filled(fill.into()), Event::Ended(report), Event::Prices(MARKET, prices)];
    assert_eq!(all_encoded(events), vectors["exchange"]["events"]);
}

#[test]
fn the_page_numbers_every_ending_and_rejection_as_the_code_does() {
    assert_listed::<Ending>("Ending");
    assert_listed::<Rejection>("Rejection");
    assert_listed::<Flaw>("Flaw");
    assert_listed::<Misfit>("Misfit");
    assert_listed::<Kind>("Kind");
}

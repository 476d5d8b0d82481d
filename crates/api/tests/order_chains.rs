//! What a dishonest operator can get out of a signed chain of orders.

use veil_api::exchange::{Chain, Kind, LimitOrder, Market, Rate, Side};
use veil_protocol::{Asset, Balances, Digest, Fee, Fill, Lock, Nullifier, SlotIndex};

const SIZE: u64 = 40;
const LINKS: usize = 4;

/// A fee takes the slot back under the ceiling, so the next link's must be lower by as much.
#[test]
fn no_link_of_a_purchase_of_the_fee_token_fills_past_its_size() {
    let order = LimitOrder {
        market: Market { base: Asset::FEE, quote: Asset(1) },
        side: Side::Buy,
        size: SIZE,
        price: Rate::new(3, 1).unwrap(),
        kind: Kind::GoodTillTime,
        expiry: 100,
    };
    for fee_tokens in [0, 5, 1000] {
        let balances = Balances::of(fee_tokens, &[(Asset(1), 1000)]).unwrap();
        let chain = Chain {
            order,
            origin: Nullifier::MIN,
            balances,
            give_slot: SlotIndex::new(1).unwrap(),
            get_slot: SlotIndex::FEE,
            links: Vec::new(),
            last: Lock(Digest::ZERO),
        };
        assert_eq!(most_bought(&chain, 0, &balances, 0), SIZE);
    }
}

/// Tries every size of fill, at a price that leaves funds for more. None may follow the whole size.
fn most_bought(chain: &Chain, link: usize, balances: &Balances, bought: u64) -> u64 {
    let terms = chain.terms(link, Fee::new(8).unwrap()).unwrap();
    let fills = (0..=SIZE).flat_map(|get| [Fee::ZERO, terms.max_fee].map(|fee| (get, fee)));
    let outcomes = fills.filter(|_| link < LINKS).filter_map(|(get, fee)| {
        let (_, successor) = terms.fill(balances, Fill { give: get, get, fee }).ok()?;
        assert!(bought < SIZE, "link {link} filled after the whole size");
        Some(most_bought(chain, link + 1, &successor, bought + get))
    });
    outcomes.max().unwrap_or(bought)
}

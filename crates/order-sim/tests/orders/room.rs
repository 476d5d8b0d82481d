//! Sales whose proceeds take up much of a slot, as those in a token of 18 decimals do.

use veil_desk::{Placement, Quote, Wish};
use veil_market::Side::{Buy, Sell};
use veil_order_sim::wishes::*;
use veil_order_sim::{Device, World};

use super::scene::*;

/// The price at which a token brings in 10^18 base units. A slot holds 18.4 times that.
const COIN: u64 = 1_000_000_000_000;

/// The seller has too few tokens for a quote to be signed at a multiple of its amount.
fn seller_and_buyer() -> (World, Device, Device) {
    let mut world = World::at_level(1, 1, super::LEVEL);
    let seller = world.trader(&[(FEE, 100 * UNIT), (ETH, 40 * UNIT)]);
    let buyer = world.trader(&[(FEE, 100 * UNIT), (USDC, 18 * COIN * UNIT)]);
    (world, seller, buyer)
}

/// Returns how much the buyer has bought so far, in base units.
fn buy(world: &mut World, buyer: Device, request_id: &str, order: Placement) -> u128 {
    place(world, buyer, request_id, order);
    world.run(ms(500));
    world.desk(buyer).balance(ETH).available
}

#[test]
fn a_replacement_gets_both_the_funds_and_the_room_that_it_lacks() {
    // The old note has 5 left, so only the first lacks tokens to sell.
    for size in [6, 5] {
        let (mut world, seller, buyer) = seller_and_buyer();
        let sale = place(&mut world, seller, "sale", limit(Sell, 6, 2 * COIN));
        buy(&mut world, buyer, "part", immediate(Buy, 1, 2 * COIN));
        let again = Wish::Replace { order: sale.id, price: None, size: Some(size * UNIT) };
        done(&world.ask(seller, "again", again).outcome);
        let bought = buy(&mut world, buyer, "rest", immediate(Buy, 7, 2 * COIN));
        assert_eq!(bought, ((1 + size) * UNIT).into());
        world.settle();
    }
}

#[test]
fn a_quote_far_above_its_limit_sells_its_whole_amount() {
    // A purchase of 4 uses up the room of the first row at once.
    for purchases in [&[1, 1, 1, 1, 1][..], &[4, 2]] {
        let (mut world, seller, buyer) = seller_and_buyer();
        let far = Quote { limit: price(COIN), ..quote(Sell, 5, 3 * COIN) };
        done(&parts(world.ask(seller, "quote", set([("ask", Some(far))])))[0]);
        let mut bought = 0;
        for (turn, size) in purchases.iter().enumerate() {
            bought = buy(&mut world, buyer, &format!("{turn}"), immediate(Buy, *size, 3 * COIN));
        }
        assert_eq!(bought, (5 * UNIT).into());
        world.settle();
    }
}

//! Plays busy traders of many shapes, and prints each one's waits in round trips and its moves.
//! The waits are the median, the p99 and the longest.
//!
//!     cargo run --release -p veil-order-sim --example busy [PART_OF_NAME [SEED [TRADES]]]

use rayon::prelude::*;
use veil_order_sim::traffic::{Role, Shape, Sides, Sizes};

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize| args.get(at).map(|text| text.parse::<u64>().expect("a number"));
    let hot = Shape {
        seed: number(1).unwrap_or(1),
        trades: number(2).map_or(Shape::HOT.trades, |trades| trades as usize),
        ..Shape::HOT
    };
    let stocked = |stock| Shape { stock, shared_stock: stock, ..hot };
    let maker = Shape { role: Role::Maker(3), rate: 200.0, trades: hot.trades / 2, ..stocked(30) };
    let dealer = Shape { role: Role::Dealer, rate: 2500.0, ..hot };
    let planned = Shape { is_planned: true, ..stocked(30) };
    let shapes = [
        ("planned taker, hot", planned),
        ("planned taker, 20 markets", Shape { markets: 20, ..planned }),
        ("planned dealer, hot", Shape { role: Role::Dealer, ..planned }),
        ("planned dealer, 20 markets", Shape { role: Role::Dealer, markets: 20, ..planned }),
        ("taker, 100 markets", Shape { markets: 100, stock: 30, shared_stock: 300, ..hot }),
        ("taker, 100 thin markets", Shape { markets: 100, stock: 2, rate: 2000.0, ..hot }),
        ("taker, hot", hot),
        ("taker, middling", Shape { rate: 60.0, trades: hot.trades / 8, ..hot }),
        ("taker, tight", stocked(20)),
        ("taker, tight and slower", Shape { rate: 1000.0, ..stocked(5) }),
        ("taker, uniform", Shape { sizes: Sizes::Uniform, ..stocked(100) }),
        ("taker, rare giants", Shape { sizes: Sizes::RareGiants, ..stocked(6) }),
        ("taker, growing", Shape { sizes: Sizes::Growing, ..stocked(100) }),
        ("taker, runs", Shape { sides: Sides::Runs(1500), ..stocked(300) }),
        ("taker, batches", Shape { batch: 100, rate: 2500.0, ..stocked(100) }),
        ("taker, equal", Shape { sizes: Sizes::Equal, ..hot }),
        ("taker, 10 markets", Shape { markets: 10, stock: 30, shared_stock: 100, ..hot }),
        ("maker, 100 markets", Shape { markets: 100, shared_stock: 1000, rate: 1000.0, ..maker }),
        (
            "maker, 100 thin markets",
            Shape { markets: 100, stock: 12, shared_stock: 450, rate: 1000.0, ..maker },
        ),
        ("dealer, hot", dealer),
        ("dealer, 20 markets", Shape { markets: 20, stock: 30, ..dealer }),
        ("dealer, 20 tight markets", Shape { markets: 20, stock: 30, shared_stock: 30, ..dealer }),
        ("dealer, 100 markets", Shape { markets: 100, stock: 30, shared_stock: 300, ..dealer }),
        ("maker, hot", maker),
        ("maker, rich", Shape { stock: 3000, shared_stock: 3000, ..maker }),
    ];
    let wanted = shapes.iter().filter(|(name, _)| args.first().is_none_or(|it| name.contains(it)));
    wanted.par_bridge().for_each(|(name, shape)| println!("{name}: {}", shape.play()));
}

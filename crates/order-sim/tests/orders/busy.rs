//! A busy trader keeps up while its funds cover its orders in flight. The example `busy` plays more shapes.

use veil_order_sim::traffic::{Role, Shape, Sides, Sizes};

const SHORT: Shape =
    Shape { trades: 1500, rate: 1500.0, stock: 12, shared_stock: 12, ..Shape::HOT };

#[track_caller]
fn keeps_up(shape: Shape, late_moves: f64) {
    let figures = shape.play();
    assert!(figures.trades > shape.trades * 9 / 10, "{figures}");
    assert!(figures.unfilled == 0 && figures.p99_wait < 5.0, "{figures}");
    assert!(figures.late_moves < late_moves, "{figures}");
}

#[test]
fn a_taker_keeps_up_in_one_hot_market() {
    keeps_up(SHORT, 0.05);
}

/// One note cannot carry their orders, though few of those come in any one round trip.
#[test]
fn traders_with_about_one_order_in_flight_seldom_wait_for_a_note() {
    let middling = Shape { trades: 400, rate: 60.0, ..Shape::HOT };
    let dealer = Shape { role: Role::Dealer, rate: 30.0, ..middling };
    for shape in [middling, Shape { markets: 3, ..middling }, dealer] {
        let figures = shape.play();
        assert!(figures.failed == 0 && figures.p99_wait < 2.5, "{figures}");
        assert!(figures.moves < 0.1 && figures.late_moves < 0.05, "{figures}");
    }
}

#[test]
fn a_rare_large_order_does_not_hold_up_the_small_ones() {
    keeps_up(Shape { sizes: Sizes::RareGiants, stock: 6, shared_stock: 6, ..SHORT }, 0.15);
}

#[test]
fn a_taker_keeps_up_with_long_runs_on_one_side() {
    keeps_up(Shape { sides: Sides::Runs(300), stock: 60, shared_stock: 60, ..SHORT }, 0.05);
}

#[test]
fn a_taker_keeps_up_in_many_markets() {
    keeps_up(Shape { markets: 30, shared_stock: 40, ..SHORT }, 0.1);
}

/// Its quotes keep their notes for twice as long as a taker's orders do.
#[test]
fn a_dealer_keeps_up_in_one_market_or_many() {
    let dealer = Shape { role: Role::Dealer, trades: 2000, rate: 1000.0, ..Shape::HOT };
    keeps_up(dealer, 0.05);
    keeps_up(Shape { markets: 100, stock: 30, shared_stock: 300, ..dealer }, 0.05);
}

#[test]
fn a_maker_who_turns_its_funds_over_keeps_its_quotes_full() {
    let maker = Shape { role: Role::Maker(3), rate: 200.0, stock: 30, shared_stock: 30, ..SHORT };
    let figures = maker.play();
    assert!(figures.unfilled < figures.trades / 40 && figures.p99_wait < 8.0, "{figures}");
    assert!(figures.failed == 0 && figures.late_moves < 0.06, "{figures}");
}

//! From the old engine to the present one.

use super::engine::Engine as OldEngine;
use crate::engine::{Deal, Engine, OpenOrder, Standing};

/// Fills `engine`, which is new, with every open order, ended order and unanswered match of `old`.
pub fn convert(old: OldEngine, mut engine: Engine) -> Engine {
    engine.import_counters(old.height, old.arrivals);
    for (key, order) in old.open {
        let (large_links, note) = (Some(order.large_links(old.rules.fee)), order.note());
        engine.import_open(OpenOrder {
            large_links,
            standing: if order.waiting { Standing::Waiting } else { Standing::Matched },
            receipted: order.receipted,
            ahead: order.ahead,
            note,
            value: order.fills.iter().map(|fill| fill.value).fold(0, u64::saturating_add),
            fills: order.fills,
            in_flight: order.in_flight,
            taking: order.taking,
            refused_before: order.barred,
            ending: order.ending,
            ..OpenOrder::new(key, order.chain, old.rules.fee, order.place.arrival, 0)
        });
    }
    let mut ended = old.ended;
    for key in ended.with_fills.iter().chain(&ended.unfilled) {
        if let Some((report, fills)) = ended.orders.remove(key) {
            engine.import_ended(*key, report, fills);
        }
    }
    for made in old.in_flight {
        let deal = Deal { fills: made.deal.fills, after: made.deal.after };
        engine.import_match(made.orders, made.legs, deal, made.first);
    }
    engine.finish_import();
    engine
}

//! Whether an exchange told both sides of each match the truth, once, and let go of their funds.

use std::collections::BTreeSet;

use super::service::trades;
use crate::record::{Fill, Intent, Order, Record};

/// Fewer than this after the last fault, and the exchange has not come back.
const LATER_FILLS_MIN: usize = 20;

pub(super) fn wrong_fills(record: &Record) -> Vec<String> {
    let in_orders = record.orders.iter().filter_map(|order| {
        order_flaw(order).map(|flaw| format!("an order of trader {} {flaw}", order.owner))
    });
    let in_matches = Order::by_place(&record.orders).into_iter().filter_map(|(place, sides)| {
        let agreed = matches!(sides[..], [(one, its), (other, others)]
            if one.sells != other.sells && same_trade(its, others));
        (!agreed).then(|| format!("the match at {place:?} has no one seller and buyer who agree"))
    });
    in_orders.chain(in_matches).chain(idle_afterwards(record)).collect()
}

fn same_trade(one: &Fill, other: &Fill) -> bool {
    (one.size, one.value, &one.receipt) == (other.size, other.value, &other.receipt)
}

fn order_flaw(order: &Order) -> Option<&'static str> {
    let is_listed = |fill: &Fill| {
        order.fills.get(fill.index as usize).is_some_and(|listed| same_trade(listed, fill))
    };
    let keeps_price = |fill: &Fill| match order.sells {
        true => fill.value >= fill.size * order.price,
        false => fill.value <= fill.size * order.price,
    };
    let is_promised =
        |fill: &Fill| fill.receipt.legs.iter().any(|leg| leg.nullifier == fill.nullifier);
    if order.fills.iter().map(|fill| fill.size).sum::<u64>() != order.filled {
        Some("has fills that do not add up to its report")
    } else if order.filled > order.size || !order.fills.iter().all(keeps_price) {
        Some("was filled beyond its size or price")
    } else if !order.fills.iter().all(is_promised) {
        Some("was given the receipt of another match")
    } else if !order.announced.iter().all(is_listed) {
        Some("lost or changed a fill that was announced")
    } else {
        None
    }
}

fn idle_afterwards(record: &Record) -> Option<String> {
    let traffic_end_ms = trades(record).map(|trade| trade.sent_ms).max()?;
    let met = record.faults.iter().filter(|fault| fault.start_ms < traffic_end_ms);
    let calm_ms = met.map(|fault| fault.end_ms).max().unwrap_or(0);
    let fills = record.orders.iter().flat_map(|order| &order.fills);
    let later = fills.filter(|fill| fill.heard_ms > calm_ms).count();
    (!record.orders.is_empty() && later < LATER_FILLS_MIN)
        .then(|| format!("only {later} fills came after the last fault"))
}

/// Every order ends when it is cancelled, and the note that the fills lead to can be spent.
pub(super) fn stuck_funds(record: &Record) -> Vec<String> {
    let mut stuck: BTreeSet<_> = record.orders.iter().map(|order| order.owner).collect();
    for (request, _) in record.receipts() {
        if let Intent::Withdrawal(side) = request.intent {
            stuck.remove(&side.owner);
        }
    }
    let troubles = record.orders.iter().filter_map(|order| {
        Some(format!("an order of trader {}: {}", order.owner, order.trouble.as_ref()?))
    });
    troubles.chain(stuck.iter().map(|owner| format!("trader {owner} could not withdraw"))).collect()
}

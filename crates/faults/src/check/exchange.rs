//! Whether an exchange told both sides of each match the truth, once, and let go of their funds.

use std::collections::BTreeSet;

use super::service::{faults_at, trades};
use crate::record::{FaultKind, Fill, Found, Intent, Order, Record};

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
    in_orders
        .chain(in_matches)
        .chain(expired_in_calm(record))
        .chain(idle_afterwards(record))
        .collect()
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
    let traded: u64 = order.fills.iter().map(|fill| fill.size).sum();
    if traded > order.filled {
        Some("had a fill after its cancel was done")
    } else if traded < order.filled {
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

fn expired_in_calm(record: &Record) -> impl Iterator<Item = String> {
    record.orders.iter().filter_map(|order| {
        let wait = order.expired_ms.as_ref()?;
        let met_fault = faults_at(record, wait.start).next().is_some()
            || record.faults.iter().any(|fault| wait.contains(&fault.start_ms));
        (!met_fault)
            .then(|| format!("an order of trader {} expired unopened with no fault", order.owner))
    })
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

/// A break takes an order off the book until its owner resumes it, and nothing else does. A recovery ends it.
pub(super) fn lost_orders(record: &Record) -> Vec<String> {
    let Some(vigil) = record.vigil else { return Vec::new() };
    let had_break = vigil.resumed_ms.is_some();
    let open =
        |is_suspended: bool| Found { is_open: true, is_suspended, is_on_book: !is_suspended };
    let mut faults = record.faults.iter().filter(|fault| fault.start_ms > vigil.rested_ms);
    let mut breaches = Vec::new();
    if faults.clone().any(|fault| fault.kind == FaultKind::Recovered) {
        let ended = Found { is_open: false, is_suspended: false, is_on_book: false };
        let outlived = [vigil.before, vigil.after].into_iter().filter(|found| *found != ended);
        return outlived.map(|found| format!("after a recovery, an order is {found:?}")).collect();
    }
    if !had_break && faults.any(|fault| fault.kind == FaultKind::PowerCut) {
        breaches.push("the sequencers did not take a power cut for a break".into());
    }
    if had_break && vigil.majority_lost_ms.is_none() {
        breaches.push("orders were suspended, though most sequencers kept running".into());
    }
    if vigil.before != open(had_break) {
        breaches.push(format!("after the storm, a resting order is {:?}", vigil.before));
    }
    if vigil.after != open(false) {
        breaches.push(format!("in the end, a resting order is {:?}", vigil.after));
    }
    breaches
}

//! With `ORDER_SIM_TRACE` set, a run prints what happens, to find out why its seed fails.

use std::sync::LazyLock;
use std::time::Duration;

use veil_desk::{Effect, Outcome, Wish};
use veil_market::{Answer, Event};

static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("ORDER_SIM_TRACE").is_some());

pub(crate) fn trace(now: Duration, line: impl FnOnce() -> Option<String>) {
    if let Some(line) = IS_ON.then(line).flatten() {
        println!("{:10.4} {line}", now.as_secs_f64());
    }
}

pub(crate) fn show_wish(wish: &Wish) -> String {
    match wish {
        Wish::Place(place) => format!("{:?} {} {:?}", place.side, place.size, place.kind),
        Wish::Replace { order, .. } => format!("replace {order}"),
        Wish::Cancel { order, is_hard } => format!("cancel {order}, hard: {is_hard}"),
        Wish::Sweep { market, is_hard } => format!("sweep {market:?}, hard: {is_hard}"),
        Wish::Timer { after_ms } => format!("timer {after_ms:?}"),
        Wish::Quotes(changes) => format!("{} quotes", changes.len()),
        Wish::Borrow { .. } => "borrow".into(),
        Wish::CancelQuotes(market) => format!("cancel the quotes of {market:?}"),
        Wish::Resume(orders) => format!("resume {} orders", orders.len()),
        Wish::Reserve => "reserve".into(),
    }
}

pub fn show_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Done(Effect::Order(order)) => {
            format!("done, {} {:?} with {} fills", order.id, order.status, order.traded.fills)
        }
        Outcome::Done(Effect::Quotes(parts)) => {
            Vec::from_iter(parts.iter().map(show_outcome)).join("; ")
        }
        Outcome::Done(_) => "done".into(),
        Outcome::Refused(reason) => format!("refused, {reason}"),
        Outcome::Failed(failure) => format!("failed, {failure}"),
        Outcome::Unknown => "unknown".into(),
    }
}

pub(crate) fn show_event(event: &Event) -> Option<String> {
    Some(match event {
        Event::Answer(Answer::Open(row)) => {
            let (id, replaces) = (row.ticket.id, row.ticket.replaces.map(|id| id.to_string()));
            format!("{id} is open with {} fills, replacing {replaces:?}", row.progress.fills)
        }
        Event::Answer(Answer::Ended(end)) => {
            format!("{} has ended as {:?}, opened: {}", end.id, end.cause, end.dated.is_some())
        }
        Event::Answer(Answer::Absent { id, .. }) => format!("{id} is absent"),
        Event::Answer(Answer::Declined { id, reason, .. }) => format!("{id} is declined: {reason}"),
        Event::Traded(trade) => format!("{} takes from {}", trade.taker.id, trade.maker.id),
        Event::Break => "a break".into(),
        Event::Resumed => "resumed".into(),
        _ => return None,
    })
}

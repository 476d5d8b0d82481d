//! Whether a receipt path that is offered more than it can carry sheds the rest, and keeps working.
//!
//! The limits lie far from what a sound cluster does and from what a collapsed one does, so that a
//! busy machine cannot tip them.

use std::ops::Range;

use super::service::{reaction_ms, reasons, trades};
use crate::record::{Answer, Fault, Record, Request};

/// A receipt or a refusal that takes longer has stood in a queue.
const WAIT_MS_MAX: u64 = 2500;
/// The share of trades that must be served within that time.
const SERVED_PERCENT_MIN: usize = 90;
/// The least share of the capacity that must go to receipts.
const USED_PERCENT_MIN: u64 = 25;
/// When service must be back, counted from the end of the burst.
const RETURNED_MS: Range<u64> = 4000..10_000;
/// The kinds of refusal for a full queue and for a backlog of batches.
const OVERLOADED: [&str; 3] = ["overloaded", "proving_backlog", "posting_backlog"];

/// An overload of the receipt path.
pub(super) struct Burst {
    capacity: u32,
    /// Its last stretch that no other fault disturbs. A collapse that such a fault sets off lasts for
    /// as long as the overload does, so it shows here.
    undisturbed: Range<u64>,
    /// The part of that in its second half. The first is left for noticing the overload.
    settled: Range<u64>,
}

/// Every burst, unless another fault hides how it ends.
pub(super) fn bursts(record: &Record) -> impl Iterator<Item = Burst> {
    record.faults.iter().filter_map(|burst| {
        let Fault { start_ms, end_ms, .. } = *burst;
        let others = record.faults.iter().filter(|other| other.capacity.is_none());
        let earlier = others.filter(|other| other.start_ms <= end_ms + RETURNED_MS.end);
        let calm_ms = earlier.map(|other| other.end_ms + reaction_ms(record)).max().unwrap_or(0);
        let (undisturbed, capacity) = (start_ms.max(calm_ms)..end_ms, burst.capacity?);
        let settled = start_ms.midpoint(end_ms).max(calm_ms)..end_ms;
        (calm_ms + WAIT_MS_MAX < end_ms).then_some(Burst { capacity, undisturbed, settled })
    })
}

/// A run that passed over a burst would pass without having shown anything.
pub(super) fn unjudged_bursts(record: &Record) -> Vec<String> {
    let played = record.faults.iter().filter(|fault| fault.capacity.is_some()).count();
    let hidden = played - bursts(record).count();
    Vec::from_iter(
        (hidden > 0).then(|| format!("another fault hid the end of {hidden} of {played}")),
    )
}

fn sent_in(record: &Record, time: Range<u64>) -> impl Iterator<Item = &Request> + Clone {
    trades(record).filter(move |trade| time.contains(&trade.sent_ms))
}

fn has_receipt(trade: &&Request) -> bool {
    matches!(trade.answer, Answer::Receipt(_))
}

/// How many of `trades` were not served as `is_served` asks and in time, if too many were not.
fn ill_served<'a>(
    trades: impl Iterator<Item = &'a Request> + Clone,
    is_served: fn(&&Request) -> bool,
) -> Option<String> {
    let in_time = |trade: &&Request| trade.answered_ms <= trade.sent_ms + WAIT_MS_MAX;
    let (served, all) = (trades.clone().filter(is_served).filter(in_time).count(), trades.count());
    (served * 100 < all * SERVED_PERCENT_MIN).then(|| format!("{} of {all}", all - served))
}

/// Receipts are counted apart, or quick refusals would hide a queue in front of the few that pass.
pub(super) fn standing_queues(record: &Record) -> Vec<String> {
    let slow = |(time, receipted): (Range<u64>, bool)| {
        let sent = sent_in(record, time);
        let alike = sent.filter(|trade| has_receipt(trade) == receipted);
        let count = ill_served(alike, |trade| trade.answer != Answer::Unknown)?;
        let answers = if receipted { "receipts" } else { "refusals" };
        Some(format!("{count} {answers} took over {WAIT_MS_MAX} ms"))
    };
    let both = |Burst { settled, .. }| [(settled.clone(), true), (settled, false)];
    bursts(record).flat_map(both).filter_map(slow).collect()
}

/// Any other reason sends the trader, or the operator, after the wrong cause.
pub(super) fn misnamed_refusals(record: &Record) -> Vec<String> {
    let misnamed = |burst: Burst| {
        let mut reasons = reasons(sent_in(record, burst.undisturbed));
        let all: usize = reasons.values().sum();
        reasons.retain(|reason, _| !OVERLOADED.contains(reason));
        let too_many = reasons.values().sum::<usize>() * 100 > all;
        too_many.then(|| format!("of {all} refusals, these name no overload: {reasons:?}"))
    };
    bursts(record).filter_map(misnamed).collect()
}

pub(super) fn wasted_capacity(record: &Record) -> Vec<String> {
    let wasted = |Burst { capacity, settled: time, .. }| {
        let room = u64::from(capacity) * (time.end - time.start) / 1000;
        let receipts = trades(record).filter(has_receipt);
        let given = receipts.filter(|trade| time.contains(&trade.answered_ms)).count() as u64;
        (given * 100 < room * USED_PERCENT_MIN)
            .then(|| format!("{given} trades got receipts while there was room for {room}"))
    };
    bursts(record).filter_map(wasted).collect()
}

pub(super) fn slow_returns(record: &Record) -> Vec<String> {
    let slow = |Burst { settled, .. }| {
        let after = settled.end + RETURNED_MS.start..settled.end + RETURNED_MS.end;
        let count = ill_served(sent_in(record, after), has_receipt)?;
        Some(format!("{count} trades after the burst had no receipt within {WAIT_MS_MAX} ms"))
    };
    bursts(record).filter_map(slow).collect()
}

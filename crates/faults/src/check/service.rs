//! Whether the cluster took trades when it should, and refused them when it should.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::record::{Action, Answer, Fault, FaultKind, Record, Request};

/// For how long a run's least rate of trades must meet a healthy cluster.
const HEALTHY_SECONDS_MIN: u64 = 10;
/// The time in which a dead connection or prover is noticed, whatever the block time.
const NOTICE_MS: u64 = 5000;
/// On top of that, the blocks in which admission must follow a fault's start or end.
const REACTION_BLOCKS: u64 = 3;
/// The most backlog that admission lets a trade queue behind, and the age at which it must close.
const BACKLOG_BLOCKS: u64 = 17;
const HALF_DEADLINE_BLOCKS: u64 = 25;
/// A gateway answers every action within this time.
const PROMPT_MS: u64 = 5000;
/// For a ledger, sequencer or gateway. A prover's memory depends only on its batch.
const MEMORY_MIB_MAX: u64 = 1024;

pub(super) fn trades(record: &Record) -> impl Iterator<Item = &Request> + Clone {
    record.requests.iter().filter(|request| matches!(request.action, Action::Row(_)))
}

pub(super) fn reaction_ms(record: &Record) -> u64 {
    NOTICE_MS + REACTION_BLOCKS * record.block_ms
}

pub(super) fn faults_at(record: &Record, at_ms: u64) -> impl Iterator<Item = &Fault> {
    let covers = move |fault: &&Fault| {
        (fault.start_ms..=fault.end_ms + reaction_ms(record)).contains(&at_ms)
    };
    record.faults.iter().filter(covers)
}

/// When another fault meets an overload's backlog, the times at which that backlog rules out a new
/// promise: much of it is still to settle, or it is past half its deadline. An overload alone earns
/// no such time.
fn backlogged(record: &Record, overload: &Fault) -> Vec<Range<u64>> {
    let during = overload.start_ms..=overload.end_ms;
    let mut first_receipts: BTreeMap<u64, u64> = BTreeMap::new();
    for trade in trades(record).filter(|trade| during.contains(&trade.sent_ms)) {
        if let Some(final_ms) = trade.final_ms {
            let first = first_receipts.entry(final_ms).or_insert(trade.answered_ms);
            *first = trade.answered_ms.min(*first);
        }
    }
    let backlog = overload.start_ms..first_receipts.keys().last().copied().unwrap_or(0);
    let mut others = record.faults.iter().filter(|fault| fault.kind != FaultKind::Overload);
    if !others.any(|fault| backlog.contains(&fault.start_ms)) {
        return Vec::new();
    }
    let excused = |(final_ms, receipt_ms): (u64, u64)| {
        let noticed_ms = final_ms + reaction_ms(record);
        let far_from_final = receipt_ms..noticed_ms - BACKLOG_BLOCKS * record.block_ms;
        let old_from = receipt_ms + HALF_DEADLINE_BLOCKS * record.block_ms;
        [far_from_final, old_from..if old_from < final_ms { noticed_ms } else { old_from }]
    };
    first_receipts.into_iter().flat_map(excused).collect()
}

fn healthy_trades(record: &Record) -> impl Iterator<Item = &Request> {
    let overloads = record.faults.iter().filter(|fault| fault.kind == FaultKind::Overload);
    let excused: Vec<_> = overloads.flat_map(|fault| backlogged(record, fault)).collect();
    trades(record).filter(move |trade| {
        faults_at(record, trade.sent_ms).next().is_none()
            && !excused.iter().any(|time| time.contains(&trade.sent_ms))
    })
}

/// Those that got a receipt, and all.
pub(super) fn healthy_counts(record: &Record) -> (usize, usize) {
    let passed = healthy_trades(record).filter(|trade| matches!(trade.answer, Answer::Receipt(_)));
    (passed.count(), healthy_trades(record).count())
}

/// A run that is too thin or never healthy shows nothing, so it fails as well.
pub(super) fn needless_refusals(record: &Record) -> Vec<String> {
    let (passed, healthy) = healthy_counts(record);
    let times = trades(record).map(|trade| trade.sent_ms);
    let span_ms = times.clone().max().unwrap_or(0) - times.clone().min().unwrap_or(0);
    let (rate_min, mut breaches) = (record.rate_min, Vec::new());
    if (times.count() as u64) * 1000 < rate_min * span_ms {
        breaches.push(format!("fewer than {rate_min} trades a second were sent"));
    }
    if (healthy as u64) < rate_min * HEALTHY_SECONDS_MIN {
        breaches.push(format!("only {healthy} trades met a healthy cluster"));
    }
    if passed * 100 < healthy * 99 {
        breaches.push(format!("a healthy cluster refused {:?}", reasons(healthy_trades(record))));
    }
    breaches
}

/// How many of `trades` were refused for each reason.
pub(super) fn reasons<'a>(trades: impl Iterator<Item = &'a Request>) -> BTreeMap<&'a str, usize> {
    let mut reasons = BTreeMap::new();
    for trade in trades {
        if let Answer::Refused(reason) = &trade.answer {
            *reasons.entry(reason.as_str()).or_default() += 1;
        }
    }
    reasons
}

pub(super) fn rash_receipts(record: &Record) -> Vec<String> {
    let closures = record.faults.iter().filter(|fault| fault.kind == FaultKind::Closed);
    let rash = |fault: &'_ Fault| {
        let since = fault.start_ms + reaction_ms(record);
        let within = trades(record)
            .filter(|trade| since < trade.sent_ms && trade.answered_ms < fault.end_ms);
        let count = within.filter(|trade| matches!(trade.answer, Answer::Receipt(_))).count();
        (count > 0).then(|| format!("{count} trades got receipts during {}", fault.what))
    };
    closures.filter_map(rash).collect()
}

/// Only where no other fault can have kept the answer from its client.
pub(super) fn slow_refusals(record: &Record) -> Vec<String> {
    let undisturbed = |trade: &&Request| {
        let mut faults =
            faults_at(record, trade.sent_ms).chain(faults_at(record, trade.answered_ms));
        faults.all(|fault| fault.kind == FaultKind::Overload)
    };
    let refused = trades(record).filter(|trade| matches!(trade.answer, Answer::Refused(_)));
    let waits: Vec<_> = refused
        .filter(undisturbed)
        .map(|trade| trade.answered_ms.saturating_sub(trade.sent_ms))
        .collect();
    let slow = waits.iter().filter(|wait| **wait > PROMPT_MS).count();
    let breach = || format!("{slow} of {} refusals took over {PROMPT_MS} ms", waits.len());
    (slow * 100 > waits.len()).then(breach).into_iter().collect()
}

pub(super) fn swollen_nodes(record: &Record) -> Vec<String> {
    let servers = record.nodes.iter().filter(|node| !node.name.starts_with("prover"));
    let swollen = servers.filter(|node| node.peak_mib > MEMORY_MIB_MAX);
    swollen.map(|node| format!("{} used {} MiB", node.name, node.peak_mib)).collect()
}

pub(super) fn troubled_nodes(record: &Record) -> Vec<String> {
    let troubles = record
        .nodes
        .iter()
        .flat_map(|node| node.troubles.iter().map(move |trouble| (node, trouble)));
    troubles.map(|(node, trouble)| format!("{}: {trouble}", node.name)).collect()
}

//! A sequencer replica's metrics. They are read at each scrape, so the receipt path does no counting.

use std::sync::Arc;

use veil_api::sequencer::{BatchCounts, SequencerStatus};
use veil_monitor::{Monitor, Samples};
use veil_protocol::DEADLINE_BLOCKS;
use veil_protocol::Unavailable;

use crate::node::Node;

pub fn report_to(monitor: &Monitor, node: Arc<Node>) {
    let bad_parcels = "Parcels from gateways that failed the second check";
    monitor.register("bad_parcels", bad_parcels, &node.bad_parcels);
    let finality = "From a batch's first receipt until it is final";
    monitor.register("final_seconds", finality, &node.core.final_seconds);
    node.recovery_room.report_to(monitor);
    node.clock.report_to(monitor);
    let checked = node.clone();
    monitor.ready_when(move || {
        let mismatch =
            checked.core.summary.borrow().as_ref().ok_or("its state is being loaded")?.doubt;
        // A node that has yet to be heard may be waiting for this one to be ready.
        let mismatch = mismatch
            .filter(|it| matches!(it, Unavailable::BehindLedger | Unavailable::LedgerRolledBack));
        mismatch.map_or(Ok(()), |cause| Err(cause.to_string()))?;
        checked.settling_need().map_or(Ok(()), |need| Err(format!("waiting for {need}")))
    });
    monitor.sample(move |samples| {
        report_status(&node.status(), samples);
        samples.gauge("builders", "Builders that could settle now", node.builders.working() as u64);
        // The ledger's own count, which no restart resets and no clock affects.
        if let Some(late) = node.ledger.borrow().as_ref().map(|tip| tip.status.late_batches) {
            samples.counter("late_batches", "Final batches that were included too late", late);
        }
        if let Some(blocks) = node.core.summary.borrow().as_ref().and_then(|it| it.deadline_used) {
            let help = "Of unsettled batches, in block times";
            samples.seconds("oldest_batch_age_seconds", help, node.block_time * blocks);
        }
        if let Some(table) = node.core.summary.borrow().as_ref().map(|summary| summary.table) {
            samples.gauge("orders_open", "Orders in the log's table", table.usage.rows);
            let help = "Orders that wait for the operator to decide a break";
            samples.gauge("orders_suspended", help, table.status.suspended);
            let help = "Declined tickets, barred ids, sweeps and timers in the log's table";
            samples.gauge("order_marks", help, table.usage.marks);
        }
        let deadline = node.block_time * DEADLINE_BLOCKS;
        samples.seconds("deadline_seconds", "The time allowed from receipt to inclusion", deadline);
    });
}

fn report_status(status: &SequencerStatus, samples: &mut Samples) {
    let BatchCounts { sealed, proven, included, finalized } = status.batches;
    let stages =
        [("sealed", sealed), ("proven", proven), ("included", included), ("final", finalized)];
    let stages = stages.into_iter().filter_map(|(stage, count)| Some((stage, count?)));
    samples.gauges("batches", "Batches that have reached each stage", "stage", stages);
    if sealed.is_some() {
        samples.gauge("nullifiers", "Nullifiers spent by sealed batches", status.nullifiers);
    }
    samples.flag("accepting", "Whether this replica takes trades", status.refusing.is_none());
    let cause = status.refusing.iter().filter(|_| status.leader).map(|it| (it.kind(), 1));
    samples.gauges("refusing", "Why the leader refuses trades, while it does", "reason", cause);
}

//! The ledger's metrics. All of them are public on the chain.

use tokio::sync::watch;
use veil_monitor::{Monitor, Samples};
use veil_replication::Leadership;

use crate::index::Index;
use crate::machine::{Shared, View};
use crate::room::Room;

pub fn report_to(
    monitor: &Monitor,
    shared: Shared,
    leadership: watch::Receiver<Leadership>,
    room: Room,
) {
    let (indexed, standing) = (shared.clone(), leadership.clone());
    monitor.count_unindexed(move || {
        let view = indexed.view().filter(|_| standing.borrow().ready)?;
        Some(unindexed(&indexed, &view))
    });
    monitor.sample(move |samples| {
        samples.flag("ledger_short_of_room", "Whether its disks are nearly full", room.is_short());
        // A replica that replays its log would show past events, such as a burn, as new ones.
        if let Some(view) = shared.view().filter(|_| leadership.borrow().ready) {
            report(&view, samples);
            let unindexed = unindexed(&shared, &view);
            samples.gauge("ledger_unindexed_batches", "Final, and not in its index", unindexed);
        }
    });
}

fn unindexed(shared: &Shared, view: &View) -> u64 {
    let indexed = shared.indexes.borrow().as_ref().map_or(0, Index::batches);
    view.archive.batches().saturating_sub(indexed)
}

fn report(view: &View, samples: &mut Samples) {
    let status = &view.status;
    let (head, finalized) = (&status.head, &status.finalized);
    let funds = status.operator_funds.try_into().unwrap_or(u64::MAX);
    samples.gauge("ledger_height", "The latest block", head.height.into());
    samples.flag("ledger_stalled", "Whether the admin has stalled it", status.settings.stalled);
    samples.counter("ledger_reorgs", "Reorganizations since genesis", status.reorgs);
    samples.counter("ledger_final_batches", "Batches in final blocks", finalized.rollup.batches);
    samples.counter("ledger_final_actions", "Actions in final blocks", finalized.rollup.actions);
    samples.counter("ledger_late_batches", "Final, and included too late", status.late_batches);
    samples.counter("ledger_posted_bytes", "Bytes of final posts", finalized.posted_bytes);
    samples.counter("ledger_posting_gas", "Gas of final posts", finalized.posting_gas);
    let waiting = if head.frozen { 0 } else { head.inbox_entries - head.rollup.inbox_cursor };
    samples.gauge("ledger_inbox_waiting", "Deposits and exits in no batch yet", waiting);
    samples.gauge("ledger_operator_funds", "Base units that can pay for posts", funds);
    samples.gauge("ledger_bond", "Base units left of the operator's bond", head.bond);
    samples.flag("ledger_frozen", "Whether the rollup is frozen", head.frozen);
}

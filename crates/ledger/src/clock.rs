//! The only use of time in the ledger: the leader logs a call for each block.

use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep_until};
use veil_chain::{Refusal, Transaction};
use veil_protocol::{Encoded, Genesis};
use veil_replication::Replica;

use crate::floor::{Doubt, Floor};
use crate::group_time::GroupTime;
use crate::machine::{Command, Output, Shared, View};

/// Calls for a block every block time, whenever this replica leads. Returns only if the chain
/// refuses `upgrade`.
pub async fn call_for_blocks(
    genesis: &Genesis,
    upgrade: Option<&Transaction>,
    replica: &Replica<Output>,
    shared: &Shared,
    time: &GroupTime,
) -> Refusal {
    let block_time = genesis.block_time();
    let mut leadership = replica.leadership();
    loop {
        let leading = leadership.wait_for(|now| now.leading.is_some()).await.map(|now| now.leading);
        let Ok(Some(term)) = leading else { return std::future::pending().await };
        // Counting from the last block keeps a failover from making the next one early or late.
        let mut due =
            shared.view().map_or_else(Instant::now, |view| view.last_block_at.into()) + block_time;
        let mut has_checked_floor = false;
        while leadership.borrow().leading == Some(term) {
            // The rules that have floors may begin in this epoch.
            let unchecked =
                shared.view().and_then(|view| view.floor).filter(|_| !has_checked_floor);
            if let Some(floor) = unchecked {
                has_checked_floor = tokio::select! {
                    is_current = renew(floor, term, replica, shared, time, block_time) => is_current,
                    _ = leadership.wait_for(|now| now.leading != Some(term)) => false,
                };
            }
            sleep_until(due).await;
            // A block could pay what a lost history has refused.
            let view = shared.view().filter(|view| has_checked_floor || view.floor.is_none());
            if let Some(call) =
                view.and_then(|view| call_for_block(upgrade, &view, time, block_time))
            {
                match replica.propose_in(term, call.encode().into()).await {
                    // An earlier leader's upgrade may have come first.
                    Ok(Output::Upgrade(Err(refusal))) if refusal != Refusal::OtherRules => {
                        return refusal;
                    }
                    Ok(_) => {}
                    Err(error) => tracing::debug!(%error, "a call for a block was not committed"),
                }
            }
            due = (due + block_time).max(Instant::now());
        }
    }
}

/// Has a new floor raised if the group may have lost data since `floor`. Returns whether the ledger's floor is
/// current now. A floor comes with blocks, so a stalled ledger gets none.
async fn renew(
    floor: Floor,
    term: u64,
    replica: &Replica<Output>,
    shared: &Shared,
    time: &GroupTime,
    block_time: Duration,
) -> bool {
    if floor.is_current(replica).await {
        return true;
    }
    let Some(view) = shared.view().filter(|view| !view.status.settings.stalled) else {
        return false;
    };
    let unix_ms = time_of_next_block(&view, time, block_time);
    let doubt = Doubt { reign: replica.reign(), unix_ms, draw: rand::random() };
    replica.propose_in(term, Command::Floor(doubt).encode().into()).await.is_ok()
}

/// `None` while the ledger is stalled.
fn call_for_block(
    upgrade: Option<&Transaction>,
    view: &View,
    time: &GroupTime,
    block_time: Duration,
) -> Option<Command> {
    let status = &view.status;
    if !status.charter.version().has_governor() {
        return upgrade.cloned().map(Command::Upgrade);
    }
    let unix_ms = time_of_next_block(view, time, block_time);
    let call = Command::TimedBlock { revision: status.revision, head: status.head.hash(), unix_ms };
    (!status.settings.stalled).then_some(call)
}

fn time_of_next_block(view: &View, time: &GroupTime, block_time: Duration) -> u64 {
    let due = view.status.pace.map(|mark| mark.time_of(view.status.head.height + 1, block_time));
    let due = due.and_then(|due| due.duration_since(SystemTime::UNIX_EPOCH).ok());
    time.unix_ms(due.map(|due| due.as_millis() as u64))
}

//! The only use of time in the ledger: the leader logs a call for each block.

use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep_until};
use veil_chain::{Refusal, Transaction};
use veil_protocol::{Encoded, Genesis};
use veil_replication::Replica;

use crate::floor::NewReign;
use crate::group_time::GroupTime;
use crate::machine::{Command, Output, Shared};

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
        while leadership.borrow().leading == Some(term) {
            sleep_until(due).await;
            let call = call_for_block(upgrade, shared, time, block_time, replica.reign());
            if let Some(call) = call {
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

/// `None` while the ledger is stalled.
fn call_for_block(
    upgrade: Option<&Transaction>,
    shared: &Shared,
    time: &GroupTime,
    block_time: Duration,
    reign: u64,
) -> Option<Command> {
    let view = shared.view()?;
    let status = &view.status;
    if !status.charter.version().has_governor() {
        return upgrade.cloned().map(Command::Upgrade);
    }
    let due = status.pace.map(|mark| mark.time_of(status.head.height + 1, block_time));
    let due = due.and_then(|due| due.duration_since(SystemTime::UNIX_EPOCH).ok());
    let unix_ms = time.unix_ms(due.map(|due| due.as_millis() as u64));
    // A new reign makes no other block before its floor.
    let call = match view.reign.is_some_and(|floored| floored != reign) {
        true => Command::Floor(NewReign { reign, unix_ms, draw: rand::random() }),
        false => {
            Command::TimedBlock { revision: status.revision, head: status.head.hash(), unix_ms }
        }
    };
    (!status.settings.stalled).then_some(call)
}

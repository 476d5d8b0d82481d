//! The thread that owns the caller's state machine.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::storage::EntryResponder;
use tokio::sync::{mpsc, oneshot};

use crate::rejoin::era::{Era, Origin};
use crate::types::{AnyOutput, Types};
use crate::{SnapshotJob, StateMachine};

type Done<T> = oneshot::Sender<io::Result<T>>;

enum Order {
    Apply(Vec<EntryResponder<Types>>, Done<u64>),
    Snapshot(Done<SnapshotJob>),
    Restore(Option<PathBuf>, Done<()>),
    Close(Done<()>),
    Stop(Done<()>),
}

/// Every caller waits for its answer, which bounds the queue.
#[derive(Clone)]
pub(crate) struct MachineThread(mpsc::UnboundedSender<Order>);

impl MachineThread {
    pub fn spawn(machine: impl StateMachine, era: Arc<Era>) -> io::Result<Self> {
        let (sender, orders) = mpsc::unbounded_channel();
        veil_host::thread("state-machine", obey(machine, era, orders))?;
        Ok(Self(sender))
    }

    /// Applies `entries`, answers their proposers, and returns their cost in bytes.
    pub async fn apply(&self, entries: Vec<EntryResponder<Types>>) -> io::Result<u64> {
        self.order(|done| Order::Apply(entries, done)).await
    }

    pub async fn snapshot(&self) -> io::Result<SnapshotJob> {
        self.order(Order::Snapshot).await
    }

    pub async fn restore(&self, snapshot: Option<PathBuf>) -> io::Result<()> {
        self.order(|done| Order::Restore(snapshot, done)).await
    }

    pub async fn close(&self) -> io::Result<()> {
        self.order(Order::Close).await
    }

    /// Returns once the machine has been dropped.
    pub async fn stop(&self) {
        let _ = self.order(Order::Stop).await;
    }

    async fn order<T>(&self, order: impl FnOnce(Done<T>) -> Order) -> io::Result<T> {
        let (done, result) = oneshot::channel();
        let _ = self.0.send(order(done));
        result.await.map_err(|_| io::Error::other("the state machine has stopped or panicked"))?
    }
}

async fn obey(
    mut machine: impl StateMachine,
    era: Arc<Era>,
    mut orders: mpsc::UnboundedReceiver<Order>,
) {
    veil_host::run_promptly();
    while let Some(order) = orders.recv().await {
        match order {
            Order::Apply(entries, done) => {
                drop(done.send(apply(&mut machine, &era, entries).await))
            }
            Order::Snapshot(done) => drop(done.send(machine.snapshot().await)),
            Order::Restore(dir, done) => {
                let restored = machine.restore(dir.as_deref()).await;
                let _ = done.send(restored.and_then(|()| era.reach(machine.era(), || None)));
            }
            Order::Close(done) => {
                machine.close().await;
                let _ = done.send(Ok(()));
            }
            Order::Stop(done) => {
                machine.close().await;
                drop(machine);
                return drop(done.send(Ok(())));
            }
        }
    }
}

async fn apply(
    machine: &mut impl StateMachine,
    era: &Era,
    entries: Vec<EntryResponder<Types>>,
) -> io::Result<u64> {
    let mut bytes = 0;
    for (entry, proposer) in entries {
        let mut output: Option<AnyOutput> = None;
        if let EntryPayload::Normal(command) = entry.payload {
            bytes += command.cost() as u64;
            let index = entry.log_id.index;
            output = Some(Box::new(machine.apply(index, command.0.clone()).await?));
            era.reach(machine.era(), || Some(Origin::new(index, &command.0)))?;
            machine.enter_era().await?;
        }
        if let Some(proposer) = proposer {
            proposer.send(output);
        }
    }
    Ok(bytes)
}

//! The way of a command from its proposer to the log, and of its output back.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Instant;

use futures::future::BoxFuture;
use openraft::EntryPayload;
use openraft::errors::ClientWriteError;
use openraft::raft::{ClientWriteResult, Precondition, WriteOption};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::applier::Raft;
use crate::membership::Membership;
use crate::timing::Timer;
use crate::types::{Command, LeaderId, LogId, Reply, Types, to_raft};
use crate::{COMMAND_BYTES_MAX, Error, Leadership, ProposeError};

const IN_FLIGHT_BYTES_MAX: usize = 64 << 20;
const _: () = assert!(2 * COMMAND_BYTES_MAX <= IN_FLIGHT_BYTES_MAX);

/// The outcome of a proposed command. Dropping it does not withdraw the command.
pub struct Proposal<O>(BoxFuture<'static, Result<O, ProposeError>>);

impl<O> Future for Proposal<O> {
    type Output = Result<O, ProposeError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.as_mut().poll(context)
    }
}

/// An unbroken stretch of leadership.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Epoch {
    /// The index of the last entry before it.
    pub number: u64,
    pub leader: LeaderId,
}

pub(crate) enum Queued {
    Command { command: Command, after: LogId, reply: Reply<ClientWriteResult<Types>> },
    Blank { _room: OwnedSemaphorePermit },
    Membership(Change),
}

pub(crate) struct Change {
    membership: Membership,
    after: LogId,
    failed: Arc<AtomicBool>,
    _room: OwnedSemaphorePermit,
    _done: oneshot::Sender<()>,
}

#[derive(Default)]
struct Gate {
    epoch: Option<Epoch>,
    /// The commands queued in the epoch so far.
    queued: u64,
    /// Set once one of them has failed, which ends the epoch.
    failed: Arc<AtomicBool>,
    paused: bool,
    log_full: bool,
}

pub(crate) struct Proposer {
    /// Locked while a command is queued, so that none slips in after its epoch's end.
    gate: Mutex<Gate>,
    room: Arc<Semaphore>,
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<Queued>,
    timer: Timer,
}

impl Proposer {
    pub fn new(timer: Timer) -> (Self, mpsc::UnboundedReceiver<Queued>) {
        let (queue, queued) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(IN_FLIGHT_BYTES_MAX));
        (Self { gate: Mutex::default(), room, queue, timer }, queued)
    }

    /// Ends the epoch that takes commands, and starts this one.
    pub fn admit(&self, epoch: Option<Epoch>) {
        let mut gate = self.gate.lock();
        (gate.epoch, gate.queued, gate.failed) = (epoch, 0, Arc::default());
    }

    pub fn epoch(&self) -> Option<Epoch> {
        let gate = self.gate.lock();
        gate.epoch.filter(|_| !gate.failed.load(Relaxed))
    }

    /// While paused no command is taken, and no epoch starts.
    pub fn set_paused(&self, paused: bool) {
        self.gate.lock().paused = paused;
    }

    pub fn is_paused(&self) -> bool {
        self.gate.lock().paused
    }

    pub fn set_log_full(&self, full: bool) {
        self.gate.lock().log_full = full;
    }

    /// Queues an entry with no command. It counts as in flight like any other.
    pub fn add_blank(&self) {
        if let Ok(_room) = self.room.clone().try_acquire_owned() {
            let _ = self.queue.send(Queued::Blank { _room });
        }
    }

    /// Gives `membership` its place among the commands of `epoch`, which so goes on. Returns once it is
    /// committed or has failed.
    pub async fn change_membership(&self, epoch: u64, membership: Membership) {
        let (_done, done) = oneshot::channel();
        {
            let mut gate = self.gate.lock();
            let open = gate.epoch.filter(|open| open.number == epoch && !gate.paused);
            let (Some(open), Ok(_room)) = (open, self.room.clone().try_acquire_owned()) else {
                return;
            };
            let after = LogId::new(open.leader, epoch + gate.queued);
            let change = Change { membership, after, failed: gate.failed.clone(), _room, _done };
            let _ = self.queue.send(Queued::Membership(change));
            gate.queued += 1;
        }
        let _ = done.await;
    }

    pub fn is_idle(&self) -> bool {
        self.room.available_permits() == IN_FLIGHT_BYTES_MAX
    }

    pub fn propose<O: Send + 'static>(
        &self,
        epoch: Option<u64>,
        command: Command,
        mut leadership: watch::Receiver<Leadership>,
    ) -> Proposal<O> {
        let leader = leadership.borrow().leader;
        let queued = self.enqueue(epoch, command, ProposeError::NotLeader { leader });
        Proposal(Box::pin(async move {
            let (epoch, result) = queued?;
            // A leader that is cut off would otherwise keep its callers waiting until it is back.
            let epoch_ended = leadership.wait_for(|now| now.leading != Some(epoch));
            tokio::select! {
                biased;
                result = result => result.map_or(Err(ProposeError::Unknown), output_of),
                _ = epoch_ended => Err(ProposeError::Unknown),
            }
        }))
    }

    fn enqueue(
        &self,
        epoch: Option<u64>,
        command: Command,
        not_leader: ProposeError,
    ) -> Result<(u64, oneshot::Receiver<ClientWriteResult<Types>>), ProposeError> {
        if command.0.len() > COMMAND_BYTES_MAX {
            return Err(ProposeError::TooLarge { bytes: command.0.len() });
        }
        let mut gate = self.gate.lock();
        let open = gate.epoch.filter(|open| epoch.is_none_or(|number| number == open.number));
        let Epoch { number, leader } = open.filter(|_| !gate.paused).ok_or(not_leader)?;
        let room = self.room.clone().try_acquire_many_owned(command.cost() as u32);
        let room = room.ok().filter(|_| !gate.log_full).ok_or(ProposeError::Busy)?;

        let (failed, (sender, result)) = (gate.failed.clone(), oneshot::channel());
        let inspect = Box::new(move |result: &ClientWriteResult<Types>| {
            failed.fetch_or(result.is_err(), Relaxed);
        });
        let (proposed, timer) = (Instant::now(), self.timer.clone());
        let reply = Reply { sender, room, proposed, timer, inspect };
        let after = LogId::new(leader, number + gate.queued);
        self.queue.send(Queued::Command { command, after, reply }).map_err(|_| not_leader)?;
        gate.queued += 1;
        Ok((number, result))
    }
}

fn output_of<O: 'static>(result: ClientWriteResult<Types>) -> Result<O, ProposeError> {
    match result {
        Ok(response) => {
            let output = response.data.and_then(|output| output.downcast().ok());
            Ok(*output.expect("a command's output has the machine's output type"))
        }
        // openraft uses these two variants only for a command that it never appended.
        Err(ClientWriteError::ForwardToLeader(forward)) => {
            Err(ProposeError::NotLeader { leader: forward.leader_id })
        }
        Err(ClientWriteError::PreconditionFailed(_)) => {
            Err(ProposeError::NotLeader { leader: None })
        }
        Err(_) => Err(ProposeError::Unknown),
    }
}

/// Hands queued commands to Raft, one at a time so that they stay in order.
///
/// Each is appended only straight after the one before. Raft refuses commands while the lease has
/// lapsed, however briefly, and a later command may depend on a refused one.
pub(crate) async fn forward(
    mut queued: mpsc::UnboundedReceiver<Queued>,
    raft: &Raft,
) -> Result<(), Error> {
    while let Some(next) = queued.recv().await {
        match next {
            Queued::Command { command, after, reply } => {
                let place = WriteOption::expect_last_log_id(after).with_leader(after.leader_id);
                let write = raft.write(command).with_option(place).responder(reply);
                write.await.map_err(Error::halted)?;
            }
            // The monitor asks again if it fails.
            Queued::Blank { _room } => drop(raft.write_blank().await),
            // openraft does not say when it has appended this, so later commands wait for its commit.
            Queued::Membership(change) => {
                let place = [Precondition::LastLogId { last_log_id: Some(change.after) }];
                let membership = to_raft(change.membership);
                let outcome = raft.append_membership(membership, EntryPayload::Blank, place).await;
                change.failed.fetch_or(outcome.is_err(), Relaxed);
            }
        }
    }
    Ok(())
}

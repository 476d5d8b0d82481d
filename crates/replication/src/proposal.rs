//! The way of a command from its proposer to the log, and of its output back.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use futures::future::BoxFuture;
use openraft::errors::ClientWriteError;
use openraft::raft::{ClientWriteResult, responder::Responder};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::timing::Timer;
use crate::types::{Command, LeaderId, Raft, Types};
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

/// Carries a command's result, and its share of the in-flight limit until there is one.
pub(crate) struct Reply<T> {
    sender: oneshot::Sender<T>,
    room: OwnedSemaphorePermit,
    proposed: Instant,
    timer: Timer,
}

impl<T: Send + 'static> Responder<Types, T> for Reply<T> {
    fn on_complete(self, result: T) {
        drop(self.room);
        let _ = self.sender.send(result);
        self.timer.record_since(self.proposed);
    }
}

/// An unbroken stretch of leadership.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Spell {
    /// What callers see as the term: the index of the last entry before the spell.
    pub term: u64,
    pub leader: LeaderId,
}

pub(crate) struct Queued {
    command: Command,
    leader: LeaderId,
    reply: Reply<ClientWriteResult<Types>>,
}

pub(crate) struct Proposer {
    /// The spell that takes commands. Locked while one is queued, so none slips in after its end.
    open: Mutex<Option<Spell>>,
    room: Arc<Semaphore>,
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<Queued>,
    timer: Timer,
}

impl Proposer {
    pub fn new(timer: Timer) -> (Self, mpsc::UnboundedReceiver<Queued>) {
        let (queue, queued) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(IN_FLIGHT_BYTES_MAX));
        (Self { open: Mutex::default(), room, queue, timer }, queued)
    }

    pub fn admit(&self, spell: Option<Spell>) {
        *self.open.lock() = spell;
    }

    pub fn is_idle(&self) -> bool {
        self.room.available_permits() == IN_FLIGHT_BYTES_MAX
    }

    pub fn propose<O: Send + 'static>(
        &self,
        term: Option<u64>,
        command: Command,
        mut leadership: watch::Receiver<Leadership>,
    ) -> Proposal<O> {
        let leader = leadership.borrow().leader;
        let queued = self.enqueue(term, command, ProposeError::NotLeader { leader });
        Proposal(Box::pin(async move {
            let (term, result) = queued?;
            // A leader that is cut off would otherwise keep its callers waiting until it is back.
            let spell_ended = leadership.wait_for(|now| now.leading != Some(term));
            tokio::select! {
                biased;
                result = result => result.map_or(Err(ProposeError::Unknown), output_of),
                _ = spell_ended => Err(ProposeError::Unknown),
            }
        }))
    }

    fn enqueue(
        &self,
        term: Option<u64>,
        command: Command,
        not_leader: ProposeError,
    ) -> Result<(u64, oneshot::Receiver<ClientWriteResult<Types>>), ProposeError> {
        if command.0.len() > COMMAND_BYTES_MAX {
            return Err(ProposeError::TooLarge { bytes: command.0.len() });
        }
        let open = self.open.lock();
        let spell = open.filter(|spell| term.is_none_or(|term| term == spell.term));
        let spell = spell.ok_or(not_leader)?;
        let room = self.room.clone().try_acquire_many_owned(command.cost() as u32);
        let (sender, result) = oneshot::channel();
        let room = room.map_err(|_| ProposeError::Busy)?;
        let reply = Reply { sender, room, proposed: Instant::now(), timer: self.timer.clone() };
        self.queue.send(Queued { command, leader: spell.leader, reply }).map_err(|_| not_leader)?;
        Ok((spell.term, result))
    }
}

fn output_of<O: 'static>(result: ClientWriteResult<Types>) -> Result<O, ProposeError> {
    match result {
        Ok(response) => {
            let output = response.data.and_then(|output| output.downcast().ok());
            Ok(*output.expect("a command's output has the machine's output type"))
        }
        // openraft uses this variant only for a command that it never appended.
        Err(ClientWriteError::ForwardToLeader(forward)) => {
            Err(ProposeError::NotLeader { leader: forward.leader_id })
        }
        Err(_) => Err(ProposeError::Unknown),
    }
}

/// Hands queued commands to Raft, one at a time so that they stay in order.
pub(crate) async fn forward(
    mut queued: mpsc::UnboundedReceiver<Queued>,
    raft: &Raft,
) -> Result<(), Error> {
    while let Some(Queued { command, leader, reply }) = queued.recv().await {
        raft.write(command).with_leader(leader).responder(reply).await.map_err(Error::halted)?;
    }
    Ok(())
}

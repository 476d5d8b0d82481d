//! The way from the leader to one trader's stream.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_util::sync::CancellationToken;
use tonic::Status;
use veil_api::exchange::proto::{ExchangeMessage, Tagged};
use veil_api::exchange::{Answer, Changed, Event, MESSAGE_BYTES_FULL, Rejection, Reply};
use veil_protocol::{Encoded, PublicKey};

use crate::lookup_allowance::LookupAllowance;

/// Unsent events and answers. A trader who falls further behind is cut off.
const OUTBOX_ITEMS: usize = 1 << 16;

pub type Messages = mpsc::Sender<Result<ExchangeMessage, Status>>;

enum Outgoing {
    Event(Bytes),
    /// It keeps its request's share of the window until it is sent.
    Answer(Tagged, Option<OwnedSemaphorePermit>),
}

#[derive(Clone)]
pub struct Outbox {
    /// Tells this stream from every other.
    pub stream: u64,
    pub lookup_allowance: Arc<LookupAllowance>,
    queue: mpsc::Sender<Outgoing>,
    overflowed: CancellationToken,
}

/// Where one request's answer goes.
pub struct ReplyTo {
    pub trader: PublicKey,
    pub outbox: Outbox,
    asker: Asker,
}

enum Asker {
    Request { tag: u64, room: Option<OwnedSemaphorePermit> },
    Change { batch: Arc<Mutex<Batch>>, index: usize },
}

/// The results of a batch's changes, as they come.
struct Batch {
    results: Vec<Result<Changed, Rejection>>,
    missing: usize,
    whole: Option<ReplyTo>,
}

impl Outbox {
    /// Also returns the work that gathers its contents into `messages`.
    pub fn new(messages: &Messages) -> (Self, impl Future<Output = Result<(), Status>>) {
        let (queue, unsent) = mpsc::channel(OUTBOX_ITEMS);
        let overflowed = CancellationToken::new();
        let outbox = Self {
            stream: rand::random(),
            lookup_allowance: Arc::default(),
            queue,
            overflowed: overflowed.clone(),
        };
        let writing = async move {
            let written = overflowed.run_until_cancelled(write(unsent, messages)).await;
            written.ok_or_else(|| Status::resource_exhausted("too much lies unread; sign in again"))
        };
        (outbox, writing)
    }

    pub fn is_open(&self) -> bool {
        !self.queue.is_closed()
    }

    pub fn tell(&self, event: &Event) {
        self.send(Outgoing::Event(event.encode().into()));
    }

    fn send(&self, outgoing: Outgoing) {
        if self.queue.try_send(outgoing).is_err() {
            self.overflowed.cancel();
        }
    }
}

impl ReplyTo {
    /// `room` is the request's share of its stream's window.
    pub fn new(
        trader: PublicKey,
        outbox: Outbox,
        tag: u64,
        room: Option<OwnedSemaphorePermit>,
    ) -> Self {
        Self { trader, outbox, asker: Asker::Request { tag, room } }
    }

    /// One for each change of a batch. The last to be answered answers this one.
    pub fn split(self, changes: usize) -> impl Iterator<Item = Self> {
        let (trader, outbox) = (self.trader, self.outbox.clone());
        let batch = Batch { results: vec![Ok(None); changes], missing: changes, whole: Some(self) };
        let batch = Arc::new(Mutex::new(batch));
        (0..changes).map(move |index| {
            let asker = Asker::Change { batch: batch.clone(), index };
            Self { trader, outbox: outbox.clone(), asker }
        })
    }

    pub fn answer(self, result: Result<Reply, Rejection>) {
        match self.asker {
            Asker::Request { tag, room } => {
                let tagged = Tagged { tag, body: Answer(result).encode().into() };
                self.outbox.send(Outgoing::Answer(tagged, room));
            }
            Asker::Change { batch, index } => {
                let Batch { results, missing, whole } = &mut *batch.lock();
                results[index] =
                    result.map(|reply| if let Reply::Order(it) = reply { Some(it) } else { None });
                *missing -= 1;
                if let Some(whole) = whole.take_if(|_| *missing == 0) {
                    whole.answer(Ok(Reply::Batch(std::mem::take(results))));
                }
            }
        }
    }
}

async fn write(mut unsent: mpsc::Receiver<Outgoing>, messages: &Messages) {
    while let (Ok(room), mut next @ Some(_)) = (messages.reserve().await, unsent.recv().await) {
        let (mut message, mut bytes) = (ExchangeMessage::default(), 0);
        while let Some(outgoing) = next {
            match outgoing {
                Outgoing::Event(event) => {
                    bytes += event.len();
                    message.events.push(event);
                }
                Outgoing::Answer(answer, _room) => {
                    bytes += answer.body.len();
                    message.answers.push(answer);
                }
            }
            next = (bytes < MESSAGE_BYTES_FULL / 4).then(|| unsent.try_recv().ok()).flatten();
        }
        room.send(Ok(message));
    }
}

//! The way from the leader to one trader's stream.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_util::sync::CancellationToken;
use tonic::Status;
use veil_api::exchange::proto::{ExchangeMessage, Tagged};
use veil_api::exchange::{Answer, Changed, Event, LeaseId, MESSAGE_BYTES_FULL, Rejection, Reply};
use veil_protocol::{Encoded, PublicKey};
use veil_rpc::Unsent;

use crate::engine::Guards;

/// What an item takes in memory beside its bytes.
const ITEM_BYTES: usize = 128;

pub type Messages = mpsc::Sender<Result<ExchangeMessage, Status>>;

enum Outgoing {
    Sweep(u64),
    Event(Bytes),
    /// It keeps its request's share of the window until it is sent.
    Answer(Tagged, Option<OwnedSemaphorePermit>),
}

pub struct Outbox {
    /// Tells this stream from every other.
    pub stream: u64,
    queue: mpsc::UnboundedSender<Outgoing>,
    /// Bounds the queue. A trader who falls further behind is cut off.
    unsent: Arc<Mutex<Unsent>>,
    overflowed: CancellationToken,
}

/// Where one request's answer goes.
pub struct ReplyTo {
    pub trader: PublicKey,
    pub outbox: Arc<Outbox>,
    /// Those that the request was sent under.
    pub guards: Guards,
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

impl Outgoing {
    fn bytes(&self) -> usize {
        match self {
            Self::Sweep(_) => ITEM_BYTES,
            Self::Event(body) | Self::Answer(Tagged { body, .. }, _) => ITEM_BYTES + body.len(),
        }
    }
}

impl Outbox {
    /// Also returns the work that gathers its contents into `messages`.
    pub fn new(
        messages: &Messages,
        unsent: Unsent,
    ) -> (Arc<Self>, impl Future<Output = Result<(), Status>>) {
        let ((queue, queued), unsent) = (mpsc::unbounded_channel(), Arc::new(Mutex::new(unsent)));
        let overflowed = CancellationToken::new();
        let outbox = Self {
            stream: rand::random(),
            queue,
            unsent: unsent.clone(),
            overflowed: overflowed.clone(),
        };
        let writing = async move {
            let written = overflowed.run_until_cancelled(write(queued, &unsent, messages)).await;
            written.ok_or_else(|| Status::resource_exhausted("too much lies unread; sign in again"))
        };
        (outbox.into(), writing)
    }

    pub fn is_open(&self) -> bool {
        !self.queue.is_closed()
    }

    pub fn tell(&self, event: &Event) {
        self.send(Outgoing::Event(encoded(event)));
    }

    pub fn tell_sweep(&self, number: u64) {
        self.send(Outgoing::Sweep(number));
    }

    fn send(&self, outgoing: Outgoing) {
        if self.unsent.lock().add(outgoing.bytes()).is_err() || self.queue.send(outgoing).is_err() {
            self.overflowed.cancel();
        }
    }
}

impl ReplyTo {
    /// `room` is the request's share of its stream's window.
    pub fn new(
        trader: PublicKey,
        outbox: Arc<Outbox>,
        &Tagged { tag, lease, sweep, .. }: &Tagged,
        room: Option<OwnedSemaphorePermit>,
    ) -> Self {
        let guards = Guards { lease: (lease != 0).then_some(LeaseId(lease)), sweep };
        Self { trader, outbox, guards, asker: Asker::Request { tag, room } }
    }

    /// One for each change of a batch. The last to be answered answers this one.
    pub fn split(self, changes: usize) -> impl Iterator<Item = Self> {
        let Self { trader, guards, .. } = self;
        let outbox = self.outbox.clone();
        let batch = Batch { results: vec![Ok(None); changes], missing: changes, whole: Some(self) };
        let batch = Arc::new(Mutex::new(batch));
        (0..changes).map(move |index| {
            let asker = Asker::Change { batch: batch.clone(), index };
            Self { trader, outbox: outbox.clone(), guards, asker }
        })
    }

    pub fn answer(self, result: Result<Reply, Rejection>) {
        match self.asker {
            Asker::Request { tag, room } => {
                let tagged = Tagged { tag, body: encoded(&Answer(result)), ..Tagged::default() };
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

/// With one allocation.
fn encoded(value: &impl Encoded) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + borsh::object_length(value).unwrap_or(0));
    value.encode_onto(&mut bytes);
    bytes.into()
}

async fn write(
    mut queued: mpsc::UnboundedReceiver<Outgoing>,
    unsent: &Mutex<Unsent>,
    messages: &Messages,
) {
    while let (Ok(room), mut next @ Some(_)) = (messages.reserve().await, queued.recv().await) {
        let (mut message, mut bytes) = (ExchangeMessage::default(), 0);
        while let Some(outgoing) = next {
            bytes += outgoing.bytes();
            match outgoing {
                Outgoing::Sweep(number) => message.sweep = Some(number),
                Outgoing::Event(event) => message.events.push(event),
                Outgoing::Answer(answer, _room) => message.answers.push(answer),
            }
            next = (bytes < MESSAGE_BYTES_FULL / 4).then(|| queued.try_recv().ok()).flatten();
        }
        unsent.lock().remove(bytes);
        room.send(Ok(message));
    }
}

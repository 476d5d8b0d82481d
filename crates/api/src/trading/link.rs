//! A stream to one member that opens again whenever it breaks.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use veil_market::{Mandate, ToExchange};
use veil_protocol::{Encoded, SigningKey};

use super::proto::{Item, SignIn, TraderMessage};
use super::stream::{Heard, Member, Outbound, Traders};
use super::wire::{Challenge, MESSAGE_BYTES_FULL, MESSAGE_ITEMS_MAX};

const QUEUED_MAX: usize = 1 << 16;
/// The pause before a link dials again doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_MAX: Duration = Duration::from_millis(400);
const CLOSE_PATIENCE: Duration = Duration::from_millis(500);

/// Dropping it ends its stream at once.
pub struct Link {
    queue: mpsc::Sender<Vec<Queued>>,
    task: AbortOnDropHandle<()>,
}

pub enum Event {
    /// The first of each stream starts with `Leading`, and has the prices if its member leads.
    Heard(Heard),
    /// The stream has broken, or could not be opened. What had not been sent is dropped.
    Closed(Status),
}

/// A trader who signs in on each stream only with its first message there.
#[derive(Clone)]
pub struct Guest {
    /// What is heard for it has this number, which must not be that of one of the link's own keys.
    pub number: usize,
    pub key: Arc<SigningKey>,
    /// If there is a mandate, `key` is the key of its delegate.
    pub mandate: Option<Arc<Mandate>>,
}

struct Queued {
    trader: usize,
    guest: Option<Guest>,
    message: ToExchange,
}

/// Who has signed in on one stream.
struct Register<'a> {
    challenge: Challenge,
    /// The number by which the link's user knows each trader, in the order of signing in.
    traders: &'a Mutex<Vec<usize>>,
    /// Each guest's place in that order.
    guests: HashMap<usize, usize>,
}

struct Dialler<Tag> {
    member: Member,
    traders: Traders,
    queued: mpsc::Receiver<Vec<Queued>>,
    tag: Tag,
    events: mpsc::Sender<(Tag, Event)>,
}

impl Link {
    /// Starts to connect. Many links can share `events`, where each is known by its `tag`. A
    /// member ends a stream whose events lie unread for too long.
    pub fn open<Tag: Clone + Send + Sync + 'static>(
        member: Member,
        traders: Traders,
        tag: Tag,
        events: mpsc::Sender<(Tag, Event)>,
    ) -> Self {
        let (queue, queued) = mpsc::channel(QUEUED_MAX);
        let dialler = Dialler { member, traders, queued, tag, events };
        Self { queue, task: AbortOnDropHandle::new(tokio::spawn(dialler.run())) }
    }

    /// Queues a message of the trader with this number. It is lost if the stream breaks or has
    /// stalled, so repeat whatever gets no answer.
    pub fn send(&self, trader: usize, message: ToExchange) {
        let _ = self.queue.try_send(vec![Queued { trader, guest: None, message }]);
    }

    /// Sends `messages` on behalf of guests. No other message comes between them.
    pub fn send_as(&self, messages: Vec<(Guest, ToExchange)>) {
        let queued = |(guest, message): (Guest, _)| Queued {
            trader: guest.number,
            guest: Some(guest),
            message,
        };
        let _ = self.queue.try_send(messages.into_iter().map(queued).collect());
    }

    /// Waits a moment for the member to read what is queued.
    pub async fn close(self) {
        drop(self.queue);
        let _ = timeout(CLOSE_PATIENCE, self.task).await;
    }
}

impl<Tag: Clone> Dialler<Tag> {
    async fn run(mut self) {
        let backoff = ExponentialBuilder::new()
            .with_min_delay(PAUSE_MIN)
            .with_max_delay(PAUSE_MAX)
            .without_max_times();
        let mut pauses = backoff.build();
        while !self.queued.is_closed() || !self.queued.is_empty() {
            let dialled = Instant::now();
            let Err(cause) = self.converse().await;
            while self.queued.try_recv().is_ok() {}
            let closed = (self.tag.clone(), Event::Closed(cause));
            if self.queued.is_closed() || self.events.send(closed).await.is_err() {
                return;
            }
            if dialled.elapsed() > PAUSE_MAX {
                pauses = backoff.build();
            }
            let pause = pauses.next().unwrap_or(PAUSE_MAX);
            // A member's clients would otherwise all come back at one moment.
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn converse(&mut self) -> Result<std::convert::Infallible, Status> {
        let (outbound, mut inbound) = self.member.open(&self.traders).await?;
        let traders = Mutex::new(Vec::from_iter(0..self.traders.keys.len()));
        let register =
            Register { challenge: inbound.challenge, traders: &traders, guests: HashMap::new() };
        let renumber = |(place, message): (usize, _)| Some((*traders.lock().get(place)?, message));
        let reading = async {
            loop {
                let mut heard = inbound.next().await?;
                heard.items = heard.items.into_iter().filter_map(renumber).collect();
                let _ = self.events.send((self.tag.clone(), Event::Heard(heard))).await;
            }
        };
        let mut reading = std::pin::pin!(reading);
        tokio::select! {
            ended = &mut reading => ended,
            () = write(&mut self.queued, outbound, register) => reading.await,
        }
    }
}

impl Register<'_> {
    /// Adds `queued` to a `message`, and its trader's sign-in if that is due. Returns its size.
    fn pack(&mut self, queued: Queued, message: &mut TraderMessage) -> usize {
        let place = queued.guest.map_or(queued.trader, |guest| {
            *self.guests.entry(queued.trader).or_insert_with(|| {
                let mandate = guest
                    .mandate
                    .iter()
                    .flat_map(|mandate| borsh::to_vec(&**mandate))
                    .flatten()
                    .collect();
                message.sign_ins.push(SignIn { mandate, ..self.challenge.sign(&guest.key) });
                let mut traders = self.traders.lock();
                traders.push(queued.trader);
                traders.len() - 1
            })
        });
        let body = queued.message.encode();
        let bytes = body.len();
        message.items.push(Item { trader: place as u32, body: body.into() });
        bytes
    }
}

/// Gathers whatever has been queued meanwhile into each message.
async fn write(
    queued: &mut mpsc::Receiver<Vec<Queued>>,
    outbound: Outbound,
    mut register: Register<'_>,
) {
    let mut queued = stream::poll_fn(|context| queued.poll_recv(context)).flat_map(stream::iter);
    while let Ok(room) = outbound.reserve().await {
        let mut next @ Some(_) = queued.next().await else { return };
        let mut message = TraderMessage::default();
        let mut bytes = 0;
        while let Some(item) = next {
            bytes += register.pack(item, &mut message);
            let has_room = message.items.len() < MESSAGE_ITEMS_MAX && bytes < MESSAGE_BYTES_FULL;
            next = if has_room { queued.next().now_or_never().flatten() } else { None };
        }
        room.send(message);
    }
}

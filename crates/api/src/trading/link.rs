//! A stream to one member that opens again whenever it breaks.

use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use veil_market::ToExchange;
use veil_protocol::Encoded;

use super::proto::{Item, TraderMessage};
use super::stream::{Heard, Member, Outbound, Traders};
use super::wire::{MESSAGE_BYTES_FULL, MESSAGE_ITEMS_MAX};

const QUEUED_MAX: usize = 1 << 16;
/// The pause before a link dials again doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_MAX: Duration = Duration::from_millis(400);
const CLOSE_PATIENCE: Duration = Duration::from_millis(500);

/// Dropping it ends its stream at once.
pub struct Link {
    queue: mpsc::Sender<(usize, ToExchange)>,
    task: AbortOnDropHandle<()>,
}

pub enum Event {
    /// The first of each stream starts with `Leading`, and has the prices if its member leads.
    Heard(Heard),
    /// The stream has broken, or could not be opened. What had not been sent is dropped.
    Closed(Status),
}

struct Dialler<Tag> {
    member: Member,
    traders: Traders,
    queued: mpsc::Receiver<(usize, ToExchange)>,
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
        let _ = self.queue.try_send((trader, message));
    }

    /// Waits a moment for the member to read what is queued.
    pub async fn close(self) {
        drop(self.queue);
        let _ = timeout(CLOSE_PATIENCE, self.task).await;
    }
}

impl<Tag: Clone> Dialler<Tag> {
    async fn run(mut self) {
        let mut pause = PAUSE_MIN;
        while !self.queued.is_closed() || !self.queued.is_empty() {
            let dialled = Instant::now();
            let Err(cause) = self.converse().await;
            while self.queued.try_recv().is_ok() {}
            let closed = (self.tag.clone(), Event::Closed(cause));
            if self.queued.is_closed() || self.events.send(closed).await.is_err() {
                return;
            }
            let has_lasted = dialled.elapsed() > PAUSE_MAX;
            pause = if has_lasted { PAUSE_MIN } else { PAUSE_MAX.min(2 * pause) };
            // A member's clients would otherwise all come back at one moment.
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn converse(&mut self) -> Result<std::convert::Infallible, Status> {
        let (outbound, mut inbound) = self.member.open(&self.traders).await?;
        let reading = async {
            loop {
                let mut heard = inbound.next().await?;
                heard.items.retain(|(trader, _)| *trader < self.traders.keys.len());
                let _ = self.events.send((self.tag.clone(), Event::Heard(heard))).await;
            }
        };
        let mut reading = std::pin::pin!(reading);
        tokio::select! {
            ended = &mut reading => ended,
            () = write(&mut self.queued, outbound) => reading.await,
        }
    }
}

/// Gathers whatever has been queued meanwhile into each message.
async fn write(queued: &mut mpsc::Receiver<(usize, ToExchange)>, outbound: Outbound) {
    while let Ok(room) = outbound.reserve().await {
        let mut next @ Some(_) = queued.recv().await else { return };
        let mut items = Vec::new();
        let mut bytes = 0;
        while let Some((trader, message)) = next {
            let body = message.encode();
            bytes += body.len();
            items.push(Item { trader: trader as u32, body: body.into() });
            let has_room = items.len() < MESSAGE_ITEMS_MAX && bytes < MESSAGE_BYTES_FULL;
            next = if has_room { queued.try_recv().ok() } else { None };
        }
        room.send(TraderMessage { items, ..TraderMessage::default() });
    }
}

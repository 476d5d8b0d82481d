//! The two ends of the queue from the publisher to one call.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::Status;
use veil_api::orders::{MESSAGE_BYTES_MAX, Packed};
use veil_market::{ExchangeId, SignedRequest, Time};

use crate::core::{Bulletin, CallId};

/// A caller that falls this far behind is dropped.
const QUEUED_BYTES_MAX: usize = MESSAGE_BYTES_MAX;
/// What a queued message takes beside its bytes.
const LETTER_BYTES: usize = 128;

/// What the publisher takes, in order.
pub enum Post {
    Bulletin(Bulletin),
    Subscribe(CallId, Subscriber),
    /// The state has been replaced, so every call ends.
    Reset,
}

/// What a call waits for.
pub enum Interest {
    Follow(ExchangeId),
    /// The window has a permit for each unit of weight that the member may still send.
    Lead {
        exchange: ExchangeId,
        window: Arc<Semaphore>,
    },
    Answers(Arc<SignedRequest>),
    /// The `Option<Fault>` of an operator's command, or a listing.
    Result,
}

pub struct Subscriber {
    pub interest: Interest,
    letters: mpsc::UnboundedSender<Letter>,
    room: Arc<Semaphore>,
}

pub struct Letter {
    pub message: Packed,
    /// That of its entry, if it is about one.
    pub time: Time,
    _room: OwnedSemaphorePermit,
}

/// The way to the publisher. Clones share the numbering of calls.
#[derive(Clone)]
pub struct Posts {
    /// The memory for entries bounds what the core puts in, and the limits on calls the rest.
    queue: mpsc::UnboundedSender<Post>,
    calls: Arc<AtomicU64>,
}

/// Dropping it ends the subscription.
pub struct Subscription {
    pub call: CallId,
    letters: mpsc::UnboundedReceiver<Letter>,
    posts: Posts,
}

impl Posts {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Post>) {
        let (queue, posted) = mpsc::unbounded_channel();
        (Self { queue, calls: Arc::default() }, posted)
    }

    /// A publisher that has gone has crashed or is stopping, and says so itself.
    pub fn send(&self, post: Post) {
        let _ = self.queue.send(post);
    }

    /// The subscription misses no entry that the core applies from now on.
    pub fn subscribe(&self, interest: Interest) -> Subscription {
        let (sender, letters) = mpsc::unbounded_channel();
        let call = self.calls.fetch_add(1, Relaxed);
        let room = Arc::new(Semaphore::new(QUEUED_BYTES_MAX));
        self.send(Post::Subscribe(call, Subscriber { interest, letters: sender, room }));
        Subscription { call, letters, posts: self.clone() }
    }
}

impl Subscriber {
    /// False if the caller has gone, or is too far behind.
    pub fn send(&self, message: Packed, time: Time) -> bool {
        let bytes = u32::try_from(message.object.len() + LETTER_BYTES).unwrap_or(u32::MAX);
        let room = self.room.clone().try_acquire_many_owned(bytes);
        room.is_ok_and(|_room| self.letters.send(Letter { message, time, _room }).is_ok())
    }
}

impl Subscription {
    pub async fn receive(&mut self) -> Result<Letter, Status> {
        let ended = || Status::unavailable("this sequencer has ended the call; make it again");
        self.letters.recv().await.ok_or_else(ended)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.posts.send(Post::Bulletin(Bulletin::Close(self.call)));
    }
}

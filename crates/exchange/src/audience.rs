//! The way from the matcher to each signed-in trader's streams.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use veil_api::trading::Rejection;
use veil_market::{FromExchange, GUARD_LIFETIME, GuardId, Mandate, Time};
use veil_protocol::PublicKey;
use veil_rpc::{CallersSocket, Unsent};

/// A machine that has missed this many resends in a row is lost or cut off. That takes about a second.
const TIMEOUTS_MAX: u8 = 2;

#[derive(Default)]
pub struct Audience(Mutex<HashMap<PublicKey, Vec<Listener>>>);

/// One trader on one stream.
struct Listener {
    outbox: Arc<Outbox>,
    /// The trader's number on that stream.
    number: u32,
    /// The last that it said was present.
    guard: Option<GuardId>,
    /// A delegate hears only what this shows.
    mandate: Option<Arc<Mandate>>,
}

/// What waits to be written to one stream.
pub struct Outbox {
    socket: Option<CallersSocket>,
    queue: Mutex<Queue>,
    /// Something waits to be taken.
    pub filled: Notify,
    /// The client has fallen too far behind, and its stream must end.
    pub overflowed: CancellationToken,
}

struct Queue {
    waiting: VecDeque<Outgoing>,
    /// It bounds the queue.
    unsent: Unsent,
    has_overflowed: bool,
}

pub enum Outgoing {
    /// For the trader with this number.
    Item(u32, FromExchange),
    /// Of the item with this number.
    Rejected(u64, Rejection),
}

impl Audience {
    /// Returns false if the trader has signed in on this stream already.
    pub fn join(
        &self,
        trader: PublicKey,
        outbox: &Arc<Outbox>,
        number: u32,
        mandate: Option<Arc<Mandate>>,
    ) -> bool {
        let mut traders = self.0.lock();
        let listeners = traders.entry(trader).or_insert_with(|| Vec::with_capacity(1));
        let is_new =
            !listeners.iter().any(|listener| listener.is_on(outbox) && listener.mandate == mandate);
        listeners.extend(is_new.then(|| Listener {
            outbox: outbox.clone(),
            number,
            guard: None,
            mandate,
        }));
        is_new
    }

    /// Returns the guard that only this stream kept present, if there is one.
    pub fn leave(&self, trader: &PublicKey, outbox: &Arc<Outbox>) -> Option<GuardId> {
        let mut traders = self.0.lock();
        let listeners = traders.get_mut(trader)?;
        let left =
            listeners.swap_remove(listeners.iter().position(|listener| listener.is_on(outbox))?);
        let is_kept = listeners.iter().any(|listener| listener.guard == left.guard);
        if listeners.is_empty() {
            traders.remove(trader);
        }
        left.guard.filter(|_| !is_kept)
    }

    /// Tells whether a trader itself is signed in, and not only its delegates, on a stream that is not
    /// lost. It asks the kernel once about each stream.
    pub fn roll(&self) -> impl FnMut(&PublicKey) -> bool {
        let mut are_lost = HashMap::default();
        move |trader| {
            let traders = self.0.lock();
            let mut own =
                traders.get(trader).into_iter().flatten().filter(|it| it.mandate.is_none());
            own.any(|Listener { outbox, .. }| {
                !*are_lost.entry(Arc::as_ptr(outbox)).or_insert_with(|| outbox.is_lost())
            })
        }
    }

    pub fn note_guard(&self, trader: &PublicKey, outbox: &Arc<Outbox>, guard: GuardId) {
        let mut traders = self.0.lock();
        let listeners = traders.get_mut(trader).into_iter().flatten();
        listeners
            .filter(|listener| listener.is_on(outbox))
            .for_each(|listener| listener.guard = Some(guard));
    }

    /// `now` is the log's time. A later order may have the id of a mandate that has expired.
    pub fn tell(&self, messages: impl IntoIterator<Item = (PublicKey, FromExchange)>, now: Time) {
        let traders = self.0.lock();
        for (trader, message) in messages {
            let Some(listeners) = traders.get(&trader) else { continue };
            for (listener, message) in
                listeners.iter().zip(std::iter::repeat_n(message, listeners.len()))
            {
                let shows = |mandate: &Mandate| now < mandate.expiry && mandate.shows(&message);
                if listener.mandate.as_deref().is_none_or(shows) {
                    listener.outbox.push(Outgoing::Item(listener.number, message));
                }
            }
        }
    }
}

impl Listener {
    fn is_on(&self, outbox: &Arc<Outbox>) -> bool {
        Arc::ptr_eq(&self.outbox, outbox)
    }
}

impl Outbox {
    pub fn new(unsent: Unsent, socket: Option<CallersSocket>) -> Arc<Self> {
        let queue = Mutex::new(Queue { waiting: VecDeque::new(), unsent, has_overflowed: false });
        Arc::new(Self {
            socket,
            queue,
            filled: Notify::new(),
            overflowed: CancellationToken::new(),
        })
    }

    /// A paused program's machine still answers, so that counts as lost only once its guard would have lapsed.
    fn is_lost(&self) -> bool {
        let state = self.socket.map(CallersSocket::state).unwrap_or_default();
        state.timeouts >= TIMEOUTS_MAX || state.age_of_last_data >= GUARD_LIFETIME
    }

    pub fn push(&self, outgoing: Outgoing) {
        let mut queue = self.queue.lock();
        queue.has_overflowed = queue.has_overflowed || queue.unsent.add(outgoing.bytes()).is_err();
        if queue.has_overflowed {
            return self.overflowed.cancel();
        }
        queue.waiting.push_back(outgoing);
        if queue.waiting.len() == 1 {
            drop(queue);
            self.filled.notify_one();
        }
    }

    /// Takes what waits, up to about this much of [`Outgoing::bytes`].
    pub fn take(&self, bytes_max: usize) -> VecDeque<Outgoing> {
        let mut queue = self.queue.lock();
        let mut bytes = 0;
        let fits = |outgoing: &&Outgoing| {
            let fits = bytes < bytes_max;
            bytes += if fits { outgoing.bytes() } else { 0 };
            fits
        };
        let count = queue.waiting.iter().take_while(fits).count();
        queue.unsent.remove(bytes);
        if count == queue.waiting.len() {
            return std::mem::take(&mut queue.waiting);
        }
        self.filled.notify_one();
        queue.waiting.drain(..count).collect()
    }
}

impl Outgoing {
    /// About what it takes in memory. Working that out exactly would slow the matcher.
    pub fn bytes(&self) -> usize {
        use FromExchange::{Answer, Fill, Moved};
        match self {
            Self::Item(_, Answer(_) | Fill(..) | Moved(..)) => 1024,
            _ => size_of::<Self>(),
        }
    }
}

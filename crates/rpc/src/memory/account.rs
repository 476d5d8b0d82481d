//! The bytes that are held for a client, and its share of the node's.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tonic::Status;

/// What all of a node's clients may hold together, in each direction.
const NODE_BYTES: usize = 512 << 20;
/// Large shares come out of this much. The rest is given out one full message at a time.
const AMPLE_BYTES: usize = 336 << 20;
/// A large share is this fraction of what is left for those, so some is always left for the next.
const SHARES: usize = 5;
/// The largest public message, with a little room beside it.
const FULL_MESSAGE_BYTES: usize = (4 << 20) + (64 << 10);
/// The least share, so that small calls are served however many clients hoard.
const LEAN_SHARE_BYTES: usize = 256 << 10;
/// What a call's buffers cost beside a message.
pub(super) const OVERHEAD_BYTES: usize = 8 << 10;

/// The directions are counted apart, so that requests can never hold up the answers that would end them.
#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Requests,
    Answers,
}

/// The bytes held for a client, or for all of a node's, in each direction.
pub(crate) type Held = [AtomicUsize; 2];

/// The bytes held for a client, and for all the clients of its site.
#[derive(Default)]
pub(crate) struct ClientHeld {
    pub own: Held,
    pub site: Arc<Held>,
}

/// The bytes held for one direction of one connection.
pub(crate) struct Account {
    direction: Direction,
    node: Arc<Held>,
    client: Arc<ClientHeld>,
    own: AtomicUsize,
}

/// Counts until it is dropped.
pub(super) struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

impl Account {
    pub fn new(direction: Direction, node: Arc<Held>, client: Arc<ClientHeld>) -> Arc<Self> {
        Arc::new(Self { direction, node, client, own: AtomicUsize::new(0) })
    }

    /// The node's, the site's, the client's and the connection's.
    fn counters(&self) -> [&AtomicUsize; 4] {
        let (way, ClientHeld { own: client, site }) = (self.direction as usize, &*self.client);
        [&self.node[way], &site[way], &client[way], &self.own]
    }

    pub(super) fn own_bytes(&self) -> usize {
        self.own.load(Relaxed)
    }

    pub(super) fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// The clients of a site have one share between them, but each is sure of the least.
    pub(super) fn share(&self) -> usize {
        let [node, site, client, _] = self.counters().map(|counter| counter.load(Relaxed));
        let of_site = match node < NODE_BYTES {
            true => (AMPLE_BYTES.saturating_sub(node) / SHARES).max(FULL_MESSAGE_BYTES),
            false => 0,
        };
        of_site.saturating_sub(site.saturating_sub(client)).max(LEAN_SHARE_BYTES)
    }

    pub(super) fn has_room_for(&self, bytes: usize) -> bool {
        let [_, _, client, _] = self.counters();
        client.load(Relaxed) + bytes < self.share()
    }

    pub(super) fn no_room(&self) -> Status {
        Status::resource_exhausted(match self.direction {
            Direction::Requests => "too many requests are open; end some, or try again in 1 s",
            Direction::Answers => "too many answers are unread; read them, or try again in 1 s",
        })
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.account.counters().iter().for_each(|counter| _ = counter.fetch_add(change, Relaxed));
    }

    /// Raises it to `bytes`, if the client's share has room.
    pub fn raise_to(&mut self, bytes: usize) -> Result<(), Status> {
        if bytes > self.bytes {
            if !self.account.has_room_for(bytes - self.bytes) {
                return Err(self.account.no_room());
            }
            self.set(bytes);
        }
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

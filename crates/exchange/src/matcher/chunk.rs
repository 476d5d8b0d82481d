//! What a trader's stream hands to the matcher.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::OwnedSemaphorePermit;
use veil_market::{Decline, GuardId, Set, Ticket, ToExchange};
use veil_protocol::PublicKey;
use veil_rpc::Client;

use crate::audience::Outbox;

/// Some of one stream's items, in the order in which they are to take effect.
pub struct Chunk {
    pub items: Vec<Checked>,
    pub outbox: Arc<Outbox>,
    pub client: Arc<Client>,
    pub quota: Option<Arc<Client>>,
    /// The credit for its `Open`s.
    pub credit: Option<OwnedSemaphorePermit>,
    /// When its first item came.
    pub came: Instant,
    pub checked_at: Instant,
}

pub struct Checked {
    /// The item's number on its stream.
    pub number: u64,
    pub trader: PublicKey,
    pub verdict: Verdict,
}

pub enum Verdict {
    Sound {
        message: ToExchange,
        /// It is past its client's rate limit, and goes on only if it ends an order.
        is_over_limit: bool,
    },
    /// It is from the delegate of a mandate.
    Delegated(Set),
    Declined(Box<Ticket>, Decline),
    /// The stream that kept this guard present has closed.
    Gone(GuardId),
}

//! What sessions and chores hand to the leader.

use tokio::sync::{mpsc, oneshot};
use veil_api::exchange::{Chain, Market, OrderId, Rejection, RuleChange, Rules};
use veil_protocol::PublicKey;

use crate::engine::Command;
use crate::outbox::{Outbox, ReplyTo};

/// The way in to a member while it leads. It closes when that ends.
#[derive(Clone)]
pub struct Lead {
    pub term: u64,
    pub inputs: mpsc::Sender<Input>,
    /// The leader empties this one first.
    pub ahead: mpsc::Sender<Input>,
}

pub enum Input {
    SignedIn {
        trader: PublicKey,
        former: Vec<PublicKey>,
        outbox: Outbox,
    },
    SignedOut {
        trader: PublicKey,
        stream: u64,
    },
    /// They go into one entry of the log.
    Requests(Vec<(ReplyTo, Task)>),
    /// Nobody waits for its result.
    Command(Command),
    ChangeRules(RuleChange, oneshot::Sender<Rules>),
}

/// A request that has been through its checks.
pub enum Task {
    Change(Command),
    Read(Query),
}

/// Answered once all that was asked before it has taken effect.
pub enum Query {
    Order(OrderId),
    /// A placement that failed its checks. That does not count against a repeat, whose note may
    /// have been spent by its own fill.
    PlacedOr(OrderId, Rejection),
    /// Likewise for a renewal.
    RenewedOr(OrderId, Box<Chain>, Rejection),
    Orders {
        ended: bool,
        from: OrderId,
    },
    Fills {
        order: OrderId,
        from: u32,
    },
    Prices(Market),
    Markets {
        after: Option<Market>,
    },
    Watch(Market),
    Traded {
        from: OrderId,
    },
    Rules(Market),
}

//! One order: what its owner wants, what the log has said of it, and what is under way.

mod facts;
mod going_on;
mod offering;
mod stating;
mod tickets;
mod transitions;
mod work;

pub use facts::RunFills;
pub(crate) use facts::{Order, QUOTE_ROOM, count_fill, uncount_fill};
pub(crate) use stating::{Offer, Statement, Stating};
pub(crate) use tickets::{generation_of, give_and_get, plain_ticket, root_of};
pub(crate) use transitions::Remedy;
pub(crate) use work::{Attempt, Awaits, Caller, Position, Replacing, Sight};

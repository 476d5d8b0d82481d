//! The public service of an exchange's members: one stream of [`ToExchange`] and [`FromExchange`].
//!
//! A program keeps a [`Link`] to each member. Any number of traders can share one.
//!
//! [`ToExchange`]: veil_market::ToExchange
//! [`FromExchange`]: veil_market::FromExchange

mod link;
mod prices;
mod status;
mod stream;
mod wire;

pub use link::{Event, Guest, Link};
pub use prices::prices;
pub use status::status_of;
pub use stream::{Heard, Inbound, Member, Outbound, Traders, member_name};
pub use wire::{Challenge, MESSAGE_BYTES_FULL, MESSAGE_BYTES_MAX, MESSAGE_ITEMS_MAX, Rejection};

pub use crate::generated::trading as proto;

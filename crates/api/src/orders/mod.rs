//! The sequencers' service for the order table, which exchanges, gateways and admins call.
//!
//! Every member of an exchange *follows* one replica, for [`Followed`] messages. A member that wants
//! to lead also opens a stream to the sequencers' leader, for [`ToLog`] and [`FromLog`]. Traders reach
//! the table through an exchange, or with a [`GatewayClient`](crate::gateway::GatewayClient).

mod client;
mod directory_file;
mod following;
mod leading;

pub use client::{
    LeadStream, MESSAGE_BYTES_MAX, OPERATOR_PATIENCE, OrdersClient, Stub, TableStatus,
};
pub use directory_file::{DIRECTORY_FILE, DirectoryCopy, UNHEARD_FILE};
pub use following::{FollowStream, Followed};
pub use leading::{AnswerPath, FromLog, SignedEntry, ToLog};

pub use crate::generated::gateway::{ListingRequest, Packed};
pub use crate::generated::orders as proto;
pub use crate::packed::Unpacking;

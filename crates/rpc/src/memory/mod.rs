//! Bounding the memory that a node holds for each client, in both directions and for every service.

mod account;
mod answers;
mod requests;

pub(crate) use account::{Account, ClientHeld, Direction, Held};
pub use answers::Unsent;
pub(crate) use answers::{hoards, meter_answer};
pub(crate) use requests::meter_request;

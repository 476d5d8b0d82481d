//! The call that carries the log from a leader to one follower.
//!
//! An append travels in pieces, and every reply says how many bytes have arrived. So the leader sees
//! progress however large a command and however slow the link, and can keep the link's queue short.

pub(crate) mod receive;
pub(crate) mod send;
mod window;

//! What makers' bots and their taker sent to `veil wallet serve`, and were told.
//!
//! Each daemon of the makers has a market to itself, and no two of its calls have one price. So a
//! fill's price names the call that it came from.

use serde::{Deserialize, Serialize};

/// How soon a switch must have taken effect.
pub const SWITCH_MS: u64 = 5000;

/// One thing that a bot or the taker did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Making {
    /// A quote or an order was sent.
    Asked { daemon: usize, price: u64, sent_ms: u64 },
    /// All that was sent before `fired_ms` must be off the book by `due_ms`. `None` is every daemon.
    Switch { daemon: Option<usize>, what: String, fired_ms: u64, due_ms: u64 },
    /// An immediate order, with the price and the receipt of each fill.
    Took { daemon: usize, sent_ms: u64, fills: Vec<(u64, String)> },
    /// The sequence number and the receipt of each fill that a bot's feeds gave it, in order.
    Heard { daemon: usize, fills: Vec<(u64, String)> },
}

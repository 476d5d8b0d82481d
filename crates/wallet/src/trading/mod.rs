//! Trading on an exchange, with no I/O: which note backs an order, and what its fills make of it.
//!
//! A daemon adds a directory and a stream to these. The load tool keeps them for every trader.

mod live_order;
mod note_pool;

pub use self::live_order::{Followed, LiveOrder};
pub use self::note_pool::NotePool;

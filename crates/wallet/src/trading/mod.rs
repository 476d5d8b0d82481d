//! Trading on an exchange, with no I/O: which note backs an order, and what its fills make of it.
//!
//! The load tool keeps these for every trader, and a daemon follows its quotes with them.

mod live_order;
mod note_pool;

pub use self::live_order::{Followed, LiveOrder};
pub use self::note_pool::NotePool;

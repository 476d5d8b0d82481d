//! The sequencers in memory, for tests: the real table, over a rollup that executes every action.

mod dealers;
mod log;
mod rollup;
mod trader;

pub use self::dealers::Dealers;
pub use self::log::{Backup, Committed, MemoryLog, Rejection};
pub use self::rollup::MemoryRollup;
pub use self::trader::Trader;

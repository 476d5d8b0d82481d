//! The traders' streams.
//!
//! Each stream reads, checks and writes side by side, so it never stops reading. Streams take turns
//! for the sequencers' credit and for the cores, and each has a line of its own. So under overload
//! the largest senders wait longest, and theirs are the orders that the spacing turns away.

mod checking;
mod lanes;
mod line;
mod ration;
mod reading;
mod service;
mod stream;
#[cfg(test)]
mod tests;
mod writing;

pub use service::Service;

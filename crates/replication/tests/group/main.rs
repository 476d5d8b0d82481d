//! Whole groups, over TLS on loopback sockets. `RUST_LOG=info` shows what the members do.

mod breaks;
mod cables;
mod client;
mod disks;
mod hanging;
mod harness;
mod leadership;
mod lost_majority;
mod machine;
mod moving;
mod rejoining;
mod resizing;
mod resuming;
mod schedules;
mod snapshots;
mod starting;

//! The rules of `docs/spec/protocol.md`, as admission and the native verifier apply them.

mod actions;
mod batches;
mod coverage;
mod encodings;
mod fixture;
mod hostile_histories;
mod pins;
mod posted_bits;
mod short_legs;
mod standing_orders;
mod traders;
mod trees;

//! The rules of `docs/spec/protocol.md`, as admission and the native verifier apply them.

mod actions;
mod batches;
mod coverage;
mod encodings;
mod fixture;
mod short_legs;
mod trees;

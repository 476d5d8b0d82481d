//! The rules of `docs/spec/orders.md`, on a log in memory that executes every action.

mod breaks;
mod filling;
mod fuzz;
mod levels;
mod model;
mod opening;
mod parcels;
mod privacy;
mod requests;
mod room;
mod scene;
mod sealed;
mod traces;

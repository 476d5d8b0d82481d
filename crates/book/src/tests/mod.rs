//! The book against a plain model of the log, which judges only when a test says so.

mod absences;
mod failover;
mod fuzz;
mod log;
mod matching;
mod quotes;
mod rounding;
mod scene;
mod serial;
mod sizes;
mod sparing;
mod unjudged;

//! Breaks a cluster under load, and checks what its clients saw against every promise.
//!
//! [`run`] plays a seeded [`Schedule`] on real `veil` processes and leaves files. [`Record::read`]
//! turns those files, or those of a run made elsewhere, into plain facts, and [`check`] judges them.
//! `docs/spec/checks.md` lists the promises and the scenarios.

pub mod campaign;
mod check;
mod cluster;
mod customers;
mod daemon;
mod files;
mod floors;
mod makers;
mod orders;
mod probes;
pub mod record;
mod run;
mod scenarios;
mod schedule;
mod trace;
mod watcher;

pub use check::{Promise, Verdict, check};
pub use files::{RunDir, now_ms};
pub use probes::{Holder, Probes};
pub use record::Record;
pub use run::{Options, run};
pub use schedule::{Scenario, Schedule};
pub use watcher::watch_ledgers;

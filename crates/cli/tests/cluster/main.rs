//! The `veil wallet` and `veil ledger` commands against real clusters.

mod causes;
mod defaults;
mod deployment;
mod disputes;
mod exchange;
mod exchange_api;
mod exchange_group;
mod exchange_makers;
mod exits;
mod fixtures;
mod governing;
mod harness;
mod interruptions;
mod kills;
mod lateness;
mod ledger;
mod load;
mod operating;
mod outcomes;
mod privacy;
mod processes;
mod trading;
mod truth;
mod typing;
mod unlinking;

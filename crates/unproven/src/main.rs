//! The `veil` command, whose nodes here use the stand-in for proofs. It is only for tests and benchmarks.
//!
//! Its ledger accepts batches that nobody has proven, and so would let the operator take every deposit.

use std::process::ExitCode;

use veil::node::Proofs;
use veil_stand_in::{BY_BUILDERS, BY_LEDGERS, ENGINE};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    veil::main(&Proofs { engine: ENGINE, by_builders: BY_BUILDERS, by_ledgers: BY_LEDGERS })
}

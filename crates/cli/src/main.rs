//! The `veil` command.

use std::process::ExitCode;

use veil::node::Proofs;

// Proving allocates and frees gigabytes, and the system allocator faults all of it in each time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    veil::main(&Proofs::REAL)
}

//! What the benchmarks share.

use rustix::time::{ClockId, clock_gettime};

// The allocator that `veil` uses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Unlike the wall clock, this says something on a machine that is busy with other work.
pub fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

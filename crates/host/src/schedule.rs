//! Advice to Linux's scheduler that needs no privilege.

use std::cell::Cell;

/// Call this on a thread that only passes messages on, and would otherwise wait for a core longer
/// than it runs.
///
/// From Linux 6.12, asking for short turns lets it take a core when it wakes. Its share of the cores
/// stays the same, and new threads do not inherit this. Elsewhere it does nothing.
pub fn run_promptly() {
    thread_local!(static ASKED: Cell<bool> = const { Cell::new(false) });
    if !ASKED.replace(true) && !crate::is_simulated() {
        #[cfg(target_os = "linux")]
        ask_for_short_turns();
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library here wraps this call")]
fn ask_for_short_turns() {
    /// The shortest that the kernel grants.
    const TURN_NS: u64 = 100_000;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: TURN_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, and no further than their stated size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

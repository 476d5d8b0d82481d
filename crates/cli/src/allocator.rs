//! How long the allocator keeps freed memory.

use std::os::unix::process::CommandExt;
use std::time::Duration;

/// Starts this program afresh with the allocator told to hold on to freed memory for `delay`.
/// Otherwise each proof spends seconds faulting gigabytes back in, and receipts wait whenever a
/// virtual machine trades memory with its host. The allocator reads its options before `main`, and
/// has no safe call to change them.
pub fn keep_freed_memory(delay: Duration) {
    const PURGE_DELAY_MS: &str = "MIMALLOC_PURGE_DELAY";
    if std::env::var_os(PURGE_DELAY_MS).is_none()
        && let Ok(program) = std::env::current_exe()
    {
        let mut command = std::process::Command::new(program);
        command.env(PURGE_DELAY_MS, delay.as_millis().to_string());
        // It returns only if it fails, and then the program is merely slower.
        let _ = command.args(std::env::args_os().skip(1)).exec();
    }
}

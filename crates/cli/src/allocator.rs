//! How long the allocator keeps freed memory.

use std::os::unix::process::CommandExt;
use std::time::Duration;

use veil_disk::Memory;

const PURGE_DELAY_MS: &str = "MIMALLOC_PURGE_DELAY";
const ARENA_SIZE: &str = "MIMALLOC_ARENA_RESERVE";
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Starts this program afresh with the allocator told to hold on to freed memory for `delay`.
/// Otherwise receipts wait whenever a virtual machine trades memory with its host.
pub fn keep_freed_memory(delay: Duration) {
    restart_with(&[(PURGE_DELAY_MS, &delay.as_millis().to_string())]);
}

/// Touches a part of the machine's memory and frees it, for an allocator that keeps it. A virtual
/// machine takes milliseconds over each new huge page, and receipts would wait for those in the first burst.
pub fn touch_ahead() {
    let mib = Memory::now().map_or(0, |memory| (memory.total_bytes / 64) >> 20).min(512);
    drop(std::hint::black_box(Vec::from_iter((0..mib).map(|_| vec![1u8; 1 << 20]))));
}

/// Starts this program afresh with the allocator told to reuse one proof's memory for the next.
/// Otherwise each spends seconds faulting gigabytes back in. A group's table is larger than a default
/// arena, so it would be mapped beside the memory that is kept, and add a gigabyte to the peak.
pub fn reuse_memory_between_proofs() {
    restart_with(&[(PURGE_DELAY_MS, "60000"), (ARENA_SIZE, "8GiB")]);
}

/// The allocator reads its options before `main`, and has no safe call to change them. An option
/// that is set already is left alone.
fn restart_with(options: &[(&str, &str)]) {
    let unset =
        Vec::from_iter(options.iter().copied().filter(|it| std::env::var_os(it.0).is_none()));
    if !unset.is_empty()
        && let Ok(program) = std::env::current_exe()
    {
        // It returns only if it fails, and then the program is merely slower.
        let _ = std::process::Command::new(program)
            .envs(unset)
            .args(std::env::args_os().skip(1))
            .exec();
    }
}

/// Gives freed memory back at once whenever less than `low_bytes` is available. The system counts
/// what the allocator keeps as used, so a sequencer would refuse trades long after a burst.
pub fn release_freed_memory_below(low_bytes: u64) {
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            if Memory::available() < low_bytes {
                release_freed_memory();
            }
        }
    });
}

#[allow(unsafe_code, reason = "the allocator's wrapper lacks this call")]
fn release_freed_memory() {
    // SAFETY: it takes no pointer, may be called from any thread, and touches only free blocks.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

    fn resident_mib() -> u64 {
        let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
        let pages: u64 = statm.split(' ').nth(1).unwrap().parse().unwrap();
        (pages * rustix::param::page_size() as u64) >> 20
    }

    #[test]
    fn freed_memory_that_is_kept_goes_back_when_memory_is_short() {
        if std::env::var_os(PURGE_DELAY_MS).is_none() {
            let mut alone = Command::new(std::env::current_exe().unwrap());
            let output = alone.arg("freed_memory").env(PURGE_DELAY_MS, "3600000").output().unwrap();
            let printed = String::from_utf8_lossy(&output.stdout);
            return assert!(printed.contains("ok. 1 passed"), "{printed}");
        }
        let burst = || (0..256).map(|_| vec![1u8; 1 << 20]).collect::<Vec<_>>();
        drop(std::hint::black_box(burst()));
        assert!(resident_mib() > 200);
        release_freed_memory_below(u64::MAX);
        let released = (0..120).any(|_| {
            std::thread::sleep(CHECK_INTERVAL);
            resident_mib() < 100
        });
        assert!(released, "{} MiB are resident", resident_mib());
    }
}

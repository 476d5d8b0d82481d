//! How long data has waited in a socket, as it does while its process is paused.

use std::os::fd::RawFd;
use std::time::Duration;

/// The last data reached the TCP socket `fd` at least this long ago. It is zero if that is not known.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library here wraps this call")]
pub fn age_of_last_data(fd: RawFd) -> Duration {
    /// The kernel counts in ticks, of at most this length.
    const TICK_MS: u32 = 10;
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is all integers, and the kernel writes no further than `size`.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size);
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.saturating_sub(TICK_MS).into())
}

/// Only Linux tells.
#[cfg(not(target_os = "linux"))]
pub fn age_of_last_data(_: RawFd) -> Duration {
    Duration::ZERO
}

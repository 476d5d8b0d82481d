//! What the kernel knows of a TCP socket.

use std::os::fd::RawFd;
use std::time::Duration;

/// All zeros where it is not known.
#[derive(Clone, Copy, Default)]
pub struct TcpState {
    /// The last data reached the socket at least this long ago, even if its process was paused.
    pub age_of_last_data: Duration,
    /// How often it has had to send its oldest packet again after a timeout, with no answer since.
    pub timeouts: u8,
    /// The packets with data that it has sent, resends included. The count wraps round.
    pub packets_sent: u32,
    /// How many of those were resends.
    pub packets_resent: u32,
}

impl TcpState {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "no library here wraps this call")]
    pub fn of(fd: RawFd) -> Self {
        /// The kernel counts in ticks, of at most this length.
        const TICK_MS: u32 = 10;
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the struct is all integers, and the kernel writes no further than `size`.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            libc::getsockopt(
                fd,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &mut size,
            );
            info
        };
        let age_ms = info.tcpi_last_data_recv.saturating_sub(TICK_MS);
        Self {
            age_of_last_data: Duration::from_millis(age_ms.into()),
            timeouts: info.tcpi_retransmits,
            packets_sent: info.tcpi_data_segs_out,
            packets_resent: info.tcpi_total_retrans,
        }
    }

    /// Only Linux reports the state of a connection.
    #[cfg(not(target_os = "linux"))]
    pub fn of(_: RawFd) -> Self {
        Self::default()
    }
}

/// Whether the socket holds anything that its process has yet to read, which may be its end.
#[allow(unsafe_code, reason = "the caller has only the socket's number")]
pub fn has_unread(fd: RawFd) -> bool {
    let mut asked = libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
    // SAFETY: the kernel reads and writes only the one struct that it is given.
    unsafe { libc::poll(&mut asked, 1, 0) != 0 }
}

//! The functions of the C library that this program replaces, by defining them itself.
//!
//! The standard library and every dependency call these, so the nodes' code needs no changes and can
//! overlook none. Until [`take_over`], and for anything that is not simulated, the real one is called.

#![allow(unsafe_code, reason = "C functions take pointers")]

use std::cell::Cell;
use std::ffi::{c_int, c_long, c_uint, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use libc::{clockid_t, cpu_set_t, epoll_event, pid_t, timespec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{clock, machine, process, spending};

/// More than one, so that jobs can overtake each other.
const CORES: usize = 2;

static SIMULATING: AtomicBool = AtomicBool::new(false);
static SEED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// For each thread, so that one that starts a little late takes nothing from another.
    static DRAWS: Cell<u64> = const { Cell::new(0) };
}

/// From now on, for the rest of this process, time and chance follow `seed`.
pub fn take_over(seed: u64) {
    SEED.store(seed, Relaxed);
    SIMULATING.store(true, Relaxed);
}

/// Defines each function. Its body gives `None` to leave the call to the real one.
macro_rules! replace {
    ($(fn $name:ident($($arg:ident: $type:ty),*) -> $output:ty $body:block)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($arg: $type),*) -> $output {
            static REAL: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
            if SIMULATING.load(Relaxed) && let Some(output) = $body {
                return output;
            }
            // SAFETY: the C library's function of this name takes these arguments.
            unsafe {
                if REAL.load(Relaxed).is_null() {
                    let name = concat!(stringify!($name), "\0").as_ptr().cast();
                    REAL.store(libc::dlsym(libc::RTLD_NEXT, name), Relaxed);
                }
                type Real = unsafe extern "C" fn($($type),*) -> $output;
                std::mem::transmute::<*mut c_void, Real>(REAL.load(Relaxed))($($arg),*)
            }
        }
    )*};
}

// SAFETY: each pointer is used only as the function's manual page says that it will be.
replace! {
    fn clock_gettime(which: clockid_t, time: *mut timespec) -> c_int {{
        let now = if which == libc::CLOCK_REALTIME { clock::wall() } else { clock::monotonic() };
        let (tv_sec, tv_nsec) = (now.as_secs() as _, now.subsec_nanos().into());
        unsafe { time.write(timespec { tv_sec, tv_nsec }) };
        Some(0)
    }}

    fn nanosleep(time: *const timespec, left: *mut timespec) -> c_int {
        Some(sleep(unsafe { &*time }))
    }

    fn clock_nanosleep(which: clockid_t, flags: c_int, time: *const timespec, left: *mut timespec) -> c_int {
        (flags == 0).then(|| sleep(unsafe { &*time }))
    }

    fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize {
        Some(unsafe { fill(buffer, length) })
    }

    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long {
        (number == libc::SYS_getrandom).then(|| unsafe { fill(a as *mut u8, b) as c_long })
    }

    fn sched_getaffinity(pid: pid_t, size: usize, cores: *mut cpu_set_t) -> c_int {{
        unsafe { cores.cast::<u8>().write_bytes(0, size) };
        (0..CORES).for_each(|core| unsafe { libc::CPU_SET(core, &mut *cores) });
        Some(0)
    }}

    // A machine has one process, so no lock is contended. A real one would outlast a kill here, in
    // a file that a cycle of references keeps open.
    fn flock(file: c_int, operation: c_int) -> c_int {
        Some(0)
    }

    fn fsync(file: c_int) -> c_int {
        Some(sync(file))
    }

    fn fdatasync(file: c_int) -> c_int {
        Some(sync(file))
    }

    fn epoll_wait(poll: c_int, events: *mut epoll_event, most: c_int, timeout_ms: c_int) -> c_int {{
        process::note_idle(u64::try_from(timeout_ms).ok().map(Duration::from_millis));
        Some(0)
    }}
}

fn sleep(time: &timespec) -> c_int {
    spending::spend(Duration::new(time.tv_sec as u64, time.tv_nsec as u32));
    0
}

fn sync(file: c_int) -> c_int {
    if machine::sync(file) {
        return 0;
    }
    // SAFETY: it points to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

/// # Safety
/// `buffer` must have room for `length` bytes.
unsafe fn fill(buffer: *mut u8, length: usize) -> isize {
    let draw = DRAWS.replace(DRAWS.get() + 1);
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(SEED.load(Relaxed).rotate_left(32) ^ draw).fill_bytes(&mut bytes);
    if length > 0 {
        // SAFETY: by the caller's promise.
        unsafe { buffer.copy_from(bytes.as_ptr(), length) };
    }
    length as isize
}

//! Machines with virtual time, disks and links, all on one thread. It knows nothing of the product.

mod clock;
mod disk;
mod identity;
mod machine;
pub mod network;
mod process;
mod socket;
mod spending;
mod system;
mod threads;
mod trace;

use futures::FutureExt;
use tokio::sync::oneshot;

pub use self::clock::{UNIX_TIME, now};
pub use self::disk::Image;
pub use self::identity::{Machine, current};
pub use self::machine::Syncing;
pub use self::trace::digest;

const STACK_BYTES: usize = 64 << 20;

/// Runs what `main` gives on [`Machine::OUTSIDE`]. `None` if it panics or can never end.
///
/// A process can do so once, and has no real clock afterwards.
pub fn simulate<F>(seed: u64, main: impl FnOnce() -> F + Send + 'static) -> Option<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    system::take_over(seed);
    machine::note_panics();
    veil_host::install(&threads::SimulatedHost);
    let run = move || {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
        pool.build_global().expect("no parallel work has been done yet");
        let (report, mut outcome) = oneshot::channel();
        Machine::OUTSIDE.start(main().map(|output| _ = report.send(output)));
        process::run_until(|| outcome.is_terminated() || !outcome.is_empty());
        outcome.try_recv().ok()
    };
    // This thread may have drawn real random numbers already.
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(run);
    thread.expect("there is room for a thread").join().ok()?
}

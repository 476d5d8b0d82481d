//! Gives each schedule cores of its own, so that its verdict does not depend on what runs beside it.

use std::sync::{Condvar, LazyLock, Mutex};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

static ALL: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).unwrap();
    // A container's quota can be worth fewer cores than it may run on.
    let worth = std::thread::available_parallelism().unwrap().get();
    (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(worth).collect()
});
static FREE: LazyLock<Mutex<Vec<usize>>> = LazyLock::new(|| Mutex::new(ALL.clone()));
static FREED: Condvar = Condvar::new();

pub struct Cores(Vec<usize>);

impl Cores {
    /// Waits for `count` cores, or all of a smaller machine's. This thread, and the threads and processes
    /// that it starts, then run on those.
    pub fn take(count: usize) -> Self {
        let count = count.min(ALL.len());
        let mut free = FREED.wait_while(FREE.lock().unwrap(), |free| free.len() < count).unwrap();
        let mine = Vec::from_iter(free.drain(..count));
        run_on(&mine);
        Self(mine)
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        run_on(&ALL);
        FREE.lock().unwrap().append(&mut self.0);
        FREED.notify_all();
    }
}

fn run_on(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set).unwrap();
}

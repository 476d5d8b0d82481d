//! Measures how much of a core a job would get, while there is none.
//!
//! Receipts are given before their batch is proven. So a prover that learned of other work on its
//! cores only from its jobs would learn too late.

use std::time::{Duration, Instant};

use crate::meter::Meter;
use crate::worker::Worker;

/// Many of the scheduler's turns, because a thread that has just woken gets the first one.
const LENGTH: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_secs(5);
const PAUSE_WHILE_SLOW: Duration = Duration::from_secs(1);

/// Never returns.
pub(crate) async fn repeat(worker: &Worker, mut pause: Duration) {
    loop {
        tokio::time::sleep(pause).await;
        pause = once(worker).await;
    }
}

/// Returns the time until the next probe is due.
pub(crate) async fn once(worker: &Worker) -> Duration {
    // A prover that cannot start a thread gets no share at all.
    let is_slow = worker.needs_probe() && worker.note_probe(share().await.unwrap_or(0.0));
    if is_slow { PAUSE_WHILE_SLOW } else { PAUSE }
}

async fn share() -> Option<f64> {
    let (tell, share) = tokio::sync::oneshot::channel();
    let hashing = async move {
        veil_host::give_way();
        let (start, meter) = (Instant::now(), Meter::start());
        let _ = meter.top_up(Duration::MAX, || (start.elapsed() < LENGTH).then_some(()).ok_or(()));
        let _ = tell.send(meter.used().div_duration_f64(start.elapsed()));
    };
    veil_host::thread("probe", hashing).ok()?;
    share.await.ok()
}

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
    // A simulator's clock stands still while a thread computes.
    let is_due = worker.needs_probe() && !veil_host::is_simulated();
    let is_slow = is_due && share().await.is_some_and(|it| worker.note_probe(it));
    if is_slow { PAUSE_WHILE_SLOW } else { PAUSE }
}

async fn share() -> Option<f64> {
    let hashing = async {
        veil_host::give_way();
        let start = Instant::now();
        let carry_on = || (start.elapsed() < LENGTH).then_some(()).ok_or(());
        let meter = Meter::start();
        let _ = meter.top_up(Duration::MAX, carry_on);
        let by_clock = meter.used().div_duration_f64(start.elapsed());
        share_in(
            &std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default(),
            by_clock,
        )
    };
    veil_host::thread("probe", hashing).ok()?.await.ok()
}

/// The scheduler's own figures leave out pauses, which say nothing of other work. Not every kernel keeps them.
fn share_in(schedstat: &str, by_clock: f64) -> f64 {
    let mut times = schedstat.split(' ').map_while(|nanoseconds| nanoseconds.parse::<f64>().ok());
    let times = times.next().zip(times.next()).filter(|(ran, _)| *ran > 0.0);
    times.map_or(by_clock, |(ran, waited)| ran / (ran + waited))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kernel_with_no_figures_does_not_pass_for_a_full_core() {
        assert_eq!(["50 50 3\n", "0 0 0\n", ""].map(|it| share_in(it, 0.125)), [0.5, 0.125, 0.125]);
    }
}

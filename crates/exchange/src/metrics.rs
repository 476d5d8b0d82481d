//! An exchange's metrics. They count over all markets, so they tell nothing of any one order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::watch;
use veil_monitor::Monitor;
use veil_replication::Leadership;

use crate::machine::Shared;

pub fn report_to(
    monitor: &Monitor,
    shared: Arc<Shared>,
    leadership: watch::Receiver<Leadership>,
    exchange: &[u8],
) {
    let name: &str =
        String::from_iter(exchange[..4].iter().map(|byte| format!("{byte:02x}"))).leak();
    monitor.sample(move |samples| {
        samples.gauges(
            "exchange_member",
            "1, by the exchange that it is in",
            "exchange",
            [(name, 1)],
        );
        samples.counter("exchange_fills", "Matches that got receipts", shared.fills.load(Relaxed));
        let rejections = shared.rejections.load(Relaxed);
        samples.counter("exchange_rejections", "Requests that the book turned down", rejections);
        if !leadership.borrow().ready {
            return;
        }
        let engine = &shared.state.lock().engine;
        let (open, in_flight) = (engine.open_orders() as u64, engine.matches_in_flight() as u64);
        samples.gauge("exchange_open_orders", "Orders on the books", open);
        samples.gauge("exchange_matches_in_flight", "Not yet answered", in_flight);
        samples.flag(
            "exchange_paused",
            "Whether the operator refuses its matches",
            engine.is_paused(),
        );
    });
}

//! A member's readiness and metrics. They count over all markets, so they tell nothing of any one order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use veil_monitor::{Monitor, Samples};

use crate::shared::Shared;

pub fn report_to(monitor: &Monitor, shared: &Arc<Shared>) {
    let help = "From an immediate order's arrival to the receipt of its first fill";
    monitor.register("exchange_receipt_seconds", help, &shared.counts.receipt_seconds);
    let member = shared.clone();
    monitor.ready_when(move || {
        member.waiting_for().map_or(Ok(()), |need| Err(format!("waiting for {need}")))
    });
    let member = shared.clone();
    let name: &str = shared.exchange.to_string().leak();
    monitor.sample(move |samples| {
        samples.gauges(
            "exchange_member",
            "1, by the exchange that it is in",
            "exchange",
            [(name, 1)],
        );
        report(&member, samples);
    });
}

fn report(shared: &Shared, samples: &mut Samples) {
    let is_leading = shared.is_leading();
    samples.flag("replica_leader", "Whether this member leads", is_leading);
    let lacks = [("new_callers", shared.reach.lock().is_shut_off(Instant::now()).into())];
    samples.gauges("replica_lacks", "What this member lacks to lead well", "need", lacks);
    let counts = &shared.counts;
    samples.counter(
        "exchange_fills",
        "Fills that the log took while it led",
        counts.fills.load(Relaxed),
    );
    let (help, reasons) =
        ("Orders declined, and messages rejected", counts.rejections.lock().clone());
    samples.counters("exchange_rejections", help, "reason", reasons);
    if shared.waiting_for().is_none() {
        samples.gauge("exchange_open_orders", "Open orders", counts.open_orders.load(Relaxed));
    }
    if is_leading {
        let in_flight = counts.fills_in_flight.load(Relaxed);
        samples.gauge("exchange_matches_in_flight", "Fills that are not judged yet", in_flight);
        let is_overloaded = shared.overload.lock().is_on();
        samples.flag(
            "exchange_overloaded",
            "Whether it asks traders to space their orders",
            is_overloaded,
        );
        let is_paused = counts.is_paused.load(Relaxed);
        samples.flag("exchange_paused", "Whether the operator refuses its matches", is_paused);
    }
}

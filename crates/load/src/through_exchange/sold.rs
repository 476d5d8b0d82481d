//! Brings each maker's fill to the trade whose taker has the same receipt.

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use veil_desk::Fill;
use veil_protocol::Receipt;

use crate::events::fingerprint;
use crate::workload::Trader;

/// The side of each fill that has come first.
#[derive(Default)]
pub(super) struct Sold(Mutex<HashMap<u64, First>>);

enum First {
    Maker(Trader, Box<Fill>),
    Taker(oneshot::Sender<(Trader, Fill)>),
}

impl Sold {
    /// A fill that no taker claims stays for good.
    pub fn report(&self, maker: Trader, fill: Fill) {
        let key = fingerprint(&fill.receipt.as_ref().expect("these desks read no ledger").promise);
        let mut waiting = self.0.lock();
        match waiting.remove(&key) {
            Some(First::Taker(taker)) => drop(taker.send((maker, fill))),
            _ => drop(waiting.insert(key, First::Maker(maker, Box::new(fill)))),
        }
    }

    pub fn claim(&self, receipt: &Receipt) -> oneshot::Receiver<(Trader, Fill)> {
        let key = fingerprint(&receipt.promise);
        let (taker, claimed) = oneshot::channel();
        let mut waiting = self.0.lock();
        match waiting.remove(&key) {
            Some(First::Maker(maker, fill)) => drop(taker.send((maker, *fill))),
            _ => drop(waiting.insert(key, First::Taker(taker))),
        }
        claimed
    }

    pub fn has_unclaimed(&self) -> bool {
        self.0.lock().values().any(|first| matches!(first, First::Maker(..)))
    }
}

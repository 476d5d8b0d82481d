//! The time of day by the ledger's replicas.
//!
//! Only clocks can tell how long an outage was, and the log's time never goes back. So a new leader
//! believes no single clock, and goes by a time that both its own and the ledger's have reached.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;
use veil_api::ledger::LedgerClient;
use veil_api::limits::SILENCE_MAX;
use veil_market::Time;
use veil_node::SteadyClock;

const PATIENCE: Duration = Duration::from_millis(250);
const READING_INTERVAL: Duration = Duration::from_secs(10);

/// Clones share it.
#[derive(Clone)]
pub struct LedgerClock {
    ledger: LedgerClient,
    own: SteadyClock,
    /// The latest Unix time that was read, and when.
    reading: watch::Sender<Option<(Duration, Instant)>>,
}

impl LedgerClock {
    pub fn new(ledger: LedgerClient, own: SteadyClock) -> Self {
        Self { ledger, own, reading: watch::Sender::default() }
    }

    /// Keeps a reading at hand, so that a change of leader need not wait for the ledger.
    pub async fn keep_reading(self) -> Infallible {
        loop {
            self.read().await;
            sleep(READING_INTERVAL).await;
        }
    }

    /// Asks until the ledger answers.
    pub async fn read(&self) {
        let mut patience = PATIENCE;
        loop {
            if let Some(time) = self.ledger.unix_time(patience).await {
                self.own.confirm(time);
                self.reading.send_replace(Some((time, Instant::now())));
                return;
            }
            patience = SILENCE_MAX.min(2 * patience);
            sleep(PATIENCE).await;
        }
    }

    /// A time that both this replica's clock and the ledger's have reached. It waits for the first reading.
    pub async fn confirmed_time(&self) -> Time {
        let reading = self.reading.subscribe().wait_for(Option::is_some).await.map(|it| *it);
        let (theirs, at) = reading.ok().flatten().expect("this holds the sender");
        Time(0) + self.own.unix_time().min(theirs + at.elapsed())
    }
}

//! How a sender keeps to the *spacing* that an overloaded exchange asks for.
//!
//! The spacing is the least mean time between one stream's new orders. An order that is never signed
//! needs no word from the log, so it is far cheaper to refuse than one that has been sent.

use std::time::Duration;

use crate::Decline;

/// What an order is told that an overloaded exchange has no room for.
pub const OVERLOADED: Decline = Decline::Overloaded { retry_after_ms: 100 };
/// An idle stream saves up for no longer. So a wider spacing turns some of its orders away too, as it
/// must when a crowd of small senders is the overload.
pub const IDLE_MAX: Duration = Duration::from_secs(1);
/// So many orders may come together, beside those of a spacer's `slack`.
const TOGETHER: f64 = 4.0;

/// A token bucket.
#[derive(Clone, Copy)]
pub struct Spacer {
    /// Zero lets everything pass.
    pub spacing: Duration,
    /// The orders of this long a time may come together.
    slack: Duration,
    earned: f64,
    counted: Duration,
}

impl Default for Spacer {
    fn default() -> Self {
        Self::with_slack(Duration::from_millis(25))
    }
}

impl Spacer {
    pub fn with_slack(slack: Duration) -> Self {
        Self { spacing: Duration::ZERO, slack, earned: f64::INFINITY, counted: Duration::ZERO }
    }

    /// Whether one more order may go, which is then counted. `draw` gives a random number from 0 to 1,
    /// so that a part of an order which has been earned is a chance to send one.
    pub fn take(&mut self, now: Duration, draw: impl FnOnce() -> f64) -> bool {
        self.earn(now);
        let may_go = self.earned >= 1.0 || self.earned > draw();
        self.earned -= f64::from(may_go);
        may_go
    }

    /// Counts an order that goes whatever the spacing. Later ones make up for it.
    pub fn owe(&mut self, now: Duration) {
        self.earn(now);
        self.earned = (self.earned - 1.0).max(-self.most() - 1.0);
    }

    fn earn(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.counted, now));
        self.earned = match self.spacing.is_zero() {
            true => f64::INFINITY,
            false => (self.earned + elapsed.div_duration_f64(self.spacing)).min(self.most()),
        };
    }

    fn most(&self) -> f64 {
        let orders_in = |time: Duration| time.div_duration_f64(self.spacing);
        (TOGETHER + orders_in(self.slack)).min(orders_in(IDLE_MAX))
    }
}

//! Keeps one client from taking the last of the provers' time or of the order table.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use veil_api::trading::Rejection;
use veil_market::{Decline, Kind, SentOpen, ToExchange};
use veil_protocol::{PublicKey, Unavailable};
use veil_rpc::Client;

use super::chunk::Verdict;
use super::state::Matcher;

/// While the sequencers are crowded, they say so several times in this long.
pub const CROWDED_FOR: Duration = Duration::from_millis(250);
/// A client may rest this many times as many orders as there is room left for.
const ROWS_A_FREE_ROW: usize = 4;
/// Orders count against their clients once they fill one part in this many of the exchange's rows.
const UNCOUNTED_PARTS: usize = 16;
/// The table keeps one part in this many of those for immediate orders.
const IMMEDIATE_PARTS: usize = 16;

impl Matcher {
    /// [`Self::take_item`] for a client that has a `quota`.
    pub fn take_within(
        &mut self,
        quota: &Arc<Client>,
        trader: PublicKey,
        verdict: Verdict,
        now: Instant,
    ) -> Result<(), Rejection> {
        let is_leading = self.book.term().is_some();
        match &verdict {
            Verdict::Sound { message: ToExchange::Open(open), is_over_limit: false } => {
                self.open_within(quota, open.clone(), now)
            }
            Verdict::Sound { message: ToExchange::Request(signed), .. }
                if is_leading && !self.long_timers.admit(quota, &signed.request, now) =>
            {
                Err(Rejection::RateLimited)
            }
            _ => self.take_item(trader, verdict),
        }
    }

    fn open_within(
        &mut self,
        quota: &Arc<Client>,
        open: SentOpen,
        now: Instant,
    ) -> Result<(), Rejection> {
        let (ticket, orders) = (*open.ticket(), self.book.order_count());
        let rows = self.shared.row_share.load(Relaxed);
        let may_rest = ticket.order.kind != Kind::ImmediateOrCancel || ticket.stop.is_some();
        let is_counted = may_rest && orders >= rows / UNCOUNTED_PARTS;
        let free_rows = (rows - rows / IMMEDIATE_PARTS).saturating_sub(orders);
        // Even an order that only rests may carry a move, which is sealed.
        let is_charged = now < self.crowded_until;

        // Each counted order holds its client's quota. So do a few streams, which matters little.
        let is_full = is_counted
            && ticket.replaces.is_none()
            && Arc::strong_count(quota) > ROWS_A_FREE_ROW * free_rows;
        let verdict = if is_full {
            Verdict::Declined(Box::new(ticket), Decline::Full)
        } else if is_charged && quota.charge(1, now).is_err() {
            let refusal = Unavailable::ProvingBacklog.retry_after(Duration::from_secs(1));
            Verdict::Declined(Box::new(ticket), Decline::Unavailable(refusal))
        } else {
            Verdict::Sound { message: ToExchange::Open(open), is_over_limit: false }
        };
        let fills = self.book.fills_in_flight();
        self.take_item(ticket.trader, verdict)?;
        if is_charged {
            quota.owe(self.book.fills_in_flight().saturating_sub(fills + 1) as usize, now);
        }
        if is_counted {
            self.book.attach(ticket.row_id(), quota.clone());
        }
        Ok(())
    }
}

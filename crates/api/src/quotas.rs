//! Keeps one client from taking the last of what all share. See `journal/quotas.md`.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_market::{Ask, Request, TICKET_LIFETIME, TIMER_SPAN_MAX};
use veil_rpc::{Client, Clients};

/// What a client may send while the backlog of batches is nearly as long as it may be.
const CROWDED_ACTIONS_PER_SECOND: NonZeroU32 = NonZeroU32::new(20).unwrap();
/// The order table has room for 32 times as many that no order pays for (rule M33).
const LONG_TIMERS_A_CLIENT: usize = 4096;
/// The order table's own bound has been met long before this many, and stands in for theirs.
const LONG_TIMERS_MAX: usize = 1 << 20;
const TIDY_INTERVAL: Duration = Duration::from_secs(10);

/// Each client's *quota* of actions, which counts only while the sequencers are crowded. Their room
/// then goes to those who ask for little.
pub fn quotas() -> Clients {
    Clients::with_rate(CROWDED_ACTIONS_PER_SECOND, 0)
}

/// The timers that clients have set through this node, and that outlast other marks. Such a timer
/// needs no funds and takes room for up to a week, so no rate could bound them.
pub struct LongTimers {
    /// By their client's address in memory.
    by_client: HashMap<usize, OfClient>,
    count: usize,
    tidied_at: Instant,
}

struct OfClient {
    _client: Arc<Client>,
    /// By trader and name. The log may not take a request that stops one, so only time frees it.
    deadlines: HashMap<([u8; 32], u64), Instant>,
}

impl LongTimers {
    pub fn new(now: Instant) -> Self {
        Self { by_client: HashMap::new(), count: 0, tidied_at: now }
    }

    /// Whether a signed `request` may go on to the log. A timer that has been let through may always
    /// be set again.
    pub fn admit(&mut self, client: &Arc<Client>, request: &Request, now: Instant) -> bool {
        let Ask::Timer { name, deadline: Some(deadline) } = request.ask else { return true };
        let span = Duration::from_micros(deadline.0.saturating_sub(request.as_of.0));
        self.tidy(now);
        if span <= TICKET_LIFETIME || self.count >= LONG_TIMERS_MAX {
            return true;
        }
        let new = || OfClient { _client: client.clone(), deadlines: HashMap::new() };
        let deadlines =
            &mut self.by_client.entry(Arc::as_ptr(client).addr()).or_insert_with(new).deadlines;
        let key = (request.trader.0, name);
        let is_new = !deadlines.contains_key(&key);
        if is_new && deadlines.len() >= LONG_TIMERS_A_CLIENT {
            return false;
        }
        self.count += usize::from(is_new);
        let due = deadlines.entry(key).or_insert(now);
        *due = (*due).max(now + span.min(TIMER_SPAN_MAX));
        true
    }

    fn tidy(&mut self, now: Instant) {
        if now < self.tidied_at + TIDY_INTERVAL {
            return;
        }
        self.tidied_at = now;
        self.by_client.retain(|_, client| {
            client.deadlines.retain(|_, due| *due > now);
            !client.deadlines.is_empty()
        });
        self.count = self.by_client.values().map(|client| client.deadlines.len()).sum();
    }
}

#[cfg(test)]
mod tests {
    use veil_market::{Era, Time};
    use veil_protocol::PublicKey;

    use super::*;

    #[test]
    fn one_client_has_only_so_many_long_timers_whatever_its_keys() {
        let (clients, start) = (quotas(), Instant::now());
        let mut timers = LongTimers::new(start);
        let mut set = |host: u8, trader: usize, minutes: u64, minute: u64| {
            let now = start + Duration::from_mins(minute);
            let request = Request {
                trader: PublicKey(veil_protocol::hash_of("test", &trader)),
                era: Era(0),
                as_of: Time(0),
                nonce: 0,
                ask: Ask::Timer { name: 0, deadline: Some(Time(0) + Duration::from_mins(minutes)) },
            };
            timers.admit(&clients.get([10, 0, 0, host].into(), now).unwrap(), &request, now)
        };
        assert_eq!((0..10_000).filter(|trader| set(1, *trader, 60, 0)).count(), 4096);
        let [again, short, of_another, new] =
            [(1, 0, 60), (1, 9999, 1), (2, 9999, 60), (1, 9999, 60)]
                .map(|(host, trader, minutes)| set(host, trader, minutes, 59));
        assert_eq!([again, short, of_another, new], [true, true, true, false]);
        assert!(set(1, 9999, 60, 61));
    }
}

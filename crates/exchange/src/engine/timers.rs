//! The engine's clock, and deadlines on it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::Rejection;
use veil_chain::persistent::Map;
use veil_protocol::PublicKey;

/// Keys are free, so past this many timers only a trader with an open order gets one.
const TIMERS_MAX: usize = 1 << 17;
const TIMERS_A_TRADER: usize = 64;

/// A trader, and its number for one of its timers.
pub type TimerKey = (PublicKey, u64);

/// Milliseconds that have passed, as the leaders have measured them. It never goes back.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    now: u64,
    wall_ms: Option<u64>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Timers {
    by_key: Map<TimerKey, u64>,
    by_time: Map<(u64, TimerKey), ()>,
}

impl Clock {
    pub fn now(&self) -> u64 {
        self.now
    }

    /// The last leader's time of day.
    pub fn wall_ms(&self) -> u64 {
        self.wall_ms.unwrap_or(0)
    }

    /// What it would show if as much time had passed as up to this time of day.
    pub fn at(&self, wall_ms: u64) -> u64 {
        self.now.saturating_add(self.wall_ms.map_or(0, |last| wall_ms.saturating_sub(last)))
    }

    pub fn set(&mut self, now: u64, wall_ms: u64) -> u64 {
        *self = Self { now: now.max(self.now), wall_ms: Some(wall_ms) };
        self.now
    }

    /// Whether the wall clock has been set back.
    pub fn is_ahead_of(&self, wall_ms: u64) -> bool {
        self.wall_ms.is_none_or(|last| last > wall_ms)
    }
}

impl Timers {
    /// Starts, moves or stops a timer.
    pub fn set(
        &mut self,
        key: TimerKey,
        due: Option<u64>,
        has_orders: bool,
    ) -> Result<(), Rejection> {
        if self.stop(key).is_none() && due.is_some() {
            if self.of(key.0).count() >= TIMERS_A_TRADER {
                return Err(Rejection::TraderFull);
            } else if !has_orders && self.by_key.len() >= TIMERS_MAX {
                return Err(Rejection::Overloaded);
            }
        }
        if let Some(due) = due {
            self.by_key.insert(key, due);
            self.by_time.insert((due, key), ());
        }
        Ok(())
    }

    /// Returns when it was due, if it was running.
    pub fn stop(&mut self, key: TimerKey) -> Option<u64> {
        self.by_key.remove(&key).inspect(|due| _ = self.by_time.remove(&(*due, key)))
    }

    pub fn of(&self, trader: PublicKey) -> impl Iterator<Item = TimerKey> {
        self.by_key.range((trader, 0)..=(trader, u64::MAX)).map(|(key, _)| *key)
    }

    pub fn due(&self, key: TimerKey) -> Option<u64> {
        self.by_key.get(&key).copied()
    }

    pub fn first_due(&self, now: u64) -> Option<TimerKey> {
        self.by_time.get_min().filter(|((due, _), ())| *due <= now).map(|((_, key), ())| *key)
    }
}

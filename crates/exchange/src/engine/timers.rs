//! The engine's clock, and the timers that cancel the orders of a trader who has fallen silent.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::Rejection;
use veil_chain::persistent::Map;
use veil_protocol::PublicKey;

/// Keys are free, so past this many timers only a trader with an open order gets one.
const TIMERS_MAX: usize = 1 << 17;

/// Milliseconds that have passed, by the leaders' clocks. One that is set back makes no order live
/// longer, because only steps forward count.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    now: u64,
    wall_ms: Option<u64>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Timers {
    by_trader: Map<PublicKey, u64>,
    by_time: Map<(u64, PublicKey), ()>,
}

impl Clock {
    pub fn now(&self) -> u64 {
        self.now
    }

    /// What [`Self::advance`] would return.
    pub fn at(&self, wall_ms: u64) -> u64 {
        self.now.saturating_add(self.wall_ms.map_or(0, |last| wall_ms.saturating_sub(last)))
    }

    pub fn advance(&mut self, wall_ms: u64) -> u64 {
        *self = Self { now: self.at(wall_ms), wall_ms: Some(wall_ms) };
        self.now
    }

    /// Whether the wall clock has been set back, so that no time would pass until it is logged.
    pub fn is_ahead_of(&self, wall_ms: u64) -> bool {
        self.wall_ms.is_none_or(|last| last > wall_ms)
    }
}

impl Timers {
    pub fn set(
        &mut self,
        trader: PublicKey,
        due: Option<u64>,
        has_orders: bool,
    ) -> Result<(), Rejection> {
        match self.by_trader.remove(&trader) {
            Some(before) => drop(self.by_time.remove(&(before, trader))),
            None if due.is_some() && !has_orders && self.by_trader.len() >= TIMERS_MAX => {
                return Err(Rejection::Overloaded);
            }
            None => {}
        }
        if let Some(due) = due {
            self.by_trader.insert(trader, due);
            self.by_time.insert((due, trader), ());
        }
        Ok(())
    }

    pub fn first_due(&self, now: u64) -> Option<(u64, PublicKey)> {
        self.by_time.get_min().map(|(first, ())| *first).filter(|(due, _)| *due <= now)
    }

    pub fn pop_due(&mut self, now: u64) -> Option<PublicKey> {
        let (due, trader) = self.first_due(now)?;
        self.by_time.remove(&(due, trader));
        self.by_trader.remove(&trader);
        Some(trader)
    }
}

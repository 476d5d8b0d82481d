//! Traders' timers, each of which sweeps unless it is set again in time.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, OrdSet};
use veil_market::{TICKET_LIFETIME, Time, Timer};
use veil_protocol::PublicKey;

use crate::Sender;
use crate::items::{read_items, write_items};

/// A trader, and the name that it gave the timer.
pub type TimerName = ([u8; 32], u64);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Setting {
    /// The `as_of` and the nonce of the request that set it. Only a greater pair sets it again.
    pub rank: (Time, u64),
    /// Once it has fired or been stopped, it is kept only so that replays do nothing.
    pub is_running: bool,
    /// When it fires, or else when it may be forgotten.
    pub due: Time,
    /// Whose room it takes.
    pub sender: Sender,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Timers {
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    settings: OrdMap<TimerName, Setting>,
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    running: OrdSet<(Time, TimerName)>,
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    stopped: OrdSet<(Time, TimerName)>,
}

impl Timers {
    pub fn get(&self, name: &TimerName) -> Option<Setting> {
        self.settings.get(name).copied()
    }

    pub fn count(&self) -> u64 {
        self.settings.len() as u64
    }

    pub fn of_trader(&self, trader: &PublicKey) -> impl Iterator<Item = &Setting> {
        self.settings.range((trader.0, 0)..=(trader.0, u64::MAX)).map(|(_, setting)| setting)
    }

    /// Stops the timer if there is no `deadline`.
    pub fn set(&mut self, timer: &Timer, rank: (Time, u64), sender: Sender, now: Time) {
        let name = (timer.trader.0, timer.name);
        let due = timer.deadline.unwrap_or(now + TICKET_LIFETIME);
        let setting = Setting { rank, is_running: timer.deadline.is_some(), due, sender };
        if let Some(old) = self.settings.insert(name, setting) {
            self.queue_of(&old).remove(&(old.due, name));
        }
        self.queue_of(&setting).insert((due, name));
    }

    /// The running timer with the first deadline.
    pub fn first(&self) -> Option<(Time, TimerName)> {
        self.running.get_min().copied()
    }

    /// Whether one of the trader's timers has run out and still waits to fire.
    pub fn has_run_out(&self, trader: &PublicKey, now: Time) -> bool {
        self.first().is_some_and(|(deadline, _)| deadline <= now)
            && self.of_trader(trader).any(|setting| setting.has_run_out(now))
    }

    /// Drops a stopped timer whose requests have all lapsed. Returns whose room it took.
    pub fn forget_one(&mut self, now: Time) -> Option<Sender> {
        self.stopped.get_min().filter(|(due, _)| *due < now)?;
        let (_, name) = self.stopped.remove_min()?;
        Some(self.settings.remove(&name)?.sender)
    }

    pub fn all_running(&self) -> impl Iterator<Item = Timer> {
        self.running.iter().map(|(deadline, (trader, name))| Timer {
            trader: PublicKey(*trader),
            name: *name,
            deadline: Some(*deadline),
        })
    }

    fn queue_of(&mut self, setting: &Setting) -> &mut OrdSet<(Time, TimerName)> {
        if setting.is_running { &mut self.running } else { &mut self.stopped }
    }
}

impl Setting {
    pub fn has_run_out(&self, now: Time) -> bool {
        self.is_running && self.due <= now
    }
}

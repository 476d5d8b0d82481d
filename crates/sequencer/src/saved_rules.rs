//! A copy of the markets' rules outside the data directory, so that no backup lifts a halt.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable;
use veil_market::{Rules, Time};
use veil_protocol::{ChainId, Encoded, Format, hash_of};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SavedRules {
    /// The time of the entry that last set any.
    pub set_at: Time,
    pub markets: Vec<Rules>,
}

impl SavedRules {
    /// Those to log at `now`, if the log's own were set at `logged_at`.
    ///
    /// A date in the future is that of a wrong clock, and does not show which rules are later. Such a copy then
    /// only fills a log that has none, or halts a market.
    pub(crate) fn lacking(&self, logged_at: Time, now: Time) -> impl Iterator<Item = &Rules> {
        let is_dated = self.set_at.date() <= now || logged_at == Time::default();
        let is_later = self.set_at > logged_at;
        self.markets.iter().filter(move |rules| is_later && (is_dated || rules.halted))
    }
}

/// Decides when the log's rules replace a copy.
pub(crate) struct CopyDates {
    /// What the file says.
    written: Time,
    /// The latest time at which the copy can truly have been made.
    made_by: Time,
}

impl CopyDates {
    pub fn new(written: Time) -> Self {
        Self { written, made_by: written }
    }

    /// Whether the log's rules of `logged_at` are later than the copy.
    pub fn is_outdated(&mut self, logged_at: Time, now: Time) -> bool {
        // A clock shows only a date, and the log may be in a later cycle.
        self.made_by = self.made_by.min(now.in_cycle(self.made_by.cycle()));
        logged_at > self.made_by && logged_at != self.written
    }

    /// Returns whether the date has gone back.
    pub fn note_written(&mut self, set_at: Time) -> bool {
        set_at < std::mem::replace(self, Self::new(set_at)).written
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Contents {
    rules: SavedRules,
    hash: [u8; 32],
}

impl Encoded for Contents {
    const FORMAT: Format =
        Format { name: "copy of the markets' rules", version: 1, bytes_max: usize::MAX };
}

/// A sequencer's copy of the markets' rules.
#[derive(Clone)]
pub struct RulesFile {
    path: PathBuf,
    chain: ChainId,
}

impl RulesFile {
    pub fn beside(genesis: &Path, chain: ChainId) -> Self {
        Self { path: genesis.with_file_name("logged-rules"), chain }
    }

    /// The log nearly always has the same rules, so a replica starts without a file that it cannot read.
    pub(crate) fn read(&self) -> SavedRules {
        self.try_read().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("{} is of no use: {error}", self.path.display());
            }
            SavedRules::default()
        })
    }

    /// For a stopped sequencer. It will log `markets` before any order, unless it has later rules.
    pub fn offer(&self, set_at: Time, markets: Vec<Rules>) -> io::Result<()> {
        if set_at <= self.read().set_at {
            return Ok(());
        }
        self.write(SavedRules { set_at, markets })
    }

    pub(crate) fn write(&self, rules: SavedRules) -> io::Result<()> {
        durable::write(&self.path, &Contents { hash: self.hash(&rules), rules }.encode())
    }

    fn try_read(&self) -> io::Result<SavedRules> {
        let Contents { rules, hash } =
            Contents::decode(&std::fs::read(&self.path)?).map_err(io::Error::other)?;
        (hash == self.hash(&rules))
            .then_some(rules)
            .ok_or_else(|| io::Error::other("it is damaged, or of another chain"))
    }

    fn hash(&self, rules: &SavedRules) -> [u8; 32] {
        hash_of("veil/logged-rules", &(self.chain, rules))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_a_later_cycle_is_not_from_the_future() {
        let mut dates = CopyDates::new(Time(90).in_cycle(1));
        assert!(!dates.is_outdated(Time(80).in_cycle(1), Time(100)));
        assert!(!dates.is_outdated(Time(900), Time(100)));
        assert!(dates.is_outdated(Time(95).in_cycle(1), Time(100)));
    }

    #[test]
    fn a_copy_from_the_future_gives_way_to_the_next_change_but_to_no_older_one() {
        let mut dates = CopyDates::new(Time(900));
        assert!(!dates.is_outdated(Time(900), Time(100)));
        assert!(!dates.is_outdated(Time(50), Time(100)));
        assert!(dates.is_outdated(Time(110), Time(120)));
        assert!(dates.note_written(Time(110)));
        assert!(!dates.is_outdated(Time(110), Time(130)));
    }
}

//! Keeps the latest overview while a program reads it, and knows when it no longer holds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::trader::Pulse;
use crate::wallet::notes::overview::Overview;

/// An overview asks the ledger about the wallet's accounts, so it is made only this long after a read.
const WANTED_FOR: Duration = Duration::from_secs(60);
/// The most lines of history that an overview has: a usual answer, and one to show whether that is cut.
pub(super) const LINES_MAX: usize = 1001;

#[derive(Default)]
pub(super) struct Overviews {
    latest: Option<Arc<Overview>>,
    last_read: Option<Instant>,
    lines_wanted: usize,
    /// Each of the daemon's commands may outdate an overview that was begun before its end.
    pub commands_ended: u64,
    /// The number of the last of the desk's spends that the wallet is known to have.
    pub spends_taken: u64,
}

impl Overviews {
    /// Takes note of a read that needs so many `lines`. Returns the overview, if it can serve that.
    pub fn read(&mut self, lines: usize, pulse: &Pulse) -> Option<Arc<Overview>> {
        self.lines_wanted = self.lines_wanted().unwrap_or(0).max(lines);
        self.last_read = Some(Instant::now());
        self.latest
            .clone()
            .filter(|latest| latest.handovers == pulse.handovers && latest.lines_wanted >= lines)
    }

    /// `None` if no overview is wanted.
    pub fn lines_wanted(&self) -> Option<usize> {
        self.last_read.filter(|read| read.elapsed() < WANTED_FOR).map(|_| self.lines_wanted)
    }

    /// Takes the result of a catching up that began when so many commands had ended.
    pub fn keep(&mut self, overview: Option<Overview>, commands_ended: u64) {
        self.latest = overview.filter(|_| commands_ended == self.commands_ended).map(Arc::new);
    }

    pub fn note_command_end(&mut self) {
        self.commands_ended += 1;
        self.latest = None;
    }

    /// How many of the desk's actions a read of the whole wallet would first have to take.
    pub fn backlog(&self, pulse: &Pulse) -> u64 {
        pulse.last_spend.saturating_sub(self.spends_taken)
    }
}

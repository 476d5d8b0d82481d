//! Holding matches back from the start of a [run](super::runs) until the log is known to be whole.

use veil_api::exchange::Ending;

use super::Engine;
use super::runs::Mark;

impl Engine {
    /// Comes before the clock moves on, as a pause that runs out can make a match.
    pub fn start_run(&mut self, run: u64) {
        self.runs.start(run, self.clock.now());
    }

    /// Whether the book may hold an order that was cancelled.
    pub fn is_in_doubt(&self) -> bool {
        self.runs.doubted_from.is_some()
    }

    pub(super) fn end_doubt(&mut self, is_whole: bool) {
        if !is_whole {
            self.end_every_order(Ending::Restored);
        }
        if self.runs.doubted_from.take().is_some() {
            self.resume_markets();
        }
    }

    pub fn mark(&self) -> Mark {
        self.runs.mark(self.clock.now())
    }

    pub fn has_reached(&self, mark: Mark) -> bool {
        self.runs.has_reached(mark, self.clock.now())
    }

    /// Whether a mark that it has reached is from about where the log stood before its start.
    pub fn is_level_with(&self, mark: Mark) -> bool {
        self.runs.is_level_with(mark, self.clock.now())
    }
}

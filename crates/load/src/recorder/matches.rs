//! Counts what happens on a book whose makers and takers act independently.

use std::time::Duration;

use crate::events::Changed;
use crate::report::{Matching, Waits};

#[derive(Default)]
pub(super) struct Matches {
    counts: Matching,
    requotes: Waits,
    cancels: Waits,
    reconnections: Waits,
}

impl Matches {
    pub fn filled(&mut self) {
        self.counts.fills += 1;
    }

    pub fn changed(&mut self, Changed { is_cancel, done, failed, wait }: Changed) {
        self.counts.failed_changes += failed;
        if is_cancel {
            self.counts.cancels += done;
            self.cancels.add(wait);
        } else {
            self.counts.requotes += done;
            self.requotes.add(wait);
        }
    }

    pub fn reconnected(&mut self, wait: Duration) {
        self.reconnections.add(wait);
    }

    pub fn summary(self) -> Matching {
        let unit = Duration::from_millis(1);
        Matching {
            requote_ms: self.requotes.percentiles(unit),
            cancel_ms: self.cancels.percentiles(unit),
            reconnected: self.reconnections.count(),
            reconnect_ms: self.reconnections.percentiles(unit),
            ..self.counts
        }
    }
}

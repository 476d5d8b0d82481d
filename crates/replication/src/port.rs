//! Whether a member's port takes new connections. Its old ones would keep it in the lead for ever,
//! though no new client could reach it. Pure.

use std::time::{Duration, Instant};

/// Between two knocks.
pub(crate) const INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const PATIENCE: Duration = Duration::from_secs(7);

/// What a member has heard of its own port.
#[derive(Default)]
pub(crate) struct Port {
    /// The first and the last of a close run of calls on old connections, with no knock. A member
    /// that nobody calls can tell nothing.
    unknocked: Option<(Instant, Instant)>,
}

impl Port {
    pub fn note_call(&mut self, now: Instant) {
        let unbroken = self.unknocked.filter(|(_, last)| now - *last < INTERVAL);
        self.unknocked = Some((unbroken.map_or(now, |(first, _)| first), now));
    }

    pub fn note_knock(&mut self) {
        self.unknocked = None;
    }

    pub fn is_shut(&self) -> bool {
        self.unknocked.is_some_and(|(first, last)| last - first > PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_spell_of_calls_with_no_knock_counts_against_a_port() {
        let (mut port, start) = (Port::default(), Instant::now());
        let long_after = Vec::from_iter((0..5).chain(60..70).filter(|&second| {
            port.note_call(start + Duration::from_secs(second));
            port.is_shut()
        }));
        assert_eq!(long_after, [68, 69]);
        port.note_knock();
        assert!(!port.is_shut());
    }
}

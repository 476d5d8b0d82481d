//! Which format levels the running nodes know, as each keeps telling the leader.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::Status;
use veil_rpc::release::NEWEST_LEVEL;

/// A node tells every two seconds, so one that has been silent for this long has stopped.
const SILENCE: Duration = Duration::from_secs(6);

/// For each level below this build's newest, when a node that knows no higher one was last heard.
#[derive(Default)]
pub struct Releases(Mutex<BTreeMap<u32, Instant>>);

impl Releases {
    pub fn hear(&self, newest_level: u32, now: Instant) {
        if newest_level < NEWEST_LEVEL {
            self.0.lock().insert(newest_level, now);
        }
    }

    /// This also finds a node that the operator's list lacks.
    pub fn ensure_all_know(&self, level: u32, now: Instant) -> Result<(), Status> {
        let is_running = |(_, heard): (&u32, &Instant)| now.duration_since(*heard) < SILENCE;
        if level > NEWEST_LEVEL || self.0.lock().range(..level).any(is_running) {
            return Err(Status::invalid_argument(format!(
                "a node whose release lacks format level {level} ran within the last {SILENCE:?}"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_is_refused_while_the_leader_or_a_running_node_lacks_it() {
        let (releases, now) = (Releases::default(), Instant::now());
        releases.hear(NEWEST_LEVEL + 1, now);
        assert!(releases.ensure_all_know(NEWEST_LEVEL, now).is_ok());
        assert!(releases.ensure_all_know(NEWEST_LEVEL + 1, now).is_err());
        releases.hear(NEWEST_LEVEL - 1, now);
        assert!(releases.ensure_all_know(NEWEST_LEVEL, now).is_err());
        assert!(releases.ensure_all_know(NEWEST_LEVEL, now + SILENCE).is_ok());
    }
}

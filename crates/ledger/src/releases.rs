//! Which format levels the running nodes know, as each keeps telling the leader.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::Status;
use veil_rpc::release::NEWEST_LEVEL;

/// A node tells every two seconds, so one that has been silent for this long has stopped.
const SILENCE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Releases {
    /// For each level below this build's newest, when a node that knows no higher one was last heard.
    heard: Mutex<BTreeMap<u32, Instant>>,
    listening: Mutex<Option<Listening>>,
}

/// A time throughout which this replica has led, and calls have reached it.
#[derive(Clone, Copy)]
struct Listening {
    epoch: u64,
    since: Instant,
    until: Instant,
}

impl Releases {
    /// The `epoch` is that in which this replica leads, if it does.
    pub fn hear(&self, newest_level: u32, epoch: Option<u64>, now: Instant) {
        if newest_level < NEWEST_LEVEL {
            self.heard.lock().insert(newest_level, now);
        }
        self.listen(epoch, now);
    }

    /// A leader that has just been elected or woken has heard nobody, so the silence tells it nothing.
    pub fn ensure_has_listened(&self, epoch: Option<u64>, now: Instant) -> Result<(), Status> {
        match self.listen(epoch, now) {
            None => Err(Status::unavailable("this replica does not lead")),
            Some(Listening { since, .. }) if now.duration_since(since) < SILENCE => Err(
                Status::invalid_argument("its leader has yet to hear which release each node runs"),
            ),
            Some(_) => Ok(()),
        }
    }

    fn listen(&self, epoch: Option<u64>, now: Instant) -> Option<Listening> {
        let mut listening = self.listening.lock();
        let unbroken = listening
            .filter(|it| Some(it.epoch) == epoch && now.duration_since(it.until) < SILENCE / 2);
        let since = unbroken.map_or(now, |it| it.since);
        *listening = epoch.map(|epoch| Listening { epoch, since, until: now });
        *listening
    }

    /// This also finds a node that the operator's list lacks.
    pub fn ensure_all_know(&self, level: u32, now: Instant) -> Result<(), Status> {
        let is_running = |(_, heard): (&u32, &Instant)| now.duration_since(*heard) < SILENCE;
        if level > NEWEST_LEVEL || self.heard.lock().range(..level).any(is_running) {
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
        releases.hear(NEWEST_LEVEL + 1, None, now);
        assert!(releases.ensure_all_know(NEWEST_LEVEL, now).is_ok());
        assert!(releases.ensure_all_know(NEWEST_LEVEL + 1, now).is_err());
        releases.hear(NEWEST_LEVEL - 1, None, now);
        assert!(releases.ensure_all_know(NEWEST_LEVEL, now).is_err());
        assert!(releases.ensure_all_know(NEWEST_LEVEL, now + SILENCE).is_ok());
    }

    #[test]
    fn a_leader_that_is_new_or_was_paused_listens_before_it_vouches_for_the_nodes() {
        let (releases, start) = (Releases::default(), Instant::now());
        let first_to_vouch = |epoch, mut seconds: std::ops::Range<u64>| {
            let at = |second| start + Duration::from_secs(second);
            seconds.find(|second| releases.ensure_has_listened(epoch, at(*second)).is_ok())
        };
        assert_eq!(first_to_vouch(None, 0..10), None);
        assert_eq!(first_to_vouch(Some(1), 10..20), Some(16));
        assert_eq!(first_to_vouch(Some(2), 17..30), Some(23));
        assert_eq!(first_to_vouch(Some(2), 30..40), Some(36));
    }
}

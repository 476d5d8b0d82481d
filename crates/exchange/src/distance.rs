//! How far this member is from the sequencers' leader. Every fill crosses that distance twice, so the
//! lead belongs with the nearest member. See `journal/gathering-leaders.md`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use veil_api::orders::OrdersClient;
use veil_rpc::Identity;

const INTERVAL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(1);
const SAMPLES: usize = 25;
/// A smaller gain is not worth a change of leader, and a busy machine adds as much to every call.
const GAIN_MIN: Duration = Duration::from_millis(6);

/// The latest round trips.
#[derive(Default)]
pub struct Distance(VecDeque<Duration>);

impl Distance {
    fn note(&mut self, round_trip: Duration) {
        self.0.truncate(SAMPLES - 1);
        self.0.push_front(round_trip);
    }

    /// What this member tells the others, once it has enough samples.
    pub fn median(&self) -> Option<Duration> {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort_unstable();
        (sorted.len() == SAMPLES).then(|| sorted[SAMPLES / 2])
    }

    /// Whether a member with this `median` is much nearer. Even the best of this member's own samples
    /// must lose to it, so that a leader does not seem far only because it is busy.
    pub fn is_beaten_by(&self, median: Duration) -> bool {
        self.0.len() == SAMPLES && self.0.iter().all(|own| *own > 2 * median + GAIN_MIN)
    }
}

/// Keeps timing the replica at which `sequencers` last claimed the lead, on a connection of its own.
pub async fn measure(
    sequencers: OrdersClient,
    identity: &Identity,
    distance: &Mutex<Distance>,
) -> Result<Infallible, veil_rpc::Error> {
    loop {
        let leader = sequencers.url_in_use();
        let channel = veil_rpc::channel(&leader, Some(identity))?;
        while sequencers.url_in_use() == leader {
            sleep(INTERVAL).await;
            let asked = Instant::now();
            if timeout(PATIENCE, veil_rpc::answers(channel.clone())).await != Ok(true) {
                break;
            }
            distance.lock().note(asked.elapsed());
        }
        *distance.lock() = Distance::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn distance(micros: impl Fn(usize) -> u64) -> Distance {
        let mut distance = Distance::default();
        (0..2 * SAMPLES).for_each(|sample| distance.note(Duration::from_micros(micros(sample))));
        distance
    }

    #[test]
    fn a_member_gives_way_to_one_in_the_leaders_site_but_not_for_being_busy_or_about_as_far() {
        let (near, far) = (distance(|_| 200), distance(|_| 20_000));
        let busy = distance(|sample| if sample % 20 == 0 { 300 } else { 50_000 });
        let gives_way =
            |own: &Distance, other: &Distance| own.is_beaten_by(other.median().unwrap());
        assert!(gives_way(&far, &near));
        let (loaded, idle) = (distance(|_| 9_000), distance(|_| 2_000));
        assert!(!gives_way(&loaded, &idle) && gives_way(&distance(|_| 12_000), &idle));
        assert!(!gives_way(&near, &far) && !gives_way(&busy, &near));
        assert!(!gives_way(&far, &distance(|_| 15_000)) && !gives_way(&Distance::default(), &near));
    }
}

//! Lets callers that come within a moment share one check, which begins after all of them came.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The least time between the starts of two rounds. What comes after a longer lull does not wait.
pub const ROUND_GAP: Duration = Duration::from_millis(2);

/// Rounds overlap, so one that hangs holds up no later caller.
pub struct Rounds<T>(Mutex<Option<Round<T>>>);

struct Round<T> {
    begins: Instant,
    result: Shared<BoxFuture<'static, T>>,
}

impl<T: Clone + Send + 'static> Rounds<T> {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// The result of `check`, or of another caller's that has not begun yet.
    pub fn join(
        &self,
        check: impl Future<Output = T> + Send + 'static,
    ) -> Shared<BoxFuture<'static, T>> {
        let mut latest = self.0.lock();
        let now = Instant::now();
        let begins = match &*latest {
            Some(round) if now < round.begins => return round.result.clone(),
            Some(round) => now.max(round.begins + ROUND_GAP),
            None => now,
        };
        let result = async move {
            if now < begins {
                sleep_until(begins).await;
            }
            check.await
        };
        latest.insert(Round { begins, result: result.boxed().shared() }).result.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_check_that_begins_after_they_came_and_soon() {
        let rounds = Rounds::new();
        let ask = async |caller: u64| {
            sleep(Duration::from_millis(caller / 10)).await;
            let came = Instant::now();
            let slow_check = async {
                let began = Instant::now();
                sleep(Duration::from_secs(1)).await;
                began
            };
            let began = rounds.join(slow_check).await;
            assert!((came..=came + ROUND_GAP).contains(&began));
            began
        };
        let checks = BTreeSet::from_iter(join_all((0..200).map(ask)).await);
        assert_eq!(checks.len(), 11);
    }
}

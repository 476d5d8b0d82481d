//! Whether a member's port takes new connections. Its old ones would keep it in the lead for ever,
//! though no new client could reach it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use veil_rpc::Identity;

use crate::roster::Roster;
use crate::wire::Frame;
use crate::wire::proto::replication_client::ReplicationClient;

const INTERVAL: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(7);

/// Keeps calling each other member, each time on a new connection.
pub(crate) async fn keep_knocking(roster: &Roster, own: usize, identity: &Identity) -> Infallible {
    let others = roster.routes.iter().enumerate().filter(|(at, _)| *at != own);
    join_all(others.map(|(_, route)| async move {
        loop {
            sleep(INTERVAL).await;
            if let Ok(channel) = veil_rpc::channel(&route.url(), Some(identity)) {
                let mut client = ReplicationClient::with_interceptor(channel, roster.stamp());
                let _ = timeout(PATIENCE, client.knock(Frame::of(&()))).await;
            }
        }
    }))
    .await;
    std::future::pending().await
}

/// The first and the last call of an unbroken spell with no knock. A member that nobody calls at all
/// can tell nothing of its port.
#[derive(Default)]
pub(crate) struct Unknocked(Option<(Instant, Instant)>);

impl Unknocked {
    pub fn note_call(&mut self, now: Instant) {
        let unbroken = self.0.filter(|(_, last)| now - *last < INTERVAL);
        self.0 = Some((unbroken.map_or(now, |(first, _)| first), now));
    }

    pub fn note_knock(&mut self) {
        self.0 = None;
    }

    pub fn is_long(&self) -> bool {
        self.0.is_some_and(|(first, last)| last - first > PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_spell_of_calls_with_no_knock_counts_against_a_port() {
        let (mut unknocked, start) = (Unknocked::default(), Instant::now());
        let long_after = Vec::from_iter((0..5).chain(60..70).filter(|&second| {
            unknocked.note_call(start + Duration::from_secs(second));
            unknocked.is_long()
        }));
        assert_eq!(long_after, [68, 69]);
        unknocked.note_knock();
        assert!(!unknocked.is_long());
    }
}

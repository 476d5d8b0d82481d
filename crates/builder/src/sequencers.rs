//! Reports to every sequencer, so that a new leader can admit trades at once, and keeps their answers.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Release},
};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use veil_api::building::proto::{BuilderReport, ReportReply};
use veil_api::building::{FeedStub, LEASE};
use veil_rpc::{Directory, Identity, NodeUrl, Route};
use veil_settlement::Clearance;

use crate::posting_lease::{PostingLease, Shown};

const LEADER_INTERVAL: Duration = Duration::from_millis(100);
const FOLLOWER_INTERVAL: Duration = Duration::from_millis(400);
/// More than are sealed between two answers, even in a busy second.
const BEHIND_BATCHES_MAX: u64 = 128;

pub struct Sequencers {
    directory: Directory,
    control: Vec<FeedStub>,
    /// Connections of their own, so that no report waits behind megabytes.
    bulk: Vec<FeedStub>,
    /// The one that this builder runs inside.
    own: Option<usize>,
    /// Each one's answer to the last report.
    heard: watch::Sender<Vec<Option<ReportReply>>>,
    posting_lease: Mutex<PostingLease>,
    leads_until: watch::Sender<Option<Instant>>,
    clearance: watch::Sender<Clearance>,
    /// The sequencers' last rebuild before this builder took its batches.
    rebuilt_at: AtomicU64,
}

impl Sequencers {
    pub fn new(
        urls: &[NodeUrl],
        identity: &Identity,
        own: Option<usize>,
        deadline: Duration,
    ) -> Result<Self, veil_rpc::Error> {
        if urls.is_empty() {
            return Err(veil_rpc::Error::NoUrls);
        }
        let directory = Directory::follow(urls, Some(identity))?;
        let connect = |route: &Route| route.channel(Some(identity)).map(FeedStub::new);
        let connect_all = || directory.routes().iter().map(connect).collect::<Result<_, _>>();
        Ok(Self {
            control: connect_all()?,
            bulk: connect_all()?,
            heard: watch::Sender::new(vec![None; directory.routes().len()]),
            directory,
            own,
            posting_lease: Mutex::new(PostingLease::new(deadline)),
            leads_until: watch::Sender::new(None),
            clearance: watch::Sender::default(),
            rebuilt_at: AtomicU64::new(0),
        })
    }

    /// Until when this builder is to grant jobs and post.
    pub fn leads_until(&self) -> watch::Receiver<Option<Instant>> {
        self.leads_until.subscribe()
    }

    pub fn clearance(&self) -> watch::Receiver<Clearance> {
        self.clearance.subscribe()
    }

    pub fn any_answers(&self) -> bool {
        self.heard.borrow().iter().any(Option::is_some)
    }

    /// The most batches that any of them has stored.
    pub fn stored_batches(&self) -> u64 {
        most_stored(&self.heard.borrow())
    }

    /// Waits until one of them has batch `number`.
    pub async fn has_stored(&self, number: u64) {
        let _ = self.heard.subscribe().wait_for(|heard| most_stored(heard) > number).await;
    }

    pub fn rebuilt_at(&self) -> u64 {
        self.rebuilt_at.load(Acquire)
    }

    /// Call this while the builder holds no batch. The future ends when the sequencers are next
    /// rebuilt from the ledger, which voids the batches that the builder has by then. They do not
    /// count on the builder again until the next call.
    pub fn until_rebuilt(&self) -> impl Future<Output = ()> + use<> {
        let latest = |heard: &[Option<ReportReply>]| {
            heard.iter().flatten().map(|reply| reply.rebuilt_at).max().unwrap_or(0)
        };
        let mut heard = self.heard.subscribe();
        let known = latest(&heard.borrow()).max(self.rebuilt_at());
        self.rebuilt_at.store(known, Release);
        async move { drop(heard.wait_for(|heard| latest(heard) > known).await) }
    }

    /// The builder that is to pass this `lane` on, as the leader or else any sequencer names it.
    pub fn upstream(&self, lane: usize) -> Option<String> {
        let heard = self.heard.borrow();
        let reply = heard.iter().flatten().max_by_key(|reply| reply.posts.is_some())?;
        reply.upstream.get(lane).filter(|_| self.own.is_none()).cloned()
    }

    /// Which to take batches from: one with the fewest `failures`, and not the leader, whose cores and
    /// link are for receipts. A builder inside a sequencer keeps to that one, and off the links of the log.
    pub fn source(&self, lane: usize, failures: impl Fn(usize) -> usize) -> usize {
        let failures = |member: usize| match self.directory.routes()[member].is_vacant() {
            true => usize::MAX,
            false => failures(member),
        };
        self.own.unwrap_or_else(|| best_source(&self.heard.borrow(), lane, failures))
    }

    pub fn stub(&self, member: usize) -> FeedStub {
        self.bulk[member].clone()
    }

    /// Never returns.
    pub async fn keep_reporting(
        &self,
        report: impl Fn() -> BuilderReport,
        shown: impl Fn() -> Shown,
    ) {
        let (report, shown) = (&report, &shown);
        join_all(self.control.iter().cloned().enumerate().map(|(member, mut stub)| async move {
            let mut stamp = None;
            loop {
                // A member that has left is asked once more, so that its last answer is forgotten.
                if stamp.is_none() {
                    self.directory.routes()[member].until_taken().await;
                }
                let (shown, asked_at) = (shown(), Instant::now());
                let reply = timeout(LEASE, stub.report(BuilderReport { stamp, ..report() })).await;
                let reply = reply.ok().and_then(Result::ok).map(|reply| reply.into_inner());
                let (answered, posts) = reply.as_ref().map(|it| (it.stamp, it.posts)).unzip();
                self.heard.send_modify(|heard| heard[member] = reply);
                // A report with no stamp has not counted.
                if std::mem::replace(&mut stamp, answered).is_none() && answered.is_some() {
                    continue;
                }
                let until =
                    self.posting_lease.lock().renew(&self.heard.borrow(), member, asked_at, shown);
                self.clearance.send_replace(self.posting_lease.lock().clearance());
                if self.leads_until.send_replace(until).is_some() != until.is_some() {
                    let posts = until.is_some();
                    tracing::info!(posts, "the lead among the builders has changed");
                }
                let is_leader = posts.flatten().is_some();
                sleep(if is_leader { LEADER_INTERVAL } else { FOLLOWER_INTERVAL }).await;
            }
        }))
        .await;
    }
}

fn best_source(
    heard: &[Option<ReportReply>],
    lane: usize,
    failures: impl Fn(usize) -> usize,
) -> usize {
    // One that is catching up would have no batch to give.
    let serves = |it: &ReportReply| it.stored_batches + BEHIND_BATCHES_MAX >= most_stored(heard);
    let follows = |member: &usize| {
        heard[*member].as_ref().is_some_and(|reply| reply.posts.is_none() && serves(reply))
    };
    let followers = Vec::from_iter((0..heard.len()).filter(follows));
    let place = heard.iter().flatten().map(|reply| reply.place as usize).max().unwrap_or(0);
    let own_follower = followers.get((place + lane) % followers.len().max(1));
    let rank = |member: &usize| {
        (
            failures(*member),
            Some(member) != own_follower,
            !follows(member),
            !heard[*member].as_ref().is_some_and(serves),
        )
    };
    (0..heard.len()).min_by_key(rank).expect("there is a sequencer")
}

fn most_stored(heard: &[Option<ReportReply>]) -> u64 {
    heard.iter().flatten().map(|reply| reply.stored_batches).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builders_take_the_followers_in_turn_and_the_leader_last() {
        let source = |place, lane, failed: &[usize]| {
            let reply = |posts| Some(ReportReply { place, posts, ..ReportReply::default() });
            best_source(&[reply(Some(false)), reply(None), reply(None)], lane, |it| {
                failed.contains(&it).into()
            })
        };
        assert_eq!([0, 1, 2, 3].map(|place| source(place, 0, &[])), [1, 2, 1, 2]);
        assert_eq!([0, 1].map(|lane| source(1, lane, &[])), [2, 1]);
        assert_eq!([source(1, 0, &[2]), source(1, 0, &[1, 2])], [1, 0]);

        let reply = |posts, stored_batches| {
            Some(ReportReply { posts, stored_batches, ..ReportReply::default() })
        };
        let one_is_catching_up = [reply(None, 0), reply(Some(false), 999), reply(None, 999)];
        assert_eq!(best_source(&one_is_catching_up, 0, |_| 0), 2);
        assert_eq!(best_source(&one_is_catching_up, 0, |it| (it == 2).into()), 1);
    }
}

//! The connections to the other members, and what a leader remembers about each.

use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::sleep;
use tonic::{Response, Status, transport::Channel};
use veil_rpc::{Identity, NodeUrl};

use crate::Config;
use crate::survey::Report;
use crate::wire::proto::replication_client::ReplicationClient;
use crate::wire::{Frame, SurveyRequest};

pub(crate) type Client = ReplicationClient<Channel>;

/// One member, with three connections so that no heartbeat queues behind bulk data.
pub(crate) struct Peer {
    pub control: Client,
    pub log: Client,
    pub snapshot: Client,
    expected: SurveyRequest,
    hedge_after: Duration,
    fed_until: Mutex<Option<Instant>>,
    whole_until: Mutex<Option<Instant>>,
}

/// Every member, this one included, by position.
pub(crate) fn connect(
    config: &Config,
    identity: &Identity,
) -> Result<Arc<[Arc<Peer>]>, veil_rpc::Error> {
    let peer = |(member, url): (usize, &NodeUrl)| {
        let client = || veil_rpc::channel(url, Some(identity)).map(Client::new);
        Ok(Arc::new(Peer {
            control: client()?,
            log: client()?,
            snapshot: client()?,
            expected: SurveyRequest { member, size: config.members.len() },
            hedge_after: config.tuning.lease / 4,
            fed_until: Mutex::default(),
            whole_until: Mutex::default(),
        }))
    };
    config.members.iter().enumerate().map(peer).collect()
}

impl Peer {
    /// Makes a short call that is safe to repeat. A connection can be dropped without a word, which
    /// takes many leases to notice, so a call that is slow is also made on a second one.
    pub async fn ask<T, F>(
        &self,
        request: &impl BorshSerialize,
        call: impl Fn(Client, Frame) -> F,
    ) -> Result<T, Status>
    where
        T: BorshDeserialize,
        F: Future<Output = Result<Response<Frame>, Status>>,
    {
        let request = Frame::of(request);
        let hedge = async {
            sleep(self.hedge_after).await;
            call(self.snapshot.clone(), request.clone()).await
        };
        let reply = tokio::select! {
            biased;
            reply = call(self.control.clone(), request.clone()) => reply?,
            Ok(reply) = hedge => reply,
        };
        reply.get_ref().open()
    }

    pub async fn report(&self) -> Result<Report, Status> {
        self.ask(&self.expected, |mut client, it| async move { client.survey(it).await }).await
    }

    /// Notes that the member is taking the log or a snapshot, and is expected to for this long.
    pub fn feed_for(&self, time: Duration) {
        *self.fed_until.lock() = Some(Instant::now() + time);
    }

    pub fn stop_feeding(&self) {
        *self.fed_until.lock() = None;
    }

    pub fn is_being_fed(&self) -> bool {
        self.fed_until.lock().is_some_and(|until| Instant::now() < until)
    }

    pub fn withhold_shorthand(&self, time: Duration) {
        *self.whole_until.lock() = Some(Instant::now() + time);
    }

    pub fn takes_shorthand(&self) -> bool {
        self.whole_until.lock().is_none_or(|until| Instant::now() >= until)
    }
}

//! The connections to the other members, and what a leader remembers about each.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tonic::service::interceptor::InterceptedService;
use tonic::{Response, Status, transport::Channel};
use veil_rpc::{Identity, Route};

use crate::rejoin::memo::Memo;
use crate::rejoin::recollection::Recollection;
use crate::rejoin::survey::{ANSWER_TIMEOUT, Report};
use crate::rejoin::testimony::{RunId, Testimony};
use crate::roster::{Roster, SETTLING_TIME, Stamp};
use crate::types::Incarnation;
use crate::wire::proto::replication_client::ReplicationClient;
use crate::wire::{Frame, SurveyReply, SurveyRequest};
use crate::{Config, Lacks};

/// Enough for several moves in a row to settle.
const WITHHELD_REPORTS_MAX: usize = 40;

pub(crate) type Client = ReplicationClient<InterceptedService<Channel, Stamp>>;

/// One member, with three connections so that no heartbeat queues behind bulk data.
pub(crate) struct Peer {
    pub control: Client,
    pub log: Client,
    pub snapshot: Client,
    /// What may be on its way to the member, as of its last reply.
    pub window_bytes: AtomicU64,
    /// Of the log, since this member started.
    pub delivered_bytes: AtomicU64,
    /// What it lacked of the growing files before the round that has just ended, or `u64::MAX`.
    pub lacked_bytes: AtomicU64,
    /// The last entry of the snapshot that it is being sent, or zero.
    pub needs_log_after: AtomicU64,
    pub member: usize,
    pub testimony: Mutex<Testimony>,
    /// As of its last answer to a survey.
    pub recollection: Mutex<Recollection>,
    /// As of its last report.
    pub lacks: Mutex<Lacks>,
    roster: Arc<Roster>,
    memo: Arc<Memo>,
    hedge_after: Duration,
    fed_until: Mutex<Option<Instant>>,
    whole_until: Mutex<Option<Instant>>,
}

/// Every seat, this member's included.
pub(crate) fn connect(
    config: &Config,
    roster: &Arc<Roster>,
    memo: &Arc<Memo>,
    identity: &Identity,
) -> Result<Arc<[Arc<Peer>]>, veil_rpc::Error> {
    let peer = |(member, route): (usize, &Route)| {
        let stamped = |channel| ReplicationClient::with_interceptor(channel, roster.stamp());
        let client = || route.channel(Some(identity)).map(stamped);
        Ok(Arc::new(Peer {
            control: client()?,
            log: client()?,
            snapshot: client()?,
            window_bytes: AtomicU64::new(0),
            delivered_bytes: AtomicU64::new(0),
            lacked_bytes: AtomicU64::new(u64::MAX),
            needs_log_after: AtomicU64::new(0),
            member,
            testimony: Mutex::default(),
            recollection: Mutex::default(),
            lacks: Mutex::default(),
            roster: roster.clone(),
            memo: memo.clone(),
            hedge_after: config.tuning.lease / 4,
            fed_until: Mutex::default(),
            whole_until: Mutex::default(),
        }))
    };
    roster.routes.iter().enumerate().map(peer).collect()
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
        Ok(self.survey().await?.0)
    }

    /// Like [`report`](Self::report), but waits out the time for which news of a move withholds it.
    pub async fn settled_report(&self) -> Option<Report> {
        // An amended member withholds it for good.
        for _ in 0..WITHHELD_REPORTS_MAX {
            match timeout(ANSWER_TIMEOUT, self.swap_news()).await.ok()?.ok()? {
                (None, _) => sleep(SETTLING_TIME / 10).await,
                (report, _) => return report,
            }
        }
        None
    }

    /// Also returns [`SurveyReply::parted`].
    pub async fn survey(&self) -> Result<(Report, Option<RunId>), Status> {
        let (report, parted) = self.swap_news().await?;
        let withheld = || Status::unavailable("a member has just moved or been amended");
        Ok((report.ok_or_else(withheld)?, parted))
    }

    /// A report on which no floor may rest, as this member takes in no news with it. A leader that
    /// cannot store the news must still find a successor.
    pub async fn rough_report(&self) -> Option<Report> {
        self.call_survey().await.ok()?.report
    }

    /// The id of the member's incarnation, as it was last heard of.
    pub fn known_incarnation(&self) -> Option<u64> {
        self.memo.incarnations()[self.member].map(|known| known.id)
    }

    /// The id of its present one, if it answers. News that cannot be stored must not stop an election.
    pub async fn incarnation(&self) -> Option<u64> {
        let reply = self.call_survey().await.ok()?;
        let id = reply.introduction?.id;
        let _ = self.take_news(reply).await;
        Some(id)
    }

    async fn call_survey(&self) -> Result<SurveyReply, Status> {
        let (roster, run) = (self.roster.members.borrow().clone(), self.roster.run);
        let introduction = self.memo.introduction();
        let request = SurveyRequest { member: self.member, roster, run, introduction };
        let call = |mut client: Client, request| async move { client.survey(request).await };
        self.ask(&request, call).await
    }

    /// Both ends learn of the changes that the other knows of.
    async fn swap_news(&self) -> Result<(Option<Report>, Option<RunId>), Status> {
        self.take_news(self.call_survey().await?).await
    }

    async fn take_news(
        &self,
        reply: SurveyReply,
    ) -> Result<(Option<Report>, Option<RunId>), Status> {
        let SurveyReply { report, parted, roster, introduction, milestone, recollection } = reply;
        self.roster.learn(roster).await?;
        self.memo.note_milestone(milestone);
        *self.recollection.lock() = recollection;
        report.inspect(|report| *self.lacks.lock() = report.lacks);
        let report = report.filter(|_| self.roster.is_settled());
        self.hear(introduction.filter(|_| report.is_some()))?;
        Ok((report, parted))
    }

    /// Notes the member's [introduction](Memo::introduction).
    pub fn hear(&self, introduction: Option<Incarnation>) -> io::Result<()> {
        introduction.map_or(Ok(()), |latest| self.memo.note_incarnation(self.member, latest))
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

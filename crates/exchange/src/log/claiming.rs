//! Keeps a claim at the sequencers' leader, and carries the term that comes of it.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use veil_api::orders::{FromLog, LeadStream, OrdersClient, ToLog, Unpacking};
use veil_market::{Claim, MemberId, Time};

use super::news::{Candidacy, News};
use crate::shared::{Fitness, Shared};

const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// The sequencers' leader grants a standby's claim after 300 ms of silence.
const PULSE_INTERVAL: Duration = Duration::from_millis(50);
/// A leader of the sequencers that is paused or cut off closes nothing. After this long without a
/// word from it, the others are asked whether one of them leads.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(500);
/// After this long the member stops telling traders that it leads.
const SILENCE_MAX: Duration = Duration::from_secs(2);

pub struct Claimer<'a> {
    pub sequencers: OrdersClient,
    pub shared: &'a Shared,
    pub news: &'a mpsc::Sender<News>,
    /// The time of the entry that granted the present claim, or zero.
    pub granted: &'a watch::Sender<Time>,
}

type Claimed = (MemberId, LeadStream);

impl Claimer<'_> {
    pub async fn run(self) -> Infallible {
        let mut fitness = self.shared.fitness.subscribe();
        let could_lead =
            |fitness: &Fitness| fitness.not_following.is_none() && !fitness.stands_aside();
        loop {
            let _ = fitness.wait_for(could_lead).await;
            let failure = tokio::select! {
                ended = self.stand() => ended.err(),
                _ = fitness.wait_for(Fitness::stands_aside) => None,
            };
            self.note(failure);
            let _ = self.news.send(News::Lost).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns once the matcher has withdrawn the claim.
    async fn stand(&self) -> Result<(), Status> {
        let mut claimed = self.claim().await?;
        loop {
            let (member, LeadStream { to_log, from_log }) = claimed;
            let withdrawn = CancellationToken::new();
            let _withdrawal = withdrawn.clone().drop_guard();
            let candidacy = Candidacy { member, to_log: to_log.clone(), _withdrawal };
            let _ = self.news.send(News::Claimed(candidacy)).await;
            self.note(None);
            claimed = tokio::select! {
                other = self.listen(from_log) => other?,
                never = self.pulse(&to_log) => match never {},
                () = withdrawn.cancelled() => return Ok(()),
            };
        }
    }

    async fn claim(&self) -> Result<Claimed, Status> {
        let claim = Claim { exchange: self.shared.exchange, member: MemberId(rand::random()) };
        Ok((claim.member, self.sequencers.lead(claim).await?))
    }

    /// Returns a new claim if this stream has fallen silent.
    async fn listen(&self, mut from_log: Unpacking<FromLog>) -> Result<Claimed, Status> {
        self.granted.send_replace(Time::default());
        loop {
            let message = tokio::select! {
                biased;
                message = from_log.receive() => message?,
                other = self.claim_elsewhere() => return Ok(other),
                () = sleep_awake(SILENCE_MAX) => return Err(Status::unavailable("their leader is silent")),
            };
            if let FromLog::Entry(signed) = &message
                && *self.granted.borrow() == Time::default()
            {
                self.granted.send_replace(signed.entry.moment.time);
            }
            let _ = self.news.send(News::Led(message)).await;
        }
    }

    async fn claim_elsewhere(&self) -> Claimed {
        sleep_awake(SUSPICIOUS_SILENCE).await;
        loop {
            match self.claim().await {
                Ok(claimed) => return claimed,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// It stops while the matcher's inbox is full, so that a member which hangs loses its term.
    async fn pulse(&self, to_log: &mpsc::UnboundedSender<ToLog>) -> Infallible {
        loop {
            sleep(PULSE_INTERVAL).await;
            drop(self.news.reserve().await);
            let _ = to_log.send(ToLog::Pulse);
        }
    }

    fn note(&self, failure: Option<Status>) {
        let cause = failure.map(|status| status.message().to_owned());
        self.shared.fitness.send_modify(|fitness| fitness.not_claiming = cause);
    }
}

/// It counts short sleeps, so that a pause of this process is not taken for the sequencers' silence.
async fn sleep_awake(span: Duration) {
    for _ in 0..span.as_millis() / PULSE_INTERVAL.as_millis() {
        sleep(PULSE_INTERVAL).await;
    }
}

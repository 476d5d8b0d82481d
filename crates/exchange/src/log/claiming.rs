//! Keeps a claim at the sequencers' leader, and carries the term that comes of it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use veil_api::orders::{FromLog, LeadStream, OrdersClient, ToLog, Unpacking};
use veil_market::{Claim, MemberId, Time};
use veil_rpc::is_transient;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use super::news::{Candidacy, News};
use super::tenure::Tenure;
use crate::shared::{Fitness, Shared};

const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// The sequencers' leader grants a standby's claim after 150 to 300 ms of silence.
const PULSE_INTERVAL: Duration = Duration::from_millis(33);
/// A leader of the sequencers that is paused or cut off closes nothing. After this long without a
/// word from it, the others are asked whether one of them leads. None is elected sooner.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(100);
/// After this long with no word from any leader, the member gives up its term.
const SILENCE_MAX: Duration = Duration::from_secs(2);

pub struct Claimer<'a> {
    pub sequencers: OrdersClient,
    pub shared: &'a Shared,
    pub news: &'a mpsc::Sender<News>,
    /// The time of the entry that granted the present claim, or zero.
    pub granted: &'a watch::Sender<Time>,
}

enum Word {
    Message(FromLog),
    /// Another replica leads, and there is no term to resume there.
    OtherLeader(LeadStream),
}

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
        let new_claim =
            || Claim { exchange: self.shared.exchange, member: MemberId(rand::random()) };
        let mut claim = new_claim();
        let mut stream = self.sequencers.lead(claim).await?;
        loop {
            let tenure = Mutex::new(Tenure::new(stream.to_log));
            let (to_log, from_matcher) = mpsc::unbounded_channel();
            let withdrawn = CancellationToken::new();
            let _withdrawal = withdrawn.clone().drop_guard();
            let candidacy = Candidacy { member: claim.member, to_log, _withdrawal };
            let _ = self.news.send(News::Claimed(candidacy)).await;
            self.note(None);
            stream = tokio::select! {
                other = self.listen(stream.from_log, &tenure) => other?,
                never = self.pulse(&tenure) => match never {},
                () = pass_on(from_matcher, &tenure) => return Ok(()),
                () = withdrawn.cancelled() => return Ok(()),
            };
            claim = new_claim();
            let _ = stream.to_log.send(ToLog::Claim(claim));
        }
    }

    /// Returns a stream on which to make a new claim.
    async fn listen(
        &self,
        mut from_log: Unpacking<FromLog>,
        tenure: &Mutex<Tenure>,
    ) -> Result<LeadStream, Status> {
        self.granted.send_replace(Time::default());
        loop {
            let word = tokio::select! {
                biased;
                word = self.next_word(&mut from_log, tenure) => word?,
                () = sleep_awake(SILENCE_MAX) => return Err(Status::unavailable("their leader is silent")),
            };
            let message = match word {
                Word::Message(message) => message,
                Word::OtherLeader(stream) => return Ok(stream),
            };
            if tenure.lock().hear(&message) {
                let began = tenure.lock().term().map_or(Time::default(), |term| term.began);
                self.granted.send_if_modified(|time| std::mem::replace(time, began) != began);
                let _ = self.news.send(News::Led(message)).await;
            }
        }
    }

    /// A term follows the sequencers' lead from replica to replica.
    async fn next_word(
        &self,
        from_log: &mut Unpacking<FromLog>,
        tenure: &Mutex<Tenure>,
    ) -> Result<Word, Status> {
        let can_resume = || format_level() >= THIRD_LEVEL && tenure.lock().term().is_some();
        let mut pause = Duration::ZERO;
        loop {
            let elsewhere = async {
                sleep_awake(SUSPICIOUS_SILENCE).await;
                self.sequencers.seek_other_leader().await
            };
            let stream = tokio::select! {
                biased;
                received = from_log.receive() => match received {
                    Ok(message) => return Ok(Word::Message(message)),
                    Err(ended) if is_transient(&ended) && can_resume() => {
                        sleep(std::mem::replace(&mut pause, RETRY_PAUSE)).await;
                        self.sequencers.seek_leader().await
                    }
                    Err(ended) => return Err(ended),
                },
                stream = elsewhere => stream,
            };
            if !can_resume() {
                return Ok(Word::OtherLeader(stream));
            }
            tracing::info!("resuming its term at the sequencers' leader");
            self.shared.overload.lock().note_failover(Instant::now());
            tenure.lock().resume(stream.to_log);
            *from_log = stream.from_log;
        }
    }

    /// It stops while the matcher's inbox is full, so that a member which hangs loses its term.
    async fn pulse(&self, tenure: &Mutex<Tenure>) -> Infallible {
        loop {
            sleep(PULSE_INTERVAL).await;
            drop(self.news.reserve().await);
            tenure.lock().send(ToLog::Pulse);
        }
    }

    fn note(&self, failure: Option<Status>) {
        let cause = failure.map(|status| status.message().to_owned());
        self.shared.fitness.send_modify(|fitness| fitness.not_claiming = cause);
    }
}

/// Returns once the matcher has dropped its candidacy.
async fn pass_on(mut from_matcher: mpsc::UnboundedReceiver<ToLog>, tenure: &Mutex<Tenure>) {
    while let Some(message) = from_matcher.recv().await {
        tenure.lock().send(message);
    }
}

/// It counts short sleeps, so that a pause of this process is not taken for the sequencers' silence.
async fn sleep_awake(span: Duration) {
    for _ in 0..span.as_millis() / PULSE_INTERVAL.as_millis() {
        sleep(PULSE_INTERVAL).await;
    }
}

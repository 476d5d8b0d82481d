//! Copying candles between an exchange's members.
//!
//! Each asks the others for their fresh candles once a second. One that may have missed some compares
//! digests with them, from periods down to hours, and fetches the minutes that differ.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use veil_api::candles::proto::ShareRequest;
use veil_api::candles::proto::candles_client::CandlesClient;
use veil_market::{ExchangeId, Pair, Term, Time};
use veil_rpc::{Channel, Identity, NodeUrl};

use super::candle::{Candle, DAY, HOUR, Minutes};
use super::recent::{CANDLES_MAX, FRESH_FOR};
use super::record::Record;
use super::store::{PERIOD, PERIODS_KEPT, Slot, Span, Tier};
use crate::shared::Shared;

const LISTEN_EVERY: Duration = Duration::from_secs(1);
/// A member that has heard no leader for this long may have missed candles.
const LAPSE: Duration = FRESH_FOR.saturating_sub(LISTEN_EVERY);
/// A caller waits this long for the leader's latest samples.
const LEADER_PATIENCE: Duration = Duration::from_millis(500);
/// A standby hears the log's time later than the leader that samples by it.
const CLOCK_SLACK: Duration = Duration::from_secs(10);
const COMPARE_PATIENCE: Duration = Duration::from_secs(60);
const COMPARE_EVERY: Duration = Duration::from_hours(1);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(200);
const ANSWER_BYTES_MAX: usize = 128 * CANDLES_MAX;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// A [`Fresh`], of all markets or of one.
    Fresh(Option<Pair>),
    /// As in [`super::store::Store::periods`], once all that is in memory has been saved.
    Periods,
    /// As in [`Record::digests`].
    Digests(Minutes),
    /// As in [`super::store::Store::read`].
    Slots(Pair, Span),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Fresh {
    is_leading: bool,
    candles: Vec<(Pair, Candle)>,
}

pub struct Sharing {
    shared: Arc<Shared>,
    record: Arc<Record>,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    /// Those that answered the last time.
    reachable: Vec<Fellow>,
    leader: Option<Fellow>,
    /// When it last led, or heard a member that did.
    heard_leader: Option<Instant>,
    /// The next comparison is due then, even if it has no doubt.
    compare_at: Option<Instant>,
    /// Whether the sequencers list any other member.
    has_fellows: bool,
    /// Those with which it has finished a comparison since it started.
    compared: Vec<NodeUrl>,
    /// The last term that it led while it had all candles.
    led: Option<Term>,
    /// How many of the record's doubts comparisons have settled.
    settled: u64,
}

#[derive(Clone)]
struct Fellow {
    url: NodeUrl,
    exchange: ExchangeId,
    client: CandlesClient<Channel>,
}

/// Whom a member compares its candles with.
pub trait Source {
    async fn ask<T: BorshDeserialize>(&self, question: Question) -> io::Result<T>;
}

impl Source for Fellow {
    async fn ask<T: BorshDeserialize>(&self, question: Question) -> io::Result<T> {
        let question = borsh::to_vec(&question)?.into();
        let mut client = self.client.clone();
        let reply = client.share(ShareRequest { exchange: self.exchange.0, question });
        let reply = timeout(COMPARE_PATIENCE, reply).await?.map_err(io::Error::other)?;
        borsh::from_slice(&reply.into_inner().answer)
    }
}

impl Sharing {
    pub fn new(shared: Arc<Shared>, record: Arc<Record>) -> Self {
        Self { shared, record, standing: Mutex::default() }
    }

    pub async fn run(&self, identity: &Identity, mut urls: watch::Receiver<Vec<NodeUrl>>) {
        // Until the sequencers have listed the members, it cannot know whom to compare with.
        let _ = urls.changed().await;
        let led = self.record.on_disk(|it| it.with_store(|store| store.last_led())).await;
        self.standing.lock().led = led.ok();
        let listening = async {
            let mut fellows = Vec::<Fellow>::new();
            loop {
                let known = |url: &NodeUrl| fellows.iter().find(|it| it.url == *url).cloned();
                let found = |url| known(url).or_else(|| self.fellow_at(url, identity));
                let listed = urls.borrow().clone();
                fellows = listed.iter().filter_map(found).collect();
                tokio::join!(self.listen(&fellows), sleep(LISTEN_EVERY));
            }
        };
        let comparing = async {
            loop {
                sleep(POLL).await;
                if let Err(error) = self.compare_if_due().await {
                    tracing::warn!(%error, "cannot copy another member's candles");
                    sleep(RETRY_PAUSE).await;
                }
                self.note_lead().await;
            }
        };
        tokio::join!(listening, comparing);
    }

    /// The leader's candles of `pair` that may not be here yet. `None` if this member cannot tell.
    pub async fn leaders_latest(&self, pair: Pair) -> Option<Vec<(Pair, Candle)>> {
        if self.shared.is_leading() {
            return Some(Vec::new());
        }
        let leader = self.standing.lock().leader.clone()?;
        let asked = leader.ask::<Fresh>(Question::Fresh(Some(pair)));
        let fresh = timeout(LEADER_PATIENCE, asked).await.ok()?.ok()?;
        fresh.is_leading.then_some(fresh.candles)
    }

    /// The latest time that a real sample can have. `None` if this member may be behind the log.
    pub fn present(&self) -> Option<Time> {
        let is_following = self.shared.waiting_for().is_none();
        self.shared.log_time().filter(|_| is_following).map(|time| time + CLOCK_SLACK)
    }

    /// Whether it has compared its candles with another member's since it last may have missed any.
    pub fn is_caught_up(&self) -> bool {
        let standing = self.standing.lock();
        standing.is_in_touch() && standing.settled == self.record.doubts()
    }

    /// Records that it leads with all candles, so that it can vouch for itself after a restart.
    pub async fn note_lead(&self) {
        let term = self.shared.bulletin.borrow().term();
        let Some(term) = term.filter(|_| self.is_caught_up()) else { return };
        if self.standing.lock().led.replace(term) != Some(term) {
            // Without the file it only waits for another member.
            let _ =
                self.record.on_disk(move |it| it.with_store(|store| store.note_led(term))).await;
        }
    }

    fn fellow_at(&self, url: &NodeUrl, identity: &Identity) -> Option<Fellow> {
        let client = CandlesClient::new(veil_rpc::channel(url, Some(identity)).ok()?);
        let client = client.max_decoding_message_size(ANSWER_BYTES_MAX);
        Some(Fellow { url: url.clone(), exchange: self.shared.exchange, client })
    }

    async fn listen(&self, fellows: &[Fellow]) {
        let asked = Instant::now();
        let ask =
            |fellow| timeout(LISTEN_EVERY, Fellow::ask::<Fresh>(fellow, Question::Fresh(None)));
        let answers = join_all(fellows.iter().map(ask)).await;
        let (mut reachable, mut leader) = (Vec::new(), None);
        for (fellow, answer) in fellows.iter().zip(answers) {
            let Ok(Ok(Fresh { is_leading, candles })) = answer else { continue };
            self.record.recent.lock().add(candles, None);
            reachable.push(fellow.clone());
            leader = leader.or(is_leading.then(|| fellow.clone()));
        }
        let has_leader = leader.is_some() || self.shared.is_leading();
        let mut standing = self.standing.lock();
        if reachable.iter().any(|new| standing.reachable.iter().all(|old| old.url != new.url)) {
            standing.compare_at = Some(asked);
        }
        if has_leader {
            if !standing.is_in_touch() {
                self.record.doubt();
            }
            standing.heard_leader = Some(asked);
        }
        (standing.reachable, standing.leader) = (reachable, leader);
        standing.has_fellows = !fellows.is_empty();
        let has_all = standing.reachable.iter().all(|it| standing.compared.contains(&it.url));
        let is_alone = standing.has_fellows && standing.compared.is_empty();
        self.shared.has_all_candles.store(has_all && !is_alone, Relaxed);
    }

    async fn compare_if_due(&self) -> io::Result<()> {
        let (doubts, fellows) = {
            let (mut standing, now) = (self.standing.lock(), Instant::now());
            let doubts = self.record.doubts();
            if standing.settled == doubts && standing.compare_at.is_none_or(|due| now < due) {
                return Ok(());
            }
            // The members that do not answer may have sampled while it was away.
            let has_no_gap = standing.led.is_some_and(|term| self.shared.has_led_since(term));
            if standing.has_fellows && standing.reachable.is_empty() && !has_no_gap {
                return Ok(());
            }
            standing.compare_at = Some(now + COMPARE_EVERY);
            (doubts, standing.reachable.clone())
        };
        let mut copied = Ok(());
        for fellow in &fellows {
            copied = copied.and(copy(&self.record, fellow).await);
        }
        copied.inspect_err(|_| self.standing.lock().compare_at = Some(Instant::now()))?;
        let mut standing = self.standing.lock();
        standing.settled = doubts;
        standing.compared.retain(|url| fellows.iter().all(|it| it.url != *url));
        standing.compared.extend(fellows.into_iter().map(|it| it.url));
        Ok(())
    }
}

impl Standing {
    fn is_in_touch(&self) -> bool {
        self.heard_leader.is_some_and(|heard| heard.elapsed() < LAPSE)
    }
}

/// The encoded answer to another member.
pub async fn answer(
    record: &Arc<Record>,
    is_leading: bool,
    question: Question,
) -> io::Result<Vec<u8>> {
    match question {
        Question::Fresh(pair) => {
            let record = record.clone();
            // The thread that takes calls also carries trades, so it must not wait for this lock.
            let read = move || {
                let recent = record.recent.lock();
                let candles = pair.map_or_else(|| recent.fresh(Instant::now()), |it| recent.of(it));
                drop(recent);
                borsh::to_vec(&Fresh { is_leading, candles })
            };
            veil_host::blocking(read).await?
        }
        Question::Periods => {
            // A member that cannot save still has earlier candles to give.
            let _ = record.on_disk(Record::save).await;
            record.on_disk(|it| borsh::to_vec(&it.with_store(|store| store.periods())?)).await
        }
        Question::Digests(period) => {
            record.on_disk(move |it| borsh::to_vec(&it.digests(period)?)).await
        }
        Question::Slots(pair, span) => borsh::to_vec(&slots(record, pair, span).await?),
    }
}

/// Adds to `record` whatever `source` has and it lacks, the latest period first.
pub async fn copy(record: &Arc<Record>, source: &impl Source) -> io::Result<()> {
    let theirs: Vec<Minutes> = source.ask(Question::Periods).await?;
    let own = record.on_disk(|it| it.with_store(|store| store.periods())).await?;
    let all = BTreeSet::from_iter(theirs.iter().chain(&own).copied());
    for period in all.into_iter().rev().take(PERIODS_KEPT).filter(|it| theirs.contains(it)) {
        let theirs: Vec<(Pair, u32)> = source.ask(Question::Digests(period)).await?;
        let own = BTreeSet::from_iter(record.on_disk(move |it| it.digests(period)).await?);
        for (pair, _) in theirs.into_iter().filter(|digest| !own.contains(digest)) {
            for day in differing(record, source, pair, Tier::Days.around(period, PERIOD)).await? {
                copy_day(record, source, pair, day).await?;
            }
        }
    }
    Ok(())
}

async fn copy_day(
    record: &Arc<Record>,
    source: &impl Source,
    pair: Pair,
    day: Minutes,
) -> io::Result<()> {
    let hours = differing(record, source, pair, Tier::Hours.around(day, DAY)).await?;
    let Some((&start, last)) = hours.first().zip(hours.last()) else { return Ok(()) };
    let span = Span { tier: Tier::Minutes, start, count: (last + HOUR - start) as u16 };
    let minutes: Vec<Option<Slot>> = source.ask(Question::Slots(pair, span)).await?;
    let candles = Vec::from_iter(minutes.into_iter().flatten().map(|slot| slot.candle));
    record.on_disk(move |it| it.with_store(|store| store.add(pair, &candles))).await
}

/// When each slot of `span` starts that `source` has, and `record` has not.
async fn differing(
    record: &Arc<Record>,
    source: &impl Source,
    pair: Pair,
    span: Span,
) -> io::Result<Vec<Minutes>> {
    let theirs: Vec<Option<Slot>> = source.ask(Question::Slots(pair, span)).await?;
    let both = (0..).zip(theirs.into_iter().zip(slots(record, pair, span).await?));
    let lacking = both.filter(|(_, (theirs, own))| theirs.is_some() && theirs != own);
    Ok(lacking.map(|(nth, _)| span.start + nth * span.tier.length()).collect())
}

async fn slots(record: &Arc<Record>, pair: Pair, span: Span) -> io::Result<Vec<Option<Slot>>> {
    record.on_disk(move |it| it.with_store(|store| store.read(pair, span))).await
}

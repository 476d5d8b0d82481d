//! The one task that takes every client's actions from the waiting line, through the cores, to the leader.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use veil_api::gateway::Outcome;
use veil_api::gateway::proto::{ActionAnswer, action_answer};
use veil_api::limits::{BEAT, OUTAGE, PARCEL_ACTIONS_MAX, worth_sending};
use veil_api::sequencer::proto::Answers;
use veil_api::sequencer::{LeaderTerms, SequencerClient};
use veil_host::Workers;
use veil_monitor::Stage;
use veil_node::{FinalBlockWatch, LOST_FINAL_BLOCKS};
use veil_protocol::{Encoded, Height, Refusal, Unavailable, UnsealingKey};

use crate::broadcast::Broadcast;
use crate::checker::{Arrival, Checker};
use crate::credit::Credit;
use crate::link::{Evidence, Link, stand_by};
use crate::outstanding::{Outstanding, Parcel};
use crate::pauses::Pauses;
use crate::waiting_line::WaitingLine;

const TICK: Duration = Duration::from_millis(5);
/// Legs are hashed and checked sixteen at a time, here and on every sequencer. Fewer cost as much.
const VECTOR_ACTIONS: usize = 8;
/// Handing this many to another thread and back takes about as long as checking them.
const CHECKED_IN_PLACE_MAX: usize = 2;

/// Why the gateway can pass nothing on, if that is so.
pub type Outage = Option<&'static str>;

const CUT_OFF: &str = "it cannot reach a sequencer with a quorum";
const LACKS_KEY: &str = "the unsealing key has been replaced; copy the keys from this gateway's folder in \
                         the cluster's directory";

/// A client's message, less the actions that have their answer already.
pub type Arrivals = Vec<Arrival>;

pub struct Forwarder {
    key: watch::Receiver<UnsealingKey>,
    terms: Option<LeaderTerms>,
    workers: Workers,
    waiting_line: WaitingLine<Arrival>,
    /// `None` until a leader has named the terms, and while they name a key that this gateway lacks.
    checker: Option<Arc<Checker>>,
    /// Each job's number of actions, its start, and its parcels.
    checking: FuturesOrdered<BoxFuture<'static, (usize, Instant, Vec<Parcel>)>>,
    being_checked: usize,
    outstanding: Outstanding,
    /// It outlives links, because a new one knows nothing of what the last left in the log.
    credit: Credit,
    link: Option<Link>,
    link_changed_at: Instant,
    pauses: Pauses,
    final_block: FinalBlockWatch,
    /// Set while no leader has been reachable for longer than an election takes, a key is missing, or
    /// the ledger has lost final blocks.
    outage: watch::Sender<Outage>,
    /// The era and the fence that a leader last named.
    era: watch::Sender<Option<(u64, Height)>>,
    /// Whether the leader wants clients held to their quotas.
    pub is_crowded: Arc<AtomicBool>,
}

impl Forwarder {
    pub fn new(
        key: watch::Receiver<UnsealingKey>,
        final_block: FinalBlockWatch,
        outage: watch::Sender<Outage>,
        era: watch::Sender<Option<(u64, Height)>>,
    ) -> Self {
        let now = Instant::now();
        Self {
            key,
            terms: None,
            workers: Workers::new(),
            waiting_line: WaitingLine::new(now),
            checker: None,
            checking: FuturesOrdered::new(),
            being_checked: 0,
            outstanding: Outstanding::default(),
            credit: Credit::new(now),
            link: None,
            link_changed_at: now,
            pauses: Pauses::new(now),
            final_block,
            outage,
            era,
            is_crowded: Arc::default(),
        }
    }

    pub async fn run(
        mut self,
        sequencer: SequencerClient,
        shown: Evidence,
        mut arrivals: mpsc::Receiver<Arrivals>,
    ) -> Infallible {
        let (links, mut new_links) = mpsc::channel(1);
        let members = 0..sequencer.replicas().clients().len();
        let stand_by = |member| stand_by(sequencer.clone(), member, links.clone(), shown.clone());
        let _standing_by: JoinSet<_> = members.map(stand_by).collect();
        let mut broadcast = Broadcast::start(&sequencer);
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(arrivals) = arrivals.recv() => self.line_up(arrivals),
                Some((actions, started, parcels)) = self.checking.next() => {
                    Stage::FirstCheck.record_since(started, actions);
                    self.being_checked -= actions;
                    parcels.into_iter().for_each(|parcel| self.outstanding.push(parcel));
                }
                answers = receive(&mut self.link) => match answers {
                    Some(answers) => self.deliver(answers),
                    None => self.set_link(None),
                },
                Some(link) = new_links.recv() => {
                    if self.link.as_ref().is_none_or(|current| link.epoch >= current.epoch) {
                        self.set_link(Some(link));
                    }
                }
                Ok(()) = self.key.changed() => self.renew_checker(),
                _ = ticks.tick() => self.sweep(),
            }
            let now = Instant::now();
            self.pauses.note_awake(now);
            let credit = self.credit.actions(now);
            self.send(&mut broadcast, credit, now);
            self.start_checks(credit, now);
        }
    }

    fn line_up(&mut self, mut arrivals: Arrivals) {
        let now = Instant::now();
        if self.pauses.may_be_stale(now) {
            arrivals.iter_mut().for_each(|arrival| arrival.resend = true);
        }
        let join = |it: Arrival| self.waiting_line.join(it.resend, it, now);
        for arrival in arrivals.into_iter().filter_map(join) {
            arrival.reply_to.turn_away(Unavailable::Overloaded, arrival.resend);
        }
    }

    /// An action takes its credit before it is checked, so none is checked only to be refused.
    fn start_checks(&mut self, credit: usize, now: Instant) {
        let (Some(link), Some(checker)) = (&self.link, &self.checker) else { return };
        if self.final_block.is_lost() {
            return;
        }
        let cores = self.workers.cores();
        // More jobs than cores, because a finished one waits for those before it.
        while self.checking.len() < cores + cores.div_ceil(2) && !self.outstanding.has_unsent() {
            let in_flight = link.in_flight() + self.being_checked;
            let available = self.waiting_line.len().min(credit.saturating_sub(in_flight));
            let gathered = worth_sending(in_flight).min(PARCEL_ACTIONS_MAX);
            if available < gathered {
                return;
            }
            let share = available.div_ceil(cores).max(gathered);
            let most =
                share.next_multiple_of(VECTOR_ACTIONS).min(available).min(PARCEL_ACTIONS_MAX);
            let count = if most < VECTOR_ACTIONS { most } else { most - most % VECTOR_ACTIONS };
            let (mut arrivals, checker) = (self.waiting_line.admit(count), checker.clone());
            arrivals.retain(|it| it.reply_to.is_awaited());
            let count = arrivals.len();
            arrivals.iter().for_each(|it| Stage::Line.record(now - it.reply_to.arrived, 1));
            let job = move || (count, now, checker.check(arrivals));
            let job = match count <= CHECKED_IN_PLACE_MAX && self.checking.is_empty() {
                true => std::future::ready(job()).boxed(),
                false => self.workers.run(job).boxed(),
            };
            self.checking.push_back(job);
            self.being_checked += count;
        }
    }

    fn send(&mut self, broadcast: &mut Broadcast, credit: usize, now: Instant) {
        while let Some(link) = self.link.as_mut().filter(|link| link.in_flight() < credit)
            && let Some(parcel) = self.outstanding.send_next(now)
        {
            link.send(parcel, broadcast, now);
        }
    }

    fn deliver(&mut self, Answers { answers, terms, era, is_crowded, .. }: Answers) {
        self.is_crowded.store(is_crowded, Relaxed);
        if !terms.is_empty() {
            let terms = LeaderTerms::decode(&terms).inspect_err(|error| tracing::error!("{error}"));
            self.terms = terms.ok();
            self.era.send_replace(self.terms.as_ref().map(|terms| (era, terms.fence)));
            self.renew_checker();
        }
        let now = Instant::now();
        let is_overloaded = self.waiting_line.is_overloaded(now);
        let named = answers.into_iter().map(|it| if is_overloaded { as_overload(it) } else { it });
        for answer in named {
            // These come at once however slow the log is, and their actions all return in the new era.
            let earns = !matches!(answer.outcome, Some(action_answer::Outcome::OtherEra(_)));
            if let Some(took) = self.outstanding.deliver(answer, now).filter(|_| earns) {
                self.credit.answered(took, now);
            }
        }
    }

    /// Without the key, a gateway would refuse good offers for ever.
    fn renew_checker(&mut self) {
        let key = self.key.borrow().clone();
        let terms = self.terms.as_ref().filter(|terms| key.opens(&terms.charter.sealing_key));
        if terms.is_none() && self.terms.is_some() {
            tracing::error!("{LACKS_KEY}");
        }
        self.checker = terms.map(|terms| Checker::new(key, terms).into());
    }

    /// Answers on the old link are never read, so the refusal of an earlier copy cannot be taken
    /// for the fate of a later one.
    fn set_link(&mut self, link: Option<Link>) {
        (self.link, self.link_changed_at) = (link, Instant::now());
        self.outstanding.rewind();
    }

    fn sweep(&mut self) {
        let now = Instant::now();
        let silent_for = match &self.link {
            Some(link) => link.silent_for(now),
            None => now - self.link_changed_at,
        };
        let is_cut_off = self.link.is_none() || silent_for > OUTAGE * 3 / 4;
        let loss = self.final_block.is_lost().then_some(LOST_FINAL_BLOCKS);
        let cause = match loss {
            Some(_) => Unavailable::LedgerRolledBack,
            None if is_cut_off => Unavailable::NoQuorum,
            None => Unavailable::Overloaded,
        };
        let lacks_key = self.terms.is_some() && self.checker.is_none();
        let lacks_link = self.link.is_none() && silent_for > OUTAGE;
        let outage = loss.or(lacks_key.then_some(LACKS_KEY)).or(lacks_link.then_some(CUT_OFF));
        if outage.is_some() {
            // It ends the streams, and what was left in line would come back as resends.
            let line = self.waiting_line.admit(self.waiting_line.len());
            line.into_iter().for_each(|it| it.reply_to.turn_away(cause, it.resend));
        }
        // Every gateway's clock gives the same beat.
        let beat =
            SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() / BEAT.as_millis());
        for arrival in self.waiting_line.turn_away(beat, now) {
            arrival.reply_to.turn_away(cause, arrival.resend);
        }
        self.outstanding.give_up(now, cause);
        self.outage.send_if_modified(|before| std::mem::replace(before, outage) != outage);
    }
}

/// The leader never sees what gateways turn away, so it cannot tell that an overload is why an input
/// is missing, or why an earlier copy was refused.
fn as_overload(answer: ActionAnswer) -> ActionAnswer {
    use Refusal::{RefusedBefore, UnknownNote};
    let Some(action_answer::Outcome::Refusal(refusal)) = &answer.outcome else { return answer };
    match Refusal::decode(refusal) {
        Ok(UnknownNote { .. } | RefusedBefore) => {
            Outcome::turned_away(Unavailable::Overloaded, false).to_answer(answer.id)
        }
        _ => answer,
    }
}

async fn receive(link: &mut Option<Link>) -> Option<Answers> {
    match link {
        Some(link) => link.receive().await,
        None => std::future::pending().await,
    }
}

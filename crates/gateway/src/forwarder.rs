//! The one task that takes every client's actions from the waiting line, through the cores, to the leader.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use veil_api::sequencer::proto::Answers;
use veil_api::sequencer::{LeaderTerms, PARCEL_ACTIONS_MAX, SequencerClient, worth_sending};
use veil_host::Workers;
use veil_monitor::Stage;
use veil_protocol::{Encoded, Unavailable, UnsealingKey};

use crate::broadcast::Broadcast;
use crate::checker::{Arrival, Checker};
use crate::link::{Link, stand_by};
use crate::outstanding::{Outstanding, Parcel};
use crate::waiting_line::{PATIENCE, WaitingLine};

const TICK: Duration = Duration::from_millis(5);
/// A leader that owes answers and says nothing for this long is dialled again.
const SILENCE: Duration = Duration::from_secs(10);
/// Signatures are cheaper to check together, so fewer than this are not split between cores.
const SPLIT_ACTIONS_MIN: usize = 4;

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
    link: Option<Link>,
    link_changed_at: Instant,
    /// True while no leader has been reachable for longer than an election takes, or a key is missing.
    outage: watch::Sender<bool>,
}

impl Forwarder {
    pub fn new(key: watch::Receiver<UnsealingKey>, outage: watch::Sender<bool>) -> Self {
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
            link: None,
            link_changed_at: now,
            outage,
        }
    }

    pub async fn run(
        mut self,
        sequencer: SequencerClient,
        mut arrivals: mpsc::Receiver<Arrivals>,
    ) -> Infallible {
        let (links, mut new_links) = mpsc::channel(1);
        let members = 0..sequencer.replicas().nodes().len();
        let _standing_by: JoinSet<_> =
            members.map(|member| stand_by(sequencer.clone(), member, links.clone())).collect();
        let broadcast = Broadcast::start(&sequencer);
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
            self.send(&broadcast);
            self.start_checks();
        }
    }

    fn line_up(&mut self, arrivals: Arrivals) {
        let now = Instant::now();
        for arrival in
            arrivals.into_iter().filter_map(|arrival| self.waiting_line.join(arrival, now))
        {
            arrival.reply_to.turn_away(Unavailable::Overloaded, arrival.resend);
        }
    }

    /// An action takes its credit before it is checked, so none is checked only to be refused.
    fn start_checks(&mut self) {
        let (Some(link), Some(checker)) = (&self.link, &self.checker) else { return };
        let cores = self.workers.cores();
        // More jobs than cores, because a finished one waits for those before it.
        while self.checking.len() < cores + cores.div_ceil(2) {
            let in_flight = link.in_flight() + self.being_checked;
            let available = self.waiting_line.len().min(link.window().saturating_sub(in_flight));
            let gathered = worth_sending(in_flight).min(PARCEL_ACTIONS_MAX);
            if available < gathered {
                return;
            }
            let share = available.div_ceil(cores).max(gathered).max(SPLIT_ACTIONS_MIN);
            let count = share.min(available).min(PARCEL_ACTIONS_MAX);
            let (arrivals, checker) = (self.waiting_line.admit(count), checker.clone());
            let now = Instant::now();
            arrivals.iter().for_each(|it| Stage::Line.record(now - it.reply_to.arrived, 1));
            let job = self.workers.run(move || (count, now, checker.check(arrivals)));
            self.checking.push_back(job.boxed());
            self.being_checked += count;
        }
    }

    fn send(&mut self, broadcast: &Broadcast) {
        if let Some(link) = &mut self.link {
            self.outstanding.send().for_each(|parcel| link.send(parcel, broadcast));
        }
    }

    fn deliver(&mut self, Answers { answers, terms, .. }: Answers) {
        if !terms.is_empty() {
            let terms = LeaderTerms::decode(&terms).inspect_err(|error| tracing::error!("{error}"));
            self.terms = terms.ok();
            self.renew_checker();
        }
        answers.into_iter().for_each(|answer| self.outstanding.deliver(answer));
        self.turn_away(Unavailable::Overloaded, Instant::now());
    }

    /// Without the key, a gateway would refuse good offers for ever.
    fn renew_checker(&mut self) {
        let key = self.key.borrow().clone();
        let terms = self.terms.as_ref().filter(|terms| key.opens(&terms.charter.sealing_key));
        if terms.is_none() && self.terms.is_some() {
            tracing::error!(
                "the unsealing key has been replaced; copy the keys from this gateway's folder in \
                 the cluster's directory"
            );
        }
        self.checker = terms.map(|terms| Checker::new(key, terms).into());
    }

    /// Answers on the old link are never read, so the refusal of an earlier copy cannot be taken
    /// for the fate of a later one.
    fn set_link(&mut self, link: Option<Link>) {
        (self.link, self.link_changed_at) = (link, Instant::now());
        self.waiting_line.excuse(self.link_changed_at);
        self.outstanding.rewind();
    }

    fn turn_away(&mut self, cause: Unavailable, now: Instant) {
        for arrival in
            self.waiting_line.turn_away(self.link.as_ref().map_or(0, |link| link.beat), now)
        {
            arrival.reply_to.turn_away(cause, arrival.resend);
        }
    }

    fn sweep(&mut self) {
        let now = Instant::now();
        let silent_for = match &self.link {
            Some(link) => link.silent_for(now),
            None => now - self.link_changed_at,
        };
        let is_cut_off = self.link.is_none() || silent_for > PATIENCE * 3 / 4;
        let cause = if is_cut_off { Unavailable::NoQuorum } else { Unavailable::Overloaded };
        let lacks_key = self.terms.is_some() && self.checker.is_none();
        let outage = lacks_key || (self.link.is_none() && silent_for > PATIENCE);
        if outage {
            // It ends the streams, and what was left in line would come back as resends.
            let line = self.waiting_line.admit(self.waiting_line.len());
            line.into_iter().for_each(|it| it.reply_to.turn_away(cause, it.resend));
        }
        self.turn_away(cause, now);
        self.outstanding.give_up(now, cause);
        self.outage.send_if_modified(|before| std::mem::replace(before, outage) != outage);
        if self.link.is_some() && silent_for > SILENCE {
            self.set_link(None);
        }
    }
}

async fn receive(link: &mut Option<Link>) -> Option<Answers> {
    match link {
        Some(link) => link.receive().await,
        None => std::future::pending().await,
    }
}

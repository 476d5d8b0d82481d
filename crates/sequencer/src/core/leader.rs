//! What a replica keeps while it leads. All of it is dropped when the epoch ends.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use veil_api::sequencer::{LeaderTerms, worth_sending};
use veil_monitor::Stage;
use veil_protocol::{Rules, Unavailable};

use super::admission::Admission;
use super::chores::Chores;
use super::credit::Credit;
use super::messages::{Decision, Grant, Output, Reply, Request, StreamId};
use super::traffic::Traffic;
use super::triage::{Logged, Ticket, Triage};
use crate::ordering::{Command, OrderingState, Verdict};

/// About 100 KB, so that encrypting, sending, syncing and applying overlap.
const ENTRY_ACTIONS_MAX: usize = 128;
/// About 12 MB. Credit keeps far below it, unless gateways are very many.
const IN_LOG_MAX: usize = 1 << 14;
/// So that a gateway can tell a slow log from a leader that is gone.
const SILENCE_MAX: Duration = Duration::from_millis(250);
/// While the log is this far behind, no stream has credit. A new stream knows nothing of what the
/// ones before it left there.
const JAMMED_AFTER: Duration = Duration::from_secs(1);
/// See [`Grant::beat`].
const BEAT: Duration = Duration::from_millis(50);

pub struct Leader {
    pub epoch: u64,
    since: Instant,
    pub chores: Chores,
    triage: Triage,
    traffic: Traffic,
    /// The groups of actions that are proposed and not yet applied, in order.
    in_log: VecDeque<Vec<Logged>>,
    /// When each group that has no verdict yet was proposed.
    proposed_at: VecDeque<Instant>,
    actions_in_log: usize,
    streams: BTreeMap<StreamId, Stream>,
}

struct Stream {
    credit: Credit,
    decisions: Vec<(u64, Decision)>,
    has_news: bool,
    told_at: Instant,
    /// The charter's revision and the rules, as the gateway knows them.
    terms: Option<(u64, Rules)>,
}

impl Leader {
    pub fn new(epoch: u64, ordering: &OrderingState, now: Instant) -> Self {
        Self {
            epoch,
            since: now,
            chores: Chores::new(ordering, now),
            triage: Triage::new(now),
            traffic: Traffic::new(now),
            in_log: VecDeque::new(),
            proposed_at: VecDeque::new(),
            actions_in_log: 0,
            streams: BTreeMap::new(),
        }
    }

    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    pub fn join(&mut self, id: StreamId, now: Instant) {
        let (credit, decisions) = (Credit::new(now), Vec::new());
        self.streams
            .insert(id, Stream { credit, decisions, has_news: true, told_at: now, terms: None });
    }

    pub fn leave(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    pub fn take(&mut self, id: StreamId, arrived: Instant, requests: Vec<Request>, now: Instant) {
        if self.streams.contains_key(&id) {
            self.traffic.count(requests.len(), now);
            requests.into_iter().for_each(|request| self.triage.arrive(id, arrived, request, now));
        }
    }

    /// The actions may be sound, and only the gateway at fault. So clients are asked to resend.
    pub fn reject(&mut self, stream: StreamId, ids: Vec<u64>) {
        let Some(stream) = self.streams.get_mut(&stream) else { return };
        for id in ids {
            stream.credit.clear();
            stream.decisions.push((id, Decision::Unknown));
            stream.has_news = true;
        }
    }

    /// The tickets of `command`, if it is the next group that this leader proposed. A leader that
    /// has not yet heard of its fall applies its successor's commands too.
    pub fn take_proposed(&mut self, command: &Command) -> Option<Vec<Logged>> {
        let Command::Actions(entries) = command else { return None };
        let is_it = |group: &mut Vec<Logged>| {
            group.len() == entries.len() && group.iter().zip(entries).all(|(a, b)| a.is_for(b))
        };
        self.in_log.pop_front_if(is_it)
    }

    pub fn decided(&mut self, group: Vec<Logged>, verdicts: Vec<Verdict>, now: Instant) {
        self.actions_in_log -= group.len();
        Stage::Log.record(now - self.proposed_at.pop_front().unwrap_or(now), group.len());
        self.for_each_woken(&group, Credit::done);
        group.into_iter().zip(verdicts).for_each(|(it, verdict)| self.triage.logged(it, verdict));
    }

    fn for_each_woken(&mut self, group: &[Logged], change: fn(&mut Credit)) {
        for ticket in group.iter().map(|it| &it.ticket).filter(|it| it.parked_at.is_some()) {
            if let Some(stream) = self.streams.get_mut(&ticket.stream) {
                change(&mut stream.credit);
            }
        }
    }

    /// Does all that has become possible.
    pub fn work(
        &mut self,
        ordering: &OrderingState,
        admission: &mut Admission,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) -> io::Result<()> {
        self.do_chores(ordering, admission, now, outputs);
        let unix_seconds = admission.surroundings().map_or(0, |it| it.unix_time.as_secs());
        let mut limit = 0;
        let mut admit = |in_flight| {
            if in_flight >= limit {
                limit = in_flight + admission.room(ordering, in_flight, now)?;
            }
            Ok(())
        };
        self.triage.sort(ordering, &mut admit, now, unix_seconds)?;
        self.propose(now, outputs);
        self.reply(ordering, now, outputs);
        Ok(())
    }

    fn do_chores(
        &mut self,
        ordering: &OrderingState,
        admission: &Admission,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) {
        // More batches would hide that this log has lost some, and could never settle.
        let is_behind = admission.mismatch(ordering, now) == Some(Unavailable::BehindLedger);
        let usable = admission.surroundings().filter(|_| !is_behind);
        let Some((outlook, ledger)) =
            usable.and_then(|it| Some((&it.outlook, it.ledger.as_ref()?)))
        else {
            return;
        };
        let chores = [
            self.chores.observe(&ledger.status),
            self.chores.log_inbox(ordering, &ledger.status),
            self.chores.seal(ordering, outlook, admission.block_time(), now),
        ];
        let commands = chores.into_iter().flatten().map(Command::Chore);
        outputs.extend(commands.map(|command| Output::Propose { epoch: self.epoch, command }));
        let read = self.chores.read_inbox(&ledger.status, now);
        outputs.extend(read.map(|from| Output::ReadInbox { from }));
    }

    fn propose(&mut self, now: Instant, outputs: &mut Vec<Output>) {
        loop {
            let count = self.triage.for_log.len().min(ENTRY_ACTIONS_MAX);
            let gathered = worth_sending(self.actions_in_log).min(ENTRY_ACTIONS_MAX);
            if count < gathered || self.actions_in_log >= IN_LOG_MAX {
                return;
            }
            let (entries, group): (_, Vec<_>) = self.triage.for_log.drain(..count).unzip();
            outputs.push(Output::Propose { epoch: self.epoch, command: Command::Actions(entries) });
            self.for_each_woken(&group, Credit::wake);
            self.in_log.push_back(group);
            self.proposed_at.push_back(now);
            self.actions_in_log += count;
        }
    }

    fn reply(&mut self, ordering: &OrderingState, now: Instant, outputs: &mut Vec<Output>) {
        for stream in self.triage.newly_parked.drain(..) {
            let Some(stream) = self.streams.get_mut(&stream) else { continue };
            stream.credit.clear();
            stream.has_news = true;
        }
        for (ticket, verdict) in self.triage.decided.drain(..) {
            let Some(stream) = self.streams.get_mut(&ticket.stream) else { continue };
            stream.answer(ordering, ticket, verdict, now);
        }
        let (state, wants_broadcast) = (ordering.state(), self.traffic.is_heavy(now));
        let beat = (now - self.since).div_duration_f64(BEAT) as u64 as u32;
        let terms = Some((state.charter.revision, *ordering.rules()));
        let is_jammed = self.proposed_at.front().is_some_and(|at| now - *at > JAMMED_AFTER);
        for (&id, stream) in &mut self.streams {
            let has_new_terms = std::mem::replace(&mut stream.terms, terms) != terms;
            if stream.has_news || has_new_terms || now >= stream.told_at + SILENCE_MAX {
                (stream.has_news, stream.told_at) = (false, now);
                let terms = || LeaderTerms { charter: state.charter.clone(), height: state.height };
                let grant = stream.credit.grant(now);
                let window = if is_jammed { 0 } else { grant.window };
                let reply = Reply {
                    decisions: std::mem::take(&mut stream.decisions),
                    grant: Grant { wants_broadcast, beat, window, ..grant },
                    terms: has_new_terms.then(terms),
                    made_at: now,
                };
                outputs.push(Output::Reply { stream: id, reply });
            }
        }
    }
}

impl Stream {
    fn answer(&mut self, ordering: &OrderingState, ticket: Ticket, verdict: Verdict, now: Instant) {
        if ticket.parked_at.is_none() {
            self.credit.clear();
        }
        self.credit.answered(now - ticket.since, matches!(verdict, Verdict::Placed(_)), now);
        let decision = match verdict {
            Verdict::Placed(placement) => {
                Decision::Placed(placement, ticket.action.checked.clone())
            }
            Verdict::Refused(refusal) => Decision::Refused(refusal),
            Verdict::SpentTogether(place) => {
                Decision::Retry(ticket.action.id, ordering.spender(place))
            }
            Verdict::Undecided => Decision::Unknown,
        };
        self.decisions.push((ticket.id, decision));
        self.has_news = true;
    }
}

//! What a replica keeps while it leads. All of it is dropped when the epoch ends.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Instant;

use veil_api::limits::{
    CREDIT_TIME, ENTRY_ACTIONS_MAX, HELD_ACTIONS_MAX, OVERLOAD_MEMORY, PULSE, SMALL_ENTRY_ACTIONS,
    worth_sending,
};
use veil_api::sequencer::LeaderTerms;
use veil_market::Era;
use veil_monitor::Stage;
use veil_protocol::{Rules, Unavailable};

use super::admission::Admission;
use super::chores::Chores;
use super::messages::{Decision, Output, Reply, Request, StreamId, StreamStanding};
use super::table::{LogClock, Step, TableLeader};
use super::traffic::Traffic;
use super::triage::{Logged, Ticket, Triage};
use crate::ordering::{Command, Lineage, OrderingState, Verdict};

pub struct Leader {
    pub epoch: u64,
    pub chores: Chores,
    pub table: TableLeader,
    triage: Triage,
    traffic: Traffic,
    /// The groups of actions that are proposed and not yet applied, in order, each with its time.
    in_log: VecDeque<(Instant, Vec<Logged>)>,
    actions_in_log: usize,
    streams: BTreeMap<StreamId, Stream>,
}

struct Stream {
    decisions: Vec<(u64, Decision)>,
    told_at: Instant,
    told_parked: usize,
    /// The charter's revision, the rules, the doubt about them and the era, as the gateway knows them.
    terms: Option<(u64, Rules, Option<Unavailable>, Option<Era>)>,
}

impl Leader {
    pub fn new(epoch: u64, ordering: &OrderingState, clock: LogClock, now: Instant) -> Self {
        Self {
            epoch,
            chores: Chores::new(ordering, now),
            table: TableLeader::new(epoch, clock, now),
            triage: Triage::new(now),
            traffic: Traffic::new(now),
            in_log: VecDeque::new(),
            actions_in_log: 0,
            streams: BTreeMap::new(),
        }
    }

    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    pub fn join(&mut self, id: StreamId, now: Instant) {
        let stream = Stream { decisions: Vec::new(), told_at: now, told_parked: 0, terms: None };
        self.streams.insert(id, stream);
    }

    pub fn leave(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    pub fn take(&mut self, id: StreamId, requests: Vec<Request>) {
        if self.streams.contains_key(&id) {
            requests.into_iter().for_each(|request| self.triage.arrive(id, request));
        }
    }

    /// The actions may be sound, and only the gateway at fault. So clients are asked to resend.
    pub fn reject(&mut self, stream: StreamId, ids: Vec<u64>) {
        let Some(stream) = self.streams.get_mut(&stream) else { return };
        stream.decisions.extend(ids.into_iter().map(|id| (id, Decision::Unknown)));
    }

    /// The tickets of `command`, if it is the next group that this leader proposed. A leader that
    /// has not yet heard of its fall applies its successor's commands too.
    pub fn take_proposed(&mut self, command: &Command, now: Instant) -> Option<Vec<Logged>> {
        let Command::Actions(entries) = command else { return None };
        let is_it = |(_, group): &mut (_, Vec<Logged>)| {
            group.len() == entries.len() && group.iter().zip(entries).all(|(a, b)| a.is_for(b))
        };
        let (proposed_at, group) = self.in_log.pop_front_if(is_it)?;
        Stage::Log.record(now - proposed_at, group.len());
        self.traffic.count(group.len(), now);
        Some(group)
    }

    pub fn decided(&mut self, group: Vec<Logged>, verdicts: Vec<Verdict>) {
        self.actions_in_log -= group.len();
        self.triage.logged(group, verdicts);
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
        let unix_seconds = admission.unix_time().as_secs();
        let doubt = admission.doubt(ordering, now);
        self.triage.doubt = doubt.map(|cause| cause.retry_after(admission.block_time()));
        self.triage.is_log_behind =
            self.in_log.front().is_some_and(|(proposed_at, _)| now > *proposed_at + CREDIT_TIME);
        let mut limit = 0;
        let mut admit = |in_flight| {
            // Credit keeps far below this, unless gateways are very many or ignore it.
            if in_flight >= HELD_ACTIONS_MAX {
                return Err(Unavailable::Overloaded.retry_after(OVERLOAD_MEMORY));
            }
            if in_flight >= limit {
                limit = in_flight
                    + admission.room(ordering, in_flight + self.table.actions_in_log, now)?;
            }
            Ok(())
        };
        // A log that may have gone back must not judge an action in the era of its lost refusal.
        if doubt.is_some() || self.table.breaks.is_settled(ordering) {
            self.triage.sort(ordering, &mut admit, now, unix_seconds)?;
        }
        self.propose(now, outputs);
        let admitted = self.triage.admitted();
        self.table.work(Step { ordering, admission, admitted, now, outputs });
        self.reply(ordering, admission, now, outputs);
        Ok(())
    }

    fn do_chores(
        &mut self,
        ordering: &OrderingState,
        admission: &Admission,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) {
        let owed = self.table.breaks.fence_owed(ordering, admission.settled_height()).unwrap_or(0);
        let lineage = admission.lineage(ordering, now);
        let lineage =
            lineage.map(|it| Lineage { fence: it.fence.max(owed), ..it }).zip(admission.ledger());
        let has_lineage = lineage.is_some();
        let chore =
            lineage.and_then(|(it, tip)| self.chores.log_lineage(it, ordering, &tip.status));
        let command = chore.map(Command::Chore);
        outputs.extend(command.map(|command| Output::Propose { epoch: self.epoch, command }));
        // More batches would hide that this log has lost some, and could never settle. But only a
        // batch can be a fence.
        let is_at_fence = |doubt: &_| {
            has_lineage && matches!(doubt, Unavailable::Fencing | Unavailable::NeedsUpgrade)
        };
        let doubt = admission.doubt_of_batches(ordering, now).filter(|it| !is_at_fence(it));
        let may_seal = matches!(doubt, None | Some(Unavailable::LedgerRolledBack));
        let usable = admission.surroundings().filter(|_| may_seal);
        let Some((outlook, ledger)) =
            usable.and_then(|it| Some((it.outlook.as_ref(), it.ledger.as_ref()?)))
        else {
            return;
        };
        // And the news of a ledger that has lost blocks would hide that.
        let news = (doubt.is_none() && admission.is_anchored(ordering)).then_some(&*ledger.status);
        // A later height says that a loss has been dealt with, so the orders must end first.
        let news = news.filter(|_| !self.table.breaks.owes_loss(admission.has_noticed_loss()));
        // With no outlook to wait by, a batch is sealed within a block.
        let leisure = outlook.filter(|_| !ledger.status.is_freeze_near);
        // A batch with no action gets its height as it is sealed, so it can wait for a key that is at hand.
        let can_endorse = admission.can_endorse(ordering);
        let can_seal = can_endorse || !ordering.state().open.actions.is_empty();
        let for_batches = news.filter(|_| can_endorse);
        let block_time = admission.block_time();
        let chores = [
            news.and_then(|status| self.chores.observe(status)),
            for_batches.and_then(|status| self.chores.log_inbox(ordering, status, outlook)),
            can_seal.then(|| self.chores.seal(ordering, leisure, block_time, now)).flatten(),
            for_batches.and_then(|status| self.chores.renew(ordering, status)),
        ];
        let commands = chores.into_iter().flatten().map(Command::Chore);
        outputs.extend(commands.map(|command| Output::Propose { epoch: self.epoch, command }));
        let read = news.and_then(|status| self.chores.read_inbox(status, now));
        outputs.extend(read.map(|from| Output::ReadInbox { from }));
    }

    fn propose(&mut self, now: Instant, outputs: &mut Vec<Output>) {
        loop {
            // A follower acknowledges only whole entries, and the leader's lease depends on that. So
            // on a slow link they must be small.
            let most = (self.traffic.lately() / 2).clamp(SMALL_ENTRY_ACTIONS, ENTRY_ACTIONS_MAX);
            let count = self.triage.for_log.len().min(most);
            if count < worth_sending(self.actions_in_log).min(most) {
                return;
            }
            let (entries, group): (_, Vec<_>) = self.triage.for_log.drain(..count).unzip();
            outputs.push(Output::Propose { epoch: self.epoch, command: Command::Actions(entries) });
            self.in_log.push_back((now, group));
            self.actions_in_log += count;
        }
    }

    fn reply(
        &mut self,
        ordering: &OrderingState,
        admission: &Admission,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) {
        for (ticket, verdict) in self.triage.decided.drain(..) {
            let Some(stream) = self.streams.get_mut(&ticket.stream) else { continue };
            stream.decisions.push((ticket.id, decision(ordering, ticket, verdict)));
        }
        let (state, wants_broadcast) = (ordering.state(), self.traffic.is_heavy(now));
        let doubt = admission.ledger().map_or(Some(Unavailable::LedgerStalled), |tip| {
            (tip.status.charter.revision > state.charter.revision)
                .then_some(Unavailable::BehindLedger)
        });
        let era = self.table.breaks.is_settled(ordering).then(|| ordering.era());
        let terms = Some((state.charter.revision, *ordering.rules(), doubt, era));
        for (&id, stream) in &mut self.streams {
            let has_new_terms = std::mem::replace(&mut stream.terms, terms) != terms;
            let parked = self.triage.parked_of(id);
            let has_news = !stream.decisions.is_empty() || parked > stream.told_parked;
            if has_news || has_new_terms || now >= stream.told_at + PULSE {
                (stream.told_parked, stream.told_at) = (parked, now);
                let terms = || LeaderTerms {
                    charter: state.charter.clone(),
                    height: state.height,
                    doubt,
                    fence: state.lineage.fence,
                };
                let reply = Reply {
                    decisions: std::mem::take(&mut stream.decisions),
                    standing: StreamStanding {
                        parked,
                        wants_broadcast,
                        is_crowded: admission.is_crowded(),
                    },
                    terms: has_new_terms.then(|| (terms(), era)),
                    made_at: now,
                };
                outputs.push(Output::Reply { stream: id, reply });
            }
        }
    }
}

fn decision(ordering: &OrderingState, ticket: Ticket, verdict: Verdict) -> Decision {
    match verdict {
        Verdict::Placed(placement) => Decision::Placed(placement, ticket.action),
        Verdict::Refused(refusal) => Decision::Refused(refusal),
        Verdict::SpentTogether(place) => Decision::Retry(
            ticket.action.checked.clone(),
            ordering.spender(place, ticket.action.legs()[0].nullifier),
        ),
        Verdict::Undecided => Decision::Unknown,
        Verdict::OtherEra => Decision::OtherEra(ordering.era()),
    }
}

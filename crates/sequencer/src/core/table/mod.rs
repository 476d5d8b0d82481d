//! What a leader puts into the log for the order table, and when. The table itself decides the rest.

mod breaks;
mod clock;
mod members;
mod shown;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use veil_api::limits::worth_sending;
use veil_api::orders::FromLog;
use veil_market::{Ask, Credit, Era, ExchangeId, MATCH_FILLS_MAX, OperatorCommand, Term, Time};
use veil_monitor::Stage;
use veil_orders::{Applied, Input, VerifiedParcel, VerifiedRequest};
use veil_protocol::{Refusal, Unavailable};
use veil_rpc::release::{THIRD_LEVEL, format_level};

use self::breaks::Breaks;
pub use self::clock::LogClock;
use self::members::{Grant, Members};
use self::shown::Shown;
use super::admission::Admission;
use super::calls::{Bulletin, Call, CallId, CallVerdict, Callers, DueListing};
use super::messages::Output;
use crate::ordering::{CommittedEntry, OrderingState, TableEntry};

/// The most orders, and the most fills, that one exchange may have unjudged.
pub const CREDIT_MAX: usize = 2048;
/// Members take silence for a leader that hangs, so they are told their credit this often.
const CREDIT_INTERVAL: Duration = Duration::from_millis(40);
/// Exchanges and wallets tell the time by the beats.
const BEAT_INTERVAL: Duration = Duration::from_millis(400);
/// An entry takes no more inputs once it has this weight, which is at most 256 KB.
const ENTRY_WEIGHT: usize = 512;
/// A list weighs as many as its rows, and at least this, as more may open before it is applied.
const LIST_WEIGHT_MIN: usize = 4;

/// All of it is dropped when the epoch ends.
pub struct TableLeader {
    epoch: u64,
    clock: LogClock,
    pub breaks: Breaks,
    members: Members,
    shown: Shown<(Input, Origin)>,
    waiting: VecDeque<(Input, Origin)>,
    /// The calls that want a listing with a fresh time.
    listing_calls: Vec<CallId>,
    /// The entries that are proposed and not yet applied, in order.
    in_log: VecDeque<(Instant, Proposed)>,
    weight_in_log: usize,
    /// The fills and moves in those entries.
    pub actions_in_log: usize,
    beat_at: Instant,
    credited_at: Instant,
    credit: Option<Credit>,
    has_proposed_directory: bool,
    has_proposed_rules: bool,
    has_proposed_freeze: bool,
    proposed_level: u32,
}

/// Where an input came from.
#[derive(Clone, Copy)]
struct Origin {
    /// `None` for the leader's own.
    call: Option<CallId>,
    weight: usize,
}

#[derive(Default)]
struct Proposed {
    origins: Vec<Origin>,
    listing_calls: Vec<CallId>,
    weight: usize,
    actions: usize,
}

/// What one step works with.
pub struct Step<'a> {
    pub ordering: &'a OrderingState,
    pub admission: &'a mut Admission,
    /// The plain actions that are admitted and not yet applied.
    pub admitted: usize,
    pub now: Instant,
    pub outputs: &'a mut Vec<Output>,
}

impl TableLeader {
    pub fn new(epoch: u64, clock: LogClock, now: Instant) -> Self {
        Self {
            epoch,
            clock,
            breaks: Breaks::default(),
            members: Members::default(),
            shown: Shown::new(),
            waiting: VecDeque::new(),
            listing_calls: Vec::new(),
            in_log: VecDeque::new(),
            weight_in_log: 0,
            actions_in_log: 0,
            beat_at: now,
            credited_at: now,
            credit: None,
            has_proposed_directory: false,
            has_proposed_rules: false,
            has_proposed_freeze: false,
            proposed_level: 0,
        }
    }

    pub fn take(
        &mut self,
        call: CallId,
        message: Call,
        ordering: &OrderingState,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) {
        let origin = |weight| Origin { call: Some(call), weight };
        if let Some(leader) = self.members.leader_mut(call) {
            leader.hear();
        }
        match message {
            Call::Claim(claim) => self.members.join(call, claim),
            Call::Resume(exchange, term) => self.resume(call, exchange, term, ordering, outputs),
            Call::Pulse => {}
            Call::Parcel { parcel, weight } => match self.members.leader_mut(call) {
                Some(leader) => {
                    leader.unjudged += 1;
                    self.take_parcel(call, *parcel, origin(weight));
                }
                None => outputs.push(Output::Publish(Bulletin::Close(call))),
            },
            Call::Left => self.members.leave(call),
            Call::Request { request, weight } => {
                self.take_request(request, origin(weight), ordering, now, outputs);
            }
            // A directory may be large, so nothing joins it in its entry.
            Call::Operator(command) => {
                self.waiting.push_back((Input::Operator(command), origin(ENTRY_WEIGHT)));
            }
            Call::Listing => self.listing_calls.push(call),
        }
    }

    /// The log's last entry may have been applied long after it was dated, as after an outage. So the
    /// clock catches up with `time` now, before a timer can be set by it.
    pub fn learn_of_break(&mut self, is_unbroken: bool, time: Time, next_era: Era, now: Instant) {
        self.breaks.learn(is_unbroken, next_era);
        self.clock.step_to(time, now);
    }

    /// Who waits for `entry`, if it is this leader's. One that has not yet heard of its fall applies
    /// its successor's entries too.
    pub fn callers_of(
        &mut self,
        entry: &CommittedEntry,
        applied: &Applied,
        ordering: &OrderingState,
    ) -> Option<Callers> {
        let (proposed_at, proposed) = self.in_log.pop_front_if(|_| entry.epoch == self.epoch)?;
        Stage::Log.record_since(proposed_at, proposed.weight);
        self.weight_in_log -= proposed.weight;
        self.actions_in_log -= proposed.actions;
        if entry.break_has_lost.is_some() {
            self.breaks.mark_applied();
        }
        let faults = BTreeMap::from_iter(applied.faults.iter().copied());
        let mut verdicts = Vec::new();
        for (position, Origin { call, weight }) in proposed.origins.into_iter().enumerate() {
            let Some(call) = call else { continue };
            if let Some(leader) = self.members.leader_mut(call) {
                leader.unjudged -= 1;
                leader.is_claiming = false;
            }
            let (fault, events) = (faults.get(&position).copied(), applied.spans[position].clone());
            verdicts.push(CallVerdict { call, weight, fault, events });
        }
        let table = ordering.orders().table();
        let listing = Some(proposed.listing_calls).filter(|calls| !calls.is_empty()).map(|calls| {
            DueListing { calls, directory: table.directory().clone(), rules: table.markets() }
        });
        Some(Callers { verdicts, listing })
    }

    /// Does all that has become possible.
    pub fn work(&mut self, mut step: Step) {
        if self.breaks.must_ask(step.ordering) {
            let (since, era) = (step.ordering.orders().record.break_index, step.ordering.era());
            step.outputs.push(Output::LookForBreak { epoch: self.epoch, since, era });
        }
        self.waiting.extend(self.shown.take_overdue(step.now));
        let doubt = step.admission.doubt(step.ordering, step.now);
        // A log that is at its fence is the one that goes on, so its rows can end meanwhile.
        if matches!(doubt, None | Some(Unavailable::Fencing | Unavailable::NeedsUpgrade)) {
            self.begin_era(&mut step);
        }
        self.give_credit(&mut step);
        if doubt.is_some() {
            return self.turn_all_away(step.outputs);
        }
        if self.breaks.is_settled(step.ordering) {
            self.add_own_inputs(&mut step);
            self.propose_waiting(&mut step);
            self.keep_time(&mut step);
        }
    }

    /// Nothing is logged for it. The table takes each of a term's commands once, whoever brings it (rule M5).
    fn resume(
        &mut self,
        call: CallId,
        exchange: ExchangeId,
        term: Term,
        ordering: &OrderingState,
        outputs: &mut Vec<Output>,
    ) {
        let is_latest = ordering.orders().table().lead(exchange).is_some_and(|it| it.term == term);
        let deposed = if is_latest { self.members.resume(call, exchange) } else { Some(call) };
        outputs.extend(deposed.map(|old| Output::Publish(Bulletin::Close(old))));
        if deposed != Some(call) {
            outputs.push(Output::Publish(Bulletin::Resumed(call, exchange)));
        }
    }

    fn take_parcel(&mut self, call: CallId, parcel: VerifiedParcel, origin: Origin) {
        let seen = parcel.requests().filter_map(|request| self.shown.acknowledge(request, call));
        let seen = Vec::from_iter(seen.flatten());
        self.waiting.push_back((Input::Parcel(parcel), origin));
        self.waiting.extend(seen);
    }

    fn take_request(
        &mut self,
        request: VerifiedRequest,
        mut origin: Origin,
        ordering: &OrderingState,
        now: Instant,
        outputs: &mut Vec<Output>,
    ) {
        let signed = request.signed().clone();
        let table = ordering.orders().table();
        if let Ask::List { from } = signed.request.ask {
            origin.weight = table.page_length(&signed.request.trader, from).max(LIST_WEIGHT_MIN);
        }
        let reached = table.exchanges_reached_by(&signed.request);
        let leaders =
            Vec::from_iter(reached.into_iter().filter_map(|id| self.members.leader_of(id)));
        let input = (Input::Request(request), origin);
        if leaders.is_empty() {
            self.waiting.push_back(input);
        } else if self.shown.hold(&signed, &leaders, input, now) {
            let show = |call| Output::Publish(Bulletin::Tell(call, FromLog::Shown(signed.clone())));
            outputs.extend(leaders.into_iter().map(show));
        }
    }

    /// Nothing is decided or signed from a log that may not be the chain's. Standbys go on waiting.
    fn turn_all_away(&mut self, outputs: &mut Vec<Output>) {
        let leaders = self.members.depose_all();
        let waiting = self.waiting.iter().filter_map(|(_, origin)| origin.call);
        let calls = leaders.into_iter().chain(waiting).chain(self.listing_calls.drain(..));
        outputs.extend(calls.map(|call| Output::Publish(Bulletin::Close(call))));
        self.waiting.retain(|(_, origin)| origin.call.is_none());
    }

    fn begin_era(&mut self, step: &mut Step) {
        if self.breaks.fence_owed(step.ordering, step.admission.settled_height()).is_some() {
            return;
        }
        if let Some(input) = self.breaks.propose(step.ordering, step.admission.has_noticed_loss()) {
            self.propose(vec![input], Proposed::default(), false, step);
        }
    }

    fn add_own_inputs(&mut self, step: &mut Step) {
        let own = Origin { call: None, weight: ENTRY_WEIGHT };
        let logged = step.ordering.orders().table().directory();
        if let Some(surroundings) = step.admission.surroundings()
            && surroundings.directory.supersedes(logged)
            && !std::mem::replace(&mut self.has_proposed_directory, true)
        {
            let command = OperatorCommand::Directory(surroundings.directory.directory.clone());
            self.waiting.push_front((Input::Operator(command), own));
        }
        let logged_at = step.ordering.orders().record.rules_set_at;
        if let Some(known) = step.admission.surroundings()
            && known.saved_rules.set_at > logged_at
            && !std::mem::replace(&mut self.has_proposed_rules, true)
        {
            for rules in known.saved_rules.lacking(logged_at, Time(0) + known.unix_time) {
                let input = Input::Operator(OperatorCommand::Rules(*rules));
                self.waiting.push_front((input, Origin { weight: 1, ..own }));
            }
        }
        if step.admission.is_frozen() && !std::mem::replace(&mut self.has_proposed_freeze, true) {
            self.waiting.push_front((Input::Freeze, own));
        }
        let level = format_level();
        if level > self.proposed_level.max(step.ordering.orders().table().level()) {
            self.proposed_level = level;
            self.waiting.push_front((Input::Level(level), own));
        }
        let table = step.ordering.orders().table();
        let can_resume = |exchange| table.level() >= THIRD_LEVEL && table.lead(exchange).is_some();
        for Grant { call, claim, deposed } in self.members.grant(step.now, can_resume) {
            step.outputs.extend(deposed.map(|old| Output::Publish(Bulletin::Close(old))));
            self.waiting.push_back((Input::Claim(claim), Origin { call: Some(call), weight: 1 }));
        }
    }

    fn give_credit(&mut self, step: &mut Step) {
        if self.members.is_empty() {
            return;
        }
        let room = step.room_after(self.actions_in_log);
        let share =
            |room: &usize| (room + self.actions_in_log).div_ceil(self.members.leaders().max(1));
        let fills = room.as_ref().map_or(0, share).min(CREDIT_MAX) as u32;
        let credit = Credit { opens: CREDIT_MAX as u32, fills, refusal: room.err() };
        let kind = |credit: &Credit| credit.refusal.as_ref().map(Refusal::kind);
        if self.credit.as_ref().map(kind) != Some(kind(&credit))
            || step.now >= self.credited_at + CREDIT_INTERVAL
        {
            let tell =
                |call| Output::Publish(Bulletin::Tell(call, FromLog::Credit(credit.clone())));
            step.outputs.extend(self.members.calls().map(tell));
            if step.admission.is_crowded() && format_level() >= THIRD_LEVEL {
                let tell = |call| Output::Publish(Bulletin::Tell(call, FromLog::Crowded));
                step.outputs.extend(self.members.calls().map(tell));
            }
            self.credited_at = step.now;
            self.credit = Some(credit);
        }
    }

    fn propose_waiting(&mut self, step: &mut Step) {
        while self.has_waiting(worth_sending(self.weight_in_log).min(ENTRY_WEIGHT)) {
            let mut inputs = Vec::new();
            let mut proposed = Proposed::default();
            while proposed.weight < ENTRY_WEIGHT
                && let Some((input, origin)) = self.waiting.pop_front()
            {
                inputs.push(match input {
                    Input::Parcel(parcel) => Input::Parcel(self.admit(parcel, &mut proposed, step)),
                    other => other,
                });
                proposed.origins.push(origin);
                proposed.weight += origin.weight;
            }
            proposed.listing_calls = std::mem::take(&mut self.listing_calls);
            proposed.weight += proposed.listing_calls.len();
            self.propose(inputs, proposed, false, step);
        }
    }

    fn has_waiting(&self, weight: usize) -> bool {
        let inputs = self.waiting.iter().take(weight).map(|(_, origin)| origin.weight);
        self.listing_calls.len() + inputs.sum::<usize>() >= weight
    }

    /// Counts the parcel's fills and moves against the room, or has the table refuse them.
    fn admit(
        &self,
        parcel: VerifiedParcel,
        proposed: &mut Proposed,
        step: &mut Step,
    ) -> VerifiedParcel {
        let actions = parcel.actions_max();
        // A match cannot be split, so one may go beyond the room.
        let ahead =
            self.actions_in_log + proposed.actions + actions.saturating_sub(MATCH_FILLS_MAX);
        match step.room_after(ahead) {
            Ok(_) => {
                proposed.actions += actions;
                parcel
            }
            Err(refusal) if actions > 0 || bars_resting_orders(&refusal) => {
                parcel.refusing_trades(refusal)
            }
            Err(_) => parcel,
        }
    }

    /// Logs an entry with no inputs when one is due.
    fn keep_time(&mut self, step: &mut Step) {
        let orders = step.ordering.orders();
        let is_idle = self.in_log.is_empty();
        let has_risen = is_idle && orders.table().moment().height < step.ordering.state().height;
        let is_beat =
            has_risen || (!self.members.is_empty() && step.now >= self.beat_at + BEAT_INTERVAL);
        let has_work = !orders.record.exited.is_empty()
            || orders.table().next_due().is_some_and(|due| due <= self.time(step));
        if is_beat {
            self.beat_at = step.now;
        }
        if is_beat || (is_idle && has_work) {
            self.propose(Vec::new(), Proposed::default(), is_beat, step);
        }
    }

    fn time(&self, step: &Step) -> Time {
        let Step { now, admission, .. } = step;
        self.clock.read(*now, admission.unix_time(), admission.ledger_time(), admission.cycle())
    }

    fn propose(&mut self, inputs: Vec<Input>, proposed: Proposed, is_beat: bool, step: &mut Step) {
        let time = self.time(step);
        // A slew of less than a microsecond would be rounded away.
        if is_beat || time > self.clock.time + BEAT_INTERVAL {
            self.clock = LogClock { time, at: step.now };
        }
        self.weight_in_log += proposed.weight;
        self.actions_in_log += proposed.actions;
        self.in_log.push_back((step.now, proposed));
        let entry = TableEntry { epoch: self.epoch, time, is_beat, inputs };
        step.outputs.push(Output::ProposeForTable(entry));
    }
}

impl Step<'_> {
    /// How many more actions can be promised, after these many `fills` that are not yet applied.
    fn room_after(&mut self, fills: usize) -> Result<usize, Refusal> {
        self.admission.room(self.ordering, self.admitted + fills, self.now)
    }
}

/// An order that only rests promises no trade. But it takes room, and must be able to trade some day.
fn bars_resting_orders(refusal: &Refusal) -> bool {
    use Unavailable::{NeedsUpgrade, NoRoom, WindingDown};
    matches!(refusal, Refusal::Unavailable { cause: NoRoom | WindingDown | NeedsUpgrade, .. })
}

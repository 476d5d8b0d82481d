//! Decides cancels of all.
//!
//! A first run and a repeat look the same to a folder that has not heard of the first. So the desk sends
//! each at once, and cancels nothing itself before the log's verdict. Exchanges keep the orders off their
//! books meanwhile. A log below format level 3 would take a repeat, so there the desk reads its id first.
//!
//! A hard one that has spent its notes also has the log bar an id, so that no folder's repeat spends later ones.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_market::{Ask, Cause, OrderId, Pair, Request, Time};
use veil_protocol::RulesVersion;

use super::calls::patience_of;
use super::state::{Desk, Pending, Shape, Stopped, Sweep};
use crate::call::{Call, CallId, Effect, Outcome};
use crate::names::{memo_id, swept_memo};
use crate::record::{Fact, Subject};

/// How long a sweep waits for the read of its id. Exchanges must hear of it even if the log is silent.
const READ_PATIENCE: Duration = Duration::from_secs(1);

impl Sweep {
    /// `None` stands for any market.
    fn covers(&self, market: Option<Pair>) -> bool {
        self.market.zip(market).is_none_or(|(swept, market)| swept == market)
    }
}

impl Pending {
    /// Its sweep has no notes left to spend.
    fn soften(&mut self) {
        if let Shape::Sweep { is_hard, .. } = &mut self.shape {
            *is_hard = false;
        }
    }
}

impl Desk {
    pub(super) fn sweep(&mut self, call: &Call, market: Option<Pair>, is_hard: bool) {
        let request = self.pending(call.id).request;
        self.shape(call.id, Shape::Sweep { market, is_hard, swept: None, ends: Vec::new() }, 1);
        // They are saved, so that the rerun of a killed call lists those that have ended meanwhile.
        let mut targets = match self.journal.get(Subject::Call(request)) {
            Some(Fact::Targets(earlier)) => BTreeSet::from_iter(earlier),
            _ => BTreeSet::new(),
        };
        // A freeze has ended every order too, and the log may never answer again.
        if self.is_frozen || self.journal.get(Subject::Call(swept_memo(request))).is_some() {
            self.await_ends(call.id, targets);
            return self.answer_part(call.id, 0, Outcome::Done(Effect::Nothing));
        }
        targets.extend(self.orders.in_market(market));
        self.save_targets(request, &targets);
        let id = Request::id_of_sweep(memo_id(request, &format!("sweep {}", self.tag_of(call))));
        let read = (!self.is_at_third_level()).then(|| {
            let nonce = self.run_errand_as(None, Time(0), Ask::Read(vec![id]), Vec::new());
            (nonce, call.arrived + READ_PATIENCE.min(patience_of(call) / 4))
        });
        let sweep = Sweep { request, id, market, arrived: call.arrived, targets, read };
        self.calls.sweeps.insert(call.id);
        self.calls.unswept.insert(call.id, sweep);
        if read.is_none() {
            self.send_sweep(call.id);
        }
    }

    /// Sends each sweep whose read has not found its id, or has had no answer in time.
    pub(super) fn end_sweeps_reads(&mut self) {
        let mut due = Vec::new();
        for (call, sweep) in &mut self.calls.unswept {
            let is_over = |(nonce, until): &mut (u64, Duration)| {
                !self.errands.contains_key(nonce) || self.now >= *until
            };
            if let Some((nonce, _)) = sweep.read.take_if(is_over) {
                self.errands.remove(&nonce);
                due.push(*call);
            }
        }
        due.into_iter().for_each(|call| self.send_sweep(call));
    }

    /// The log takes it late only if no open order was asked for after its date, and an exchange holds
    /// only the orders from before that. So it is as of when its owner asked.
    fn send_sweep(&mut self, call: CallId) {
        let Sweep { id, market, arrived, ref targets, .. } = self.calls.unswept[&call];
        // An exchange of release 0.6.0 would turn new orders away until a date that is ahead.
        let asked = if self.is_at_third_level() { self.clock.guess_at(arrived) } else { Time(0) };
        let orders = targets.iter().filter_map(|id| self.orders.get(*id));
        // Until the log is heard, the cycle is unknown, and nodes read the date in their own.
        let is_heard = self.clock.moment().is_some();
        let seen = orders.map(|order| order.seen.time);
        let date =
            seen.map(|time| if is_heard { time } else { time.date() }).fold(asked, Time::max);
        self.run_errand_as(Some(id), date, Ask::Sweep(market), vec![call]);
    }

    /// The level is raised before the seventh rules start, and nothing else shows it with no round trip.
    pub(super) fn is_at_third_level(&self) -> bool {
        self.chain.charter.version() >= RulesVersion::Seventh
    }

    /// Whether the call is a sweep that must not get a new date. Its owner no longer waits, and may have
    /// placed orders elsewhere since.
    pub(super) fn has_outlived_call(&self, call: CallId) -> bool {
        self.is_at_third_level()
            && self.calls.unswept.contains_key(&call)
            && self.calls.pending.get(&call).is_none_or(|pending| pending.deadline <= self.now)
    }

    /// Ends only what the desk had when the call came. The call stays unknown.
    pub(super) fn give_up_sweep(&mut self, call: CallId) {
        let Some(Sweep { market, arrived, mut targets, .. }) = self.calls.unswept.remove(&call)
        else {
            return;
        };
        self.stop(Stopped::All, market, arrived);
        targets.retain(|id| self.orders.stir(*id).is_some());
        self.await_ends(call, targets);
    }

    /// Whether a sweep that covers `market` waits for its verdict.
    pub(super) fn is_sweeping(&self, market: Option<Pair>) -> bool {
        self.calls.unswept.values().any(|sweep| sweep.covers(market))
    }

    /// The log made the call's sweep `at` that time. It says how many `orders` that ended, unless the call
    /// is a repeat.
    pub(super) fn see_swept(&mut self, call: CallId, at: Time, orders: Option<u32>) {
        let Some(Sweep { request, market, arrived, mut targets, .. }) =
            self.calls.unswept.remove(&call)
        else {
            return;
        };
        if orders.is_some() {
            self.stop(Stopped::All, market, arrived);
        }
        targets.retain(|id| {
            // A repeat's later orders have signed nothing while it waited.
            let is_open = self.orders.stir(*id).is_some();
            let Some(order) = self.order(*id) else { return false };
            orders.is_some() || order.times.placed.map_or(!is_open, |placed| placed < at)
        });
        self.save_targets(request, &targets);
        self.journal.put(Subject::Call(swept_memo(request)), Fact::Targets(Vec::new()));
        if let Some(Pending { shape: Shape::Sweep { swept, .. }, is_repeat, .. }) =
            self.calls.pending.get_mut(&call)
        {
            *swept = orders.map(|orders| (at, orders));
            *is_repeat |= orders.is_none();
        }
        self.await_ends(call, targets);
        match self.id_of_spending(call).filter(|_| orders.is_none()) {
            Some(id) => self.run_errand(Ask::Read(vec![id]), vec![call]),
            None => self.answer_part(call, 0, Outcome::Done(Effect::Nothing)),
        }
    }

    /// The log barred `id` `at` that time. That may show that another run has made a sweep, or has spent
    /// a hard one's notes.
    pub(super) fn see_other_run(&mut self, id: OrderId, at: Time) {
        let is_read = |sweep: &Sweep| sweep.id == id && sweep.read.is_some();
        if let Some((call, _)) = self.calls.unswept.iter().find(|(_, sweep)| is_read(sweep)) {
            return self.see_swept(*call, at, None);
        }
        let mut sweeps = self.calls.sweeps.iter().copied();
        if let Some(call) = sweeps.find(|call| self.id_of_spending(*call) == Some(id)) {
            self.pending(call).soften();
        }
    }

    /// Answers a hard cancel that has spent its notes. A sweep first tells the log of that.
    pub(super) fn end_hard_cancel(&mut self, call: CallId) {
        let Some(id) = self.id_of_spending(call) else { return self.conclude(call) };
        let pending = self.pending(call);
        pending.soften();
        (pending.parts[0], pending.missing) = (None, 1);
        self.run_errand(Ask::Bar(vec![id]), vec![call]);
    }

    /// `None` unless the call is a hard sweep.
    fn id_of_spending(&self, call: CallId) -> Option<OrderId> {
        let pending = self.calls.pending.get(&call)?;
        let is_hard = matches!(pending.shape, Shape::Sweep { is_hard: true, .. });
        let (request, tag) = pending.name.filter(|_| is_hard)?;
        Some(Request::id_of_sweep(memo_id(request, &format!("spending {tag}"))))
    }

    /// Lets each sweep list an order that has just ended, even if it had not heard of it.
    pub(super) fn list_in_sweeps(&mut self, id: OrderId, time: Time) {
        let Some(order) = self.orders.stir(id) else { return };
        // An order that has ended otherwise may have come after the sweep, and may go on.
        let was_cancelled = order.end.is_some_and(|end| end.cause == Some(Cause::Cancelled));
        for call in &self.calls.sweeps {
            let is_listed = match self.calls.unswept.get_mut(call) {
                Some(sweep) => {
                    let is_covered = sweep.covers(Some(order.wanted.order.market.pair()));
                    sweep.targets.extend((was_cancelled && is_covered).then_some(id));
                    sweep.targets.contains(&id)
                }
                None => order.work.callers.iter().any(|caller| caller.call == *call),
            };
            if let Some(Pending { shape: Shape::Sweep { ends, .. }, .. }) =
                self.calls.pending.get_mut(call)
            {
                ends.extend((is_listed && order.has_opened).then_some(time));
            }
        }
    }

    /// Another run of the request may have saved its outcome in their place.
    fn save_targets(&mut self, request: OrderId, targets: &BTreeSet<OrderId>) {
        let subject = Subject::Call(request);
        if !matches!(self.journal.get(subject), Some(Fact::Call { .. })) {
            self.journal.put(subject, Fact::Targets(targets.iter().copied().collect()));
        }
    }

    /// The call is answered once the desk has seen each of its `targets` end.
    fn await_ends(&mut self, call: CallId, targets: BTreeSet<OrderId>) {
        if let Some(pending) = self.calls.pending.get_mut(&call) {
            pending.parts.resize(1 + targets.len(), None);
            pending.missing += targets.len();
        }
        for (id, part) in targets.into_iter().zip(1..) {
            self.cancel(id, call, part);
        }
    }
}

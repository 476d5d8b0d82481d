//! What the table may do, in the plainest terms: lists that are searched, and no bound on memory or work.
//!
//! It is shown each input with the events that it had. Whatever the table did must be allowed. If the
//! table has plenty of room, it must also have done all that is allowed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use veil_market::{
    Answer, Ask, Cause, Command, Era, Event, ExchangeId, Kind, MakerFill, Moment, Open,
    OperatorCommand, Pair, Parcel, Reply, Request, RowId, Side, TICKET_LIFETIME, Term, Ticket,
    Time,
};
use veil_orders::testing::MemoryRollup;
use veil_orders::{Rollup, Table};
use veil_protocol::{Nullifier, PublicKey, Step};

#[derive(Clone, Default)]
pub struct Model {
    pub is_roomy: bool,
    /// The last format level that was logged, or 0.
    pub level: u32,
    pub rows: Vec<ModelRow>,
    /// Each ended id, with its cause. A quote's has the time after which it may be forgotten.
    pub outcomes: HashMap<RowId, (Cause, Time)>,
    terms: HashMap<ExchangeId, (Term, u64)>,
    /// The tickets that have opened or been declined.
    used: Vec<Ticket>,
    sweeps: Vec<(PublicKey, Option<Pair>, Time)>,
    swept_by: Vec<Request>,
    timers: HashMap<(PublicKey, u64), (Request, Option<Time>)>,
    halted: HashSet<Pair>,
    abandoned: HashSet<RowId>,
}

#[derive(Clone)]
pub struct ModelRow {
    pub open: Arc<Open>,
    fills: u32,
    filled: u64,
    fees: u64,
    pub is_suspended: bool,
    is_triggered: bool,
    must_end: bool,
}

/// The model during one entry.
pub struct Judge<'a> {
    pub model: &'a mut Model,
    pub moment: Moment,
    /// As it was before the entry.
    pub rollup: &'a MemoryRollup,
    pub spent: HashSet<Nullifier>,
}

impl ModelRow {
    fn ticket(&self) -> &Ticket {
        &self.open.ticket
    }

    fn note(&self) -> Step {
        let order = &self.open.signed.order;
        order.step(order.first_step() + self.fills)
    }
}

impl Model {
    pub fn compare(&self, table: &Table) {
        assert_eq!(self.rows.len() as u64, table.usage().rows);
        for row in &self.rows {
            assert!(!(self.is_roomy && row.must_end), "a row outlived its end");
            let shown = table.row(&row.ticket().row_id()).unwrap();
            let progress = shown.progress;
            assert_eq!(
                (progress.fills, progress.filled, progress.fees),
                (row.fills, row.filled, row.fees)
            );
            assert!(row.must_end || shown.is_suspended == row.is_suspended);
            assert!(shown.is_triggered == row.is_triggered && table.holds(&row.note().head));
        }
    }
}

impl Judge<'_> {
    /// Takes the events from before the entry's first input.
    pub fn begin(&mut self, events: &[Event]) {
        let Moment { time, height, .. } = self.moment;
        self.doom(|row| row.ticket().deadline <= time || row.ticket().order.expiry < height);
        for event in events {
            if let Event::Timer(timer) = event {
                assert!(self.fire(timer.trader, timer.name), "a timer fired early");
            }
        }
        let is_overdue = |(_, deadline): &(_, Option<Time>)| deadline.is_some_and(|at| at <= time);
        assert!(!(self.model.is_roomy && self.model.timers.values().any(is_overdue)));
    }

    /// Takes the answers among any events, after the input that caused them.
    pub fn hear(&mut self, events: &[Event]) {
        for event in events {
            let Event::Answer(Answer::Ended(ended)) = event else { continue };
            let id = RowId::of(&ended.trader, ended.id);
            if let Some(at) = self.position(&id).filter(|_| ended.ended == self.moment.time) {
                let row = self.model.rows.remove(at);
                let is_spent =
                    ended.cause == Cause::NoteSpent && self.is_spent(&row.note().nullifier);
                assert!(
                    row.must_end || is_spent || self.is_timed_out(&row),
                    "a row ended as {:?}",
                    ended.cause
                );
                assert_eq!(ended.cause == Cause::Filled, row.filled == row.ticket().order.size);
                let is_stored = !row.ticket().is_quote
                    || (self.model.level >= 2 && ended.cause != Cause::Replaced);
                let until = if is_stored { Time::NEVER } else { ended.ended + TICKET_LIFETIME };
                self.model.outcomes.insert(id, (ended.cause, until));
            } else if ended.dated.is_none() && self.knows(&id) != Some(true) {
                let is_abandoned =
                    ended.cause == Cause::Unavailable && self.model.abandoned.contains(&id);
                let is_barred = ended.cause == Cause::Unfillable && self.model.level >= 2;
                assert!(ended.cause == Cause::Cancelled || is_abandoned || is_barred);
                self.model.outcomes.insert(id, (ended.cause, Time::NEVER));
            } else {
                assert_eq!(self.model.outcomes[&id].0, ended.cause, "an outcome changed");
            }
        }
    }

    pub fn claim(&mut self, exchange: ExchangeId, events: &[Event]) {
        if let [Event::Claimed { term, .. }] = events {
            let earlier = self.model.terms.insert(exchange, (*term, 0));
            assert!(earlier.is_none_or(|(earlier, _)| earlier < *term));
        }
    }

    pub fn begin_era(&mut self, era: Era, has_lost: bool) {
        self.moment.era = era;
        self.model.terms.clear();
        self.model.rows.iter_mut().for_each(|row| row.is_suspended = true);
        self.doom(|_| has_lost);
    }

    /// The fuzzer pins no order, so the third level ends them all.
    pub fn raise_to(&mut self, level: u32) {
        let ends_rows = level >= 3 && self.model.level < 3;
        self.doom(|_| ends_rows);
        self.model.level = self.model.level.max(level);
    }

    pub fn obey(&mut self, command: &OperatorCommand) {
        match command {
            OperatorCommand::Resume(era) if *era == self.moment.era => {
                self.model.rows.iter_mut().for_each(|row| row.is_suspended = false);
            }
            OperatorCommand::End(era) if *era == self.moment.era => {
                self.doom(|row| row.is_suspended)
            }
            OperatorCommand::Rules(rules) if rules.halted => {
                _ = self.model.halted.insert(rules.market.pair())
            }
            OperatorCommand::Rules(rules) => _ = self.model.halted.remove(&rules.market.pair()),
            _ => {}
        }
    }

    /// The parcel has one command. `is_sound` says that nobody has tampered with it.
    pub fn parcel(&mut self, parcel: &Parcel, is_sound: bool, events: &[Event]) {
        let exchange = parcel.exchange;
        if self.model.terms.get(&exchange) != Some(&(parcel.term, parcel.first)) {
            return assert!(events.is_empty(), "a stale parcel had an effect");
        }
        self.model.terms.insert(exchange, (parcel.term, parcel.first + 1));
        let own = |judge: &Self, id| {
            judge.position(id).filter(|at| judge.model.rows[*at].ticket().exchange == exchange)
        };
        match &parcel.commands[0] {
            Command::Open(open) => {
                let open = open.plain().expect("the model is shown no seals");
                self.open(open, is_sound && open.ticket.exchange == exchange, events)
            }
            Command::Decline { ticket, .. } => self.note_decline(ticket, events),
            Command::Request(signed) | Command::HeldSweep { signed, .. } => match is_sound {
                true => self.request(&signed.request, events),
                false => assert!(matches!(events, [Event::Judged { .. }])),
            },
            Command::Match { taker, fills } => self.trade(taker, fills, exchange, events),
            Command::Close { row, .. } => {
                if let Some(at) = own(self, row) {
                    self.model.rows[at].must_end = true;
                }
            }
            Command::Trigger(row) => {
                if let Some(at) =
                    own(self, row).filter(|_| matches!(events[0], Event::Triggered(_)))
                {
                    let row = &mut self.model.rows[at];
                    assert!(row.ticket().stop.is_some() && !row.is_suspended);
                    row.is_triggered = true;
                }
            }
        }
    }

    pub fn request(&mut self, request: &Request, events: &[Event]) {
        let Request { trader, era, as_of, nonce, .. } = *request;
        let now = self.moment.time;
        let is_fresh = era == self.moment.era && as_of <= now && now <= as_of + TICKET_LIFETIME;
        let is_rejected = events.iter().any(|event| {
            matches!(event, Event::Answer(Answer::Replied { reply: Reply::Rejected(_), .. }))
        });
        match &request.ask {
            Ask::Cancel(ids) => {
                self.doom(|row| row.ticket().trader == trader && ids.contains(&row.ticket().id))
            }
            Ask::Abandon(ids) => {
                self.model.abandoned.extend(ids.iter().map(|id| RowId::of(&trader, *id)))
            }
            Ask::Sweep(_) if self.model.swept_by.contains(request) => {}
            // `requests.rs` tests when the third level takes a named sweep. This checks what it does then.
            Ask::Sweep(market) if request.sweep_id().is_some() && self.model.level >= 3 => {
                let is_repeat = events.iter().any(|event| {
                    matches!(
                        event,
                        Event::Answer(Answer::Replied { reply: Reply::SweptBefore { .. }, .. })
                    )
                });
                if !is_rejected && !is_repeat {
                    self.model.swept_by.push(request.clone());
                    self.sweep(trader, *market);
                }
            }
            Ask::Resume(ids) if self.allows(is_fresh, !is_rejected) => {
                let is_named = |row: &&mut ModelRow| {
                    row.ticket().trader == trader && ids.contains(&row.ticket().id)
                };
                self.model
                    .rows
                    .iter_mut()
                    .filter(is_named)
                    .for_each(|row| row.is_suspended = false);
            }
            Ask::Sweep(market) if self.allows(is_fresh, !is_rejected) => {
                self.model.swept_by.push(request.clone());
                self.sweep(trader, *market);
            }
            Ask::Timer { name, deadline } if self.allows(is_fresh, !is_rejected) => {
                let old = self.model.timers.get(&(trader, *name));
                if old.is_none_or(|(old, _)| (old.as_of, old.nonce) < (as_of, nonce)) {
                    self.fire(trader, *name);
                    self.model.timers.insert((trader, *name), (request.clone(), *deadline));
                }
            }
            _ => {}
        }
    }

    fn open(&mut self, open: &Arc<Open>, is_sound: bool, events: &[Event]) {
        let (ticket, Moment { era, time, height }) = (&open.ticket, self.moment);
        let pair = ticket.order.market.pair();
        let is_swept = |(trader, market, at): &(_, Option<Pair>, _)| {
            *trader == ticket.trader
                && market.is_none_or(|market| market == pair)
                && ticket.as_of < *at
        };
        let is_current = ticket.era == era
            && (ticket.as_of..=ticket.open_by).contains(&time)
            && time < ticket.deadline
            && height <= ticket.order.expiry
            && !self.model.sweeps.iter().any(is_swept)
            && !self.model.used.contains(ticket);
        let first_leg = open.funding_move.as_ref().map(|funding| match funding {
            veil_market::FundingMove::Plain(action) => action.legs()[0].note(),
            veil_market::FundingMove::Sealed(_) => panic!("the model is given no sealed moves"),
        });
        let note = first_leg.unwrap_or(veil_protocol::Note {
            head: open.signed.order.head,
            balances: open.balances,
        });
        let old = ticket.replaces.and_then(|id| self.position(&RowId::of(&ticket.trader, id)));
        let holder = self.model.rows.iter().position(|row| row.note().head.key == note.head.key);
        let can_replace = |at: usize| {
            let old = &self.model.rows[at];
            old.note().head == note.head
                && old.ticket().exchange == ticket.exchange
                && !old.must_end
                && !self.is_timed_out(old)
        };
        let has_note = self.rollup.is_live(&note.commitment()).unwrap()
            && !self.is_spent(&note.head.nullifier())
            && holder == old
            && (ticket.replaces.is_none() || old.is_some_and(can_replace));
        let is_known = self.knows(&ticket.row_id());
        let may = is_sound
            && is_current
            && has_note
            && is_known != Some(true)
            && !self.model.halted.contains(&pair);
        let has_answer = events.iter().any(|event| matches!(event, Event::Answer(Answer::Open(_))));
        let did = has_answer && self.position(&ticket.row_id()).is_none();
        if !self.allows(may && (did || is_known.is_some()), did) {
            return self.note_decline(ticket, events);
        }
        if let Some(at) = old {
            self.model.rows[at].must_end = true;
        }
        self.spent.extend(first_leg.map(|note| note.head.nullifier()));
        self.model.used.push(*ticket);
        self.model.outcomes.remove(&ticket.row_id());
        self.model.rows.push(ModelRow {
            open: open.clone(),
            fills: 0,
            filled: 0,
            fees: 0,
            is_suspended: false,
            is_triggered: false,
            must_end: false,
        });
    }

    fn note_decline(&mut self, ticket: &Ticket, events: &[Event]) {
        if matches!(events[0], Event::Answer(Answer::Declined { .. })) {
            assert!(self.knows(&ticket.row_id()) != Some(true), "a known id was declined");
            self.model.used.push(*ticket);
        }
    }

    fn trade(
        &mut self,
        taker: &RowId,
        fills: &[MakerFill],
        exchange: ExchangeId,
        events: &[Event],
    ) {
        let verdict = |event: &Event| match event {
            Event::Traded(_) => Some(true),
            Event::FillRefused { .. } => Some(false),
            _ => None,
        };
        let verdicts = Vec::from_iter(events.iter().filter_map(verdict));
        assert_eq!(verdicts.len(), fills.len());
        let whole = self.position(taker).filter(|at| self.model.rows[*at].ticket().is_fill_or_kill);
        let size = if whole.is_some() { fills.len() } else { 1 };
        for (group, verdicts) in fills.chunks(size).zip(verdicts.chunks(size)) {
            let before = (self.model.rows.clone(), self.spent.clone());
            let may = group.iter().all(|fill| self.fill(taker, fill, exchange).is_some())
                && whole.is_none_or(|at| {
                    self.model.rows[at].filled == self.model.rows[at].ticket().order.size
                });
            assert!(verdicts.iter().all(|did| *did == verdicts[0]));
            if !self.allows(may, verdicts[0]) {
                (self.model.rows, self.spent) = before;
            }
        }
    }

    fn fill(&mut self, taker: &RowId, fill: &MakerFill, exchange: ExchangeId) -> Option<()> {
        let (taker, maker) = (self.position(taker)?, self.position(&fill.maker)?);
        let [taking, making] = [taker, maker].map(|at| *self.model.rows[at].ticket());
        let is_pair = taking.order.market == making.order.market
            && taking.order.side != making.order.side
            && taking.order.kind != Kind::PostOnly
            && making.order.kind != Kind::ImmediateOrCancel
            && (taking.trader != making.trader || taking.may_self_trade)
            && !self.model.halted.contains(&making.order.market.pair());
        let fee = self.rollup.rules.fee.units() as u64;
        is_pair.then_some(())?;
        self.leg(maker, [fill.maker_gives, fill.taker_gives], 0, exchange)?;
        self.leg(taker, [fill.taker_gives, fill.maker_gives], fee, exchange)
    }

    fn leg(
        &mut self,
        at: usize,
        [give, get]: [u64; 2],
        fee: u64,
        exchange: ExchangeId,
    ) -> Option<()> {
        let row = &self.model.rows[at];
        let (ticket, nullifier) = (*row.ticket(), row.note().nullifier);
        let price = u128::from(ticket.order.price.lot_value());
        let (base, is_fair) = match ticket.order.side {
            Side::Sell => (give, u128::from(get) >= u128::from(give) * price),
            Side::Buy => (get, u128::from(give) <= u128::from(get) * price),
        };
        let is_open = ticket.exchange == exchange
            && !(row.must_end || row.is_suspended || self.is_timed_out(row))
            && (ticket.stop.is_none() || row.is_triggered)
            && !self.is_spent(&nullifier);
        let is_within = is_fair
            && give > 0
            && get > 0
            && base <= ticket.order.size - row.filled
            && fee <= ticket.max_fee.units() as u64
            && row.fees + fee <= ticket.fee_budget;
        (is_open && is_within).then_some(())?;
        self.spent.insert(nullifier);
        let row = &mut self.model.rows[at];
        row.fills += 1;
        row.filled += base;
        row.fees += fee;
        row.must_end = row.filled == ticket.order.size || row.fills == row.open.fills_max();
        Some(())
    }

    /// Checks what the table `did` against what it `may`, and returns the first.
    #[track_caller]
    fn allows(&self, may: bool, did: bool) -> bool {
        assert!(may || !did, "the table did what it must not");
        assert!(did || !may || !self.model.is_roomy, "the table refused what it must do");
        did
    }

    fn sweep(&mut self, trader: PublicKey, market: Option<Pair>) {
        self.model.sweeps.push((trader, market, self.moment.time));
        self.doom(|row| {
            let ticket = row.ticket();
            ticket.trader == trader
                && market.is_none_or(|market| market == ticket.order.market.pair())
        });
    }

    /// Fires the timer if it has run out.
    fn fire(&mut self, trader: PublicKey, name: u64) -> bool {
        let timer = self.model.timers.get_mut(&(trader, name));
        let fired = timer.and_then(|(_, deadline)| deadline.take_if(|at| *at <= self.moment.time));
        fired.inspect(|_| self.sweep(trader, None)).is_some()
    }

    fn is_timed_out(&self, row: &ModelRow) -> bool {
        self.model.timers.iter().any(|((trader, _), (_, deadline))| {
            *trader == row.ticket().trader && deadline.is_some_and(|at| at <= self.moment.time)
        })
    }

    fn doom(&mut self, is_doomed: impl Fn(&ModelRow) -> bool) {
        self.model.rows.iter_mut().for_each(|row| row.must_end |= is_doomed(row));
    }

    /// `None` if the id is a quote's that the table is free to have forgotten.
    fn knows(&self, id: &RowId) -> Option<bool> {
        match self.model.outcomes.get(id) {
            Some((_, until)) => (self.moment.time <= *until).then_some(true),
            None => Some(self.position(id).is_some()),
        }
    }

    fn position(&self, id: &RowId) -> Option<usize> {
        self.model.rows.iter().position(|row| row.ticket().row_id() == *id)
    }

    fn is_spent(&self, nullifier: &Nullifier) -> bool {
        self.spent.contains(nullifier) || self.rollup.is_spent(nullifier).unwrap()
    }
}

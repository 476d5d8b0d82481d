//! A log without notes or signatures. It checks fills for itself, and records what it refuses.

use std::collections::{BTreeMap, BTreeSet};

use veil_market::{
    Answer, Ask, Cause, ChainTerms, Command, Decline, Ended, Entry, Era, Event, FillFault, Image,
    Kind, MakerFill, MemberId, Moment, Open, OrderFill, OrderId, Progress, Request, Row, RowId,
    Side, Term, Time, Trade,
};
use veil_protocol::{Elements, Fee, PostedLeg, Promise, PublicKey, Salt};

pub const FEE: u64 = 2;

pub struct Log {
    pub era: Era,
    pub time: Time,
    pub term: Option<Term>,
    pub rows: BTreeMap<RowId, Row>,
    pub ended: BTreeMap<RowId, (OrderId, Cause)>,
    pub declined: BTreeMap<OrderId, Decline>,
    /// The orders whose `Open` it declines, and why.
    pub false_orders: BTreeMap<OrderId, Decline>,
    /// The rows whose next fill it refuses, as if their notes were gone.
    pub spoiled: BTreeSet<RowId>,
    /// The rows that can have no fill at all.
    pub unfillable: BTreeSet<RowId>,
    /// The requests that it has taken before, and so ignores.
    pub replays: Vec<Request>,
    /// The maker and the taker of each fill, and what each gave.
    pub trades: Vec<(u64, u64, u64, u64)>,
    /// The fills between two open rows that broke their terms. An honest exchange makes none.
    pub bad_fills: u32,
    pub refused_fills: u32,
    /// Its places are times, as from the second format level on.
    pub has_timed_places: bool,
    places: u64,
    events: Vec<Event>,
}

impl Log {
    pub fn new() -> Self {
        Self {
            era: Era(1),
            time: Time(1_000_000_000),
            term: None,
            rows: BTreeMap::new(),
            ended: BTreeMap::new(),
            declined: BTreeMap::new(),
            false_orders: BTreeMap::new(),
            spoiled: BTreeSet::new(),
            unfillable: BTreeSet::new(),
            replays: Vec::new(),
            trades: Vec::new(),
            bad_fills: 0,
            refused_fills: 0,
            has_timed_places: false,
            places: 0,
            events: Vec::new(),
        }
    }

    pub fn image(&self) -> Image {
        Image {
            moment: self.moment(),
            chain: ChainTerms { fee: Fee::new(FEE as i64).unwrap(), decimals: vec![0; 4] },
            rules: Vec::new(),
            timers: Vec::new(),
            rows: self.rows.values().cloned().collect(),
        }
    }

    pub fn push(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn entry(&mut self) -> Entry {
        self.time.0 += 1;
        Entry { moment: self.moment(), events: std::mem::take(&mut self.events) }
    }

    pub fn claim(&mut self, member: MemberId) {
        self.time.0 += 1;
        let term = Term { began: self.time, era: self.era };
        let previous = self.term.replace(term);
        self.push(Event::Claimed { term, member, previous });
    }

    pub fn break_era(&mut self) {
        self.era.0 += 1;
        self.term = None;
        self.rows.values_mut().for_each(|row| row.is_suspended = true);
        self.push(Event::Break);
    }

    pub fn resume(&mut self) {
        self.rows.values_mut().for_each(|row| row.is_suspended = false);
        self.push(Event::Resumed);
    }

    pub fn judge(&mut self, term: Term, number: u64, command: &Command) {
        if self.term != Some(term) {
            return;
        }
        match command {
            Command::Open(open) => self.open(open.plain().expect("these tests seal nothing")),
            Command::Request(signed) if self.replays.contains(&signed.request) => {}
            Command::Request(signed) | Command::HeldSweep { signed, .. } => {
                self.request(&signed.request)
            }
            Command::Match { taker, fills } => fills.iter().for_each(|fill| self.fill(taker, fill)),
            Command::Close { row, cause } => self.end(*row, *cause),
            Command::Decline { ticket, reason } => {
                _ = self.declined.insert(ticket.id, reason.clone())
            }
            Command::Trigger(id) => {
                let place = self.has_timed_places.then(|| self.take_place());
                if let Some(row) = self.rows.get_mut(id) {
                    row.is_triggered = true;
                    row.dated = place.map_or(row.dated, Time);
                    self.push(Event::Triggered(*id));
                }
            }
        }
        self.push(Event::Judged { term, next: number + 1 });
    }

    pub fn end(&mut self, id: RowId, cause: Cause) {
        if let Some(row) = self.rows.remove(&id) {
            self.ended.insert(id, (row.ticket.id, cause));
            self.answer_ended(row.ticket.trader, row.ticket.id, cause);
        }
    }

    fn take_place(&mut self) -> u64 {
        self.places = (self.places + 1).max(if self.has_timed_places { self.time.0 } else { 0 });
        self.places
    }

    fn moment(&self) -> Moment {
        Moment { era: self.era, time: self.time, height: 0 }
    }

    fn answer_ended(&mut self, trader: PublicKey, id: OrderId, cause: Cause) {
        let ended = Ended {
            trader,
            id,
            cause,
            dated: None,
            request_tag: None,
            ended: self.time,
            row: None,
        };
        self.push(Event::Answer(Answer::Ended(Box::new(ended))));
    }

    fn open(&mut self, open: &Open) {
        let ticket = open.ticket;
        let id = ticket.row_id();
        if let Some(row) = self.rows.get(&id).cloned() {
            return self.push(Event::Answer(Answer::Open(Box::new(row))));
        }
        if let Some(&(_, cause)) = self.ended.get(&id) {
            return self.answer_ended(ticket.trader, ticket.id, cause);
        }
        let old = ticket.replaces.map(|old| RowId::of(&ticket.trader, old));
        let lacks_old = old.is_some_and(|old| !self.rows.contains_key(&old));
        let reason = self.false_orders.remove(&ticket.id);
        if let Some(reason) = reason.or(lacks_old.then_some(Decline::NothingToReplace)) {
            self.declined.insert(ticket.id, reason.clone());
            let (trader, id, ticket) = (ticket.trader, ticket.id, open.ticket_hash());
            return self.push(Event::Answer(Answer::Declined { trader, id, ticket, reason }));
        }
        let mut place = self.take_place();
        if let Some(old) = old {
            let Row { ticket: before, progress, place: old_place, .. } = self.rows[&old];
            let is_no_larger = ticket.order.size <= before.order.size - progress.filled;
            if before.order.price == ticket.order.price && is_no_larger {
                place = old_place;
            }
            self.end(old, Cause::Replaced);
        }
        let row = Row {
            ticket,
            ticket_hash: open.ticket_hash(),
            salt: Salt([0; 8]),
            last_step: open.fills_max(),
            progress: Progress {
                step: 0,
                note: Elements::ZERO,
                fills: 0,
                filled: 0,
                value: 0,
                fees: 0,
            },
            dated: self.time,
            place,
            is_suspended: false,
            is_triggered: false,
        };
        self.rows.insert(id, row.clone());
        self.push(Event::Answer(Answer::Open(Box::new(row))));
    }

    pub fn request(&mut self, request: &Request) {
        let is_asked = |row: &Row| match &request.ask {
            Ask::Cancel(ids) => ids.contains(&row.ticket.id),
            Ask::Sweep(scope) => scope.is_none_or(|pair| pair == row.ticket.order.market.pair()),
            Ask::Timer { deadline, .. } => deadline.is_some_and(|deadline| deadline <= self.time),
            _ => false,
        };
        let rows = self.rows.iter().filter(|(_, row)| row.ticket.trader == request.trader);
        for id in Vec::from_iter(rows.filter(|(_, row)| is_asked(row)).map(|(id, _)| *id)) {
            self.end(id, Cause::Cancelled);
        }
    }

    fn fill(&mut self, taker: &RowId, fill: &MakerFill) {
        let MakerFill { maker, maker_gives, taker_gives } = *fill;
        let parts = [(maker, maker_gives, taker_gives, 0), (*taker, taker_gives, maker_gives, FEE)];
        let mut after = Vec::new();
        for (id, give, get, fee) in parts {
            match self.progress_after(&id, give, get, fee) {
                Ok(progress) => after.push(progress),
                Err(fault) => {
                    self.refused_fills += 1;
                    return self.push(Event::FillRefused { culprit: Some(id), fault });
                }
            }
        }
        let [maker_fill, taker_fill] =
            [(maker, after[0]), (*taker, after[1])].map(|(id, after)| {
                let row = self.rows.get_mut(&id).unwrap();
                row.progress = after;
                let trader = row.ticket.trader;
                let leg = PostedLeg::short(trader, row.salt, Elements::ZERO, Elements::ZERO);
                OrderFill { trader, id: row.ticket.id, leg, after, time: self.time }
            });
        self.trades.push((maker_fill.id.0, taker_fill.id.0, maker_gives, taker_gives));
        let promise = Promise { batch: 0, index: 0, deadline: 0, legs: Vec::new() };
        self.push(Event::Traded(Box::new(Trade { maker: maker_fill, taker: taker_fill, promise })));
        for id in [maker, *taker] {
            let row = &self.rows[&id];
            if row.progress.filled == row.ticket.order.size {
                self.end(id, Cause::Filled);
            } else if row.progress.step == row.last_step {
                self.end(id, Cause::OutOfSteps);
            }
        }
    }

    fn progress_after(
        &mut self,
        id: &RowId,
        give: u64,
        get: u64,
        fee: u64,
    ) -> Result<Progress, FillFault> {
        let is_ready =
            |row: &&Row| !row.is_suspended && row.is_triggered == row.ticket.stop.is_some();
        let row = self.rows.get(id).filter(is_ready).ok_or(FillFault::NotOpen)?;
        if self.spoiled.remove(id) || self.unfillable.contains(id) {
            return Err(FillFault::BeyondTerms);
        }
        let order = row.ticket.order;
        let (size, value) = if order.side == Side::Sell { (give, get) } else { (get, give) };
        let [paid, limit] = [(value, order.size), (size, order.total().unwrap())]
            .map(|(one, other)| u128::from(one) * u128::from(other));
        let before = row.progress;
        let after = Progress {
            step: before.step + 1,
            fills: before.fills + 1,
            filled: before.filled + size,
            value: before.value + value,
            fees: before.fees + fee,
            ..before
        };
        let is_good = give > 0
            && if order.side == Side::Sell { paid >= limit } else { paid <= limit }
            && after.filled <= order.size
            && after.fees <= row.ticket.fee_budget
            && if fee > 0 {
                order.kind != Kind::PostOnly
            } else {
                order.kind != Kind::ImmediateOrCancel
            };
        self.bad_fills += u32::from(!is_good);
        is_good.then_some(after).ok_or(FillFault::BeyondTerms)
    }
}

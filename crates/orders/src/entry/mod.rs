//! Applying one entry of the log. This file routes its inputs, and each of the others judges one kind.

mod ending;
mod filling;
mod marks;
mod opening;
mod prefetch;
mod requests;
mod upkeep;

use std::io;
use std::ops::Range;

use foldhash::HashSet;
use veil_market::{Cause, ChainTerms, Claim, Era, Event, OperatorCommand, Term, Time};
use veil_protocol::Nullifier;

use crate::applied::{Litter, News};
use crate::horizon::Horizon;
use crate::prepared::{PreparedCommand, PreparedInput, PreparedParcel};
use crate::rows::Slot;
use crate::state::Lead;
use crate::{Applied, Audience, Fault, Prepared, Rollup, Sender, Table, Trade};

/// The table, while it applies an entry.
struct Entry<'a, R> {
    table: &'a mut Table,
    rollup: &'a mut R,
    /// These four become the [`Applied`].
    news: Vec<(Audience, News)>,
    faults: Vec<(usize, Fault)>,
    spans: Vec<Range<usize>>,
    litter: Litter,
    /// The position of the input that is being judged.
    input: usize,
    /// The fills so far. They are hashed and placed together at the entry's end.
    trades: Vec<Trade>,
    /// Two for each of those.
    legs: Vec<PendingLeg>,
    /// The nullifiers of those legs.
    spending: HashSet<Nullifier>,
    /// How many rows it has looked at to judge late sweeps.
    late_visits: usize,
}

#[derive(Clone, Copy)]
struct PendingLeg {
    slot: Slot,
    /// The number of the earlier leg that made its input, if one did.
    made_by: Option<u32>,
}

impl Table {
    /// Applies an entry that the leader logged at `time`. After an error, the table must be loaded afresh.
    pub fn apply(
        &mut self,
        rollup: &mut impl Rollup,
        time: Time,
        inputs: &[Prepared],
    ) -> io::Result<Applied> {
        // Rule M1.
        let time = time.max(Time(self.moment.time.0.saturating_add(1)));
        // Rule M27. The earlier dates of a new cycle have all been used before.
        if let Some(third) = &mut self.level.third
            && time.cycle() > self.moment.time.cycle()
        {
            third.horizon = Horizon::new(time, time);
        }
        self.moment.time = time;
        self.moment.height = rollup.height();
        let usage = self.room.total;
        let mut entry = Entry {
            table: self,
            rollup,
            news: Vec::new(),
            faults: Vec::new(),
            spans: Vec::with_capacity(inputs.len()),
            litter: Litter::default(),
            input: 0,
            trades: Vec::new(),
            legs: Vec::new(),
            spending: HashSet::default(),
            late_visits: 0,
        };
        entry.announce_chain();
        entry.end_overdue();
        for (position, Prepared(input)) in inputs.iter().enumerate() {
            entry.input = position;
            let first = entry.news.len();
            entry.judge(input)?;
            entry.spans.push(first..entry.news.len());
        }
        entry.tidy(usage);
        entry.place_trades()
    }
}

impl<R: Rollup> Entry<'_, R> {
    fn now(&self) -> Time {
        self.table.moment.time
    }

    fn tell(&mut self, audience: Audience, event: Event) {
        self.news.push((audience, News::Other(event)));
    }

    fn refuse(&mut self, fault: Fault) {
        self.faults.push((self.input, fault));
    }

    /// It counts the fills that are not placed yet.
    fn is_spent(&self, nullifier: &Nullifier) -> io::Result<bool> {
        Ok(self.spending.contains(nullifier) || self.rollup.is_spent(nullifier)?)
    }

    fn announce_chain(&mut self) {
        let (fee, decimals) = (self.rollup.rules().fee, self.rollup.decimals());
        if fee != self.table.chain.fee || decimals.len() != self.table.chain.decimals.len() {
            self.table.chain = ChainTerms { fee, decimals: decimals.to_vec() };
            self.tell(Audience::Exchanges, Event::Chain(self.table.chain.clone()));
        }
    }

    fn judge(&mut self, input: &PreparedInput) -> io::Result<()> {
        match input {
            PreparedInput::Parcel(parcel) => self.take_parcel(parcel)?,
            PreparedInput::Request(request) => self.serve(request, Sender::Gateway)?,
            PreparedInput::Claim(claim) => self.claim(*claim),
            PreparedInput::Operator(command) => self.obey(command),
            PreparedInput::Break { era, has_lost } => self.begin_era(*era, *has_lost),
            PreparedInput::Freeze => self.void_below(self.table.serial, Cause::Frozen),
            PreparedInput::Exited(key) => self.end_if_spent(key)?,
            PreparedInput::Level(number) => self.raise_level(*number),
        }
        Ok(())
    }

    /// Rule M36. Rows from before the sixth rules end, as the first level did not record all that later rules need.
    fn raise_level(&mut self, number: u32) {
        if number >= 3 && self.table.level() < 3 {
            let pinned = self.table.rows.iter().filter(|row| row.signed.order.pin.is_some());
            let first_pinned = pinned.map(|row| row.serial).min();
            self.void_below(first_pinned.unwrap_or(self.table.serial), Cause::Upgraded);
        }
        // Earlier levels did not record their breaks, but each of those ended every term.
        let unbroken = self.table.leads.values().map(|lead| lead.term.began).min();
        let horizon = Horizon::new(self.now(), unbroken.unwrap_or(self.now()));
        self.table.level.raise_to(number, horizon);
    }

    /// Rule M4.
    fn claim(&mut self, Claim { exchange, member }: Claim) {
        let term = Term { began: self.now(), era: self.table.moment.era };
        let previous = self.table.lead(exchange).map(|lead| lead.term);
        if previous == Some(term) {
            self.refuse(Fault::ClaimedAlready);
        } else if !self.table.room.admit(exchange) {
            self.refuse(Fault::TooManyExchanges);
        } else {
            self.table.leads.insert(exchange, Lead { term, next: 0 });
            let audience = Audience::Only(Sender::Exchange(exchange));
            self.tell(audience, Event::Claimed { term, member, previous });
        }
    }

    /// Rule M5.
    fn take_parcel(&mut self, parcel: &PreparedParcel) -> io::Result<()> {
        let PreparedParcel { exchange, term, first, .. } = *parcel;
        let sender = Sender::Exchange(exchange);
        let Some(lead) = self.table.leads.get_mut(&exchange).filter(|lead| lead.term == term)
        else {
            self.refuse(Fault::OldTerm);
            return Ok(());
        };
        if first != lead.next {
            let next = lead.next;
            self.refuse(Fault::OutOfOrder { next });
            return Ok(());
        }
        lead.next += parcel.commands.len() as u64;
        let next = lead.next;
        self.trades.reserve(parcel.actions_max);
        self.spending.reserve(2 * parcel.actions_max);
        self.news.reserve(2 * parcel.commands.len());
        for (position, command) in parcel.commands.iter().enumerate() {
            // These two find rows only by their ids.
            if !matches!(command, PreparedCommand::Match { .. } | PreparedCommand::Close { .. }) {
                self.table.rows.index_newest();
            }
            self.prefetch_ahead(&parcel.commands, position);
            match command {
                PreparedCommand::Open(opening) => self.open(opening, parcel)?,
                PreparedCommand::Decline(declining) => self.decline(declining, sender)?,
                PreparedCommand::Request(request) => self.serve(request, sender)?,
                PreparedCommand::Forged => self.refuse(Fault::Forged),
                PreparedCommand::Match { taker, fills } => self.trade(taker, fills, parcel)?,
                PreparedCommand::Close { row, cause } => self.close(row, *cause, exchange),
                PreparedCommand::Trigger(row) => self.trigger(row, exchange),
            }
        }
        self.table.rows.index_newest();
        self.tell(Audience::Only(sender), Event::Judged { term, next });
        Ok(())
    }

    /// Rule M28. Two leaders may log the same break.
    fn begin_era(&mut self, era: Era, has_lost: bool) {
        if era != self.table.moment.era {
            self.table.moment.era = era;
            if let Some(third) = &mut self.table.level.third {
                third.era_began = self.table.moment.time;
            }
            self.table.leads.clear();
            self.table.room.dismiss_idle();
            self.table.suspended_below = self.table.serial;
            self.table.suspended = self.table.room.total.rows;
            self.tell(Audience::Exchanges, Event::Break);
        }
        if has_lost {
            self.void_below(self.table.suspended_below, Cause::Restored);
        }
    }

    /// Rules M29 and M30.
    fn obey(&mut self, command: &OperatorCommand) {
        match command {
            OperatorCommand::Rules(rules) => {
                self.table.markets.insert(rules.market.pair(), *rules);
                self.tell(Audience::Exchanges, Event::Rules(*rules));
            }
            OperatorCommand::Directory(directory) => {
                self.table.directory = directory.clone();
                if self
                    .table
                    .room
                    .exchanges_with_rows()
                    .any(|exchange| self.table.is_removed(exchange))
                {
                    self.table.sweeps.walk_all();
                }
            }
            OperatorCommand::Resume(era) | OperatorCommand::End(era)
                if *era != self.table.moment.era =>
            {
                self.refuse(Fault::OtherEra);
            }
            OperatorCommand::Resume(_) => {
                let (void_below, _) = self.table.void_below;
                if self.table.suspended_below > void_below {
                    self.table.suspended_below = 0;
                    self.table.suspended = 0;
                    self.tell(Audience::Exchanges, Event::Resumed);
                }
            }
            OperatorCommand::End(_) => self.void_below(self.table.suspended_below, Cause::Restored),
        }
    }

    fn void_below(&mut self, serial: u64, cause: Cause) {
        if serial > self.table.void_below.0 {
            self.table.void_below = (serial, cause);
            self.table.sweeps.walk_all();
        }
    }
}

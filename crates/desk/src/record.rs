//! What the desk keeps on disk.
//!
//! A record has the new value of each note and open order that has changed. A checkpoint is a record
//! that has all of them. What is over goes into the *history*, which is only ever read by its key.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Cause, OrderId, Time};
use veil_protocol::{Commitment, Encoded, Format, PublicKey, Receipt, Salt};

use crate::call::{Effect, Failure, Fill, Outcome, Status, Summary, Traded};
use crate::conference::Spend;
use crate::names::Tag;
use crate::notes::Kept;
use crate::order::{Order, RunFills, uncount_fill};
use crate::permit::{Charge, Meter};
use crate::pool::Key;

/// A checkpoint follows once the records have this many more changes than two checkpoints would.
const CHECKPOINT_SLACK: usize = 512;

/// It holds keys and amounts, so the host encrypts it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub(crate) notes: Vec<(Key, Option<Kept>)>,
    pub(crate) orders: Vec<(OrderId, Option<Order>)>,
    pub(crate) last_fill: u64,
    pub(crate) last_spend: u64,
    /// The host serves these by their sequence. The desk never reads them again.
    pub fills: Vec<Fill>,
    /// The host serves these in the same way, to the rest of the wallet.
    pub spends: Vec<Spend>,
    /// The host files these for [`History`]. A later fact replaces an earlier one on its subject.
    pub facts: Vec<(Subject, Fact)>,
}

impl Encoded for Record {
    const FORMAT: Format = Format { name: "desk record", version: 1, bytes_max: 1 << 31 };
}

/// The facts of all synced records. It may have those of later records too, but after a crash none
/// of a record that was lost.
pub trait History {
    fn get(&self, subject: &Subject) -> Option<Fact>;
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Order(OrderId),
    /// Fills of an order whose id is not known.
    Tag(Tag),
    /// A call that places no order, by the id that its request id gives.
    Call(OrderId),
    /// A note that the wallet has handed over, by its name.
    Note(PublicKey),
    /// The receipted leg that spent the note with this name.
    Spend(PublicKey),
    /// The moves that a call of release 0.6.0 or earlier has paid for, by the id that its request id gives.
    Moves(OrderId),
    Volume(Meter),
    Charge(OrderId),
    /// The fills of the row with this salt, while its order counts those of another.
    Run(Tag, [u8; 8]),
    /// The moves that have been signed for a request, whether or not they were made.
    Signed(OrderId),
    /// A move that has been made, with its receipt unless it was found on the ledger.
    Move(MoveName),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    Order(Box<Past>),
    Tag(Traded, Option<RunFills>),
    Call {
        request_tag: u32,
        outcome: Outcome,
    },
    Note,
    /// `None` once it has been taken back.
    Spend(Option<Box<Undo>>),
    Moves(Vec<Receipt>),
    /// A call has changed quotes, and some changes have no outcome yet.
    Quoting {
        request_tag: u32,
        changes: Vec<BegunChange>,
    },
    /// The orders that a request is about, such as those which a sweep has begun to end.
    Targets(Vec<OrderId>),
    /// The base units that a permit has used.
    Volume(u128),
    /// `None` once its order has ended with no fill.
    Charge(Option<Charge>),
    Run(RunFills),
    /// [`Self::Quoting`] for quotes that have traded, with the fills that each had had by then.
    Requoting {
        request_tag: u32,
        changes: Vec<BegunChange>,
        fills: Vec<u32>,
    },
    Signed(Vec<MoveName>),
}

/// The key and the salt that a move's first leg posts.
pub(crate) type MoveName = (PublicKey, [u8; 8]);

/// The order that a change of a quote is about, and why it fails if that was clear at once.
pub(crate) type BegunChange = (Option<OrderId>, Option<Failure>);

/// What it takes to undo one leg.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Undo {
    pub(crate) spent: Kept,
    pub(crate) commitment: Commitment,
    /// The names of the notes that it made.
    pub(crate) made: Vec<PublicKey>,
    /// The name that the action's other leg posted.
    pub(crate) partner: Option<PublicKey>,
    pub(crate) fill: Option<Fill>,
    /// The salt of that fill's run.
    pub(crate) run: Option<Salt>,
}

/// An order that has ended.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Past {
    pub summary: Summary,
    pub(crate) request_tag: Option<u32>,
    pub(crate) generation: u32,
    pub(crate) run: Option<RunFills>,
    /// When the log said so.
    pub seen: Time,
    /// `None` if it opened.
    pub(crate) refusal: Option<Failure>,
    /// The request whose setting of this quote could not stand, and why. A later start does not
    /// know the request, and puts the quote's own id here.
    pub(crate) withdrawn: Option<(OrderId, Failure)>,
    pub(crate) signed_on: Vec<PublicKey>,
    /// Only releases up to 0.7.0 set it, and nothing reads it.
    pub(crate) may_go_on: bool,
}

impl Past {
    /// That of the call that placed it.
    pub(crate) fn outcome(&self) -> Outcome {
        let done = Outcome::Done(Effect::Order(Box::new(self.summary.clone())));
        self.refusal.clone().map_or(done, Outcome::Refused)
    }

    /// That of a setting whose call was never answered, and which came after `earlier_fills`. If the
    /// quote was withdrawn, only a fill shows that the setting stood.
    pub(crate) fn outcome_of_setting(&self, request: OrderId, earlier_fills: u32) -> Outcome {
        let is_untraded = self.refusal.is_none() && self.summary.traded.fills <= earlier_fills;
        match &self.withdrawn {
            Some((its, why)) if *its == request => Outcome::Failed(why.clone()),
            Some(_) if is_untraded => Outcome::Failed(Failure::Abandoned),
            _ => self.outcome(),
        }
    }

    /// Whether it is from release 0.4.0 or earlier, so that the log has never spoken of it.
    pub(crate) fn is_imported(&self) -> bool {
        self.seen == Time(0) && self.request_tag.is_none()
    }

    pub(crate) fn take_back(&mut self, fill: &Fill) {
        uncount_fill(&mut self.summary.traded, &mut self.run, fill);
        if self.summary.status == Status::Ended(Some(Cause::Filled)) {
            self.summary.status = Status::Ended(Some(Cause::Restored));
        }
    }

    /// Gives an `order` that is taken up again what its earlier rows have left.
    pub(crate) fn hand_down(&self, order: &mut Order) {
        order.has_opened = self.refusal.is_none();
        order.has_stood = self.summary.has_stood;
        order.request_id = self.summary.request_id.clone();
        order.placed = self.summary.times.placed;
        order.traded = self.summary.traded;
        order.run = self.run;
        order.signed_on = self.signed_on.clone();
    }
}

/// Gathers the next record, and holds back what must wait for a sync.
pub(crate) struct Journal<R> {
    history: Box<dyn History + Send>,
    next: Record,
    /// Facts that the history may lack, each with the sync that brings it there.
    recent: BTreeMap<Subject, (u64, Fact)>,
    reports: Vec<(u64, R)>,
    asked: u64,
    synced: u64,
    has_unsynced: bool,
    changes_since_checkpoint: usize,
}

impl Fact {
    pub(crate) fn quoting(request_tag: u32, changes: Vec<BegunChange>, fills: Vec<u32>) -> Self {
        match fills.iter().all(|fills| *fills == 0) {
            true => Self::Quoting { request_tag, changes },
            false => Self::Requoting { request_tag, changes, fills },
        }
    }

    /// What [`Self::quoting`] was given. The fills may be left out if there were none.
    pub(crate) fn into_quoting(self) -> Option<(u32, Vec<BegunChange>, Vec<u32>)> {
        match self {
            Self::Quoting { request_tag, changes } => Some((request_tag, changes, Vec::new())),
            Self::Requoting { request_tag, changes, fills } => Some((request_tag, changes, fills)),
            _ => None,
        }
    }

    /// How many changes of a note take about as much room.
    fn weight(&self) -> usize {
        match self {
            Self::Call { outcome: Outcome::Done(Effect::Quotes(parts)), .. } => 1 + parts.len(),
            Self::Quoting { changes, .. } | Self::Requoting { changes, .. } => {
                1 + changes.len() / 64
            }
            _ => 1,
        }
    }
}

impl Record {
    fn changes(&self) -> usize {
        self.notes.len()
            + self.orders.len()
            + self.fills.len()
            + self.facts.iter().map(|(_, fact)| fact.weight()).sum::<usize>()
    }
}

impl<R> Journal<R> {
    pub fn new(history: Box<dyn History + Send>, records: &[Record]) -> Self {
        let last_fill = records.last().map_or(0, |record| record.last_fill);
        let last_spend = records.last().map_or(0, |record| record.last_spend);
        Self {
            history,
            next: Record { last_fill, last_spend, ..Record::default() },
            recent: BTreeMap::new(),
            reports: Vec::new(),
            asked: 0,
            synced: 0,
            has_unsynced: false,
            changes_since_checkpoint: records.iter().map(Record::changes).sum(),
        }
    }

    pub fn get(&self, subject: Subject) -> Option<Fact> {
        let recent = self.recent.get(&subject).map(|(_, fact)| fact.clone());
        recent.or_else(|| self.history.get(&subject))
    }

    pub fn past(&self, id: OrderId) -> Option<Box<Past>> {
        if let Fact::Order(past) = self.get(Subject::Order(id))? { Some(past) } else { None }
    }

    pub fn undo(&self, name: PublicKey) -> Option<Box<Undo>> {
        if let Fact::Spend(undo) = self.get(Subject::Spend(name))? { undo } else { None }
    }

    pub fn moves(&self, subject: Subject) -> Vec<Receipt> {
        if let Some(Fact::Moves(moves)) = self.get(subject) { moves } else { Vec::new() }
    }

    /// The fills with this `tag` that no known order has taken.
    pub fn found(&self, tag: Tag) -> (Traded, Option<RunFills>) {
        match self.get(Subject::Tag(tag)) {
            Some(Fact::Tag(traded, run)) => (traded, run),
            _ => (Traded::default(), None),
        }
    }

    /// Makes `current` the run with this `salt`, and files the one that it was. An order's rows may
    /// stand on different notes, so their fills can be found in any order.
    pub fn turn_to_run(&mut self, tag: Tag, current: &mut Option<RunFills>, salt: Salt) {
        let Some(run) = current.as_mut().filter(|run| !run.is_of(&salt)) else { return };
        if run.has_had_fills() {
            self.put(Subject::Run(tag, run.salt.0), Fact::Run(*run));
        }
        *run = match self.get(Subject::Run(tag, salt.0)) {
            Some(Fact::Run(filed)) => filed,
            _ => RunFills::new(salt),
        };
    }

    pub fn put(&mut self, subject: Subject, fact: Fact) {
        self.recent.insert(subject, (self.asked + 1, fact.clone()));
        self.next.facts.push((subject, fact));
    }

    pub fn last_fill(&self) -> u64 {
        self.next.last_fill
    }

    pub fn add_fill(&mut self, fill: Fill) {
        self.next.last_fill = fill.sequence;
        self.next.fills.push(fill);
    }

    /// Gives `spend` its number.
    pub fn add_spend(&mut self, spend: Spend) {
        self.next.last_spend += 1;
        self.next.spends.push(Spend { sequence: self.next.last_spend, ..spend });
    }

    /// A record that has only the counts so far.
    pub fn empty_record(&self) -> Record {
        let Record { last_fill, last_spend, .. } = self.next;
        Record { last_fill, last_spend, ..Record::default() }
    }

    /// Holds `report` back until all that has happened so far is on disk.
    pub fn report(&mut self, report: impl Into<R>) {
        self.reports.push((u64::MAX, report.into()));
    }

    /// The record of these changes, and of the fills and facts since the last one.
    pub fn close(
        &mut self,
        notes: Vec<(Key, Option<Kept>)>,
        orders: Vec<(OrderId, Option<Order>)>,
    ) -> Option<Record> {
        let empty = self.empty_record();
        let record = Record { notes, orders, ..std::mem::replace(&mut self.next, empty) };
        self.changes_since_checkpoint += record.changes();
        self.has_unsynced |= record.changes() > 0;
        (record.changes() > 0).then_some(record)
    }

    /// Says yes so rarely that checkpoints of `live` notes and orders at most add half to the writing.
    pub fn take_checkpoint(&mut self, live: usize) -> bool {
        let is_due = self.changes_since_checkpoint > 2 * live + CHECKPOINT_SLACK;
        if is_due {
            self.changes_since_checkpoint = 0;
        }
        is_due
    }

    /// The number of the sync to ask for after the latest record, if it needs one.
    pub fn take_sync(&mut self) -> Option<u64> {
        let is_needed = std::mem::take(&mut self.has_unsynced);
        self.asked += u64::from(is_needed);
        let new = self.reports.iter_mut().rev().take_while(|(sync, _)| *sync == u64::MAX);
        new.for_each(|(sync, _)| *sync = self.asked);
        is_needed.then_some(self.asked)
    }

    pub fn synced(&mut self, number: u64) {
        self.synced = self.synced.max(number);
        self.recent.retain(|_, (sync, _)| *sync > number);
    }

    pub fn held_reports(&self) -> impl Iterator<Item = &R> {
        self.reports.iter().map(|(_, report)| report)
    }

    pub fn take_reports(&mut self) -> impl Iterator<Item = R> {
        let ready = self.reports.partition_point(|(sync, _)| *sync <= self.synced);
        self.reports.drain(..ready).map(|(_, report)| report)
    }
}

//! The orders of one market, in the order in which they are served.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use veil_market::{Cause, OffBook, Pair, Prices, Rate, RowId, Rules};

use crate::sizes::ShownSizes;

/// Among orders at one price, the lesser rank goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The place that the log gave the order, or the latest such place when a quote was stated.
    place: u64,
    statement: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listing {
    /// What a listed order wants for each unit that it gives. For a stop, it is what the best order
    /// on the other side must want.
    pub wants: Rate,
    pub rank: Rank,
    pub id: RowId,
    /// With this, the prices can be read without a visit to any order.
    pub is_confirmed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Off,
    /// With its turn.
    Waiting(u64),
    Listed(Listing),
    Stop(Listing),
    Suspended(Listing),
}

/// Why an order is off the book.
#[derive(Clone, Copy)]
pub enum Off {
    Ending(Cause),
    Suspended,
    Expiring,
    /// The log's fills have used it up.
    Traded,
    /// It has taken all that it can, but the log may yet refuse some of those fills.
    Trading,
    /// Its trader's timer is about to fire.
    TimingOut,
    /// A quote whose owner has not stated it to this leader.
    Unstated,
    /// A quote whose setting does not stand for this reason, or that its owner has withdrawn.
    Unset(Option<OffBook>),
    /// Its guard has not been heard in this term.
    Unguarded,
    /// A sweep or a timer is in flight, which may end it.
    Paused,
    /// It would trade, and no trades are taken.
    Parked,
    /// A stop that has no row yet.
    Unconfirmed,
}

/// Whether a price that has left the book is to come back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlook {
    /// It waits only for the exchange.
    Due,
    /// It waits for its owner, or for a verdict.
    Awaited,
    /// Its owner has taken it away, perhaps to sign it anew.
    Withdrawn,
    /// Its owner was too slow to sign it anew between fills, and is likely to quote again.
    Outrun,
    /// It is unlikely to.
    Left,
    Gone,
}

/// Whom an absence holds back.
#[derive(Clone, Copy)]
pub enum Weight {
    /// Takers and stops.
    Awaited,
    /// Stops, as takers have waited all that they may.
    Late,
    /// Stops, and only briefly.
    Left,
}

/// A price that has left the book, and still counts. Its times are readings of the book's watch.
#[derive(Clone, Copy)]
pub struct Absence {
    pub pair: Pair,
    pub side: usize,
    /// It has the id of the row that is to bring the price back, which may not have opened yet.
    pub listing: Listing,
    pub outlook: Outlook,
    pub since: Duration,
    /// The reading when its price was last shown. Nothing moves this on.
    pub left_at: Duration,
    /// How long the price had been listed.
    pub stood: Duration,
    /// Whether this leader has had the price. If not, the listing has only the order's limit.
    pub was_shown: bool,
    /// Whether a taker has given up waiting for it.
    pub is_passed: bool,
    /// A standby has made it ready for its next term, whose start then stands for its times.
    pub is_inherited: bool,
    /// The weight under which its queue has it, and when that changes.
    pub filed: (Weight, Duration),
}

pub struct Queue {
    pub rules: Rules,
    pub waiting: BTreeMap<u64, RowId>,
    /// The orders that give the lesser asset, and those that give the greater.
    pub listed: [BTreeSet<Listing>; 2],
    /// The unconfirmed orders of each side, but for quotes and stops, at whatever stage they are.
    pub arriving: [BTreeSet<Listing>; 2],
    /// The absent prices of each side, by their [`Weight`].
    pub absent: [[BTreeSet<Listing>; 3]; 2],
    /// When its takers last began a long wait for one of those.
    pub long_wait: Option<Duration>,
    /// Whether the first waiting order still waits for an absent one, and is out of patience.
    pub is_overdue: bool,
    /// Whether its line has stood still at a tick, and has not been searched for hurried orders since.
    pub has_stalled: bool,
    pub stops: [BTreeSet<Listing>; 2],
    /// Until this reading of the watch, makers may still be on their way back.
    pub refills_until: Duration,
    pub suspended: [BTreeSet<Listing>; 2],
    /// The best that each side has offered its stops since orders were last suspended, or else in this term.
    pub best_since_break: [Option<Rate>; 2],
    pub sizes: ShownSizes,
    /// The prices that were last given out.
    pub shown: Prices,
    /// Whether it has changed since then.
    pub is_unshown: bool,
}

impl Rank {
    pub const UNCONFIRMED: Self = Self { place: u64::MAX, statement: 0 };

    pub fn logged(place: u64) -> Self {
        Self { place, statement: 0 }
    }

    /// A rank behind this one, and ahead of every later place in the log.
    pub fn next(self) -> Self {
        Self { statement: self.statement + 1, ..self }
    }
}

impl Listing {
    /// Whether it and an order on the other side accept each other's prices.
    pub fn crosses(&self, other: &Self) -> bool {
        other.wants <= self.wants.inverse()
    }
}

impl Stage {
    /// Its listing, if that counts for the market's prices.
    pub fn shown(self) -> Option<Listing> {
        match self {
            Self::Listed(listing) if listing.is_confirmed => Some(listing),
            _ => None,
        }
    }
}

impl Queue {
    pub fn new(rules: Rules) -> Self {
        Self {
            rules,
            waiting: BTreeMap::new(),
            listed: Default::default(),
            arriving: Default::default(),
            absent: Default::default(),
            long_wait: None,
            is_overdue: false,
            has_stalled: false,
            stops: Default::default(),
            refills_until: Duration::ZERO,
            suspended: Default::default(),
            best_since_break: [None; 2],
            sizes: ShownSizes::default(),
            shown: Prices::default(),
            is_unshown: false,
        }
    }

    pub fn shift(&mut self, id: RowId, side: usize, from: Stage, to: Stage) {
        match from {
            Stage::Off => {}
            Stage::Waiting(turn) => _ = self.waiting.remove(&turn),
            Stage::Listed(listing) => _ = self.listed[side].remove(&listing),
            Stage::Stop(listing) => _ = self.stops[side].remove(&listing),
            Stage::Suspended(listing) => _ = self.suspended[side].remove(&listing),
        }
        match to {
            Stage::Off => {}
            Stage::Waiting(turn) => _ = self.waiting.insert(turn, id),
            Stage::Listed(listing) => _ = self.listed[side].insert(listing),
            Stage::Stop(listing) => _ = self.stops[side].insert(listing),
            Stage::Suspended(listing) => _ = self.suspended[side].insert(listing),
        }
    }

    pub fn note_best(&mut self, side: usize) {
        let best = self.best_confirmed(side).map(|best| best.wants);
        self.best_since_break[side] = best.into_iter().chain(self.best_since_break[side]).min();
    }

    /// Earlier prices say nothing of the quotes that this term lacks.
    pub fn begin_term(&mut self) {
        for side in [0, 1] {
            self.best_since_break[side].take_if(|_| self.suspended[side].is_empty());
        }
    }

    pub fn best_confirmed(&self, side: usize) -> Option<&Listing> {
        self.listed[side].iter().find(|listing| listing.is_confirmed)
    }

    /// What the best order of a `side` wanted in the prices that were last given out.
    pub fn last_shown(&self, side: usize) -> Option<Rate> {
        [self.shown.ask, self.shown.bid.map(Rate::inverse)][side]
    }

    /// Whether nothing in it could match or trigger, as after most changes to quotes.
    pub fn is_at_rest(&self) -> bool {
        self.waiting.is_empty() && self.stops.iter().all(BTreeSet::is_empty) && !self.is_crossed()
    }

    pub fn is_crossed(&self) -> bool {
        let best = self.listed[0].first().zip(self.listed[1].first());
        best.is_some_and(|(one, other)| one.crosses(other))
    }

    pub fn is_empty(&self) -> bool {
        let staged =
            [&self.listed, &self.arriving, &self.stops, &self.suspended].into_iter().flatten();
        self.waiting.is_empty()
            && staged.chain(self.absent.iter().flatten()).all(BTreeSet::is_empty)
    }
}

//! What the book knows of one order.

use std::ops::{Add, Sub};
use std::sync::Arc;
use std::time::Duration;

use num_integer::Integer;
use veil_market::{
    Cause, Flaw, Kind, LimitOrder, OffBook, OrderId, Pair, Progress, Rate, Row, RowId, Rules,
    Setting, Side, Ticket, Time, sale_room,
};
use veil_protocol::{Fee, Price, PublicKey, TicketHash};

use crate::queue::{Listing, Rank, Stage};

/// A remainder that cannot trade is dust if it is at most one part in this many.
const DUST_PARTS: u64 = 1000;

/// How much of an order some fills use up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    pub fills: u32,
    /// In base units.
    pub size: u64,
    /// In quote units.
    pub value: u64,
    pub fees: u64,
}

/// A quote's price and total, as its owner last stated them.
#[derive(Clone, Copy)]
pub struct Statement {
    pub price: Rate,
    pub total: u64,
    pub until: Time,
}

/// What a quote's row needs in order to stand by the settings of the row before it.
#[derive(Clone, Copy)]
pub struct Legacy {
    /// That of the latest such setting.
    pub revision: u64,
    /// The base units that the earlier row traded, which its totals count.
    pub filled: u64,
    /// How often the earlier row could still fill.
    pub fills_left: u32,
}

/// What an order knows while the log has not judged its `Open`.
#[derive(Clone, Copy, Default)]
pub struct Unconfirmed {
    /// The number of the command that has its fills, if it has been matched.
    pub matched_by: Option<u64>,
}

pub struct Order {
    pub id: RowId,
    pub ticket: Ticket,
    pub ticket_hash: TicketHash,
    /// The price that it signed.
    pub limit: Price,
    /// The most fills that its signature allows.
    pub fills_max: u32,
    pub unconfirmed: Option<Unconfirmed>,
    pub rank: Rank,
    pub stage: Stage,

    /// The fills that the log has taken.
    pub logged: Usage,
    /// Each of those is a multiple of this many base units. It is zero before the first.
    pub grain: u64,
    /// Its own fills in flight, and those of takers that were confirmed.
    pub reserved: Usage,
    /// The fills in flight of takers that were not confirmed, and may be false.
    pub speculated: Usage,
    /// Its commands in flight as a taker.
    pub takings: u32,

    /// Whether it has been matched as a taker, or need not be.
    pub has_entered: bool,
    /// The watch's reading when it last moved, or was confirmed.
    pub staged_at: Duration,
    /// This is ahead of the watch by as long as absent prices have held back its stop.
    pub held_back_until: Duration,
    /// Its quote was awaited, and was not stated in time.
    pub is_late: bool,
    /// Whether its owner has been told that it rests.
    pub is_announced: bool,
    /// It would trade, but its market is halted or the operator refuses trades.
    pub is_parked: bool,
    pub is_suspended: bool,
    /// Whether the log has its stop as triggered, and whether that command is in flight.
    pub is_triggered: bool,
    pub is_triggering: bool,
    /// It has the stop of the order that it replaced, which had been triggered.
    pub inherits_trigger: bool,
    /// Its fills from before the market's least value was last set.
    pub spared_fills: u32,
    /// The rank that it would have if it had opened when its stop was triggered.
    pub trigger_rank: Option<Rank>,
    /// Its replacements in flight.
    pub replacements: u32,
    /// Takers wait for it until then, so that its owner can sign its replacement again.
    pub held_until: Time,
    /// Whether a fill has ever overtaken one of its replacements.
    pub was_overtaken: bool,
    /// Why the book has decided that it must end.
    pub ending: Option<Cause>,
    /// Whether this member has heard its cancel.
    pub is_cancelled: bool,
    /// The commands in flight that will end it.
    pub closings: u32,

    pub revision: u64,
    /// Its statement crossed an unconfirmed order. That came first, though the log ranks it later.
    pub has_crossed: bool,
    /// The base units that it had traded when that came.
    pub filled_at_revision: u64,
    pub statement: Option<Statement>,
    /// That of its last revision, even if fills have used it up.
    pub setting: Option<Setting>,
    /// The last one that was accepted, and that offered anything.
    pub accepted: Option<Setting>,
    /// Why its last revision does not stand.
    pub off_book: Option<OffBook>,
    /// A quote that replaces another may keep that one's rank, within this price and total.
    pub inherited: Option<(Statement, Rank)>,
    /// It has that until its owner states it.
    pub legacy: Option<Legacy>,
    /// When its stage must be worked out again.
    pub alarm: Time,
    /// See [`Book::attach`](crate::Book::attach).
    pub token: Option<Arc<dyn Send + Sync>>,
}

impl Order {
    pub fn new(ticket: Ticket, ticket_hash: TicketHash, fills_max: u32) -> Result<Self, Flaw> {
        let order = ticket.order;
        let (give, get) = order.side.give_and_get(order.size, order.total()?);
        Ok(Self {
            id: ticket.row_id(),
            ticket,
            ticket_hash,
            limit: Price { give, get },
            fills_max,
            unconfirmed: Some(Unconfirmed::default()),
            rank: Rank::UNCONFIRMED,
            stage: Stage::Off,
            logged: Usage::default(),
            grain: 0,
            reserved: Usage::default(),
            speculated: Usage::default(),
            takings: 0,
            // A quote never takes, so it never waits.
            has_entered: ticket.is_quote,
            staged_at: Duration::ZERO,
            held_back_until: Duration::ZERO,
            is_late: false,
            is_announced: false,
            is_parked: false,
            is_suspended: false,
            is_triggered: false,
            is_triggering: false,
            inherits_trigger: false,
            spared_fills: 0,
            trigger_rank: None,
            replacements: 0,
            held_until: Time::default(),
            was_overtaken: false,
            ending: None,
            is_cancelled: false,
            closings: 0,
            revision: 0,
            has_crossed: false,
            token: None,
            filled_at_revision: 0,
            statement: None,
            setting: None,
            accepted: None,
            off_book: None,
            inherited: None,
            legacy: None,
            alarm: Time::NEVER,
        })
    }

    /// Takes over what the log says of it.
    pub fn confirm(&mut self, row: &Row) {
        let progress = row.progress;
        if self.unconfirmed.take().is_some() && !self.ticket.is_quote {
            self.rank = Rank::logged(row.place);
        }
        if self.logged.size != progress.filled {
            self.grain = 1;
        }
        self.logged = Usage::of(&progress);
        self.fills_max = row.last_step.saturating_sub(progress.step).saturating_add(progress.fills);
        self.is_suspended = row.is_suspended;
        self.is_triggered = row.is_triggered;
    }

    /// Takes a fill that the log has made.
    pub fn count(&mut self, after: &Progress) {
        self.grain = self.grain.gcd(&after.filled.abs_diff(self.logged.size));
        self.logged = Usage::of(after);
    }

    pub fn pair(&self) -> Pair {
        self.ticket.order.market.pair()
    }

    /// Whether it gives and gets what `other` does.
    pub fn is_alike(&self, other: &Self) -> bool {
        let [one, other] = [self, other].map(|order| order.ticket.order);
        (one.market, one.side) == (other.market, other.side)
    }

    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.is_none()
    }

    /// Whether it is confirmed, and is not about to be replaced.
    pub fn is_firm(&self) -> bool {
        self.is_confirmed() && self.replacements == 0
    }

    pub fn awaits_stop(&self) -> Option<Rate> {
        self.ticket.stop.filter(|_| !self.is_triggered && !self.is_triggering)
    }

    pub fn has_price(&self) -> bool {
        !self.ticket.is_quote || self.statement.is_some()
    }

    pub fn is_unstated_quote(&self) -> bool {
        self.ticket.is_quote && self.revision == 0 && self.statement.is_none()
    }

    /// A quote never takes, so desks use this option of its ticket to mark it.
    pub fn is_mandate(&self) -> bool {
        self.ticket.is_quote && self.ticket.may_self_trade
    }

    /// Whether it would stand but for a change of leader, and its owner has not come in time. A
    /// mandate's price lapses when its delegate is silent, under any leader.
    pub fn has_silent_owner(&self) -> bool {
        self.is_late && self.is_unstated_quote() && !self.is_mandate()
    }

    pub fn cancel(&mut self) {
        self.is_cancelled = true;
        self.end(Cause::Cancelled);
    }

    /// Its first cause stays, unless that is `Dust`, which holds only if the log takes its fills.
    pub fn end(&mut self, cause: Cause) {
        self.ending = self.ending.filter(|first| *first != Cause::Dust).or(Some(cause));
    }

    pub fn forget_statements(&mut self) {
        self.revision = 0;
        self.statement = None;
        self.setting = None;
        self.accepted = None;
        self.off_book = None;
        self.inherited = None;
        self.legacy = None;
    }

    /// Where it counts the fills of a taker.
    pub fn share(&mut self, is_speculative: bool) -> &mut Usage {
        if is_speculative { &mut self.speculated } else { &mut self.reserved }
    }

    pub fn is_immediate(&self) -> bool {
        self.ticket.order.kind == Kind::ImmediateOrCancel
    }

    /// Whether it could take if it had been signed for any fees.
    pub fn lacks_only_fees(&self) -> bool {
        self.ticket.order.kind == Kind::GoodTillTime && self.ticket.max_fee == Fee::ZERO
    }

    /// The side of its pair: 0 if it gives the lesser asset, and otherwise 1.
    pub fn side(&self) -> usize {
        let (gives, gets) = self.ticket.order.assets();
        usize::from(gives > gets)
    }

    /// The price at which it stands.
    pub fn price(&self) -> Rate {
        self.statement.map_or(self.ticket.order.price, |statement| statement.price)
    }

    /// What it wants for each unit that it gives, if it stands at `price`.
    pub fn wants_at(&self, price: Rate) -> Rate {
        if self.ticket.order.side == Side::Sell { price } else { price.inverse() }
    }

    pub fn listing(&self) -> Listing {
        Listing {
            wants: self.wants_at(self.price()),
            rank: self.rank,
            id: self.id,
            is_confirmed: self.is_confirmed(),
        }
    }

    /// What it wants, if its shown size counts at that price.
    pub fn shows_at(&self) -> Option<Rate> {
        match self.stage {
            // An owner replaces a row to get at its proceeds, so a dip while the new one is in line
            // would give a fill away. An order at its own side's best price takes nothing.
            Stage::Waiting(_) if self.is_confirmed() => Some(self.listing().wants),
            stage => stage.shown().map(|listing| listing.wants),
        }
    }

    /// The fills that will stand unless the log refuses one.
    pub fn committed(&self) -> Usage {
        self.logged + self.reserved
    }

    pub fn has_fills_in_flight(&self) -> bool {
        self.reserved.fills > 0 || self.speculated.fills > 0
    }

    /// The base units that it can trade after `used`.
    pub fn room(&self, used: Usage) -> u64 {
        let total = self.statement.map_or(self.ticket.order.size, |statement| statement.total);
        if self.fills_left(used) > 0 { total.saturating_sub(used.size) } else { 0 }
    }

    /// The most that it may still get after `used`, beside the bound of its size.
    pub fn may_get(&self, used: Usage) -> u64 {
        match self.ticket.order.side {
            Side::Sell => sale_room(self.limit.get).saturating_sub(used.value),
            Side::Buy => u64::MAX,
        }
    }

    /// Its [`Self::room`], cut to what a sale may get if it `gets` this for each unit.
    pub fn room_at(&self, used: Usage, gets: Rate) -> u64 {
        let fitting = match self.ticket.order.side {
            Side::Sell => gets.inverse().value(self.may_get(used), Side::Buy),
            Side::Buy => u128::MAX,
        };
        self.room(used).min(fitting.try_into().unwrap_or(u64::MAX))
    }

    /// Whether it can make no more fills after `used`.
    pub fn is_used_up(&self, used: Usage, rules: &Rules) -> bool {
        self.room(used) == 0 || self.unfit_remainder(used, rules).is_some()
    }

    pub fn fills_left(&self, used: Usage) -> u32 {
        let inherited = self.legacy.map_or(u32::MAX, |legacy| legacy.fills_left);
        self.fills_max.min(inherited).saturating_sub(used.fills)
    }

    /// How it ends if what is left after `used` cannot be traded.
    pub fn too_small(&self, used: Usage) -> Cause {
        let is_dust = self.room(used) <= self.ticket.order.size / DUST_PARTS;
        if is_dust { Cause::Dust } else { Cause::Indivisible }
    }

    /// Why the remainder after `used` may not rest. An order that has not traded stays, whatever
    /// has become of the rules.
    pub fn unfit_remainder(&self, used: Usage, rules: &Rules) -> Option<Cause> {
        if used.fills == 0 || self.room(used) == 0 {
            return None;
        }
        let price = self.price();
        let rest = LimitOrder { size: self.room_at(used, price), price, ..self.ticket.order };
        let too_small = self.too_small(used);
        if rest.size == 0
            || (rest.size < price.lot() && (too_small == Cause::Dust || rest.total().is_err()))
        {
            Some(too_small)
        } else {
            (used.fills > self.spared_fills && rules.is_dust(&rest)).then_some(Cause::BelowLeast)
        }
    }
}

/// A desk gives each row of an order the next id.
pub fn next_row(trader: &PublicKey, id: OrderId) -> RowId {
    RowId::of(trader, OrderId(id.0.wrapping_add(1)))
}

impl Usage {
    pub fn of(progress: &Progress) -> Self {
        let Progress { fills, filled, value, fees, .. } = *progress;
        Self { fills, size: filled, value, fees }
    }
}

/// A fill counts twice between its event and its command's verdict, so sums saturate.
impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            fills: self.fills.saturating_add(other.fills),
            size: self.size.saturating_add(other.size),
            value: self.value.saturating_add(other.value),
            fees: self.fees.saturating_add(other.fees),
        }
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            fills: self.fills.saturating_sub(other.fills),
            size: self.size.saturating_sub(other.size),
            value: self.value.saturating_sub(other.value),
            fees: self.fees.saturating_sub(other.fees),
        }
    }
}

//! What is known of an order, and what follows from that.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{
    Cause, Kind, LimitOrder, Market, OrderId, Rate, Row, Side, TICKET_LIFETIME, Ticket, Time,
    sale_room,
};
use veil_protocol::{Asset, PublicKey, Salt, Slot};

use super::stating::{Statement, Stating};
use super::tickets::{
    LIMITED, NONCE_BITS, fills_signed, generation_of, give_and_get, plain_ticket, root_of,
};
use super::work::{Position, Version, Work};
use crate::call::{Failure, Fill, Pricing, QUOTE_LIFETIME_MAX, Status, Summary, Traded};
use crate::names::quote_tag;
use crate::times::Times;

/// A quote's note holds up to this many times its amount, or every fill would need a move as well.
pub(crate) const QUOTE_ROOM: u64 = 4;
/// A quote for one fill that lasts no longer than this is *brief*.
const BRIEF_LIFETIME: Duration = Duration::from_secs(10);
/// Others wait this long for a brief quote's note, and then take back what it can spare.
const BRIEF_HOLD: Duration = Duration::from_secs(1);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Order {
    /// The id that its owner knows. Generation `g` has this plus `g` in the log.
    pub id: OrderId,
    /// The pattern of its tickets. The size is the whole order's, with all of its fills.
    pub wanted: Ticket,
    /// If not, only its id is known, and `wanted` means nothing.
    pub is_described: bool,
    pub request_tag: Option<u32>,
    pub request_id: Option<String>,
    pub placed: Option<Time>,
    /// That of a quote of this folder.
    pub name: Option<String>,
    pub is_at_market: bool,
    /// The most fills that its owner allows, over all of its rows.
    pub fills_max: Option<u32>,
    /// How often the desk has replaced its row, or has signed again after one ended.
    pub generation: u32,
    /// The log's latest word on this generation's row.
    pub row: Option<Row>,
    /// Where that word stands, or that of the end.
    pub seen: Position,
    pub has_opened: bool,
    pub has_stood: bool,
    pub end: Option<End>,
    pub traded: Traded,
    pub run: Option<RunFills>,
    /// Its owner wants it ended. The desk asks until the log says that it has.
    pub is_cancelled: bool,
    /// Why its id is being barred.
    pub refusal: Option<Failure>,
    /// The names of the notes on which a dishonest operator could fill it.
    pub signed_on: Vec<PublicKey>,
    #[borsh(skip)]
    pub work: Work,
}

/// The checked fills of one row.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RunFills {
    pub(crate) salt: Salt,
    traded: Traded,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct End {
    pub cause: Option<Cause>,
    /// A row that was replaced may go on as the next generation, until that is ruled out.
    pub is_last: bool,
    /// The log's count of its fills is gone or may be too low, so only a round finds them all.
    pub needs_round: bool,
    /// No ticket opened under this generation's id, and none can now.
    pub was_barred: bool,
}

/// Adds a fill to an order's totals. The caller has turned to its run, which has this `salt`.
pub(crate) fn count_fill(
    traded: &mut Traded,
    latest: &mut Option<RunFills>,
    fill: &Fill,
    salt: Salt,
) {
    let one = Traded { fills: 1, gave: fill.gave, got: fill.got, fees: fill.fee };
    latest.get_or_insert(RunFills::new(salt)).traded.add(&one);
    traded.add(&one);
}

/// The caller has turned to the fill's run.
pub(crate) fn uncount_fill(traded: &mut Traded, latest: &mut Option<RunFills>, fill: &Fill) {
    for total in [traded].into_iter().chain(latest.as_mut().map(|run| &mut run.traded)) {
        total.fills = total.fills.saturating_sub(1);
        total.gave.amount = total.gave.amount.saturating_sub(fill.gave.amount);
        total.got.amount = total.got.amount.saturating_sub(fill.got.amount);
        total.fees = total.fees.saturating_sub(fill.fee);
    }
}

impl RunFills {
    pub(crate) fn new(salt: Salt) -> Self {
        Self { salt, traded: Traded::default() }
    }

    /// Fills that were taken back count too, as they leave their assets.
    pub(crate) fn has_had_fills(&self) -> bool {
        self.traded != Traded::default()
    }

    pub(crate) fn is_of(&self, salt: &Salt) -> bool {
        self.salt == *salt
    }
}

impl Order {
    pub fn new(wanted: Ticket) -> Self {
        Self {
            id: root_of(&wanted),
            wanted,
            is_described: true,
            request_tag: Some(wanted.request_tag),
            request_id: None,
            placed: None,
            name: None,
            is_at_market: false,
            fills_max: None,
            generation: generation_of(&wanted),
            row: None,
            seen: Position::default(),
            has_opened: false,
            has_stood: false,
            end: None,
            traded: Traded::default(),
            run: None,
            is_cancelled: false,
            refusal: None,
            signed_on: Vec::new(),
            work: Work::default(),
        }
    }

    /// An order of which only the id is known.
    pub fn undescribed(trader: PublicKey, id: OrderId) -> Self {
        let order = LimitOrder {
            market: Market { base: Asset::FEE, quote: Asset::FEE },
            side: Side::Sell,
            size: 0,
            price: Rate::new(1, 1).expect("one is a price"),
            kind: Kind::ImmediateOrCancel,
            expiry: 0,
        };
        Self {
            is_described: false,
            request_tag: None,
            ..Self::new(plain_ticket(trader, id, order))
        }
    }

    pub fn id_of(&self, generation: u32) -> OrderId {
        OrderId(self.id.0.wrapping_add(generation.into()))
    }

    pub fn log_id(&self) -> OrderId {
        self.id_of(self.generation)
    }

    pub fn next_log_id(&self) -> OrderId {
        self.id_of(self.generation + 1)
    }

    /// The `attempt` of its next ticket, which ends in the nonce of that ticket's salt.
    /// `None` once the nonces or the generations are used up.
    pub fn next_attempt(&self) -> Option<u32> {
        let generation = self.generation + u32::from(self.row.is_some());
        let limited = if self.fills_max.is_some() { LIMITED } else { 0 };
        let nonce = self.work.first_nonce.wrapping_add(self.work.signings);
        (self.work.signings < u16::MAX && generation < LIMITED >> NONCE_BITS)
            .then(|| limited | generation << NONCE_BITS | u32::from(nonce))
    }

    pub fn open_row(&self) -> Option<&Row> {
        self.row.as_ref().filter(|_| self.end.is_none())
    }

    /// Whether the desk has yet to learn if, or how, its row has ended, or how it stands.
    pub fn is_being_read(&self) -> bool {
        self.end.is_some_and(|end| end.is_last || !self.work.is_absent)
            || self.work.sight.awaited_until.is_some()
            || (self.row.is_some() && self.work.is_in_doubt)
    }

    /// Whether its row is from before cancel on disconnect was turned on or withdrawn, and can still trade.
    pub fn lacks_guard(&self) -> bool {
        let is_unguarded = |row: &Row| row.ticket.guard != self.wanted.guard && !row.is_suspended;
        !self.is_cancelled && self.open_row().is_some_and(is_unguarded)
    }

    /// Whether a row that it has, or may yet get, would not end with the guard that it is to name.
    /// A suspended row may be resumed, and a cancel that the log has not confirmed may be lost.
    pub fn may_escape_guard(&self) -> bool {
        let signed = self.work.attempt.as_ref().map(|attempt| attempt.open.ticket());
        let mut tickets = self.open_row().map(|row| &row.ticket).into_iter().chain(signed);
        tickets.any(|ticket| {
            let ends_with_earlier_guard = self.is_cancelled && ticket.guard.is_some();
            ticket.guard != self.wanted.guard && !ends_with_earlier_guard
        })
    }

    /// Whether it is a quote whose latest call has yet to stand as it asked.
    pub fn is_being_set(&self) -> bool {
        self.setting_deadline().is_some()
    }

    /// The deadline of that call.
    pub fn setting_deadline(&self) -> Option<Duration> {
        self.work.quote.as_ref().filter(|quote| !quote.is_settled).map(|quote| quote.deadline)
    }

    /// Whether its row has run out while a setting that wants more was on its way.
    pub fn has_outlasted_row(&self) -> bool {
        use Cause::{BelowLeast, Dust, Expired, Filled, Indivisible, OutOfSteps};
        let cause = self.end.filter(|end| !end.was_barred).and_then(|end| end.cause);
        // An exchange ends a row that was stated too late to its new leader.
        let was_late = cause == Some(Cause::Disconnected) && self.wanted.guard.is_none();
        let has_run_out =
            matches!(cause, Some(Filled | Expired | OutOfSteps | Dust | Indivisible | BelowLeast));
        (has_run_out || was_late) && self.is_being_set() && !self.is_given_up() && self.has_rest()
    }

    /// Why the latest setting of a quote that has ended was not done. One that has traded was.
    pub fn setting_failure(&self) -> Option<Failure> {
        let quote = self.work.quote.as_ref()?;
        let has_traded = quote.share_of(self.traded.filled(self.wanted.order.side)) > 0;
        let was_cut_short = self.has_opened && quote.offered_in.is_none();
        let failure =
            self.work.failure.clone().or_else(|| {
                was_cut_short.then(|| self.refusal.clone().unwrap_or(Failure::Cancelled))
            });
        failure.filter(|_| !has_traded)
    }

    /// Whether the desk is having the log end it or bar its id.
    pub fn is_given_up(&self) -> bool {
        self.is_cancelled || self.refusal.is_some()
    }

    pub fn is_suspended(&self) -> bool {
        self.open_row().is_some_and(|row| row.is_suspended)
    }

    /// The base units that it may still trade.
    pub fn left(&self) -> u64 {
        self.wanted.order.size.saturating_sub(self.traded.filled(self.wanted.order.side))
    }

    /// The most that it may still give.
    pub fn gives(&self) -> Slot {
        give_and_get(&self.wanted.order, self.left()).0
    }

    /// How often it may still fill, if its owner has limited that.
    pub fn fills_left(&self) -> Option<u32> {
        self.fills_max.map(|most| most.saturating_sub(self.traded.fills))
    }

    /// How often its row can still fill, if that was signed with a limit of its owner's.
    fn row_fills_left(&self) -> Option<u32> {
        let row = self.open_row().filter(|row| row.ticket.attempt & LIMITED != 0)?;
        Some(fills_signed(row).saturating_sub(self.row_fills()))
    }

    /// Whether its row can bring its fills beyond `fills_max`.
    pub fn can_fill_beyond(&self, fills_max: Option<u32>) -> bool {
        let left = fills_max.map(|most| most.saturating_sub(self.traded.fills));
        left.is_some_and(|left| self.row_fills_left().is_none_or(|row| row > left))
    }

    /// Whether its row could trade more than a quote's latest setting lets a dishonest exchange.
    pub fn has_size_to_spare(&self) -> bool {
        let (Some(quote), Some(row)) = (&self.work.quote, self.open_row()) else { return false };
        let signed = row.ticket.order;
        let end = self.work.filled_before.saturating_add(signed.size);
        end.saturating_sub(self.traded.filled(signed.side)) > quote.signed_max
    }

    /// Whether a quote's exchange has yet to say what it had traded when its latest setting came.
    pub fn awaits_share_of_fills(&self) -> bool {
        self.work.quote.as_ref().is_some_and(|quote| quote.filled_at_set.is_none())
    }

    /// Whether it is over within a round trip or two.
    pub fn is_immediate(&self) -> bool {
        self.wanted.order.kind == Kind::ImmediateOrCancel && self.wanted.stop.is_none()
    }

    /// Whether it is expected to give its note back soon, as an immediate order or a brief quote does.
    /// It then stands on a whole note.
    pub fn is_short_lived(&self) -> bool {
        let is_brief = |quote: &Stating| quote.fills == Some(1) && quote.lifetime <= BRIEF_LIFETIME;
        self.is_immediate()
            || (self.generation == 0 && self.work.quote.as_ref().is_some_and(is_brief))
    }

    /// When a brief quote that nobody has taken comes to rest on its note like any other.
    pub fn brief_until(&self) -> Option<Duration> {
        let is_brief = self.row.is_some() && self.wanted.is_quote && self.is_short_lived();
        is_brief.then_some(self.work.row_heard + BRIEF_HOLD)
    }

    /// The checked fills of this generation's row.
    pub fn row_fills(&self) -> u32 {
        let is_this_run =
            |run: &RunFills| self.row.as_ref().is_some_and(|row| row.salt == run.salt);
        self.run.filter(is_this_run).map_or(0, |run| run.traded.fills)
    }

    /// Whether the log has spoken of fills that have not been checked.
    pub fn lacks_fills(&self) -> bool {
        let logged = self.row.as_ref().map_or(0, |row| row.progress.fills);
        self.row_fills() < logged
    }

    /// Whether its exchange has counted fills before a new setting that have not been checked.
    pub fn lacks_fills_before_set(&self) -> bool {
        let filled = self.traded.filled(self.wanted.order.side);
        self.work.quote.as_ref().is_some_and(|it| !it.is_settled && it.filled_at_set > Some(filled))
    }

    /// Whether its row has ended only for lack of fees, so that the desk that places it may go on.
    pub fn has_run_out_of_fees(&self) -> bool {
        self.has_lacked_fees() && self.has_rest()
    }

    pub fn has_lacked_fees(&self) -> bool {
        match self.end.filter(|end| !end.was_barred).and_then(|end| end.cause) {
            Some(Cause::WouldTake) => self.wanted.order.kind == Kind::GoodTillTime,
            Some(Cause::OutOfFees | Cause::OutOfSteps) => !self.wanted.is_quote,
            _ => false,
        }
    }

    /// Whether its owner's amount and fills are not used up.
    pub fn has_rest(&self) -> bool {
        self.left() > 0 && self.fills_left() != Some(0)
    }

    /// Whether it is a quote that this start has no say over.
    pub fn is_foreign_quote(&self) -> bool {
        self.wanted.is_quote && self.work.quote.is_none()
    }

    /// A quote's id is random, unless a request id placed it for a mandate.
    pub fn has_random_id(&self) -> bool {
        self.wanted.is_quote && self.request_id.is_none()
    }

    /// Whether it is known to be a mandate's quote. Release 0.5.0 did not mark those, so another device
    /// can tell one of that only by a life that is too long for a named quote.
    fn is_mandate(&self) -> bool {
        let Ticket { is_quote, may_self_trade: is_marked, as_of, deadline, .. } = self.wanted;
        let is_lasting = deadline > as_of + QUOTE_LIFETIME_MAX + TICKET_LIFETIME;
        is_quote && self.name.is_none() && (is_marked || self.request_id.is_some() || is_lasting)
    }

    /// Whether it is a quote that any start of this `folder` has signed.
    pub fn is_quote_of(&self, folder: u64) -> bool {
        self.wanted.is_quote && self.wanted.request_tag == quote_tag(folder, self.id)
    }

    /// Whether it waits off the book for its stop.
    pub fn awaits_stop(&self) -> bool {
        let is_triggered = self.row.as_ref().is_some_and(|row| row.is_triggered);
        self.wanted.stop.is_some() && !is_triggered && self.traded.fills == 0
    }

    /// The fills whose fees its row holds while it waits for its stop.
    pub fn fills_paid(&self) -> u64 {
        let ticket = self.row.as_ref().filter(|_| self.awaits_stop()).map(|row| &row.ticket);
        let fills =
            ticket.and_then(|it| it.fee_budget.checked_div(it.max_fee.units().unsigned_abs()));
        fills.unwrap_or(0)
    }

    /// Whether its row is past taking, so that a replacement needs no fees. Its exchange says so, or
    /// the log has shown it open when no row that pays could follow it any more.
    pub fn rests(&self) -> bool {
        let is_its_word = |(id, fills)| id == self.log_id() && fills <= self.row_fills();
        let has_entered = |row: &Row| {
            self.work.rested.is_some_and(is_its_word)
                || self.seen.time > row.ticket.open_by
                || self.is_foreign_quote()
        };
        !self.is_immediate() && self.open_row().is_some_and(has_entered)
    }

    /// Whether a call waits for a quote to stand as its row does not allow, or wants tighter bounds signed.
    pub fn has_outgrown_row(&self) -> bool {
        let (Some(quote), Some(row)) = (&self.work.quote, self.open_row()) else { return false };
        let signed = row.ticket.order;
        let allows = signed.improved_to(quote.price).is_some()
            && self.wanted.order.improved_to(signed.price).is_some()
            && self.wanted.order.size <= self.work.filled_before + row.ticket.order.size
            && !self.has_size_to_spare()
            && quote.lasts_until <= row.ticket.deadline
            && row.ticket.guard == self.wanted.guard
            && self.row_fills_left() == self.fills_left()
            && !row.is_suspended;
        !allows && !quote.is_settled
    }

    /// Whether a sale's proceeds have left its row too little of the [`sale_room`] for the rest, at the
    /// price where it stands. Its exchange would stop there, and the next row has all of its own room.
    pub fn runs_out_of_room(&self) -> bool {
        let Some((row, run)) = self.open_row().zip(self.run) else { return false };
        let signed = row.ticket.order;
        if signed.side == Side::Buy || run.salt != row.salt || run.traded.got.amount == 0 {
            return false;
        }
        let room = sale_room(give_and_get(&signed, signed.size).1.amount);
        let price = self.work.quote.as_ref().map_or(signed.price, |quote| quote.price);
        price.value(self.left(), Side::Sell) > room.saturating_sub(run.traded.got.amount).into()
    }

    /// The terms that its funds must cover: its row's, unless it is to get another.
    pub fn signed_terms(&self) -> &LimitOrder {
        let row = self.open_row().filter(|_| !self.has_outgrown_row());
        row.map_or(&self.wanted.order, |row| &row.ticket.order)
    }

    /// The base units that rows before this `row` traded, as far as they have been checked.
    pub fn traded_before(&self, row: &Row) -> u64 {
        let in_row = self.run.filter(|run| run.salt == row.salt).map(|run| run.traded);
        let side = row.ticket.order.side;
        self.traded.filled(side) - in_row.map_or(0, |traded| traded.filled(side))
    }

    /// The same for their fills.
    pub fn fills_before(&self, row: &Row) -> u32 {
        let in_row = self.run.filter(|run| run.salt == row.salt);
        self.traded.fills - in_row.map_or(0, |run| run.traded.fills)
    }

    /// What a record keeps of it.
    pub fn saved(&self) -> Self {
        // A guard ends with its start, so a later one must not try to put a row under it.
        let guard = self.row.as_ref().map_or(self.wanted.guard, |row| row.ticket.guard);
        Self { work: Work::default(), wanted: Ticket { guard, ..self.wanted }, ..self.clone() }
    }

    pub fn version(&self) -> Version {
        let Self { generation, seen, is_cancelled, has_stood, .. } = *self;
        let is_refused = self.refusal.is_some();
        Version { generation, seen, fills: self.traded.fills, is_cancelled, is_refused, has_stood }
    }

    pub fn summary(&self) -> Summary {
        let quote = self.work.quote.as_ref();
        let is_standing = |quote: &Stating| {
            let is_this_row =
                |sent: Statement| sent.row == self.log_id() && quote.is_offered_by(sent);
            quote.is_acknowledged && quote.sent.is_some_and(is_this_row)
        };
        let mut status = match self.open_row() {
            None => Status::Unknown,
            Some(_) if self.is_cancelled => Status::Unknown,
            Some(row) if row.is_suspended => Status::Suspended,
            Some(_) if self.work.is_behind => Status::Unknown,
            Some(_) if quote.is_some_and(|quote| quote.is_off_book || self.left() == 0) => {
                Status::OffBook
            }
            Some(_) if quote.is_some_and(|quote| !is_standing(quote)) => Status::Unknown,
            Some(_) => self.work.sight.status.unwrap_or(Status::Open),
        };
        let price = quote.map_or(self.wanted.order.price, |quote| quote.price);
        let mut terms = LimitOrder { price, ..self.wanted.order };
        if let Some((row, setting)) = self.row.as_ref().zip(self.work.sight.setting) {
            let total = self.traded_before(row).saturating_add(setting.total);
            let filled = self.traded.filled(terms.side);
            if total > filled || !self.is_mandate() {
                terms.price = setting.price;
                terms.size = total.max(filled);
            } else if status == Status::Open {
                // Its delegate can offer the rest at any time, so it must not pass for filled.
                status = Status::OffBook;
            }
        }
        Summary {
            id: self.id,
            request_id: self.request_id.clone(),
            times: Times {
                placed: self.placed,
                deadline: self
                    .row
                    .as_ref()
                    .map(|row| row.ticket.deadline.min(self.wanted.deadline)),
            },
            is_fill_or_kill: self.wanted.is_fill_or_kill,
            terms: self.is_described.then_some((self.wanted.exchange, terms)),
            status,
            traded: self.traded,
            stop: self.wanted.stop.filter(|_| self.awaits_stop()),
            has_opened: self.has_opened,
            has_stood: self.has_stood,
            pricing: match self.is_at_market {
                true if self.placed.is_none() => Pricing::AtUnknownBound,
                true => Pricing::AtMarket,
                false if self.is_mandate() => Pricing::Delegated,
                false => Pricing::Named,
            },
            show: self.wanted.show,
            quote_limit: self.wanted.is_quote.then_some(self.wanted.order.price),
        }
    }
}

//! All that a desk holds, and the small things that every part of it asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use veil_market::{
    Era, ExchangeId, Extension, GuardId, OrderId, Pair, Set, SignedMoment, SignedRequest, Spacer,
    Term, Time, ToExchange,
};
use veil_protocol::{
    Action, AgreedKey, Asset, ChainId, Fee, HEIGHT_LIMIT, Height, Nullifier, Seed, SigningKey,
};

use crate::call::{Call, CallId, Failure, LoanId, Outcome};
use crate::clock::Clock;
use crate::early_fills::EarlyFills;
use crate::fences::Fences;
use crate::io::{Chain, Output, Stream};
use crate::notes::Notes;
use crate::orders::Orders;
use crate::pace::{Lateness, Pace};
use crate::permit::Permit;
use crate::planner::{Need, Planner};
use crate::pool::{Key, Use};
use crate::prices::ShownPrices;
use crate::record::BegunChange;
use crate::record::Journal;
use crate::round_trip::RoundTrip;

/// One owner's orders and notes. The crate's own page says how to drive it.
pub struct Desk {
    pub(super) seed: Seed,
    pub(super) trader: SigningKey,
    pub(super) chain: Chain,
    /// What orders are sealed under, by their exchange and the sequencers' move key.
    pub(super) agreed_keys: BTreeMap<(ExchangeId, [u8; 32]), AgreedKey>,
    pub(super) folder: u64,
    pub(super) rng: StdRng,
    pub(super) now: Duration,
    pub(super) clock: Clock,
    pub(super) horizon: Option<Horizon>,
    /// The earliest that it has heard of in the latest era, at any exchange.
    pub(super) first_term: Option<Term>,
    /// The latest stamps whose signatures held. Many answers share each.
    pub(super) stamps: VecDeque<SignedMoment>,
    pub(super) notes: Notes,
    pub(super) orders: Orders,
    pub(super) quotes: BTreeMap<String, OrderId>,
    pub(super) keeps_signed_sizes: bool,
    pub(super) journal: Journal<Output>,
    pub(super) outputs: Vec<Output>,
    /// These go last in a poll, as a quote that backs away may be making room for them.
    pub(super) advancing: Vec<(ExchangeId, Set)>,
    /// Those of one poll share a message.
    pub(super) extensions: BTreeMap<ExchangeId, Vec<Extension>>,
    pub(super) links: BTreeMap<ExchangeId, Link>,
    /// For each member that is overloaded.
    pub(super) spacers: BTreeMap<Stream, Spacer>,
    pub(super) calls: Calls,
    /// Who waits for a note, by the asset that it gives.
    pub(super) queues: BTreeMap<Asset, VecDeque<Place>>,
    pub(super) respite: Respite,
    pub(super) round_trip: RoundTrip,
    /// How many short-lived orders have had to wait for a note since the start.
    pub(super) waits: usize,
    pub(super) chores: BTreeMap<u64, Chore>,
    /// A chore has failed, so until then the desk starts none that it can do without.
    pub(super) doubts_gateways_until: Duration,
    /// A chore has had no answer in time, and no gateway has answered a look-up since.
    pub(super) are_gateways_silent: bool,
    pub(super) errands: BTreeMap<u64, Errand>,
    /// The ids to cancel, bar or read at the end of this poll.
    pub(super) asks: BTreeMap<(Question, Route), Vec<OrderId>>,
    pub(super) search: Search,
    pub(super) payments: Payments,
    /// The ledger has said that no action can settle any more.
    pub(super) is_frozen: bool,
    /// The guard that the desk keeps present, and when it next says so.
    pub(super) guard: Option<(GuardId, Duration)>,
    /// The one that its orders are to name. A withdrawn guard stays present for the rows that still do.
    pub(super) cover: Option<GuardId>,
    /// Numbers requests, chores and look-ups.
    pub(super) counter: u64,
}

/// In this era, the log knows every id that has ended since this time.
#[derive(Clone, Copy)]
pub(super) struct Horizon {
    pub era: Era,
    /// `None` if the log cannot say.
    pub time: Option<Time>,
    pub heard: Duration,
}

#[derive(Default)]
pub(super) struct Link {
    /// The latest that the desk knows. It speaks to no earlier one.
    pub term: Option<Term>,
    pub leader: Option<usize>,
    /// The last one that it took for an earlier one. It is the latest if the log's clock has gone back.
    pub passed_over: Option<(Stream, Term)>,
    pub since: Duration,
    /// When its leader was last told that the guard is present.
    pub guarded: Option<Duration>,
    pub prices: ShownPrices,
    /// Its leader has left some of those out until then. This is the greatest time while it does.
    pub rationed_until: Duration,
    /// The markets whose prices it has been asked for in this term.
    pub inquiries: BTreeMap<Pair, Inquiry>,
    pub lateness: Lateness,
}

/// Only the rest of the wallet can find out about a paid invoice, a taken offer or a deposit.
#[derive(Default)]
pub(super) struct Payments {
    /// The desk has all from before `read`, and a call needs those from before `wanted`.
    pub read: Option<Duration>,
    pub wanted: Duration,
}

#[derive(Default)]
pub(super) struct Inquiry {
    pub pace: Pace,
    pub answered: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Calls {
    pub pending: BTreeMap<CallId, Pending>,
    pub deadlines: BTreeSet<(Duration, CallId)>,
    /// The pending calls whose outcomes will be remembered, by the ids of their requests.
    pub named: BTreeMap<OrderId, CallId>,
    pub sweeps: BTreeSet<CallId>,
    /// The sweeps that the log has yet to judge, even if their calls have timed out.
    pub unswept: BTreeMap<CallId, Sweep>,
    /// The permits that their owner has revoked during this start.
    pub revoked: BTreeSet<u64>,
    /// They wait for the clock, a price or an earlier sweep, and have had no effect.
    pub undecided: VecDeque<Call>,
    /// The one that is getting a note just now, and so pays for the moves that are signed.
    pub served: Option<CallId>,
    /// The asset of the queue whose first waiter has the turn to pay for moves.
    pub paying: Option<Asset>,
    /// When the owner last asked to cancel each kind, in one market or in all. A call that arrived
    /// before that places nothing, however late it reaches the desk.
    pub stops: BTreeMap<(Stopped, Option<Pair>), Duration>,
    pub fences: Fences,
    /// The silence that the latest call for a timer allows.
    pub timer_span: Duration,
    /// When that call arrived, and the milliseconds that it asked for.
    pub timer: (Duration, Option<u64>),
    /// When the latest change of each quote's name arrived, even if that was a cancel.
    pub changed: BTreeMap<String, Duration>,
    /// How many of those were left when the old ones were last dropped.
    pub changed_kept: usize,
}

pub(super) struct Sweep {
    pub request: OrderId,
    /// The log bars it as it takes the sweep.
    pub id: OrderId,
    /// The nonce of the read of that id for which the sweep waits, and until when.
    pub read: Option<(u64, Duration)>,
    pub market: Option<Pair>,
    pub arrived: Duration,
    /// The orders that it ends, unless it is a repeat and they came after the first run.
    pub targets: BTreeSet<OrderId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stopped {
    Quotes,
    All,
}

pub(super) struct Pending {
    /// The id that its request id gives.
    pub request: OrderId,
    pub permit: Option<Arc<Permit>>,
    pub took_offered_note: bool,
    pub arrived: Duration,
    /// The log's era and time when it was given, as the desk knew them when it took the call.
    pub dated: Option<(Era, Time)>,
    pub deadline: Duration,
    /// A hard cancel has until then, once its orders have ended and only its notes are left to spend.
    pub last_deadline: Duration,
    pub places: bool,
    pub is_decided: bool,
    /// It has cancelled or set some quotes while its other settings waited.
    pub has_changed_ahead: bool,
    /// For each change of a quote, how it has begun, unless it waits for funds.
    pub begun: Vec<Option<BegunChange>>,
    pub is_repeat: bool,
    pub name: Option<(OrderId, u32)>,
    /// Later calls with the same request id.
    pub twins: Vec<CallId>,
    pub shape: Shape,
    pub parts: Vec<Option<Outcome>>,
    pub missing: usize,
    /// The parts that have failed, and whose answers wait for an old quote to go.
    pub failures: BTreeMap<usize, Failure>,
    /// The notes that a hard cancel has yet to spend.
    pub doomed: Vec<Key>,
}

pub(super) enum Shape {
    One,
    Quotes,
    CancelQuotes,
    Cancel {
        order: OrderId,
        is_hard: bool,
    },
    /// `ends` has the time of each end that the desk has heard of since the call came.
    Sweep {
        market: Option<Pair>,
        is_hard: bool,
        swept: Option<(Time, u32)>,
        ends: Vec<Time>,
    },
}

/// A place in the queue for notes.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub waiter: Waiter,
    pub since: Duration,
    /// When it became the oldest of a backlog.
    pub oldest_since: Option<Duration>,
    /// The latest that has been started to make its note.
    pub chore: Option<u64>,
}

/// A pause in serving the queues, after a poll that has tried many waiters in vain.
#[derive(Default)]
pub(super) struct Respite {
    pub until: Duration,
    /// A poll has come meanwhile, and may have brought notes or waiters.
    pub has_put_off: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Waiter {
    Order(OrderId),
    Loan(CallId, LoanId, Need),
    HardCancel(CallId),
}

/// Moves that go to a gateway by themselves.
pub(super) struct Chore {
    /// Those without a receipt, each with the first nullifier that it spends.
    pub moves: VecDeque<(Nullifier, Action)>,
    pub pace: Pace,
    pub ends: Duration,
    /// It is for a hard cancel.
    pub ends_orders: bool,
}

/// A request that is repeated until the log replies to it.
pub(super) struct Errand {
    pub signed: Arc<SignedRequest>,
    pub made: Duration,
    pub pace: Pace,
    pub callers: Vec<CallId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Question {
    Cancel,
    Bar,
    Abandon,
    Read,
}

/// A route without an exchange goes to all of them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Route {
    Gateway,
    /// With no leader in reach, it is the same as `Everyone`.
    Leader(Option<ExchangeId>),
    Everyone(Option<ExchangeId>),
}

/// Catching up. A *round* lists all rows, and then follows every note until it is shown unspent.
#[derive(Default)]
pub(super) struct Search {
    pub started: u64,
    pub finished: u64,
    /// The last round that began before the desk heard of the latest break, or that has since been
    /// shown a receipt which it could not accept.
    pub last_unfit: u64,
    /// The rollup has frozen, so nothing more can be found.
    pub has_everything: bool,
    pub is_listing: bool,
    pub is_wanted: bool,
    /// The next round starts then if it is wanted, and a period later if not.
    pub not_before: Duration,
    /// The log's ids of the rows that this round has been shown.
    pub listed: BTreeSet<OrderId>,
    /// The orders that wait for a round to end.
    pub waiting: BTreeSet<OrderId>,
    /// The latest ids that the log has only remembered as ended, and that the desk did not know.
    pub ended_elsewhere: VecDeque<OrderId>,
    pub unchecked: BTreeMap<Key, Check>,
    pub lookups: BTreeMap<u64, Lookup>,
    pub early_fills: EarlyFills,
    /// How many times a line's pages have grown.
    pub widenings: u32,
    /// The long look-ups of this round that got no answer in time.
    pub stalls: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Check {
    /// How many steps of the note's line to ask about.
    pub steps: u32,
    pub is_for_round: bool,
}

#[derive(Default)]
pub(super) struct Lookup {
    pub nullifiers: Vec<Nullifier>,
    /// Each note, with the last of its nullifiers that was asked about. They are sorted.
    pub checks: Vec<(Key, Nullifier, Check)>,
    pub pace: Pace,
}

impl Search {
    /// Whether something may have been missed that a round is yet to find.
    pub fn is_under_way(&self) -> bool {
        self.is_wanted || self.finished < self.started
    }

    /// Whether its first round has yet to end, and it has heard of no break.
    pub fn is_starting(&self) -> bool {
        self.finished == 0 && self.last_unfit == 0
    }

    /// Whether a whole round has passed since the desk started, and since the latest break.
    pub fn has_searched_this_era(&self) -> bool {
        self.finished > self.last_unfit
    }
}

impl Pending {
    pub fn is_under(&self, permit: u64) -> bool {
        self.permit.as_ref().is_some_and(|its| its.id == permit)
    }

    pub fn new(request: OrderId, deadline: Duration) -> Self {
        Self {
            request,
            permit: None,
            took_offered_note: false,
            deadline,
            last_deadline: deadline,
            places: false,
            arrived: Duration::ZERO,
            dated: None,
            is_decided: false,
            has_changed_ahead: false,
            begun: Vec::new(),
            is_repeat: false,
            name: None,
            twins: Vec::new(),
            shape: Shape::One,
            parts: vec![None],
            missing: 1,
            failures: BTreeMap::new(),
            doomed: Vec::new(),
        }
    }
}

impl Desk {
    pub(super) fn chain_id(&self) -> &ChainId {
        self.chain.charter.chain()
    }

    pub(super) fn height(&self) -> Height {
        let stated = self.clock.moment().map_or(0, |moment| moment.height);
        stated.min(self.chain.height_max.unwrap_or(stated)).max(self.chain.height)
    }

    pub(super) fn flat_fee(&self) -> Fee {
        self.chain.charter.fee_at(self.height())
    }

    pub(super) fn fee(&self) -> u64 {
        self.flat_fee().units().unsigned_abs()
    }

    /// The height by which `lifetime` will have passed. The next block may come at once.
    pub(super) fn expiry(&self, lifetime: Duration) -> Height {
        let blocks = lifetime.as_millis().div_ceil(self.chain.block_time.as_millis().max(1));
        (u128::from(self.height()) + blocks + 1).min(u128::from(HEIGHT_LIMIT - 1)) as Height
    }

    pub(super) fn planner(&self) -> Planner<'_> {
        Planner { pool: &self.notes.pool, fee: self.fee() }
    }

    pub(super) fn unlent(&self, asset: Asset) -> u128 {
        [Use::Free, Use::Busy, Use::Resting, Use::LastResort]
            .iter()
            .map(|usage| self.notes.pool.sum(*usage, asset))
            .sum()
    }

    pub(super) fn available(&self, asset: Asset) -> u128 {
        self.unlent(asset).saturating_sub(self.orders.committed(asset))
    }

    pub(super) fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    /// The leader of `exchange` and its term, if a stream to it is open.
    pub(super) fn leader(&self, exchange: ExchangeId) -> Option<(Stream, Term)> {
        let link = self.links.get(&exchange)?;
        Some((Stream { exchange, member: link.leader? }, link.term?))
    }

    pub(super) fn tell_leader(&mut self, exchange: ExchangeId, message: ToExchange) {
        if sets_quote(&message) {
            self.tell_leader_once_synced(exchange, message);
        } else if let Some((stream, _)) = self.leader(exchange) {
            self.outputs.push(Output::ToMember(stream, message));
        }
    }

    pub(super) fn tell_leader_once_synced(&mut self, exchange: ExchangeId, message: ToExchange) {
        if let Some((stream, _)) = self.leader(exchange) {
            self.journal.report(Output::ToMember(stream, message));
        }
    }
}

/// Only the folder knows a quote's request id. If it lost that of one which has traded, a repeat of
/// the call would trade the amount again.
fn sets_quote(message: &ToExchange) -> bool {
    match message {
        ToExchange::Open(open) => open.ticket().is_quote,
        ToExchange::Set(set) => set.total > 0,
        _ => false,
    }
}

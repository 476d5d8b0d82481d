//! Generated traffic in which one trader, whose funds are limited, is in every trade.
//!
//! The trader sees only what its desk shows. A trade that its available funds do not cover is turned
//! around, or else left out, unless the shape says that it is planned.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_desk::{CallId, Effect, Outcome, Placement, Quote, Status, Wish};
use veil_market::{Cause, Kind, Market, Side};
use veil_protocol::{Asset, SLOTS};

use crate::wishes::{FEE, UNIT, immediate, limit, quote, set};
use crate::world::{Answered, Device, World};

/// The whole tokens of the largest trade.
const LARGEST: u64 = 1000;
const BID: u64 = 1000;
const ASK: u64 = 1001;
/// Every market has this as its quote asset.
const HUB: Asset = Asset(1);
/// The busy trader's messages take this long each way.
const DISTANCE: Duration = Duration::from_millis(8);
/// About what an immediate order takes from there, if its note is ready.
pub const ROUND_TRIP: Duration = Duration::from_millis(20);
/// A wallet starts with a single note for each seven tokens, so waits count only after this.
const WARMING: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub role: Role,
    pub trades: usize,
    /// Trades a second.
    pub rate: f64,
    /// So many trades come at once.
    pub batch: usize,
    /// Their popularity follows Zipf's law.
    pub markets: u32,
    /// What the trader has of each market's base asset, and of the asset that they share, in largest trades.
    pub stock: u64,
    pub shared_stock: u64,
    pub sizes: Sizes,
    pub sides: Sides,
    /// Trades are chosen as if all earlier ones had been made, as in a trace of `veil load`. Each waits
    /// until the desk shows its funds, so a slow desk is offered as much as a quick one.
    pub is_planned: bool,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Role {
    /// It sends immediate orders.
    Taker,
    /// It quotes so many largest trades on each side, and sets a side again whenever that has traded.
    Maker(u64),
    /// It opens a brief quote for each trade, which is taken as soon as it stands.
    Dealer,
}

#[derive(Clone, Copy, Debug)]
pub enum Sizes {
    Equal,
    Uniform,
    /// Over three orders of magnitude, as in the reference traffic.
    LogUniform,
    /// One in fifty is the largest, and the others are a hundredth of that.
    RareGiants,
    /// They grow a hundredfold during the run.
    Growing,
}

#[derive(Clone, Copy, Debug)]
pub enum Sides {
    Random,
    /// So many trades in a row have one side.
    Runs(usize),
}

/// What a run has cost the busy trader.
pub struct Figures {
    pub trades: usize,
    /// The orders that did not fill in full.
    pub unfilled: usize,
    /// The busy trader's calls that were not done.
    pub failed: usize,
    /// Its moves for each trade, in the whole run and in the second half.
    pub moves: f64,
    pub late_moves: f64,
    /// The waits of its calls, in round trips.
    pub median_wait: f64,
    pub p99_wait: f64,
    pub longest_wait: f64,
    pub notes: usize,
    /// The processor time of its desk for each trade.
    pub busy: Duration,
}

struct Run {
    shape: Shape,
    rng: StdRng,
    world: World,
    trader: Device,
    other: Device,
    /// The busy trader's calls, each with when it was due and how much later it came.
    calls: Vec<(Duration, Duration, CallId)>,
    /// What it will hold once all planned trades are made, and those that wait for each asset.
    planned: BTreeMap<Asset, u64>,
    held: BTreeMap<Asset, VecDeque<Trade>>,
    takes: Vec<CallId>,
    /// A maker's latest call for each side that has traded since.
    settings: BTreeMap<(Market, bool), CallId>,
    /// A maker's sides that are to be set again, and how many of its fills it has read.
    stale: Vec<(Market, Side)>,
    fills_read: usize,
    /// A dealer's quotes that are opening, each with the order that is to take it.
    opening: Vec<(CallId, Placement)>,
}

/// The busy trader is on this `side`.
#[derive(Clone, Copy)]
struct Trade {
    number: usize,
    due: Duration,
    market: Market,
    side: Side,
    size: u64,
}

impl Shape {
    /// One hot market, with a hundred orders in flight.
    pub const HOT: Self = Self {
        role: Role::Taker,
        trades: 8000,
        rate: 5000.0,
        batch: 1,
        markets: 1,
        stock: 60,
        shared_stock: 60,
        sizes: Sizes::LogUniform,
        sides: Sides::Random,
        is_planned: false,
        seed: 1,
    };

    pub fn play(self) -> Figures {
        let mut run = Run::new(self);
        let (began, busy) = (run.world.now(), run.world.busy(run.trader));
        let mut moves = vec![run.moves()];
        for number in 0..self.trades {
            if number % self.batch == 0 {
                let gap = -(1.0 - run.rng.random::<f64>()).ln() * self.batch as f64 / self.rate;
                run.world.run(Duration::from_secs_f64(gap));
                run.set_stale_sides();
                run.take_open_quotes();
            }
            if number == self.trades / 2 {
                moves.push(run.moves());
            }
            run.trade(number);
            run.release();
        }
        while !(run.opening.is_empty() && run.held.is_empty()) {
            run.world.step();
            run.release();
            run.take_open_quotes();
        }
        run.figures(began, busy, &moves)
    }

    fn market(number: u32) -> Market {
        Market { base: Asset(HUB.0 + number as u16), quote: HUB }
    }
}

impl Run {
    fn new(shape: Shape) -> Self {
        let mut world = World::at_level(shape.seed, 1, 3);
        world.list_tokens(shape.markets as usize + 2);
        let rich = 1_000_000;
        let trader = fund(&mut world, shape.markets, shape.stock, shape.shared_stock);
        let other = fund(&mut world, shape.markets, rich, rich);
        world.set_distance(trader, DISTANCE);
        let mut run = Self {
            shape,
            rng: StdRng::seed_from_u64(shape.seed),
            world,
            trader,
            other,
            calls: Vec::new(),
            planned: BTreeMap::from_iter(funds(shape.markets, shape.stock, shape.shared_stock)),
            held: BTreeMap::new(),
            takes: Vec::new(),
            settings: BTreeMap::new(),
            stale: Vec::new(),
            fills_read: 0,
            opening: Vec::new(),
        };
        for market in (1..=shape.markets).map(Shape::market) {
            for (side, price) in [(Side::Buy, BID), (Side::Sell, ASK)] {
                let size = LARGEST * rich / 2 / u64::from(shape.markets);
                let wall = Placement { market, kind: Kind::PostOnly, ..limit(side, size, price) };
                let (device, wish) = match shape.role {
                    Role::Taker => (other, Wish::Place(wall)),
                    Role::Maker(amount) => (trader, setting(market, side, amount)),
                    Role::Dealer => continue,
                };
                let answered = run.world.ask(device, &format!("{market:?} {side:?}"), wish);
                assert!(is_done(&answered), "a side could not be opened");
            }
        }
        run.world.run(Duration::from_millis(500));
        run
    }

    fn moves(&self) -> usize {
        self.world.moves_of(self.trader)
    }

    fn trade(&mut self, number: usize) {
        let Shape { markets, trades, .. } = self.shape;
        let rank = f64::from(markets + 1).powf(self.rng.random()) as u32;
        let market = Shape::market(rank.min(markets));
        let part = match self.shape.sizes {
            Sizes::Equal => 0.2,
            Sizes::Uniform => self.rng.random(),
            Sizes::LogUniform => 0.001f64.powf(self.rng.random()),
            Sizes::RareGiants if self.rng.random_ratio(1, 50) => 1.0,
            Sizes::RareGiants => 0.01,
            Sizes::Growing => {
                0.01f64.powf(1.0 - number as f64 / trades as f64) * self.rng.random::<f64>()
            }
        };
        let size = ((part * LARGEST as f64) as u64).max(1);
        let side = match self.shape.sides {
            Sides::Random if self.rng.random() => Side::Buy,
            Sides::Runs(length) if (number / length).is_multiple_of(2) => Side::Buy,
            _ => Side::Sell,
        };
        let trade = |side| Trade { number, due: self.world.now(), market, side, size };
        let Some(trade) =
            [side, side.opposite()].map(trade).into_iter().find(|it| self.affords(it))
        else {
            return;
        };
        if !self.shape.is_planned {
            return self.send(trade);
        }
        let [(gives, given), (gets, got)] = trade.funds();
        *self.planned.entry(gives).or_default() -= given;
        *self.planned.entry(gets).or_default() += got;
        self.held.entry(gives).or_default().push_back(trade);
    }

    fn affords(&self, trade: &Trade) -> bool {
        // A maker's fills are under way for a while before its desk shows them.
        let spare = match self.shape.role {
            Role::Taker | Role::Dealer => 0,
            Role::Maker(amount) => 2 * amount * LARGEST,
        };
        let [(asset, amount), _] = Trade { size: trade.size + spare, ..*trade }.funds();
        match self.shape.is_planned {
            true => self.planned[&asset] >= amount,
            false => self.shows((asset, amount)),
        }
    }

    fn shows(&self, (asset, amount): (Asset, u64)) -> bool {
        self.world.desk(self.trader).balance(asset).available >= amount.into()
    }

    fn release(&mut self) {
        for (asset, mut trades) in std::mem::take(&mut self.held) {
            while let Some(trade) = trades.pop_front_if(|trade| self.shows(trade.funds()[0])) {
                self.send(trade);
            }
            self.held.extend((!trades.is_empty()).then_some((asset, trades)));
        }
    }

    fn send(&mut self, trade: Trade) {
        let Trade { number, due, market, side, size } = trade;
        let (taker, side) = match self.shape.role {
            Role::Taker => (self.trader, side),
            Role::Maker(_) => (self.other, side.opposite()),
            Role::Dealer => return self.open_brief_quote(trade),
        };
        let price = if side == Side::Buy { ASK } else { BID };
        let order = Placement { market, ..immediate(side, size, price) };
        let call = self.world.call(taker, &number.to_string(), Wish::Place(order));
        self.takes.push(call);
        if taker == self.trader {
            self.note_call(due, call);
        }
    }

    fn note_call(&mut self, due: Duration, call: CallId) {
        self.calls.push((due, self.world.now() - due, call));
    }

    /// Its taker takes one whole quote, which may be another of that side.
    fn open_brief_quote(&mut self, Trade { number, due, market, side, size }: Trade) {
        let price = if side == Side::Buy { BID } else { ASK };
        let usual = quote(side, size, price);
        let terms =
            Quote { market, limit: usual.price, fills: Some(1), lifetime_ms: 10_000, ..usual };
        let name = number.to_string();
        let call = self.world.call(self.trader, &name, set([(name.as_str(), Some(terms))]));
        self.note_call(due, call);
        let order =
            Placement { market, fills: Some(1), ..immediate(side.opposite(), LARGEST, price) };
        self.opening.push((call, order));
    }

    fn take_open_quotes(&mut self) {
        let answered = self.opening.extract_if(.., |(call, _)| self.world.answer(*call).is_some());
        for (CallId(number), order) in Vec::from_iter(answered) {
            self.takes.push(self.world.call(self.other, &number.to_string(), Wish::Place(order)));
        }
    }

    /// A side waits for the answer to its last setting.
    fn set_stale_sides(&mut self) {
        let Role::Maker(amount) = self.shape.role else { return };
        for fill in &self.world.fills(self.trader)[self.fills_read..] {
            let side = if fill.gave.asset == HUB { Side::Buy } else { Side::Sell };
            let place = (fill.market.expect("the desk knows its quotes"), side);
            if !self.stale.contains(&place) {
                self.stale.push(place);
            }
            self.fills_read += 1;
        }
        for (market, side) in std::mem::take(&mut self.stale) {
            let place = (market, side == Side::Buy);
            if self.settings.get(&place).is_some_and(|call| self.world.answer(*call).is_none()) {
                self.stale.push((market, side));
                continue;
            }
            let request_id = format!("setting {}", self.calls.len());
            let call = self.world.call(self.trader, &request_id, setting(market, side, amount));
            self.settings.insert(place, call);
            self.note_call(self.world.now(), call);
        }
    }

    fn figures(mut self, began: Duration, busy: Duration, moves: &[usize]) -> Figures {
        let answers =
            self.calls.iter().map(|(due, held, call)| (*due, *held, self.world.wait(*call)));
        let answers = Vec::from_iter(answers);
        let warm = answers.iter().filter(|(due, ..)| *due >= began + WARMING);
        let mut waits = Vec::from_iter(warm.map(|(_, held, answered)| *held + answered.after));
        waits.sort();
        let wait = |part: usize| waits[(waits.len() - 1) * part / 100].div_duration_f64(ROUND_TRIP);
        let is_filled = |answered: Answered| {
            let filled = Status::Ended(Some(Cause::Filled));
            let Outcome::Done(Effect::Order(order)) = answered.outcome else { return false };
            order.status == filled
                || (matches!(self.shape.role, Role::Dealer) && order.traded.fills > 0)
        };
        let trades = self.takes.len();
        let unfilled = self.takes.iter().filter(|call| !is_filled(self.world.wait(**call))).count();
        Figures {
            trades,
            unfilled,
            failed: answers.iter().filter(|(.., answered)| !is_done(answered)).count(),
            moves: (self.moves() - moves[0]) as f64 / trades as f64,
            late_moves: (self.moves() - moves[1]) as f64 / (trades / 2) as f64,
            median_wait: wait(50),
            p99_wait: wait(99),
            longest_wait: wait(100),
            notes: self.world.desk(self.trader).notes().count(),
            busy: (self.world.busy(self.trader) - busy) / trades as u32,
        }
    }
}

impl Trade {
    /// The most that the busy trader gives, and the least that it gets.
    fn funds(&self) -> [(Asset, u64); 2] {
        let base = (self.market.base, self.size * UNIT);
        match self.side {
            Side::Buy => [(HUB, self.size * ASK * UNIT), base],
            Side::Sell => [base, (HUB, self.size * BID * UNIT)],
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { trades, unfilled, failed, moves, late_moves, notes, busy, .. } = self;
        write!(
            f,
            "{trades} trades, {unfilled} unfilled, {failed} failed; waits {:.1}, {:.1} and {:.1}; \
             {moves:.3} moves, {late_moves:.3} late; {notes} notes; {} µs",
            self.median_wait,
            self.p99_wait,
            self.longest_wait,
            busy.as_micros()
        )
    }
}

fn funds(markets: u32, stock: u64, shared_stock: u64) -> Vec<(Asset, u64)> {
    let bases = (1..=markets).map(|number| (Shape::market(number).base, stock * LARGEST * UNIT));
    [(HUB, shared_stock * LARGEST * BID * UNIT)].into_iter().chain(bases).collect()
}

/// A trader whose deposits are as few as its tokens allow.
fn fund(world: &mut World, markets: u32, stock: u64, shared_stock: u64) -> Device {
    let tokens = funds(markets, stock, shared_stock);
    let mut notes = tokens.chunks(SLOTS - 1);
    let first = notes.next().expect("there is a market");
    let trader = world.trader(&[first, &[(FEE, 1000 * UNIT)]].concat());
    notes.for_each(|funds| world.deposit(trader, funds));
    trader
}

fn setting(market: Market, side: Side, amount: u64) -> Wish {
    let usual = quote(side, amount * LARGEST, if side == Side::Buy { BID } else { ASK });
    let terms = Quote { market, limit: usual.price, lifetime_ms: 600_000, ..usual };
    set([(format!("{} {side:?}", market.base.0).as_str(), Some(terms))])
}

fn is_done(answered: &Answered) -> bool {
    match &answered.outcome {
        Outcome::Done(Effect::Quotes(parts)) => matches!(parts[..], [Outcome::Done(_)]),
        outcome => matches!(outcome, Outcome::Done(_)),
    }
}

//! Two traders and two exchanges, and short ways to say what they do and hear.

use std::sync::Arc;
use std::time::Duration;

use veil_market::{
    Answer, Ask, Cause, Claim, Command, Decline, Era, Event, ExchangeId, FillFault, Kind,
    LimitOrder, MakerFill, Market, MemberId, Open, OperatorCommand, OrderId, Parcel, Rate, Reply,
    RequestFault, Row, RowId, Side, SignedRequest, Ticket,
};
use veil_orders::testing::{Committed, MemoryLog, MemoryRollup, Trader};
use veil_orders::{Fault, Input, Limits, Sender};
use veil_protocol::{Asset, Balances, HeldNote};

pub const HOME: ExchangeId = ExchangeId(1);
pub const OTHER: ExchangeId = ExchangeId(2);
pub const BASE: Asset = Asset(1);
pub const QUOTE: Asset = Asset(2);
pub const MARKET: Market = Market { base: BASE, quote: QUOTE };
pub const PRICE: u64 = 3;
pub const FUNDS: u64 = 1_000_000;
pub const ANN: usize = 0;
pub const BOB: usize = 1;
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Scene {
    pub log: MemoryLog,
    pub traders: [Trader; 2],
}

/// A signed order, and the note that it starts on.
#[derive(Clone)]
pub struct Order {
    pub open: Open,
    pub held: HeldNote,
    pub who: usize,
}

/// An event or a fault, without what no test here looks at.
#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    Open(OrderId),
    Ended(OrderId, Cause),
    Absent,
    Declined(Decline),
    Undecided,
    Done,
    Swept(u32),
    SweptBefore,
    Horizon(veil_market::Time),
    Page(usize, Option<OrderId>),
    Rejected(RequestFault),
    Moved,
    Traded,
    Refused(Option<RowId>, FillFault),
    Triggered,
    Break,
    Resumed,
    Fault(Fault),
}

pub fn limit(side: Side, size: u64, kind: Kind) -> LimitOrder {
    let price = Rate::new(PRICE.into(), 1).unwrap();
    LimitOrder { market: MARKET, side, size, price, kind, expiry: 1000 }
}

/// What `sender` hears of an entry.
pub fn seen_by(committed: &Committed, sender: Sender) -> Vec<Seen> {
    let seen = |event: &Event| {
        Some(match event {
            Event::Answer(Answer::Open(row)) => Seen::Open(row.ticket.id),
            Event::Answer(Answer::Ended(ended)) => Seen::Ended(ended.id, ended.cause),
            Event::Answer(Answer::Absent { .. }) => Seen::Absent,
            Event::Answer(Answer::Declined { reason, .. }) => Seen::Declined(reason.clone()),
            Event::Answer(Answer::Undecided { .. }) => Seen::Undecided,
            Event::Answer(Answer::Replied { reply, .. }) => match reply {
                Reply::Done => Seen::Done,
                Reply::Swept { orders, .. } => Seen::Swept(*orders),
                Reply::Horizon(time) => Seen::Horizon(*time),
                Reply::SweptBefore { .. } => Seen::SweptBefore,
                Reply::Page { rows, next } => Seen::Page(rows.len(), *next),
                Reply::Rejected(fault) => Seen::Rejected(*fault),
            },
            Event::Moved { .. } => Seen::Moved,
            Event::Traded(_) => Seen::Traded,
            Event::FillRefused { culprit, fault } => Seen::Refused(*culprit, *fault),
            Event::Triggered(_) => Seen::Triggered,
            Event::Break => Seen::Break,
            Event::Resumed => Seen::Resumed,
            _ => return None,
        })
    };
    let faults = committed.faults.iter().map(|(_, fault)| Seen::Fault(*fault));
    committed.events_for(sender).filter_map(seen).chain(faults).collect()
}

pub fn seen(committed: &Committed) -> Vec<Seen> {
    seen_by(committed, Sender::Exchange(HOME))
}

/// A match in which each maker sells this much to `taker` at [`PRICE`].
pub fn matching(taker: &Order, makers: &[(&Order, u64)]) -> Command {
    let fill = |(maker, size): &(&Order, u64)| MakerFill {
        maker: maker.row_id(),
        maker_gives: *size,
        taker_gives: size * PRICE,
    };
    Command::Match { taker: taker.row_id(), fills: makers.iter().map(fill).collect() }
}

impl Order {
    pub fn id(&self) -> OrderId {
        self.open.ticket.id
    }

    pub fn row_id(&self) -> RowId {
        self.open.ticket.row_id()
    }

    pub fn opening(&self) -> Command {
        Command::Open(self.open.clone().into())
    }

    pub fn declining(&self) -> Command {
        Command::Decline { ticket: Box::new(self.open.ticket), reason: Decline::Disconnected }
    }

    pub fn opened(&self) -> Seen {
        Seen::Open(self.id())
    }

    pub fn ended(&self, cause: Cause) -> Seen {
        Seen::Ended(self.id(), cause)
    }

    pub fn not_open(&self) -> Seen {
        Seen::Refused(Some(self.row_id()), FillFault::NotOpen)
    }

    pub fn beyond_terms(&self) -> Seen {
        Seen::Refused(Some(self.row_id()), FillFault::BeyondTerms)
    }
}

impl Scene {
    pub fn new() -> Self {
        Self::within(Limits::default())
    }

    pub fn within(limits: Limits) -> Self {
        let log = MemoryLog::new(MemoryRollup::default(), limits);
        let mut scene =
            Self { traders: [1, 2].map(|number| Trader::new(number, log.chain())), log };
        scene.claim(HOME);
        scene.claim(OTHER);
        scene
    }

    pub fn claim(&mut self, exchange: ExchangeId) -> Committed {
        self.log.commit([Input::Claim(Claim { exchange, member: MemberId(1) })])
    }

    /// A live note with [`FUNDS`] of each token.
    pub fn note(&mut self, who: usize) -> HeldNote {
        let balances = Balances::of(FUNDS, &[(BASE, FUNDS), (QUOTE, FUNDS)]).unwrap();
        let held = self.traders[who].note(balances);
        self.log.deposit(&held.note);
        held
    }

    pub fn sign_on(
        &mut self,
        who: usize,
        held: &HeldNote,
        order: LimitOrder,
        edit: impl FnOnce(&mut Ticket),
    ) -> Order {
        let mut ticket = self.traders[who].ticket(HOME, order, self.log.table.moment());
        edit(&mut ticket);
        Order { open: self.traders[who].sign(ticket, held), held: held.clone(), who }
    }

    pub fn sign(&mut self, who: usize, order: LimitOrder, edit: impl FnOnce(&mut Ticket)) -> Order {
        let held = self.note(who);
        self.sign_on(who, &held, order, edit)
    }

    /// Signs Ann's resting order to sell 10.
    pub fn maker(&mut self, edit: impl FnOnce(&mut Ticket)) -> Order {
        self.sign(ANN, limit(Side::Sell, 10, Kind::PostOnly), edit)
    }

    /// Signs Bob's immediate order to buy 10.
    pub fn taker(&mut self, edit: impl FnOnce(&mut Ticket)) -> Order {
        self.sign(BOB, limit(Side::Buy, 10, Kind::ImmediateOrCancel), edit)
    }

    pub fn open_maker(&mut self, edit: impl FnOnce(&mut Ticket)) -> Order {
        let order = self.maker(edit);
        self.open(order)
    }

    pub fn open_taker(&mut self, edit: impl FnOnce(&mut Ticket)) -> Order {
        let order = self.taker(edit);
        self.open(order)
    }

    #[track_caller]
    pub fn open(&mut self, order: Order) -> Order {
        let seen = self.send_from(order.open.ticket.exchange, [order.opening()]);
        assert!(seen.contains(&order.opened()), "{seen:?}");
        order
    }

    /// Signs an order like `old` that replaces it, on the note that `old` has come to.
    pub fn replacement(&mut self, old: &Order, edit: impl FnOnce(&mut Ticket)) -> Order {
        let held = self.latest_note(old);
        self.sign_on(old.who, &held, old.open.ticket.order, |ticket| {
            ticket.replaces = Some(old.id());
            edit(ticket);
        })
    }

    /// Follows the order's fills from its owner's seed and what they posted.
    pub fn latest_note(&self, order: &Order) -> HeldNote {
        let (mut held, seed) = (order.held.clone(), &self.traders[order.who].seed);
        while let Some((posted, _)) = self.log.spender(&held.nullifier()) {
            let follow = |leg| seed.follow(&self.log.chain(), &held, leg);
            held = posted.legs().iter().find_map(follow).unwrap().successor;
        }
        held
    }

    pub fn row(&self, order: &Order) -> Row {
        self.log.table.row(&order.row_id()).expect("the order is open")
    }

    /// The next parcel of the exchange's latest term.
    pub fn parcel(
        &self,
        exchange: ExchangeId,
        commands: impl IntoIterator<Item = Command>,
    ) -> Parcel {
        let lead = self.log.table.lead(exchange).unwrap();
        Parcel { exchange, term: lead.term, first: lead.next, commands: Vec::from_iter(commands) }
    }

    pub fn send(&mut self, commands: impl IntoIterator<Item = Command>) -> Vec<Seen> {
        self.send_from(HOME, commands)
    }

    pub fn send_from(
        &mut self,
        exchange: ExchangeId,
        commands: impl IntoIterator<Item = Command>,
    ) -> Vec<Seen> {
        let committed = self.log.send(self.parcel(exchange, commands)).unwrap();
        seen_by(&committed, Sender::Exchange(exchange))
    }

    /// Has a new taker buy one unit of `maker`, and returns what became of that fill.
    pub fn take_one(&mut self, maker: &Order) -> Seen {
        let taker = self.open_taker(|_| {});
        let seen = self.send([matching(&taker, &[(maker, 1)])]);
        seen.into_iter().find(|seen| matches!(seen, Seen::Traded | Seen::Refused(..))).unwrap()
    }

    pub fn signed(&mut self, who: usize, ask: Ask) -> Arc<SignedRequest> {
        self.traders[who].request(ask, self.log.table.moment())
    }

    /// Sends a request through a gateway.
    pub fn ask(&mut self, who: usize, ask: Ask) -> Vec<Seen> {
        let request = self.signed(who, ask);
        self.resend(&request)
    }

    pub fn resend(&mut self, request: &Arc<SignedRequest>) -> Vec<Seen> {
        seen_by(&self.log.request(self.for_gateway(request)).unwrap(), Sender::Gateway)
    }

    pub fn for_gateway(&self, signed: &Arc<SignedRequest>) -> veil_market::GatewayRequest {
        let trader = self.traders.iter().find(|trader| trader.key == signed.request.trader);
        trader.expect("it is one of the scene's traders").for_gateway(signed.clone())
    }

    pub fn cancel(&mut self, order: &Order) -> Vec<Seen> {
        self.ask(order.who, Ask::Cancel(vec![order.id()]))
    }

    pub fn wait(&mut self, span: Duration) -> Vec<Seen> {
        seen(&self.log.wait(span))
    }

    /// Waits until the log has forgotten all that has ended, on disk too.
    pub fn forget(&mut self) {
        self.wait(61 * SECOND);
        self.log.rollup.outcomes.clear();
    }

    pub fn operate(&mut self, command: OperatorCommand) -> Vec<Seen> {
        seen(&self.log.commit([Input::Operator(command)]))
    }

    /// Cuts the power, and has the home exchange claim a term afterwards.
    pub fn cut_power(&mut self, era: u64) {
        assert_eq!(seen(&self.log.cut_power(Era(era))), [Seen::Break]);
        self.claim(HOME);
    }
}

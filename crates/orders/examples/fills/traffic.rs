//! Parcels as a follower reads them from the log. It checks no signatures, so all orders share one.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use veil_market::{
    Command, ExchangeId, Kind, LimitOrder, MakerFill, Market, Moment, Open, OrderId, Rate, Side,
    TICKET_LIFETIME, Term, Ticket, Time,
};
use veil_orders::testing::{MemoryRollup, Trader};
use veil_orders::{Input, Table};
use veil_protocol::{
    Asset, Balances, Element, Elements, Fee, Fill, Note, NoteHead, PublicKey, Refusal, Rules, Run,
    SignedStandingOrder, StandingOrder, hash_of,
};

use crate::rollup::Indexes;

pub const EXCHANGE: ExchangeId = ExchangeId(1);
const MARKET: Market = Market { base: Asset(1), quote: Asset(2) };
const TRADERS: u64 = 400_000;
const BUSY_ROWS: f64 = 2000.0;

/// Which resting orders fill. Replacements are always spread over all of them.
#[derive(Clone, Copy)]
pub enum Makers {
    /// Each is as likely, which is the worst case for the processor's cache.
    Any,
    /// Those of a few, by Zipf's law, so that one often fills twice in an entry.
    Busy,
}

pub struct Traffic {
    rules: Rules,
    term: Term,
    commands: u64,
    /// A seller's and a buyer's order, from which all others are made.
    samples: [Open; 2],
    resting: Vec<Resting>,
    /// Tenths of a replacement.
    owed: usize,
    rng: StdRng,
}

struct Resting {
    open: Arc<Open>,
    fills: u32,
    balances: Balances,
    /// The number of the first command of the parcel that last filled it.
    filled_in: u64,
}

impl Traffic {
    pub fn new(term: Term) -> Self {
        let rules = MemoryRollup::default().rules;
        let mut trader = Trader::new(0, rules.chain);
        let funds = Balances::of(1 << 20, &[(MARKET.base, 1 << 50), (MARKET.quote, 1 << 50)]);
        let orders =
            [(Side::Sell, 1 << 40, Kind::PostOnly), (Side::Buy, 10, Kind::ImmediateOrCancel)];
        let samples = orders.map(|(side, size, kind)| {
            let price = Rate::new(1, 1).expect("it is a price");
            let order = LimitOrder { market: MARKET, side, size, price, kind, expiry: 0 };
            let ticket = trader.ticket(
                EXCHANGE,
                order,
                Moment { era: term.era, time: term.began, height: 0 },
            );
            let held = trader.note(funds.expect("they fit"));
            trader.sign(ticket, &held)
        });
        let rng = StdRng::seed_from_u64(1);
        Self { rules, term, commands: 0, samples, resting: Vec::new(), owed: 0, rng }
    }

    pub fn resting(&mut self, count: usize, now: Time, rollup: &mut Indexes) -> Input {
        let mut commands = Vec::new();
        for _ in 0..count {
            let open = self.new_order(0, now, rollup);
            commands.push(Command::Open(open.clone().into()));
            self.resting.push(Resting { balances: open.balances, open, fills: 0, filled_in: 0 });
        }
        self.parcel(commands)
    }

    pub fn trading(
        &mut self,
        fills: usize,
        makers: Makers,
        now: Time,
        rollup: &mut Indexes,
    ) -> Input {
        let mut commands = Vec::new();
        for _ in 0..fills {
            let maker = match makers {
                Makers::Any => self.rng.random_range(0..self.resting.len()),
                Makers::Busy => BUSY_ROWS.powf(self.rng.random()) as usize,
            };
            let taker = self.new_order(1, now, rollup);
            let fills = vec![self.fill(maker)];
            commands.extend([
                Command::Open(taker.clone().into()),
                Command::Match { taker: taker.ticket.row_id(), fills },
            ]);
            self.owed += 7;
            while self.owed >= 10 {
                let old = self.rng.random_range(0..self.resting.len());
                if self.resting[old].filled_in != self.commands {
                    commands.push(self.replace(old, now));
                    self.owed -= 10;
                }
            }
        }
        self.parcel(commands)
    }

    /// Compares some rows with what their owners expect.
    pub fn check(&mut self, table: &Table) {
        for resting in self.resting.sample(&mut self.rng, 100) {
            let row = table.row(&resting.open.ticket.row_id()).expect("it rests");
            assert!(row.progress.note == resting.note().commitment());
        }
    }

    fn fill(&mut self, maker: usize) -> MakerFill {
        let resting = &mut self.resting[maker];
        let fill = Fill { give: 10, get: 10, fee: Fee::ZERO };
        (_, resting.balances) =
            resting.open.signed.order.terms.fill(&resting.balances, fill).expect("it fits");
        resting.fills += 1;
        resting.filled_in = self.commands;
        MakerFill { maker: resting.open.ticket.row_id(), maker_gives: 10, taker_gives: 10 }
    }

    fn replace(&mut self, old: usize, now: Time) -> Command {
        let (ticket, note) = (self.resting[old].open.ticket, self.resting[old].note());
        let open = self.order(0, Ticket { replaces: Some(ticket.id), ..ticket }, note, now);
        self.resting[old] =
            Resting { open: open.clone(), fills: 0, balances: note.balances, filled_in: 0 };
        Command::Open(open.into())
    }

    fn new_order(&mut self, sample: usize, now: Time, rollup: &mut Indexes) -> Arc<Open> {
        let Open { ticket, balances, ref signed, .. } = self.samples[sample];
        let head = signed.order.head;
        let note =
            Note { head: NoteHead { key: PublicKey::of_name(&self.elements()), ..head }, balances };
        rollup.create(note.commitment());
        let trader = PublicKey(hash_of("trader", &self.rng.random_range(0..TRADERS)));
        self.order(sample, Ticket { trader, may_self_trade: true, ..ticket }, note, now)
    }

    /// A resting order lasts for hours, and an immediate one for two seconds.
    fn order(&mut self, sample: usize, mut ticket: Ticket, note: Note, now: Time) -> Arc<Open> {
        let seconds = if sample == 0 { self.rng.random_range(3600..86_400) } else { 2 };
        ticket.id = OrderId(self.rng.random());
        ticket.note = note.head.posted_key();
        ticket.as_of = now;
        ticket.open_by = now + TICKET_LIFETIME;
        ticket.deadline = now + Duration::from_secs(seconds);
        ticket.order.expiry = 200 + seconds as u32 / 12;
        let run = Run(self.elements());
        let SignedStandingOrder { ref order, signature } = self.samples[sample].signed;
        let terms = ticket.terms(&note.balances, order.terms.give_slot, order.terms.get_slot);
        let (terms, hash) = (terms.expect("the note fits"), ticket.hash(&self.rules.chain));
        let order = StandingOrder { head: note.head, terms, run, ticket: hash, ..*order };
        let signed = SignedStandingOrder { order, signature };
        Arc::new(Open { ticket, signed, balances: note.balances, blind: None, funding_move: None })
    }

    fn elements<const N: usize>(&mut self) -> Elements<N> {
        Elements(std::array::from_fn(|_| Element::new(self.rng.random_range(0..1 << 30))))
    }

    /// Only decoding gives a parcel whose signatures nobody has checked.
    fn parcel(&mut self, commands: Vec<Command>) -> Input {
        let (first, commands) = (self.commands, Vec::from_iter(commands.into_iter().map(Some)));
        self.commands += commands.len() as u64;
        let bytes =
            borsh::to_vec(&(EXCHANGE, self.term, first, commands, self.rules, None::<Refusal>));
        Input::Parcel(borsh::from_slice(&bytes.expect("memory works")).expect("it is a parcel"))
    }
}

impl Resting {
    fn note(&self) -> Note {
        let order = &self.open.signed.order;
        Note { head: order.step(order.first_step() + self.fills).head, balances: self.balances }
    }
}

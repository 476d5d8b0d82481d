//! The engine and its journal, against an operator in memory that applies the protocol's own checks.

mod crashes;
mod matching;
mod refusals;

use std::collections::{HashMap, HashSet, VecDeque};

use veil_api::exchange::{
    Ending, Kind, LimitOrder, Market, OrderId, Placement, Rate, Rejection, Report, Side,
};
use veil_protocol::{
    Action, Asset, Balances, Commitment, Nullifier, PostedAction, Promise, PublicKey, Receipt,
    Refusal, Seed,
};
use veil_wallet::{OwnedNote, Rollup, sign_chain};

use crate::engine::{Command, Engine, OrderKey};
use crate::journal::Journal;

const MARKET: Market = Market { base: Asset(2), quote: Asset(1) };
const FUNDS: u64 = 1 << 40;
const EXPIRY: u32 = 100;

struct World {
    rollup: Rollup,
    engine: Engine,
    journal: Option<Journal>,
    sent: VecDeque<Action>,
    live: HashSet<Commitment>,
    spent: HashMap<Nullifier, Option<(PostedAction, Receipt)>>,
    notes: Vec<OwnedNote>,
    receipts: u64,
}

fn limit(side: Side, size: u64, price: u128) -> LimitOrder {
    let price = Rate::new(price, 1).unwrap();
    LimitOrder { market: MARKET, side, size, price, kind: Kind::GoodTillTime, expiry: EXPIRY }
}

fn sell(size: u64, price: u128) -> LimitOrder {
    limit(Side::Sell, size, price)
}

fn buy(size: u64, price: u128) -> LimitOrder {
    limit(Side::Buy, size, price)
}

fn seed(trader: u8) -> Seed {
    Seed::from_entropy(&[trader])
}

impl World {
    fn new() -> Self {
        let rollup = Rollup::new(veil_testkit::chain::genesis());
        let engine = Engine::new(rollup.genesis().rules());
        let (journal, sent, live, spent, notes, receipts) = Default::default();
        Self { rollup, engine, journal, sent, live, spent, notes, receipts }
    }

    /// Signs `order` on a new note. Its id is that note's index.
    fn sign(&mut self, trader: u8, order: LimitOrder, links: usize) -> Placement {
        let (seed, id) = (seed(trader), self.notes.len() as u64);
        let balances = Balances::of(FUNDS, &[(MARKET.base, FUNDS), (MARKET.quote, FUNDS)]).unwrap();
        let name = (&PublicKey([trader; 32]), id, 0);
        let note = OwnedNote::to_deposit(&seed, self.rollup.chain(), name, balances);
        self.live.insert(note.note().commitment());
        let chain = sign_chain(&seed, &self.rollup, &note, order, links).unwrap();
        self.notes.push(note);
        Placement { id: OrderId(id), replaces: None, chain }
    }

    fn hand_in(&mut self, trader: u8, placement: Placement) -> Result<OrderKey, Rejection> {
        let key = OrderKey { trader: PublicKey([trader; 32]), id: placement.id };
        self.apply(Command::Place { trader: key.trader, placement: placement.into() }).map(|()| key)
    }

    /// Places an order, and leaves its matches unanswered.
    fn place(&mut self, trader: u8, order: LimitOrder) -> OrderKey {
        let placement = self.sign(trader, order, 16);
        self.hand_in(trader, placement).unwrap()
    }

    /// Places an order, and answers every match.
    fn trade(&mut self, trader: u8, order: LimitOrder) -> OrderKey {
        let key = self.place(trader, order);
        self.settle();
        key
    }

    fn apply(&mut self, command: Command) -> Result<(), Rejection> {
        if let Some(journal) = &mut self.journal {
            journal.add(&command);
            journal.sync().unwrap();
        }
        let result = self.engine.apply(command);
        self.sent.extend(self.engine.take_effects().actions);
        result
    }

    fn settle(&mut self) {
        while self.answer_one() {}
    }

    fn answer_one(&mut self) -> bool {
        let Some(action) = self.sent.pop_front() else { return false };
        let answer = self.execute(action);
        self.apply(Command::Answer(answer)).is_ok()
    }

    fn refuse_one(&mut self, refusal: Refusal) {
        self.sent.pop_front().unwrap();
        self.apply(Command::Answer(Err(refusal))).unwrap();
    }

    /// Panics on an action that breaks a signed order.
    fn execute(&mut self, action: Action) -> Result<Receipt, Refusal> {
        let checked = action.check(&self.rollup.genesis().rules()).unwrap();
        let posted = *checked.posted();
        for (spend, leg) in checked.spends().iter().zip(0..) {
            match self.spent.get(&spend.nullifier) {
                Some(Some((before, receipt))) if *before == posted => return Ok(receipt.clone()),
                Some(_) => return Err(Refusal::Spent { leg }),
                None => {}
            }
        }
        let mut inputs = checked.spends().iter().map(|spend| spend.input.unwrap());
        if let Some(leg) = inputs.position(|input| !self.live.contains(&input)) {
            return Err(Refusal::UnknownNote { leg: leg as u8 });
        }
        let promise = Promise::new(self.receipts, 0, 0, 0, &posted);
        let receipt = promise.sign(self.rollup.chain(), &veil_testkit::chain::key("receipts"));
        self.receipts += 1;
        for leg in posted.legs() {
            self.spent.insert(leg.nullifier(), Some((posted, receipt.clone())));
            self.live.insert(leg.commitment);
        }
        Ok(receipt)
    }

    /// Spends the order's first note behind the exchange's back, unless a fill already has.
    fn spend_elsewhere(&mut self, key: OrderKey) {
        self.spent.entry(self.notes[key.id.0 as usize].nullifier()).or_insert(None);
    }

    fn report(&self, key: OrderKey) -> Report {
        self.engine.report(&key).expect("the order has come to rest").unwrap()
    }

    fn ending(&self, key: OrderKey) -> Option<Ending> {
        self.report(key).ending
    }

    /// The size and value of each fill.
    fn fills(&self, key: OrderKey) -> Vec<(u64, u64)> {
        self.engine.fills(&key, 0).unwrap().iter().map(|fill| (fill.size, fill.value)).collect()
    }
}

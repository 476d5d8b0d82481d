//! The engine, against an operator in memory that applies the protocol's own checks.

mod crashes;
mod early_fills;
mod honesty;
mod leases;
mod legacy;
mod lifetimes;
mod matching;
mod pauses;
mod refusals;
mod replacing;
mod repricing;
mod rules;
mod runs;
mod sweeps;

use std::collections::{HashMap, HashSet, VecDeque};

use veil_api::exchange::{
    Conditions, Ending, Kind, LeaseId, LimitOrder, Market, OrderId, Placement, Rate, Rejection,
    Renewal, Report, Side,
};
use veil_protocol::{
    Action, Asset, Balances, Breach, Commitment, Nullifier, PostedAction, Promise, PublicKey,
    Receipt, Refusal, Rules, Seed,
};
use veil_wallet::{OwnedNote, Rollup, sign_chain};

use crate::engine::{
    Command, Effects, Engine, Guards, MatchId, OperatorStatus, OrderKey, Receipted, Step, Swap,
};

const MARKET: Market = Market { base: Asset(2), quote: Asset(1) };
const FUNDS: u64 = 1 << 40;
const EXPIRY: u32 = 100;

struct World {
    rollup: Rollup,
    engine: Engine,
    sent: VecDeque<(MatchId, Action)>,
    /// Of every command.
    effects: Vec<Effects>,
    live: HashSet<Commitment>,
    spent: HashMap<Nullifier, Option<(PostedAction, Receipt)>>,
    notes: Vec<OwnedNote>,
    receipts: u64,
    rules: Rules,
    has_forgeries: bool,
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

/// The same wish with the market named the other way round, for `size` of the new base asset.
fn turned_round(order: LimitOrder, size: u64) -> LimitOrder {
    let market = Market { base: order.market.quote, quote: order.market.base };
    LimitOrder { market, side: order.side.opposite(), size, price: order.price.inverse(), ..order }
}

fn sent(swap: Swap) -> (MatchId, Action) {
    // The leader works this out before any answer, so no link may make it panic.
    let _ = swap.posted();
    (swap.id, swap.action())
}

fn seed(trader: u8) -> Seed {
    Seed::from_entropy(&[trader])
}

impl World {
    fn new() -> Self {
        let rollup = Rollup::new(veil_testkit::chain::genesis());
        let mut engine = Engine::new(rollup.genesis());
        engine.apply(Command::Lead { reign: 0, is_copy: false }).unwrap();
        let (sent, effects, live, spent, notes, receipts, has_forgeries) = Default::default();
        let rules = rollup.genesis().rules();
        Self { rollup, engine, sent, effects, live, spent, notes, receipts, rules, has_forgeries }
    }

    /// Signs `order` on a new note. Its id is that note's index.
    fn sign(&mut self, trader: u8, order: LimitOrder, links: usize) -> Placement {
        let (seed, id) = (seed(trader), self.notes.len() as u64);
        let balances = Balances::of(FUNDS, &[1, 2, 3].map(|asset| (Asset(asset), FUNDS))).unwrap();
        let name = (&PublicKey([trader; 32]), id, 0);
        let note = OwnedNote::to_deposit(&seed, &self.rollup, name, balances);
        self.live.insert(note.note().commitment());
        let chain = sign_chain(&seed, &self.rollup, &note, order, links).unwrap();
        self.notes.push(note);
        Placement { id: OrderId(id), replaces: None, chain }
    }

    fn hand_in(&mut self, trader: u8, placement: Placement) -> Result<OrderKey, Rejection> {
        self.hand_in_with(trader, placement, Conditions::default())
    }

    fn hand_in_with(
        &mut self,
        trader: u8,
        placement: Placement,
        conditions: Conditions,
    ) -> Result<OrderKey, Rejection> {
        let key = OrderKey { trader: PublicKey([trader; 32]), id: placement.id };
        let (trader, placement, fee) = (key.trader, placement.into(), self.rollup.genesis().fee);
        self.take_step(trader, None, Step::Place(placement, conditions, fee)).map(|_| key)
    }

    /// Places an order with so many links, and answers every match.
    fn trade_with(&mut self, trader: u8, order: LimitOrder, links: usize) -> OrderKey {
        let placement = self.sign(trader, order, links);
        let key = self.hand_in(trader, placement).unwrap();
        self.settle();
        key
    }

    /// New links, on a new note, for what is left of the order.
    fn renewal(&mut self, key: OrderKey, links: usize) -> Renewal {
        let Report { order, filled, fills, .. } = self.report(key);
        let rest = LimitOrder { size: order.size - filled, ..order };
        Renewal {
            id: key.id,
            after_fills: fills,
            chain: self.sign(key.trader.0[0], rest, links).chain,
        }
    }

    fn renew(&mut self, key: OrderKey, renewal: Renewal) -> Result<(), Rejection> {
        let (renewal, fee) = (renewal.into(), self.rollup.genesis().fee);
        self.take_step(key.trader, None, Step::Renew(renewal, fee))?;
        self.settle();
        Ok(())
    }

    /// The operator is at `height`, and takes trades.
    fn observe(&mut self, height: u32) {
        let status = OperatorStatus { height, accepting: true, fee: self.rollup.genesis().fee };
        self.apply(Command::Status(status)).unwrap();
    }

    /// The best bid and ask, which must be whole.
    fn shown(&self) -> [Option<u64>; 2] {
        let prices = self.engine.prices(MARKET);
        [prices.bid, prices.ask].map(|price| Some(price?.lot_value()))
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

    fn apply(&mut self, command: Command) -> Result<Vec<OrderId>, Rejection> {
        let result = self.engine.apply(command);
        let effects = self.effects.push_mut(self.engine.take_effects());
        self.sent.extend(effects.swaps.iter().cloned().map(sent));
        result
    }

    fn take_step(
        &mut self,
        trader: PublicKey,
        lease: Option<LeaseId>,
        step: Step,
    ) -> Result<(), Rejection> {
        self.take_guarded(trader, Guards { lease, sweep: None }, step)
    }

    fn take_guarded(
        &mut self,
        trader: PublicKey,
        guards: Guards,
        step: Step,
    ) -> Result<(), Rejection> {
        self.apply(Command::Steps { trader, guards, steps: vec![step] }).unwrap();
        self.effects.last().unwrap().steps[0].clone()
    }

    fn settle(&mut self) {
        while self.answer_one() {}
    }

    fn answer_one(&mut self) -> bool {
        let Some((id, action)) = self.sent.pop_front() else { return false };
        let answer = self.execute(action);
        self.apply(Command::Answer(id, answer)).is_ok()
    }

    fn refuse_one(&mut self, refusal: Refusal) {
        let (id, _) = self.sent.pop_front().unwrap();
        self.apply(Command::Answer(id, Err(refusal))).unwrap();
    }

    /// Panics on an action that breaks a signed order, or that gives nothing.
    fn execute(&mut self, action: Action) -> Result<Box<Receipted>, Refusal> {
        assert!(matches!(&action, Action::Swap { first, .. } if first.give > 0 && first.get > 0));
        let checked = match action.check(&self.rules) {
            Err(breach @ (Breach::Unsigned | Breach::WidePad | Breach::KeyTooNew))
                if self.has_forgeries =>
            {
                return Err(breach.into());
            }
            checked => checked.unwrap(),
        };
        let posted = *checked.posted();
        let legs = [0, 1].map(|leg| posted.legs()[leg]);
        for (spend, leg) in checked.spends().iter().zip(0..) {
            match self.spent.get(&spend.nullifier) {
                Some(Some((before, receipt))) if *before == posted => {
                    return Ok(Receipted { receipt: receipt.clone(), legs }.into());
                }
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
        Ok(Receipted { receipt, legs }.into())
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

//! Makers and takers who trade only with each other, and sign far ahead of the log's answers.

use std::sync::Arc;

use rand::prelude::*;
use veil_chain::{Call, DEPOSIT_NOTES_MAX, NewNote, Transaction};
use veil_market::{
    Command, ExchangeId, FundingMove, Kind, LimitOrder, MakerFill, Moment, Open, Rate, Side, Ticket,
};
use veil_orders::testing::{Dealers, Trader};
use veil_protocol::{Balances, Fee, Fill, HeldNote, KeyKind, Note, Nullifier, Rules, SealingKey};

const FUNDS: u64 = 1 << 30;
const LOT: u64 = 10;
/// A note is used again only after this many fills, by when the log has judged the one that made it.
const TAKERS: usize = 4096;
const REPLACEMENTS_PER_FILL: f64 = 0.7;
const BUSY_MAKERS: f64 = 1000.0;

pub struct Dealer {
    exchange: ExchangeId,
    rules: Rules,
    traders: Vec<Trader>,
    /// The takers come first.
    seats: Vec<Seat>,
    fills: usize,
    rng: StdRng,
}

struct Seat {
    held: HeldNote,
    order: Option<Arc<Open>>,
    /// The number of fills from which its order may be replaced.
    free_from: usize,
}

impl Dealer {
    /// Also returns the transactions that fund it.
    pub fn new(exchange: ExchangeId, rules: Rules, makers: usize) -> (Self, Vec<Transaction>) {
        let mut rng = StdRng::seed_from_u64(rand::random());
        let assets = [Dealers::MARKET.base, Dealers::MARKET.quote].map(|asset| (asset, FUNDS));
        let balances = Balances::of(FUNDS, &assets).expect("three assets fit");
        let (mut traders, mut seats, mut funding) = (Vec::new(), Vec::new(), Vec::new());
        while seats.len() < TAKERS + makers.max(TAKERS) {
            let trader = Trader::new(rng.random(), rules.chain);
            let mut notes = Vec::new();
            for index in 0..DEPOSIT_NOTES_MAX {
                let origin = Nullifier::of_deposit(&trader.key, 1, index as _);
                let keys = trader.seed.deposit_keys(&rules.chain, KeyKind::Schnorr, &origin);
                let note = Note { head: keys.head(origin), balances };
                notes.push(NewNote { lock: note.head.lock(), balances });
                seats.push(Seat { held: HeldNote::plain(keys, note), order: None, free_from: 0 });
            }
            let total = balances.held().map(|slot| (slot.asset, slot.amount * notes.len() as u64));
            let calls = [Call::Faucet(total.collect()), Call::Deposit(notes)];
            let key = trader.seed.account_key();
            let sign = |(nonce, call)| Transaction::sign(&key, &rules.chain, nonce, call);
            funding.extend((0..).zip(calls).map(sign));
            traders.push(trader);
        }
        (Self { exchange, rules, traders, seats, fills: 0, rng }, funding)
    }

    /// One of each deposit.
    pub fn notes(&self) -> impl Iterator<Item = Note> {
        self.seats.iter().step_by(DEPOSIT_NOTES_MAX).map(|seat| seat.held.note)
    }

    pub fn makers(&self) -> std::ops::Range<usize> {
        TAKERS..self.seats.len()
    }

    /// Opens or replaces the order of this maker.
    pub fn quote(&mut self, maker: usize, now: Moment) -> Command {
        Command::Open(self.order(maker, Side::Sell, FUNDS / 4, Kind::PostOnly, now).into())
    }

    /// An immediate order, its fill, and perhaps a replacement. A few makers get most fills.
    /// This share of the immediate orders has a move, which is sealed to `move_key`.
    pub fn trade(&mut self, now: Moment, moves: f64, move_key: SealingKey) -> Vec<Command> {
        let taker = self.fills % TAKERS;
        let maker = TAKERS + BUSY_MAKERS.powf(self.rng.random()) as usize;
        self.fills += 1;
        let funding_move = self.rng.random_bool(moves).then(|| self.split(taker, move_key));
        let open = self.order(taker, Side::Buy, LOT, Kind::ImmediateOrCancel, now);
        let open = Open { funding_move, ..Arc::unwrap_or_clone(open) };
        let fill = MakerFill {
            maker: self.fill(maker, Fee::ZERO).row_id(),
            maker_gives: LOT,
            taker_gives: LOT,
        };
        let taker = self.fill(taker, self.rules.fee).row_id();
        let mut commands =
            vec![Command::Open(open.into()), Command::Match { taker, fills: vec![fill] }];
        if self.rng.random_bool(REPLACEMENTS_PER_FILL) {
            let first = self.rng.random_range(self.makers());
            let mut makers = (first..self.seats.len()).chain(self.makers());
            let free = makers.find(|maker| self.seats[*maker].free_from <= self.fills);
            commands.extend(free.map(|maker| self.quote(maker, now)));
        }
        commands
    }

    /// The seat goes on with the rest of its note.
    fn split(&mut self, seat: usize, move_key: SealingKey) -> FundingMove {
        let (trader, held) =
            (&mut self.traders[seat / DEPOSIT_NOTES_MAX], &mut self.seats[seat].held);
        let action;
        (action, [*held, _]) = trader.split(held, (Dealers::MARKET.base, 1), &self.rules);
        FundingMove::Sealed(move_key.seal_action(&action).expect("the key is strong"))
    }

    fn order(&mut self, seat: usize, side: Side, size: u64, kind: Kind, now: Moment) -> Arc<Open> {
        let trader = &mut self.traders[seat / DEPOSIT_NOTES_MAX];
        let seat = &mut self.seats[seat];
        let price = Rate::new(1, 1).expect("it is a price");
        let limit = LimitOrder {
            market: Dealers::MARKET,
            side,
            size,
            price,
            kind,
            expiry: now.height + 7200,
        };
        let old = seat.order.as_ref().filter(|_| kind == Kind::PostOnly);
        let ticket = Ticket {
            replaces: old.map(|old| old.ticket.id),
            ..trader.ticket(self.exchange, limit, now)
        };
        seat.order.insert(trader.sign(ticket, &seat.held).into()).clone()
    }

    fn fill(&mut self, seat: usize, fee: Fee) -> Ticket {
        let Seat { held, order, free_from } = &mut self.seats[seat];
        let open = order.as_ref().expect("it has an order");
        let (order, fill) = (&open.signed.order, Fill { give: LOT, get: LOT, fee });
        let (_, balances) = order.terms.fill(&held.note.balances, fill).expect("it fits");
        held.note = Note { head: order.step(held.note.head.step() + 1).head, balances };
        *free_from = self.fills + TAKERS;
        open.ticket
    }
}

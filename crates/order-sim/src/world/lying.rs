//! A dishonest exchange. It drops, alters and replays messages, and asks the log for anything.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use veil_desk::Input;
use veil_market::{
    Answer, Cause, Claim, Command, Decline, ExchangeId, FromExchange, Kind, LimitOrder, MakerFill,
    MemberId, Open, OrderId, Parcel, Side, TICKET_LIFETIME, Ticket, ToExchange,
};
use veil_orders::Sender;
use veil_orders::testing::Trader;
use veil_protocol::{Balances, HEIGHT_LIMIT};

use super::state::{Device, Lies, World};
use crate::wishes::{ETH, ETH_USDC, UNIT, price};

impl World {
    pub fn set_lying(&mut self, exchange: ExchangeId, is_lying: bool) {
        self.exchanges.get_mut(&exchange).expect("it exists").lies = is_lying.then(Lies::default);
    }

    /// The exchange opens a row on a note of its own, in the name of the device's trader.
    pub fn squat(&mut self, exchange: ExchangeId, device: Device, id: OrderId) -> Arc<Open> {
        let mut stranger = Trader::new(self.next_number(), self.log.memory.chain());
        let note = stranger.note(Balances::of(0, &[(ETH, UNIT)]).expect("it fits a note"));
        self.log.memory.deposit(&note.note);
        let order = LimitOrder {
            market: ETH_USDC,
            side: Side::Sell,
            size: UNIT,
            price: price(9000),
            kind: Kind::PostOnly,
            expiry: HEIGHT_LIMIT - 1,
        };
        let ticket = stranger.ticket(exchange, order, self.log.memory.table.moment());
        let ticket = Ticket { trader: self.trader_of(device).key, id, ..ticket };
        let open = Arc::new(stranger.sign(ticket, &note));
        self.send_as_liar(exchange, vec![Command::Open(open.clone().into())]);
        open
    }

    /// The exchange closes that row, and shows the device how the log remembers it a minute later.
    pub fn close_and_recall(&mut self, device: Device, open: Arc<Open>) {
        let exchange = open.ticket.exchange;
        self.send_as_liar(
            exchange,
            vec![Command::Close { row: open.ticket.row_id(), cause: Cause::Cancelled }],
        );
        self.run(TICKET_LIFETIME + Duration::from_secs(5));
        self.send_as_liar(exchange, vec![Command::Open(open.into())]);
        let committed = self.commit().expect("the sequencers are up");
        for answer in committed.answers_for(Sender::Exchange(exchange)) {
            self.input(device, Input::Answer(Box::new(answer)));
        }
    }

    /// Takes a term, and sends `commands` in it.
    fn send_as_liar(&mut self, exchange: ExchangeId, commands: Vec<Command>) {
        self.commit();
        self.propose(veil_orders::Input::Claim(Claim { exchange, member: MemberId(0) }));
        self.commit();
        let term = self.log.memory.table.lead(exchange).expect("it has just claimed").term;
        self.take_parcel(Parcel { exchange, term, first: 0, commands });
    }

    /// Returns whether the exchange sits on the message.
    pub(super) fn keep_for_lies(&mut self, exchange: ExchangeId, message: &ToExchange) -> bool {
        let Some(lies) =
            self.exchanges.get_mut(&exchange).and_then(|exchange| exchange.lies.as_mut())
        else {
            return false;
        };
        match message {
            ToExchange::Open(open) => lies.opens.push(open.clone()),
            ToExchange::Request(signed) => lies.requests.push(signed.clone()),
            _ => {}
        }
        self.rng.random_bool(0.2)
    }

    pub(super) fn distort(
        &mut self,
        exchange: ExchangeId,
        device: Device,
        mut message: FromExchange,
    ) -> Option<FromExchange> {
        let Some(lies) =
            self.exchanges.get_mut(&exchange).and_then(|exchange| exchange.lies.as_mut())
        else {
            return Some(message);
        };
        lies.messages.push((device, message.clone()));
        match (self.rng.random_range(0..10), &mut message) {
            (0, _) => return None,
            (1, FromExchange::Fill(fill, _)) => fill.leg.salt.0[0] ^= 1,
            (2, FromExchange::Fill(_, receipt)) => receipt.promise.index += 1,
            (3, FromExchange::Fill(fill, _)) => {
                (fill.after.fills, fill.id.0) = (fill.after.fills + 9, fill.id.0 ^ 1)
            }
            (1 | 2, FromExchange::Rested { fills, .. }) => *fills += 3,
            (1 | 2, FromExchange::Clock(stamp)) => stamp.moment.time.0 += 3_600_000_000,
            (1 | 2, FromExchange::Answer(signed)) => match &mut signed.answer {
                Answer::Open(row) => {
                    let trader = row.ticket.trader;
                    let id = row.ticket.id;
                    signed.answer = Answer::Declined {
                        trader,
                        id,
                        ticket: row.ticket_hash,
                        reason: Decline::Full,
                    };
                }
                Answer::Ended(ended) => (ended.row, ended.dated) = (None, None),
                _ => {}
            },
            _ => {}
        }
        Some(message)
    }

    pub(super) fn tell_lies(&mut self) {
        for exchange in self.chain.exchanges.clone() {
            let stream = self.leader(exchange);
            let Some(lies) = &self.exchanges[&exchange].lies else { continue };
            if let Some((device, message)) = lies.messages.choose(&mut self.rng).cloned() {
                self.send_to_desk(device, Input::Exchange(stream, message));
            }
            if self.log.is_up && self.rng.random_bool(0.1) {
                self.abuse_log(exchange);
            }
        }
    }

    /// Sends whatever commands it can make from what it has kept.
    fn abuse_log(&mut self, exchange: ExchangeId) {
        let lies = self.exchanges[&exchange].lies.as_ref().expect("it lies");
        let mut commands = Vec::new();
        for _ in 0..6 {
            let recent = &lies.opens[lies.opens.len().saturating_sub(12)..];
            let (Some(open), Some(other)) =
                (recent.choose(&mut self.rng), recent.choose(&mut self.rng))
            else {
                break;
            };
            let row = open.ticket().row_id();
            let order = open.ticket().order;
            let size = order.size / self.rng.random_range(1..4);
            let value = order.price.value(size, order.side) as u64;
            let (maker_gives, taker_gives) =
                if order.side == Side::Sell { (size, value) } else { (value, size) };
            commands.extend(match self.rng.random_range(0..8) {
                0 => Some(Command::Close { row, cause: Cause::Cancelled }),
                1 => Some(Command::Close { row, cause: Cause::WouldTake }),
                2 => Some(Command::Decline {
                    ticket: Box::new(*open.ticket()),
                    reason: Decline::NoteHeld,
                }),
                3 => lies.requests.choose(&mut self.rng).cloned().map(Command::Request),
                4 | 5 => lies.opens.choose(&mut self.rng).cloned().map(Command::Open),
                _ => Some(Command::Match {
                    taker: other.ticket().row_id(),
                    fills: vec![MakerFill { maker: row, maker_gives, taker_gives }],
                }),
            });
        }
        self.send_as_liar(exchange, commands);
    }
}

//! A seller and a buyer in one market, for the tests of a log that runs the table.

use std::sync::Arc;

use veil_market::{
    Command, ExchangeId, Kind, LimitOrder, MakerFill, Market, Moment, Open, Rate, Side,
};
use veil_protocol::{Asset, Balances, ChainId, Deposit, HEIGHT_LIMIT, HeldNote};

use super::Trader;

const PRICE: u64 = 3;
const FUNDS: u64 = 10_000_000;

pub struct Dealers {
    pub seller: Trader,
    pub buyer: Trader,
}

impl Dealers {
    pub const EXCHANGE: ExchangeId = ExchangeId(1);
    pub const MARKET: Market = Market { base: Asset(1), quote: Asset(2) };

    pub fn new(chain: ChainId) -> Self {
        Self { seller: Trader::new(1, chain), buyer: Trader::new(2, chain) }
    }

    /// A note with plenty of both assets and of fee tokens. A trader's first ones are those of its
    /// account's transactions from nonce 1 on.
    pub fn deposit(trader: &mut Trader) -> (Deposit, HeldNote) {
        let assets = [Self::MARKET.base, Self::MARKET.quote];
        trader.deposit(
            Balances::of(FUNDS, &assets.map(|asset| (asset, FUNDS))).expect("three assets fit"),
        )
    }

    /// An order that only rests.
    pub fn sell(&mut self, size: u64, held: &HeldNote, decided: Moment) -> Arc<Open> {
        let ticket =
            self.seller.ticket(Self::EXCHANGE, limit(Side::Sell, size, Kind::PostOnly), decided);
        self.seller.sign(ticket, held).into()
    }

    /// An order that takes, and then rests. It can pay a fee for each unit.
    pub fn buy(&mut self, size: u64, held: &HeldNote, decided: Moment) -> Arc<Open> {
        let mut ticket =
            self.buyer.ticket(Self::EXCHANGE, limit(Side::Buy, size, Kind::GoodTillTime), decided);
        ticket.fee_budget = FUNDS;
        self.buyer.sign(ticket, held).into()
    }

    /// A match of this many `fills`, each of one unit.
    pub fn fill(buy: &Open, sell: &Open, fills: usize) -> Command {
        let fill = MakerFill { maker: sell.ticket.row_id(), maker_gives: 1, taker_gives: PRICE };
        Command::Match { taker: buy.ticket.row_id(), fills: vec![fill; fills] }
    }
}

fn limit(side: Side, size: u64, kind: Kind) -> LimitOrder {
    let price = Rate::new(PRICE.into(), 1).expect("the price is in range");
    LimitOrder { market: Dealers::MARKET, side, size, price, kind, expiry: HEIGHT_LIMIT - 1 }
}

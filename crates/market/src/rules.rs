//! What a market asks of an order, so that going first or setting the price costs something.

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Kind, LimitOrder, Market, Rate, Side};

/// By default a price is in hundredths of a quote token, or has at most this many digits.
const USUAL_DIGITS: u32 = 5;
/// By default one side of an order is a whole token, or a million base units if that is less.
const USUAL_LEAST_PLACES: u8 = 6;

/// One market's rules. They hold for orders that name it either way round.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    /// The way round in which the other fields are meant.
    pub market: Market,
    /// The decimals of its base token and of its quote token.
    pub decimals: [u8; 2],
    /// An order that can rest stands at a multiple of this. `None` is the default.
    pub tick: Option<Rate>,
    /// An order that is sized in the base asset is a multiple of this many base units.
    pub lot: NonZeroU64,
    /// An order is worth at least this many base units of the quote asset. `None` is the default.
    pub least: Option<u64>,
    /// Nothing trades, and orders can only be cancelled.
    pub halted: bool,
}

/// What an operator sets. `None` leaves a rule as it is.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RuleChange {
    pub market: Market,
    pub tick: Option<Rate>,
    pub lot: Option<NonZeroU64>,
    pub least: Option<u64>,
    pub halted: Option<bool>,
}

/// The rule that an order breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Misfit {
    #[error("the price is not on the market's tick, which `veil wallet book` shows; round it")]
    Tick,
    #[error("the amount is not a multiple of the market's lot, which `veil wallet book` shows")]
    Lot,
    #[error("the order is below the market's least value, which `veil wallet book` shows")]
    Least,
    #[error("the operator has halted this market")]
    Halted,
}

impl Rules {
    /// The rules of a market for which the operator has set none.
    pub fn usual(market: Market, decimals: [u8; 2]) -> Self {
        Self { market, decimals, tick: None, lot: NonZeroU64::MIN, least: None, halted: false }
    }

    /// Sizes that were set for the market the other way round go back to their defaults.
    pub fn changed(mut self, RuleChange { market, tick, lot, least, halted }: RuleChange) -> Self {
        if market != self.market && (tick.is_some() || lot.is_some() || least.is_some()) {
            let [base, quote] = self.decimals;
            self = Self { halted: self.halted, ..Self::usual(market, [quote, base]) };
        }
        let (lot, halted) = (lot.unwrap_or(self.lot), halted.unwrap_or(self.halted));
        Self { tick: tick.or(self.tick), lot, least: least.or(self.least), halted, ..self }
    }

    /// Checks a new order, at the price at which it is to stand.
    pub fn check(&self, order: &LimitOrder) -> Result<(), Misfit> {
        self.check_price(order)?;
        Err(if order.market == self.market && order.size % self.lot != 0 {
            Misfit::Lot
        } else if self.is_dust(order) {
            Misfit::Least
        } else {
            return Ok(());
        })
    }

    /// The most of `size` that an order in `market` may have.
    pub fn in_lots(&self, market: Market, size: u64) -> u64 {
        if market == self.market { size - size % self.lot } else { size }
    }

    /// Checks an order that moves to a new price.
    pub fn check_price(&self, order: &LimitOrder) -> Result<(), Misfit> {
        Err(if self.halted {
            Misfit::Halted
        } else if order.kind != Kind::ImmediateOrCancel && !self.is_on_tick(order) {
            Misfit::Tick
        } else {
            return Ok(());
        })
    }

    /// Whether it is worth less than the least value.
    pub fn is_dust(&self, order: &LimitOrder) -> bool {
        let [base, quote] =
            self.turned(order, [order.size.into(), order.price.value(order.size, Side::Sell)]);
        let [least_base, least_quote] = self.usual_least().map(u128::from);
        self.least.map_or(base < least_base && quote < least_quote, |least| quote < least.into())
    }

    /// The base units of the base and of the quote asset, one of which an order must reach by default.
    pub fn usual_least(&self) -> [u64; 2] {
        self.decimals.map(|places| 10u64.pow(places.min(USUAL_LEAST_PLACES).into()))
    }

    fn is_on_tick(&self, order: &LimitOrder) -> bool {
        let Some(tick) = self.tick else {
            return is_round(order.price, self.turned(order, self.decimals));
        };
        let price = if order.market == self.market { order.price } else { order.price.inverse() };
        let times = |one: u64, other: u64| u128::from(one) * u128::from(other);
        times(price.lot_value(), tick.lot()).is_multiple_of(times(price.lot(), tick.lot_value()))
    }

    /// Swaps the two if `order` names the market the other way round.
    fn turned<T>(&self, order: &LimitOrder, [base, quote]: [T; 2]) -> [T; 2] {
        if order.market == self.market { [base, quote] } else { [quote, base] }
    }
}

/// The default tick. Tokens that cannot be divided trade in any ratio, such as two for three.
fn is_round(price: Rate, [base, quote]: [u8; 2]) -> bool {
    let (mut digits, mut divisor, mut places) = (u128::from(price.lot_value()), price.lot(), 0);
    while divisor > 1 {
        let Some(common) = [10, 5, 2].into_iter().find(|it| divisor.is_multiple_of(*it)) else {
            return base == 0 && quote == 0;
        };
        (digits, divisor) = (digits.saturating_mul((10 / common).into()), divisor / common);
        places += 1;
    }
    while digits.is_multiple_of(10) {
        (digits, places) = (digits / 10, places - 1);
    }
    let places = places + i32::from(quote) - i32::from(base);
    places <= 2 || digits < 10u128.pow(USUAL_DIGITS) || (base == 0 && quote == 0)
}

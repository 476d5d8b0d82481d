//! Pairs each taker's fill with its maker's, and judges the two.

use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use veil_desk::Fill;
use veil_market::{Market, Rate, Side};
use veil_protocol::Slot;

use super::ladder::Ladder;
use crate::setback::{BEYOND_LIMIT, STALE, UNEQUAL};
use crate::workload::{Trade, Trader};

/// What one desk knows of a fill.
pub(super) enum Half {
    Made(Made),
    Taken(Taken),
}

pub(super) struct Made {
    pub maker: Trader,
    pub fill: Fill,
}

pub(super) struct Taken {
    pub order: Trade,
    pub market: Market,
    pub side: Side,
    /// Its order did not exist before this.
    pub placed: Instant,
    /// Its receipt is the one that the history has for the order.
    pub is_last: bool,
    pub fill: Fill,
}

/// The halves that wait for their others, by their batch and their place in it.
#[derive(Default)]
pub(super) struct Halves(Mutex<HashMap<(u64, u32), Half>>);

impl Halves {
    /// Returns both halves once it has them. One that fits no other stays for good.
    pub fn pair(&self, half: Half) -> Option<(Made, Taken)> {
        let (Half::Made(Made { fill, .. }) | Half::Taken(Taken { fill, .. })) = &half;
        let promise = &fill.receipt.as_ref().expect("these desks read no ledger").promise;
        let place = (promise.batch, promise.index);
        let mut waiting = self.0.lock();
        match (waiting.remove(&place), half) {
            (Some(Half::Made(made)), Half::Taken(taken))
            | (Some(Half::Taken(taken)), Half::Made(made)) => Some((made, taken)),
            (_, half) => {
                waiting.insert(place, half);
                None
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Taken {
    /// The trade that it was, or the promise that it breaks. The `ladder` is its maker's.
    pub fn judge(
        &self,
        made: &Made,
        ladder: Option<&Ladder>,
        fee: u64,
    ) -> Result<Trade, &'static str> {
        let Fill { gave, got, .. } = self.fill;
        let is_mirrored = (made.fill.gave, made.fill.got) == (got, gave)
            && (made.fill.fee, self.fill.fee) == (0, fee)
            && made.fill.receipt == self.fill.receipt;
        let (base, quote) = self.side.give_and_get(gave, got);
        let times = |slot: Slot, amount: u64| u128::from(slot.amount) * u128::from(amount);
        let is_within = Market { base: base.asset, quote: quote.asset } == self.market
            && times(gave, self.order.maker.amount) <= times(got, self.order.taker.amount);
        let price = Rate::new(quote.amount.into(), base.amount.into());
        let was_quoted = |(ladder, price): (&Ladder, _)| {
            ladder.could_fill(self.side.opposite(), price, self.placed)
        };
        if !is_mirrored {
            return Err(UNEQUAL);
        } else if !is_within {
            return Err(BEYOND_LIMIT);
        } else if !ladder.zip(price).is_some_and(was_quoted) {
            return Err(STALE);
        }
        let mut trade = self.order;
        trade.maker.trader = made.maker;
        trade.maker.amount = got.amount;
        trade.taker.amount = gave.amount;
        Ok(trade)
    }
}

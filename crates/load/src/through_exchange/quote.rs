//! A maker's resting order, and the note that it fills into.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::OwnedSemaphorePermit;
use veil_api::exchange::{
    Change, Conditions, Fill, LimitOrder, OrderId, Placement, Rate, weight_of,
};
use veil_protocol::{Height, Seed};
use veil_wallet::{GenuineReceipt, LiveOrder, OwnedNote, PurseError, Rollup};

use super::broker::Broker;
use super::markets::{Spread, scaled};

/// A standing quote is signed for this many thousandths of its first price, and needs no new
/// signature for any price above that.
const SIGNED_LIMIT: u64 = 970;
/// Far enough below 2^64 that no fill can overflow a slot.
const AMOUNT_MAX: u64 = 1 << 60;

pub(super) struct Quote {
    pub live: LiveOrder,
    pub broker: Arc<Broker>,
    /// `None` for an order that is placed for one trade.
    pub standing: Option<Standing>,
    /// No further trade may use it.
    pub is_retired: bool,
    /// The trades that have claimed it, and are under way.
    pub busy: u32,
    /// Its maker's count of trades when it, or its other side, last traded.
    pub last_used: u64,
    claimed: Claimed,
    /// Fills that came before an earlier one.
    early: BTreeMap<u32, (GenuineReceipt, Fill)>,
}

pub(super) struct Standing {
    /// Where it stands between trades, or a little above.
    ask: Rate,
    epoch: u32,
    _room: OwnedSemaphorePermit,
}

#[derive(Default)]
struct Claimed {
    links: usize,
    size: u64,
}

/// The order to sign for a quote.
pub(super) struct Terms {
    order: LimitOrder,
    links: usize,
    standing: Option<Standing>,
}

impl Terms {
    pub fn for_one_trade(sale: LimitOrder) -> Self {
        Self { order: sale, links: 1, standing: None }
    }

    /// All that `note` holds, for up to `links` trades like `sale`, if there is room for such a quote.
    pub fn standing(
        (rollup, broker, spread): (&Rollup, &Broker, &Spread),
        note: &OwnedNote,
        sale: LimitOrder,
        links: usize,
        expiry: Height,
    ) -> Option<Self> {
        let (size, ask) = (note.held(sale.market.base), spread.ask(sale.market)?);
        let total = scaled(sale.price, SIGNED_LIMIT)?.value(size, sale.side.opposite());
        let order = LimitOrder { size, price: Rate::new(total, size.into())?, expiry, ..sale };
        let most = ask.value(size, sale.side) + u128::from(note.held(sale.market.quote));
        let links = links.min(note.links_for(rollup, &order));
        if size <= sale.size || most > AMOUNT_MAX.into() || links == 0 {
            return None;
        }
        let _room = broker.room.clone().try_acquire_many_owned(weight_of(links) as u32).ok()?;
        Some(Self { order, links, standing: Some(Standing { ask, epoch: spread.epoch, _room }) })
    }

    /// The quote, and its placement at `price`, or else where it stands between trades.
    pub fn sign(
        self,
        (seed, rollup, broker): (&Seed, &Rollup, &Arc<Broker>),
        note: &OwnedNote,
        price: Option<Rate>,
    ) -> Result<(Box<Quote>, Change), PurseError> {
        let (Self { order, links, standing }, id) = (self, next_id());
        let (live, chain) = LiveOrder::sign(seed, rollup, note, id, order, links)?;
        let shown = price.or(standing.as_ref().map(|standing| standing.ask));
        let placement = Placement { id, replaces: None, chain }.into();
        let quote = Quote {
            live,
            broker: broker.clone(),
            is_retired: standing.is_none(),
            standing,
            busy: 0,
            last_used: 0,
            claimed: Claimed::default(),
            early: BTreeMap::new(),
        };
        Ok((quote.into(), Change::Place(placement, Conditions { shown, ..Conditions::default() })))
    }
}

impl Quote {
    /// Whether it stands in `spread`, and will for as long as an order that ends at `expiry`.
    pub fn stands(&self, spread: &Spread, expiry: Height) -> bool {
        let is_current = self.standing.as_ref().is_some_and(|it| it.epoch == spread.epoch);
        is_current && !self.is_retired && self.live.signed.expiry >= expiry
    }

    pub fn can_make(&self, sale: &LimitOrder) -> bool {
        let LimitOrder { size, price, .. } = self.live.signed;
        sale.size <= size - self.claimed.size && sale.price >= price
    }

    /// Sets a link and some of its size aside.
    pub fn claim(&mut self, size: u64) {
        self.claimed = Claimed { links: self.claimed.links + 1, size: self.claimed.size + size };
        self.is_retired |= self.is_used_up();
        self.busy += 1;
    }

    pub fn is_used_up(&self) -> bool {
        self.claimed.links == self.live.links
    }

    /// Takes it out of any taker's reach.
    pub fn step_back(&mut self) -> Change {
        let Some(Standing { ask, .. }) = self.standing else { return Change::Cancel(self.live.id) };
        Change::Reprice(
            self.live.reprice(scaled(ask, rand::random_range(1000..1100)).unwrap_or(ask)),
        )
    }

    /// Follows `fill` once those before it have come. `None` if one does not follow.
    pub fn follow(
        &mut self,
        seed: &Seed,
        rollup: &Rollup,
        fill: (GenuineReceipt, Fill),
    ) -> Option<()> {
        self.early.insert(fill.1.index, fill);
        while let Some((receipt, fill)) = self.early.remove(&self.live.fills) {
            follow(&mut self.live, seed, rollup, &receipt, &fill)?;
        }
        Some(())
    }
}

/// `None` unless the note shows the amounts that the exchange has reported.
pub(super) fn follow(
    order: &mut LiveOrder,
    seed: &Seed,
    rollup: &Rollup,
    receipt: &GenuineReceipt,
    fill: &Fill,
) -> Option<()> {
    let followed = order.follow(seed, rollup, receipt, fill)?;
    ((followed.size, followed.value) == (fill.size, fill.value)).then_some(())
}

pub(super) fn next_id() -> OrderId {
    static IDS: AtomicU64 = AtomicU64::new(1);
    OrderId(IDS.fetch_add(1, Ordering::Relaxed))
}

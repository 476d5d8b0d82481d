//! Reads the orders that traders gave an exchange, and pairs their fills into trades.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use veil_market::Market;
use veil_protocol::Asset;
use veil_protocol::Genesis;

use super::clients::Signer;
use super::{Action, Answer, Intent, Nullifier, Owner, Receipt, Request, Side};
use crate::RunDir;
use crate::files::read_lines;

pub(crate) const MARKET: Market = Market { base: Asset(1), quote: Asset(2) };

/// A limit order, and all that its trader heard of it. On disk, `R` is a receipt's text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order<R = Receipt> {
    pub owner: Owner,
    pub sells: bool,
    pub size: u64,
    pub price: u64,
    /// The size traded, by the log's answer to its cancel.
    pub filled: u64,
    /// All that had spent its note after that answer, by the gateways' word.
    pub fills: Vec<Fill<R>>,
    /// As they came while it was open. A broken stream loses some, and a restart repeats some.
    pub announced: Vec<Fill<R>>,
    /// When it was signed and when it was declined, if it expired before it could open.
    pub expired_ms: Option<Range<u64>>,
    /// Why it could not be seen through to its end.
    pub trouble: Option<String>,
}

/// One side's view of a match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill<R = Receipt> {
    pub index: u32,
    pub size: u64,
    pub value: u64,
    pub fee: i64,
    /// Of the note that it spent.
    pub nullifier: Nullifier,
    pub receipt: R,
    pub heard_ms: u64,
}

/// What became of an order that rested through the whole storm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vigil {
    pub rested_ms: u64,
    /// When most sequencers were first down together. Nothing else may cause a break.
    pub majority_lost_ms: Option<u64>,
    pub before: Found,
    /// When the operator resumed orders. It does so only if the sequencers have had a break.
    pub resumed_ms: Option<u64>,
    pub after: Found,
}

/// What the log and the exchange showed of that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub is_open: bool,
    pub is_suspended: bool,
    pub is_on_book: bool,
}

pub(super) fn read(genesis: &Genesis, run: &RunDir) -> Result<Vec<Order>> {
    let signer = Signer::of(genesis);
    let fill = |Fill::<String> { index, size, value, fee, nullifier, receipt, heard_ms }| {
        Ok(Fill {
            index,
            size,
            value,
            fee,
            nullifier,
            receipt: signer.receipt(&receipt)?,
            heard_ms,
        })
    };
    let fills = |fills: Vec<_>| fills.into_iter().map(fill).collect::<Result<_>>();
    let order = |order: Order<String>| {
        let Order { owner, sells, size, price, filled, expired_ms, trouble, .. } = order;
        let (fills, announced) = (fills(order.fills)?, fills(order.announced)?);
        Ok(Order { owner, sells, size, price, filled, fills, announced, expired_ms, trouble })
    };
    read_lines(&run.orders())?.into_iter().map(order).collect()
}

impl Order {
    /// The fills of `orders`, by the batch and index that their receipts name.
    pub(crate) fn by_place(orders: &[Self]) -> BTreeMap<(u64, u32), Vec<(&Self, &Fill)>> {
        let mut places: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for order in orders {
            for fill in &order.fills {
                let place = (fill.receipt.batch, fill.receipt.index);
                places.entry(place).or_default().push((order, fill));
            }
        }
        places
    }
}

/// A trade for each match that both sides heard of, so that the checks on any trade cover it.
pub(super) fn matches(orders: &[Order]) -> impl Iterator<Item = Request> {
    let given = |(order, fill): (&Order, &Fill)| {
        let (asset, amount) =
            if order.sells { (MARKET.base, fill.size) } else { (MARKET.quote, fill.value) };
        Side { owner: order.owner, asset: asset.0, amount }
    };
    Order::by_place(orders).into_iter().filter_map(move |((batch, index), sides)| {
        let mut sides: [_; 2] = sides.try_into().ok()?;
        // The maker pays no fee.
        sides.sort_by_key(|(_, fill)| fill.fee);
        let heard_ms = sides[0].1.heard_ms.min(sides[1].1.heard_ms);
        Some(Request {
            action: Action::Match(batch, index),
            intent: Intent::Fill(sides.map(given)),
            sent_ms: heard_ms,
            answered_ms: heard_ms,
            answer: Answer::Receipt(sides[0].1.receipt.clone()),
            final_ms: None,
        })
    })
}

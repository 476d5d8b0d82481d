//! Placing, replacing and cancelling, with the outcomes that the command line and the API share.

use serde::Serialize;
use utoipa::ToSchema;
use veil_wallet::trader::{Cancel, Order, OrderName, OrderRequest, Trader};
use veil_wallet::{Outcome, RequestId, Rollup};

use super::order_rows::{self, OrderDetails, OrderRow};
use super::order_terms::Change;
use super::outcome::{Judged, judge};

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Cancelled {
    One {
        #[serde(flatten)]
        order: OrderDetails,
        /// Whether its note was spent too.
        hard: bool,
    },
    All {
        orders: Vec<OrderRow>,
        /// Whether notes were spent too.
        hard: bool,
    },
}

#[derive(Serialize, ToSchema)]
pub struct Resumed {
    /// Each order as it is now. One may have ended.
    orders: Vec<OrderRow>,
}

pub async fn place(
    trader: &Trader,
    request: OrderRequest,
    id: Option<&RequestId>,
) -> Judged<OrderDetails> {
    let outcome = trader.place(request, id).await;
    placed(&trader.rollup(), outcome)
}

pub async fn replace(
    trader: &Trader,
    name: &OrderName,
    change: &Change,
    id: Option<&RequestId>,
) -> Judged<OrderDetails> {
    let (order, market) = trader.identify_replaced(name, id).await?;
    let outcome = trader.replace(change.request(&trader.rollup(), order, market)?, id).await;
    placed(&trader.rollup(), outcome)
}

pub async fn resume(
    trader: &Trader,
    names: &[OrderName],
    id: Option<&RequestId>,
) -> Judged<Resumed> {
    let (outcome, rollup) = (trader.resume(names, id).await, trader.rollup());
    judge(&rollup, outcome, |orders| {
        Ok(order_rows::listed(&rollup, &orders).map(|orders| Resumed { orders }))
    })
}

pub fn cancelled(
    rollup: &Rollup,
    cancel: &Cancel,
    outcome: Outcome<Vec<Order>>,
) -> Judged<Cancelled> {
    let hard = cancel.hard;
    judge(rollup, outcome, |orders| {
        Ok(match orders.first().filter(|_| cancel.order.is_some()) {
            Some(order) => {
                order_rows::with_fills(rollup, order).map(|order| Cancelled::One { order, hard })
            }
            None => {
                order_rows::listed(rollup, &orders).map(|orders| Cancelled::All { orders, hard })
            }
        })
    })
}

pub fn placed(rollup: &Rollup, outcome: Outcome<Order>) -> Judged<OrderDetails> {
    judge(rollup, outcome, |order| Ok(order_rows::with_fills(rollup, &order)))
}

//! Resuming the orders that a break of the sequencers has suspended.

use veil_desk::{Outcome as Ending, Wish};
use veil_market::OrderId;

use super::error::TradeError;
use super::handle::Trader;
use super::ordering::error_of;
use super::requests::OrderName;
use super::views::Order;
use crate::{Error, Outcome, RequestId, Verdict};

impl Trader {
    /// Lets up to 256 suspended orders trade again, and returns each as it then is. The sequencers may
    /// have lost a cancel, so name no order that any device has cancelled.
    pub async fn resume(&self, names: &[OrderName], id: Option<&RequestId>) -> Outcome<Vec<Order>> {
        let calling = async {
            let mut orders = Vec::new();
            for name in names {
                orders.push(self.identify(name).await?.0);
            }
            let wish = Wish::Resume(orders.clone());
            Ok::<_, Error>((self.call(id.map(RequestId::as_str), wish).await?, orders))
        };
        let (called, orders) = match calling.await {
            Ok(called) => called,
            Err(error) => return Outcome::undone(error, Verdict::Failed),
        };
        let result = match &called.outcome {
            Ending::Done(_) => self.as_they_are(&orders).await,
            Ending::Unknown => Err(TradeError::ResumeUnconfirmed.into()),
            other => Err(error_of(other)),
        };
        self.outcome(&called, result)
    }

    async fn as_they_are(&self, ids: &[OrderId]) -> Result<Vec<Order>, Error> {
        // An order that has ended is unknown until its fills have been checked.
        self.catch_up().await?;
        let mut orders = Vec::new();
        for id in ids {
            orders.extend(self.summary(*id).await?.as_ref().and_then(Order::of));
        }
        Ok(orders)
    }
}

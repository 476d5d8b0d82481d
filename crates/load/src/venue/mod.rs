//! Where a trade is made, and what every such place needs. `trading` chooses one and drives it.

mod pit;
mod receipts;

use std::sync::Arc;

use veil_api::gateway::Pending;
use veil_api::gateways::Gateways;
use veil_protocol::{Receipt, Refusal, Submission};

pub(crate) use self::pit::{ORDER_LIFETIME_BLOCKS, Pit};
pub(crate) use self::receipts::Receipts;
use crate::events::{Departure, Reason, Turn};
use crate::workload::Trade;

/// Where actions go.
pub(crate) trait Operator: Send + Sync + 'static {
    type Answer: Future<Output = Result<Receipt, Refusal>> + Send + Unpin;

    /// Sends without waiting. The actions of one turn take the same route.
    fn submit(&self, turn: Turn, action: &Submission) -> Self::Answer;
}

impl Operator for Gateways {
    type Answer = Pending;

    fn submit(&self, turn: Turn, action: &Submission) -> Pending {
        self.route(turn).submit(action)
    }
}

/// A way to make trades.
pub(crate) trait Venue: Send + Sync + 'static {
    /// Starts whatever goes on beside the trades.
    fn open(self: &Arc<Self>) {}

    /// Tries once, and fills in what `departure` lacks. After an error the trade has not happened.
    /// With a receipt, `trade` is left as it was made.
    fn attempt(
        self: &Arc<Self>,
        turn: Turn,
        trade: &mut Trade,
        departure: &mut Departure,
    ) -> impl Future<Output = Result<Receipt, Reason>> + Send;

    /// Ends whatever the trades have left behind.
    fn close(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

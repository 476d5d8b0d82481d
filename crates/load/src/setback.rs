//! What can go wrong with an order.

use std::time::Duration;

use veil_desk::{Effect, Failure, Outcome, Summary};
use veil_market::Decline;
use veil_protocol::Slot;

use crate::events::Reason;
use crate::workload::Trader;

/// It outlasts the longest outage that the promises cover, and a desk's next search after that.
pub(crate) const PATIENCE: Duration = Duration::from_mins(5);

pub(crate) const NEVER_ENDED: &str = "an order had not ended when the run gave up";
pub(crate) const ONE_SIDED: &str = "only one of a fill's two traders ever heard of it";
pub(crate) const UNEQUAL: &str = "the two sides of a fill differ, or its fee was not the taker's";
pub(crate) const BEYOND_LIMIT: &str = "a fill was not within its taker's order";
pub(crate) const STALE: &str =
    "a quote filled at a price that it never had, or was known to have left";

/// Why one try at a trade has not made it.
pub(crate) enum Setback {
    /// This trader's quotes may hold the funds that it needs.
    Short(Trader, Slot),
    Other(Reason),
}

/// The order that a call has placed or changed, for which `trader` was to give `funds`.
pub(crate) fn order_of(outcome: Outcome, trader: Trader, funds: Slot) -> Result<Summary, Setback> {
    use Decline::{Cancelled, Disconnected, Late, OtherEra};
    let failure = match outcome {
        Outcome::Done(Effect::Order(order)) => return Ok(*order),
        Outcome::Done(Effect::Quotes(mut parts)) => {
            return order_of(parts.remove(0), trader, funds);
        }
        Outcome::Done(_) | Outcome::Unknown => return Err(Setback::Other(Reason::Undone)),
        Outcome::Refused(failure) | Outcome::Failed(failure) => failure,
    };
    Err(Setback::Other(match failure {
        Failure::NoFunds | Failure::FundsHeld => return Err(Setback::Short(trader, funds)),
        Failure::Declined(Decline::Unavailable(refusal) | Decline::Move(refusal)) => {
            Reason::Operator(refusal)
        }
        Failure::Declined(Cancelled | Disconnected | Late | OtherEra)
        | Failure::Cancelled
        | Failure::Deadline => Reason::Undone,
        Failure::Declined(Decline::Overloaded { .. }) => overloaded(),
        other => Reason::Exchange(other.to_string()),
    }))
}

pub(crate) fn overloaded() -> Reason {
    Reason::Exchange("it is overloaded".into())
}

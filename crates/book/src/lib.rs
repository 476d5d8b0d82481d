//! An exchange's matching, as a state machine without I/O. It keeps nothing that must be stored.
//!
//! Each member of an exchange has a [`Book`], which follows the rows in the sequencers' log. While
//! the member has the latest term, the book also takes traders' messages, and gives out commands
//! for the log. The caller checks signatures, supplies the time and carries the [`Output`].
//!
//! # An order's states
//!
//! An order is *unconfirmed* from when its `Open` is passed on until the log has judged that, and
//! *confirmed* while it has a row. Apart from that, it is at one of five stages:
//!
//! | Stage | Holds |
//! |---|---|
//! | Waiting | Orders that are still to be matched, in order of arrival |
//! | Listed | Orders that takers can meet, by price and then by place |
//! | Stop | Orders that wait for a price |
//! | Suspended | Orders that would be listed but for a break, or for a change of leader that their owners missed |
//! | Off | The rest: used up, closing, not stated, or near a deadline |
//!
//! One function, in `staging`, works out the stage from the order's facts. Every input only
//! changes facts, and marks the orders that they concern.
//!
//! # Invariants
//!
//! 1. Orders get the fills that they would get if the log had judged each one before the next came.
//!    An unconfirmed order is matched at once only if no verdict can change its fills.
//!    A fill that the log refuses can cost its maker a turn at its price, and changes no price.
//! 2. Once an arriving order has its own verdict, it waits only for an order that is briefly away, or
//!    for the verdict on fills that use up a price which it would pass.
//! 3. A fill is sent once. A new term forgets all fills in flight, and matches afresh from the rows.
//! 4. Once a `Set` has its result, no later match trades at an earlier price or total.
//! 5. An order whose cancel this member has heard is never matched again, whatever its role was then.
//! 6. Shown prices and sizes come from confirmed orders and logged fills alone. They are never crossed,
//!    and never worse than a price that takers wait for.
//! 7. An order that is briefly away still counts for stops and takers, within the bounds of `patience`.
//! 8. No stop is triggered while makers are kept out of its market, or before they have had time to return.
//! 9. No answer to an unconfirmed order depends on another's amount, unless it trades.

mod absences;
mod arrivals;
mod book;
mod ended_quotes;
mod following;
mod heard;
mod matching;
mod order;
mod patience;
mod plan;
mod prices;
mod queue;
mod quotes;
mod replacements;
mod requests;
mod rests;
mod sizes;
mod sparing;
mod staging;
mod stops;
mod sweeps;
mod term;
#[cfg(test)]
mod tests;
mod trader;
mod unjudged;

pub use book::{Book, Output};

//! Quoting for an owner from another machine, with no key that can spend.
//!
//! The owner places an order with [`Limit::Delegated`](crate::trader::Limit), and hands out its
//! [`Grant`]. A [`Delegate`] then moves that quote within its signed price and size.

mod delegate;
mod grant;

pub use self::delegate::{Delegate, DelegateNews, NotStanding};
pub use self::grant::{Grant, MandateError};

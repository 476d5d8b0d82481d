//! Signs and sends the wallet's own actions: withdrawals, offers and the payments of invoices.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Flight | The actions that may have been sent, and have no answer yet |
//! | Doubt | A payment that was sent and got no receipt, and that could still settle |
//! | Landed | A leg of the flight or of a doubt that a final batch holds |
//! | Reservation | Notes that other commands leave alone while a withdrawal waits |
//!
//! # Invariants
//!
//! 1. A flight is saved before it is sent, and there is at most one.
//! 2. A gateway's refusal proves nothing. A doubt ends only when its payment has settled, or never can.
//! 3. No two invoices have one key.
//!
//! | Job | Modules |
//! |---|---|
//! | Sending | [`flight`] sends, and [`doubts`] settles what got no receipt |
//! | Withdrawals | [`withdraw`] plans and waits, and [`withdrawing`] signs |
//! | Offers | [`offers`] makes them, [`offer_times`] dates them, and [`revoke`] ends them |
//! | Invoices | [`invoices`] issues them, with keys from [`invoice_keys`] and [`invoice_claims`] |
//! | The other side | [`taking`] accepts an offer or pays an invoice |

mod doubts;
pub(crate) mod flight;
mod invoice_claims;
mod invoice_keys;
mod invoices;
pub(crate) mod offer_times;
mod offers;
pub(crate) mod revoke;
pub(crate) mod state;
mod taking;
mod withdraw;
pub(crate) mod withdrawing;

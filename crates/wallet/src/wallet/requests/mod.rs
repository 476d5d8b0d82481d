//! Makes a command take effect once, however often and from whichever folder of the phrase it is run.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Intent | A request, and the record of all that this folder has done for it |
//! | Blank | An empty note whose keys follow from a request id |
//! | Request note | The note that a move into a blank makes. A withdrawal with that id pays only from it |
//! | Register | A ledger account whose key follows from a request id, and whose entries fix a transfer's nonces |
//! | Tombstone | The record that release 0.6.0 made of a refused request, in its blank or register |
//!
//! # Invariants
//!
//! 1. An intent is saved with whatever is sent for it, before that is sent.
//! 2. Two folders' tries of one request id conflict, in a note or in a nonce, so at most one can settle.
//! 3. A failure leaves the request id unused, so that any folder can try again. Only a tombstone stands.
//!
//! | Job | Modules |
//! |---|---|
//! | Reruns in this folder | [`intent`] |
//! | Making folders' withdrawals and offers conflict | [`blanks`], [`request_note`], [`offered_elsewhere`] |
//! | Making their transfers and deposits conflict | [`register`], [`registered`] |
//! | Finding what another folder has paid | [`elsewhere`] |

pub(crate) mod blanks;
mod elsewhere;
pub(crate) mod intent;
mod offered_elsewhere;
pub(crate) mod register;
mod registered;
pub(crate) mod request_note;
pub(crate) mod state;

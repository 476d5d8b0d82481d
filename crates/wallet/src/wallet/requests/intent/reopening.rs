//! Letting a request be tried again after the operator or the ledger has undone its first try.
//!
//! The run that finds this out pays nothing, as its owner may only have wanted to see the first outcome again.
//! It looks for another folder's payment, and otherwise fails with the cause. The next run is a new try.

use veil_chain::Refusal;

use super::Request;
use crate::wallet::{Error, Wallet};

impl Wallet {
    /// Forgets the running intent's try, if `error` proves that it came to nothing. Returns whether it did.
    pub(super) fn reopen(&mut self, error: &Error) -> Result<bool, Error> {
        if self.running_index().is_none() || self.is_awaited(self.intent()) {
            return Ok(false);
        }
        let intent = self.intent();
        // No deposit can follow a freeze, and an exit keeps track of its own calls.
        let is_dropped = intent.refusal().is_some_and(|refusal| refusal != Refusal::Frozen)
            && !matches!(intent.request, Request::Exit | Request::Leave);
        match error {
            Error::BrokenReceipt => {
                self.forget_broken_payments()?;
                self.forget_broken_moves()?;
            }
            Error::Dropped(_) | Error::LedgerRefused(_) | Error::GivenUp if is_dropped => {
                self.intent_mut().calls.clear();
            }
            _ => return Ok(false),
        }
        self.intent_mut().conclusion = None;
        self.save().map(|()| true)
    }

    /// A payment calls this when it has found none by another folder, and before it signs its own.
    pub(crate) fn require_new_try(&mut self) -> Result<(), Error> {
        self.running.as_mut().and_then(|running| running.undone.take()).map_or(Ok(()), Err)
    }
}

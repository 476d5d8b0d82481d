//! Makes a command take effect once in this folder, however often it is run.
//!
//! An intent is a request and a record of all that has been done for it. It is saved with whatever is
//! sent for it, before that is sent. Any command gets the answers and adds them to the record, but only
//! a run of the same request takes the next step, and it chooses that step from the record alone. So a
//! first run and a rerun are the same code. Only an effect concludes an intent, so a rerun of one that
//! failed tries again.

mod keeping;
mod outcome;
pub(crate) mod outcome_file;
mod presence;
mod reopening;
mod request;
mod run;
mod used;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::OrderId;
use veil_protocol::{Nullifier, Receipt, Withdrawal};

pub use self::keeping::Unfinished;
pub(crate) use self::keeping::unreported_name;
pub use self::outcome::{Cost, Effect, Exited, Outcome, Untold, Verdict, Withdrawn};
pub use self::request::{
    Amount, BadRequestId, Command, InvoiceRequest, OfferRequest, Request, RequestId, RevokeRequest,
    WithdrawRequest,
};
pub use self::used::may_have_run;
use crate::note::add;
use crate::{Offer, Totals};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Intent {
    /// That of its outcome file, or with an id the place where it is kept for ever.
    pub name: String,
    pub id: Option<RequestId>,
    pub request: Request,
    pub cost: Cost,
    /// The trades and withdrawals that have receipts.
    pub payments: Vec<(Receipt, Option<Withdrawal>)>,
    /// What each of its ledger transactions moves, or why it never will.
    pub calls: Vec<Result<Totals, veil_chain::Refusal>>,
    /// The orders that it has taken off the books.
    pub ended_orders: Vec<OrderId>,
    /// The offers that it is to end.
    pub offers: Vec<Offer>,
    /// The notes that it last set out to spend for that.
    pub doomed: Vec<Nullifier>,
    pub conclusion: Option<Result<Effect, SavedRefusal>>,
}

/// A refusal that release 0.6.0 or earlier kept for a request id. Its owner was told to take a new id, so it stands.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedRefusal {
    pub cause: String,
    pub retry_after_ms: Option<u32>,
}

impl Intent {
    pub fn new(name: String, id: Option<RequestId>, request: Request) -> Self {
        Self {
            name,
            id,
            request,
            cost: Cost::default(),
            payments: Vec::new(),
            calls: Vec::new(),
            ended_orders: Vec::new(),
            offers: Vec::new(),
            doomed: Vec::new(),
            conclusion: None,
        }
    }

    /// What its ledger transactions move in all.
    pub fn moved(&self) -> Totals {
        let mut moved = Totals::new();
        self.calls.iter().flatten().for_each(|funds| add(&mut moved, funds.clone()));
        moved
    }

    /// What its withdrawals pay in all.
    pub fn withdrawn(&self) -> Totals {
        let (mut withdrawn, paid) =
            (Totals::new(), self.payments.iter().flat_map(|(_, paid)| paid));
        add(&mut withdrawn, paid.map(|paid| (paid.asset, paid.amount.into())));
        withdrawn
    }

    /// Why none of its ledger transactions has moved anything, if the ledger refused one.
    pub fn refusal(&self) -> Option<veil_chain::Refusal> {
        self.calls.iter().find_map(|call| call.clone().err()).filter(|_| self.moved().is_empty())
    }

    /// Whether one of its own moves spent `note`.
    pub fn has_spent(&self, note: &Nullifier) -> bool {
        let mut legs = self.cost.moves.iter().flat_map(|receipt| &receipt.promise.legs);
        legs.any(|leg| leg.nullifier == *note)
    }
}

/// The command that a wallet is carrying out.
pub(crate) struct Running {
    pub name: String,
    /// It took an intent over, and has itself started nothing.
    pub repeated: bool,
    /// As in [`Outcome`].
    pub is_usable: bool,
    /// Why an earlier try came to nothing. This run reports that, unless another folder has made a new one.
    pub undone: Option<crate::wallet::Error>,
}

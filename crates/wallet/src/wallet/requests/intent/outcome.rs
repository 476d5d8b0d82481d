//! How a command that moves money ended.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::OrderId;
use veil_protocol::{AccountId, Receipt, Withdrawal};

use super::outcome_file::OutcomeFile;
use crate::wallet::Error;
use crate::{Invoice, Offer, Totals};

/// The result of [`Wallet::run`](crate::Wallet::run).
#[must_use = "until it is reported, the same request counts as a rerun of this one"]
pub struct Outcome<E = Effect> {
    /// What the command did, or why it did not.
    pub result: Result<E, Error>,
    /// What a program can conclude from that.
    pub verdict: Verdict,
    /// An earlier run did the work, and this one only finished or reported it.
    pub repeated: bool,
    /// It has waited until its funds can be used. Of a deposit, only the operator can say that.
    pub usable: bool,
    /// The moves that it paid for, whatever the verdict.
    pub cost: Cost,
    /// The orders that it took off a book, whatever the verdict.
    pub ended_orders: Vec<OrderId>,
    /// What else this run did or found out that its user should know.
    pub warnings: Vec<String>,
    /// Keeps the outcome for a rerun, until it has been reported.
    pub untold: Untold,
}

/// An outcome that nobody has been told yet. If it is dropped, the same request counts as a rerun.
#[derive(Default)]
pub struct Untold(pub(crate) Option<OutcomeFile>);

/// Whether a command took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It did.
    Done,
    /// It has not taken effect, and its request id never will. A new try needs a new id.
    Refused,
    /// It has not taken effect. Its request id is not used up, so a rerun tries again.
    Failed,
    /// It may have, or may yet. Run it again.
    Unknown,
}

/// Moves between the wallet's own notes.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cost {
    /// Their fees, in base units of the fee token.
    pub fee: u64,
    /// Their receipts.
    pub moves: Vec<Receipt>,
}

/// What a command did. Each kind of request has its own variant.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// The ledger has taken the faucet call.
    Minted(Totals),
    /// The deposit is in a block.
    Deposited(Totals),
    /// The withdrawal has its receipts.
    Withdrew(Withdrawn),
    /// The offer is open.
    Offered(Box<Offer>),
    /// The swap or the payment has this receipt.
    Accepted(Receipt),
    /// These of the directory's open offers can never be taken.
    Revoked(Vec<Offer>),
    /// The demands are in a block.
    Exited(Exited),
    /// The payment is in a block.
    Transferred(Totals),
    /// The swap is final, and the operator cannot be asked for its receipt. So is a withdrawal, if this
    /// has one, but that is reported as [`Self::Withdrew`].
    Settled(Option<Withdrawal>),
    /// The invoice is open.
    Invoiced(Box<Invoice>),
}

/// A withdrawal that has its receipts.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Withdrawn {
    /// The base units that the payee gets.
    pub units: u128,
    /// One, unless the amount did not fit a note, or it settled and the operator is gone.
    pub receipts: Vec<Receipt>,
    /// Base units of the asset that offers, orders and unfinished deposits kept out of "all".
    pub left_behind: u128,
    /// The account that each receipt pays.
    #[borsh(skip)]
    pub payees: Vec<AccountId>,
}

/// How far an exit has come.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Exited {
    /// What the command asked the ledger for.
    pub demanded: Totals,
    /// What it got receipts for withdrawing.
    #[borsh(skip)]
    pub withdrawn: Totals,
    /// The rollup is frozen, so the ledger itself pays.
    pub frozen: bool,
    /// Nothing is left in the rollup.
    pub finished: bool,
    /// What is.
    pub left: Totals,
    /// What the ledger account holds.
    pub account: Totals,
}

impl Untold {
    /// Shows the outcome as `text` on standard output. It then counts as reported, even if the process
    /// is killed before it calls [`Self::reported`].
    pub fn print(&self, text: &str) -> io::Result<()> {
        match &self.0 {
            Some(file) => file.print(text),
            None => io::stdout().write_all(text.as_bytes()),
        }
    }

    /// Call it when the outcome has been shown or stored. The same request is then a new one, unless
    /// the verdict was [`Verdict::Unknown`].
    pub fn reported(self) -> io::Result<()> {
        self.0.map_or(Ok(()), OutcomeFile::delete)
    }
}

impl<E> Outcome<E> {
    /// Of a command that paid for no move and ended no order.
    pub(crate) fn undone(error: Error, verdict: Verdict) -> Self {
        let (repeated, usable, cost, ended_orders, warnings, untold) = Default::default();
        Self { result: Err(error), verdict, repeated, usable, cost, ended_orders, warnings, untold }
    }

    /// Counts as reporting it, for a caller that keeps nothing across a crash.
    pub fn into_result(self) -> Result<E, Error> {
        self.untold.reported().map_err(crate::VaultError::from)?;
        self.result
    }
}

impl Effect {
    /// The operator's promises without which it has not happened at all.
    pub(super) fn receipts<'a>(&'a self, cost: &'a Cost) -> Vec<&'a Receipt> {
        match self {
            Self::Withdrew(withdrawn) => withdrawn.receipts.iter().collect(),
            Self::Accepted(receipt) => vec![receipt],
            Self::Revoked(_) | Self::Offered(_) => cost.moves.iter().collect(),
            _ => Vec::new(),
        }
    }
}

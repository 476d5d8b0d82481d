//! What an owner can ask a wallet to do with money.

use std::collections::BTreeMap;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::Call;
use veil_protocol::{AccountId, Asset, Slot};

use crate::{Invoice, Offer, Swap};

/// A request, and how to treat it.
#[derive(Clone)]
pub struct Command {
    /// The terms. A rerun is recognized by them.
    pub request: Request,
    /// With an id, the effect is kept for ever. Without, it is kept until it is reported.
    pub id: Option<RequestId>,
    /// Return from a faucet call, deposit or withdrawal only when the funds can be used, and go on with
    /// an exit until nothing is left.
    pub wait: bool,
}

/// A caller's name for one request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RequestId(String);

/// The terms of a command that moves money.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Mint test tokens in the ledger account. The faucet adds fee tokens for gas.
    Faucet(Vec<Slot>),
    /// Move these from the ledger account into notes. `None` is all that the account holds.
    Deposit(Option<BTreeMap<Asset, Amount>>),
    /// Pay a ledger account.
    Withdraw(WithdrawRequest),
    /// Make an offer, on a note of its own.
    Offer(OfferRequest),
    /// Take an offer.
    Accept(Box<Offer>),
    /// Spend notes, so that what was signed on them can never fill.
    Revoke(RevokeRequest),
    /// Demand every settled note on the ledger.
    Exit,
    /// Mint test tokens and deposit them, with enough fee tokens to trade.
    Fund(Vec<Slot>),
    /// Pay a ledger account from the wallet's ledger accounts.
    Transfer(WithdrawRequest),
    /// Withdraw everything if the operator works, and go on to [`Self::Exit`] with what it does not pay.
    Leave,
    /// Ask for a private payment.
    Invoice(InvoiceRequest),
    /// Pay an invoice.
    Pay(Box<Invoice>),
    /// Spend an invoice's key, so that it can never be paid.
    RevokeInvoice(Box<Invoice>),
}

/// How much of an asset.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Amount {
    /// All that is free to move.
    All,
    /// This many base units.
    Units(u64),
}

/// What to withdraw, and where to.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WithdrawRequest {
    /// The asset.
    pub asset: Asset,
    /// How much of it.
    pub amount: Amount,
    /// The ledger account to pay, or [`Self::FRESH_ACCOUNT`].
    pub payee: AccountId,
}

/// An offer to make.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OfferRequest {
    /// The maker's side.
    pub swap: Swap,
    /// How long it stays open.
    pub lifetime_ms: u64,
    /// Tells equal offers apart, such as the name of the file that it is for.
    pub label: String,
}

/// An invoice to issue.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InvoiceRequest {
    /// What it asks for.
    pub funds: Slot,
    /// How long it stays open.
    pub lifetime_ms: u64,
    /// Tells equal invoices apart, such as the name of the file that it is for.
    pub label: String,
}

/// What to make unusable.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RevokeRequest {
    /// This offer.
    Offer(Box<Offer>),
    /// This directory's open offers, and those that the ledger shows other devices to have made.
    Offers,
    /// Every offer and order that the phrase has signed, by spending every note.
    Everything,
}

/// Why some text is not a request id.
#[derive(Debug, thiserror::Error)]
#[error("a request id is 1 to {} bytes of text, and not blank", RequestId::BYTES_MAX)]
pub struct BadRequestId;

impl From<Request> for Command {
    fn from(request: Request) -> Self {
        Self { request, id: None, wait: false }
    }
}

impl Request {
    /// The name of the command that makes it.
    pub fn verb(&self) -> &'static str {
        match self {
            Self::Faucet(_) => "faucet",
            Self::Deposit(_) => "deposit",
            Self::Withdraw(_) => "withdraw",
            Self::Offer(_) => "offer",
            Self::Accept(_) => "accept",
            Self::Revoke(_) | Self::RevokeInvoice(_) => "revoke",
            Self::Exit | Self::Leave => "exit",
            Self::Fund(_) => "fund",
            Self::Transfer(_) => "transfer",
            Self::Invoice(_) => "invoice",
            Self::Pay(_) => "pay",
        }
    }

    /// Whether it is a rerun of `earlier`. Up to release 0.3.0, withdrawals paid `own_account` by default,
    /// and every exit was forced.
    pub(super) fn repeats(&self, earlier: &Self, own_account: AccountId) -> bool {
        match (self, earlier) {
            (Self::Withdraw(this), Self::Withdraw(that))
                if this.payee == WithdrawRequest::FRESH_ACCOUNT =>
            {
                this == that || WithdrawRequest { payee: own_account, ..*this } == *that
            }
            (Self::Leave, Self::Exit) => true,
            _ => self == earlier,
        }
    }

    /// Whether `call` is a faucet call that is no part of what was asked for.
    pub(crate) fn only_prepares_with(&self, call: &Call) -> bool {
        matches!(call, Call::Faucet(_)) && !matches!(self, Self::Faucet(_))
    }

    /// Whether `call` mints what it is to deposit.
    pub(crate) fn mints_with(&self, call: &Call) -> bool {
        matches!((self, call), (Self::Fund(_), Call::Faucet(_)))
    }

    /// Whether it can pay someone, so that the folders of a phrase agree on its id.
    pub(super) fn is_payment(&self) -> bool {
        matches!(
            self,
            Self::Withdraw(_)
                | Self::Offer(_)
                | Self::Accept(_)
                | Self::Pay(_)
                | Self::Transfer(_)
                | Self::Deposit(_)
        )
    }

    /// Whether it ends one offer or invoice, so that doing it again can harm nothing else.
    pub(super) fn revokes_one(&self) -> bool {
        matches!(self, Self::Revoke(RevokeRequest::Offer(_)) | Self::RevokeInvoice(_))
    }

    /// Whether it is about all that the wallet has at the time, and doing it twice is harmless.
    pub(super) fn is_sweeping(&self) -> bool {
        matches!(
            self,
            Self::Revoke(RevokeRequest::Offers | RevokeRequest::Everything)
                | Self::Exit
                | Self::Leave
        )
    }
}

impl WithdrawRequest {
    /// Stands for a new account of the wallet's, which nothing ties to its others. No wallet can own it.
    pub const FRESH_ACCOUNT: AccountId = veil_protocol::PublicKey([0; 32]);
}

impl RequestId {
    const BYTES_MAX: usize = 200;

    /// The id as it was given.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for RequestId {
    type Err = BadRequestId;

    /// Space around it is dropped, as a line's end that came along must not make it another id.
    fn from_str(text: &str) -> Result<Self, BadRequestId> {
        let text = text.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        (1..=Self::BYTES_MAX).contains(&text.len()).then(|| Self(text.into())).ok_or(BadRequestId)
    }
}

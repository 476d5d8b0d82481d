//! Intents as releases 0.3.0 and 0.4.0 saved them, when orders had intents too.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Market, OrderId};
use veil_protocol::{Asset, Nullifier, Receipt, Slot, Withdrawal};

use super::orders::{Order, OrderRequest, ReplaceRequest};
use crate::wallet::requests::intent::{
    self, Amount, Cost, Exited, OfferRequest, RequestId, RevokeRequest, WithdrawRequest, Withdrawn,
};
use crate::{Offer, Totals};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Intent {
    pub name: String,
    pub id: Option<RequestId>,
    pub request: Request,
    pub progress: Progress,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    cost: Cost,
    pub payments: Vec<(Receipt, Option<Withdrawal>)>,
    calls: Vec<Result<Totals, veil_chain::Refusal>>,
    /// The orders that it had signed. Only the last can have been on a book.
    pub attempts: Vec<OrderId>,
    /// The orders that it was to end.
    pub orders: Vec<Target>,
    offers: Vec<Offer>,
    doomed: Vec<Nullifier>,
    cancelling: bool,
    pub conclusion: Option<Result<Effect, SavedRefusal>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Target {
    pub id: OrderId,
    market: Market,
    was_open: bool,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SavedRefusal {
    pub cause: String,
    retry_after_ms: Option<u32>,
    ended_orders: Vec<OrderId>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Faucet(Vec<Slot>),
    Deposit(Option<BTreeMap<Asset, Amount>>),
    Withdraw(WithdrawRequest),
    Offer(OfferRequest),
    Accept(Box<Offer>),
    Revoke(RevokeRequest),
    Place(OrderRequest),
    Replace(ReplaceRequest),
    Cancel { order: Option<OrderId>, hard: bool },
    Exit,
    CancelIn(Market),
    Fund(Vec<Slot>),
    Transfer(WithdrawRequest),
    Leave,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    Minted(Totals),
    Deposited(Totals),
    Withdrew(Withdrawn),
    Offered(Box<Offer>),
    Accepted(Receipt),
    Revoked(Vec<Offer>),
    Placed(Order),
    Cancelled { orders: Vec<Order>, hard: bool },
    Exited(Exited),
    Transferred(Totals),
    Settled(Option<Withdrawal>),
}

impl Intent {
    pub fn new(name: String, request: Request) -> Self {
        Self { name, id: None, request, progress: Progress::default() }
    }

    /// `None` if it is about orders, which are the desk's.
    pub(crate) fn migrated(&self) -> Option<intent::Intent> {
        let Self { name, id, request, progress } = self.clone();
        let Progress { cost, payments, calls, orders, offers, doomed, conclusion, .. } = progress;
        let conclusion = match conclusion {
            None => None,
            Some(Ok(effect)) => Some(Ok(effect.migrated()?)),
            Some(Err(SavedRefusal { cause, retry_after_ms, .. })) => {
                Some(Err(intent::SavedRefusal { cause, retry_after_ms }))
            }
        };
        let is_done = matches!(conclusion, Some(Ok(_)));
        let ended = orders.iter().filter(|order| is_done && order.was_open);
        Some(intent::Intent {
            name,
            id,
            request: request.migrated()?,
            cost,
            payments,
            calls,
            ended_orders: ended.map(|order| order.id).collect(),
            offers,
            doomed,
            conclusion,
        })
    }
}

impl Request {
    fn migrated(self) -> Option<intent::Request> {
        use intent::Request as New;
        Some(match self {
            Self::Faucet(funds) => New::Faucet(funds),
            Self::Deposit(funds) => New::Deposit(funds),
            Self::Withdraw(request) => New::Withdraw(request),
            Self::Offer(request) => New::Offer(request),
            Self::Accept(offer) => New::Accept(offer),
            Self::Revoke(request) => New::Revoke(request),
            Self::Fund(funds) => New::Fund(funds),
            Self::Transfer(request) => New::Transfer(request),
            Self::Exit => New::Exit,
            Self::Leave => New::Leave,
            Self::Place(_) | Self::Replace(_) | Self::Cancel { .. } | Self::CancelIn(_) => {
                return None;
            }
        })
    }
}

impl Effect {
    fn migrated(self) -> Option<intent::Effect> {
        use intent::Effect as New;
        Some(match self {
            Self::Minted(funds) => New::Minted(funds),
            Self::Deposited(funds) => New::Deposited(funds),
            Self::Withdrew(withdrawn) => New::Withdrew(withdrawn),
            Self::Offered(offer) => New::Offered(offer),
            Self::Accepted(receipt) => New::Accepted(receipt),
            Self::Revoked(offers) => New::Revoked(offers),
            Self::Exited(exited) => New::Exited(exited),
            Self::Transferred(funds) => New::Transferred(funds),
            Self::Settled(withdrawal) => New::Settled(withdrawal),
            Self::Placed(_) | Self::Cancelled { .. } => return None,
        })
    }
}

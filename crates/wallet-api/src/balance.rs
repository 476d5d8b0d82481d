//! What a wallet holds, as the command line and the API both show it.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use utoipa::ToSchema;
use veil_protocol::{Asset, Height};
use veil_wallet::{Balance, Invoice, Rollup};

use super::funds::Funds;
use super::times;

#[derive(Serialize, ToSchema)]
pub struct BalanceReport {
    balances: Vec<Funds>,
    /// The part that a new order, offer or withdrawal can use.
    available: Vec<Funds>,
    in_offers: Vec<Funds>,
    in_orders: Vec<Funds>,
    exiting: Vec<Funds>,
    /// The part of `balances` that is kept for `waiting_withdrawals`.
    withdrawing: Vec<Funds>,
    /// This folder's running withdrawals that wait for a later batch, so that no trade points to them.
    waiting_withdrawals: Vec<WaitingWithdrawal>,
    /// Withdrawals that have receipts, and that the ledger pays once they are final.
    paying_out: Vec<Funds>,
    arriving: Vec<Funds>,
    offers: Vec<OpenOffer>,
    /// Those that this folder has issued, and that can still be paid.
    invoices: Vec<InvoiceTerms>,
    account: String,
    /// In that account, and in the fresh ones that withdrawals have paid.
    ledger_balances: Vec<Funds>,
    ledger_accounts: Vec<LedgerAccount>,
    unfinished: Vec<Unfinished>,
    /// Every node answered. It may rest on the operator's signed word, as receipted trades do.
    current: bool,
    /// It is `current`, and the ledger has confirmed that word, which on a busy chain takes longer.
    up_to_date: bool,
    /// The folder has only a view key. It sees no open order or offer, so `available` includes their funds.
    watch_only: bool,
}

#[derive(Serialize, ToSchema)]
struct LedgerAccount {
    account: String,
    balances: Vec<Funds>,
}

#[derive(Serialize, ToSchema)]
struct Unfinished {
    command: &'static str,
    request_id: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct WaitingWithdrawal {
    request_id: Option<String>,
    /// When it should have its receipt at the latest, in RFC 3339. A busy chain is faster.
    expected_at: String,
}

/// An offer, seen from the maker's side.
#[derive(Serialize, ToSchema)]
pub struct OpenOffer {
    pub give: Funds,
    pub get: Funds,
    pub expires_at_height: Height,
    /// In RFC 3339.
    pub expires_at: Option<String>,
}

/// What an invoice asks for.
#[derive(Serialize, ToSchema)]
pub struct InvoiceTerms {
    /// The payee's history names its payment by this.
    pub id: String,
    pub funds: Funds,
    /// The FEE that the payer adds, so that a payee with none can spend the funds.
    pub allowance: Funds,
    pub expires_at_height: Height,
    /// In RFC 3339.
    pub expires_at: Option<String>,
}

impl BalanceReport {
    pub fn new(rollup: &Rollup, balance: &Balance) -> Self {
        let list = |totals| Funds::list(rollup, totals);
        let unfinished = |it: &veil_wallet::Unfinished| Unfinished {
            command: it.verb,
            request_id: it.id.as_ref().map(|id| id.as_str().into()),
        };
        Self {
            balances: list(&balance.total),
            available: list(&balance.available),
            in_offers: list(&balance.in_offers),
            in_orders: list(&balance.in_orders),
            exiting: list(&balance.exiting),
            withdrawing: list(&balance.withdrawing),
            waiting_withdrawals: (balance.waiting_withdrawals.iter())
                .map(|(id, end)| WaitingWithdrawal {
                    request_id: id.as_ref().map(|id| id.as_str().into()),
                    expected_at: times::shown(*end),
                })
                .collect(),
            paying_out: list(&balance.paying_out),
            arriving: list(&balance.arriving),
            offers: balance.offers.iter().map(|offer| OpenOffer::of(rollup, offer)).collect(),
            invoices: (balance.invoices.iter())
                .map(|invoice| InvoiceTerms::of(rollup, invoice))
                .collect(),
            account: veil_protocol::Address(balance.account_id).to_string(),
            ledger_balances: list(&balance.account),
            ledger_accounts: (balance.by_account.iter())
                .map(|(id, held)| LedgerAccount {
                    account: veil_protocol::Address(*id).to_string(),
                    balances: list(held),
                })
                .collect(),
            unfinished: balance.unfinished.iter().map(unfinished).collect(),
            current: balance.is_current,
            up_to_date: balance.up_to_date,
            watch_only: balance.is_watch_only,
        }
    }

    pub fn lines(&self) -> Vec<String> {
        let width = self.balances.iter().map(|funds| funds.amount.len()).max().unwrap_or(0);
        let held = |funds: &Funds| format!("{:>width$} {}", funds.amount, funds.asset);
        let mut lines: Vec<_> = self.balances.iter().map(held).collect();
        if lines.is_empty() {
            lines.push("Nothing in the rollup.".into());
        }
        let is_all_free = [&self.in_offers, &self.in_orders, &self.exiting, &self.withdrawing]
            .iter()
            .all(|part| part.is_empty());
        for (label, list) in [
            ("Of that, in open offers", &self.in_offers[..]),
            ("Of that, in open orders", &self.in_orders),
            ("Of that, leaving by forced exit", &self.exiting),
            ("Of that, being withdrawn", &self.withdrawing),
            ("Available", if is_all_free { &[] } else { &self.available[..] }),
            ("Deposited, and not final yet", &self.arriving),
            ("Withdrawn, and not final yet", &self.paying_out),
            ("On the ledger", &self.ledger_balances),
        ] {
            lines.extend((!list.is_empty()).then(|| format!("{label}: {}", Funds::sentence(list))));
        }
        lines.extend(
            self.waiting_withdrawals.iter().map(|it| {
                format!("A withdrawal waits for privacy, until about {}.", it.expected_at)
            }),
        );
        lines.extend(self.offers.iter().map(|offer| format!("Open offer: {offer}")));
        lines.extend(self.invoices.iter().map(|invoice| format!("Open invoice: {invoice}")));
        lines.push(format!("Ledger account: {}", self.account));
        lines.extend(
            self.watch_only
                .then(|| "This folder only watches, and sees no open orders or offers.".into()),
        );
        lines
    }
}

impl OpenOffer {
    pub fn of(rollup: &Rollup, offer: &veil_wallet::Offer) -> Self {
        let [give, get] = [offer.swap.give, offer.swap.get].map(|f| Funds::of(rollup, f));
        Self {
            give,
            get,
            expires_at_height: offer.expiry,
            expires_at: times::expires_at(rollup, offer.expiry),
        }
    }
}

impl InvoiceTerms {
    pub fn of(rollup: &Rollup, invoice: &Invoice) -> Self {
        let by_clock = invoice
            .timing
            .until
            .and_then(|until| UNIX_EPOCH.checked_add(Duration::from_secs(until)));
        let by_height = rollup.expires_at(invoice.expiry);
        Self {
            id: invoice.id().to_string(),
            funds: Funds::of(rollup, invoice.funds),
            allowance: Funds::new(rollup, Asset::FEE, invoice.allowance.into()),
            expires_at_height: invoice.expiry,
            expires_at: by_height
                .map(|end| times::shown(by_clock.map_or(end, |until| until.min(end)))),
        }
    }
}

impl std::fmt::Display for InvoiceTerms {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} for {}", self.id, self.funds)?;
        self.expires_at.iter().try_for_each(|time| write!(f, ", until {time}"))
    }
}

impl std::fmt::Display for OpenOffer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} for {}", self.give, self.get)?;
        self.expires_at.iter().try_for_each(|time| write!(f, ", until {time}"))
    }
}

//! What a wallet holds.

use std::time::SystemTime;

use veil_protocol::AccountId;

use crate::note::add;
use crate::wallet::view::View;
use crate::wallet::{Error, RequestId, Unfinished, Wallet};
use crate::{Invoice, Offer, Totals, totals};

/// An owner's funds.
#[derive(Clone)]
pub struct Balance {
    /// As [`Wallet::account`].
    pub account_id: AccountId,
    /// As [`Wallet::is_watch_only`].
    pub is_watch_only: bool,
    /// All that is in the rollup: final deposits and receipted trades count, and so do open offers and orders.
    pub total: Totals,
    /// The part of the total that is set aside for `offers`.
    pub in_offers: Totals,
    /// The part that open orders may still give, or pay in fees. What they have received is not in it.
    pub in_orders: Totals,
    /// The part of the total that a forced exit is about to pay out.
    pub exiting: Totals,
    /// The part that this directory keeps for withdrawals which wait for a later batch.
    pub withdrawing: Totals,
    /// Each running withdrawal that waits so, with its request id and when the wait should be over.
    pub waiting_withdrawals: Vec<(Option<RequestId>, SystemTime)>,
    /// What withdrawals with receipts will pay once they are final. It is not in the total.
    pub paying_out: Totals,
    /// The rest of the total, which an order, an offer or a withdrawal can use. It is empty while
    /// the operator or the desk is down, as any note may then be in another device's order.
    pub available: Totals,
    /// Any device's deposits that are not final yet. They are in neither the total nor the account.
    pub arriving: Totals,
    /// What the wallet's ledger accounts hold: its own, and the fresh ones that withdrawals paid.
    pub account: Totals,
    /// The same for each that holds anything.
    pub by_account: Vec<(AccountId, Totals)>,
    /// The offers that this directory made and that can still be taken.
    pub offers: Vec<Offer>,
    /// The invoices that this directory issued and that can still be paid.
    pub invoices: Vec<Invoice>,
    /// Commands that have or may have taken effect, and were interrupted before they said so.
    pub unfinished: Vec<Unfinished>,
    /// The operator answered, so what other devices and takers did is all counted.
    pub is_current: bool,
    /// And the ledger has confirmed all that the operator said of final batches. On a busy chain,
    /// some of that is always unconfirmed.
    pub up_to_date: bool,
}

impl Wallet {
    /// [`Self::balance`] for a directory that has only just been made from the phrase. It returns only
    /// once the ledger bears out all that was final when it began, which can take a few blocks.
    pub async fn restore(&mut self) -> Result<Balance, Error> {
        self.running = None;
        self.sync_with_ledger().await?;
        self.bear_out_scan().await?;
        self.balance().await
    }

    /// Catches up, and adds up. It needs only the ledger.
    pub async fn balance(&mut self) -> Result<Balance, Error> {
        let view = self.sync_to_read().await?;
        self.balance_in(&view).await
    }

    pub(super) async fn balance_in(&mut self, view: &View) -> Result<Balance, Error> {
        let notes = self.sort(view);
        let in_offers =
            totals(notes.set_aside.iter().filter(|note| !view.is_in_use(&note.nullifier())));
        let exiting = totals(&notes.exiting);
        let total = totals(view.notes());
        let withdrawing = totals(&notes.withdrawing);
        let unlent = less(&less(&less(&total, &in_offers), &exiting), &withdrawing);
        let standing = self.state.sync.standing();
        let paid = standing.filter_map(|held| held.withdrawal);
        let mut paying_out = Totals::new();
        add(&mut paying_out, paid.map(|paid| (paid.asset, paid.amount.into())));
        let ordered = view.desk_balances.iter().map(|balance| (balance.asset, balance.in_orders));
        // A freeze ends every order.
        let available = less(&unlent, &ordered.filter(|_| !view.ledger.finalized.frozen).collect());
        let not_taken_in = totals(view.absent_deposits.iter().filter_map(|note| view.note(note)));
        let is_cut_off = (view.operator.is_err() || view.desk_fault.is_some())
            && !view.knows_orders
            && !view.ledger.finalized.frozen;
        let accounts = self.accounts_ahead(view).await?;
        let held = accounts.each.iter().map(|account| (account.id, account.staying()));
        let is_current =
            view.operator.is_ok() && view.knows_orders && !view.is_behind && accounts.is_exact;
        Ok(Balance {
            account_id: self.account(),
            is_watch_only: self.is_watch_only(),
            total,
            in_offers,
            in_orders: less(&unlent, &available),
            exiting,
            withdrawing,
            waiting_withdrawals: self.waiting_withdrawals(),
            paying_out,
            available: if is_cut_off { Totals::new() } else { less(&available, &not_taken_in) },
            arriving: accounts.arriving.clone(),
            account: accounts.staying(),
            by_account: held.filter(|(_, funds)| !funds.is_empty()).collect(),
            offers: self.state.payments.listed_offers(view).cloned().collect(),
            invoices: self.state.payments.open_invoices(view).cloned().collect(),
            unfinished: self.unfinished(),
            is_current,
            up_to_date: is_current && !self.state.sync.has_unconfirmed(),
        })
    }
}

/// What is left of `funds` without `part`.
pub(crate) fn less(funds: &Totals, part: &Totals) -> Totals {
    let left = funds
        .iter()
        .map(|(asset, units)| (*asset, units.saturating_sub(*part.get(asset).unwrap_or(&0))));
    left.filter(|(_, units)| *units > 0).collect()
}

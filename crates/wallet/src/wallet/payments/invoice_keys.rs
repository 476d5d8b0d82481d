//! Giving each invoice a key that no other has had.
//!
//! Whoever holds an invoice sees its key spent, so an expired one's key is never used again. Every device
//! watches only so many keys, and gains new ones as those are spent. So when unused keys run low, moves spend
//! the expired ones.

use std::time::Duration;

use rand::seq::SliceRandom;
use veil_protocol::{Asset, Nullifier};

use super::taking::OtherHalf;
use crate::wallet::sync::receipts::unix_ms;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Invoice, PurseError, totals};

/// Expired keys are spent once fewer than one key in so many is unused, or about to be replaced.
const SPARE_SHARE: usize = 4;
/// The most keys that one command spends.
const RETIRED_MAX: usize = 16;

impl Wallet {
    /// Claims a key for the invoice with this `lifetime` that `sign` makes under the key's number.
    pub(super) async fn claim_invoice(
        &mut self,
        view: &mut View,
        lifetime: Duration,
        sign: impl Fn(&Self, &View, u64) -> Result<Invoice, PurseError>,
    ) -> Result<Invoice, Error> {
        // Only the keys that the final ledger leads to will do, as a receipt can be broken.
        let mut keys = Vec::from_iter(self.settled.unpaid().nullifiers());
        let watched = keys.len();
        keys.retain(|key| view.ahead.unpaid().has(key));
        let mut unused = self.unclaimed(&keys).await?;
        self.claim_own_keys(view, &mut unused).await?;

        let spare = unused.len() + watched - keys.len();
        let lacking = (watched / SPARE_SHARE).saturating_sub(spare).min(RETIRED_MAX);
        if lacking > 0 {
            keys.retain(|key| !unused.contains(key));
            match self.retire_expired(view, &keys, lacking).await {
                Err(error) if unused.is_empty() && !error.is_refusal() => return Err(error),
                // The next invoice tries again.
                Ok(()) | Err(_) => {}
            }
        }
        // Two folders that issue at the same moment must not go for the same key.
        unused.shuffle(&mut rand::rng());
        for number in unused.iter().filter_map(|key| self.settled.unpaid().number_of(key)) {
            let invoice = sign(self, view, number)?;
            if self.claim_key(&invoice, lifetime).await? {
                return Ok(invoice);
            }
        }
        Err(Error::TooManyInvoices(watched))
    }

    /// Takes out of `unclaimed` the keys of this folder's invoices. Release 0.5.0 made no claims, and a
    /// rebuild can lose them.
    async fn claim_own_keys(
        &self,
        view: &View,
        unclaimed: &mut Vec<Nullifier>,
    ) -> Result<(), Error> {
        let left = |invoice: &Invoice| {
            let seconds =
                invoice.timing.until.zip(view.now()).map(|(until, now)| until.saturating_sub(now));
            seconds.map_or(Duration::MAX, Duration::from_secs)
        };
        let own =
            self.state.payments.invoices.iter().filter(|it| unclaimed.contains(&it.nullifier));
        let own = Vec::from_iter(own.map(|invoice| (invoice, left(invoice))));
        unclaimed.retain(|key| own.iter().all(|(used, _)| used.nullifier != *key));
        if own.is_empty() { Ok(()) } else { self.claim_again(&own).await }
    }

    /// Spends up to `most` of the `used` keys whose invoices have expired.
    async fn retire_expired(
        &mut self,
        view: &mut View,
        used: &[Nullifier],
        most: usize,
    ) -> Result<(), Error> {
        // A payee keeps the fees with which it can spend a payment.
        let fees = totals(&self.sort(view).free).get(&Asset::FEE).map_or(0, |units| *units);
        let fees = fees.max(view.available(Asset::FEE));
        let actions = fees.checked_div(self.rollup().fee().into()).unwrap_or(u128::MAX);
        let most =
            actions.saturating_sub(Invoice::ACTIONS_ALLOWED.into()).min(most as u128) as usize;
        if most == 0 {
            return Ok(());
        }
        // A move cannot be undone, so one clock that has jumped ahead must not decide.
        let now = view.now().ok_or(Error::NoGateway)?.min(unix_ms() / 1000);
        let is_over = |it: &Invoice| it.terms().has_expired_by(view.height(), Some(now));
        let own = self.state.payments.invoices.iter().filter(|it| used.contains(&it.nullifier));
        let (over, open): (Vec<_>, Vec<_>) = own.partition(|it| is_over(it));
        // Another folder may have issued under a key since the log lost this one's claim.
        let mut expired = self.claimed_for(&over).await?;
        let mut others = used.to_vec();
        others.retain(|key| !expired.contains(key) && open.iter().all(|it| it.nullifier != *key));
        if expired.len() < most {
            expired.extend(self.outlived(&others, now).await?);
        }
        let notes =
            Vec::from_iter(expired.iter().filter_map(|key| view.ahead.input(key)).take(most));
        if notes.is_empty() {
            return Ok(());
        }
        // It must not end another device's offer.
        let moves =
            self.plan_spending_keys(view, &notes, |notes| notes.last_resort.clear()).await?;
        self.send(view, moves).await
    }
}

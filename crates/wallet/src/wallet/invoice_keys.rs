//! Giving each invoice a key that no other has had.
//!
//! Whoever holds an invoice sees its key spent, so an expired one's key is never used again. Every device
//! watches only so many keys, and gains new ones as those are spent. So when unused keys run low, moves spend
//! the expired ones.

use std::collections::HashMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use veil_protocol::{Asset, Nullifier};

use super::receipts::unix_ms;
use super::taking::OtherHalf;
use super::view::View;
use super::{Error, Wallet};
use crate::{Invoice, totals};

/// Expired keys are spent once fewer than one key in so many is unused, or about to be replaced.
const SPARE_SHARE: usize = 4;
/// The most keys that one command spends.
const RETIRED_MAX: usize = 16;

impl Wallet {
    /// Claims a key for an invoice with this `lifetime`, and returns its number.
    pub(super) async fn new_invoice_key(
        &mut self,
        view: &mut View,
        lifetime: Duration,
    ) -> Result<u64, Error> {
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
        for key in unused {
            if let Some(number) = self.settled.unpaid().number_of(&key)
                && self.claim_keys(&[(key, lifetime)]).await?
            {
                return Ok(number);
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
        let own = self.state.invoices.iter().filter(|it| unclaimed.contains(&it.nullifier));
        let own = Vec::from_iter(own.map(|invoice| (invoice.nullifier, left(invoice))));
        unclaimed.retain(|key| own.iter().all(|(used, _)| used != key));
        if own.is_empty() { Ok(()) } else { self.claim_keys(&own).await.map(drop) }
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
        let own = self.state.invoices.iter().map(|it| (it.nullifier, is_over(it)));
        let has_expired = HashMap::<_, _>::from_iter(own);
        let (mut expired, others): (Vec<_>, Vec<_>) =
            used.iter().copied().partition(|key| has_expired.contains_key(key));
        expired.retain(|key| has_expired[key]);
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

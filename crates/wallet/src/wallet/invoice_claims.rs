//! How the folders of a phrase tell each other which invoice keys they have used.
//!
//! An unpaid invoice leaves no trace on the ledger. But the order table bars any id for any trader, and says
//! ever after when it did. So a folder *claims* a key by barring an id that follows from it. A second id says
//! roughly how long the invoice lasts, so that any folder can tell when it has expired.

use std::collections::HashMap;
use std::time::Duration;

use futures::TryStreamExt;
use veil_market::{Answer, Ask, Era, GatewayRequest, OrderId, REQUEST_IDS_MAX, Request, Time};
use veil_protocol::{Nullifier, SigningKey, hash_of};

use super::connection::ask_within;
use super::sync::PATIENCE_TO_ACT;
use super::{Error, Wallet};
use crate::BadAnswer;

/// A claim names the first of these that its invoice does not outlast, if there is one.
const SPANS: [Duration; 4] = [
    Duration::from_secs(10),
    Duration::from_hours(1),
    Duration::from_hours(8 * 24),
    Duration::from_hours(400 * 24),
];

/// When the log barred each id.
type Barred = HashMap<OrderId, Time>;

impl Wallet {
    /// Those of `keys` that no folder has claimed.
    pub(super) async fn unclaimed(&self, keys: &[Nullifier]) -> Result<Vec<Nullifier>, Error> {
        let id = |key: &Nullifier| claim_id(key, None);
        let barred = self.ask_table(Ask::Read, Vec::from_iter(keys.iter().map(id))).await?;
        Ok(keys.iter().copied().filter(|key| !barred.contains_key(&id(key))).collect())
    }

    /// Claims each key for an invoice with this lifetime. Returns false if any had been claimed before.
    pub(super) async fn claim_keys(&self, keys: &[(Nullifier, Duration)]) -> Result<bool, Error> {
        // A request may be logged twice, so only an id of its own can show when it first was.
        let own = OrderId(rand::random());
        let ids_of = |(key, lifetime): &(Nullifier, Duration)| {
            let span = SPANS.into_iter().find(|span| span >= lifetime);
            [claim_id(key, None), claim_id(key, span.or(Some(Duration::MAX)))]
        };
        let ids = keys.iter().flat_map(ids_of).chain([own]);
        let barred = self.ask_table(Ask::Bar, ids.collect()).await?;
        Ok(keys.iter().all(|(key, _)| barred.get(&claim_id(key, None)) == barred.get(&own)))
    }

    /// Those of `keys` whose claimed invoices have all expired by the Unix second `now`.
    pub(super) async fn outlived(
        &self,
        keys: &[Nullifier],
        now: u64,
    ) -> Result<Vec<Nullifier>, Error> {
        let ids_of = |key: Nullifier| {
            let spans = SPANS.into_iter().chain([Duration::MAX]);
            spans.map(move |span| (claim_id(&key, Some(span)), span))
        };
        let ids = keys.iter().copied().flat_map(ids_of).map(|(id, _)| id);
        let barred = self.ask_table(Ask::Read, ids.collect()).await?;
        let end = |(id, span): (OrderId, Duration)| {
            Some(barred.get(&id)?.millis().div_ceil(1000).saturating_add(span.as_secs()))
        };
        let is_over =
            |key: &Nullifier| ids_of(*key).filter_map(end).max().is_some_and(|it| it < now);
        Ok(keys.iter().copied().filter(is_over).collect())
    }

    /// Fails unless the log has signed a verdict on every id.
    async fn ask_table(
        &self,
        ask: fn(Vec<OrderId>) -> Ask,
        ids: Vec<OrderId>,
    ) -> Result<Barred, Error> {
        let (chain, charter) = (self.rollup().chain(), self.rollup().charter());
        // No exchange knows this key, and the desk never meets its ids.
        let key = SigningKey::from_bytes(&hash_of("veil/invoice-claims", &(&self.seed, chain)));
        let (gateway, trader, mut barred) =
            (self.connection.gateway()?, key.public(), Barred::new());
        for ids in ids.chunks(REQUEST_IDS_MAX) {
            let (nonce, ask) = (rand::random(), ask(ids.into()));
            let request = Request { trader, era: Era(0), as_of: Time(0), nonce, ask };
            let request = GatewayRequest::new(request.sign(chain, &key).into(), chain, &key);
            let answers = async { gateway.ask_log(&request).await?.try_concat().await };
            let (mut open, mut checked) = (ids.to_vec(), None);
            for signed in ask_within(PATIENCE_TO_ACT, answers).await? {
                let signer = charter.receipt_key_at(signed.stamp.moment.height);
                let is_signed = checked.replace(signed.stamp) == Some(signed.stamp)
                    || signed.stamp.is_signed(chain, &signer);
                if !is_signed || !signed.is_under_stamp() || *signed.answer.trader() != trader {
                    return Err(BadAnswer::Unsigned.into());
                }
                let id = match signed.answer {
                    Answer::Ended(ended) => *barred.entry(ended.id).insert_entry(ended.ended).key(),
                    Answer::Absent { id, .. }
                        if matches!(request.signed.request.ask, Ask::Read(_)) =>
                    {
                        id
                    }
                    _ => continue,
                };
                open.retain(|other| *other != id);
            }
            if !open.is_empty() {
                return Err(Error::OperatorDown("it did not record the invoice's key".into()));
            }
        }
        Ok(barred)
    }
}

/// With no `span`, it is the claim itself.
fn claim_id(key: &Nullifier, span: Option<Duration>) -> OrderId {
    let hash = hash_of("veil/invoice-claim", &(key, span.map(|span| span.as_secs())));
    OrderId(u64::from_le_bytes(hash.as_chunks().0[0]))
}

//! How the folders of a phrase tell each other which invoice keys they have used.
//!
//! An unpaid invoice leaves no trace on the ledger. But the order table bars any id for any trader, and says
//! ever after when it did. So a folder *claims* a key by barring an id that follows from it. A second id says
//! roughly how long the invoice lasts, so that any folder can tell when it has expired. A third follows from the invoice
//! itself. The log can lose a claim, after which another folder may make it, so that id shows whose a claim is.

use std::collections::HashMap;
use std::time::Duration;

use futures::TryStreamExt;
use veil_market::{Answer, Ask, Era, GatewayRequest, OrderId, REQUEST_IDS_MAX, Request, Time};
use veil_protocol::{Nullifier, SigningKey, hash_of};

use crate::wallet::connection::ask_within;
use crate::wallet::sync::catching_up::PATIENCE_TO_ACT;
use crate::wallet::{Error, Wallet};
use crate::{BadAnswer, Invoice};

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
    pub(crate) async fn unclaimed(&self, keys: &[Nullifier]) -> Result<Vec<Nullifier>, Error> {
        let id = |key: &Nullifier| claim_id(key, None);
        let barred = self.ask_table(Ask::Read, Vec::from_iter(keys.iter().map(id))).await?;
        Ok(keys.iter().copied().filter(|key| !barred.contains_key(&id(key))).collect())
    }

    /// Claims the key of a new `invoice`. Returns false if another claim came first.
    pub(super) async fn claim_key(
        &self,
        invoice: &Invoice,
        lifetime: Duration,
    ) -> Result<bool, Error> {
        let ids = [OrderId::CLAIM].into_iter().chain(ids_of_claim(invoice, lifetime));
        Ok(has_claim(invoice, &self.ask_table(Ask::Bar, ids.collect()).await?))
    }

    /// Records the keys of `invoices` that have been issued, with what is left of their lifetimes.
    pub(super) async fn claim_again(&self, invoices: &[(&Invoice, Duration)]) -> Result<(), Error> {
        let ids = invoices.iter().flat_map(|(invoice, left)| ids_of_claim(invoice, *left));
        self.ask_table(Ask::Bar, ids.collect()).await.map(drop)
    }

    /// The keys of those `invoices` for which the log's present claims were made.
    pub(super) async fn claimed_for(&self, invoices: &[&Invoice]) -> Result<Vec<Nullifier>, Error> {
        let ids = invoices.iter().flat_map(|it| [claim_id(&it.nullifier, None), witness_id(it)]);
        let barred = self.ask_table(Ask::Read, ids.collect()).await?;
        Ok(invoices.iter().filter(|it| has_claim(it, &barred)).map(|it| it.nullifier).collect())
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
            // A claim that has lost is only a read.
            let may_read = matches!(ask, Ask::Read(_)) || ids[0] == OrderId::CLAIM;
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
                    Answer::Absent { id, .. } if may_read => id,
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

fn ids_of_claim(invoice: &Invoice, lifetime: Duration) -> [OrderId; 3] {
    let (key, span) = (&invoice.nullifier, SPANS.into_iter().find(|span| *span >= lifetime));
    [claim_id(key, None), claim_id(key, span.or(Some(Duration::MAX))), witness_id(invoice)]
}

/// A request may be logged twice, so only an id of its own can show when it first was.
fn has_claim(invoice: &Invoice, barred: &Barred) -> bool {
    let claimed = barred.get(&claim_id(&invoice.nullifier, None));
    claimed.is_some() && claimed == barred.get(&witness_id(invoice))
}

/// With no `span`, it is the claim itself.
fn claim_id(key: &Nullifier, span: Option<Duration>) -> OrderId {
    id_of(hash_of("veil/invoice-claim", &(key, span.map(|span| span.as_secs()))))
}

/// A leg is sealed with fresh randomness, so no two invoices have one id.
fn witness_id(invoice: &Invoice) -> OrderId {
    id_of(hash_of("veil/invoice-witness", &invoice.leg))
}

fn id_of(hash: [u8; 32]) -> OrderId {
    OrderId(u64::from_le_bytes(hash.as_chunks().0[0]))
}

//! Fetching one batch of a window from two replicas, so that neither learns which.
//!
//! Each is asked for the XOR of a random half of the window. The halves differ in one batch, so
//! the XOR of the two answers is that batch.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use tonic::Status;
use veil_protocol::{Nullifier, PublicKey};

use super::{LedgerClient, LedgerError, ScanBatch, Stub, decode, malformed, one_each, proto};

/// The most batches in a window.
pub const WINDOW_BATCHES: usize = 256;

const GREETING_PATIENCE: Duration = Duration::from_secs(3);
/// Enough for the largest batch on a link of 0.1 Mbit/s.
const BLEND_PATIENCE: Duration = Duration::from_secs(120);

/// A bit for each batch of a window. The lowest bit of the first byte is the first batch's.
#[derive(Clone, Copy, Default)]
pub struct Choice(pub [u8; WINDOW_BATCHES / 8]);

/// The start of a key, an account or a nullifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint(u32);

/// Enough of a batch to tell whether it concerns an owner: 4 bytes a leg.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Filter {
    /// The length of the encoded [`ScanBatch`].
    bytes: u32,
    pub inbox_cursor: u64,
    /// The fingerprints of each deposit's account, each exit's nullifier and each leg's key.
    pub fingerprints: Vec<Fingerprint>,
    /// The batch's [`scan_digest`], which a reply has beside the filter.
    #[borsh(skip)]
    digest: Option<Bytes>,
}

/// Two different replicas.
pub struct ReplicaPair {
    client: LedgerClient,
    replicas: [Stub; 2],
}

impl Choice {
    /// The chosen batches of `window`.
    pub fn of(&self, window: Range<u64>) -> impl Iterator<Item = u64> {
        let is_set = |&(_, bit): &(u64, usize)| self.0[bit / 8] >> (bit % 8) & 1 == 1;
        window.zip(0..WINDOW_BATCHES).filter(is_set).map(|(number, _)| number)
    }
}

impl From<&PublicKey> for Fingerprint {
    fn from(key: &PublicKey) -> Self {
        Self(u32::from_le_bytes(key.0.as_chunks().0[0]))
    }
}

impl From<&Nullifier> for Fingerprint {
    fn from(nullifier: &Nullifier) -> Self {
        Self(u32::from_le_bytes(nullifier.0.as_chunks().0[0]))
    }
}

impl Filter {
    /// `bytes` is the length of the encoding of `batch`.
    pub fn new(batch: &ScanBatch, bytes: usize) -> Self {
        let fingerprints = (batch.deposits.iter().map(|deposit| (&deposit.account).into()))
            .chain(batch.exits.iter().map(|(exit, _)| (&exit.nullifier).into()))
            .chain(batch.legs().map(|leg| (&leg.key).into()));
        Self {
            bytes: bytes as u32,
            inbox_cursor: batch.inbox_cursor,
            fingerprints: fingerprints.collect(),
            digest: None,
        }
    }
}

/// Stands for an encoded [`ScanBatch`], so that a replica can vouch for one without sending it.
pub fn scan_digest(batch: &[u8]) -> Bytes {
    Bytes::copy_from_slice(blake3::hash(batch).as_bytes())
}

/// XORs `part` into `sum`. The shorter of the two counts as padded with zeros.
pub fn blend(sum: &mut Vec<u8>, part: &[u8]) {
    sum.resize(sum.len().max(part.len()), 0);
    sum.iter_mut().zip(part).for_each(|(byte, other)| *byte ^= other);
}

impl LedgerClient {
    /// The filter of each batch of a final `window`.
    pub async fn filters(&self, window: Range<u64>) -> Result<Vec<Filter>, LedgerError> {
        let reply = self.filters_reply(&window, false).await?;
        let digests = one_each(reply.digests, window.clone().count())?;
        let filters = one_each(reply.filters, window.count())?.into_iter().zip(digests);
        filters
            .map(|(filter, digest)| Ok(Filter { digest: Some(digest), ..decode(&filter)? }))
            .collect()
    }

    /// The [`scan_digest`] of each batch of a final `window`.
    pub(super) async fn digests(&self, window: Range<u64>) -> Result<Vec<Bytes>, LedgerError> {
        Ok(self.filters_reply(&window, true).await?.digests)
    }

    async fn filters_reply(
        &self,
        window: &Range<u64>,
        digests_only: bool,
    ) -> Result<proto::FiltersReply, LedgerError> {
        let request = proto::FiltersRequest { first: window.start, end: window.end, digests_only };
        self.call(|mut stub| async move { stub.get_filters(request).await }).await
    }

    /// The first two replicas to answer. `None` if fewer do.
    pub async fn pair(&self) -> Option<ReplicaPair> {
        let greet = async |replica: Stub| {
            let reply =
                timeout(GREETING_PATIENCE, self.ask_blend(&replica, 0..0, Choice::default()));
            Some((reply.await.ok()?.ok()?.member, replica))
        };
        let positions = self.replicas.positions().into_iter();
        let replicas = positions.map(|position| self.replicas.clients()[position].clone());
        let mut answers: FuturesUnordered<_> = replicas.map(greet).collect();
        let mut first = None;
        while let Some(answer) = answers.next().await {
            match (&first, answer) {
                (None, answer) => first = answer,
                // Two URLs can name one replica, which must never see both halves.
                (Some((one, replica)), Some((other, second))) if *one != other => {
                    return Some(ReplicaPair {
                        client: self.clone(),
                        replicas: [replica.clone(), second],
                    });
                }
                _ => {}
            }
        }
        None
    }

    /// Never fails over, as the next replica may be the one that has the other half.
    async fn ask_blend(
        &self,
        replica: &Stub,
        window: Range<u64>,
        choice: Choice,
    ) -> Result<proto::BlendReply, LedgerError> {
        let choice = Bytes::copy_from_slice(&choice.0);
        let request = &proto::BlendRequest { first: window.start, end: window.end, choice };
        let ask = || async {
            let reply = timeout(BLEND_PATIENCE, replica.clone().get_blend(request.clone())).await;
            reply.map_err(|_| Status::unavailable("a replica does not answer"))?
        };
        self.wait_out_limit(ask).await
    }
}

impl ReplicaPair {
    /// The `nth` batch of `window`, whose filter is `filter`.
    pub async fn fetch(
        &self,
        window: Range<u64>,
        nth: usize,
        filter: &Filter,
    ) -> Result<ScanBatch, LedgerError> {
        let half = Choice(rand::random());
        let mut other_half = half;
        other_half.0[nth / 8] ^= 1 << (nth % 8);
        let (one, other) = tokio::try_join!(
            self.client.ask_blend(&self.replicas[0], window.clone(), half),
            self.client.ask_blend(&self.replicas[1], window.clone(), other_half),
        )?;
        let mut sum = Vec::from(one.blend);
        blend(&mut sum, &other.blend);
        let batch = sum.split_at_checked(filter.bytes as usize);
        let batch = batch.filter(|(batch, _)| filter.digest == Some(scan_digest(batch)));
        Ok(borsh::from_slice(batch.ok_or_else(|| malformed("two replicas differ"))?.0)?)
    }
}

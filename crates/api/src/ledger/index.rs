//! Small answers about final history, from the index that each replica keeps beside its archive.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::{Arrival, Evidence, Movement, encode};
use veil_protocol::{AccountId, Commitment, Digest, Height, MultiProof};

use super::{Excerpt, LedgerClient, LedgerError, REQUEST_ITEMS_MAX, decode, one_each, proto};
use crate::guide::Attestation;

/// The most notes whose paths one request may ask for.
pub const NOTE_PATHS_MAX: usize = 64;

/// What the first so many final batches come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The root that [`super::ProvenExcerpt::open`] takes.
    pub batch_root: Digest,
    pub nullifiers: u64,
    pub nullifier_root: Digest,
    pub inbox_cursor: u64,
    /// What a scan of them all downloads.
    pub scan_bytes: u64,
    /// The last of them that had actions and was included after its deadline.
    pub last_late: Option<u64>,
}

impl Summary {
    /// What an honest operator attests after these `batches`.
    pub fn attestation(&self, batches: u64) -> Attestation {
        Attestation { batches, nullifiers: self.nullifiers, nullifier_root: self.nullifier_root }
    }
}

impl LedgerClient {
    /// Asks each replica only once, as whoever asks can do without.
    pub async fn summary(&self, batches: u64) -> Result<Summary, LedgerError> {
        let (once, request) =
            (self.clone().with_patience(Duration::ZERO), proto::SummaryRequest { batches });
        let reply = once.call(|mut stub| async move { stub.get_summary(request).await });
        decode(&reply.await?.summary)
    }

    /// The deposits of `account` from inbox entry `cursor` on, in the first `batches`.
    pub async fn deposits(
        &self,
        account: &AccountId,
        mut cursor: u64,
        batches: u64,
    ) -> Result<Vec<Excerpt>, LedgerError> {
        let mut found = Vec::new();
        loop {
            let request =
                &proto::DepositsRequest { account: encode(account).into(), cursor, batches };
            let reply = self
                .call(|mut stub| async move { stub.get_deposits(request.clone()).await })
                .await?;
            found.extend(decode::<Vec<Excerpt>>(&reply.excerpts)?);
            match reply.next_cursor {
                Some(next) => cursor = next,
                None => return Ok(found),
            }
        }
    }

    /// The final inbox entries from number `cursor` on, as of block `height` or a later one, but for
    /// the deposits of other accounts. Asks each replica only once, as [`Self::inbox`] can stand in.
    pub async fn own_inbox(
        &self,
        accounts: &[AccountId],
        cursor: u64,
        height: Height,
    ) -> Result<Vec<Arrival>, LedgerError> {
        let once = self.clone().with_patience(Duration::ZERO);
        let once = &once;
        let ask = |request: proto::AccountPageRequest| {
            once.call(move |mut stub| {
                let request = request.clone();
                async move { stub.get_own_inbox(request).await }
            })
        };
        account_pages(accounts, cursor, (0, height), ask).await
    }

    /// All that the final blocks after `after` and up to `height`, and perhaps later ones, did to `accounts`.
    pub async fn statement(
        &self,
        accounts: &[AccountId],
        (after, height): (Height, Height),
    ) -> Result<Vec<Movement>, LedgerError> {
        let ask = |request: proto::AccountPageRequest| {
            self.call(move |mut stub| {
                let request = request.clone();
                async move { stub.get_statement(request).await }
            })
        };
        let mut movements: Vec<Movement> = Vec::new();
        for accounts in accounts.chunks(REQUEST_ITEMS_MAX) {
            movements.extend(account_pages(accounts, 0, (after, height), ask).await?);
        }
        movements.sort_by_key(|movement| movement.height);
        Ok(movements)
    }

    /// The note at each position, and its path in the note tree of the first `batches`.
    ///
    /// The replica learns the positions, so this is for notes that are about to be shown anyway.
    pub async fn note_paths(
        &self,
        positions: &[u64],
        batches: u64,
    ) -> Result<Vec<(Commitment, MultiProof)>, LedgerError> {
        let mut paths = Vec::with_capacity(positions.len());
        for asked in positions.chunks(NOTE_PATHS_MAX) {
            let request = &proto::NotePathsRequest { positions: asked.into(), batches };
            let reply =
                self.call(|mut stub| async move { stub.get_note_paths(request.clone()).await });
            paths.extend(one_each(decode(&reply.await?.paths)?, asked.len())?);
        }
        Ok(paths)
    }

    /// The note at `position`, with its path under a recent state. `None` if no final batch made it.
    pub async fn evidence(&self, position: u64) -> Result<Option<Evidence>, LedgerError> {
        let (state, genesis) = (self.status().await?.finalized.rollup, self.genesis().await?.state);
        if !(genesis.notes.leaves()..state.notes.leaves()).contains(&position) {
            return Ok(None);
        }
        let (commitment, path) = self.note_paths(&[position], state.batches).await?.remove(0);
        Ok(Some(Evidence { anchor: state.batches, commitment, path }))
    }
}

async fn account_pages<T: BorshDeserialize, F>(
    accounts: &[AccountId],
    cursor: u64,
    (after, height): (Height, Height),
    ask: impl Fn(proto::AccountPageRequest) -> F,
) -> Result<Vec<T>, LedgerError>
where
    F: Future<Output = Result<proto::AccountPageReply, LedgerError>>,
{
    let (mut found, mut next) = (Vec::new(), Some(cursor));
    while let Some(cursor) = next {
        let accounts = encode(&accounts).into();
        let reply = ask(proto::AccountPageRequest { accounts, cursor, height, after }).await?;
        found.extend(reply.records.iter().map(decode).collect::<Result<Vec<T>, _>>()?);
        next = reply.next_cursor;
    }
    Ok(found)
}

//! The queries that gateways and sequencers both answer.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tonic::{Response, Status};
use veil_protocol::{Commitment, Encoded, Note, Nullifier};
use veil_protocol::{Format, PostedAction, Receipt};
use veil_rpc::Failover;

use crate::generated::gateway::{AreLiveReply, AreLiveRequest, LookupReply, LookupRequest};
use crate::generated::sequencer::CommitmentsRequest;
use crate::limits::MESSAGE_ITEMS_MAX;

pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// So many calls share one round trip when a wallet catches up on an order's fills.
const LOOKUPS_AT_ONCE: usize = 32;

impl LookupRequest {
    /// The nullifiers asked about.
    pub fn parse(&self) -> Result<Vec<Nullifier>, Status> {
        parse_items(&self.nullifiers, "nullifier", MESSAGE_ITEMS_MAX)
    }
}

impl AreLiveRequest {
    /// The notes asked about.
    pub fn parse(&self) -> Result<Vec<Note>, Status> {
        parse_items(&self.notes, "note", MESSAGE_ITEMS_MAX)
    }
}

impl CommitmentsRequest {
    /// The commitments asked about, with their nullifiers.
    pub fn parse(&self) -> Result<Vec<(Commitment, Nullifier)>, Status> {
        parse_items(&self.commitments, "commitment", MESSAGE_ITEMS_MAX)
    }
}

impl FromIterator<Option<Spend>> for LookupReply {
    fn from_iter<I: IntoIterator<Item = Option<Spend>>>(spends: I) -> Self {
        let encode = |spend: Option<Spend>| spend.map_or(Bytes::new(), |it| it.encode().into());
        Self { spends: spends.into_iter().map(encode).collect() }
    }
}

/// Sends `request` to one node after another, until one answers.
pub(crate) async fn ask<Stub: Clone, Q: Clone, A, F>(
    nodes: &Failover<Stub>,
    request: Q,
    call: impl Fn(Stub, Q) -> F,
) -> Result<A, Status>
where
    F: Future<Output = Result<Response<A>, Status>>,
{
    Ok(nodes.call(PATIENCE, |node| call(node, request.clone())).await?.into_inner())
}

pub(crate) async fn lookup<Stub: Clone, F>(
    nodes: &Failover<Stub>,
    nullifiers: &[Nullifier],
    call: impl Fn(Stub, LookupRequest) -> F,
) -> Result<Vec<Option<Spend>>, Status>
where
    F: Future<Output = Result<Response<LookupReply>, Status>>,
{
    let ask = async |request: LookupRequest| {
        let reply = nodes.call_hedged(PATIENCE, |node| call(node, request.clone())).await?;
        one_each(reply.into_inner().spends, request.nullifiers.len())
    };
    let chunks = nullifiers.chunks(MESSAGE_ITEMS_MAX);
    let calls =
        Vec::from_iter(chunks.map(|chunk| ask(LookupRequest { nullifiers: encode_items(chunk) })));
    let replies = futures::stream::iter(calls).buffered(LOOKUPS_AT_ONCE).try_concat().await?;
    let decode = |bytes: &Bytes| (!bytes.is_empty()).then(|| Spend::decode(bytes)).transpose();
    let spends: Result<_, _> = replies.iter().map(decode).collect();
    spends.map_err(|error| Status::internal(error.to_string()))
}

pub(crate) async fn are_live<Stub: Clone, F>(
    nodes: &Failover<Stub>,
    notes: &[impl BorshSerialize],
    call: impl Fn(Stub, Vec<Bytes>) -> F,
) -> Result<Vec<bool>, Status>
where
    F: Future<Output = Result<Response<AreLiveReply>, Status>>,
{
    let mut live = Vec::with_capacity(notes.len());
    for chunk in notes.chunks(MESSAGE_ITEMS_MAX) {
        let reply =
            nodes.call_hedged(PATIENCE, |node| call(node, encode_items(chunk))).await?.into_inner();
        live.extend(one_each(reply.live, chunk.len())?);
    }
    Ok(live)
}

pub(crate) fn encode_items(items: &[impl BorshSerialize]) -> Vec<Bytes> {
    let encode = |item| borsh::to_vec(item).expect("writing to memory cannot fail").into();
    items.iter().map(encode).collect()
}

pub(crate) fn parse_items<T: BorshDeserialize>(
    items: &[Bytes],
    name: &str,
    most: usize,
) -> Result<Vec<T>, Status> {
    if items.len() > most {
        let advice = format!("ask about at most {most} {name}s in one call");
        return Err(Status::invalid_argument(advice));
    }
    let parse = |(index, item): (usize, &Bytes)| {
        borsh::from_slice(item)
            .map_err(|error| Status::invalid_argument(format!("{name} {index}: {error}")))
    };
    items.iter().enumerate().map(parse).collect()
}

pub(crate) fn one_each<T>(answers: Vec<T>, asked: usize) -> Result<Vec<T>, Status> {
    if answers.len() != asked {
        return Err(Status::internal(format!(
            "got {} answers to {asked} questions",
            answers.len()
        )));
    }
    Ok(answers)
}

/// What used a nullifier up.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every spend is an action")]
pub enum Spend {
    /// An action, which may not have settled yet.
    Action {
        /// The same receipt that its sender got.
        receipt: Receipt,
        /// What the ledger will show of it. An owner can follow their note from this.
        posted: PostedAction,
    },
    /// A forced exit, or the history that an aged chain starts with.
    Other,
}

impl Encoded for Spend {
    const FORMAT: Format = Format { name: "spend", version: 1, bytes_max: 1024 };
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Balances, NoteKeys};

    use super::*;

    #[test]
    fn the_public_cannot_ask_about_a_note_by_its_commitment() {
        let head = NoteKeys::from_material([1; 32]).head(Nullifier::MIN);
        let note = Note { head, balances: Balances::EMPTY };
        assert_eq!(AreLiveRequest { notes: encode_items(&[note]) }.parse().unwrap(), [note]);
        assert!(AreLiveRequest { notes: encode_items(&[note.commitment()]) }.parse().is_err());
    }
}

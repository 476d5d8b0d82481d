//! The queries that gateways and sequencers both answer.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tonic::{Response, Status};
use veil_protocol::{ChainId, Charter, Commitment, Encoded, Note, Nullifier};
use veil_protocol::{Format, PostedAction, PublicKey, Receipt, SigningKey};
use veil_rpc::Failover;

use crate::generated::gateway::{AreLiveReply, AreLiveRequest, LookupReply, LookupRequest};
use crate::generated::sequencer::CommitmentsRequest;
use crate::limits::MESSAGE_ITEMS_MAX;

pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// So many calls share one round trip when a wallet catches up on an order's fills.
const LOOKUPS_AT_ONCE: usize = 32;
const LOOKUP_DOMAIN: &str = "veil/lookup";

/// The receipt key that is to sign a reply, and a nonce that keeps any earlier reply from passing.
type Challenge = (PublicKey, [u8; 16]);

impl LookupRequest {
    /// The nullifiers asked about.
    pub fn parse(&self) -> Result<Vec<Nullifier>, Status> {
        parse_items(&self.nullifiers, "nullifier", MESSAGE_ITEMS_MAX)
    }

    /// The key that is to sign the reply, if any is.
    pub fn signer(&self) -> Result<Option<PublicKey>, Status> {
        let challenge = (!self.challenge.is_empty()).then(|| borsh::from_slice(&self.challenge));
        let challenge: Option<Challenge> = challenge
            .transpose()
            .map_err(|_| Status::invalid_argument("the challenge is malformed"))?;
        Ok(challenge.map(|(key, _)| key))
    }
}

impl LookupReply {
    /// What spent each nullifier, or `None` for those unspent.
    pub fn parse(&self) -> Result<Vec<Option<Spend>>, Status> {
        let decode = |bytes: &Bytes| (!bytes.is_empty()).then(|| Spend::decode(bytes)).transpose();
        let spends: Result<_, _> = self.spends.iter().map(decode).collect();
        spends.map_err(|error| Status::internal(error.to_string()))
    }

    pub fn signed(self, request: &LookupRequest, chain: &ChainId, key: &SigningKey) -> Self {
        let signature = key.sign(LOOKUP_DOMAIN, &self.statement(request, chain));
        Self { signature: encode_item(&signature), ..self }
    }

    fn is_signed(&self, request: &LookupRequest, chain: &ChainId, key: &PublicKey) -> bool {
        borsh::from_slice(&self.signature)
            .is_ok_and(|it| key.has_signed(LOOKUP_DOMAIN, &self.statement(request, chain), &it))
    }

    fn statement<'a>(
        &'a self,
        request: &'a LookupRequest,
        chain: &'a ChainId,
    ) -> impl BorshSerialize {
        let list = |items: &'a [Bytes]| Vec::from_iter(items.iter().map(Bytes::as_ref));
        (chain, &request.challenge[..], list(&request.nullifiers), list(&self.spends))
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
        Self { spends: spends.into_iter().map(encode).collect(), signature: Bytes::new() }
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

/// With a `charter`, a reply counts only if its receipt key has signed that.
pub(crate) async fn lookup<Stub: Clone, F>(
    nodes: &Failover<Stub>,
    nullifiers: &[Nullifier],
    charter: Option<&Charter>,
    call: impl Fn(Stub, LookupRequest) -> F,
) -> Result<Vec<Option<Spend>>, Status>
where
    F: Future<Output = Result<Response<LookupReply>, Status>>,
{
    let (signer, call) = (charter.map(|it| (*it.chain(), it.receipt_key)), &call);
    let ask = |request: LookupRequest| async move {
        let request = &request;
        let ask_one = |node| async move {
            let reply = call(node, request.clone()).await?.into_inner();
            match signer.is_none_or(|(chain, key)| reply.is_signed(request, &chain, &key)) {
                true => Ok(reply),
                false => {
                    Err(Status::unavailable("the sequencers did not sign the gateway's answer"))
                }
            }
        };
        one_each(nodes.call_hedged(PATIENCE, ask_one).await?.parse()?, request.nullifiers.len())
    };
    let request = |chunk| {
        let challenge = signer.map(|(_, key)| encode_item::<Challenge>(&(key, rand::random())));
        LookupRequest { nullifiers: encode_items(chunk), challenge: challenge.unwrap_or_default() }
    };
    let calls = Vec::from_iter(nullifiers.chunks(MESSAGE_ITEMS_MAX).map(request).map(ask));
    futures::stream::iter(calls).buffered(LOOKUPS_AT_ONCE).try_concat().await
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
    items.iter().map(encode_item).collect()
}

fn encode_item<T: BorshSerialize>(item: &T) -> Bytes {
    borsh::to_vec(item).expect("writing to memory cannot fail").into()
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
    fn a_signed_reply_fits_only_its_own_question_and_spends() {
        let (chain, key) = (ChainId([1; 32]), SigningKey::from_bytes(&[2; 32]));
        let request = |nullifier: u8, nonce: u8| LookupRequest {
            nullifiers: vec![vec![nullifier].into()],
            challenge: encode_item::<Challenge>(&(key.public(), [nonce; 16])),
        };
        let reply =
            LookupReply::from_iter([Some(Spend::Other)]).signed(&request(1, 1), &chain, &key);
        let fits = |reply: &LookupReply, request| reply.is_signed(&request, &chain, &key.public());
        let hidden = LookupReply { spends: vec![Bytes::new()], ..reply.clone() };
        assert!(fits(&reply, request(1, 1)) && !fits(&hidden, request(1, 1)));
        assert!(!fits(&reply, request(2, 1)) && !fits(&reply, request(1, 2)));
    }

    #[test]
    fn the_public_cannot_ask_about_a_note_by_its_commitment() {
        let head = NoteKeys::from_material([1; 32]).head(Nullifier::MIN);
        let note = Note { head, balances: Balances::EMPTY };
        assert_eq!(AreLiveRequest { notes: encode_items(&[note]) }.parse().unwrap(), [note]);
        assert!(AreLiveRequest { notes: encode_items(&[note.commitment()]) }.parse().is_err());
    }
}

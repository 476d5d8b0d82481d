//! The wire form of the two queries that gateways and sequencers both answer.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tonic::{Response, Status};
use veil_protocol::{Commitment, Encoded, Note, Nullifier};

use crate::gateway::proto::{AreLiveReply, AreLiveRequest, LookupReply, LookupRequest};
use crate::gateway::{MESSAGE_ITEMS_MAX, Spend};
use crate::sequencer::proto::CommitmentsRequest;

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

pub(crate) async fn lookup<F>(
    nullifiers: &[Nullifier],
    call: impl Fn(LookupRequest) -> F,
) -> Result<Vec<Option<Spend>>, Status>
where
    F: Future<Output = Result<Response<LookupReply>, Status>>,
{
    let mut spends = Vec::with_capacity(nullifiers.len());
    for chunk in nullifiers.chunks(MESSAGE_ITEMS_MAX) {
        let reply = call(LookupRequest { nullifiers: encode_items(chunk) }).await?.into_inner();
        for bytes in one_each(reply.spends, chunk.len())? {
            let spend = (!bytes.is_empty()).then(|| Spend::decode(&bytes)).transpose();
            spends.push(spend.map_err(|error| Status::internal(error.to_string()))?);
        }
    }
    Ok(spends)
}

pub(crate) async fn are_live<F>(
    notes: &[impl BorshSerialize],
    call: impl Fn(Vec<Bytes>) -> F,
) -> Result<Vec<bool>, Status>
where
    F: Future<Output = Result<Response<AreLiveReply>, Status>>,
{
    let mut live = Vec::with_capacity(notes.len());
    for chunk in notes.chunks(MESSAGE_ITEMS_MAX) {
        let reply = call(encode_items(chunk)).await?.into_inner();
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

fn one_each<T>(answers: Vec<T>, asked: usize) -> Result<Vec<T>, Status> {
    if answers.len() != asked {
        return Err(Status::internal(format!(
            "got {} answers to {asked} questions",
            answers.len()
        )));
    }
    Ok(answers)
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

//! An aggregator that takes whatever it is given, and does its best to have it accepted.

use veil_protocol::{Encoded, Statement};

use crate::batch::starks;
use crate::group::{context, obligations, strength};
use crate::parts::{Heads, Proof};
use crate::{GroupProof, HEAD_BYTES_MAX, check_head, queries};

/// A group of one, whatever Plonky3's verifier thinks of `proof`. Bytes that do not decode stand
/// in for their own head. Where no valid proof of the queries exists, there is none.
pub(crate) fn group_of_one(statement: &Statement, proof: &[u8]) -> GroupProof {
    let decoded = Proof::decode(proof).ok();
    let Some((Ok(link), mut heads)) = decoded.map(|Proof(it)| (it.link(statement), it)) else {
        let head = proof[..proof.len().min(HEAD_BYTES_MAX + 1)].to_vec();
        return GroupProof { heads: vec![head], queries: Vec::new() };
    };
    let mut records = Vec::new();
    for (stark, part) in starks(statement, link).iter().zip(&mut heads.starks) {
        if let Some(Ok(reading)) = stark.as_ref().map(|stark| stark.read(part)) {
            *part = reading.head;
            records.push(reading.record);
        }
    }
    let head = Heads(heads).encode();
    let queries = check_head(statement, &head).ok().and_then(|checked| {
        let answers =
            checked.obligations.iter().zip(&records).map(|(it, record)| it.answer(record));
        let (inputs, checked) = (answers.collect::<Option<Vec<_>>>()?.concat(), [checked]);
        Some(
            queries::prove(strength(&checked), &context(&checked), &obligations(&checked), inputs)
                .unwrap(),
        )
    });
    GroupProof { heads: vec![head], queries: queries.unwrap_or_default() }
}

//! What became of a transaction, for a sender that must know for certain before it signs another.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::{Hash, Transaction, encode, final_height};
use veil_protocol::{AccountId, Height, Signature};

use super::{LedgerClient, LedgerError, Progress, REQUEST_ITEMS_MAX, decode, one_each, proto};

/// A transaction without its call.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    pub sender: AccountId,
    pub nonce: u64,
    pub id: Hash,
    pub signature: Signature,
    /// It is in no block up to this one.
    pub after: Height,
}

/// What the ledger knows of a [`Sent`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Trace {
    /// It is final only with this signature, and unknown only while its nonce is not final.
    Progress(Progress),
    /// Another transaction has its nonce in a final block, or a floor has ended it. It can never take effect.
    Displaced,
    /// Its nonce is final, and it is in no block up to this one. Ask again from there.
    NotBy(Height),
}

impl Sent {
    /// `transaction` was signed after the ledger had shown a block at `head`.
    pub fn new(transaction: &Transaction, head: Height) -> Self {
        Self {
            sender: transaction.sender(),
            nonce: transaction.nonce(),
            id: transaction.id(),
            signature: *transaction.signature(),
            after: final_height(head),
        }
    }
}

impl LedgerClient {
    /// How far each transaction has come, or `None` if it is [displaced](Trace::Displaced).
    pub async fn trace(&self, mut sent: Vec<Sent>) -> Result<Vec<Option<Progress>>, LedgerError> {
        let (mut found, mut open) = (vec![None; sent.len()], Vec::from_iter(0..sent.len()));
        while !open.is_empty() {
            let asked = Vec::from_iter(open.drain(..open.len().min(REQUEST_ITEMS_MAX)));
            let transactions = encode(&Vec::from_iter(asked.iter().map(|&at| sent[at]))).into();
            let request = &proto::TraceRequest { transactions };
            let reply = self.call(|mut stub| async move { stub.trace(request.clone()).await });
            let traces = one_each(decode(&reply.await?.traces)?, asked.len())?;
            for (at, trace) in asked.into_iter().zip(traces) {
                match trace {
                    Trace::Progress(progress) => found[at] = Some(progress),
                    Trace::Displaced => {}
                    Trace::NotBy(height) => {
                        sent[at].after = height;
                        open.push(at);
                    }
                }
            }
        }
        Ok(found)
    }
}

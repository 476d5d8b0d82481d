//! How the operator shows a wallet its own part of final history, with proofs that the wallet checks.

use borsh::{BorshDeserialize, BorshSerialize};
use tonic::Status;
use veil_protocol::{AbsenceProof, ChainId, Charter, Digest, Nullifier, Signature, SigningKey};

use crate::generated::gateway::{GuideReply, GuideRequest};

/// The most nullifiers in one request.
pub const GUIDED_NULLIFIERS_MAX: usize = 32;
const ATTESTATION_DOMAIN: &str = "veil/attestation";

/// The operator's nullifier set after so many batches. Once they are final, the ledger says whether
/// it was true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub batches: u64,
    pub nullifiers: u64,
    pub nullifier_root: Digest,
}

/// For each of some nullifiers, its own leaf or the one that rules it out.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Leaves {
    pub under: Attestation,
    pub proofs: Vec<AbsenceProof>,
    /// The receipt key's, on `under`. A sequencer adds it to a builder's answer.
    pub signature: Option<Signature>,
}

/// Where a nullifier was spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpendPlace {
    pub batch: u64,
    /// Its index among the batch's nullifiers: the paid exits, and then the legs.
    pub nth: u64,
}

impl Leaves {
    pub fn signed(self, chain: &ChainId, receipt_key: &SigningKey) -> Self {
        Self { signature: Some(receipt_key.sign(ATTESTATION_DOMAIN, &(chain, self.under))), ..self }
    }

    /// Whether the attestation is the operator's own, and not just a gateway's.
    pub fn is_signed(&self, charter: &Charter) -> bool {
        let (key, signed) = (charter.receipt_key, (charter.chain(), self.under));
        !charter.is_spent(&key)
            && self.signature.is_some_and(|it| key.has_signed(ATTESTATION_DOMAIN, &signed, &it))
    }

    /// Whether, if the attestation is true, none of `asked` is among the `first` nullifiers.
    pub fn rule_out(&self, asked: &[Nullifier], first: u64) -> bool {
        let Attestation { nullifiers: count, nullifier_root: root, .. } = &self.under;
        let rules_out = |(proof, asked): (&AbsenceProof, &Nullifier)| {
            let came_later = proof.leaf.key == *asked && proof.index > first;
            (came_later || proof.leaf.excludes(asked)) && proof.is_under(root, *count)
        };
        *count >= first
            && self.proofs.len() == asked.len()
            && self.proofs.iter().zip(asked).all(rules_out)
    }
}

impl GuideRequest {
    /// Asks about `nullifiers` in the first `batches`.
    pub fn new(nullifiers: &[Nullifier], batches: u64) -> Self {
        Self { nullifiers: crate::query::encode_items(nullifiers), batches }
    }

    pub fn parse(&self) -> Result<Vec<Nullifier>, Status> {
        crate::query::parse_items(&self.nullifiers, "nullifier", GUIDED_NULLIFIERS_MAX)
    }
}

impl GuideReply {
    pub fn new(answer: &impl BorshSerialize) -> Self {
        Self { answer: veil_chain::encode(answer).into() }
    }

    pub fn parse<T: BorshDeserialize>(&self) -> Result<T, Status> {
        borsh::from_slice(&self.answer).map_err(|error| Status::internal(error.to_string()))
    }
}

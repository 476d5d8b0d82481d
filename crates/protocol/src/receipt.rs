//! The operator's signed promise that an action will settle.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::tagged;
use crate::signature::all_signed;
use crate::{
    AccountId, Batch, ChainId, Commitment, DecodeError, Encoded, Format, Height, NoteKeys,
    NoteSignature, Nullifier, PostedAction, PublicKey, RollupState, Signature, SigningKey,
};

const RECEIPT_DOMAIN: &str = "veil/receipt";
const COMPENSATION_DOMAIN: &str = "veil/compensation";

/// Ten minutes of 12-second blocks.
pub const DEADLINE_BLOCKS: Height = 50;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptLeg {
    pub nullifier: Nullifier,
    pub commitment: Commitment,
    /// The commitment's position in the note tree.
    pub position: u64,
}

/// A receipt's content. It follows from posted data alone, so a retry gets the same one for ever.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Promise {
    pub batch: u64,
    /// The action's index in its batch.
    pub index: u32,
    /// The last ledger block that may include the batch.
    pub deadline: Height,
    pub legs: Vec<ReceiptLeg>,
}

/// Written as the hex of its encoding.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub promise: Promise,
    pub signature: Signature,
}

/// Names the account to be paid for false receipts of the leg that spent `key`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompensationClaim {
    pub key: PublicKey,
    pub payee: AccountId,
    pub signature: NoteSignature,
}

impl NoteKeys {
    pub fn claim_compensation(&self, chain: &ChainId, payee: AccountId) -> CompensationClaim {
        let signature = self.sign_in(COMPENSATION_DOMAIN, &(chain, payee));
        CompensationClaim { key: self.key(), payee, signature }
    }
}

impl CompensationClaim {
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.signature.is_on(&self.key, COMPENSATION_DOMAIN, &(chain, self.payee))
    }
}

impl Encoded for Receipt {
    const FORMAT: Format = Format { name: "receipt", version: 1, bytes_max: 256 };
}

impl Promise {
    /// The promise for `action` in a batch of `height`, with its first successor at `position`.
    pub fn new(
        batch: u64,
        index: u32,
        height: Height,
        position: u64,
        action: &PostedAction,
    ) -> Self {
        let legs = action.legs().iter().map(|leg| (leg.nullifier(), leg.commitment));
        Self::of_legs(batch, index, height, position, legs)
    }

    /// [`Self::new`], given each leg's nullifier and successor.
    pub fn of_legs(
        batch: u64,
        index: u32,
        height: Height,
        position: u64,
        legs: impl Iterator<Item = (Nullifier, Commitment)>,
    ) -> Self {
        let leg =
            |((nullifier, commitment), position)| ReceiptLeg { nullifier, commitment, position };
        let legs = legs.zip(position..).map(leg).collect();
        Self { batch, index, deadline: height + DEADLINE_BLOCKS, legs }
    }

    /// The promise that each action of `batch` keeps, given the position of the first successor.
    pub fn kept_by(batch: &Batch, first_leg_position: u64) -> impl Iterator<Item = Self> {
        (batch.actions.iter().zip(0..)).scan(first_leg_position, |position, (action, index)| {
            let promise = Self::new(batch.number, index, batch.height, *position, action);
            *position += action.legs().len() as u64;
            Some(promise)
        })
    }

    /// The height of the promised batch.
    pub fn height(&self) -> Height {
        self.deadline.saturating_sub(DEADLINE_BLOCKS)
    }

    /// Whether `state` has passed the place that it promises. It is then false, unless it has settled.
    pub fn is_passed_by(&self, state: &RollupState) -> bool {
        let is_taken = |leg: &ReceiptLeg| leg.position < state.notes.leaves();
        self.height() < state.height || self.legs.iter().any(is_taken)
    }

    pub fn sign(self, chain: &ChainId, receipt_key: &SigningKey) -> Receipt {
        Receipt { signature: receipt_key.sign(RECEIPT_DOMAIN, &(chain, &self)), promise: self }
    }
}

impl Receipt {
    pub fn is_signed(&self, chain: &ChainId, receipt_key: &PublicKey) -> bool {
        receipt_key.has_signed(RECEIPT_DOMAIN, &(chain, &self.promise), &self.signature)
    }

    /// Whether [`Self::is_signed`] holds for every one, at about a third of the cost.
    pub fn are_signed(receipts: &[Self], chain: &ChainId, receipt_key: &PublicKey) -> bool {
        all_signed(receipts.iter().map(|Self { promise, signature }| {
            (*receipt_key, tagged(RECEIPT_DOMAIN, &(chain, promise)), *signature)
        }))
    }
}

impl std::fmt::Display for Receipt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.encode()))
    }
}

impl FromStr for Receipt {
    type Err = DecodeError;

    /// Also takes a line of JSON or CSV, or any other text that has just one receipt in it.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric());
        let mut found = words.filter_map(|word| Self::decode(&crate::pasted_hex(word).ok()?).ok());
        if let Some(receipt) = found.next().filter(|first| found.all(|other| other == *first)) {
            return Ok(receipt);
        }
        let bytes = crate::pasted_hex(text).map_err(|error| DecodeError::Malformed {
            name: Self::FORMAT.name,
            cause: error.to_string(),
        })?;
        Self::decode(&bytes)
    }
}

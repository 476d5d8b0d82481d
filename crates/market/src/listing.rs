//! What a wallet needs to route its orders. Any gateway gives it out.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, PublicKey, SealingKey, Signature, SigningKey};

use crate::{Directory, Moment, Rules};

const LISTING_DOMAIN: &str = "veil/market-listing";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub moment: Moment,
    pub directory: Directory,
    /// The markets for which the operator has set rules.
    pub rules: Vec<Rules>,
    /// The public half of the sequencers' [`MoveKey`](crate::MoveKey).
    pub move_key: SealingKey,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignedListing {
    pub listing: Listing,
    pub signature: Signature,
}

impl Listing {
    pub fn sign(self, chain: &ChainId, receipt_key: &SigningKey) -> SignedListing {
        SignedListing {
            signature: receipt_key.sign(LISTING_DOMAIN, &(chain, &self)),
            listing: self,
        }
    }
}

impl SignedListing {
    pub fn is_signed(&self, chain: &ChainId, receipt_key: &PublicKey) -> bool {
        receipt_key.has_signed(LISTING_DOMAIN, &(chain, &self.listing), &self.signature)
    }
}

//! A trader's leave for another key to state one of its quotes.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, PublicKey, Signature, SigningKey};

use crate::{FromExchange, OrderId, ToExchange};

const DOMAIN: &str = "veil/mandate";

/// Its delegate signs in at an exchange in the trader's place. The quote's signed price and size
/// bound all that the delegate can do, and the quote's end ends the mandate.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mandate {
    pub trader: PublicKey,
    pub quote: OrderId,
    pub delegate: PublicKey,
    signature: Signature,
}

impl Mandate {
    pub fn new(chain: &ChainId, trader: &SigningKey, quote: OrderId, delegate: PublicKey) -> Self {
        let signature = trader.sign(DOMAIN, &(chain, quote, delegate));
        Self { trader: trader.public(), quote, delegate, signature }
    }

    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.trader.has_signed(DOMAIN, &(chain, self.quote, self.delegate), &self.signature)
    }

    /// Whether its delegate may send `message`.
    pub fn allows(&self, message: &ToExchange) -> bool {
        matches!(message, ToExchange::Set(set) if set.id == self.quote)
    }

    /// Whether its delegate may hear `message`, which is for the trader.
    pub fn shows(&self, message: &FromExchange) -> bool {
        match message {
            FromExchange::Stated { id, .. } => *id == self.quote,
            FromExchange::Fill(fill, _) => fill.id == self.quote,
            _ => false,
        }
    }
}

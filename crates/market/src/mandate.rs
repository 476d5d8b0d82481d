//! A trader's leave for another key to state one of its quotes.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, PublicKey, Signature, SigningKey};

use crate::{FromExchange, GUARD_LIFETIME, OrderId, Time, ToExchange};

const DOMAIN: &str = "veil/mandate";
/// How far a delegate's reading of the log's clock may be ahead of the exchange's.
const CLOCK_LEAD_MAX: Duration = Duration::from_secs(2);

/// Its delegate signs in at an exchange in the trader's place. The quote's signed price and size
/// bound all that the delegate can do, and the quote's end ends the mandate.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mandate {
    pub trader: PublicKey,
    pub quote: OrderId,
    pub delegate: PublicKey,
    /// The log's time at which it ends, even if a later order has the same id.
    pub expiry: Time,
    signature: Signature,
}

impl Mandate {
    pub fn new(
        chain: &ChainId,
        trader: &SigningKey,
        quote: OrderId,
        delegate: PublicKey,
        expiry: Time,
    ) -> Self {
        let signature = trader.sign(DOMAIN, &(chain, quote, delegate, expiry));
        Self { trader: trader.public(), quote, delegate, expiry, signature }
    }

    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.trader.has_signed(
            DOMAIN,
            &(chain, self.quote, self.delegate, self.expiry),
            &self.signature,
        )
    }

    /// Whether its delegate may send `message` when the log's time is `now`.
    ///
    /// A revision must not be ahead of the clock, so that another can always follow it. A setting
    /// lapses as a guard does, so that none outlasts its sender.
    pub fn allows(&self, message: &ToExchange, now: Time) -> bool {
        let ToExchange::Set(set) = message else { return false };
        let latest = now + CLOCK_LEAD_MAX;
        set.id == self.quote
            && now < self.expiry
            && set.revision <= latest.0
            && set.until <= latest + GUARD_LIFETIME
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

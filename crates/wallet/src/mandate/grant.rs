//! A mandate as its delegate holds it, and as text.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use veil_desk::trader_key;
use veil_market::{ExchangeId, LimitOrder, Mandate, OrderId, Time};
use veil_protocol::{
    ChainId, DecodeError, Encoded, Format, Seed, SigningKey, checked_hex, hash_of,
    pasted_checked_hex,
};

use crate::{Rollup, pasted_json};

/// A mandate, together with its delegate's secret key and the terms of its quote.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    chain: ChainId,
    /// Where the quote is.
    pub exchange: ExchangeId,
    /// The worst price, and the most that can be traded in all.
    pub terms: LimitOrder,
    pub(super) mandate: Mandate,
    secret: [u8; 32],
}

/// Why a mandate cannot be used as asked.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MandateError {
    #[error("this is not one whole mandate, or it is damaged; copy it again")]
    NotAMandate,
    #[error(transparent)]
    Undecodable(#[from] DecodeError),
    #[error("the mandate was made on another chain")]
    WrongChain,
    #[error("two of the mandates are for the same quote")]
    Twice,
    #[error("no gateway lists the mandate's exchange; check --gateway, and try again")]
    NoExchange,
    #[error("none of the mandates is for that order")]
    NoSuchQuote,
    #[error("the price is beyond the one that the owner signed")]
    BeyondLimit,
    #[error(transparent)]
    Misfit(#[from] veil_market::OffBook),
}

#[derive(Serialize, Deserialize)]
struct GrantFile {
    order: String,
    mandate: String,
}

impl Encoded for Grant {
    const FORMAT: Format = Format { name: "mandate", version: 1, bytes_max: 512 };
}

impl Grant {
    /// The delegate's key follows from the order's id and end, so a repeat gives the same grant.
    pub(crate) fn new(
        seed: &Seed,
        chain: &ChainId,
        quote: OrderId,
        exchange: ExchangeId,
        terms: LimitOrder,
        expiry: Time,
    ) -> Self {
        let secret = hash_of("veil/delegate", &(seed, chain, quote, expiry));
        let delegate = SigningKey::from_bytes(&secret).public();
        let mandate = Mandate::new(chain, &trader_key(seed, chain), quote, delegate, expiry);
        Self { chain: *chain, exchange, terms, mandate, secret }
    }

    /// The id of its quote.
    pub fn quote(&self) -> OrderId {
        self.mandate.quote
    }

    /// A JSON document, which must be kept as private as a password.
    pub fn to_text(&self) -> String {
        let file =
            GrantFile { order: self.quote().to_string(), mandate: checked_hex(&self.encode()) };
        serde_json::to_string_pretty(&file).expect("strings encode") + "\n"
    }

    /// Reads [`Self::to_text`].
    pub fn from_text(text: &[u8], rollup: &Rollup) -> Result<Self, MandateError> {
        let bytes =
            pasted_json::read(text).and_then(|file: GrantFile| pasted_checked_hex(&file.mandate));
        let grant = Self::decode(&bytes.ok_or(MandateError::NotAMandate)?)?;
        (grant.chain == *rollup.chain()).then_some(grant).ok_or(MandateError::WrongChain)
    }

    pub(super) fn key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.secret)
    }
}

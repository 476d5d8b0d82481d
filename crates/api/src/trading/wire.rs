//! What both ends of a stream must agree on.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{ExchangeId, Mandate};
use veil_protocol::{ChainId, Encoded, Format, PublicKey, SigningKey};

use super::proto::SignIn;

/// The most items in a trader's message, and the most sign-ins.
pub const MESSAGE_ITEMS_MAX: usize = 512;
/// The largest message, in either direction.
pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// A sender stops filling a message at this size.
pub const MESSAGE_BYTES_FULL: usize = 256 << 10;

const SIGN_IN_DOMAIN: &str = "veil/trading/sign-in";

/// What a trader signs to sign in. It names the exchange, so one exchange cannot use it at another.
#[derive(Clone, Copy, BorshSerialize)]
pub struct Challenge {
    pub chain: ChainId,
    pub exchange: ExchangeId,
    /// Whether `nonce` is the connection's binding, and not the member's random bytes.
    pub is_bound: bool,
    pub nonce: [u8; 32],
}

/// Why a member has dropped an item. It is only the member's word, and a copy may yet take effect.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    #[error("the message cannot be decoded")]
    Malformed,
    #[error("the message is larger than any valid one")]
    Oversized,
    #[error("the message is in the name of a trader who has not signed in under that number")]
    NotSignedIn,
    #[error("the request is not signed by its trader, for this chain")]
    Unsigned,
    #[error("only a gateway lists a trader's orders; ask there")]
    ForGateways,
    #[error("this client is over its rate limit; try again in 1 s")]
    RateLimited,
    #[error("the exchange is overloaded; try again in 1 s")]
    Overloaded,
    #[error("this member does not lead; send it to the one that does")]
    NotLeading,
    #[error("the mandate does not allow this message")]
    BeyondMandate,
}

impl Encoded for Rejection {
    const FORMAT: Format = Format { name: "rejection", version: 1, bytes_max: 2 };
}

impl Challenge {
    pub fn sign(&self, trader: &SigningKey) -> SignIn {
        let signature = trader.sign(SIGN_IN_DOMAIN, self);
        SignIn {
            trader: trader.public().0.to_vec().into(),
            signature: [signature.point, signature.scalar].concat().into(),
            is_bound: self.is_bound,
            ..SignIn::default()
        }
    }

    /// The trader, if it has signed this.
    pub fn signer(&self, sign_in: &SignIn) -> Option<PublicKey> {
        let trader: PublicKey = borsh::from_slice(&sign_in.trader).ok()?;
        let signature = borsh::from_slice(&sign_in.signature).ok()?;
        trader.has_signed(SIGN_IN_DOMAIN, self, &signature).then_some(trader)
    }

    /// The trader that `sign_in` is for, and the mandate if its signer is only a delegate.
    pub fn principal(&self, sign_in: &SignIn) -> Option<(PublicKey, Option<Arc<Mandate>>)> {
        let signer = self.signer(sign_in)?;
        if sign_in.mandate.is_empty() {
            return Some((signer, None));
        }
        let mandate: Mandate = borsh::from_slice(&sign_in.mandate).ok()?;
        (mandate.delegate == signer && mandate.is_signed(&self.chain))
            .then(|| (mandate.trader, Some(mandate.into())))
    }
}

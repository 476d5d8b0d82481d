//! What the governor can decree, and how it is signed.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    AccountId, Approval, ChainId, Charter, Fee, Governor, PublicKey, SealingKey, Signature,
    SigningKey, Token,
};

pub(crate) const DECREE_DOMAIN: &str = "veil/ledger/decree";

pub(crate) const CONSENT_DOMAIN: &str = "veil/ledger/operator-consent";

/// One change to a running chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decree {
    ListToken(Token),
    SetFee(Fee),
    /// Pays out fees that have been earned.
    Collect {
        to: AccountId,
        amount: u128,
    },
    /// Made by [`Decree::operator_key`].
    OperatorKey {
        key: PublicKey,
        consent: Signature,
    },
    ReceiptKey(PublicKey),
    SealingKey(SealingKey),
    /// Voids every certificate from an earlier authority, but for those whose fingerprints are kept.
    Authority {
        /// The new one, and then all those before it.
        keys: Vec<[u8; 32]>,
        kept: Vec<[u8; 32]>,
    },
    /// Names a certificate by its fingerprint.
    RevokeCertificate([u8; 32]),
    Governor(Governor),
    /// Starts the third rules, for batches whose height is at least this decree's block.
    ThirdRules,
    /// Starts the fourth rules, and the third if the chain lacks them.
    FourthRules,
    /// Starts the fifth rules, and any earlier ones that the chain lacks. They let one signature fill
    /// an order many times.
    FifthRules,
    /// The same for the sixth rules, which let a signature cover its note's balances.
    SixthRules,
    /// The same for the seventh rules, which guard a chain that is restored.
    SeventhRules,
    /// Moves the sequencers' clock into its next cycle, which sets its date back to the true one.
    NextCycle,
}

/// A decree with the signatures of two of the governor's keys. Any account may send it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDecree {
    /// The revision of the charter that it changes, so that it takes effect at most once.
    pub revision: u64,
    pub decree: Decree,
    pub approval: Approval,
}

impl Decree {
    /// The operator's funds follow its key from account to account. So the new key must agree, or a
    /// governor could name a trader's account and then move on with its funds.
    pub fn operator_key(chain: &ChainId, key: &SigningKey) -> Self {
        Self::OperatorKey { key: key.public(), consent: key.sign(CONSENT_DOMAIN, chain) }
    }

    /// Signs it as the next change to `charter`.
    pub fn sign(self, charter: &Charter, keys: [&SigningKey; 2]) -> SignedDecree {
        let signed = (charter.chain(), charter.revision, &self);
        let approval = keys.map(|key| (key.public(), key.sign(DECREE_DOMAIN, &signed)));
        SignedDecree { revision: charter.revision, decree: self, approval }
    }
}

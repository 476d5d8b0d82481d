//! The governor's decrees. None of them touches a note, the escrow or a trader's account.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    AccountId, Approval, Asset, ChainId, Charter, Fee, Governor, Height, PublicKey, SealingKey,
    Signature, SigningKey, ThirdRules, Token,
};

use crate::accounts::Payment;
use crate::{ChainState, POSTING_FLOAT, Refusal, ensure};

const DECREE_DOMAIN: &str = "veil/ledger/decree";
const CONSENT_DOMAIN: &str = "veil/ledger/operator-consent";

/// Rule D3. A new fee applies to batches whose height is this far past its decree's block.
pub const FEE_NOTICE_BLOCKS: Height = 50;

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

impl ChainState {
    /// Rules D1 to D8, and U4. An error changes nothing.
    pub(crate) fn govern(&mut self, signed: &SignedDecree) -> Result<Vec<Payment>, Refusal> {
        let SignedDecree { revision, decree, approval } = signed;
        let charter = self.charter();
        ensure(*revision == charter.revision, Refusal::CharterChanged)?;
        let message = (charter.chain(), revision, decree);
        let approves = |it: Governor| it.has_approved(DECREE_DOMAIN, &message, approval);
        ensure(charter.governor.is_some_and(approves), Refusal::Unapproved)?;
        self.check_decree(decree)?;
        Ok(self.enact(decree).into_iter().collect())
    }

    fn check_decree(&self, decree: &Decree) -> Result<(), Refusal> {
        let charter = self.charter();
        let usable = match decree {
            Decree::ListToken(token) => return self.symbols.check_new(token),
            Decree::SetFee(fee) => return ensure(fee.units() >= 0, Refusal::NegativeFee),
            Decree::Collect { amount, .. } => {
                return ensure(*amount <= self.rollup.fees_earned, Refusal::NotEarned);
            }
            Decree::ThirdRules => return ensure(charter.third.is_none(), Refusal::OtherRules),
            Decree::RevokeCertificate(_) => true,
            Decree::OperatorKey { key, consent } => {
                key.has_signed(CONSENT_DOMAIN, charter.chain(), consent)
            }
            // A key that came back would have two liabilities.
            Decree::ReceiptKey(key) => {
                key.can_sign() && *key != charter.receipt_key && charter.replaced_at(key).is_none()
            }
            Decree::SealingKey(key) => key.is_strong(),
            Decree::Authority { keys, .. } => {
                keys.first().is_some_and(|key| PublicKey(*key).can_sign())
            }
            Decree::Governor(governor) => governor.is_strong(),
        };
        ensure(usable, Refusal::UnusableKey)
    }

    fn enact(&mut self, decree: &Decree) -> Option<Payment> {
        let (height, rollup) = (self.header.height, &mut self.rollup);
        let charter = rollup.amend_charter();
        match decree {
            Decree::ListToken(token) => {
                charter.listed.push(token.clone());
                self.symbols.add(token);
            }
            Decree::SetFee(fee) => charter.fee_changes.push((height + FEE_NOTICE_BLOCKS, *fee)),
            &Decree::Collect { to, amount } => {
                rollup.fees_earned -= amount;
                return Some(Payment { to, asset: Asset::FEE, amount });
            }
            Decree::OperatorKey { key, .. } => {
                charter.operator = *key;
                rollup.drop_uploads();
                // A thief may have left nothing to post with.
                rollup.allow_refill(POSTING_FLOAT);
            }
            Decree::ReceiptKey(key) => {
                let retired = std::mem::replace(&mut charter.receipt_key, *key);
                charter.retired_receipt_keys.push((retired, height));
                charter.third.iter_mut().for_each(|third| third.receipt_key_spent = None);
                rollup.bond.retire(&rollup.charter);
            }
            Decree::SealingKey(key) => charter.sealing_key = *key,
            Decree::Authority { keys, kept } => {
                (charter.authorities, charter.kept_certificates) = (keys.clone(), kept.clone());
            }
            Decree::RevokeCertificate(fingerprint) => {
                charter.revoked_certificates.push(*fingerprint);
            }
            Decree::Governor(governor) => charter.governor = Some(*governor),
            Decree::ThirdRules => {
                charter.third = Some(ThirdRules { since: height, receipt_key_spent: None })
            }
        }
        None
    }
}

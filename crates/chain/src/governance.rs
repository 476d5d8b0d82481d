//! The governor's decrees. None of them touches a note, the escrow or a trader's account.

use std::sync::Arc;

use veil_protocol::{Asset, Governor, Height, PublicKey, RulesVersion};

use crate::accounts::Payment;
use crate::decree::{CONSENT_DOMAIN, DECREE_DOMAIN, Decree, SignedDecree};
use crate::rollup::Rollup;
use crate::{ChainState, POSTING_FLOAT, Refusal, ensure};

/// Rule D3. A new fee applies to batches whose height is this far past its decree's block.
pub const FEE_NOTICE_BLOCKS: Height = 50;

/// Rule D11. The sequencers' clock has room for only a few more.
const CYCLE_MAX: u32 = 1000;

impl ChainState {
    /// Rules D1 to D8, D11, and U4 to U8. An error changes nothing.
    pub(crate) fn govern(&mut self, signed: &SignedDecree) -> Result<Vec<Payment>, Refusal> {
        let SignedDecree { revision, decree, approval } = signed;
        let charter = self.charter();
        // A certificate can be revoked only once, so that decree may be signed ahead of its time.
        let is_timeless = charter.version() >= RulesVersion::Fourth
            && matches!(decree, Decree::RevokeCertificate(it) if !charter.revoked_certificates.contains(it));
        ensure(*revision == charter.revision || is_timeless, Refusal::CharterChanged)?;
        let message = (charter.chain(), revision, decree);
        let approves = |it: Governor| it.has_approved(DECREE_DOMAIN, &message, approval);
        ensure(charter.governor.is_some_and(approves), Refusal::Unapproved)?;
        self.check_decree(decree)?;
        Ok(self.enact(decree).into_iter().collect())
    }

    fn check_decree(&self, decree: &Decree) -> Result<(), Refusal> {
        let charter = self.charter();
        let is_new = |version| ensure(charter.version() < version, Refusal::OtherRules);
        let usable = match decree {
            Decree::ListToken(token) => return self.symbols.check_new(token),
            Decree::SetFee(fee) => return ensure(fee.units() >= 0, Refusal::NegativeFee),
            Decree::Collect { amount, .. } => {
                return ensure(*amount <= self.rollup.fees_earned, Refusal::NotEarned);
            }
            Decree::ThirdRules => return is_new(RulesVersion::Third),
            Decree::FourthRules => return is_new(RulesVersion::Fourth),
            Decree::FifthRules => return is_new(RulesVersion::Fifth),
            Decree::SixthRules => return is_new(RulesVersion::Sixth),
            Decree::SeventhRules => return is_new(RulesVersion::Seventh),
            Decree::NextCycle => {
                let has_cycles = charter.version() >= RulesVersion::Seventh;
                return ensure(has_cycles && charter.cycle < CYCLE_MAX, Refusal::OtherRules);
            }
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
                charter.receipt_key_spent = None;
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
            Decree::ThirdRules => rollup.begin(RulesVersion::Third, height),
            Decree::FourthRules => rollup.begin(RulesVersion::Fourth, height),
            Decree::FifthRules => rollup.begin(RulesVersion::Fifth, height),
            Decree::SixthRules => rollup.begin(RulesVersion::Sixth, height),
            Decree::SeventhRules => rollup.begin(RulesVersion::Seventh, height),
            Decree::NextCycle => charter.cycle += 1,
        }
        None
    }
}

impl Rollup {
    /// Rules U4 to U8. The decree has counted its own revision of the charter.
    fn begin(&mut self, version: RulesVersion, height: Height) {
        let charter = Arc::make_mut(&mut self.charter);
        let starts_list = version.lists_spent_keys() && !charter.version().lists_spent_keys();
        charter.begin(version, height);
        if starts_list {
            charter.receipt_key_spent = None;
            self.note_spent_keys(height);
        }
    }
}

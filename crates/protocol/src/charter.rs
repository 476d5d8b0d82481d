//! What can change while a chain runs: its rules, fee, tokens and keys.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::invalid;
use crate::{
    ChainId, DEADLINE_BLOCKS, Fee, Genesis, Governor, Height, KeyKind, PublicKey, Receipt,
    RollupState, Rules, RulesVersion, SealingKey, StartingRules, Token,
};

/// Rule U3. A day of 12-second blocks, in which to start every node and prove again what was in flight.
pub const UPGRADE_GRACE_BLOCKS: Height = 7200;

/// A new receipt key signs from this many blocks after its decree, so that clients hear of it first.
pub const RECEIPT_KEY_NOTICE_BLOCKS: Height = 2;

/// Notes get Schnorr keys this many blocks into the third rules, so that sequencers hear of them first.
const KEY_KIND_NOTICE_BLOCKS: Height = 2;

/// The ledger's record of a chain's terms. Only its governor can change it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Charter {
    /// Grows with every change. It is also the number of the next decree.
    pub revision: u64,
    /// The rules of a batch at height 0.
    pub genesis_rules: Rules,
    /// The block where the second rules begin. `None` until a chain of 0.2.0 is upgraded.
    pub since: Option<Height>,
    /// `None` until a chain that began with 0.3.0 or earlier is upgraded to the third rules.
    pub third: Option<ThirdRules>,
    /// `None` until a chain that began under earlier rules is upgraded to the fourth.
    pub fourth: Option<FourthRules>,
    /// `None` for as long as `since` is.
    pub governor: Option<Governor>,
    /// Each later flat fee, after the least height of a batch that charges it. The oldest is first.
    pub fee_changes: Vec<(Height, Fee)>,
    /// The tokens that follow those of genesis.
    pub listed: Vec<Token>,
    /// Signs posts, and names the account that pays for them.
    pub operator: PublicKey,
    pub receipt_key: PublicKey,
    /// Each earlier receipt key, with the block that replaced it.
    pub retired_receipt_keys: Vec<(PublicKey, Height)>,
    pub sealing_key: SealingKey,
    /// The certificate authority that nodes accept, and then those before it, back to the first.
    /// Until one has been replaced this is empty, and each node accepts its own.
    pub authorities: Vec<[u8; 32]>,
    /// The fingerprints of the certificates that outlive the authority that issued them.
    pub kept_certificates: Vec<[u8; 32]>,
    /// The fingerprints of the certificates that no node accepts.
    pub revoked_certificates: Vec<[u8; 32]>,
}

/// What a charter holds only under the third rules.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ThirdRules {
    /// The least height of a batch that has them.
    pub since: Height,
    /// The block in which the receipt key in force used up its part of the bond (rule D9). The
    /// fourth rules keep a list instead.
    pub receipt_key_spent: Option<Height>,
}

/// What a charter holds only under the fourth rules. They bind the ledger from their block on,
/// whatever a batch's height, and leave actions and proofs as the third rules have them.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FourthRules {
    /// The block where they begin.
    pub since: Height,
    /// The receipt keys, replaced or not, that have used up their part of the bond (rule D9).
    pub spent_keys: Vec<PublicKey>,
}

impl Charter {
    pub fn at_genesis(genesis: &Genesis) -> Self {
        Self {
            revision: 0,
            genesis_rules: genesis.rules(),
            since: genesis.governor.map(|_| 0),
            third: (genesis.starts_under >= StartingRules::Third).then(ThirdRules::default),
            fourth: (genesis.starts_under >= StartingRules::Fourth).then(FourthRules::default),
            governor: genesis.governor,
            fee_changes: Vec::new(),
            listed: Vec::new(),
            operator: genesis.operator,
            receipt_key: genesis.receipt_key,
            retired_receipt_keys: Vec::new(),
            sealing_key: genesis.sealing_key,
            authorities: Vec::new(),
            kept_certificates: Vec::new(),
            revoked_certificates: Vec::new(),
        }
    }

    pub fn chain(&self) -> &ChainId {
        &self.genesis_rules.chain
    }

    /// What a batch of this height is checked against. A receipt fixes its batch's height, so no
    /// later change can make a receipted action invalid.
    pub fn rules_at(&self, height: Height) -> Rules {
        let version = match (self.since, &self.third) {
            (_, Some(third)) if height >= third.since => RulesVersion::Third,
            (Some(since), _) if height >= since => RulesVersion::Second,
            _ => RulesVersion::First,
        };
        Rules { fee: self.fee_at(height), version, ..self.genesis_rules }
    }

    /// The kind of key that an owner gives new notes once this height is final.
    pub fn key_kind_at(&self, height: Height) -> KeyKind {
        self.rules_at(height.saturating_sub(KEY_KIND_NOTICE_BLOCKS)).key_kind()
    }

    /// All the rules that batches have had or are announced to have, the newest first. The third
    /// come with no notice, so they are always among them: a later charter may have them already.
    pub fn all_rules(&self) -> Vec<Rules> {
        let changes = self.fee_changes.iter().rev().map(|(from, _)| *from);
        let upgrades = self.third.iter().map(|third| third.since).chain(self.since);
        let mut heights = Vec::from_iter(changes.chain(upgrades).chain([0]));
        heights.sort_unstable_by_key(|height| std::cmp::Reverse(*height));
        let third = Rules { version: RulesVersion::Third, ..self.rules_at(heights[0]) };
        let known = heights.into_iter().map(|height| self.rules_at(height));
        let mut rules = Vec::from_iter([third].into_iter().chain(known));
        rules.dedup();
        rules
    }

    /// The last block in which a batch of this height is not late (rules C4 and U3).
    pub fn deadline(&self, height: Height) -> Height {
        match self.since {
            Some(since) if height < since => since + UPGRADE_GRACE_BLOCKS,
            _ => height + DEADLINE_BLOCKS,
        }
    }

    /// The flat fee of a batch of this height.
    pub fn fee_at(&self, height: Height) -> Fee {
        let latest = self.fee_changes.iter().rev().find(|(from, _)| *from <= height);
        latest.map_or(self.genesis_rules.fee, |&(_, fee)| fee)
    }

    /// The next change of fee that is announced for after this height.
    pub fn fee_change_after(&self, height: Height) -> Option<(Height, Fee)> {
        self.fee_changes.iter().copied().find(|(from, _)| *from > height)
    }

    /// The authority that `key` has succeeded in the end, or else `key`. It is a lasting name.
    pub fn first_authority(&self, key: [u8; 32]) -> [u8; 32] {
        self.authorities.last().copied().filter(|_| self.authorities.contains(&key)).unwrap_or(key)
    }

    /// The key that signs the receipts of a batch of this height. So a retry gets the same bytes.
    pub fn receipt_key_at(&self, height: Height) -> PublicKey {
        let signs = |(_, replaced): &&(_, Height)| height < replaced + RECEIPT_KEY_NOTICE_BLOCKS;
        let retired = self.retired_receipt_keys.iter().find(signs);
        retired.map_or(self.receipt_key, |(key, _)| *key)
    }

    /// The key that signed `receipt`, among those that the bond answers for.
    pub fn signer_of(&self, receipt: &Receipt) -> Option<PublicKey> {
        let retired = self.retired_receipt_keys.iter().rev().map(|(key, _)| *key);
        let mut keys = [self.receipt_key].into_iter().chain(retired);
        keys.find(|key| receipt.is_signed(self.chain(), key))
    }

    /// Whether an owner should take `receipt` as the operator's, when the final block has this
    /// height and state.
    ///
    /// A key that is replaced or spent may have been stolen, and its thief can state any height. So
    /// it counts for a batch that is still to come only while that is in time and the bond answers
    /// for it. A promise that `settled` has passed is for the ledger's batches to confirm.
    pub fn believes(&self, receipt: &Receipt, height: Height, settled: &RollupState) -> bool {
        let (promise, Some(key)) = (&receipt.promise, self.signer_of(receipt)) else {
            return false;
        };
        let replaced = self.replaced_at(&key);
        let could_sign = replaced.is_none_or(|at| promise.height() <= at + DEADLINE_BLOCKS);
        let is_in_time = replaced.is_none() || height <= self.deadline(promise.height());
        could_sign && (promise.is_passed_by(settled) || is_in_time && !self.is_spent(&key))
    }

    /// The block that replaced a receipt key.
    pub fn replaced_at(&self, key: &PublicKey) -> Option<Height> {
        self.retired_receipt_keys.iter().find(|(retired, _)| retired == key).map(|(_, at)| *at)
    }

    /// Whether the bond no longer answers for a receipt key, which must then sign no receipts.
    pub fn is_spent(&self, key: &PublicKey) -> bool {
        match (&self.fourth, &self.third) {
            (Some(fourth), _) => fourth.spent_keys.contains(key),
            (None, Some(third)) => *key == self.receipt_key && third.receipt_key_spent.is_some(),
            (None, None) => false,
        }
    }

    /// Whether the bond answers for the receipts of a batch of this height.
    pub fn covers(&self, height: Height) -> bool {
        !self.is_spent(&self.receipt_key_at(height))
    }
}

/// The byte before `since` counts the upgrades, so a charter of earlier rules keeps its encoding.
impl BorshSerialize for Charter {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        (self.revision, self.genesis_rules).serialize(writer)?;
        match (self.since, &self.third, &self.fourth) {
            (since, None, None) => since.serialize(writer)?,
            (Some(since), Some(third), None) => (2_u8, since, third).serialize(writer)?,
            (Some(since), Some(third), Some(fourth)) => {
                (3_u8, since, third, fourth).serialize(writer)?
            }
            _ => return Err(invalid("each version of the rules follows the one before")),
        }
        (self.governor, &self.fee_changes, &self.listed, self.operator).serialize(writer)?;
        (self.receipt_key, &self.retired_receipt_keys, self.sealing_key).serialize(writer)?;
        (&self.authorities, &self.kept_certificates, &self.revoked_certificates).serialize(writer)
    }
}

impl BorshDeserialize for Charter {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        fn next<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T> {
            T::deserialize_reader(reader)
        }
        let (revision, genesis_rules, upgrades): (_, _, u8) = next(reader)?;
        if upgrades > 3 {
            return Err(invalid("the charter has later rules than this release knows"));
        }
        Ok(Self {
            revision,
            genesis_rules,
            since: (upgrades >= 1).then(|| next(reader)).transpose()?,
            third: (upgrades >= 2).then(|| next(reader)).transpose()?,
            fourth: (upgrades >= 3).then(|| next(reader)).transpose()?,
            governor: next(reader)?,
            fee_changes: next(reader)?,
            listed: next(reader)?,
            operator: next(reader)?,
            receipt_key: next(reader)?,
            retired_receipt_keys: next(reader)?,
            sealing_key: next(reader)?,
            authorities: next(reader)?,
            kept_certificates: next(reader)?,
            revoked_certificates: next(reader)?,
        })
    }
}

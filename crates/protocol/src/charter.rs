//! What can change while a chain runs: its rules, fee, tokens and keys.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::invalid;
use crate::{
    ChainId, DEADLINE_BLOCKS, Fee, Genesis, Governor, Height, KeyKind, PublicKey, Receipt,
    RollupState, Rules, RulesVersion, SealingKey, Token,
};

/// Rule U3. A day of 12-second blocks, in which to start every node and prove again what was in flight.
pub const UPGRADE_GRACE_BLOCKS: Height = 7200;

/// A new receipt key signs from this many blocks after its decree, so that clients hear of it first.
pub const RECEIPT_KEY_NOTICE_BLOCKS: Height = 2;

/// Owners sign for new rules from this many blocks into them, so that sequencers hear of them first.
const SIGNING_NOTICE_BLOCKS: Height = 2;

/// The ledger's record of a chain's terms. Only its governor can change it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Charter {
    /// Grows with every change. It is also the number of the next decree.
    pub revision: u64,
    /// The rules of a batch at height 0.
    pub genesis_rules: Rules,
    /// The block where each version of the rules begins, from the second to the chain's latest.
    pub upgrades: Vec<Height>,
    /// The block in which the receipt key in force used up its part of the bond (rule D9). Only the
    /// third rules keep it.
    pub receipt_key_spent: Option<Height>,
    /// The receipt keys, replaced or not, that have used up their part of the bond (rule D9). It is
    /// empty before the fourth rules.
    pub spent_keys: Vec<PublicKey>,
    /// The cycle that the sequencers' clock must have reached (rule D11). It is zero before the seventh rules.
    pub cycle: u32,
    /// `None` under the first rules.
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

impl Charter {
    pub fn at_genesis(genesis: &Genesis) -> Self {
        Self {
            revision: 0,
            genesis_rules: genesis.rules(),
            upgrades: vec![0; genesis.starts_under as usize],
            receipt_key_spent: None,
            spent_keys: Vec::new(),
            cycle: 0,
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

    /// The chain's latest rules, which bind the ledger's own calls.
    pub fn version(&self) -> RulesVersion {
        RulesVersion::ALL[self.upgrades.len()]
    }

    /// The block where `version` begins, if the chain has it.
    pub fn since(&self, version: RulesVersion) -> Option<Height> {
        (version as usize).checked_sub(1).map_or(Some(0), |at| self.upgrades.get(at).copied())
    }

    /// Starts `version` in block `height`, with any earlier ones that the chain lacks.
    pub fn begin(&mut self, version: RulesVersion, height: Height) {
        self.upgrades.resize(self.upgrades.len().max(version as usize), height);
    }

    /// The latest rules that had begun by block `height`.
    pub fn version_at(&self, height: Height) -> RulesVersion {
        let begun = self.upgrades.iter().rposition(|since| *since <= height);
        RulesVersion::ALL[begun.map_or(0, |at| at + 1)]
    }

    /// What a batch of this height is checked against. A receipt fixes its batch's height, so no
    /// later change can make a receipted action invalid.
    pub fn rules_at(&self, height: Height) -> Rules {
        let version = self.version_at(height).of_batches();
        Rules { fee: self.fee_at(height), version, ..self.genesis_rules }
    }

    /// The kind of key that an owner gives new notes once this height is final.
    pub fn key_kind_at(&self, height: Height) -> KeyKind {
        self.rules_at(height.saturating_sub(SIGNING_NOTICE_BLOCKS)).key_kind()
    }

    /// All the rules that batches have had or are announced to have, the newest first. New versions
    /// come with no notice, so they are always among them: a later charter may have them already.
    pub fn all_rules(&self) -> Vec<Rules> {
        let changes = self.fee_changes.iter().map(|(from, _)| *from);
        let mut heights = Vec::from_iter(changes.chain(self.upgrades.iter().copied()).chain([0]));
        heights.sort_unstable_by_key(|height| std::cmp::Reverse(*height));
        let newest = self.rules_at(heights[0]);
        let later = [RulesVersion::Third, RulesVersion::Fifth, RulesVersion::Sixth].into_iter();
        let later = later.filter(|version| *version > newest.version);
        let mut rules = Vec::from_iter(heights.into_iter().map(|height| self.rules_at(height)));
        rules.dedup();
        rules.splice(1..1, later.map(|version| Rules { version, ..newest }));
        rules
    }

    /// The last block in which a batch of this height is not late (rules C4 and U3).
    pub fn deadline(&self, height: Height) -> Height {
        match self.since(RulesVersion::Second) {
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
        self.endorsers_at(height).next().unwrap_or(self.receipt_key)
    }

    /// Rule P8: the keys that may endorse a batch of this height, the oldest first. A later key stands
    /// in for one that is lost.
    pub fn endorsers_at(&self, height: Height) -> impl Iterator<Item = PublicKey> {
        let has_ended = move |(_, at): &&(_, Height)| at + RECEIPT_KEY_NOTICE_BLOCKS <= height;
        let retired = self.retired_receipt_keys.iter().skip_while(has_ended).map(|(key, _)| *key);
        let count = if self.version() >= RulesVersion::Seventh { usize::MAX } else { 1 };
        retired.chain([self.receipt_key]).take(count)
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
        self.spent_keys.contains(key)
            || (*key == self.receipt_key && self.receipt_key_spent.is_some())
    }

    /// Whether the bond answers for the receipts of a batch of this height.
    pub fn covers(&self, height: Height) -> bool {
        !self.is_spent(&self.receipt_key_at(height))
    }
}

/// A byte counts the upgrades, and each is followed by what its version added to the charter. So a
/// charter of earlier rules keeps its encoding.
impl BorshSerialize for Charter {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        (self.revision, self.genesis_rules, self.version()).serialize(writer)?;
        for (since, version) in self.upgrades.iter().zip(&RulesVersion::ALL[1..]) {
            since.serialize(writer)?;
            match version {
                RulesVersion::Third => self.receipt_key_spent.serialize(writer)?,
                RulesVersion::Fourth => self.spent_keys.serialize(writer)?,
                RulesVersion::Seventh => self.cycle.serialize(writer)?,
                _ => {}
            }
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
        let (revision, genesis_rules, count): (_, _, u8) = next(reader)?;
        let versions = RulesVersion::ALL[1..].get(..count.into());
        let versions = versions
            .ok_or_else(|| invalid("the charter has later rules than this release knows"))?;
        let (mut upgrades, mut receipt_key_spent, mut spent_keys) = (Vec::new(), None, Vec::new());
        let mut cycle = 0;
        for version in versions {
            upgrades.push(next(reader)?);
            match version {
                RulesVersion::Third => receipt_key_spent = next(reader)?,
                RulesVersion::Fourth => spent_keys = next(reader)?,
                RulesVersion::Seventh => cycle = next(reader)?,
                _ => {}
            }
        }
        Ok(Self {
            revision,
            genesis_rules,
            upgrades,
            receipt_key_spent,
            spent_keys,
            cycle,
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

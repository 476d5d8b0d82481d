//! Holding the operator to its receipts. They are judged by the note tree, which forgets nothing,
//! so no choice of batch number or deadline puts one out of reach.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    Asset, Commitment, CompensationClaim, Height, MultiProof, Nullifier, PublicKey, Receipt,
    ReceiptLeg, Statement,
};

use crate::accounts::Payment;
use crate::bond::{Liability, owners_share};
use crate::persistent::Map;
use crate::rollup::Rollup;
use crate::{Hash, Refusal, ensure, final_height};

/// How many batch heights the ledger tells apart. Past that it knows only that a note has settled.
pub const HEIGHTS_REMEMBERED: Height = 7200;

/// A claim that one leg of a receipt is false or overdue.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub receipt: Receipt,
    /// The receipt key that signed it, now or in the past.
    pub signer: PublicKey,
    /// The index of the leg.
    pub leg: u8,
    /// Needed only if some note has settled in time at the leg's position.
    pub evidence: Option<Evidence>,
}

/// The note that is at a leg's position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    /// The number of batches in the state whose note tree `path` is in.
    pub anchor: u64,
    pub commitment: Commitment,
    pub path: MultiProof,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Disputes {
    /// The notes of an aged genesis.
    genesis_notes: u64,
    /// The position of the first note of the batches at each recent height.
    first_positions: Map<Height, u64>,
    /// What each false leg has cost so far, by its nullifier and commitment.
    punished: Map<Hash, u64>,
    /// What waits for the owners of those legs.
    owed: Map<Nullifier, u64>,
}

impl Disputes {
    pub fn new(genesis_notes: u64) -> Self {
        Self { genesis_notes, ..Self::default() }
    }

    /// The positions that batches of this height can have filled, in a tree of `notes` notes.
    fn positions_at(&self, height: Height, notes: u64) -> Range<u64> {
        let start = self.first_positions.get_prev(&height);
        let end = self.first_positions.get_next(&(height + 1));
        start.map_or(self.genesis_notes, |(_, first)| *first)
            ..end.map_or(notes, |(_, first)| *first)
    }

    pub fn record(&mut self, statement: &Statement) {
        let (height, parent) = (statement.batch.height, &statement.parent);
        if height > parent.height {
            self.first_positions.insert(height, parent.notes.leaves());
        }
        while let Some(&(oldest, _)) = self.first_positions.get_min()
            && height - oldest >= HEIGHTS_REMEMBERED
        {
            self.first_positions.remove(&oldest);
        }
    }

    pub fn owed(&self, nullifier: &Nullifier) -> u64 {
        self.owed.get(nullifier).copied().unwrap_or(0)
    }
}

enum Finding {
    False,
    /// It may yet come true.
    Unsettled,
}

impl Rollup {
    /// Rules C1 to C3, C6 and D9, in block `height`. An error changes nothing.
    pub fn challenge(&mut self, challenge: &Challenge, height: Height) -> Result<(), Refusal> {
        let Challenge { receipt, signer, .. } = challenge;
        let charter = &self.charter;
        let is_known = *signer == charter.receipt_key || charter.replaced_at(signer).is_some();
        ensure(is_known && receipt.is_signed(charter.chain(), signer), Refusal::ForgedReceipt)?;
        let leg = receipt.promise.legs.get(usize::from(challenge.leg));
        let leg = leg.ok_or(Refusal::BadEvidence)?;
        let liability = self.bond.liability(charter, signer, height, self.exit_delay);
        let deadline = charter.deadline(receipt.promise.height());
        match self.judge(challenge, leg, height)? {
            Finding::False => self.punish(liability, leg)?,
            Finding::Unsettled => self.bond.charge_overdue(liability, deadline, height)?,
        }
        self.note_spent_key(height);
        Ok(())
    }

    /// Rule D9. The charter changes only once for a key, or its thief could void every decree that replaces it.
    fn note_spent_key(&mut self, height: Height) {
        let charter = &self.charter;
        let is_spent = self.bond.left_for(&charter.receipt_key) < self.bond.penalty();
        if is_spent
            && charter.receipt_key_spent().is_none()
            && let Some(third) = &mut self.amend_charter().third
        {
            third.receipt_key_spent = Some(height);
        }
    }

    /// Rule C7.
    pub fn compensate(&mut self, claim: &CompensationClaim) -> Result<Vec<Payment>, Refusal> {
        let nullifier = Nullifier::of_key(&claim.key);
        let owed = self.disputes.owed(&nullifier);
        ensure(owed > 0 && claim.is_signed(self.charter.chain()), Refusal::NothingOwed)?;
        self.disputes.owed.remove(&nullifier);
        Ok(vec![Payment { to: claim.payee, asset: Asset::FEE, amount: owed.into() }])
    }

    /// Rule C2.
    fn judge(
        &self,
        challenge: &Challenge,
        leg: &ReceiptLeg,
        height: Height,
    ) -> Result<Finding, Refusal> {
        let promised = challenge.receipt.promise.height();
        if promised > final_height(height - 1) {
            return Ok(Finding::False);
        }
        let filled = self.disputes.positions_at(promised, self.state.notes.leaves());
        if leg.position < filled.start {
            return Ok(Finding::False);
        }
        if leg.position >= filled.end {
            let is_closed = self.frozen || self.state.height > promised;
            return Ok(if is_closed { Finding::False } else { Finding::Unsettled });
        }
        let Evidence { anchor, commitment, path } =
            challenge.evidence.as_ref().ok_or(Refusal::BadEvidence)?;
        let notes = self.anchor(*anchor)?;
        // An unused leaf is zero, and has a path like any other.
        let shown = leg.position < notes.leaves()
            && path.root(notes.depth(), &[(leg.position, *commitment)]) == Some(notes.root());
        ensure(shown, Refusal::BadEvidence)?;
        ensure(*commitment != leg.commitment, Refusal::ReceiptKept)?;
        Ok(Finding::False)
    }

    /// Rule C3. The owner's half is set aside now, so it does not matter who challenges first. The
    /// other half is burned, or the operator could take back its bond with receipts to itself.
    ///
    /// What the bond cannot pay stays due, or one base unit of it would settle any leg for good.
    fn punish(&mut self, liability: Liability, leg: &ReceiptLeg) -> Result<(), Refusal> {
        let name = Hash::of("veil/ledger/false-leg", &(leg.nullifier, leg.commitment));
        let before = self.disputes.punished.get(&name).copied().unwrap_or(0);
        ensure(before < self.bond.penalty(), Refusal::AlreadyPunished)?;
        let after = before + self.bond.take_for(liability, self.bond.penalty() - before)?;
        self.disputes.punished.insert(name, after);
        let owed = self.disputes.owed.entry(leg.nullifier).or_default();
        *owed = owed.saturating_add(owners_share(after) - owners_share(before));
        Ok(())
    }
}

//! The rollup as the ledger sees it: a state, an inbox, and the funds behind its notes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    AbsenceProof, Asset, Encoded, Exit, Frontier, Genesis, Height, InboxEntry, Nullifier,
    PostedBatch, QueuedExit, RollupState, Rules, Statement,
};

use crate::accounts::Payment;
use crate::challenge::Bond;
use crate::inbox::Inbox;
use crate::persistent::Map;
use crate::upload::Uploads;
use crate::{Hash, Holdings, Place, Refusal, ensure};

/// Rule I2. A day of 12-second blocks. It does not count batches, or an operator could post enough
/// of them to make every exit stale before it arrives.
pub const ANCHOR_BLOCKS: Height = 7200;

/// Where a batch settled, and where its effects are in the inbox and the note tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// The block that holds its last piece.
    pub included: Height,
    /// Its pieces, in the order that they were included.
    pub pieces: Vec<Place>,
    /// The number of the first inbox entry that it consumed.
    pub inbox_cursor: u64,
    /// The position of its first new note. Deposits come before the legs' successors.
    pub first_position: u64,
    pub first_leg_position: u64,
}

/// A batch that the ledger has verified and acted on.
#[derive(Clone, Debug)]
pub struct Settled {
    pub statement: Statement,
    pub settlement: Settlement,
}

/// A batch that has passed every check but those of its signatures and its proof.
pub(crate) struct Candidate {
    pub statement: Statement,
    pub posted: PostedBatch,
    /// Names all that the remaining checks depend on.
    pub key: Hash,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rollup {
    pub rules: Rules,
    pub state: RollupState,
    pub uploads: Uploads,
    pub inbox: Inbox,
    /// What backs the notes in the tree. Deposits that still wait are not in it, so not even a
    /// forged proof could take them.
    pub escrow: Holdings,
    pub bond: Bond,
    pub frozen: bool,
    /// The notes that have been paid out since the rollup froze.
    pub claimed: Map<Nullifier, ()>,
    /// The note trees that recent blocks ended with, by the number of batches before them, each
    /// with the last such block.
    anchors: Map<u64, (Height, Arc<Frontier>)>,
}

impl Rollup {
    pub fn new(genesis: &Genesis) -> Self {
        let mut rollup = Self {
            rules: genesis.rules(),
            state: genesis.state.clone(),
            uploads: Uploads::default(),
            inbox: Inbox::starting_at(genesis.state.inbox_cursor),
            escrow: Holdings::default(),
            bond: Bond::new(genesis.ledger.bond),
            frozen: false,
            claimed: Map::default(),
            anchors: Map::default(),
        };
        rollup.keep_anchor(0);
        rollup
    }

    /// Rules P3 to P5, short of signatures and proof, for a batch that claims to follow `state`.
    pub fn candidate(&self, encoded: &[u8], final_height: Height) -> Result<Candidate, Refusal> {
        let posted = PostedBatch::decode(encoded)
            .map_err(|error| Refusal::MalformedBatch(error.to_string()))?;
        let batch = &posted.batch;
        ensure(batch.height <= final_height, Refusal::HeightAhead { final_height })?;
        let inbox =
            self.inbox.final_entries(self.state.inbox_cursor, batch.inbox_entries, final_height)?;
        let key = Hash::of("veil/ledger/verdict", &(&self.rules, &self.state, &inbox, encoded));
        let statement = self.state.advance(&self.rules, inbox, batch.clone())?;
        Ok(Candidate { statement, posted, key })
    }

    /// Acts on a verified batch, and returns what it pays out. After an error, discard `self`.
    pub fn settle(
        &mut self,
        statement: &Statement,
        included: Height,
    ) -> Result<Vec<Payment>, Refusal> {
        for entry in &statement.inbox {
            self.inbox.pop();
            for slot in entry.deposit().iter().flat_map(|deposit| deposit.balances.held()) {
                self.escrow.add(slot.asset, slot.amount.into());
            }
        }
        let payments = payments(statement);
        self.escrow = self.escrow_after(&payments)?;
        self.bond.record(statement, included);
        self.state = statement.next.clone();
        Ok(payments)
    }

    /// Lets exits name the state that block `height` ends with.
    pub fn keep_anchor(&mut self, height: Height) {
        self.anchors.insert(self.state.batches, (height, Arc::new(self.state.notes.clone())));
        while let Some(&(batches, (last, _))) = self.anchors.get_min()
            && height - last >= ANCHOR_BLOCKS
        {
            self.anchors.remove(&batches);
        }
    }

    /// Rule I2.
    pub fn check_exit(&self, exit: &Exit) -> Result<QueuedExit, Refusal> {
        let (_, notes) = self.anchors.get(&exit.anchor).ok_or(Refusal::UnknownAnchor)?;
        Ok(exit.check(&self.rules.chain, notes)?)
    }

    /// Rule F3: pays out a note of a frozen rollup. An error changes nothing.
    pub fn claim(&mut self, exit: &Exit, absence: &AbsenceProof) -> Result<Vec<Payment>, Refusal> {
        ensure(self.frozen, Refusal::NotFrozen)?;
        let QueuedExit { nullifier, balances, payee, .. } = self.check_exit(exit)?;
        ensure(!self.claimed.contains_key(&nullifier), Refusal::DuplicateExit)?;
        let RollupState { nullifier_root, nullifiers, .. } = &self.state;
        ensure(
            absence.shows_absent(&nullifier, nullifier_root, *nullifiers),
            Refusal::NotShownUnspent,
        )?;
        let payments: Vec<_> = Payment::of_note(payee, &balances).collect();
        self.escrow = self.escrow_after(&payments)?;
        self.claimed.insert(nullifier, ());
        Ok(payments)
    }

    /// Rules F1 and F2: freezes if an entry has waited too long, and returns the refunds.
    pub fn freeze_if_overdue(&mut self, height: Height, exit_delay: Height) -> Vec<Payment> {
        let mut refunds = Vec::new();
        if self.inbox.waiting_since().is_some_and(|since| height - since > exit_delay) {
            self.frozen = true;
            self.uploads = Uploads::default();
            while let Some(entry) = self.inbox.pop() {
                if let InboxEntry::Deposit(deposit) = entry {
                    refunds.extend(Payment::of_note(deposit.account, &deposit.balances));
                }
            }
        }
        refunds
    }

    /// Rule P6. It holds even if the proof system is broken, and caps the damage at what was deposited.
    fn escrow_after(&self, payments: &[Payment]) -> Result<Holdings, Refusal> {
        let mut escrow = self.escrow.clone();
        for payment in payments {
            escrow.take(payment.asset, payment.amount).ok_or(Refusal::EscrowShort)?;
        }
        Ok(escrow)
    }
}

/// The exits that are not void, the withdrawals, and the operator's fees.
fn payments(statement: &Statement) -> Vec<Payment> {
    let Statement { rules, batch, .. } = statement;
    let paid = statement.exits().filter(|&(_, paid)| paid);
    let exits = paid.flat_map(|(exit, _)| Payment::of_note(exit.payee, &exit.balances));
    let withdrawals = batch.actions.iter().filter_map(|action| action.withdrawal());
    let withdrawals = withdrawals.map(|withdrawal| Payment {
        to: withdrawal.payee,
        asset: withdrawal.asset,
        amount: withdrawal.amount.into(),
    });
    let amount = u128::from(rules.fee.units().unsigned_abs()) * batch.actions.len() as u128;
    let fees = Payment { to: rules.operator, asset: Asset::FEE, amount };
    exits.chain(withdrawals).chain([fees]).collect()
}

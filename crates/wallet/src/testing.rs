//! An operator in memory, which applies the protocol's own checks to what purses send.

use std::collections::{HashMap, HashSet};

use veil_api::ledger::ScanBatch;
use veil_protocol::{
    Aged, Asset, Balances, Breach, Charter, CheckedAction, Commitment, Deposit, Fee, Genesis,
    Governor, Height, LedgerParams, Nullifier, PostedAction, Promise, Refusal, RollupState,
    RulesVersion, Seed, SigningKey, Slot, Submission, Token, UnsealingKey,
};

use crate::{GenuineReceipt, Outgoing, OwnedNote, Purse, Rollup, Swap};

pub const EXPIRY: Height = 100;

pub struct Operator {
    pub rollup: Rollup,
    /// What the ledger would show. Each deposit or action has a batch of its own.
    pub batches: Vec<ScanBatch>,
    pub leaves: Vec<Commitment>,
    key: SigningKey,
    unsealing: UnsealingKey,
    live: HashSet<Commitment>,
    spent: HashMap<Nullifier, GenuineReceipt>,
}

pub fn seed(owner: u8) -> Seed {
    Seed::from_entropy(&[owner])
}

pub fn swap(give: (u16, u64), get: (u16, u64)) -> Swap {
    let [give, get] = [give, get].map(|(asset, amount)| Slot { asset: Asset(asset), amount });
    Swap { give, get }
}

impl Operator {
    pub fn new() -> Self {
        Self::under(true)
    }

    /// Of a chain that has not been given the third rules.
    pub fn before_upgrade() -> Self {
        Self::under(false)
    }

    /// As if the third rules had always held, which changes only what new notes may have.
    pub fn upgrade(&mut self) {
        self.upgrade_to(RulesVersion::Third);
    }

    pub fn upgrade_to(&mut self, version: RulesVersion) {
        let mut charter = Charter::clone(&self.rollup.charter());
        charter.begin(version, 0);
        self.rollup.assume(charter);
    }

    fn under(third_rules: bool) -> Self {
        let (key, unsealing) =
            (SigningKey::from_bytes(&[1; 32]), UnsealingKey::from_bytes(&[2; 32]));
        let genesis = Genesis {
            fee: Fee::new(24).unwrap(),
            operator: key.public(),
            receipt_key: key.public(),
            sealing_key: unsealing.public(),
            tokens: (0..40).map(|n| Token { symbol: format!("T{n}"), decimals: 2 }).collect(),
            aged: Aged::default(),
            state: RollupState::empty(),
            ledger: LedgerParams {
                block_time_ms: 1000,
                admin: key.public(),
                bond: 0,
                operator_funds: 0,
                exit_delay: 100,
            },
            governor: Some(Governor([key.public(); 3])),
            starts_under: if third_rules { RulesVersion::Fourth } else { RulesVersion::Second },
        };
        let (batches, leaves, live, spent) = Default::default();
        Self { rollup: Rollup::new(genesis), batches, leaves, key, unsealing, live, spent }
    }

    pub fn deposit(&mut self, seed: &Seed, fee_tokens: u64, others: &[(u16, u64)]) -> OwnedNote {
        let others: Vec<_> = others.iter().map(|&(asset, amount)| (Asset(asset), amount)).collect();
        let balances = Balances::of(fee_tokens, &others).unwrap();
        let account = seed.account_key().public();
        let name = (&account, self.batches.len() as u64, 0);
        let note = OwnedNote::to_deposit(seed, &self.rollup, name, balances);
        let deposit = Deposit { account, origin: note.origin, lock: note.keys.lock(), balances };
        self.next_batch().deposits.push(deposit);
        self.append(deposit.commitment());
        note
    }

    /// A purse with one deposited note.
    pub fn purse(&mut self, owner: u8, fee_tokens: u64, others: &[(u16, u64)]) -> Purse {
        Purse::new(seed(owner), [self.deposit(&seed(owner), fee_tokens, others)])
    }

    pub fn submit(&mut self, submission: &Submission) -> Result<GenuineReceipt, Refusal> {
        let checked = self.check(submission)?;
        for (spend, leg) in checked.spends().iter().zip(0..) {
            if self.spent.contains_key(&spend.nullifier) {
                return Err(Refusal::Spent { leg });
            }
            if spend.input.is_some_and(|input| !self.live.contains(&input)) {
                return Err(Refusal::UnknownNote { leg });
            }
        }
        let posted = *checked.posted();
        let promise =
            Promise::new(self.batches.len() as u64, 0, 0, self.leaves.len() as u64, &posted);
        let receipt = self.rollup.verify(promise.sign(self.rollup.chain(), &self.key)).unwrap();
        self.next_batch().actions.push((&posted).into());
        for leg in posted.legs() {
            self.spent.insert(leg.nullifier(), receipt.clone());
            self.append(leg.commitment);
        }
        Ok(receipt)
    }

    /// What the ledger would show of `submission`.
    pub fn posted(&self, submission: &Submission) -> Result<PostedAction, Refusal> {
        Ok(*self.check(submission)?.posted())
    }

    fn check(&self, submission: &Submission) -> Result<CheckedAction, Breach> {
        self.unsealing
            .check_all(vec![submission.clone()], &self.rollup.charter().rules_at(0))
            .remove(0)
    }

    /// Sends `actions`, all of which must get receipts, and returns the last.
    pub fn settle(&mut self, purse: &mut Purse, actions: Vec<Outgoing>) -> Option<GenuineReceipt> {
        actions.iter().fold(None, |_, action| {
            let receipt = self.submit(&action.submission).unwrap();
            purse.confirm(action.ticket, &receipt).unwrap();
            Some(receipt)
        })
    }

    /// A whole direct swap, with the moves that it needs.
    pub fn trade(&mut self, maker: &mut Purse, taker: &mut Purse, swap: Swap) -> GenuineReceipt {
        let offered = maker.offer(&self.rollup, swap, EXPIRY).unwrap();
        self.settle(maker, offered.moves);
        let (ticket, offer) = offered.then;
        let accepted = taker.accept(&self.rollup, &offer, EXPIRY).unwrap();
        let receipt = self.settle(taker, accepted.into_actions()).unwrap();
        maker.confirm(ticket, &receipt).unwrap();
        receipt
    }

    pub fn is_spendable(&self, note: &OwnedNote) -> bool {
        self.live.contains(&note.note().commitment()) && !self.spent.contains_key(&note.nullifier())
    }

    pub fn next_batch(&mut self) -> &mut ScanBatch {
        self.batches.push_mut(ScanBatch {
            number: self.batches.len() as u64,
            height: 0,
            included: 1,
            inbox_cursor: 0,
            first_position: self.leaves.len() as u64,
            deposits: Vec::new(),
            exits: Vec::new(),
            actions: Vec::new(),
        })
    }

    fn append(&mut self, commitment: Commitment) {
        self.live.insert(commitment);
        self.leaves.push(commitment);
    }
}

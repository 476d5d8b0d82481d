//! Making a block, one transaction at a time.

use std::collections::HashSet;

use veil_protocol::{AccountId, Asset, Charter, Deposit, Height, InboxEntry, Nullifier};

use crate::accounts::Payment;
use crate::postage::Postage;
use crate::verifier::Verdict;
use crate::{
    Account, Arrival, Call, Cause, ChainState, DEPOSIT_NOTES_MAX, FLOOR_STEP, Hash, Header, Limits,
    Movement, NewNote, Place, Refusal, Settled, Signed, Transaction, Verifier, ensure,
    final_height, gas,
};

/// What a block did to the rollup.
#[derive(Debug, Default)]
pub struct Effects {
    /// Its transactions, in order.
    pub transactions: Vec<Signed>,
    pub settled: Vec<Settled>,
    pub arrivals: Vec<Arrival>,
    pub movements: Vec<Movement>,
}

/// The next block while it is being filled.
pub struct OpenBlock {
    /// Its header is the open block's, completed by [`Self::seal`].
    state: ChainState,
    effects: Effects,
    postage: Postage,
    /// If this is set, proofs are taken as good for now. It lists their checks, by transaction.
    pub(crate) assumed: Option<Vec<(usize, Verdict)>>,
}

impl OpenBlock {
    pub fn new(parent: &ChainState, limits: Limits, fork: u64) -> Self {
        let mut state = parent.clone();
        let (height, parent) = (parent.header.height + 1, parent.header.hash());
        state.header = Header {
            height,
            parent,
            fork,
            limits,
            transactions: 0,
            bytes: 0,
            gas: 0,
            ..state.header
        };
        state.rollup.inbox.begin_block();
        let postage = Postage::new(state.charter().rules_at(height).version, &limits);
        Self { state, effects: Effects::default(), postage, assumed: None }
    }

    pub fn charter(&self) -> &Charter {
        self.state.charter()
    }

    /// The size of the transactions so far.
    pub fn bytes(&self) -> u64 {
        self.state.header.bytes
    }

    /// Executes `transaction` and adds it to the block. A refusal changes nothing.
    ///
    /// [`Refusal::Busy`], [`Refusal::BatchAhead`] and [`Refusal::DataMissing`] mean that it may be
    /// taken later.
    pub fn push(&mut self, transaction: &Signed, verifier: &Verifier) -> Result<(), Refusal> {
        let limits = self.state.header.limits;
        self.state.screen(transaction, &limits)?;
        transaction.call().check_keys_and_lines(self.state.charter())?;
        ensure(self.bytes() + transaction.size() <= limits.max_block_bytes.into(), Refusal::Busy)?;

        // Each call works on this copy of the account, and makes its last check before it changes
        // anything else.
        let mut sender = self.state.account(&transaction.sender()).cloned().unwrap_or_default();
        if transaction.piece().is_none() {
            let (nonce, expected) = (transaction.nonce(), sender.nonce);
            // Rule T7. No block states the floor, so any that is ahead will do.
            let is_floor =
                self.charter().version().has_nonce_floors() && nonce.is_multiple_of(FLOOR_STEP);
            ensure(nonce == expected || is_floor, Refusal::NonceAhead { expected })?;
            sender.nonce = nonce + 1;
        }
        let (mut gas, funds) = (gas::of_call(transaction.call()), sender.holdings.get(Asset::FEE));
        sender.pay(gas::cost(gas))?;
        let operator = self.state.charter().operator;
        let payments = self.call(transaction, &mut sender, &mut gas, verifier)?;
        if transaction.piece().is_some() {
            self.state.rollup.allow_refill(funds - sender.holdings.get(Asset::FEE));
        }
        let (height, cause) = (self.height(), Cause::of_payments(transaction.call()));
        let own =
            || Movement::of_sender(transaction, height, [funds, sender.holdings.get(Asset::FEE)]);
        self.effects.movements.extend(transaction.piece().is_none().then(own));
        self.effects
            .movements
            .extend(payments.iter().map(|it| Movement::of_payment(it, height, cause)));
        self.state.accounts.put(transaction.sender(), sender);
        self.state.accounts.credit(payments);
        // Rule D5. It comes last, because the sender may be the old operator.
        if self.state.charter().operator != operator {
            self.state.accounts.hand_over(&operator, self.state.rollup.charter.operator);
        }

        let header = &mut self.state.header;
        header.transactions += 1;
        header.bytes += transaction.size();
        header.gas += gas;
        if transaction.piece().is_some() {
            header.posted_bytes += transaction.size();
            header.posting_gas += gas;
        }
        self.effects.transactions.push(transaction.clone());
        Ok(())
    }

    /// Ends the block. Its header is the returned state's.
    pub fn seal(self) -> (ChainState, Effects) {
        let Self { mut state, mut effects, postage, .. } = self;
        postage.refunds().for_each(|(movement, refund)| effects.movements[movement].fee -= refund);
        state.accounts.credit(postage.close(state.rollup.charter.operator));
        let funds = state.operator_funds();
        let ChainState { header, accounts, rollup, .. } = &mut state;
        accounts.credit(rollup.refill(funds));
        let refunds = rollup.freeze_if_overdue(header.height);
        effects.movements.extend(
            refunds.iter().map(|it| Movement::of_payment(it, header.height, Cause::Refund)),
        );
        accounts.credit(refunds);
        rollup.batch_records.forget_old(header.height);
        rollup.keep_anchor(header.height);

        let ids: Vec<_> = effects.transactions.iter().map(|transaction| transaction.id()).collect();
        header.transactions_hash = Hash::of("veil/ledger/transactions", &ids);
        header.rollup = rollup.state.clone();
        header.inbox_entries = rollup.inbox.end();
        header.bond = rollup.bond.left();
        header.frozen = rollup.frozen;
        (state, effects)
    }

    /// Returns what is to be paid into accounts. Adds to `gas` what only execution can tell.
    fn call(
        &mut self,
        transaction: &Transaction,
        sender: &mut Account,
        gas: &mut u64,
        verifier: &Verifier,
    ) -> Result<Vec<Payment>, Refusal> {
        let (payer, height) = (transaction.sender(), self.height());
        match transaction.call() {
            Call::Faucet(amounts) => self.faucet(sender, amounts)?,
            &Call::Transfer { to, asset, amount } => {
                self.state.symbols.check_asset(asset)?;
                sender.spend(asset, amount)?;
                return Ok(vec![Payment { to, asset, amount }]);
            }
            Call::Deposit(notes) => self.deposit(transaction, sender, notes)?,
            Call::Exit(exit) => {
                ensure(exit.note.head.place().is_none(), Refusal::ExitFromLine)?;
                let exit = self.state.rollup.check_exit(exit)?;
                self.enqueue(payer, sender, vec![InboxEntry::Exit(exit)])?;
            }
            Call::Claim(exit, absence) => return self.state.rollup.claim(exit, absence),
            Call::Revoke(keys) => {
                let entries = keys.iter().map(|key| InboxEntry::Exit(key.queued()));
                self.enqueue_new(payer, sender, entries)?;
            }
            Call::CloseLines(closures) => {
                let entries = closures.iter().map(|closure| InboxEntry::Closure(closure.line));
                self.enqueue_new(payer, sender, entries)?;
            }
            Call::ClaimParked(exit) => return self.state.rollup.claim_parked(exit),
            Call::Challenge(challenge) => self.state.rollup.challenge(challenge, height)?,
            Call::Compensate(claim) => return self.state.rollup.compensate(claim),
            Call::CompensateLine(claim) => return self.state.rollup.compensate_line(claim),
            &Call::Bond(amount) => {
                sender.spend(Asset::FEE, amount.into())?;
                self.state.rollup.bond.top_up(amount)?;
            }
            Call::Decree(decree) => return self.state.govern(decree),
            Call::BatchChallenge(challenge) => self.state.challenge_batch(challenge)?,
            Call::Upgrade(upgrade) => self.state.upgrade(upgrade)?,
            call @ (Call::Data(_) | Call::Group(_) | Call::Piece(_)) => {
                return self.post(sender, call, gas, verifier);
            }
        }
        Ok(Vec::new())
    }

    fn faucet(&self, sender: &mut Account, amounts: &[(Asset, u64)]) -> Result<(), Refusal> {
        for &(asset, amount) in amounts.iter().chain(&[(Asset::FEE, gas::FAUCET_ALLOWANCE)]) {
            self.state.symbols.check_asset(asset)?;
            sender.holdings.add(asset, amount.into());
        }
        Ok(())
    }

    /// Rules I1 and C8.
    fn deposit(
        &mut self,
        transaction: &Transaction,
        sender: &mut Account,
        notes: &[NewNote],
    ) -> Result<(), Refusal> {
        let sized = (1..=DEPOSIT_NOTES_MAX).contains(&notes.len());
        let funded = notes.iter().all(|note| note.balances.held().next().is_some());
        ensure(sized && funded, Refusal::MalformedDeposit)?;
        ensure(self.state.rollup.bond.left() > 0, Refusal::NoBond)?;
        for slot in notes.iter().flat_map(|note| note.balances.held()) {
            self.state.symbols.check_asset(slot.asset)?;
            sender.spend(slot.asset, slot.amount.into())?;
        }
        let account = transaction.sender();
        let entries = notes.iter().zip(0..).map(|(&NewNote { lock, balances }, index)| {
            let origin = Nullifier::of_deposit(&account, transaction.nonce(), index);
            InboxEntry::Deposit(Deposit { account, origin, lock, balances })
        });
        self.enqueue(account, sender, entries.collect())
    }

    /// Rules R1 and R4. A repeat is skipped, or anyone could spoil a list by sending one of its keys first.
    fn enqueue_new(
        &mut self,
        payer: AccountId,
        sender: &mut Account,
        entries: impl Iterator<Item = InboxEntry>,
    ) -> Result<(), Refusal> {
        let (inbox, mut listed) = (&self.state.rollup.inbox, HashSet::new());
        let mut is_new = |nullifier| !inbox.has_queued(&nullifier) && listed.insert(nullifier);
        let new = entries.filter(|entry| entry.queued_under().is_some_and(&mut is_new)).collect();
        self.enqueue(payer, sender, new)
    }

    fn enqueue(
        &mut self,
        payer: AccountId,
        sender: &mut Account,
        entries: Vec<InboxEntry>,
    ) -> Result<(), Refusal> {
        ensure(!self.state.rollup.frozen, Refusal::Frozen)?;
        sender.pay(self.state.rollup.inbox.quote(&entries)?)?;
        if !self.state.rollup.is_under_first_rules() {
            let movement = self.effects.movements.len();
            let weight: usize = entries.iter().map(InboxEntry::weight).sum();
            self.postage.advance((payer, movement), sender, weight as u64)?;
        }
        for entry in entries {
            let arrival = Arrival { height: self.height(), entry };
            self.state.rollup.inbox.push(arrival);
            self.effects.arrivals.push(arrival);
        }
        Ok(())
    }

    /// Rule P2, and P3 for the piece that completes a group.
    fn post(
        &mut self,
        operator: &mut Account,
        call: &Call,
        gas: &mut u64,
        verifier: &Verifier,
    ) -> Result<Vec<Payment>, Refusal> {
        let (included, mut rollup) = (self.height(), self.state.rollup.clone());
        let place = Place { height: included, index: self.state.header.transactions };
        let (mut payments, mut settled) = (Vec::new(), Vec::new());
        if let Some(candidate) = rollup.receive(call, place, final_height(included - 1))? {
            operator.pay(gas::cost(candidate.gas()))?;
            match &mut self.assumed {
                Some(checks) => {
                    checks.push((place.index as usize, verifier.start(candidate.clone())))
                }
                None => verifier.verdict(&candidate)?,
            }
            *gas += candidate.gas();
            for (statement, pieces) in candidate.statements.into_iter().zip(candidate.places) {
                payments.extend(rollup.settle(&statement, included)?);
                settled.push(Settled::new(statement, included, pieces));
            }
        }
        self.state.rollup = rollup;
        self.effects.settled.extend(settled);
        Ok(payments)
    }

    pub fn height(&self) -> Height {
        self.state.header.height
    }
}

//! Seeing ledger transactions through refusals, reorgs and other devices.
//!
//! A refused or dropped transaction can still be included, until another takes its nonce. So its fate
//! is known only when that nonce is final, and the wallet gives the nonce of a refused one to a blank.

use std::collections::{BTreeMap, BTreeSet};

use veil_api::ledger::{AccountStatus, Progress};
use veil_chain::{Call, Limits, NewNote, Refusal, Transaction, gas, postage_max};
use veil_protocol::{AccountId, Asset, Balances, Height, Nullifier};

use super::awaiting::Goal;
use super::state::Sending;
use super::view::View;
use super::{Error, Notice, Request, Wallet};
use crate::note::add;
use crate::{Activity, OwnedNote, Totals};

/// The ledger can tell what became of a transaction for at least this many blocks, unless it is flooded.
const REMEMBERED_BLOCKS: Height = 7200;

/// More than a transaction takes beside its call's list.
pub(super) const CALL_OVERHEAD_BYTES: usize = 256;

pub(super) type FinalNonces = BTreeMap<AccountId, u64>;

impl Wallet {
    /// Signs `calls` for the running intent, each by the account beside it, saves them and sends them.
    pub(super) async fn transact(
        &mut self,
        view: &View,
        calls: Vec<(AccountId, Call)>,
    ) -> Result<(), Error> {
        let senders = Vec::from_iter(calls.iter().map(|(sender, _)| *sender));
        let accounts = self.connection.ledger.accounts(&senders).await?;
        self.begin_afresh();
        for ((sender, call), account) in calls.into_iter().zip(accounts) {
            let intent = self.intent_mut();
            let (name, part) = (intent.name.clone(), intent.calls.len());
            // A faucet call that only prepares for another is no part of what was asked for.
            let is_gas =
                matches!(call, Call::Faucet(_)) && !matches!(intent.request, Request::Faucet(_));
            intent.calls.push(Ok(if is_gas { Totals::new() } else { funds_of(&call) }));
            self.enqueue(view, (sender, &account), &call, Some(name), part);
        }
        self.save()?;
        self.send_transactions().await
    }

    /// Whether the ledger has room for `call` as the next of `sender`'s. It is sent, so it must be harmless.
    pub(super) async fn has_room_for(
        &mut self,
        sender: AccountId,
        call: Call,
    ) -> Result<bool, Error> {
        let account = self.connection.ledger.account(&sender).await?;
        let nonce = self.next_nonce(sender, &account);
        let trial = self.sign_call(sender, nonce, call);
        Ok(self.connection.ledger.submit(&[trial]).await? != [Progress::Refused(Refusal::Busy)])
    }

    /// For each account with a transaction on its way, the number of its final ones.
    pub(super) async fn final_nonces(&self) -> Result<FinalNonces, Error> {
        let mut nonces = FinalNonces::new();
        for sender in self.senders() {
            nonces.insert(sender, self.connection.ledger.final_nonce(&sender).await?);
        }
        Ok(nonces)
    }

    /// Returns once each of the running intent's transactions is in a block, or has come to nothing.
    pub(super) async fn await_inclusion(&mut self) -> Result<(), Error> {
        loop {
            let view = self.glance_at_ledger().await?;
            let name = Some(&self.intent().name);
            let mut own = self.state.transactions.iter().filter(|it| it.intent.as_ref() == name);
            if own.all(|sending| sending.included) {
                return Ok(());
            }
            self.wait_for(Goal::Block(view.ledger.into())).await?;
        }
    }

    /// False if one was refused, or another device took its nonce. Only a running wallet can put that right.
    pub(super) async fn ledger_has_transactions(&self) -> Result<bool, Error> {
        let is_any_refused = self.state.transactions.iter().any(|it| it.refusal.is_some());
        Ok(!is_any_refused && !self.progress().await?.iter().any(is_lost))
    }

    /// Returns once the transactions so far are final. Those of later commands do not keep it waiting.
    pub(super) async fn await_final_transactions(&mut self) -> Result<View, Error> {
        let awaited: Vec<_> = self.state.transactions.iter().map(|it| it.intent.clone()).collect();
        loop {
            let view = self.glance_at_ledger().await?;
            if !self.state.transactions.iter().any(|it| awaited.contains(&it.intent)) {
                return Ok(view);
            }
            self.wait_for(Goal::Finality(view.ledger.into())).await?;
        }
    }

    /// Closes the transactions below `final_nonces`, and sends again whichever others need it.
    /// `view` must be no older than those.
    pub(super) async fn follow_transactions(
        &mut self,
        view: &View,
        final_nonces: &FinalNonces,
    ) -> Result<(), Error> {
        let is_closed =
            |it: &Sending| final_nonces.get(&it.sender()).is_some_and(|next| it.nonce() < *next);
        if self.state.transactions.iter().any(is_closed) {
            let (progress, mut fates) = (self.progress().await?, Vec::new());
            for (sending, progress) in self.state.transactions.iter().zip(progress) {
                if is_closed(sending) {
                    let is_done = matches!(progress, Progress::Final { .. })
                        || self.has_left_traces(view, sending)?;
                    fates.push(match is_done {
                        true => None,
                        false => Some(self.connection.ledger.account(&sending.sender()).await?),
                    });
                }
            }
            let closed = Vec::from_iter(self.state.transactions.extract_if(.., |it| is_closed(it)));
            for (sending, account) in closed.into_iter().zip(fates) {
                match (account, sending.refusal.clone()) {
                    (None, _) => {}
                    (_, Some(refusal)) => self.drop_transaction(&sending, refusal),
                    // Another device has taken its nonce.
                    (Some(account), None) => {
                        let Sending { transaction, intent, part, .. } = sending;
                        let sender = (transaction.sender(), &account);
                        self.enqueue(view, sender, transaction.call(), intent, part);
                    }
                }
            }
            self.save()?;
        }
        self.send_transactions().await
    }

    /// The wallet's ledger accounts, its own first, with its transactions that are in no block yet.
    pub(super) async fn accounts_ahead(&mut self) -> Result<Vec<AccountAhead>, Error> {
        let in_blocks = |progress: Vec<_>| progress.iter().map(is_included).collect::<Vec<_>>();
        let (named, mut included) = (self.named_accounts(), in_blocks(self.progress().await?));
        let statuses = loop {
            let statuses = self.connection.ledger.accounts(&named).await?;
            let since = in_blocks(self.progress().await?);
            // Otherwise a block came in between, and the accounts may or may not show it.
            if std::mem::replace(&mut included, since) == included {
                break statuses;
            }
        };
        let untouched =
            self.state.payouts.iter().filter(|it| it.is_untouched()).map(|it| it.withdrawal);
        let held = named.into_iter().zip(statuses.into_iter().map(|status| status.balances));
        let held =
            held.chain(untouched.map(|paid| (paid.payee, vec![(paid.asset, paid.amount.into())])));
        let ahead = |(id, held): (_, Vec<_>)| {
            let (held, coming, going) = (held.into_iter().collect(), Totals::new(), Totals::new());
            let mut ahead = AccountAhead { id, held, coming, going };
            for (sending, included) in self.state.transactions.iter().zip(&included) {
                if sending.sender() == id && !included && sending.refusal.is_none() {
                    ahead.expect(sending.transaction.call(), &self.connection.limits);
                }
            }
            ahead
        };
        Ok(held.map(ahead).collect())
    }

    /// The notes of deposits that are not final yet.
    pub(super) fn depositing(&self) -> Vec<OwnedNote> {
        let standing =
            self.state.transactions.iter().filter(|it| it.refusal.is_none() || it.included);
        standing.flat_map(|it| self.notes_of(it)).collect()
    }

    /// Signs `call` with the next free nonce. A deposit's locks depend on that, so they are set here.
    fn enqueue(
        &mut self,
        view: &View,
        (sender, account): (AccountId, &AccountStatus),
        call: &Call,
        intent: Option<String>,
        part: usize,
    ) {
        let nonce = self.next_nonce(sender, account);
        let new = |note: &OwnedNote| NewNote { lock: note.keys.lock(), balances: note.balances };
        let call = match deposited(call) {
            Some(_) => {
                deposit_call(self.deposit_notes(sender, nonce, call).iter().map(new).collect())
            }
            None => call.clone(),
        };
        let (transaction, signed_at) =
            (self.sign_call(sender, nonce, call), view.ledger.head.height);
        let sending =
            Sending { transaction, intent, part, signed_at, refusal: None, included: false };
        self.state.transactions.push(sending);
    }

    /// Sends what the ledger does not have. A blank goes in the place of each refused transaction,
    /// and of each that another device has lost, as nothing after a missing nonce can be included.
    async fn send_transactions(&mut self) -> Result<(), Error> {
        if self.state.transactions.is_empty() {
            return Ok(());
        }
        let (progress, senders) = (self.progress().await?, Vec::from_iter(self.senders()));
        let accounts = self.connection.ledger.accounts(&senders).await?;
        self.note_progress(&progress)?;
        let mut outgoing = Vec::new();
        for (sender, account) in senders.into_iter().zip(accounts) {
            for nonce in account.next_nonce..=self.last_nonce(sender).unwrap_or(0) {
                let mut own = self.state.transactions.iter().zip(&progress);
                outgoing.push(
                    match own.find(|(it, _)| (it.sender(), it.nonce()) == (sender, nonce)) {
                        Some((_, progress)) if !is_lost(progress) => continue,
                        Some((sending, _)) if sending.refusal.is_none() => {
                            sending.transaction.clone()
                        }
                        _ => self.sign_call(sender, nonce, self.blank_call(sender, &account)),
                    },
                );
            }
        }
        let answers = self.connection.ledger.submit(&outgoing).await?;
        let answer = |sending: &Sending| {
            let at = outgoing.iter().position(|sent| *sent == sending.transaction)?;
            Some(answers[at].clone())
        };
        let latest = self.state.transactions.iter().zip(progress);
        let latest: Vec<_> = latest.map(|(it, before)| answer(it).unwrap_or(before)).collect();
        self.note_progress(&latest)
    }

    fn note_progress(&mut self, progress: &[Progress]) -> Result<(), Error> {
        let mut refused = false;
        for (sending, progress) in self.state.transactions.iter_mut().zip(progress) {
            sending.included = is_included(progress);
            match progress {
                Progress::Refused(
                    Refusal::Busy | Refusal::NonceAhead { .. } | Refusal::NonceUsed { .. },
                ) => {}
                Progress::Refused(refusal) if sending.refusal.is_none() => {
                    (sending.refusal, refused) = (Some(refusal.clone()), true);
                }
                _ => {}
            }
        }
        if refused { self.save() } else { Ok(()) }
    }

    /// Whether a transaction that the ledger does not call final is only too old to be remembered.
    fn has_left_traces(&self, view: &View, sending: &Sending) -> Result<bool, Error> {
        let call = sending.transaction.call();
        if let Some(note) = self.notes_of(sending).first() {
            let closed = self.closed_since(|entry| entry.block < Some(sending.signed_at))?;
            let settled = closed.iter().filter(|entry| entry.block.is_some()).map(|it| &it.event);
            let mut events = settled.chain(&view.unsettled);
            let made = Activity::Deposit(note.balances);
            return Ok(events.any(|event| event.id == note.origin && event.activity == made));
        }
        if let Some(note) = demanded(call) {
            return Ok(view.is_exiting(&note) || !self.settled.holds(&note));
        }
        Ok(sending.refusal.is_none() && view.height() >= sending.signed_at + REMEMBERED_BLOCKS)
    }

    /// Records that a transaction will never take effect.
    fn drop_transaction(&mut self, sending: &Sending, refusal: Refusal) {
        let is_running = self.running.as_ref().map(|it| &it.name) == sending.intent.as_ref();
        let mut intents = self.state.intents.iter_mut();
        let intent = intents.find(|intent| Some(&intent.name) == sending.intent.as_ref());
        let was_done = intent.as_ref().is_none_or(|intent| intent.conclusion.is_some());
        if let Some(intent) = intent {
            intent.calls[sending.part] = Err(refusal.clone());
        }
        if matches!(sending.transaction.call(), Call::Revoke(_)) {
            self.state.signatures.doubt_revocations();
        }
        if was_done {
            for note in self.notes_of(sending) {
                self.state.history.dropped(&note);
            }
        }
        if !(is_running && sending.intent.is_some()) {
            self.warn(Notice::Dropped(refusal));
        }
    }

    async fn progress(&self) -> Result<Vec<Progress>, Error> {
        let ids: Vec<_> = self.state.transactions.iter().map(|it| it.transaction.id()).collect();
        Ok(self.connection.ledger.progress(&ids).await?)
    }

    /// The cheapest call that `account` can make.
    fn blank_call(&self, sender: AccountId, account: &AccountStatus) -> Call {
        let blank = Call::Transfer { to: sender, asset: Asset::FEE, amount: 0 };
        let can_pay =
            account.balance(Asset::FEE) >= cost_of(&blank, &self.connection.limits).into();
        if can_pay { blank } else { Call::Faucet(Vec::new()) }
    }

    fn senders(&self) -> BTreeSet<AccountId> {
        self.state.transactions.iter().map(Sending::sender).collect()
    }

    fn next_nonce(&self, sender: AccountId, account: &AccountStatus) -> u64 {
        self.last_nonce(sender).map_or(0, |last| last + 1).max(account.next_nonce)
    }

    fn last_nonce(&self, sender: AccountId) -> Option<u64> {
        self.state.transactions.iter().rfind(|it| it.sender() == sender).map(Sending::nonce)
    }

    fn notes_of(&self, sending: &Sending) -> Vec<OwnedNote> {
        self.deposit_notes(sending.sender(), sending.nonce(), sending.transaction.call())
    }

    fn sign_call(&mut self, sender: AccountId, nonce: u64, call: Call) -> Transaction {
        let key = self.use_account(sender);
        Transaction::sign(&key, self.rollup().chain(), nonce, call)
    }

    fn deposit_notes(&self, account: AccountId, nonce: u64, call: &Call) -> Vec<OwnedNote> {
        let note = |(note, index): (&NewNote, _)| {
            OwnedNote::to_deposit(
                &self.seed,
                self.rollup(),
                (&account, nonce, index),
                note.balances,
            )
        };
        deposited(call).unwrap_or_default().iter().zip(0..).map(note).collect()
    }
}

/// A ledger account, and what this wallet's transactions that are in no block will do to it.
pub(super) struct AccountAhead {
    pub id: AccountId,
    held: Totals,
    coming: Totals,
    going: Totals,
}

impl AccountAhead {
    fn expect(&mut self, call: &Call, limits: &Limits) {
        add(&mut self.going, [(Asset::FEE, cost_of(call, limits).into())]);
        match call {
            Call::Faucet(_) => {
                add(&mut self.coming, funds_of(call));
                add(&mut self.coming, [(Asset::FEE, gas::FAUCET_ALLOWANCE.into())]);
            }
            Call::Deposit(_) | Call::Transfer { .. } => add(&mut self.going, funds_of(call)),
            _ => {}
        }
    }

    /// What is in the account and will stay.
    pub fn staying(&self) -> Totals {
        less(self.held.clone(), &self.going)
    }

    /// What a transaction that is signed now will find there.
    pub fn available(&self) -> Totals {
        let mut all = self.held.clone();
        add(&mut all, self.coming.clone());
        less(all, &self.going)
    }
}

impl Sending {
    pub fn is_deposit(&self) -> bool {
        deposited(self.transaction.call()).is_some()
    }

    fn sender(&self) -> AccountId {
        self.transaction.sender()
    }

    fn nonce(&self) -> u64 {
        self.transaction.nonce()
    }
}

/// The most fee tokens that the sender of `call` pays, with an inbox that is nearly empty. Part of
/// the postage comes back if others share its block.
pub(super) fn cost_of(call: &Call, limits: &Limits) -> u64 {
    let entries = match call {
        Call::Exit(_) => 1,
        Call::Revoke(keys) => keys.len(),
        _ => deposited(call).map_or(0, <[_]>::len),
    };
    gas::cost(gas::of_call(call)) + postage_max(entries as u64, limits)
}

pub(super) fn deposit_call(notes: Vec<NewNote>) -> Call {
    Call::Deposit(notes)
}

fn deposited(call: &Call) -> Option<&[NewNote]> {
    if let Call::Deposit(notes) = call { Some(notes) } else { None }
}

/// The note that `call` takes out of the rollup by force.
pub(super) fn demanded(call: &Call) -> Option<Nullifier> {
    match call {
        Call::Exit(exit) | Call::Claim(exit, _) | Call::ClaimParked(exit) => {
            Some(exit.note.head.nullifier())
        }
        _ => None,
    }
}

/// What is in all of `accounts`, and will stay.
pub(super) fn staying_in(accounts: &[AccountAhead]) -> Totals {
    let mut totals = Totals::new();
    accounts.iter().for_each(|account| add(&mut totals, account.staying()));
    totals
}

/// What `call` mints, pays, deposits or demands.
pub(super) fn funds_of(call: &Call) -> Totals {
    if let &Call::Transfer { asset, amount, .. } = call {
        return [(asset, amount)].into();
    }
    let held = |balances: &Balances| -> Vec<_> {
        balances.held().map(|slot| (slot.asset, slot.amount)).collect()
    };
    let amounts = match call {
        Call::Faucet(amounts) => amounts.clone(),
        Call::Exit(exit) | Call::Claim(exit, _) | Call::ClaimParked(exit) => {
            held(&exit.note.balances)
        }
        _ => deposited(call).unwrap_or_default().iter().flat_map(|it| held(&it.balances)).collect(),
    };
    let mut totals = Totals::new();
    add(&mut totals, amounts.into_iter().map(|(asset, amount)| (asset, amount.into())));
    totals
}

fn less(mut totals: Totals, taken: &Totals) -> Totals {
    totals.retain(|asset, units| {
        *units = units.saturating_sub(taken.get(asset).map_or(0, |taken| *taken));
        *units > 0
    });
    totals
}

fn is_lost(progress: &Progress) -> bool {
    matches!(progress, Progress::Unknown | Progress::Refused(_))
}

fn is_included(progress: &Progress) -> bool {
    matches!(progress, Progress::Included { .. } | Progress::Final { .. })
}

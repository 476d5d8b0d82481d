//! Seeing ledger transactions through refusals, reorgs and other devices.
//!
//! A refused or dropped transaction can still be included, until another takes its nonce. So its fate
//! is known only when that nonce is final, and the wallet gives the nonce of a refused one to a blank.
//!
//! Another device may sign the very same call. So each request has signatures of its own, and a
//! transaction has taken effect only if the ledger holds its signature.

use std::collections::BTreeSet;

use veil_api::ledger::{AccountStatus, Progress, Sent};
use veil_chain::{Call, FLOOR_STEP, Limits, NewNote, Refusal, Transaction, gas, postage_max};
use veil_protocol::{AccountId, Asset, Balances, InboxEntry, Nullifier};

use super::state::{AccountsState, Sending};
use crate::note::add;
use crate::wallet::requests::register::GIVEN_UP;
use crate::wallet::sync::awaiting::Goal;
use crate::wallet::view::View;
use crate::wallet::{Error, Notice, Wallet};
use crate::{OwnedNote, Totals};

/// More than a transaction takes beside its call's list.
pub(crate) const CALL_OVERHEAD_BYTES: usize = 256;

impl Wallet {
    /// Signs `calls` for the running intent, each by the account beside it, saves them and sends them.
    pub(crate) async fn transact(
        &mut self,
        view: &View,
        calls: Vec<(AccountId, Call)>,
    ) -> Result<(), Error> {
        let senders = Vec::from_iter(calls.iter().map(|(sender, _)| *sender));
        let accounts = self.connection.ledger.accounts(&senders).await?;
        self.transact_at(view, calls, accounts).await
    }

    /// [`Self::transact`], with the nonces of the senders' `accounts`.
    pub(crate) async fn transact_at(
        &mut self,
        view: &View,
        calls: Vec<(AccountId, Call)>,
        accounts: Vec<AccountStatus>,
    ) -> Result<(), Error> {
        self.begin_afresh();
        let intent = self.intent_mut();
        let (name, first) = (intent.name.clone(), intent.calls.len());
        for (_, call) in &calls {
            let is_gas = intent.request.only_prepares_with(call);
            intent.calls.push(Ok(if is_gas { Totals::new() } else { funds_of(call) }));
        }
        for (((sender, call), account), part) in calls.into_iter().zip(accounts).zip(first..) {
            let nonce = self.state.accounts.next_nonce(sender, &account);
            self.enqueue(view, (sender, nonce), &call, Some(name.clone()), part);
        }
        self.send_transactions().await
    }

    /// Returns once each of the running intent's transactions is in a block, or has come to nothing.
    pub(crate) async fn await_inclusion(&mut self) -> Result<(), Error> {
        loop {
            let view = self.glance_at_ledger().await?;
            let name = Some(&self.intent().name);
            let mut own =
                self.state.accounts.transactions.iter().filter(|it| it.intent.as_ref() == name);
            if own.all(|sending| sending.included) {
                return Ok(());
            }
            self.wait_for(Goal::Block(view.ledger.into())).await?;
        }
    }

    /// False if one was refused, or another device took its nonce. Only a running wallet can put that right.
    pub(super) async fn ledger_has_transactions(&self) -> Result<bool, Error> {
        let is_any_refused = self.state.accounts.transactions.iter().any(|it| it.refusal.is_some());
        Ok(!is_any_refused && !self.progress().await?.iter().any(is_lost))
    }

    /// Returns once the transactions so far are final. Those of later commands do not keep it waiting.
    pub(crate) async fn await_final_transactions(&mut self) -> Result<View, Error> {
        let awaited: Vec<_> =
            self.state.accounts.transactions.iter().map(|it| it.intent.clone()).collect();
        loop {
            let view = self.glance_at_ledger().await?;
            if !self.state.accounts.transactions.iter().any(|it| awaited.contains(&it.intent)) {
                return Ok(view);
            }
            self.wait_for(Goal::Finality(view.ledger.into())).await?;
        }
    }

    /// Closes the transactions whose nonces are final, and sends again whichever others need it.
    pub(crate) async fn follow_transactions(&mut self, view: &View) -> Result<(), Error> {
        let (traces, sent) =
            (self.trace().await?, std::mem::take(&mut self.state.accounts.transactions));
        let (count, mut displaced, mut lost) = (sent.len(), Vec::new(), Vec::new());
        for (mut sending, trace) in sent.into_iter().zip(traces) {
            match trace {
                // Until the view has its block, only the transaction accounts for its funds.
                Some(Progress::Final { height }) if height <= view.height() => {
                    self.state.requests.note_own(&sending.transaction, height);
                    self.state.accounts.queue(sending);
                }
                None => {
                    displaced.push(sending.transaction.clone());
                    self.state.accounts.transactions.push(sending);
                }
                Some(progress) => {
                    // The ledger would refuse only one of these in each block.
                    if is_lost(&progress) && sending.is_overtaken(view) {
                        sending.refusal.get_or_insert(Refusal::DuplicateExit);
                    }
                    if is_lost(&progress) && sending.refusal.is_none() {
                        lost.push(sending.transaction.clone());
                    }
                    self.state.accounts.transactions.push(sending);
                }
            }
        }
        let has_closed = self.state.accounts.transactions.len() < count || !displaced.is_empty();
        let senders = Vec::from_iter(displaced.iter().map(Transaction::sender));
        let accounts = self.connection.ledger.accounts(&senders).await?;
        // After the nonces are read, so that another folder cannot slip the same request in below them.
        let twins = self.twins_of(&displaced, &accounts).await?;
        let with_twins = displaced.iter().zip(&twins).filter(|(_, twin)| twin.is_some());
        let taken_over = Vec::from_iter(with_twins.filter_map(|(own, _)| {
            self.state.accounts.transactions[self.state.accounts.place_of(own)].intent.clone()
        }));
        for ((own, account), twin) in displaced.iter().zip(accounts).zip(twins) {
            let place = self.state.accounts.place_of(own);
            let name = self.state.accounts.transactions[place].intent.as_ref();
            let intent = self.state.requests.intent(name);
            match twin {
                // The folder that sent the deposit has minted for it.
                None if intent.is_some_and(|it| {
                    taken_over.contains(&it.name) && it.request.mints_with(own.call())
                }) =>
                {
                    self.state.accounts.transactions.remove(place);
                }
                Some(twin) => {
                    let Sending { intent, part, .. } =
                        self.state.accounts.transactions.remove(place);
                    self.follow_as_own(twin, intent, part);
                }
                None => self.renew(view, own, &account).await?,
            }
        }
        if has_closed {
            self.save_progress()?;
        }
        self.yield_to_twins(view, &lost).await?;
        self.heed_registers(&lost).await?;
        self.send_transactions().await
    }

    /// Signs the `displaced` transaction again, or records why it will never take effect.
    async fn renew(
        &mut self,
        view: &View,
        displaced: &Transaction,
        account: &AccountStatus,
    ) -> Result<(), Error> {
        let (place, sender) = (self.state.accounts.place_of(displaced), displaced.sender());
        let sending = &self.state.accounts.transactions[place];
        let is_overtaken = sending.is_overtaken(view);
        let (free, lacks_gas) =
            (self.state.accounts.next_nonce(sender, account), self.lacks_gas(displaced, account));
        let wanted = sending.refusal.is_none().then_some(free + u64::from(lacks_gas));
        let nonce = match self.renewed_nonce(displaced, wanted).await {
            // A busy ledger must not stop other commands. The next look tries again.
            Err(Error::Undecided(_)) => return Ok(()),
            nonce => nonce?,
        };
        let sending = self.state.accounts.transactions.remove(place);
        match nonce {
            // Whoever demanded the note first reports it.
            _ if is_overtaken => self.void_call(&sending, Refusal::DuplicateExit),
            None => self.drop_transaction(&sending, sending.refusal.clone().unwrap_or(GIVEN_UP)),
            Some(nonce) => {
                if lacks_gas && nonce > free {
                    self.enqueue(view, (sender, free), &Call::Faucet(Vec::new()), None, 0);
                }
                self.enqueue(view, (sender, nonce), displaced.call(), sending.intent, sending.part);
            }
        }
        Ok(())
    }

    /// Whether a fresh account's `payment` needs a faucet call, as a floor has ended another folder's.
    fn lacks_gas(&self, payment: &Transaction, account: &AccountStatus) -> bool {
        let (sender, call) = (payment.sender(), payment.call());
        let paid = funds_of(call).get(&Asset::FEE).map_or(0, |units| *units);
        let needed = paid.saturating_add(cost_of(call, &self.connection.limits).into());
        matches!(call, Call::Transfer { .. } | Call::Deposit(_))
            && sender != self.account()
            && self.state.accounts.next_nonce(sender, account) == account.next_nonce
            && account.balance(Asset::FEE) < needed
    }

    /// Gives a blank the nonce of each `lost` transaction whose request another folder has sent meanwhile.
    async fn yield_to_twins(&mut self, view: &View, lost: &[Transaction]) -> Result<(), Error> {
        let senders = Vec::from_iter(lost.iter().map(Transaction::sender));
        let accounts = self.connection.ledger.accounts(&senders).await?;
        let twins = self.twins_of(lost, &accounts).await?;
        for ((own, account), twin) in lost.iter().zip(accounts).zip(twins) {
            let at = self.state.accounts.transactions.iter().position(|it| it.transaction == *own);
            let Some((at, twin)) = at.zip(twin) else { continue };
            let Sending { intent, part, .. } = self.state.accounts.transactions.remove(at);
            self.follow_as_own(twin, intent, part);
            if own.nonce() >= account.next_nonce {
                let blank = self.blank_call(own.sender(), &account);
                let blank = self.sign_call(own.sender(), own.nonce(), blank, None);
                self.follow_as_own((blank, view.ledger.head.height), None, 0);
            }
        }
        Ok(())
    }

    /// For each transaction, whether it is in a block.
    pub(super) async fn inclusions(&self) -> Result<Vec<bool>, Error> {
        Ok(self.progress().await?.iter().map(is_included).collect())
    }

    /// The notes of deposits that are not final yet.
    pub(crate) fn depositing(&self) -> Vec<OwnedNote> {
        let standing = self
            .state
            .accounts
            .transactions
            .iter()
            .filter(|it| it.refusal.is_none() || it.included);
        standing.flat_map(|it| self.notes_of(it)).collect()
    }

    /// Signs `call` with this nonce. A deposit's locks depend on that, so they are set here.
    pub(crate) fn enqueue(
        &mut self,
        view: &View,
        (sender, nonce): (AccountId, u64),
        call: &Call,
        intent: Option<String>,
        part: usize,
    ) {
        let new = |note: &OwnedNote| NewNote { lock: note.keys.lock(), balances: note.balances };
        let call = match deposited(call) {
            Some(_) => {
                deposit_call(self.deposit_notes(sender, nonce, call).iter().map(new).collect())
            }
            None => call.clone(),
        };
        let variant = self.variant_for(intent.as_ref(), sender, &call);
        let transaction = self.sign_call(sender, nonce, call, variant);
        self.follow_as_own((transaction, view.ledger.head.height), intent, part);
    }

    /// Sends what the ledger does not have. A blank goes in the place of each refused transaction,
    /// and of each that another device has lost, as nothing after a missing nonce can be included.
    pub(crate) async fn send_transactions(&mut self) -> Result<(), Error> {
        if self.state.accounts.transactions.is_empty() {
            return Ok(());
        }
        let (progress, senders) =
            (self.progress().await?, Vec::from_iter(self.state.accounts.senders()));
        let accounts = self.connection.ledger.accounts(&senders).await?;
        self.note_progress(&progress)?;
        let mut outgoing = Vec::new();
        for (sender, account) in senders.into_iter().zip(accounts) {
            for nonce in
                account.next_nonce..=self.state.accounts.last_nonce(sender, &account).unwrap_or(0)
            {
                let mut own = self.state.accounts.transactions.iter().zip(&progress);
                outgoing.push(
                    match own.find(|(it, _)| (it.sender(), it.nonce()) == (sender, nonce)) {
                        Some((_, progress)) if !is_lost(progress) => continue,
                        Some((sending, _)) if sending.refusal.is_none() => {
                            sending.transaction.clone()
                        }
                        _ => self.sign_call(sender, nonce, self.blank_call(sender, &account), None),
                    },
                );
            }
        }
        if outgoing.is_empty() {
            return Ok(());
        }
        // Saved first: a copy that is out and forgotten would be signed a second time.
        self.save()?;
        let answers = self.connection.ledger.submit(&outgoing).await?;
        // An answer goes by the id, so only a refusal is sure to be about this signature.
        let refusal = |sending: &Sending| {
            let at = outgoing.iter().position(|sent| *sent == sending.transaction)?;
            Some(answers[at].clone()).filter(is_lost)
        };
        let latest = self.state.accounts.transactions.iter().zip(self.progress().await?);
        let latest = latest.map(|(it, now)| refusal(it).filter(|_| is_lost(&now)).unwrap_or(now));
        self.note_progress(&Vec::from_iter(latest))
    }

    fn note_progress(&mut self, progress: &[Progress]) -> Result<(), Error> {
        let mut refused = false;
        for (sending, progress) in self.state.accounts.transactions.iter_mut().zip(progress) {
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

    /// Records that a transaction will never take effect.
    fn drop_transaction(&mut self, sending: &Sending, refusal: Refusal) {
        let is_running = self.running.as_ref().map(|it| &it.name) == sending.intent.as_ref();
        let intent = self.state.requests.intent_mut(sending.intent.as_ref());
        let was_done = intent.is_none_or(|intent| intent.conclusion.is_some());
        self.void_call(sending, refusal.clone());
        if matches!(sending.transaction.call(), Call::Revoke(_)) {
            self.state.exit.signatures.doubt_revocations();
        }
        if was_done {
            for note in self.notes_of(sending) {
                self.state.history.dropped(&note, sending.signed_at);
            }
        }
        if !(is_running && sending.intent.is_some()) {
            self.warn(if refusal == GIVEN_UP { Notice::GivenUp } else { Notice::Dropped(refusal) });
        }
    }

    fn void_call(&mut self, sending: &Sending, refusal: Refusal) {
        if let Some(intent) = self.state.requests.intent_mut(sending.intent.as_ref()) {
            intent.calls[sending.part] = Err(refusal);
        }
    }

    async fn trace(&self) -> Result<Vec<Option<Progress>>, Error> {
        let sent = self
            .state
            .accounts
            .transactions
            .iter()
            .map(|it| Sent::new(&it.transaction, it.signed_at));
        Ok(self.connection.ledger.trace(sent.collect()).await?)
    }

    /// One that is displaced counts as lost, until [`Self::follow_transactions`] closes it.
    async fn progress(&self) -> Result<Vec<Progress>, Error> {
        Ok(self.trace().await?.into_iter().map(|it| it.unwrap_or(Progress::Unknown)).collect())
    }

    /// The cheapest call that `account` can make.
    fn blank_call(&self, sender: AccountId, account: &AccountStatus) -> Call {
        let blank = Call::Transfer { to: sender, asset: Asset::FEE, amount: 0 };
        let can_pay =
            account.balance(Asset::FEE) >= cost_of(&blank, &self.connection.limits).into();
        if can_pay { blank } else { Call::Faucet(Vec::new()) }
    }

    fn notes_of(&self, sending: &Sending) -> Vec<OwnedNote> {
        self.deposit_notes(sending.sender(), sending.nonce(), sending.transaction.call())
    }

    fn sign_call(
        &mut self,
        sender: AccountId,
        nonce: u64,
        call: Call,
        variant: Option<[u8; 32]>,
    ) -> Transaction {
        let signer = (&self.use_account(sender), variant.unwrap_or_else(rand::random));
        Transaction::sign_variant(signer, self.rollup().chain(), nonce, call)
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

impl AccountsState {
    fn place_of(&self, own: &Transaction) -> usize {
        let place = self.transactions.iter().position(|it| it.transaction == *own);
        place.expect("a transaction is followed until it is closed")
    }

    fn senders(&self) -> BTreeSet<AccountId> {
        self.transactions.iter().map(Sending::sender).collect()
    }

    pub(crate) fn next_nonce(&self, sender: AccountId, account: &AccountStatus) -> u64 {
        self.last_nonce(sender, account).map_or(0, |last| last + 1).max(account.next_nonce)
    }

    /// One that was signed for a floor which the ledger has since lost does not count.
    fn last_nonce(&self, sender: AccountId, account: &AccountStatus) -> Option<u64> {
        let own = self.transactions.iter().filter(|it| it.sender() == sender);
        own.map(Sending::nonce).rfind(|nonce| nonce / FLOOR_STEP <= account.next_nonce / FLOOR_STEP)
    }
}

impl Sending {
    pub fn is_deposit(&self) -> bool {
        deposited(self.transaction.call()).is_some()
    }

    /// Whether it is an exit or a claim, and the ledger has had one of the note.
    fn is_overtaken(&self, view: &View) -> bool {
        let is_exit = matches!(self.transaction.call(), Call::Exit(_));
        let is_gone = |note| !view.holds(&note) || (is_exit && view.is_exiting(&note));
        demanded(self.transaction.call()).is_some_and(is_gone)
    }

    pub fn sender(&self) -> AccountId {
        self.transaction.sender()
    }

    pub fn nonce(&self) -> u64 {
        self.transaction.nonce()
    }
}

/// The most fee tokens that the sender of `call` pays, with an inbox that is nearly empty. Part of
/// the postage comes back if others share its block.
pub(crate) fn cost_of(call: &Call, limits: &Limits) -> u64 {
    gas::cost(gas::of_call(call)) + postage_max(entries_of(call), limits)
}

/// The weight of what `call` puts into the inbox.
pub(crate) fn entries_of(call: &Call) -> u64 {
    let entries = match call {
        Call::Exit(_) => 1,
        Call::Revoke(keys) => keys.len(),
        Call::CloseLines(closures) => {
            closures.iter().map(|closure| InboxEntry::Closure(closure.line).weight()).sum()
        }
        _ => deposited(call).map_or(0, <[_]>::len),
    };
    entries as u64
}

pub(super) fn deposit_call(notes: Vec<NewNote>) -> Call {
    Call::Deposit(notes)
}

pub(crate) fn deposited(call: &Call) -> Option<&[NewNote]> {
    if let Call::Deposit(notes) = call { Some(notes) } else { None }
}

/// The note that `call` takes out of the rollup by force.
pub(crate) fn demanded(call: &Call) -> Option<Nullifier> {
    match call {
        Call::Exit(exit) | Call::Claim(exit, _) | Call::ClaimParked(exit) => {
            Some(exit.note.head.nullifier())
        }
        _ => None,
    }
}

/// What `call` mints, pays, deposits or demands.
pub(crate) fn funds_of(call: &Call) -> Totals {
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

fn is_lost(progress: &Progress) -> bool {
    matches!(progress, Progress::Unknown | Progress::Refused(_))
}

fn is_included(progress: &Progress) -> bool {
    matches!(progress, Progress::Included { .. } | Progress::Final { .. })
}

//! Finding what another folder of the phrase has paid under a request id, such as the one that this is a copy of.
//!
//! The id chooses a transaction's signature, and is tagged in a withdrawal's salt. Only the seed can read
//! either. A payment that is found is from then on followed as if this folder had sent it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use veil_api::ledger::{AccountStatus, ScanLeg, SentPage};
use veil_chain::{Call, Transaction};
use veil_desk::RequestTag;
use veil_protocol::{AccountId, Asset, Height, Nullifier, SigningKey, Slot, Withdrawal, hash_of};

use super::state::{Elsewhere, RequestsState, WithdrawnElsewhere};
use crate::note::add;
use crate::wallet::accounts::state::Sending;
use crate::wallet::accounts::transactions::funds_of;
use crate::wallet::payments::flight::ACTION_LIFETIME;
use crate::wallet::payments::state::Doubt;
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Notice, Request, RequestId, Status, Wallet, WithdrawRequest};
use crate::{Mark, Totals};

/// A transaction, and a height from before its block.
type Found = (Transaction, Height);

/// What another folder has sent for a request, and how the accounts stood before the search.
pub(crate) struct Search {
    pub accounts: BTreeMap<AccountId, AccountStatus>,
    /// Each with the number of parts that it speaks of.
    pub found: Vec<(Found, usize)>,
}

/// A signature also says how many transactions its request has, or that it has at least this many.
const PARTS_MAX: usize = 64;
/// The same for the first account, whose many transactions are each signed again for every number.
const FIRST_ACCOUNTS_PARTS_MAX: usize = 4;

impl Elsewhere {
    /// Takes note of a transaction of this folder's in the final block at `height`.
    pub fn pass_over(&mut self, own: &Transaction, height: Height) {
        let reviewed = self.reviewed.entry(own.sender()).or_default();
        if reviewed.0 == own.nonce() {
            *reviewed = (own.nonce() + 1, height - 1);
        }
    }
}

impl Wallet {
    /// [`Self::transact`], unless another folder has sent the running request. That may be the very
    /// reason why there are no `calls` to be had.
    pub(crate) async fn transact_once(
        &mut self,
        view: &View,
        calls: Result<Vec<(AccountId, Call)>, Error>,
    ) -> Result<(), Error> {
        let Some(request) = self.intent().id.clone() else {
            return self.transact(view, calls?).await;
        };
        let senders = Vec::from_iter(calls.iter().flatten().map(|(sender, _)| *sender));
        let Search { accounts, found } = self.find_request(&request, &senders).await?;
        if !found.is_empty() {
            return self.adopt_transactions(found);
        }
        let accounts = senders.iter().map(|sender| accounts[sender].clone()).collect();
        self.transact_at(view, calls?, accounts).await
    }

    /// Takes the `found` transactions for all that there is to the running request.
    pub(super) fn adopt_transactions(&mut self, found: Vec<(Found, usize)>) -> Result<(), Error> {
        let sent = Vec::from_iter(found.iter().map(|((transaction, _), _)| transaction.call()));
        let in_part = is_partial(&found);
        if !is_carried_out_by(&self.intent().request, &sent, in_part) {
            return Err(Error::OtherTerms);
        }
        if !is_carried_out_by(&self.intent().request, &sent, false) {
            self.warn(Notice::PaidInPartElsewhere);
        }
        for (found, _) in found {
            let intent = self.intent_mut();
            let (name, part) = (intent.name.clone(), intent.calls.len());
            intent.calls.push(Ok(funds_of(found.0.call())));
            self.follow_as_own(found, Some(name), part);
        }
        self.running.iter_mut().for_each(|running| running.repeated = true);
        self.save()
    }

    /// Searches the accounts in use, and `senders`. Asking about one shows a replica whose it is.
    pub(super) async fn find_request(
        &mut self,
        request: &RequestId,
        senders: &[AccountId],
    ) -> Result<Search, Error> {
        let ids = senders.iter().copied().chain(self.named_accounts());
        let ids = Vec::from_iter(BTreeSet::from_iter(ids));
        let accounts = self.connection.ledger.accounts(&ids).await?;
        let (accounts, mut found) =
            (BTreeMap::from_iter(ids.into_iter().zip(accounts)), Vec::new());
        for (id, account) in &accounts {
            let mut its = self.sent_elsewhere((*id, account), request).await?;
            if its.is_empty() && senders.contains(id) {
                its.extend(self.dropped_elsewhere(*id, request).await?);
            }
            found.extend(its);
        }
        Ok(Search { accounts, found })
    }

    /// For each of these own transactions, the one that another folder has sent for the same request.
    pub(crate) async fn twins_of(
        &mut self,
        own: &[Transaction],
        accounts: &[AccountStatus],
    ) -> Result<Vec<Option<Found>>, Error> {
        let mut twins = Vec::new();
        for (own, account) in own.iter().zip(accounts) {
            let sending =
                self.state.accounts.transactions().iter().find(|it| it.transaction == *own);
            let intent = sending.and_then(|sending| sending.intent.as_ref());
            let found =
                match self.state.requests.naming(intent, own.call()).map(|(id, _)| id.clone()) {
                    Some(id) => self.sent_elsewhere((own.sender(), account), &id).await?,
                    None => Vec::new(),
                };
            let is_alike = |call| discriminant(call) == discriminant(own.call());
            twins.push(found.iter().map(|(it, _)| it).find(|(it, _)| is_alike(it.call())).cloned());
        }
        Ok(twins)
    }

    pub(crate) fn follow_as_own(&mut self, found: Found, intent: Option<String>, part: usize) {
        let (transaction, signed_at) = found;
        let sending =
            Sending { transaction, intent, part, signed_at, refusal: None, included: false };
        self.state.accounts.adopt(sending);
    }

    /// What to sign `call` of this intent with, if another folder is to recognize it.
    pub(crate) fn variant_for(
        &self,
        intent: Option<&String>,
        sender: AccountId,
        call: &Call,
    ) -> Option<[u8; 32]> {
        let intent = self.state.requests.intent(intent)?;
        // No search looks for no parts, and two folders that sign for one nonce make one transaction.
        if intent.request.mints_with(call) {
            return Some(self.variant_of(intent.id.as_ref()?, 0));
        }
        let (id, parts) = self.state.requests.naming(Some(&intent.name), call)?;
        Some(self.variant_of(id, parts.clamp(1, self.parts_max(sender))))
    }

    fn parts_max(&self, sender: AccountId) -> usize {
        if sender == self.account() { FIRST_ACCOUNTS_PARTS_MAX } else { PARTS_MAX }
    }

    /// That of the running request's id.
    pub(crate) fn request_tag(&self) -> Option<RequestTag> {
        self.variant_of(self.intent().id.as_ref()?, 1).first_chunk().copied()
    }

    fn is_standing(&self, found: &WithdrawnElsewhere) -> bool {
        let mut receipted = self.state.sync.receipted().iter();
        found.is_final || receipted.any(|held| !held.disowned && held.legs.contains(&found.leg))
    }

    /// Whether the operator has given up both `found` and its request note, which no move could then spend.
    /// It can settle only after the move into its blank, so the blank decides.
    fn is_unmade(&self, view: &View, found: &WithdrawnElsewhere) -> bool {
        let note = Nullifier::of_key(&found.leg.key);
        let (mut held, mut closed) =
            (self.state.sync.receipted().iter(), self.state.history.recent().iter());
        let is_given_up = held.any(|it| it.disowned && it.legs.contains(&found.leg))
            || closed.any(|it| it.status == Status::Broken && it.event.id == note);
        is_given_up && !self.is_standing(found) && !view.holds(&note)
    }

    /// Gives the running intent the withdrawals that another folder has sent for it. One that turns
    /// out not to stand is made void, like any payment in doubt.
    pub(crate) async fn adopt_withdrawals(
        &mut self,
        view: &mut View,
        request: &WithdrawRequest,
    ) -> Result<(), Error> {
        // One of its own that has no answer yet looks like another folder's, and would count twice.
        let has_none = self.intent().payments.is_empty() && !self.is_awaited(self.intent());
        let tag = self.request_tag().filter(|_| has_none);
        let (mut doubts, mut landed) = (Vec::new(), Vec::new());
        let tagged =
            self.state.requests.elsewhere.withdrawals.values().filter(|it| Some(it.tag) == tag);
        let mut tagged = Vec::from_iter(tagged.filter(|it| !self.is_unmade(view, it)));
        // Two ids can have one tag, but not one request note.
        if !tagged.is_empty() && view.operator.is_ok() && self.has_made_no_request_note().await? {
            tagged.retain(|it| self.may_be_of_earlier_release(it.height));
        }
        for found in tagged {
            let WithdrawnElsewhere { leg, withdrawal, height, is_final, .. } = *found;
            let payee = request.payee_of(&self.seed, &Nullifier::of_key(&leg.key));
            if (withdrawal.asset, withdrawal.payee) != (request.asset, payee)
                || ![Amount::All, Amount::Units(withdrawal.amount)].contains(&request.amount)
            {
                return Err(Error::OtherTerms);
            }
            let (intent, expiry) =
                (self.running_name().cloned(), self.rollup().expiry(height, ACTION_LIFETIME));
            let withdrawal = Some(withdrawal);
            doubts.push(Doubt { intent, leg, withdrawal, counterparty: None, expiry });
            landed.extend(is_final.then_some(leg.commitment));
        }
        if doubts.is_empty() {
            return Ok(());
        }
        self.state.payments.adopt(doubts, landed);
        self.running.iter_mut().for_each(|running| running.repeated = true);
        *view = self.sync_to_act().await?;
        self.end_doubts(view).await
    }

    /// Takes note of a withdrawal in a final batch, before its receipt is closed.
    pub(crate) fn note_final_withdrawal(&mut self, leg: ScanLeg, paid: Withdrawal, height: Height) {
        let known = self.state.requests.elsewhere.withdrawals.get(&Nullifier::of_key(&leg.key));
        let is_own = self.state.sync.receipted().iter().any(|held| held.legs.contains(&leg))
            && known.is_none_or(|known| known.leg != leg);
        if !is_own {
            self.note_withdrawn_elsewhere(leg, paid, height, true);
        }
    }

    pub(crate) fn note_withdrawn_elsewhere(
        &mut self,
        leg: ScanLeg,
        withdrawal: Withdrawal,
        height: Height,
        is_final: bool,
    ) {
        let tag = Mark::request_in(&self.seed, &leg.key, &leg.salt);
        let found = WithdrawnElsewhere { tag, leg, withdrawal, height, is_final };
        self.state.requests.elsewhere.withdrawals.insert(Nullifier::of_key(&leg.key), found);
    }

    fn variant_of(&self, id: &RequestId, parts: usize) -> [u8; 32] {
        hash_of("veil/request-variant", &(&self.seed, id, parts as u8))
    }

    /// The transactions below the account's next nonce that another folder sent for `request`, each with
    /// the number of parts that it speaks of.
    async fn sent_elsewhere(
        &mut self,
        (id, account): (AccountId, &AccountStatus),
        request: &RequestId,
    ) -> Result<Vec<(Found, usize)>, Error> {
        if account.next_nonce == 0 {
            return Ok(Vec::new());
        }
        let (nonce, after) =
            self.state.requests.elsewhere.reviewed.get(&id).copied().unwrap_or_default();
        let mut open = Vec::new();
        if nonce < account.next_nonce {
            let page = self.connection.ledger.sent_by(id, after).await?;
            let is_new = |sent: &Transaction| {
                sent.nonce() >= nonce
                    && self.state.accounts.transactions().iter().all(|own| own.transaction != *sent)
            };
            open.extend(page.open.into_iter().filter(is_new).map(|it| (page.finalized + 1, it)));
            let elsewhere = &mut self.state.requests.elsewhere;
            elsewhere.transactions.extend(page.settled.into_iter().filter(|it| is_new(&it.1)));
            elsewhere.reviewed.insert(id, (page.final_nonce, page.finalized));
        }
        let (key, request) = (self.use_account(id), (request, self.parts_max(id)));
        let recognized = |(height, sent): &(Height, Transaction)| {
            Some(((sent.clone(), height - 1), self.parts_of(sent, &key, request)?))
        };
        let known = self.state.requests.elsewhere.transactions.iter().chain(&open);
        Ok(known.filter(|(_, sent)| sent.sender() == id).filter_map(recognized).collect())
    }

    /// What another folder sent for `request` and a reorg undid. Anyone can send that again, so no
    /// other transaction may stand in for it.
    async fn dropped_elsewhere(
        &mut self,
        id: AccountId,
        request: &RequestId,
    ) -> Result<Option<(Found, usize)>, Error> {
        let (key, ledger) = (self.use_account(id), &self.connection.ledger);
        let request = (request, self.parts_max(id));
        let SentPage { finalized, open, dropped, .. } = ledger.sent_lately(id).await?;
        // It may have been sent again since the account was read.
        let recognized =
            |sent: &Transaction| Some((sent.clone(), self.parts_of(sent, &key, request)?));
        let Some((sent, parts)) = dropped.iter().chain(&open).rev().find_map(recognized) else {
            return Ok(None);
        };
        // It may need their funds, which blanks in their places would not bring.
        let mut earlier =
            Vec::from_iter(dropped.into_iter().filter(|it| it.nonce() < sent.nonce()));
        earlier.sort_by_key(Transaction::nonce);
        if !earlier.is_empty() {
            ledger.submit(&earlier).await?;
        }
        Ok(Some(((sent, finalized), parts)))
    }

    /// The number of parts that `sent` speaks of, if `key` signed it for `request`.
    fn parts_of(
        &self,
        sent: &Transaction,
        key: &SigningKey,
        (request, most): (&RequestId, usize),
    ) -> Option<usize> {
        let chain = self.rollup().chain();
        (1..=most).find(|parts| sent.is_variant((key, self.variant_of(request, *parts)), chain))
    }
}

impl RequestsState {
    /// The request id that `call` of this intent goes by, and the number of that request's transactions.
    fn naming(&self, intent: Option<&String>, call: &Call) -> Option<(&RequestId, usize)> {
        let intent = self.intent(intent)?;
        let id = intent.id.as_ref().filter(|_| !intent.request.only_prepares_with(call))?;
        let parts = intent.calls.iter().filter(|it| !it.as_ref().is_ok_and(Totals::is_empty));
        Some((id, parts.count()))
    }
}

/// Whether the request of the `found` transactions may have had more.
fn is_partial(found: &[(Found, usize)]) -> bool {
    found.iter().any(|&(_, parts)| found.len() < parts || parts == PARTS_MAX)
}

/// Whether `calls` move what `request` asks for, or with `in_part` some of that.
pub(super) fn is_carried_out_by(request: &Request, calls: &[&Call], in_part: bool) -> bool {
    let mut moved = Totals::new();
    calls.iter().for_each(|call| add(&mut moved, funds_of(call)));
    let listed = |funds: &[Slot]| {
        let mut totals = Totals::new();
        add(&mut totals, funds.iter().map(|slot| (slot.asset, slot.amount.into())));
        totals
    };
    let has = |wanted: &BTreeMap<Asset, Amount>| {
        let is_met = |(asset, amount): (&Asset, &Amount)| {
            let moved = moved.get(asset).map_or(0, |units| *units);
            let Amount::Units(units) = *amount else { return true };
            moved == units.into() || (in_part && moved < units.into())
        };
        moved.keys().all(|asset| wanted.contains_key(asset)) && wanted.iter().all(is_met)
    };
    calls.iter().all(|call| match (request, call) {
        (Request::Faucet(funds), Call::Faucet(_)) => moved == listed(funds),
        (Request::Fund(funds), Call::Deposit(_)) => {
            let mut wanted = listed(funds);
            wanted.entry(Asset::FEE).or_insert(moved.get(&Asset::FEE).map_or(0, |units| *units));
            moved == wanted
        }
        (Request::Deposit(funds), Call::Deposit(_)) => funds.as_ref().is_none_or(has),
        (Request::Transfer(request), Call::Transfer { to, .. }) => {
            *to == request.payee && has(&[(request.asset, request.amount)].into())
        }
        _ => false,
    })
}

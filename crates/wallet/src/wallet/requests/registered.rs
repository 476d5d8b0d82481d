//! Transfers and deposits that have a request id, and so keep to its [register](super::register).

use veil_chain::{Call, FLOOR_STEP, Limits, Transaction};
use veil_protocol::AccountId;

use super::elsewhere::{Search, is_carried_out_by};
use super::register::{Decision, GIVEN_UP, Part, Payment, Register};
use crate::Totals;
use crate::wallet::accounts::funding::layout;
use crate::wallet::accounts::transactions::funds_of;
use crate::wallet::view::View;
use crate::wallet::{Error, Request, RequestId, Wallet};

impl Wallet {
    /// Pays the running request as its register says. The `planned` calls count only if that is empty.
    pub(crate) async fn pay_by_register(
        &mut self,
        view: &View,
        id: &RequestId,
        planned: Result<Vec<(AccountId, Call)>, Error>,
    ) -> Result<(), Error> {
        let mut register = self.register_of(id).await?;
        if register.is_empty() {
            let senders = Vec::from_iter(planned.iter().flatten().map(|(sender, _)| *sender));
            let search = self.find_try(id, &senders, &mut register).await?;
            if register.is_empty() && search.found.is_empty() {
                self.require_new_try()?;
                register.propose(&Decision::Pay(self.parts_for(planned?, &search))).await?;
            } else if register.is_empty() {
                // Release 0.5.0 paid without a register.
                return self.adopt_transactions(search.found);
            }
        }
        let senders = Vec::from_iter(register.parts().iter().map(|part| part.account));
        if !senders.iter().all(|sender| self.has_key_of(*sender)) {
            return Err(Error::BegunElsewhere);
        }
        let search = self.find_try(id, &senders, &mut register).await?;
        if search.found.iter().any(|((sent, _), _)| part_for(&register, sent).is_none()) {
            return self.adopt_transactions(search.found);
        }
        if register.has_tombstone() {
            return Err(Error::RefusedElsewhere);
        }
        // Another folder has given the try up meanwhile, and may have begun one from other accounts.
        let is_searched = |part: &Part| search.accounts.contains_key(&part.account);
        if register.is_empty() || !register.parts().iter().all(is_searched) {
            return Err(Error::BegunElsewhere);
        }
        self.take_up_parts(view, &register, search)?;
        self.save()?;
        self.send_transactions().await
    }

    /// [`Self::find_request`], without what a reorg dropped of the tries that `register` has given up.
    async fn find_try(
        &mut self,
        id: &RequestId,
        senders: &[AccountId],
        register: &mut Register,
    ) -> Result<Search, Error> {
        let mut search = self.find_request(id, senders).await?;
        // What was found may have been entered or renewed since the last reading.
        if !search.found.is_empty() {
            register.read().await?;
        }
        search.found.retain(|((sent, _), _)| !register.has_given_up(sent));
        Ok(search)
    }

    /// Gives up each `lost` transaction that its register does not provide for, so that it is not sent again.
    pub(crate) async fn heed_registers(&mut self, lost: &[Transaction]) -> Result<(), Error> {
        for own in lost {
            if self.register_for(own).await?.is_some_and(|(_, it)| part_for(&it, own).is_none()) {
                self.state.accounts.give_up(own, GIVEN_UP);
            }
        }
        Ok(())
    }

    /// The nonce with which to sign the `displaced` transaction again, if any. That is the `wanted` one,
    /// unless another folder has decided first.
    pub(crate) async fn renewed_nonce(
        &mut self,
        displaced: &Transaction,
        mut wanted: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let Some((id, mut register)) = self.register_for(displaced).await? else {
            return Ok(wanted);
        };
        // A floor ends the entries that a reorg dropped, and a later try may have been paid by them.
        if wanted.is_some_and(|nonce| nonce / FLOOR_STEP != displaced.nonce() / FLOOR_STEP) {
            let Search { found, .. } = self.find_try(&id, &[], &mut register).await?;
            wanted.take_if(|_| found.iter().any(|((it, _), _)| part_for(&register, it).is_none()));
        }
        while let Some(part) = part_for(&register, displaced).cloned() {
            if register.nonce_of(&part) != Some(displaced.nonce()) {
                return Ok(register.nonce_of(&part));
            }
            register.propose(&Decision::Renew(part.account, wanted)).await?;
        }
        Ok(None)
    }

    /// The request id and the register that govern an `own` transaction, if any. What release 0.5.0 signed is entered now.
    async fn register_for(
        &self,
        own: &Transaction,
    ) -> Result<Option<(RequestId, Register)>, Error> {
        let sent = self.state.accounts.transactions();
        let name = sent.iter().find(|it| it.transaction == *own).and_then(|it| it.intent.as_ref());
        let intent = self.state.requests.intents.iter().find(|it| {
            Some(&it.name) == name
                && matches!(it.request, Request::Deposit(_) | Request::Transfer(_))
        });
        let Some((id, _)) = intent.and_then(|it| it.id.as_ref()).zip(Part::of(own)) else {
            return Ok(None);
        };
        let mut register = self.register_of(id).await?;
        if register.is_unused() {
            let its = sent.iter().filter(|it| it.intent.as_ref() == name);
            let parts = its.filter_map(|it| Part::of(&it.transaction)).collect();
            // A ledger that takes no entry must not stop other commands, so the request is then given up.
            if let Err(outage @ Error::Ledger(_)) = register.propose(&Decision::Pay(parts)).await {
                return Err(outage);
            }
        }
        Ok(Some((id.clone(), register)))
    }

    /// Each payment's nonce leaves room for the faucet call that comes before it.
    fn parts_for(&self, calls: Vec<(AccountId, Call)>, search: &Search) -> Vec<Part> {
        let mut previous = None;
        let part = |(account, call)| {
            let takes_gas = previous.replace(account) == Some(account);
            let nonce = self.state.accounts.next_nonce(account, &search.accounts[&account])
                + u64::from(takes_gas);
            Some(Part { account, nonce, payment: Payment::of(&call)? })
        };
        calls.into_iter().filter_map(part).collect()
    }

    /// Gives the running intent each part's transaction: the one that was found, or else a new one.
    fn take_up_parts(
        &mut self,
        view: &View,
        register: &Register,
        Search { accounts, found }: Search,
    ) -> Result<(), Error> {
        let call = |part: &Part| part.payment.call(&view.ledger.settings.limits);
        let calls = register.parts().iter().map(call).collect::<Result<Vec<_>, _>>()?;
        if !is_carried_out_by(&self.intent().request, &Vec::from_iter(&calls), false) {
            return Err(Error::OtherTerms);
        }
        self.intent_mut().calls = calls.iter().map(|call| Ok(funds_of(call))).collect();
        self.running.iter_mut().for_each(|running| running.repeated = !found.is_empty());
        let name = self.running_name().cloned();
        for (index, (part, call)) in register.parts().iter().zip(calls).enumerate() {
            let sender = part.account;
            if let Some((sent, _)) = found.iter().find(|((it, _), _)| it.sender() == sender) {
                self.follow_as_own(sent.clone(), name.clone(), index);
            } else if let Some(nonce) = register.nonce_of(part) {
                if sender != self.account()
                    && self.state.accounts.next_nonce(sender, &accounts[&sender]) < nonce
                {
                    let (gas, last) = (Call::Faucet(Vec::new()), self.intent().calls.len());
                    self.intent_mut().calls.push(Ok(Totals::new()));
                    self.enqueue(view, (sender, nonce - 1), &gas, name.clone(), last);
                }
                self.enqueue(view, (sender, nonce), &call, name.clone(), index);
            } else {
                self.intent_mut().calls[index] = Err(GIVEN_UP);
            }
        }
        Ok(())
    }
}

/// The part of `register` that `sent` pays, with a nonce that it was given.
fn part_for<'a>(register: &'a Register, sent: &Transaction) -> Option<&'a Part> {
    let Part { account, nonce, payment } = Part::of(sent)?;
    let part = register.parts().iter().find(|it| it.account == account && it.payment == payment)?;
    register.nonces_of(part).any(|given| given == Some(nonce)).then_some(part)
}

impl Part {
    fn of(sent: &Transaction) -> Option<Self> {
        Some(Self {
            account: sent.sender(),
            nonce: sent.nonce(),
            payment: Payment::of(sent.call())?,
        })
    }
}

impl Payment {
    fn of(call: &Call) -> Option<Self> {
        let narrow = |(asset, units): (_, u128)| Some((asset, units.try_into().ok()?));
        match *call {
            Call::Transfer { to, asset, amount } => Some(Self::Transfer { to, asset, amount }),
            Call::Deposit(_) => {
                funds_of(call).into_iter().map(narrow).collect::<Option<_>>().map(Self::Deposit)
            }
            _ => None,
        }
    }

    fn call(&self, limits: &Limits) -> Result<Call, Error> {
        match *self {
            Self::Transfer { to, asset, amount } => Ok(Call::Transfer { to, asset, amount }),
            Self::Deposit(ref funds) => layout(funds, limits),
        }
    }
}

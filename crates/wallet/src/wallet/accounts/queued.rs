//! Final deposits and exits, until a batch has consumed them.
//!
//! Being final is not the end of either. A freeze refunds a deposit, and an exit may turn out void.

use std::collections::HashSet;

use veil_chain::{Call, Refusal};
use veil_protocol::{Balances, Nullifier};

use super::state::{AccountsState, Sending};
use super::transactions::deposited;
use crate::note::add;
use crate::wallet::view::View;
use crate::wallet::{Entry, Error, Notice, Wallet};
use crate::{Activity, Totals};

impl Sending {
    /// The id of the event that each of its inbox entries is to become, and the note's contents.
    fn entries(&self) -> Vec<(Nullifier, Balances)> {
        if let Call::Exit(exit) = self.transaction.call() {
            return vec![(exit.note.head.nullifier(), exit.note.balances)];
        }
        let notes = deposited(self.transaction.call()).unwrap_or_default().iter().zip(0..);
        let origin = |index| Nullifier::of_deposit(&self.sender(), self.nonce(), index);
        notes.map(|(note, index)| (origin(index), note.balances)).collect()
    }
}

impl Wallet {
    /// Tells each intent what its transactions came to, once they have left the inbox.
    pub(crate) fn follow_queued(&mut self, view: &View) -> Result<(), Error> {
        for index in (0..self.state.accounts.queued.len()).rev() {
            let sending = &self.state.accounts.queued[index];
            let (is_deposit, entries) = (sending.is_deposit(), sending.entries());
            let is_waiting = |(id, _): &(_, _)| match is_deposit {
                true => view.has_queued(id),
                false => view.demanded_in.contains_key(id),
            };
            if entries.last().is_some_and(is_waiting) {
                continue;
            }
            let settled = match is_deposit && !view.ledger.finalized.frozen {
                true => None,
                false => Some(self.settled_part(sending, entries)?),
            };
            let Sending { intent, part, .. } = self.state.accounts.queued.remove(index);
            let Some((funds, is_whole)) = settled else { continue };
            let is_refunded = is_deposit && funds.is_empty();
            if let Some(intent) = self.state.requests.intent_mut(intent.as_ref()) {
                intent.calls[part] = if is_refunded { Err(Refusal::Frozen) } else { Ok(funds) };
            }
            if is_deposit && !is_whole {
                self.warn(Notice::Refunded);
            }
        }
        Ok(())
    }

    /// What batches have taken in or paid of `entries`, and whether that is all.
    fn settled_part(
        &self,
        sending: &Sending,
        entries: Vec<(Nullifier, Balances)>,
    ) -> Result<(Totals, bool), Error> {
        let has_crossed = |entry: &Entry| {
            entry.block.is_some()
                && matches!(entry.event.activity, Activity::Deposit(_) | Activity::Exit(_))
        };
        let crossed =
            self.find_closed(|entry| entry.block < Some(sending.signed_at), has_crossed)?;
        let (settled, mut funds) =
            (HashSet::<_>::from_iter(crossed.iter().map(|it| it.event.id)), Totals::new());
        for (_, note) in entries.iter().filter(|(id, _)| settled.contains(id)) {
            add(&mut funds, note.held().map(|slot| (slot.asset, slot.amount.into())));
        }
        Ok((funds, entries.iter().all(|(id, _)| settled.contains(id))))
    }
}

impl AccountsState {
    /// Keeps a final transaction, if it waits in the inbox.
    pub(crate) fn queue(&mut self, sending: Sending) {
        if sending.is_deposit() || matches!(sending.transaction.call(), Call::Exit(_)) {
            self.queued.push(sending);
        }
    }
}

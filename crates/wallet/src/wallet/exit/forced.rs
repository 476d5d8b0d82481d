//! Leaving without the operator's help, from ledger data alone.
//!
//! A settled note leaves by an exit. Every other key that holds the owner's funds, or could come to, is
//! revoked at the same time, and every line on which a standing order could move them is closed. So one
//! exit delay later each note has been paid or is parked, or else the rollup has frozen, and a claim pays
//! it at once.

use std::collections::BTreeMap;
use std::time::Duration;

use veil_chain::{
    BLOCK_REVOCATIONS_MAX, Call, Limits, REVOCATIONS_MAX, Refusal, WAITING_PER_FEE_UNIT,
};
use veil_protocol::{Asset, LineClosure, NoteKeys};

use super::signed::{LINKS_MAX, SHORT_LIFETIME};
use crate::wallet::accounts::holdings::AccountAhead;
use crate::wallet::accounts::transactions::{CALL_OVERHEAD_BYTES, cost_of, entries_of};
use crate::wallet::notes::exposure::Exposure;
use crate::wallet::sync::awaiting::Goal;
use crate::wallet::view::View;
use crate::wallet::{Error, Exited, Wallet};
use crate::{Mark, OwnedNote, totals};

/// The keys that one round revokes ahead of the funds. The next round goes on with any others.
const ROUND_REVOCATIONS: usize = 4 * BLOCK_REVOCATIONS_MAX as usize;

impl Wallet {
    /// Demands every note. Another round claims those that were parked or frozen.
    pub(crate) async fn exit(&mut self, until_empty: bool) -> Result<Exited, Error> {
        loop {
            match self.exit_rounds(until_empty).await {
                Err(error) if until_empty && error.is_ledger_outage() => {
                    self.wait_for(Goal::LedgerBack).await?;
                }
                result => return result,
            }
        }
    }

    async fn exit_rounds(&mut self, until_empty: bool) -> Result<Exited, Error> {
        loop {
            let mut view = self.sync_to_leave().await?;
            if view.ledger.head.frozen && !view.ledger.finalized.frozen {
                self.wait_for(Goal::Finality(view.ledger.into())).await?;
                continue;
            }
            let before = self.intent().calls.len();
            self.demand_notes(&view).await?;
            if !self.intent().calls.is_empty() {
                self.await_inclusion().await?;
                view = self.glance_at_ledger().await?;
                self.apply_receipts(&mut view);
            }
            let round = &self.intent().calls[before..];
            let mut refusals = round.iter().filter_map(|call| call.as_ref().err());
            if let Some(refusal) = refusals.find(|refusal| !is_overtaken(refusal)) {
                return Err(refusal.clone().into());
            }
            let exited = self.exited(&view).await?;
            if exited.finished {
                self.state.exit.leaving = None;
            }
            if exited.finished || !until_empty {
                return Ok(exited);
            }
            let is_final = self.state.accounts.transactions().is_empty();
            let goal =
                if is_final { Goal::InboxDrained } else { Goal::Finality(view.ledger.into()) };
            self.wait_for(goal).await?;
        }
    }

    /// Catches up until nothing rests on the operator's word.
    async fn sync_to_leave(&mut self) -> Result<View, Error> {
        let mut view = self.sync_every_note().await?;
        if self.state.sync.has_unconfirmed() {
            self.bear_out_scan().await?;
            view = self.sync_every_note().await?;
        }
        while self.state.sync.distrust_attestations() {
            view = self.sync_every_note().await?;
        }
        Ok(view)
    }

    /// Asks the ledger about every note, which gives nothing away as all are about to be named.
    async fn sync_every_note(&mut self) -> Result<View, Error> {
        self.take_directory().await?;
        self.settled.doubt_all();
        match self.sync().await {
            // No answer from a gateway may end an exit. Any other fault comes again.
            Err(error) if !error.is_ledger_outage() => {
                let mut view = self.sync_with_ledger().await?;
                self.apply_receipts(&mut view);
                self.confer(&mut view, Duration::ZERO).await;
                Ok(view)
            }
            synced => synced,
        }
    }

    async fn demand_notes(&mut self, view: &View) -> Result<(), Error> {
        let (opened, revoked) = self.to_demand(view);
        let mut calls = self.open_notes(view, &opened).await?;
        let mut is_demand = calls.iter().any(|call| matches!(call, Call::Exit(_)));
        if !view.ledger.finalized.frozen {
            let demanded = opened.iter().map(|(_, note)| note).chain(&revoked);
            let demanded =
                Vec::from_iter(demanded.filter(|note| !view.is_parked(&note.nullifier())));
            let unmade = self.state.exit.signatures.adopt(
                &self.seed,
                &self.connection.rollup,
                &view.unmade_legs,
            );
            let closures = self.closures(demanded.iter().map(|note| &note.keys).chain(&unmade));
            let ahead =
                self.keys_ahead(view, demanded.into_iter().filter(|note| note.place().is_none()))?;
            let plain = revoked.into_iter().filter(|note| note.place().is_none());
            let mut keys = Vec::from_iter(plain.map(|note| note.keys).chain(ahead));
            is_demand |= !keys.is_empty() || !closures.is_empty();
            // Whatever else is sent. A claim, a repeat or a refused exit makes no inbox entry.
            if self.is_time_to_prod(view) {
                keys.push(NoteKeys::new(self.rollup().key_kind(), rand::random()));
            }
            let revocations =
                Vec::from_iter(keys.iter().map(|keys| keys.revoke(self.rollup().chain())));
            let limits = &view.ledger.settings.limits;
            calls.extend(in_calls(&closures, Call::CloseLines, limits));
            calls.extend(in_calls(&revocations, Call::Revoke, limits));
        }
        if calls.is_empty() {
            return Ok(());
        }
        if is_demand {
            let expiry = self.rollup().expiry(view.height(), SHORT_LIFETIME);
            self.state.exit.leaving.get_or_insert_default().prod_after(expiry);
        }
        let sent = self.transact_with_gas(view, calls).await;
        sent.inspect_err(|_| self.state.exit.signatures.doubt_revocations())?;
        self.state.exit.leaving.iter_mut().for_each(|leaving| leaving.prodded(view.height()));
        Ok(())
    }

    pub(crate) async fn exited(&mut self, view: &View) -> Result<Exited, Error> {
        self.forget_broken_payments()?;
        let frozen = view.ledger.finalized.frozen;
        let demanded = self.intent().moved();
        // A receipted withdrawal of everything empties the view, and may still never settle.
        let settled_out = frozen
            || (self.settled.notes().next().is_none() && self.state.sync.receipted().is_empty());
        let accounts = self.accounts_ahead(view).await?;
        let finished = settled_out && view.notes().next().is_none() && accounts.arriving.is_empty();
        let account = accounts.staying();
        Ok(Exited {
            demanded,
            withdrawn: self.intent().withdrawn(),
            frozen,
            finished,
            left: totals(view.notes()),
            account,
        })
    }

    /// The settled notes to open, with their positions, and the notes whose keys to revoke or
    /// whose lines to close.
    ///
    /// Opening a note shows its balances. That would be wasted on one that a receipt has spent.
    fn to_demand(&self, view: &View) -> (Vec<(u64, OwnedNote)>, Vec<OwnedNote>) {
        let (mut opened, mut revoked) = (Vec::new(), Vec::new());
        for (position, note) in self.settled.notes().filter_map(|it| Some((it.position?, &it.note)))
        {
            let nullifier = note.nullifier();
            let can_claim = view.is_parked(&nullifier) && !self.is_being_opened(&nullifier);
            let is_new = !self.is_exiting(view, note);
            // A note of a line has no exit, but can be claimed after a freeze (rule R6).
            let can_open = note.place().is_none() || view.ledger.finalized.frozen;
            if can_claim || (is_new && can_open && view.holds(&nullifier)) {
                opened.push((position, note.clone()));
            } else if is_new {
                revoked.push(note.clone());
            }
        }
        let unsettled = view.notes().filter(|note| !self.settled.holds(&note.nullifier()));
        revoked.extend(unsettled.filter(|note| !self.is_exiting(view, note)).cloned());
        (opened, revoked)
    }

    /// The keys to which a signature could move funds, and that have not been revoked yet.
    fn keys_ahead<'a>(
        &mut self,
        view: &View,
        demanded: impl Iterator<Item = &'a OwnedNote>,
    ) -> Result<Vec<NoteKeys>, Error> {
        // A chain that was signed elsewhere has outrun an earlier round. Its length is unknown.
        let mut chained = Vec::from_iter(demanded.filter(|_| self.state.exit.leaving.is_some()));
        if self.rollup().takes_orders() && !chained.is_empty() {
            // Nobody signs chains any more, so a note that a move made has only a standing order.
            let fills = self.own_trades_since(0, chained.iter().map(|note| note.origin))?;
            chained.retain(|note| fills.contains_key(&note.origin));
        }
        for note in chained {
            let mark = match self.state.exposures.of(&note.nullifier()) {
                Some(Exposure::Ordered) => Mark::Order,
                Some(Exposure::Quoted) => Mark::Quote,
                _ => continue,
            };
            let salt = mark.link_salt(&self.seed, &note.key());
            self.state.exit.signatures.add_chain(
                note.key(),
                salt,
                (LINKS_MAX, mark),
                view.height(),
            );
        }
        let rollup = &self.connection.rollup;
        Ok(self.state.exit.signatures.take_successors(&self.seed, rollup, ROUND_REVOCATIONS))
    }

    /// A deposit that still waits counts as funds, because an order can be signed on it too.
    fn is_time_to_prod(&self, view: &View) -> bool {
        let has_funds = self.settled.notes().next().is_some() || view.notes().next().is_some();
        has_funds && self.state.exit.leaving.as_ref().is_some_and(|it| it.owes_prod(view.height()))
    }

    /// One for each line that the notes with these `keys` are on or could begin. Nothing on the ledger shows which of them
    /// another device has signed an order on.
    fn closures<'a>(&self, keys: impl Iterator<Item = &'a NoteKeys>) -> Vec<LineClosure> {
        if !self.rollup().takes_orders() {
            return Vec::new();
        }
        let chain = self.rollup().chain();
        let keys = BTreeMap::from_iter(keys.map(|keys| (keys.key(), keys)));
        keys.iter()
            .filter_map(|(key, keys)| keys.close_line(chain, self.seed.trail(chain, key)))
            .collect()
    }

    /// The exit account pays with the faucet's allowance. Any other account would name the owner.
    async fn transact_with_gas(&mut self, view: &View, mut calls: Vec<Call>) -> Result<(), Error> {
        let cost: u64 = calls.iter().map(|call| cost_of(call, &view.ledger.settings.limits)).sum();
        // Rule I5 prices each entry by those that wait before it.
        let (head, entries) = (&view.ledger.head, calls.iter().map(entries_of).sum::<u64>());
        let waiting = head.inbox_entries - head.rollup.inbox_cursor;
        let cost = cost + entries * ((waiting + entries) / WAITING_PER_FEE_UNIT);
        let accounts = self.accounts_ahead(view).await?.each;
        // Twice, because the inbox's price rises as it fills.
        let can_pay = |id| {
            let funds = accounts.iter().find(|it| it.id == id).map(AccountAhead::available);
            funds.is_some_and(|funds| funds.get(&Asset::FEE) >= Some(&(2 * u128::from(cost))))
        };
        let sender = self.exit_account();
        if !can_pay(sender) {
            calls.insert(0, Call::Faucet(vec![(Asset::FEE, 2 * cost)]));
        }
        self.transact(view, calls.into_iter().map(|call| (sender, call)).collect()).await
    }
}

/// As few calls as can list all of these revocations or closures.
fn in_calls<T: Clone>(items: &[T], call: fn(Vec<T>) -> Call, limits: &Limits) -> Vec<Call> {
    let fitting = (limits.max_post_bytes as usize - CALL_OVERHEAD_BYTES) / size_of::<T>();
    items.chunks(fitting.min(REVOCATIONS_MAX)).map(|list| call(list.into())).collect()
}

/// Whether another device or a freeze got in first. A later round sees that, and demands the rest.
fn is_overtaken(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::DuplicateExit | Refusal::Frozen | Refusal::UnknownAnchor)
}

//! One call that places, replaces and cancels quotes.
//!
//! The first round sends all that needs no new note. Whatever it leaves over is taken off the book,
//! given a note if need be, and placed in a second round.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::sync::OwnedMutexGuard;
use veil_api::exchange::{ExchangeClient, ExchangeError, LimitOrder, OrderId, Report};

use super::calls::{Call, Progress};
use super::lending::Wanted;
use super::quote::check;
use super::{Quote, Quoted, Quoter, Requote, Requoted, Shared};
use crate::wallet::orders::ran_its_course;
use crate::{Error, PurseError, RequestId, Rollup, VaultError};

/// The wallet may have spent an idle name's note, and a borrowed one may be taken before it is used.
const ROUNDS: usize = 3;

/// A call that holds the turns of its names.
pub(super) struct Requoting<'a> {
    pub shared: &'a Arc<Shared>,
    pub client: ExchangeClient,
    pub rollup: Arc<Rollup>,
    pub call: Call,
    pub epoch: u64,
    pub changes: &'a [Requote],
    pub results: Vec<Option<Requoted>>,
    fee: u64,
}

impl Quoter {
    /// Makes up to 64 `changes`, each under a name of its own, and each done or refused by itself.
    ///
    /// A call with the id of an earlier one only reports that one's results. After [`Error::Unknown`],
    /// call again with the same id. After any other error, this call has done nothing.
    pub async fn requote(&self, id: RequestId, changes: Vec<Requote>) -> Result<Quoted, Error> {
        check(&changes)?;
        let shared = self.shared.clone();
        // A call that was dropped halfway would leave its names in doubt.
        let call = tokio::spawn(async move { shared.requote(&id, &changes).await });
        call.await.map_err(|_| Error::Unknown)?
    }

    /// Takes every quote off the book, and refuses those of calls that are under way.
    pub async fn cancel_quotes(&self) -> Result<Vec<OrderId>, Error> {
        let orders: Vec<_> = {
            let mut board = self.shared.board.lock();
            board.stop_calls();
            let names = board.used_names();
            names.iter().flat_map(|name| board.slot(name).order_ids()).collect()
        };
        if !orders.is_empty() {
            let client = self.shared.client()?;
            try_join_all(orders.iter().map(|id| self.shared.cancel(&client, *id))).await?;
        }
        Ok(orders)
    }
}

impl Shared {
    /// Waits until no earlier call has any of `names`.
    pub(super) async fn take_turns(
        &self,
        names: impl Iterator<Item = &String>,
    ) -> Result<Vec<OwnedMutexGuard<()>>, Error> {
        // In one order for all calls, so that no two wait for each other.
        let turns: Result<Vec<_>, _> = {
            let mut board = self.board.lock();
            BTreeSet::from_iter(names).into_iter().map(|name| board.turn(name)).collect()
        };
        let mut held = Vec::new();
        for turn in turns? {
            held.push(turn.lock_owned().await);
        }
        Ok(held)
    }

    async fn requote(
        self: &Arc<Self>,
        id: &RequestId,
        changes: &[Requote],
    ) -> Result<Quoted, Error> {
        let (call, epoch) = {
            let board = self.board.lock();
            (board.calls.identify(id, changes), board.epoch())
        };
        let _turns = self.take_turns(changes.iter().map(|change| &change.name)).await?;
        let (earlier, client) = {
            let (client, mut board) = (self.client(), self.board.lock());
            match board.calls.earlier(&call)? {
                Some(Progress::Ended { results, fee }) => {
                    return Ok(Quoted { results, repeated: true, fee });
                }
                Some(Progress::Begun(before)) => {
                    (Some(before), client.map_err(|_| Error::Unknown)?)
                }
                None => {
                    let (client, mut stood) =
                        (client?, |it: &Requote| board.slot(&it.name).order_ids().pop());
                    let begun = Progress::Begun(changes.iter().map(&mut stood).collect());
                    board.calls.note(&call, begun).map_err(VaultError::from)?;
                    (None, client)
                }
            }
        };
        // The exchange knows a repeat by its orders' ids, so the disk need not be waited for first.
        let synced = self.board.lock().calls.sync();
        let (rollup, results) = (self.rollup(), vec![None; changes.len()]);
        let mut run =
            Requoting { shared: self, client, rollup, call, epoch, changes, results, fee: 0 };
        let ran = match &earlier {
            Some(before) => run.find_out(before).await,
            None => run.carry_out().await,
        };
        let is_synced = synced.await.is_ok();
        let mut board = self.board.lock();
        changes.iter().for_each(|change| board.slot(&change.name).is_in_doubt = ran.is_err());
        let results: Vec<_> = run.results.into_iter().flatten().collect();
        let ended = Progress::Ended { results: results.clone(), fee: run.fee };
        if ran.is_err() || !is_synced || board.calls.note(&call, ended).is_err() {
            return Err(Error::Unknown);
        }
        Ok(Quoted { results, repeated: earlier.is_some(), fee: run.fee })
    }
}

impl Requoting<'_> {
    async fn carry_out(&mut self) -> Result<(), ExchangeError> {
        for round in 0..ROUNDS {
            if round > 0 {
                try_join_all(self.open().into_iter().map(|index| self.clear(index))).await?;
                self.borrow().await;
            }
            self.send_round().await?;
            if self.open().is_empty() {
                return Ok(());
            }
        }
        self.open().into_iter().for_each(|index| self.refuse(index, &Error::SpentElsewhere));
        Ok(())
    }

    /// Ends a call that was interrupted. It places nothing more.
    async fn find_out(&mut self, before: &[Option<OrderId>]) -> Result<(), ExchangeError> {
        for (index, change) in self.changes.iter().enumerate() {
            self.shared.reconcile(&self.client, &change.name).await?;
            let placed = self.shared.resolve(&self.client, self.call.order(index)).await?;
            let mut found = placed.filter(|report| report.fills > 0 || !was_turned_away(report));
            if let Some(old) = before[index].filter(|_| found.is_none()) {
                let is_moved = |it: &_| change.quote.is_some_and(|quote| quote.is_in(it));
                found = self.shared.resolve(&self.client, old).await?.filter(is_moved);
                if found.is_none() {
                    self.shared.cancel(&self.client, old).await?;
                }
            }
            match (found, change.quote) {
                (Some(report), _) => self.results[index] = Some(Requoted::Placed(report.id)),
                (None, None) => self.results[index] = Some(Requoted::Cancelled),
                (None, Some(_)) => self.refuse(index, &Error::Interrupted),
            }
        }
        Ok(())
    }

    /// The changes that have no result yet.
    pub(super) fn open(&self) -> Vec<usize> {
        (0..self.results.len()).filter(|index| self.results[*index].is_none()).collect()
    }

    pub(super) fn refuse(&mut self, index: usize, error: &Error) {
        let (cause, retry_after_ms) = (error.to_string().into(), error.retry_after_ms());
        self.results[index] = Some(Requoted::Refused { cause, retry_after_ms });
    }

    pub(super) fn order_for(&self, quote: &Quote) -> LimitOrder {
        quote.order(&self.rollup, self.shared.terms.borrow().height)
    }

    /// Takes whatever stands under a change's name off the book, and follows its note to the end.
    async fn clear(&self, index: usize) -> Result<(), ExchangeError> {
        let orders = self.shared.board.lock().slot(&self.changes[index].name).order_ids();
        for order in orders {
            self.shared.cancel(&self.client, order).await?;
        }
        Ok(())
    }

    /// Gets a note from the wallet for each open change whose own will not do.
    async fn borrow(&mut self) {
        let (mut indexes, mut wanted) = (Vec::new(), Vec::new());
        for index in self.open() {
            let Requote { name, quote: Some(quote) } = &self.changes[index] else { continue };
            let shared = self.shared;
            let (order, mut board) = (self.order_for(quote), shared.board.lock());
            if let Err(flaw) = order.total() {
                drop(board);
                self.refuse(index, &PurseError::from(flaw).into());
            } else if board.slot(name).note_for(&self.rollup, &order, quote).is_none() {
                let is_refill = board.slot(name).note.take().is_some();
                indexes.push(index);
                wanted.push(Wanted {
                    name: name.clone(),
                    order,
                    links: quote.fills.into(),
                    is_refill,
                });
            }
        }
        if wanted.is_empty() {
            return;
        }
        let lent = self.shared.with_wallet(async move |wallet| wallet.lend(&wanted).await).await;
        match lent.flatten() {
            Ok((fee, lent)) => {
                self.fee += fee;
                let refused = indexes.into_iter().zip(lent).filter_map(|(at, it)| Some((at, it?)));
                refused.for_each(|(index, error)| self.refuse(index, &error));
            }
            Err(error) => indexes.into_iter().for_each(|index| self.refuse(index, &error)),
        }
    }
}

pub(super) fn was_turned_away(report: &Report) -> bool {
    report.fills == 0 && report.ending.as_ref().is_some_and(|it| !ran_its_course(it))
}

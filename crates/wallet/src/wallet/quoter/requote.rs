//! One call that places, replaces and cancels quotes.
//!
//! The first round sends all that needs no new note. Whatever it leaves over is taken off the book,
//! given a note if need be, and placed in a second round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::sync::OwnedMutexGuard;
use veil_api::exchange::{BATCH_ITEMS_MAX, ExchangeClient, ExchangeError, LimitOrder, OrderId};

use super::board::{Board, Doubt};
use super::calls::{Call, Progress};
use super::lending::Wanted;
use super::quote::flaw;
use super::{Arrival, Placing, Quote, Quoted, Quoter, Requote, Requoted, Shared};
use crate::{Error, PurseError, RequestId, Rollup, VaultError};

/// The wallet may have spent an idle name's note, and a borrowed one may be taken before it is used.
const ROUNDS: usize = 3;

pub(super) type Turns = BTreeMap<String, OwnedMutexGuard<()>>;

/// A call that holds the turns of its names.
pub(super) struct Requoting<'a> {
    pub shared: &'a Arc<Shared>,
    pub client: ExchangeClient,
    pub rollup: Arc<Rollup>,
    pub call: Call,
    pub arrival: Arrival,
    /// A flawed one is only a cancel here.
    pub changes: &'a [Requote],
    pub results: Vec<Option<Requoted>>,
    /// For each change, the order that stood under its name.
    before: Vec<Option<OrderId>>,
    turns: Turns,
    fee: u64,
}

impl Quoter {
    /// Makes up to 64 `changes`, each under a name of its own, and each done or refused by itself.
    ///
    /// A call with the id of an earlier one only reports that one's results. After [`Error::Unknown`],
    /// call again with the same id. After any other error, this call has done nothing.
    pub async fn requote(&self, id: RequestId, mut changes: Vec<Requote>) -> Result<Quoted, Error> {
        if !(1..=BATCH_ITEMS_MAX).contains(&changes.len()) {
            return Err(Error::BadQuotes("a call has 1 to 64 changes"));
        }
        let (shared, arrival) = (self.shared.clone(), self.arrival());
        let call = shared.board.lock().calls.identify(&id, &changes);
        let flaws: Vec<_> = (0..changes.len()).map(|index| flaw(&changes, index)).collect();
        let ends_leftover = {
            let names = &shared.board.lock().leftover_names;
            changes.iter().any(|it| it.quote.is_none() && names.contains(&it.name))
        };
        changes
            .iter_mut()
            .zip(&flaws)
            .for_each(|(it, flaw)| _ = it.quote.take_if(|_| flaw.is_some()));
        // A call that was dropped halfway would leave its names in doubt.
        let running = tokio::spawn(async move { shared.requote(call, arrival, &changes).await });
        let mut quoted = running.await.map_err(|_| Error::Unknown)??;
        if ends_leftover && self.shared.may_have_leftovers() {
            // No stream counts as up before it has cancelled those at its exchange.
            try_join_all(self.shared.others_once_tried()).await.map_err(|_| Error::Unknown)?;
        }
        for (result, flaw) in quoted.results.iter_mut().zip(flaws) {
            flaw.inspect(|flaw| *result = Requoted::refused(flaw));
        }
        Ok(quoted)
    }
}

impl Shared {
    /// Waits until no earlier call has any of `names`.
    pub(super) async fn take_turns(&self, names: impl Iterator<Item = &String>) -> Turns {
        // In one order for all calls, so that no two wait for each other.
        let turns = {
            let mut board = self.board.lock();
            Vec::from_iter(BTreeSet::from_iter(names).into_iter().map(|it| (it, board.turn(it))))
        };
        let mut held = Turns::new();
        for (name, turn) in turns {
            held.insert(name.clone(), turn.lock_owned().await);
        }
        held
    }

    async fn requote(
        self: &Arc<Self>,
        call: Call,
        arrival: Arrival,
        changes: &[Requote],
    ) -> Result<Quoted, Error> {
        let has_cancelled = self.cancel_out_of_turn(&call, changes)?;
        let turns = self.take_turns(changes.iter().map(|change| &change.name)).await;
        let quoted = self.requote_in_turn(call, arrival, changes, turns).await;
        quoted.map_err(|error| if has_cancelled { Error::Unknown } else { error })
    }

    pub(super) async fn requote_in_turn(
        self: &Arc<Self>,
        call: Call,
        arrival: Arrival,
        changes: &[Requote],
        turns: Turns,
    ) -> Result<Quoted, Error> {
        let earlier = match self.board.lock().calls.earlier(&call)? {
            Some(Progress::Ended { results, fee }) => {
                return Ok(Quoted { results, repeated: true, fee });
            }
            Some(Progress::Begun(before)) => Some(before),
            None => None,
        };
        let repeated = earlier.is_some();
        let client = self
            .settle_doubts(&turns, repeated)
            .await
            .map_err(|it| if repeated { Error::Unknown } else { it })?;
        let before = {
            let mut board = self.board.lock();
            let stood = |it: &Requote| board.slot(&it.name).order_ids().pop();
            let before = earlier.unwrap_or_else(|| changes.iter().map(stood).collect());
            if !repeated {
                turns.keys().for_each(|name| board.slot(name).last_set = None);
                board.calls.begin(&call, changes, before.clone()).map_err(VaultError::from)?;
            }
            before
        };
        let (shared, rollup, results) = (self, self.rollup(), vec![None; changes.len()]);
        let mut run = Requoting {
            shared,
            client,
            rollup,
            call,
            arrival,
            changes,
            results,
            before,
            turns,
            fee: 0,
        };
        let ran = if repeated { run.find_out().await } else { run.carry_out().await };
        if ran.is_ok() {
            let results: Vec<_> = run.results.iter().flatten().cloned().collect();
            let written = {
                let calls = &mut self.board.lock().calls;
                calls.end(&call, results.clone(), run.fee).map(|()| calls.written())
            };
            if let Ok(written) = written
                && written.await.is_ok()
            {
                return Ok(Quoted { results, repeated, fee: run.fee });
            }
        }
        if !repeated {
            run.leave_in_doubt();
        }
        Err(Error::Unknown)
    }

    /// A cancel waits for no earlier call on its name, no other name and no disk. Returns whether
    /// it has sent any.
    fn cancel_out_of_turn(&self, call: &Call, changes: &[Requote]) -> Result<bool, Error> {
        let (client, mut board) = (self.client(), self.board.lock());
        let (None, Ok(client)) = (board.calls.earlier(call)?, client) else { return Ok(false) };
        let cancels = changes.iter().filter(|change| change.quote.is_none());
        let orders = Vec::from_iter(cancels.flat_map(|change| board.overtake(&change.name)));
        Ok(send_cancels(&client, orders))
    }

    async fn settle_doubts(
        self: &Arc<Self>,
        turns: &Turns,
        repeated: bool,
    ) -> Result<ExchangeClient, Error> {
        let client = self.client()?;
        let doubted =
            Vec::from_iter(turns.keys().filter(|it| self.board.lock().slot(it).is_in_doubt));
        let settled =
            try_join_all(doubted.into_iter().map(|name| self.settle(&client, name))).await;
        let Err(error) = settled else { return Ok(client) };
        // One name's fill may wait for the operator, and must not keep the others at their old prices.
        let names = turns.keys().filter(|_| !repeated);
        let orders = names.flat_map(|name| self.board.lock().slot(name).order_ids()).collect();
        Err(if send_cancels(&client, orders) { Error::Unknown } else { error.into() })
    }
}

/// Their ends come as events. Returns whether there are any.
fn send_cancels(client: &ExchangeClient, orders: Vec<OrderId>) -> bool {
    orders.iter().for_each(|order| drop(client.ahead().cancel(*order)));
    !orders.is_empty()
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
        try_join_all(self.open().into_iter().map(|index| self.clear(index))).await?;
        self.open().into_iter().for_each(|index| self.refuse(index, &Error::SpentElsewhere));
        Ok(())
    }

    /// Ends a call that was interrupted. Only after a restart can a change still lack its result.
    async fn find_out(&mut self) -> Result<(), ExchangeError> {
        for index in self.open() {
            let known = self.shared.board.lock().calls.result(&self.call, index);
            self.results[index] = Some(match known {
                Some(result) => result,
                None => self.shared.find_out_anywhere(&self.client, self.doubt(index)).await?,
            });
        }
        Ok(())
    }

    /// Saves the results that there are, and lets later calls have those names.
    fn release_finished(&mut self) {
        let mut board = self.shared.board.lock();
        for (index, change) in self.changes.iter().enumerate() {
            if let Some(result) = self.results[index].clone()
                && self.turns.contains_key(&change.name)
                && board.calls.note_result(&self.call, index, result).is_ok()
            {
                self.turns.remove(&change.name);
            }
        }
    }

    fn leave_in_doubt(&mut self) {
        self.release_finished();
        let mut board = self.shared.board.lock();
        for (index, Requote { name, .. }) in self.changes.iter().enumerate() {
            if self.turns.contains_key(name) {
                let slot = board.slot(name);
                (slot.is_in_doubt, slot.unanswered) = (true, Some(self.doubt(index)));
            }
        }
    }

    fn doubt(&self, index: usize) -> Doubt {
        Doubt {
            call: self.call,
            index,
            quote: self.changes[index].quote,
            before: self.before[index],
            arrival: self.arrival,
        }
    }

    /// The changes that have no result yet.
    pub(super) fn open(&self) -> Vec<usize> {
        (0..self.results.len()).filter(|index| self.results[*index].is_none()).collect()
    }

    pub(super) fn placed(&mut self, board: &mut Board, index: usize, order: OrderId) {
        let Requote { name, quote } = &self.changes[index];
        board.slot(name).last_set = quote.map(|quote| (order, quote, self.arrival));
        self.results[index] = Some(Requoted::Placed(order));
    }

    pub(super) fn refuse(&mut self, index: usize, error: &Error) {
        self.results[index] = Some(Requoted::refused(error));
    }

    pub(super) fn order_for(&self, quote: &Quote) -> LimitOrder {
        quote.order(&self.rollup, self.shared.terms.borrow().signing_height)
    }

    /// Takes whatever stands under a change's name off the book, and follows its note to the end.
    async fn clear(&self, index: usize) -> Result<(), ExchangeError> {
        let Requote { name, quote } = &self.changes[index];
        let orders = self.shared.board.lock().slot(name).make_way(quote.is_some());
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
            let admitted = board.switches.admit(self.arrival, Placing::Quotes, quote.market);
            if let Err(error) = admitted
                .and(board.check_room(name))
                .and(order.total().map_err(|it| PurseError::from(it).into()))
            {
                drop(board);
                self.refuse(index, &error);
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
        self.release_finished();
        let lend = async move |wallet: &mut crate::Wallet| wallet.lend(&wanted).await;
        let lent = self.shared.with_wallet(self.arrival, lend).await;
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

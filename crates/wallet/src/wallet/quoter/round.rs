//! One round of a call: choosing what to send for each change, signing it, and taking the answers.

use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use rayon::prelude::*;
use veil_api::exchange::{
    Chain, Change, Changed, Conditions, ExchangeClient, ExchangeError, Flaw, LINKS_MAX, LimitOrder,
    OrderId, Placement, Rejection, Repricing, Side,
};

use super::board::{Board, Live, signed, spent_by};
use super::doubts::was_turned_away;
use super::requote::Requoting;
use super::{Placing, Quote, Requote, Requoted};
use crate::recovery::off_thread;
use crate::wallet::orders::within;
use crate::{Error, LiveOrder, OwnedNote, PurseError};

/// By the index of the change. `None` cancels a name under which nothing stands.
type Steps<Order> = Vec<(usize, Option<Step<Order>>)>;
type Unsigned = (OwnedNote, LimitOrder);
type Signed = Result<Box<(LiveOrder, Chain)>, Flaw>;

/// What a round sends for one change.
enum Step<Order> {
    Reprice(Repricing),
    Cancel(OrderId),
    Place { order: Order, replaces: Option<OrderId> },
}

/// What a change in a batch was, once it has gone.
enum Sent {
    Reprice(OrderId),
    Cancel,
    Place { replaces: Option<OrderId> },
}

impl Sent {
    fn of(change: &Change) -> Self {
        match change {
            Change::Reprice(it) | Change::RepriceWhole(it) => Self::Reprice(it.id),
            Change::Cancel(_) => Self::Cancel,
            Change::Place(placement, _) => Self::Place { replaces: placement.replaces },
        }
    }
}

impl Requoting<'_> {
    pub(super) async fn send_round(&mut self) -> Result<(), ExchangeError> {
        let steps = self.sign(self.plan()).await;
        let unsaved = |error: std::io::Error| ExchangeError::Unreachable(error.to_string());
        let sets = self.note(&steps).map_err(unsaved)?;
        let synced = self.shared.board.lock().calls.sync().map_err(unsaved);
        // Only the log tells the next quoter that an order is its own, or that a call has moved one.
        if sets {
            synced.await?;
            return self.send(steps).await;
        }
        self.send(steps).await?;
        synced.await
    }

    /// Logs the steps that place an order or give one another price. Returns whether there are any.
    fn note(&self, steps: &Steps<Signed>) -> std::io::Result<bool> {
        let mut sets = false;
        for (index, step) in steps {
            match step {
                Some(Step::Place { order: Ok(placing), .. }) => {
                    let order = signed(&placing.0, spent_by(&placing.1));
                    self.shared.board.lock().calls.note_signed(&self.call, order)?;
                }
                Some(Step::Reprice(Repricing { id, price, .. })) => {
                    let mut board = self.shared.board.lock();
                    if board.live(*id).is_none_or(|it| it.quote.price == *price) {
                        continue;
                    }
                    board.calls.note_moving(&self.call, *index)?;
                }
                _ => continue,
            }
            sets = true;
        }
        Ok(sets)
    }

    /// What can be sent at once. A change that cannot, for lack of a note, has its old quote cancelled.
    fn plan(&self) -> Steps<Unsigned> {
        let mut board = self.shared.board.lock();
        let mut open = self.open();
        // A quote that moves towards the other side goes last, so that it meets no old one there.
        open.sort_by_cached_key(|index| {
            let Requote { name, quote } = &self.changes[*index];
            let old = board.slot(name).orders.first().map(|old| old.quote);
            quote.is_some_and(|new| !old.is_some_and(|old| is_retreat(&old, &new)))
        });
        let stands =
            |index: &usize| Some(board.slot(&self.changes[*index].name).orders.first()?.quote);
        let leaving = Vec::from_iter(open.iter().filter_map(stands));
        let step = |index: usize| {
            let Requote { name, quote } = &self.changes[index];
            let slot = board.slot(name);
            if slot.orders.len() > 1 {
                return None;
            }
            let old = slot.orders.first_mut();
            let replaces = old.as_ref().map(|old| old.order.id);
            let Some(quote) = quote else { return Some((index, replaces.map(Step::Cancel))) };
            // The old quote in its way may outlast this round. Only a replacement could try again then.
            if old.is_none() && leaving.iter().any(|other| would_meet(quote, other)) {
                return None;
            }
            let is_same_side = old
                .as_ref()
                .is_none_or(|old| (old.quote.market, old.quote.side) == (quote.market, quote.side));
            if let Some(old) = old.filter(|old| old.can_move_to(quote)) {
                return Some((index, Some(Step::Reprice(old.order.reprice(quote.price)))));
            }
            let order = self.order_for(quote);
            let step = match slot.note_for(&self.rollup, &order, quote).filter(|_| is_same_side) {
                Some(note) => Step::Place { order: (note.clone(), order), replaces },
                None => Step::Cancel(slot.make_way(true).pop()?),
            };
            Some((index, Some(step)))
        };
        let mut steps: Steps<_> = open.into_iter().filter_map(step).collect();
        steps.sort_by_key(|(_, step)| !matches!(step, Some(Step::Cancel(_))));
        steps
    }

    async fn sign(&self, steps: Steps<Unsigned>) -> Steps<Signed> {
        let needs_signing = steps.iter().any(|(_, step)| matches!(step, Some(Step::Place { .. })));
        let links: Vec<_> =
            self.changes.iter().map(|it| it.quote.map_or(0, |it| it.fills)).collect();
        let (shared, rollup, call) = (self.shared.clone(), self.rollup.clone(), self.call);
        let sign = move |(index, step): (usize, Option<Step<Unsigned>>)| {
            let signed = step.map(|step| match step {
                Step::Reprice(repricing) => Step::Reprice(repricing),
                Step::Cancel(order) => Step::Cancel(order),
                Step::Place { order: (note, order), replaces } => {
                    let (id, links) = (call.order(index), links[index].into());
                    let order = LiveOrder::sign(&shared.seed, &rollup, &note, id, order, links);
                    Step::Place { order: order.map(Box::new), replaces }
                }
            });
            (index, signed)
        };
        match needs_signing {
            true => off_thread(move || steps.into_par_iter().map(sign).collect()).await,
            false => steps.into_iter().map(sign).collect(),
        }
    }

    async fn send(&mut self, steps: Steps<Signed>) -> Result<(), ExchangeError> {
        let (shared, mut sent, mut changes) = (self.shared, Vec::new(), Vec::new());
        let answers = {
            // Held until the batch is in the stream, so that a "cancel all" is wholly before or after it.
            let (mut board, mut client) =
                (shared.board.lock(), self.client.ahead().as_of(self.arrival.sweep));
            for (index, step) in steps {
                if let Some(change) = self.enter(&mut board, &mut client, index, step) {
                    sent.push(index);
                    changes.push(change);
                }
            }
            (Vec::from_iter(changes.iter().map(Sent::of)), send_in_batches(&client, changes))
        };
        let (kinds, answers) = (answers.0, within(answers.1).await?);
        for ((index, kind), answer) in sent.into_iter().zip(kinds).zip(answers) {
            self.take_answer(index, kind, answer).await?;
        }
        Ok(())
    }

    /// Puts a step on the board, and returns what to send for it. Puts `client` under the lease.
    fn enter(
        &mut self,
        board: &mut Board,
        client: &mut ExchangeClient,
        index: usize,
        step: Option<Step<Signed>>,
    ) -> Option<Change> {
        let Requote { name, quote } = &self.changes[index];
        if let Some(quote) = quote.filter(|_| !matches!(step, Some(Step::Cancel(_)))) {
            let is_stopped = board.slot(name).stopped >= Some(self.arrival.at);
            match board.switches.admit(self.arrival, Placing::Quotes, quote.market) {
                Ok(lease) if !is_stopped && !*self.shared.is_closing.borrow() => {
                    lease.inspect(|lease| *client = client.under(*lease));
                }
                // Its old price must go first. The next round refuses it.
                _ if !board.slot(name).orders.is_empty() => {
                    return board.slot(name).order_ids().pop().map(Change::Cancel);
                }
                stopped => {
                    self.refuse(index, &stopped.err().unwrap_or(Error::CancelledMeanwhile));
                    return None;
                }
            }
        }
        let ((order, chain), replaces, quote) = match (step, *quote) {
            (Some(Step::Cancel(order)), _) => return Some(Change::Cancel(order)),
            (None, _) | (_, None) => {
                self.results[index] = Some(Requoted::Cancelled);
                return None;
            }
            // Even at its present price, as only the exchange knows that it still stands, and is whole.
            (Some(Step::Reprice(repricing)), Some(_)) => {
                return Some(Change::RepriceWhole(repricing));
            }
            (Some(Step::Place { order: Ok(signed), replaces }), Some(quote)) => {
                (*signed, replaces, quote)
            }
            (Some(Step::Place { order: Err(flaw), replaces }), Some(_)) => {
                if replaces.is_none() {
                    self.refuse(index, &PurseError::from(flaw).into());
                }
                return None;
            }
        };
        if let Err(full) = board.check_room(name) {
            // A cancel of this call may yet make room.
            if self.open().iter().all(|other| self.changes[*other].quote.is_some()) {
                self.refuse(index, &full);
            }
            return None;
        }
        let (id, live) = (order.id, Live::new(order, &chain, quote));
        board.add(name, live);
        let (lifetime_ms, shown) = (Some(quote.lifetime_ms), Some(quote.price));
        let conditions = Conditions { lifetime_ms, shown, ..Conditions::default() };
        Some(Change::Place(Placement { id, replaces, chain }.into(), conditions))
    }

    /// Leaves the change open if another round may do better.
    async fn take_answer(
        &mut self,
        index: usize,
        sent: Sent,
        answer: Result<Changed, Rejection>,
    ) -> Result<(), ExchangeError> {
        let (shared, Requote { name, quote }) = (self.shared, &self.changes[index]);
        match (sent, answer) {
            (Sent::Reprice(id), Ok(_)) => {
                let mut board = shared.board.lock();
                board
                    .live(id)
                    .into_iter()
                    .zip(quote)
                    .for_each(|(it, new)| it.quote.price = new.price);
                shared.tell(board.tell_of(id));
                self.placed(&mut board, index, id);
            }
            (Sent::Cancel, Ok(Some(report))) => {
                shared.hear(&self.client, &report).await?;
                self.results[index] = quote.is_none().then_some(Requoted::Cancelled);
            }
            (Sent::Place { replaces }, Ok(Some(report))) => {
                replaces.and_then(|old| shared.board.lock().remove(old));
                shared.hear(&self.client, &report).await?;
                match report.ending.clone().filter(|_| was_turned_away(&report)) {
                    Some(ending) => self.refuse(index, &Error::NotPlaced(ending)),
                    None => self.placed(&mut shared.board.lock(), index, report.id),
                }
            }
            (Sent::Place { replaces }, Err(rejection)) => {
                let mut board = shared.board.lock();
                board.remove(self.call.order(index));
                match rejection {
                    Rejection::NoSuchNote | Rejection::NoteInUse => board.slot(name).note = None,
                    _ if replaces.is_some() => {}
                    Rejection::Barred | Rejection::Swept => {
                        self.refuse(index, &Error::CancelledMeanwhile)
                    }
                    rejection => self.refuse(index, &ExchangeError::from(rejection).into()),
                }
            }
            (Sent::Reprice(_) | Sent::Cancel, Err(_)) => {}
            (_, Ok(None)) => return Err(ExchangeError::Unreachable("it gave no report".into())),
        }
        Ok(())
    }
}

/// Sends `changes` at once: in one batch, unless their links are too many for one request.
fn send_in_batches(
    client: &ExchangeClient,
    mut changes: Vec<Change>,
) -> impl Future<Output = Result<Vec<Result<Changed, Rejection>>, ExchangeError>> + use<> {
    let mut answers = Vec::new();
    while !changes.is_empty() {
        let mut links = 0;
        let fitting = changes.iter().take_while(|change| {
            links += if let Change::Place(placement, _) = change {
                placement.chain.links.len()
            } else {
                0
            };
            links <= LINKS_MAX
        });
        let count = fitting.count();
        answers.push(client.batch(changes.drain(..count).collect()).map(
            move |answer| match answer {
                Err(ExchangeError::Rejected(rejection)) => Ok(vec![Err(rejection); count]),
                answer => answer,
            },
        ));
    }
    try_join_all(answers).map_ok(|answers| answers.concat())
}

fn would_meet(new: &Quote, old: &Quote) -> bool {
    let (side, price) = match old.market {
        market if market == new.market => (old.side, old.price),
        market if market == new.market.inverse() => (old.side.opposite(), old.price.inverse()),
        _ => return false,
    };
    side != new.side && if new.side == Side::Buy { new.price >= price } else { new.price <= price }
}

/// Whether `new` is no nearer to the other side of the book than `old`.
fn is_retreat(old: &Quote, new: &Quote) -> bool {
    if new.side == Side::Buy { new.price <= old.price } else { new.price >= old.price }
}

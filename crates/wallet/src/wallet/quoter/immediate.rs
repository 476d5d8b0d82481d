//! Immediate orders at speed. One is signed on a spare note, saved, sent, and followed like a quote.
//!
//! Only the usual course is here. Anything else goes to a command with the same id, which takes over
//! whatever has been sent.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{MutexGuard, watch};
use tokio::time::{Instant, timeout, timeout_at};
use veil_api::exchange::{
    Conditions, Ending, ExchangeClient, ExchangeError, Kind, LimitOrder, OrderId, Placement,
    Rejection, Report,
};

use super::takings::{Loan, Taking};
use super::{Arrival, News, Quoter, Shared};
use crate::recovery::off_thread;
use crate::wallet::flight::ANSWER_PATIENCE;
use crate::wallet::intent::immediate::{Fact, Signing};
use crate::wallet::intent::{SavedRefusal, request_name};
use crate::wallet::orders::{IMMEDIATE_LIFETIME_MS, Tracked, Venue, limit_price, notes_of};
use crate::{
    Amount, Command, Cost, Effect, Error, Limit, LiveOrder, Order, OrderFill, OrderRequest,
    OrderState, Outcome, Request, RequestId, Verdict, Wallet,
};

/// Each costs a signature. A command renews an order that needs more.
const USUAL_LINKS: usize = 8;
/// An order that finds no note for this long is no longer immediate.
const NOTE_PATIENCE: Duration = Duration::from_secs(10);
/// For each asset. That is one whole batch at once.
const NOTES_MAX: usize = 64;
/// With this many under way, one that has to wait shows that more are to come.
const FEW_NOTES: usize = 4;
/// Splitting holds every order up, so funds that were too few to split are left for this long.
const SPLIT_PAUSE: Duration = Duration::from_secs(60);
/// An answer can overtake the events before it, but not by much.
const EVENT_PATIENCE: Duration = Duration::from_millis(100);

/// An order that has a note.
struct Backed {
    client: ExchangeClient,
    order: LimitOrder,
    links: usize,
    loan: Loan,
    cost: Cost,
}

enum Found<'a> {
    Note(Box<Backed>),
    /// A command has to do. It keeps the turn, if it has one, as it leaves a note for the next.
    Nothing(Option<MutexGuard<'a, Instant>>),
}

impl Quoter {
    /// Places an order as [`Wallet::run`] would, with the same guarantees for its id. An immediate one
    /// seldom needs the wallet. It goes on to its end even if the future is dropped.
    pub async fn place(&self, id: RequestId, request: OrderRequest) -> Result<Outcome, Error> {
        let (shared, arrival) = (self.shared.clone(), self.arrival());
        let placing = tokio::spawn(async move {
            let _first = shared.queue.await_first(&id).await;
            shared.place(&id, request, arrival).await
        });
        placing.await.map_err(|_| Error::Unknown)?
    }
}

impl Shared {
    async fn place(
        self: &Arc<Self>,
        id: &RequestId,
        request: OrderRequest,
        arrival: Arrival,
    ) -> Result<Outcome, Error> {
        let found = match !self.has_begun(id) && request.kind == Kind::ImmediateOrCancel {
            true => self.find_note(request, arrival).await?,
            false => Found::Nothing(None),
        };
        let is_first = matches!(found, Found::Note(_));
        let _turn = match found {
            Found::Nothing(turn) => turn,
            Found::Note(backed) => match self.send_immediate(id, request, arrival, *backed).await {
                Some(outcome) => return Ok(outcome),
                None => None,
            },
        };
        let command =
            Command { request: Request::Place(request), id: Some(id.clone()), wait: false };
        let (_, outcome) = self.run(arrival, async |_| Ok::<_, Error>(command)).await?;
        Ok(Outcome { repeated: outcome.repeated && !is_first, ..outcome })
    }

    pub(super) fn has_begun(&self, id: &RequestId) -> bool {
        self.has_file(id) || self.board.lock().immediates.may_have(id)
    }

    /// Whether a command has taken `id` up.
    fn has_file(&self, id: &RequestId) -> bool {
        self.vault.dir().join(request_name(id, self.rollup().chain())).exists()
    }

    async fn terms_of(&self, request: OrderRequest) -> Option<(ExchangeClient, LimitOrder)> {
        let OrderRequest { market, side, size: Amount::Units(size), kind, .. } = request else {
            return None;
        };
        let client = self.client().ok()?;
        let price = limit_price(&client, &request).await.ok()?(size).ok()?;
        let height = self.terms.borrow().height;
        let expiry = self.rollup().expiry(height, Duration::from_millis(IMMEDIATE_LIFETIME_MS));
        let order = LimitOrder { market, side, size, price, kind, expiry };
        order.total().is_ok().then_some((client, order))
    }

    async fn find_note(&self, request: OrderRequest, arrival: Arrival) -> Result<Found<'_>, Error> {
        let Some((client, order)) = self.terms_of(request).await else {
            return Ok(Found::Nothing(None));
        };
        let (links, deadline) =
            (request.fills.map_or(USUAL_LINKS, usize::from), Instant::now() + NOTE_PATIENCE);
        let _room = self.queue.room.try_acquire().map_err(|_| Error::TooManyCommands)?;
        let mut next_split = timeout_at(deadline, self.queue.turn.lock())
            .await
            .map_err(|_| Error::TooManyCommands)?;
        let (mut cost, mut is_stocked) = (Cost::default(), false);
        loop {
            let (mut loans, busy) = {
                let takings = &mut self.board.lock().takings;
                if let Some(loan) = takings.lend(&self.rollup(), &order, links) {
                    return Ok(Found::Note(Backed { client, order, links, loan, cost }.into()));
                }
                (takings.watch_loans(), takings.worth_waiting_for(&order))
            };
            let waiting = self.queue.waiting();
            let may_split = !is_stocked && *next_split <= Instant::now();
            let notes = match busy {
                Some(busy)
                    if may_split && busy < NOTES_MAX && (busy < waiting || busy >= FEW_NOTES) =>
                {
                    (8 * busy).max(2 * waiting)
                }
                Some(_) => {
                    let _ = timeout_at(deadline, loans.changed())
                        .await
                        .map_err(|_| Error::TooManyCommands)?;
                    is_stocked = false;
                    continue;
                }
                None if is_stocked => return Ok(Found::Nothing(Some(next_split))),
                None => 1,
            };
            let stock = async move |wallet: &mut Wallet| {
                wallet.stock(&order, links, notes.min(NOTES_MAX)).await
            };
            let paid = self.with_wallet(arrival, stock).await.flatten().unwrap_or_default();
            if notes > 1 && paid.moves.is_empty() {
                *next_split = Instant::now() + SPLIT_PAUSE;
            }
            (cost.fee, is_stocked) = (cost.fee + paid.fee, true);
            cost.moves.extend(paid.moves);
        }
    }

    /// `None` leaves the request to a command.
    async fn send_immediate(
        self: &Arc<Self>,
        id: &RequestId,
        request: OrderRequest,
        arrival: Arrival,
        Backed { client, order, links, loan, cost }: Backed,
    ) -> Option<Outcome> {
        let (order_id, shared, note) = (OrderId(rand::random()), self.clone(), loan.note.clone());
        // Elsewhere, or the next order in the queue would wait on this thread until it is done.
        let signed = off_thread(move || {
            let (seed, rollup) = (&shared.seed, shared.rollup());
            let (live, chain) =
                LiveOrder::sign(seed, &rollup, &note, order_id, order, links).ok()?;
            Some((live, notes_of(seed, &rollup, &chain), chain))
        });
        let Some((live, notes, chain)) = signed.await else {
            self.board.lock().takings.give_back(&loan, Some(loan.note.clone()));
            return None;
        };
        let (fills, mut filled) = watch::channel(Vec::new());
        let mut tracked = Tracked {
            at_market: matches!(request.limit, Limit::Slippage(_)),
            chains: vec![notes.clone()],
            ..Tracked::new(order_id, order, Venue::of(&client), OrderState::Sent)
        };
        self.board.lock().takings.orders.insert(order_id, Taking { order: live, notes, fills });
        let (key, salt, batch) =
            (loan.note.key(), chain.links[0].salt, self.terms.borrow().batches);
        let signing =
            |order| Box::new(Signing { request, order, key, salt, batch, cost: cost.clone() });
        if self.note_immediate(id, Fact::Signed(signing(tracked.clone())), true).await.is_none() {
            self.end_taking(order_id, &loan, true);
            return None;
        }

        let placement = Placement { id: order_id, replaces: None, chain };
        let conditions =
            Conditions { lifetime_ms: Some(IMMEDIATE_LIFETIME_MS), ..Conditions::default() };
        let answer = {
            let mut board = self.board.lock();
            board.takings.unended.insert(order_id);
            board.past_switches(arrival, &client, (order_id, order.market), |client| {
                client.place_with(placement, conditions)
            })
        };
        let ending =
            tokio::spawn(self.clone().await_ending(client, order_id, loan, answer, filled.clone()));
        // The last fill comes a commit before the answer, and leaves nothing to wait for.
        let is_whole =
            |fills: &Vec<OrderFill>| fills.iter().map(|it| it.size).sum::<u64>() >= order.size;
        let ending = tokio::select! {
            true = async { filled.wait_for(is_whole).await.is_ok() } => Ok(Ending::Filled),
            ending = ending => ending.ok()??,
        };
        tracked.fills = filled.borrow().clone();
        let result = match ending {
            // The command must not ask how it ended, which would bar its renewal.
            Ok(ending @ Ending::OutOfLinks) if request.fills.is_none() => {
                let order = Tracked { state: OrderState::Ended(ending), ..tracked };
                self.note_immediate(id, Fact::Signed(signing(order)), false).await;
                return None;
            }
            Ok(ending) => Tracked { state: OrderState::Ended(ending), ..tracked }.judged(),
            Err(error) => Err(error),
        };
        self.conclude(id, result, cost).await
    }

    /// How the order ended, or why it never started. `None` if that is unknown, or its note was not to be had.
    async fn await_ending(
        self: Arc<Self>,
        client: ExchangeClient,
        order: OrderId,
        loan: Loan,
        answer: Result<impl Future<Output = Result<Report, ExchangeError>>, Error>,
        mut filled: watch::Receiver<Vec<OrderFill>>,
    ) -> Option<Result<Ending, Error>> {
        use Rejection::{Barred, NoSuchNote, NoteInUse};
        let ended = match timeout(ANSWER_PATIENCE, async { Ok(answer?.await?) }).await {
            Ok(Ok(report)) => {
                let report = Report { id: order, ..report };
                let has_all = |fills: &Vec<_>| fills.len() >= report.fills as usize;
                drop(timeout(EVENT_PATIENCE, filled.wait_for(has_all)).await);
                let is_followed =
                    self.hear(&client, &report).await.is_ok() && has_all(&filled.borrow());
                report.ending.filter(|it| is_followed && *it != Ending::NoteSpent).map(Ok)
            }
            Ok(Err(Error::Exchange(ExchangeError::Unreachable(_)))) | Err(_) => None,
            Ok(Err(error)) => {
                let mut board = self.board.lock();
                board.takings.unended.remove(&order);
                board.orders.remove(&order);
                let is_elsewhere = matches!(
                    error,
                    Error::Exchange(ExchangeError::Rejected(Barred | NoSuchNote | NoteInUse))
                );
                (!is_elsewhere).then_some(Err(error))
            }
        };
        self.end_taking(order, &loan, ended.is_some());
        ended
    }

    fn end_taking(&self, order: OrderId, loan: &Loan, is_certain: bool) {
        let takings = &mut self.board.lock().takings;
        let note = takings.orders.remove(&order).map(|taking| taking.order.note);
        takings.give_back(loan, note.filter(|_| is_certain));
    }

    async fn conclude(
        &self,
        id: &RequestId,
        result: Result<Order, Error>,
        cost: Cost,
    ) -> Option<Outcome> {
        // A rerun could find fills again, but only the disk keeps it from trying anew.
        let has_traded = result.as_ref().is_ok_and(|order| !order.fills.is_empty());
        let saved = result.as_ref().cloned().map_err(SavedRefusal::of);
        self.note_immediate(id, Fact::Concluded(saved), !has_traded).await?;
        self.tell(result.as_ref().ok().cloned().map(News::Order));
        Some(match result {
            Ok(order) => Outcome { cost, ..Outcome::done(Effect::Placed(order), Vec::new()) },
            Err(error) => Outcome { cost, ..Outcome::undone(error, Verdict::Refused) },
        })
    }

    /// `None` if it is not saved, or a command has taken `id` up meanwhile.
    async fn note_immediate(&self, id: &RequestId, fact: Fact, must_last: bool) -> Option<()> {
        // Under the board's lock, which also keeps an order's news behind that of its fills.
        let saved = {
            let log = &mut self.board.lock().immediates;
            log.add(id, fact).ok()?;
            log.saved(must_last)
        };
        saved.await.ok()?;
        (!self.has_file(id)).then_some(())
    }
}

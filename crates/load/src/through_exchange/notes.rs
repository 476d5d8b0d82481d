//! Finding a note for an order: by waiting for one, or by moving funds between the trader's own.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use veil_api::exchange::{Kind, LimitOrder};
use veil_protocol::{Asset, Balances, PublicKey, Receipt, Refusal};
use veil_wallet::planner::Need;
use veil_wallet::{BadAnswer, Mark, Outgoing, OwnedNote, Purse, PurseError, Ticket, slot_for};

use super::ThroughExchange;
use super::seat::{Idle, Seat};
use crate::events::{Event, Reason};
use crate::trading::{ORDER_LIFETIME_BLOCKS, Operator};
use crate::workload::Trader;

/// A note is halved only if it holds this many times what the order at hand gives.
const HALVING_MARGIN: u64 = 4;
/// The most notes that a trader makes in order to have more orders under way at once.
const BUSY_NOTES_MAX: usize = 96;
/// A market maker makes more notes, to quote more markets, up to this number.
const NOTES_MAX: usize = 2048;
/// It does so only while it has made this many trades for each of its moves.
const TRADES_A_MOVE: u64 = 16;

/// A split passes fee tokens on as a negative fee, which must be under 2^25.
const SPLIT_FEE_TOKENS_MAX: u64 = 1 << 24;

/// Moves that are signed, and the notes that they take out of a seat.
pub(super) struct Plan {
    purse: Purse,
    moves: Vec<Outgoing>,
    lent: Vec<Balances>,
    /// The notes in `purse` that are still the seat's.
    untouched: HashSet<PublicKey>,
}

/// Those who wait for a note with one asset to give.
#[derive(Default)]
pub(super) struct Line {
    turns: tokio::sync::Mutex<()>,
    /// The first is gathering funds, so no newcomer may take a note before it.
    is_short: AtomicBool,
}

enum Step {
    Use(OwnedNote),
    Move(Plan),
    /// If `is_short`, the funds of several busy notes are needed.
    Wait {
        is_short: bool,
    },
}

impl<O: Operator> ThroughExchange<O> {
    /// Borrows a note that can back `order`.
    pub(super) async fn note_for(
        &self,
        trader: Trader,
        order: &LimitOrder,
    ) -> Result<OwnedNote, Reason> {
        let (give, _) = order.assets();
        loop {
            let (line, changed) = {
                let mut seat = self.seat(trader);
                seat.lines.retain(|_, line| Arc::strong_count(line) > 1);
                if !seat.lines.get(&give).is_some_and(|line| line.is_short.load(Relaxed))
                    && let Some(idle) = seat.choose(&self.pit.rollup, order)
                {
                    return Ok(seat.lend(idle));
                }
                (seat.lines.entry(give).or_default().clone(), seat.changed.clone())
            };
            let (turn, mut has_waited) = (line.turns.lock().await, false);
            let plan = loop {
                let change = changed.notified();
                let step = self.next_step(&mut self.seat(trader), order);
                line.is_short.store(matches!(step, Ok(Step::Wait { is_short: true })), Relaxed);
                match step? {
                    Step::Wait { .. } => change.await,
                    Step::Use(note)
                        if has_waited && self.is_worth_halving(trader, &note, order) =>
                    {
                        break self.halving(trader, note, give);
                    }
                    Step::Use(note) => return Ok(note),
                    Step::Move(plan) => break plan,
                }
                has_waited = true;
            };
            drop(turn);
            self.carry_out(trader, plan).await?;
        }
    }

    /// With one more note, the next trade need not wait as this one did.
    fn is_worth_halving(&self, trader: Trader, note: &OwnedNote, order: &LimitOrder) -> bool {
        let (seat, held) = (self.seat(trader), note.held(order.assets().0));
        given_by(order).is_ok_and(|given| held / HALVING_MARGIN >= given)
            && seat.lent.len() < BUSY_NOTES_MAX
            && seat.notes() < NOTES_MAX
    }

    /// Halves a market maker's richest idle note of `asset`, if it has too few notes for its markets.
    pub(super) async fn add_note(self: Arc<Self>, trader: Trader, asset: Asset) {
        let note = {
            let mut seat = self.seat(trader);
            if seat.notes() >= NOTES_MAX || (seat.moves + 1) * TRADES_A_MOVE > seat.made {
                return;
            }
            let richest = seat.idle_with(asset).max_by_key(|(_, note, _)| note.held(asset));
            let Some((idle, ..)) = richest.filter(|(_, note, _)| note.held(asset) > 1) else {
                return;
            };
            seat.lend(idle)
        };
        let _ = self.carry_out(trader, self.halving(trader, note, asset)).await;
    }

    fn next_step(&self, seat: &mut Seat, order: &LimitOrder) -> Result<Step, PurseError> {
        if let Some(idle) = seat.choose(&self.pit.rollup, order) {
            return Ok(Step::Use(seat.lend(idle)));
        }
        let ((give, get), given) = (order.assets(), given_by(order)?);
        let would_do = |held: &Balances| {
            let has_enough = held.held().any(|it| it.asset == give && it.amount >= given);
            has_enough && slot_for(held, get).is_some()
        };
        if seat.lent.iter().any(would_do) || seat.drain_one(give, |note| would_do(&note.balances)) {
            return Ok(Step::Wait { is_short: false });
        }
        match self.plan(seat, order) {
            Err(PurseError::Short(_)) if seat.idle().count() < seat.notes() => {
                seat.drain_one(give, |note| note.held(give) > 0);
                Ok(Step::Wait { is_short: true })
            }
            planned => planned.map(Step::Move),
        }
    }

    /// The wallet's own moves towards a note for `order`, among the idle ones.
    fn plan(&self, seat: &mut Seat, order: &LimitOrder) -> Result<Plan, PurseError> {
        let mut purse = Purse::new(seat.seed.clone(), seat.idle().map(|(_, note, _)| note.clone()));
        let any_note = LimitOrder { kind: Kind::ImmediateOrCancel, ..*order };
        let moves =
            purse.note_for_order(&self.pit.rollup, &any_note, Some(1), &[], order.expiry)?.moves;
        assert!(!moves.is_empty(), "a note that needs no move would have been chosen");
        let left: HashSet<_> = purse.notes().iter().map(OwnedNote::key).collect();
        let (untouched, spent): (Vec<_>, Vec<_>) = seat
            .idle()
            .map(|(idle, note, _)| (idle, note.key()))
            .partition(|(_, key)| left.contains(key));
        // From the back, so that the places of the other free notes hold.
        let lent =
            spent.into_iter().rev().map(|(idle, _): (Idle, _)| seat.lend(idle).balances).collect();
        seat.moves += moves.len() as u64;
        Ok(Plan {
            purse,
            moves,
            lent,
            untouched: untouched.into_iter().map(|(_, key)| key).collect(),
        })
    }

    /// Splits half of `asset`, and of the fee tokens, off a lent note.
    fn halving(&self, trader: Trader, note: OwnedNote, asset: Asset) -> Plan {
        let need = Need {
            give: Some((asset, note.held(asset) / 2)),
            get: None,
            fee: (note.held(Asset::FEE) / 2).min(SPLIT_FEE_TOKENS_MAX),
        };
        let (seed, lent) = (self.seat(trader).seed.clone(), vec![note.balances]);
        let (mut purse, expiry) =
            (Purse::new(seed, [note]), self.pit.expiry(ORDER_LIFETIME_BLOCKS));
        let split = purse.isolate(&self.pit.rollup, need, Some(Mark::Order), &[], expiry);
        let moves = split.map(|split| split.moves).unwrap_or_default();
        self.seat(trader).moves += moves.len() as u64;
        Plan { purse, moves, lent, untouched: HashSet::new() }
    }

    /// Sends the moves, and gives the seat whatever notes their answers leave.
    async fn carry_out(&self, trader: Trader, plan: Plan) -> Result<(), Reason> {
        let Plan { mut purse, moves, lent, untouched } = plan;
        let route = rand::random();
        let sent: Vec<_> = moves
            .iter()
            .map(|it| (it.ticket, self.operator.submit(route, &it.submission)))
            .collect();
        let (mut undone, mut outcome) = (Vec::new(), Ok(()));
        for (ticket, answer) in sent {
            if undone.contains(&ticket) {
                continue;
            }
            let answer = answer.await;
            outcome = outcome.and(answer.clone().map(drop).map_err(Reason::Operator));
            match self.take_answer(trader, &mut purse, ticket, answer).await {
                Ok(heirs) => undone.extend(heirs),
                Err(bad) => outcome = Err(self.broken(bad)),
            }
        }
        let notes = purse.notes().iter().filter(|note| !untouched.contains(&note.key()));
        self.seat(trader).take_back(&lent, notes.cloned());
        outcome
    }

    /// Returns the moves that a refusal undoes.
    async fn take_answer(
        &self,
        trader: Trader,
        purse: &mut Purse,
        ticket: Ticket,
        answer: Result<Receipt, Refusal>,
    ) -> Result<Vec<Ticket>, BadAnswer> {
        let Ok(receipt) = answer else { return purse.refuse(ticket) };
        purse.confirm(ticket, &self.pit.verify(receipt.clone()).await?)?;
        self.pit.events.send(Event::Moved { trader, receipt });
        Ok(Vec::new())
    }
}

fn given_by(order: &LimitOrder) -> Result<u64, PurseError> {
    Ok(order.side.give_and_get(order.size, order.total()?).0)
}

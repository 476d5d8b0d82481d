//! Finding a note for an order: by waiting for one, or by moving funds between the trader's own.

use std::collections::HashSet;
use std::sync::Arc;

use veil_api::exchange::{Kind, LimitOrder};
use veil_protocol::{Asset, Balances, PublicKey};
use veil_wallet::planner::Need;
use veil_wallet::{BadAnswer, Mark, Outgoing, OwnedNote, Purse, PurseError};

use super::ThroughExchange;
use super::seat::Seat;
use crate::events::{Event, Reason};
use crate::trading::ORDER_LIFETIME_BLOCKS;
use crate::trading::Operator;
use crate::workload::Trader;

/// A market maker makes more notes, to quote more markets, up to this number.
const QUOTES_MAX: usize = 2048;
/// It does so only while it has made this many trades for each of its moves.
const TRADES_A_MOVE: u64 = 16;

/// Moves that are signed, and the notes that they have been lent.
struct Plan {
    purse: Purse,
    moves: Vec<Outgoing>,
    lent: Vec<Balances>,
    /// The notes in `purse` that are still the pool's.
    untouched: HashSet<PublicKey>,
}

enum Step {
    Use(OwnedNote),
    Halve(OwnedNote, Need),
    Move(Plan),
    Wait,
}

impl<O: Operator> ThroughExchange<O> {
    /// Borrows a note that can back `order`.
    pub(super) async fn note_for(
        &self,
        trader: Trader,
        order: &LimitOrder,
    ) -> Result<OwnedNote, Reason> {
        let (give, _) = order.assets();
        let (line, changed) = {
            let mut seat = self.seat(trader);
            seat.lines.retain(|_, line| Arc::strong_count(line) > 1);
            if !seat.lines.contains_key(&give)
                && let Some(note) = seat.lend(&self.pit.rollup, order)
            {
                return Ok(note);
            }
            (seat.lines.entry(give).or_default().clone(), seat.changed.clone())
        };
        let mut turn = line.lock().await;
        loop {
            let (change, is_crowded) = (changed.notified(), Arc::strong_count(&line) > 3);
            let step = self.next_step(&mut self.seat(trader), order, is_crowded)?;
            let plan = match step {
                Step::Use(note) => return Ok(note),
                Step::Halve(note, half) => self.halving(trader, note, half),
                Step::Move(plan) => plan,
                Step::Wait => {
                    change.await;
                    continue;
                }
            };
            drop(turn);
            self.carry_out(trader, plan).await?;
            turn = line.lock().await;
        }
    }

    /// Makes the split that the pool asks for, unless it would take a note from an order that waits.
    pub(super) fn split_ahead(self: &Arc<Self>, trader: Trader, seat: &mut Seat) {
        if seat.lines.values().all(|line| Arc::strong_count(line) == 1) {
            self.split(trader, seat.pool.to_split());
        }
    }

    /// Halves a market maker's richest idle note of `asset`, if it has too few notes for its markets.
    pub(super) fn add_note(self: &Arc<Self>, trader: Trader, asset: Asset) {
        let seat = &mut *self.seat(trader);
        if seat.quotes.len() < QUOTES_MAX && (seat.moves + 1) * TRADES_A_MOVE <= seat.made {
            let half = seat.pool.halve(asset).or_else(|| {
                let richest = seat
                    .richest(asset, |it| it.busy == 0 && seat.pool.can_halve(&it.live.note, asset));
                seat.retire(richest?.live.id);
                seat.pool.halve(asset)
            });
            seat.moves += u64::from(half.is_some());
            self.split(trader, half);
        }
    }

    fn split(self: &Arc<Self>, trader: Trader, half: Option<(OwnedNote, Need)>) {
        if let Some((note, half)) = half {
            let this = self.clone();
            self.pit.tasks.spawn(async move {
                this.carry_out(trader, this.halving(trader, note, half)).await
            });
        }
    }

    /// If the line `is_crowded`, more notes come first, or it would only grow.
    fn next_step(
        &self,
        seat: &mut Seat,
        order: &LimitOrder,
        is_crowded: bool,
    ) -> Result<Step, PurseError> {
        let (rollup, (give, _)) = (&self.pit.rollup, order.assets());
        if let Some(note) = seat.lend(rollup, order) {
            let is_last = !seat.pool.idle().iter().any(|it| it.links_for(rollup, order) > 0);
            if !(is_crowded && is_last && seat.pool.can_halve(&note, give) && seat.pool.has_room())
            {
                return Ok(Step::Use(note));
            }
            seat.give_back(&note, &note);
            let (note, half) = seat.pool.halve(give).expect("that note can be halved");
            return Ok(Step::Halve(note, half));
        }
        if seat.pool.would_do(order) {
            return Ok(Step::Wait);
        }
        // A busy quote might never be idle unless it is retired.
        if let Some(quote) = seat.richest(give, |it| it.live.note.links_for(rollup, order) > 0) {
            seat.retire(quote.live.id);
            return Ok(Step::Wait);
        }
        loop {
            let short = match self.plan(seat, order) {
                Err(short @ PurseError::Short(_)) => short,
                planned => return planned.map(Step::Move),
            };
            let idle = |asset| seat.richest(asset, |it| it.busy == 0);
            let any = |asset| seat.richest(asset, |_| true);
            let quote = idle(give)
                .or_else(|| any(give))
                .or_else(|| idle(Asset::FEE).filter(|_| seat.pool.lent().is_empty()));
            match quote.map(|it| (it.live.id, it.busy)) {
                Some((id, 0)) => seat.retire(id),
                None if seat.pool.lent().is_empty()
                    && seat.quotes.values().all(|it| it.busy == 0) =>
                {
                    return Err(short);
                }
                busy => {
                    busy.into_iter().for_each(|(id, _)| seat.retire(id));
                    return Ok(Step::Wait);
                }
            }
        }
    }

    /// The wallet's own moves towards a note for `order`, among the pool's idle ones.
    fn plan(&self, seat: &mut Seat, order: &LimitOrder) -> Result<Plan, PurseError> {
        let mut purse = Purse::new(seat.seed.clone(), seat.pool.idle().to_vec());
        let any_note = LimitOrder { kind: Kind::ImmediateOrCancel, ..*order };
        let moves =
            purse.note_for_order(&self.pit.rollup, &any_note, Some(1), &[], order.expiry)?.moves;
        assert!(!moves.is_empty(), "a note that needs no move would have been lent");
        let left: HashSet<_> = purse.notes().iter().map(OwnedNote::key).collect();
        let lent = seat.pool.lend_all(|note| !left.contains(&note.key()));
        seat.moves += moves.len() as u64;
        Ok(Plan {
            purse,
            moves,
            lent,
            untouched: seat.pool.idle().iter().map(OwnedNote::key).collect(),
        })
    }

    fn halving(&self, trader: Trader, note: OwnedNote, half: Need) -> Plan {
        let (seed, lent) = (self.seat(trader).seed.clone(), vec![note.balances]);
        let (mut purse, expiry) =
            (Purse::new(seed, [note]), self.pit.expiry(ORDER_LIFETIME_BLOCKS));
        let split = purse.isolate(&self.pit.rollup, half, Some(Mark::Order), &[], expiry);
        let moves = split.map(|split| split.moves).unwrap_or_default();
        Plan { purse, moves, lent, untouched: HashSet::new() }
    }

    /// Sends the moves, and gives the pool whatever notes their answers leave.
    async fn carry_out(&self, trader: Trader, plan: Plan) -> Result<(), Reason> {
        let (Plan { mut purse, moves, lent, untouched }, route) = (plan, rand::random());
        let send = |it: &Outgoing| (it.ticket, self.operator.submit(route, &it.submission));
        let (mut undone, mut outcome) = (Vec::new(), Ok(()));
        for (ticket, answer) in Vec::from_iter(moves.iter().map(send)) {
            if undone.contains(&ticket) {
                continue;
            }
            let answer = answer.await;
            outcome = outcome.and(answer.clone().map(drop).map_err(Reason::Operator));
            let taken = async {
                let Ok(receipt) = answer else { return purse.take_back(ticket) };
                purse.confirm(ticket, &self.pit.verify(receipt.clone()).await?)?;
                self.pit.events.send(Event::Moved { trader, receipt });
                Ok::<_, BadAnswer>(Vec::new())
            };
            match taken.await {
                Ok(heirs) => undone.extend(heirs),
                Err(bad) => outcome = Err(self.broken(bad)),
            }
        }
        let mut seat = self.seat(trader);
        lent.iter().for_each(|held| seat.pool.give_back(held, None));
        let made = purse.notes().iter().filter(|note| !untouched.contains(&note.key()));
        made.for_each(|note| seat.pool.add(note.clone()));
        seat.changed.notify_waiters();
        outcome
    }
}

//! A call's life: it is taken, decided, gathers the outcomes of its parts, and is answered once.

use std::sync::Arc;
use std::time::Duration;

use veil_market::OrderId;
use veil_protocol::{Action, Asset, Receipt};

use super::state::{Desk, Pending, Shape, Waiter};
use crate::call::{CALLS_MAX, Call, CallId, Effect, Failure, Outcome, Wish};
use crate::io::Report;
use crate::names::{order_id, request_tag};
use crate::notes::Holder;
use crate::permit::{Forbidden, Permit};
use crate::planner::Need;
use crate::record::{Fact, MoveName, Subject};

/// How long after its arrival `call` is answered.
pub(super) fn patience_of(call: &Call) -> Duration {
    call.wish.patience(call.patience)
}

impl Desk {
    pub(super) fn take_call(&mut self, call: Call, permit: Option<Arc<Permit>>) {
        if self.calls.pending.len() >= CALLS_MAX * (1 + usize::from(call.wish.only_ends())) {
            let has_ended_quote = self.end_named_quotes(&call, |_| true);
            let outcome = match has_ended_quote {
                true => Outcome::Unknown,
                false => Outcome::Failed(Failure::Overloaded),
            };
            return self.journal.report(Report::Outcome {
                call: call.id,
                outcome,
                is_repeat: false,
                moves: Vec::new(),
                may_lack_moves: false,
                took_offered_note: false,
            });
        }
        let last_deadline = call.arrived + patience_of(&call);
        let deadline = match call.wish {
            Wish::Sweep { is_hard: true, .. } => {
                last_deadline.min(call.arrived + call.wish.patience(None))
            }
            _ => last_deadline,
        };
        self.calls.deadlines.insert((deadline, call.id));
        let id = order_id(&self.seed, self.chain_id(), &call.request_id);
        let is_forbidden = permit.is_some() && call.wish.needs_owner();
        let (arrived, dated) = (call.arrived, self.date_on_arrival(&call));
        self.calls.pending.insert(
            call.id,
            Pending { arrived, dated, last_deadline, permit, ..Pending::new(id, deadline) },
        );
        if is_forbidden {
            return self.finish(call.id, Outcome::Failed(Forbidden::Call.into()));
        }
        if self.repeat_call(&call, id) {
            return;
        }
        // Quotes are changed in the order of their calls.
        let must_queue = matches!(call.wish, Wish::Quotes(_)) && !self.calls.undecided.is_empty();
        if must_queue || !self.decide(&call) {
            self.calls.undecided.push_back(call);
        }
    }

    /// Returns whether this folder has had the request id, in a call that places no order.
    fn repeat_call(&mut self, call: &Call, id: OrderId) -> bool {
        // A loan is made anew each time. Its request id only gathers the moves of one command's loans.
        if matches!(call.wish, Wish::Borrow { .. }) {
            return false;
        }
        let tag = self.tag_of(call);
        let places = matches!(call.wish, Wish::Place(_) | Wish::Replace { .. });
        self.pending(call.id).places = places;
        if matches!(
            call.wish,
            Wish::Cancel { is_hard: true, .. } | Wish::Sweep { is_hard: true, .. }
        ) {
            self.reopen_if_undone(id, tag);
        }
        let earlier = self.journal.get(Subject::Call(id));
        if let Some(Fact::Call { request_tag, outcome }) = earlier {
            self.pending(call.id).is_repeat = request_tag == tag;
            self.finish(
                call.id,
                if request_tag == tag { outcome } else { Outcome::Failed(Failure::OtherTerms) },
            );
        } else if let Some(first) = self.calls.named.get(&id).copied() {
            if self.pending(first).name == Some((id, tag)) {
                self.pending(first).twins.push(call.id);
                self.pending(call.id).is_repeat = true;
                self.pending(call.id).is_decided = true;
            } else {
                self.finish(call.id, Outcome::Failed(Failure::OtherTerms));
            }
        } else if let Some((request_tag, changes, fills)) = earlier.and_then(Fact::into_quoting) {
            if request_tag == tag {
                self.name_call(call.id, id, tag);
                self.rejoin_quotes(call, changes, &fills);
            } else {
                self.finish(call.id, Outcome::Failed(Failure::OtherTerms));
            }
        } else if places || matches!(call.wish, Wish::Timer { .. } | Wish::CancelQuotes(_)) {
            return false;
        } else if self.orders.get(id).is_some() || self.journal.past(id).is_some() {
            self.finish(call.id, Outcome::Failed(Failure::OtherTerms));
        } else {
            self.name_call(call.id, id, tag);
            return false;
        }
        true
    }

    pub(super) fn tag_of(&self, call: &Call) -> u32 {
        request_tag(&self.seed, &call.request_id, &call.wish.terms())
    }

    fn name_call(&mut self, call: CallId, id: OrderId, tag: u32) {
        self.pending(call).name = Some((id, tag));
        self.calls.named.insert(id, call);
    }

    pub(super) fn decide_calls(&mut self) {
        for call in std::mem::take(&mut self.calls.undecided) {
            if self.calls.pending.contains_key(&call.id) && !self.decide(&call) {
                self.calls.undecided.push_back(call);
            }
        }
    }

    /// Returns `false` if the call has to wait, and has placed nothing.
    fn decide(&mut self, call: &Call) -> bool {
        let is_decided = match &call.wish {
            Wish::Place(_) | Wish::Replace { .. } => self.place(call),
            Wish::Quotes(changes) => self.requote(call, changes),
            Wish::Cancel { order, is_hard } => {
                self.shape(call.id, Shape::Cancel { order: *order, is_hard: *is_hard }, 1);
                self.cancel(*order, call.id, 0);
                true
            }
            Wish::Sweep { market, is_hard } => {
                self.sweep(call, *market, *is_hard);
                true
            }
            Wish::CancelQuotes(market) => {
                self.cancel_quotes(call, *market);
                true
            }
            Wish::Resume(orders) => self.resume(call, orders),
            Wish::Reserve => {
                self.finish(call.id, Outcome::Done(Effect::Nothing));
                true
            }
            Wish::Timer { after_ms } if self.moment_to_decide().is_some() => {
                // A call that a later one has overtaken only repeats that one.
                if call.arrived >= self.calls.timer.0 {
                    self.calls.timer = (call.arrived, *after_ms);
                }
                let (arrived, after_ms) = self.calls.timer;
                let due =
                    after_ms.map(|after| self.clock.at(arrived) + Duration::from_millis(after));
                self.calls.timer_span = Duration::from_millis(after_ms.unwrap_or(0));
                self.set_timer(due, call.id);
                true
            }
            Wish::Borrow { loan, funds, fees } if self.search.finished > 0 => {
                let need = Need { funds: *funds, fees: *fees, room: None };
                match self.shortfall(&need, 0) {
                    Some(failure) => self.finish(call.id, Outcome::Failed(failure)),
                    None => self.enqueue(funds.asset, Waiter::Loan(call.id, *loan, need)),
                }
                // Nothing is lent until it is answered, so at its deadline it has failed.
                return true;
            }
            Wish::Timer { .. } | Wish::Borrow { .. } => false,
        };
        if let Some(pending) = self.calls.pending.get_mut(&call.id) {
            pending.is_decided = is_decided;
        }
        is_decided
    }

    pub(super) fn pending(&mut self, call: CallId) -> &mut Pending {
        self.calls.pending.get_mut(&call).expect("the call has not been answered")
    }

    pub(super) fn shape(&mut self, call: CallId, shape: Shape, parts: usize) {
        let pending = self.pending(call);
        pending.shape = shape;
        pending.parts = vec![None; parts];
        pending.missing = parts;
    }

    pub(super) fn answer_part(&mut self, call: CallId, part: usize, outcome: Outcome) {
        let Some(pending) = self.calls.pending.get_mut(&call) else { return };
        pending.missing -= usize::from(pending.parts[part].replace(outcome).is_none());
        if pending.missing > 0 {
            return;
        }
        let doomed = match pending.shape {
            // No signature can settle after a freeze, and no move could spend its note.
            _ if self.is_frozen => return self.conclude(call),
            Shape::Cancel { order, is_hard: true } => self.notes_signed_for(order),
            Shape::Sweep { market, is_hard: true, .. } => self.shown_notes(market),
            _ => return self.conclude(call),
        };
        self.calls.sweeps.remove(&call);
        let pending = self.pending(call);
        pending.doomed = doomed;
        let later = pending.last_deadline;
        let earlier = std::mem::replace(&mut pending.deadline, later);
        self.calls.deadlines.remove(&(earlier, call));
        self.calls.deadlines.insert((later, call));
        self.enqueue(Asset::FEE, Waiter::HardCancel(call));
    }

    /// Answers the call from its parts. One that is missing is unknown.
    pub(super) fn conclude(&mut self, call: CallId) {
        let Some(pending) = self.calls.pending.get_mut(&call) else { return };
        let mut parts = std::mem::take(&mut pending.parts)
            .into_iter()
            .map(|part| part.unwrap_or(Outcome::Unknown));
        let order = |part| match part {
            Outcome::Done(Effect::Order(order)) => Some(*order),
            _ => None,
        };
        let outcome = match &pending.shape {
            // Another start or device may have sent it, and only a round would have shown that.
            _ if !pending.is_decided && pending.places && !self.search.has_searched_this_era() => {
                Outcome::Unknown
            }
            _ if !pending.is_decided && pending.has_changed_ahead && pending.missing > 0 => {
                Outcome::Unknown
            }
            _ if !pending.is_decided && pending.missing > 0 => Outcome::Failed(Failure::Deadline),
            Shape::Quotes => Outcome::Done(Effect::Quotes(parts.collect())),
            _ if pending.missing > 0 || !pending.doomed.is_empty() => Outcome::Unknown,
            Shape::One | Shape::Cancel { .. } => parts.next().unwrap_or(Outcome::Unknown),
            Shape::CancelQuotes => Outcome::Done(Effect::Swept {
                orders: parts.filter_map(order).collect(),
                unlisted: 0,
            }),
            Shape::Sweep { swept, ends, .. } => {
                let listed = |at| ends.iter().filter(|time| **time >= at).count() as u32;
                let unlisted = swept.map_or(0, |(at, orders)| orders.saturating_sub(listed(at)));
                self.search.is_wanted |= unlisted > 0;

                Outcome::Done(Effect::Swept { orders: parts.filter_map(order).collect(), unlisted })
            }
        };
        self.finish(call, outcome);
    }

    pub(super) fn finish(&mut self, call: CallId, outcome: Outcome) {
        let Some(pending) = self.calls.pending.remove(&call) else { return };
        self.calls.deadlines.remove(&(pending.deadline, call));
        self.calls.sweeps.remove(&call);
        if let Some((id, request_tag)) = pending.name {
            self.calls.named.remove(&id);
            let is_final = match &outcome {
                Outcome::Done(Effect::Quotes(parts)) => !parts.contains(&Outcome::Unknown),
                other => matches!(other, Outcome::Done(_)),
            };
            if is_final {
                self.journal
                    .put(Subject::Call(id), Fact::Call { request_tag, outcome: outcome.clone() });
            }
        }
        let (moves, may_lack_moves) = match outcome {
            Outcome::Failed(Failure::OtherTerms) => (Vec::new(), false),
            _ => (
                self.moves_of(pending.request, pending.is_repeat),
                self.may_lack_moves(pending.request, &outcome),
            ),
        };
        for twin in pending.twins {
            self.finish(twin, outcome.clone());
        }
        self.journal.report(Report::Outcome {
            call,
            outcome,
            is_repeat: pending.is_repeat,
            moves,
            may_lack_moves,
            took_offered_note: pending.took_offered_note,
        });
    }

    /// Counts moves for the request that is being served. They are saved, as they may be made after its
    /// call has timed out or been killed.
    pub(super) fn charge_moves<'a>(&mut self, moves: impl IntoIterator<Item = &'a Action>) {
        let Some(pending) = self.calls.served.and_then(|call| self.calls.pending.get(&call)) else {
            return;
        };
        let mut signed = self.signed_for(pending.request);
        let orders = moves.into_iter().map(|action| &action.legs()[0].signed.order);
        signed.extend(orders.map(|order| (order.head.posted_key(), order.salt.0)));
        self.journal.put(Subject::Signed(pending.request), Fact::Signed(signed));
    }

    /// The moves that all runs of a request have made. Only a repeat can have some of an earlier release.
    pub(super) fn moves_of(&self, request: OrderId, is_repeat: bool) -> Vec<Receipt> {
        let older = is_repeat.then_some(Subject::Moves(request));
        let subjects =
            older.into_iter().chain(self.signed_for(request).into_iter().map(Subject::Move));
        subjects.flat_map(|subject| self.journal.moves(subject)).collect()
    }

    /// Whether a move of this `request` may yet be made, or was found on the ledger with no receipt.
    fn may_lack_moves(&self, request: OrderId, outcome: &Outcome) -> bool {
        // The move that an order carries is made only if the order opens.
        let is_turned_down = matches!(outcome, Outcome::Failed(_) | Outcome::Refused(_));
        self.signed_for(request).into_iter().any(|name| match self.notes.named(&name.0) {
            Some(sender) => {
                let is_sent = !is_turned_down || matches!(sender.holder, Some(Holder::Chore(_)));
                let mut unexpired = sender.unmade.iter().filter(|it| it.expiry >= self.chain.height);
                is_sent && unexpired.any(|leg| (leg.key, leg.salt.0) == name)
            }
            None => {
                matches!(self.journal.get(Subject::Move(name)), Some(Fact::Moves(it)) if it.is_empty())
            }
        })
    }

    fn signed_for(&self, request: OrderId) -> Vec<MoveName> {
        let signed = self.journal.get(Subject::Signed(request));
        if let Some(Fact::Signed(moves)) = signed { moves } else { Vec::new() }
    }

    pub(super) fn expire_calls(&mut self) {
        if self.calls.deadlines.first().is_some_and(|(deadline, _)| *deadline <= self.now) {
            let undecided = std::mem::take(&mut self.calls.undecided);
            undecided.iter().for_each(|call| self.lapse_settings(call));
            self.calls.undecided = undecided;
        }
        while let Some(&(_, call)) =
            self.calls.deadlines.first().filter(|(deadline, _)| *deadline <= self.now)
        {
            self.conclude(call);
        }
    }
}

//! Moves that go to a gateway by themselves: merges, top-ups, splits for a crowd, and hard cancels.
//!
//! A move changes no balance but by its fee. So one that is given up needs no care: if it is made
//! after all, the next order on its note is declined, and the desk follows the note from there.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use veil_protocol::{HeldNote, Nullifier, PostedLeg};

use super::state::{Chore, Desk};
use crate::io::Output;
use crate::move_causes::MoveCause;
use crate::moves::{Mover, Shown};
use crate::notes::Holder;
use crate::pace::Pace;
use crate::planner::Move;
use crate::pool::Key;

const RESEND_GAP: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(4);
/// Halving can do what a cut does, so a cut is given up while the orders that wait still have time.
const CUT_PATIENCE: Duration = Duration::from_millis(500);
/// The notes of a refused move stay reserved this long, while they are looked up.
const COOLING: Duration = Duration::from_millis(200);
/// After a chore has failed, notes are only split along with orders for this long.
const DOUBT: Duration = Duration::from_mins(1);
/// How long a move stays valid, which bounds how long it could delay an exit.
const MOVE_LIFETIME: Duration = Duration::from_mins(2);

impl Desk {
    /// Signs `moves`, each on the successors of those before it.
    pub(super) fn start_chore(&mut self, moves: &[Move], shown: Shown) -> u64 {
        let is_cut =
            matches!(moves, [first, next, ..] if first.from == next.from && next.to.is_none());
        self.start_chore_for(if is_cut { CUT_PATIENCE } else { PATIENCE }, moves, shown)
    }

    /// Halves a note that resting orders are split from. They can do without that, so it has the
    /// patience of a cut, beyond what the desk's link needs.
    pub(super) fn start_crowds_split(&mut self, split: Move) {
        let is_shown = self.notes.pool.is_ready(&split.from);
        let took = self.links.values().filter_map(|link| link.lateness.took()).max();
        let patience = took.map_or(PATIENCE, |took| (CUT_PATIENCE + 4 * took).min(PATIENCE));
        self.start_chore_for(patience, &[split], Shown { sender: is_shown, receiver: is_shown });
    }

    fn start_chore_for(&mut self, patience: Duration, moves: &[Move], shown: Shown) -> u64 {
        let number = self.next_number();
        let mut latest: BTreeMap<Key, HeldNote> = BTreeMap::new();
        for key in moves.iter().flat_map(|step| [Some(step.from), step.to]).flatten() {
            self.notes.set_holder(&key, Some(Holder::Chore(number)));
            latest.extend(self.notes.get(&key).map(|kept| (key, kept.held.clone())));
        }
        let mut mover = self.mover();
        let mut signed = VecDeque::new();
        for step in moves {
            let from = &latest[&step.from];
            let to = step.to.map(|key| &latest[&key]);
            let Ok((action, [sent, got])) = mover.sign(step, from, to, shown) else { break };
            signed.push_back((from.nullifier(), action));
            latest.insert(step.from, sent);
            latest.extend(step.to.map(|key| (key, got)));
        }
        for (step, (_, action)) in moves.iter().zip(&signed) {
            self.notes.note_move(&step.from, action, MoveCause::alone(step), self.chain.height);
        }
        let ends = self.now + if signed.is_empty() { COOLING } else { patience };
        self.charge_moves(signed.iter().map(|(_, action)| action));
        let served = self.calls.served.and_then(|call| self.calls.pending.get(&call));
        let ends_orders = served.is_some_and(|pending| !pending.doomed.is_empty());
        let chore = Chore { moves: signed, pace: Pace::default(), ends, ends_orders };
        self.chores.insert(number, chore);
        number
    }

    /// How many moves it has signed for each cause since the last call. Some may never be made.
    pub fn take_signed_moves(&mut self) -> BTreeMap<MoveCause, u64> {
        std::mem::take(&mut self.notes.signed_moves)
    }

    pub(super) fn mover(&mut self) -> Mover<'_> {
        let charter = &self.chain.charter;
        Mover {
            flat_fee: self.flat_fee(),
            expiry: self.expiry(MOVE_LIFETIME),
            time: self.clock.at(self.now),
            seed: &self.seed,
            dating_seed: self
                .seed
                .for_dating(charter.chain(), charter.version_at(self.chain.height)),
            chain: charter.chain(),
            rng: &mut self.rng,
        }
    }

    pub(super) fn note_chore_step(&mut self, number: u64, legs: &[PostedLeg]) {
        let Some(chore) = self.chores.get_mut(&number) else { return };
        let spent = Vec::from_iter(legs.iter().map(|leg| leg.nullifier()));
        chore.moves.retain(|(first, _)| !spent.contains(first));
        if chore.moves.is_empty() {
            chore.ends = self.now;
        }
    }

    pub(super) fn drop_refused_chore(&mut self, nullifier: &Nullifier) {
        // A later move of a chore is also refused if it overtakes the one before, and is sent again.
        let is_next =
            |chore: &Chore| chore.moves.front().is_some_and(|(first, _)| first == nullifier);
        let Some((&number, chore)) = self.chores.iter_mut().find(|(_, chore)| is_next(chore))
        else {
            return;
        };
        chore.moves.clear();
        chore.ends = self.now + COOLING;
        self.doubts_gateways_until = self.now + DOUBT;
        // Its note is spent, or another device's order holds it.
        self.search.is_wanted = true;
        self.check_notes_of(Holder::Chore(number));
    }

    pub(super) fn end_chores(&mut self) {
        let ended = Vec::from_iter(self.chores.extract_if(.., |_, chore| chore.ends <= self.now));
        for (number, chore) in ended {
            if !chore.moves.is_empty() {
                self.doubts_gateways_until = self.now + DOUBT;
                self.are_gateways_silent = true;
                self.check_notes_of(Holder::Chore(number));
            }
            self.notes.release(Holder::Chore(number));
        }
    }

    /// A move waits for its record, or a rerun after a crash could not list it.
    pub(super) fn send_chores(&mut self) {
        for chore in self.chores.values_mut() {
            if let Some(tries) = chore.pace.take(self.now, RESEND_GAP) {
                let is_repeat = tries > 0;
                for (_, action) in &chore.moves {
                    let submit = Output::Submit { action: Box::new(action.clone()), is_repeat };
                    // A disk that has failed must not keep an owner from ending orders.
                    if is_repeat && chore.ends_orders {
                        self.outputs.push(submit);
                    } else {
                        self.journal.report(submit);
                    }
                }
            }
        }
    }
}

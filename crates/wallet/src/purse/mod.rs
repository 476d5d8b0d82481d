//! The in-memory core of a wallet: it turns wishes into signed actions, with no I/O.

mod draft;
mod exact;
mod outgoing;
mod payments;
mod pending;
mod setting_aside;
#[cfg(test)]
mod tests;

use veil_protocol::{
    Action, Balances, Breach, Fee, Fill, Height, Lapse, NoteKeys, Nullifier, PostedAction,
    PublicKey, Seed, Slot, Withdrawal,
};

pub use self::draft::{Acceptance, Draft};
use self::exact::{Drafted, Exact};
pub use self::outgoing::{Outgoing, Prepared, PurseError};
use self::pending::Ahead;
pub use self::pending::Ticket;
use crate::planner::{self, Move, Need, Step};
use crate::{BadAnswer, GenuineReceipt, Mark, Offer, OwnedNote, Rollup, Swap, Totals, totals};

/// One owner's notes.
///
/// Every action takes effect in the purse as soon as it is signed or drafted, so the next can spend its
/// proceeds without waiting. Send actions in the order in which they are returned, and answer each
/// ticket once, with [`Self::confirm`], [`Self::refuse`] or [`Self::take_back`]. A timeout is not an answer.
pub struct Purse {
    seed: Seed,
    ahead: Ahead,
}

impl Purse {
    /// A purse that holds `notes`, whose keys come from `seed`.
    pub fn new(seed: Seed, notes: impl IntoIterator<Item = OwnedNote>) -> Self {
        let mut purse = Self { seed, ahead: Ahead::default() };
        notes.into_iter().for_each(|note| purse.add(note));
        purse
    }

    /// Adds a note that the sequencer knows, such as a deposit that has become usable.
    pub fn add(&mut self, note: OwnedNote) {
        self.ahead.add(note);
    }

    /// The owner's root secret.
    pub fn seed(&self) -> &Seed {
        &self.seed
    }

    /// The notes, as they will be once every action so far has its receipt.
    pub fn notes(&self) -> &[OwnedNote] {
        self.ahead.notes()
    }

    /// What [`Self::notes`] hold.
    pub fn totals(&self) -> Totals {
        totals(self.notes())
    }

    /// The number of tickets that have no answer yet.
    pub fn unanswered(&self) -> usize {
        self.ahead.unanswered()
    }

    /// Signs the maker's half of `swap`. The purse goes on as if the offer were taken; if it never
    /// is, [refuse](Self::refuse) its ticket. For an offer that may stay open, use [`Self::isolate`] first.
    pub fn offer(
        &mut self,
        rollup: &Rollup,
        swap: Swap,
        expiry: Height,
    ) -> Result<Prepared<(Ticket, Offer)>, PurseError> {
        let Prepared { moves, then: (ticket, draft) } = self.draft_offer(rollup, swap, expiry)?;
        let offer = draft.seal(rollup).inspect_err(|_| {
            self.take_back_all(moves.iter().map(|unsent| unsent.ticket).chain([ticket]));
        })?;
        Ok(Prepared { moves, then: (ticket, offer) })
    }

    /// The part of [`Self::offer`] that needs the purse. [`Offer::seal`] does the rest.
    pub fn draft_offer(
        &mut self,
        rollup: &Rollup,
        swap: Swap,
        expiry: Height,
    ) -> Result<Prepared<(Ticket, Offer<Draft>)>, PurseError> {
        self.draft_lapsing_offer(rollup, swap, expiry, None)
    }

    /// [`Self::draft_offer`] for one that also ends by the operator's clock.
    pub fn draft_lapsing_offer(
        &mut self,
        rollup: &Rollup,
        swap: Swap,
        expiry: Height,
        lapse: Option<Lapse>,
    ) -> Result<Prepared<(Ticket, Offer<Draft>)>, PurseError> {
        let exact = Exact { lapse, ..swap_leg(swap, rollup.maker_fee(), expiry)? };
        Ok(self.spend_one(rollup, exact, expiry)?.map(|(ticket, leg, _)| {
            let nullifier = leg.order.head.nullifier();
            let timing = Some(leg.timing(&self.seed, rollup));
            (ticket, Offer { chain: *rollup.chain(), swap, expiry, nullifier, leg, timing })
        }))
    }

    /// Signs the other half of `offer`.
    pub fn accept(
        &mut self,
        rollup: &Rollup,
        offer: &Offer,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError> {
        if offer.chain != *rollup.chain() {
            return Err(PurseError::WrongChain);
        }
        if offer.nullifier == Nullifier::MIN {
            return Err(PurseError::NamesNoNote);
        }
        let (expiry, mark) = (expiry.min(offer.expiry), Some(offer.acceptance_mark()));
        let drafted = self.draft_marked_acceptance(rollup, offer.swap, expiry, mark)?;
        Ok(drafted.map(|acceptance| acceptance.sign(rollup, offer.clone())))
    }

    /// The part of [`Self::accept`] that needs the purse, for an offer of `swap` that need not be at
    /// hand yet. [`Acceptance::sign`] does the rest.
    pub fn draft_acceptance(
        &mut self,
        rollup: &Rollup,
        swap: Swap,
        expiry: Height,
    ) -> Result<Prepared<Acceptance>, PurseError> {
        self.draft_marked_acceptance(rollup, swap, expiry, None)
    }

    fn draft_marked_acceptance(
        &mut self,
        rollup: &Rollup,
        swap: Swap,
        expiry: Height,
        mark: Option<Mark>,
    ) -> Result<Prepared<Acceptance>, PurseError> {
        let exact = Exact { mark, ..swap_leg(swap.mirrored(), rollup.taker_fee(), expiry)? };
        let prepared = self.spend_one(rollup, exact, expiry)?;
        Ok(prepared.map(|(ticket, draft, fill)| Acceptance { ticket, draft, fill }))
    }

    /// Signs a payment to a ledger account.
    pub fn withdraw(
        &mut self,
        rollup: &Rollup,
        withdrawal: Withdrawal,
        expiry: Height,
    ) -> Result<Prepared<Outgoing>, PurseError> {
        if withdrawal.amount == 0 {
            return Err(PurseError::ZeroAmount);
        }
        let need = need_of(&withdrawal_leg(rollup, withdrawal, expiry));
        self.prepare(rollup, need, expiry, |purse, index| {
            purse.withdraw_from(rollup, &purse.notes()[index].nullifier(), withdrawal, None, expiry)
        })
    }

    /// [`Self::withdraw`] from a note that holds enough.
    pub(crate) fn withdraw_from(
        &mut self,
        rollup: &Rollup,
        note: &Nullifier,
        withdrawal: Withdrawal,
        mark: Option<Mark>,
        expiry: Height,
    ) -> Result<Outgoing, PurseError> {
        let (spends, mut notes) = (vec![*note], self.notes().iter());
        let note = notes.find(|held| held.nullifier() == *note).ok_or(PurseError::NoSuchNote)?;
        let exact = Exact { mark, ..withdrawal_leg(rollup, withdrawal, expiry) };
        let Drafted { draft, successor, .. } = exact.draft(&self.seed, rollup, note)?;
        let ticket = self.ahead.spend([(note.key(), successor)]);
        let leg = draft.sign(rollup.chain()).into();
        Ok(Outgoing { ticket, submission: Action::Withdrawal { leg, withdrawal }, spends })
    }

    /// Accepts `receipt` for `ticket`, if it promises exactly the notes that the purse expects.
    ///
    /// [`BadAnswer::OtherFill`] means that an offer was taken on better terms than it asked for, such
    /// as a smaller share of the fee. Look the action up, and give it to [`Self::correct`].
    pub fn confirm(&mut self, ticket: Ticket, receipt: &GenuineReceipt) -> Result<(), BadAnswer> {
        self.ahead.confirm(ticket, receipt)
    }

    /// Accepts `receipt` for `ticket`, with the note that `posted` really made. Returns the tickets
    /// that built on the note that the purse had expected. They are undone, as they can never fill.
    pub fn correct(
        &mut self,
        rollup: &Rollup,
        ticket: Ticket,
        receipt: &GenuineReceipt,
        posted: &PostedAction,
    ) -> Result<Vec<Ticket>, BadAnswer> {
        let input = self.ahead.only_input(ticket).ok_or(BadAnswer::Contradiction)?;
        let leg = posted.legs().iter().find(|leg| leg.key == input.key());
        let leg = leg.filter(|leg| receipt.promises(&leg.nullifier(), &leg.commitment));
        let made = leg.and_then(|leg| input.successor(&self.seed, rollup.chain(), &leg.into()));
        let (successor, ..) = made.ok_or(BadAnswer::WrongAction)?;
        self.ahead.correct(ticket, input.key(), successor)
    }

    /// [`Self::take_back`] for an action that was sent and refused. A gateway may have passed it on all
    /// the same, so the purse signs no other payment until [`Self::void_refused`] has its receipts.
    pub fn refuse(&mut self, ticket: Ticket) -> Result<Vec<Ticket>, BadAnswer> {
        self.ahead.refuse(ticket)
    }

    /// Signs moves that spend the notes of the refused actions. Once they are confirmed, none of those
    /// can settle. If one is refused as spent, the action did go through: recover the notes anew.
    pub fn void_refused(
        &mut self,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<Vec<Outgoing>, PurseError> {
        let doubted = Vec::from_iter(self.ahead.doubted().map(Nullifier::of_key));
        self.hard_cancel_all(rollup, &doubted, expiry)
    }

    /// Undoes an action that was never sent, or provably cannot settle, and all that build on it.
    /// Returns their tickets, `ticket` first. A ticket that is already undone gives none.
    pub fn take_back(&mut self, ticket: Ticket) -> Result<Vec<Ticket>, BadAnswer> {
        self.ahead.take_back(ticket)
    }

    fn require_no_doubt(&self) -> Result<(), PurseError> {
        self.ahead.doubted().next().map_or(Ok(()), |_| Err(PurseError::InDoubt))
    }

    fn take_back_all(&mut self, unsent: impl Iterator<Item = Ticket>) {
        for ticket in unsent {
            self.take_back(ticket).expect("an unsent action has no receipted heirs");
        }
    }

    /// Prepares a note for `exact`, and spends it.
    fn spend_one(
        &mut self,
        rollup: &Rollup,
        exact: Exact,
        expiry: Height,
    ) -> Result<Prepared<(Ticket, Draft, Fill)>, PurseError> {
        self.prepare(rollup, need_of(&exact), expiry, |purse, index| {
            let note = &purse.notes()[index];
            let Drafted { draft, fill, successor } = exact.draft(&purse.seed, rollup, note)?;
            Ok((purse.ahead.spend([(note.key(), successor)]), draft, fill))
        })
    }

    /// Makes the planner's moves until one note meets `need`, then calls `finish` with its index.
    /// On any failure the purse is left as it was.
    fn prepare<T>(
        &mut self,
        rollup: &Rollup,
        need: Need,
        expiry: Height,
        finish: impl FnOnce(&mut Self, usize) -> Result<T, PurseError>,
    ) -> Result<Prepared<T>, PurseError> {
        self.require_no_doubt()?;
        let mut moves = Vec::new();
        let attempt = || loop {
            let notes = self.notes().iter().map(|note| &note.balances.slots()[..]).enumerate();
            match planner::next_step(notes, &need, rollup.fee())? {
                Step::Use(index) => return finish(self, index),
                Step::Move(step) => moves.push(self.make_move(rollup, &step, [None; 2], expiry)?.0),
            }
        };
        match attempt() {
            Ok(then) => Ok(Prepared { moves, then }),
            Err(error) => {
                self.take_back_all(moves.iter().map(|unsent| unsent.ticket));
                Err(error)
            }
        }
    }

    /// Signs both legs of a move, and returns it with their successors' keys. The sending leg is first.
    fn make_move(
        &mut self,
        rollup: &Rollup,
        step: &Move,
        marks: [Option<Mark>; 2],
        expiry: Height,
    ) -> Result<(Outgoing, [PublicKey; 2]), PurseError> {
        let blank = || empty_note(random_keys(rollup));
        let to = step.to.map_or_else(blank, |index| self.notes()[index].clone());
        self.move_into(rollup, (step, &to), marks, expiry)
    }

    fn move_into(
        &mut self,
        rollup: &Rollup,
        (step, to): (&Move, &OwnedNote),
        marks: [Option<Mark>; 2],
        expiry: Height,
    ) -> Result<(Outgoing, [PublicKey; 2]), PurseError> {
        let from = &self.notes()[step.from];
        let from_pays = Fee::new(step.from_pays).ok_or(Breach::FeeTooHigh)?;
        let to_pays = from_pays.rest_of(rollup.flat_fee()).ok_or(Breach::FeeTooHigh)?;
        let send = step.send.map(|(asset, amount)| Slot { asset, amount });
        // Each leg names the other, or anyone could take what it gives for nothing.
        let draft = |note, give, get, fee, other: &OwnedNote, mark| {
            let counterparty = Some(other.nullifier());
            let exact =
                Exact { give, get, fee, expiry, counterparty, withdrawal: None, mark, lapse: None };
            exact.draft(&self.seed, rollup, note)
        };
        let first = draft(from, send, None, from_pays, to, marks[0])?;
        let second = draft(to, None, send, to_pays, from, marks[1])?;
        let (spends, made) = (
            vec![first.successor.origin, second.successor.origin],
            [first.successor.key(), second.successor.key()],
        );
        let ticket =
            self.ahead.spend([(from.key(), first.successor), (to.key(), second.successor)]);
        let legs = [first.draft, second.draft].map(|draft| draft.sign(rollup.chain()).into());
        let submission = Action::Swap { legs, first: first.fill };
        Ok((Outgoing { ticket, submission, spends }, made))
    }
}

fn random_keys(rollup: &Rollup) -> NoteKeys {
    NoteKeys::new(rollup.key_kind(), rand::random())
}

/// The note that a split spends. Recovery needs only its posted key, so any secrets will do.
fn empty_note(keys: NoteKeys) -> OwnedNote {
    OwnedNote::plain(keys, Nullifier(rand::random()), Balances::EMPTY)
}

impl Swap {
    /// What a leg that makes this swap and pays `fee` asks of its note.
    pub fn need(self, fee: Fee) -> Result<Need, PurseError> {
        swap_leg(self, fee, 0).map(|exact| need_of(&exact))
    }
}

fn swap_leg(Swap { give, get }: Swap, fee: Fee, expiry: Height) -> Result<Exact, PurseError> {
    if give.amount == 0 || get.amount == 0 {
        return Err(PurseError::ZeroAmount);
    }
    if give.asset == get.asset {
        return Err(PurseError::SameAsset);
    }
    Ok(Exact { give: Some(give), get: Some(get), ..Exact::paying(fee, expiry) })
}

fn withdrawal_leg(rollup: &Rollup, withdrawal: Withdrawal, expiry: Height) -> Exact {
    Exact {
        give: Some(Slot { asset: withdrawal.asset, amount: withdrawal.amount }),
        withdrawal: Some(withdrawal),
        ..Exact::paying(rollup.flat_fee(), expiry)
    }
}

fn need_of(exact: &Exact) -> Need {
    let [give, get] = [exact.give, exact.get].map(|funds| funds.map(|f| (f.asset, f.amount)));
    Need { give, get, fee: exact.fee.units().unsigned_abs() }
}

//! Giving an offer or order a note of its own, and taking such notes back.

use veil_protocol::{Asset, Balances, Breach, Height, NoteKeys, Nullifier, PublicKey};

use super::{Outgoing, Prepared, Purse, PurseError, empty_note, random_keys};
use crate::planner::{Move, Need, Shortfall};
use crate::{Mark, OwnedNote, Rollup};

impl Purse {
    /// Makes a note that holds just what `need` takes, for an order that will stay open, and returns
    /// its key. The split carries `mark`. A note that fits already is used, unless it is in `hidden`.
    /// If nothing is left to pay for a split, any note that holds enough is.
    pub fn isolate(
        &mut self,
        rollup: &Rollup,
        need: Need,
        mark: Option<Mark>,
        hidden: &[Nullifier],
        expiry: Height,
    ) -> Result<Prepared<PublicKey>, PurseError> {
        self.isolate_with(rollup, need, (random_keys(rollup), mark), hidden, expiry)
    }

    /// [`Self::isolate`], whose split spends the empty note with the keys `blank`. Only one action can.
    pub(crate) fn isolate_with(
        &mut self,
        rollup: &Rollup,
        need: Need,
        (blank, mark): (NoteKeys, Option<Mark>),
        hidden: &[Nullifier],
        expiry: Height,
    ) -> Result<Prepared<PublicKey>, PurseError> {
        self.require_no_doubt()?;
        let given = |asset| need.give.filter(|give| give.0 == asset).map_or(0, |give| give.1);
        let fee_tokens = given(Asset::FEE).saturating_add(need.fee);
        let send = need.give.filter(|give| give.0 != Asset::FEE);
        let exact = Balances::of(fee_tokens, send.as_slice());
        let mut fitting = self.notes().iter().filter(|note| Some(note.balances) == exact);
        if let Some(note) = fitting.find(|note| !hidden.contains(&note.nullifier())) {
            return Ok(Prepared { moves: Vec::new(), then: note.key() });
        }
        let split = self.split_off(rollup, need, (blank, mark), expiry);
        self.or_any_note(rollup, split, need, expiry)
    }

    /// Signs a split whose new note holds just what `need` takes, and returns it with that note's key.
    fn split_off(
        &mut self,
        rollup: &Rollup,
        need: Need,
        (blank, mark): (NoteKeys, Option<Mark>),
        expiry: Height,
    ) -> Result<Prepared<(Outgoing, PublicKey)>, PurseError> {
        let fee = need.fee + rollup.fee();
        let from_pays = i64::try_from(fee).map_err(|_| Breach::FeeTooHigh)?;
        let with_split = Need { give: need.give, get: None, fee };
        self.prepare(rollup, with_split, expiry, |purse, from| {
            let split = Move { from, to: None, send: need.give, from_pays };
            let (action, [_, key]) =
                purse.move_into(rollup, (&split, &empty_note(blank)), [None, mark], expiry)?;
            Ok((action, key))
        })
    }

    /// The note that a last move makes, unless nothing can pay for that move.
    fn or_any_note(
        &mut self,
        rollup: &Rollup,
        moved: Result<Prepared<(Outgoing, PublicKey)>, PurseError>,
        need: Need,
        expiry: Height,
    ) -> Result<Prepared<PublicKey>, PurseError> {
        match moved {
            Ok(Prepared { mut moves, then: (last, key) }) => {
                moves.push(last);
                Ok(Prepared { moves, then: key })
            }
            Err(PurseError::Short(_)) => {
                self.prepare(rollup, need, expiry, |purse, index| Ok(purse.notes()[index].key()))
            }
            Err(error) => Err(error),
        }
    }

    /// Spends each of `notes` that the purse holds, which kills every order signed on it. They go two
    /// to an action if they can pay, and another note pays the fee if they cannot.
    pub fn hard_cancel_all(
        &mut self,
        rollup: &Rollup,
        notes: &[Nullifier],
        expiry: Height,
    ) -> Result<Vec<Outgoing>, PurseError> {
        let mut actions = Vec::new();
        loop {
            let is_doomed = |&index: &usize| notes.contains(&self.notes()[index].nullifier());
            let doomed: Vec<_> = (0..self.notes().len()).filter(is_doomed).collect();
            let poorest = doomed.iter().min_by_key(|&&index| fee_tokens(&self.notes()[index]));
            let Some(&from) = poorest else { return Ok(actions) };
            match self.spend_beside(rollup, from, &doomed, expiry) {
                Ok(action) => actions.push(action),
                Err(error) => {
                    self.take_back_all(actions.iter().map(|unsent| unsent.ticket));
                    return Err(error);
                }
            }
        }
    }

    /// Spends the note at `from` with one of `partners`, or else alone, or else with any that can pay.
    fn spend_beside(
        &mut self,
        rollup: &Rollup,
        from: usize,
        partners: &[usize],
        expiry: Height,
    ) -> Result<Outgoing, PurseError> {
        let held = |index: usize| fee_tokens(&self.notes()[index]);
        let from_pays = held(from).min(rollup.fee());
        let can_pay = |&index: &usize| index != from && held(index) >= rollup.fee() - from_pays;
        let mut to = partners.iter().copied().filter(can_pay).min_by_key(|&index| held(index));
        if to.is_none() && from_pays < rollup.fee() {
            let richest = (0..self.notes().len()).filter(can_pay).max_by_key(|&index| held(index));
            to = Some(richest.ok_or(Shortfall::Fees)?);
        }
        let step = Move { from, to, send: None, from_pays: from_pays as i64 };
        Ok(self.make_move(rollup, &step, [None; 2], expiry)?.0)
    }
}

fn fee_tokens(note: &OwnedNote) -> u64 {
    note.balances.slots()[0].amount
}

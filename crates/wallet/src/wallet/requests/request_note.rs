//! The one note from which any folder of the phrase pays a withdrawal that has a request id.
//!
//! That *request note* is made by a move into a [blank](super::blanks) of the id. So all of the request's
//! withdrawals spend one note, and only one can settle. If anything else spends the request note, the id's
//! next blank takes over.

use veil_desk::RequestTag;
use veil_protocol::{
    Action, Asset, Envelope, Height, NoteKeys, NoteOrigin, Nullifier, Submission, Withdrawal,
    hash_of,
};

use super::blanks::{Blank, PromisedLeg, Split, notes_of};
use crate::planner::{Need, Shortfall};
use crate::wallet::payments::withdrawing::most;
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Request, RequestId, Wallet, WithdrawRequest};
use crate::{Activity, BadAnswer, Mark, Outgoing, OwnedNote, Purse, PurseError, Rollup};

/// So many of an id's blanks are recognized without the operator. Missing a later one only costs a move.
const EARLY_BLANKS: usize = 8;

/// Where a request stands that no folder has paid.
pub(crate) struct RequestNote {
    /// The note, if it has been made and is unspent.
    note: Option<OwnedNote>,
    /// A counterparty has seen that note, so it must make way for another.
    is_shown: bool,
    next_blank: Blank,
    tag: RequestTag,
}

impl Wallet {
    /// That of the running request, if it has an id.
    pub(crate) async fn request_note(&mut self, view: &View) -> Result<Option<RequestNote>, Error> {
        let Some((id, tag)) = self.intent().id.clone().zip(self.request_tag()) else {
            return Ok(None);
        };
        let mut next_blank = self.first_blank(&id);
        while let Some(split) = self.split_into(next_blank).await? {
            next_blank = self.blank_after(&next_blank);
            if view.holds(&split.note.nullifier()) {
                let is_shown = self.state.exposures.is_shown(&split.note.nullifier());
                return Ok(Some(RequestNote { note: Some(split.note), is_shown, next_blank, tag }));
            }
            self.require_spent_otherwise(&split, tag).await?;
        }
        Ok(Some(RequestNote { note: None, is_shown: false, next_blank, tag }))
    }

    /// Whether the gateway shows the running request's first blank unspent. If that is false, the
    /// operator refuses a second move into it.
    pub(super) async fn has_made_no_request_note(&self) -> Result<bool, Error> {
        let Some(id) = &self.intent().id else { return Ok(true) };
        let spends = self.connection.look_up(&notes_of(self.first_blank(id))).await?;
        Ok(spends.iter().all(Option::is_none))
    }

    /// Whether `action` would be the first payment for the request id of `intent`, and spends no request note.
    /// Release 0.5.0 signed such withdrawals, and they conflict with no other folder's.
    pub(crate) fn lacks_request_note(&self, intent: Option<&String>, action: &Submission) -> bool {
        let intent = self.state.requests.intent(intent);
        let id = intent
            .filter(|it| it.payments.is_empty() && matches!(it.request, Request::Withdraw(_)));
        let (Some(id), Action::Withdrawal { leg: Envelope::Open(leg), .. }) =
            (id.and_then(|it| it.id.as_ref()), action)
        else {
            return false;
        };
        let mut origins = self.early_blanks(id).into_iter().flat_map(notes_of);
        origins.all(|origin| leg.signed.order.head.origin != NoteOrigin::Plain(origin))
    }

    /// Ends the doubts about the running request's withdrawals whose request note a rebuild has given up, and
    /// which no move could therefore make void. They can settle only after the move into their blank.
    pub(crate) fn drop_unmade_withdrawals(&mut self, view: &View) {
        let Some(id) = &self.intent().id else { return };
        // Only a request with a request note of its own has no withdrawal of release 0.5.0 in doubt.
        let made = self.moves_since(&self.early_blanks(id)).first();
        if made.is_none_or(|it| !matches!(self.stands(it), Ok(false))) {
            return;
        }
        let name = self.running_name().cloned();
        self.state.payments.drop_doubts_without_notes(name.as_ref(), |note| view.holds(note));
    }

    fn early_blanks(&self, id: &RequestId) -> Vec<Blank> {
        let next = |blank: &Blank| Some(self.blank_after(blank));
        std::iter::successors(Some(self.first_blank(id)), next).take(EARLY_BLANKS).collect()
    }

    fn first_blank(&self, id: &RequestId) -> Blank {
        hash_of("veil/request-withdrawal", &(&self.seed, self.rollup().chain(), id))
    }

    fn blank_after(&self, blank: &Blank) -> Blank {
        hash_of("veil/next-blank", &(&self.seed, blank))
    }

    /// Fails unless it is proved that the note of `split` went to something other than the request with `tag`.
    async fn require_spent_otherwise(
        &mut self,
        split: &Split,
        tag: RequestTag,
    ) -> Result<(), Error> {
        let note = split.note.nullifier();
        let Some(PromisedLeg { promise, leg, withdrawal }) = self.leg_spending(&[note]).await?
        else {
            let events = self.own_events_since(split.batch, [note])?;
            let has_exited =
                events.iter().any(|it| it.id == note && matches!(it.activity, Activity::Exit(_)));
            return has_exited.then_some(()).ok_or(Error::BegunElsewhere);
        };
        // The receipt does not cover the salt, but the commitment follows from that.
        split
            .note
            .successor(&self.seed, self.rollup().chain(), &leg)
            .ok_or(BadAnswer::WrongAction)?;
        if promise.legs.len() > 1 || Mark::request_in(&self.seed, &leg.key, &leg.salt) != tag {
            return Ok(());
        }
        if self.state.requests.elsewhere.withdrawals.get(&note).is_none_or(|known| known.leg != leg)
        {
            let withdrawal = withdrawal.ok_or(BadAnswer::WrongAction)?;
            self.note_withdrawn_elsewhere(leg, withdrawal, promise.height(), false);
        }
        Err(Error::BegunElsewhere)
    }
}

impl RequestNote {
    pub fn is_made(&self) -> bool {
        self.note.is_some()
    }

    /// [`WithdrawRequest::sign`], whose first withdrawal spends the request note. That must be sent only when
    /// all moves before it have receipts, and any further withdrawal only when it has its own.
    pub fn sign(
        &self,
        request: &WithdrawRequest,
        purse: &mut Purse,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<Vec<Outgoing>, PurseError> {
        if request.amount == Amount::Units(0) {
            return Err(PurseError::ZeroAmount);
        }
        let made = self.note.as_ref();
        if made.is_some_and(|made| purse.notes().iter().all(|note| note.key() != made.key())) {
            return Err(Shortfall::Funds.into());
        }
        let fits = |note: &&OwnedNote| !self.is_shown && payable(request, note, rollup).is_some();
        let (mut actions, note) = match made.filter(fits) {
            Some(note) => (Vec::new(), note.clone()),
            None => self.make_note(request, purse, rollup, expiry)?,
        };
        let (spent, mark) = (note.nullifier(), Some(Mark::Request(self.tag)));
        let withdrawal = Withdrawal {
            asset: request.asset,
            amount: payable(request, &note, rollup).ok_or(Shortfall::Funds)?,
            payee: request.payee_of(purse.seed(), &spent),
        };
        actions.push(purse.withdraw_from(rollup, &spent, withdrawal, mark, expiry)?);
        if request.amount == Amount::All {
            match request.sign(purse, rollup, mark, expiry) {
                Err(PurseError::Short(_)) => {}
                rest => actions.extend(rest?),
            }
        }
        Ok(actions)
    }

    /// Signs the moves that spend the present request note, if there is one, and make the next.
    fn make_note(
        &self,
        request: &WithdrawRequest,
        purse: &mut Purse,
        rollup: &Rollup,
        expiry: Height,
    ) -> Result<(Vec<Outgoing>, OwnedNote), PurseError> {
        let unfit = self.note.as_ref().map(OwnedNote::nullifier);
        let mut moves = purse.hard_cancel_all(rollup, unfit.as_slice(), expiry)?;
        let (asset, fee) = (request.asset, rollup.fee());
        let units = match request.amount {
            Amount::Units(units) => Some(units),
            Amount::All => most(purse, asset, fee).and_then(|most| less_fee(asset, most, fee)),
        };
        let need = Need { give: Some((asset, units.ok_or(Shortfall::Funds)?)), get: None, fee };
        let blank = NoteKeys::new(rollup.key_kind(), self.next_blank);
        let origin = Nullifier::of_key(&blank.key());
        let others = Vec::from_iter(purse.notes().iter().map(OwnedNote::nullifier));
        moves.extend(purse.isolate_with(rollup, need, (blank, None), &others, expiry)?.moves);
        let note = purse.notes().iter().find(|note| note.origin == origin);
        Ok((moves, note.ok_or(Shortfall::Fees)?.clone()))
    }
}

/// What `note` alone pays for `request`, if it can.
fn payable(request: &WithdrawRequest, note: &OwnedNote, rollup: &Rollup) -> Option<u64> {
    let most = less_fee(request.asset, note.held(request.asset), rollup.fee())?;
    let units = if let Amount::Units(units) = request.amount { units } else { most };
    (units <= most && note.held(Asset::FEE) >= rollup.fee()).then_some(units)
}

/// What is left of so many `units` of `asset` after one action, if anything is.
fn less_fee(asset: Asset, units: u64, fee: u64) -> Option<u64> {
    units.checked_sub(if asset == Asset::FEE { fee } else { 0 }).filter(|left| *left > 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{EXPIRY, Operator, seed};
    use crate::wallet::payments::flight::withdrawal_in;

    /// What each withdrawal pays out of notes with these fee tokens and amounts of asset 1. With
    /// `is_made`, the first note is a request note that an earlier run has left.
    fn paid(notes: &[(u64, u64)], is_made: bool, asset: Asset, amount: Amount) -> Vec<u64> {
        let mut operator = Operator::new();
        let deposit = |&(fees, amount)| operator.deposit(&seed(1), fees, &[(1, amount)]);
        let notes = Vec::from_iter(notes.iter().map(deposit));
        let note = is_made.then(|| notes[0].clone());
        let request_note = RequestNote { note, is_shown: false, next_blank: [1; 32], tag: [2; 5] };
        let request = WithdrawRequest { asset, amount, payee: seed(1).account_key().public() };
        let mut purse = Purse::new(seed(1), notes);
        let actions = request_note.sign(&request, &mut purse, &operator.rollup, EXPIRY).unwrap();
        let paid = actions.iter().filter_map(|action| withdrawal_in(&action.submission));
        let paid = paid.map(|withdrawal| withdrawal.amount).collect();
        let first_spends = |note: &OwnedNote| actions[0].spends.contains(&note.nullifier());
        assert!(request_note.note.as_ref().is_none_or(first_spends));
        operator.settle(&mut purse, actions);
        paid
    }

    #[test]
    fn a_request_note_that_is_left_pays_or_is_spent_before_any_other_note() {
        let notes = [(24, 7), (1000, 50)];
        assert_eq!(paid(&notes, true, Asset(1), Amount::Units(7)), [7]);
        assert_eq!(paid(&notes, true, Asset(1), Amount::Units(8)), [8]);
        assert_eq!(paid(&notes, true, Asset(1), Amount::All), [7, 50]);
        // The fee has risen since it was made.
        assert_eq!(paid(&[(20, 7), (1000, 50)], true, Asset(1), Amount::Units(7)), [7]);
    }

    #[test]
    fn all_of_an_asset_leaves_under_a_request_id_for_one_more_fee() {
        assert_eq!(paid(&[(1000, 1), (500, 1)], false, Asset::FEE, Amount::All), [1500 - 3 * 24]);
        let full = [(1000, u64::MAX), (1000, u64::MAX)];
        assert_eq!(paid(&full, false, Asset(1), Amount::All), [u64::MAX; 2]);
    }
}

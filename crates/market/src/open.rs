//! The message that places an order.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    Action, Balances, Breach, ChainId, CheckedAction, Commitment, Rules, SignedStandingOrder, Step,
    TicketHash,
};

use crate::{BadTicket, Decline, FundingMove, MoveKey, Ticket};

/// Makes a row, or gets the outcome that its id already has. Nothing in it has been checked.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Open {
    pub ticket: Ticket,
    pub signed: SignedStandingOrder,
    /// What the order's first note holds.
    pub balances: Balances,
    /// A swap that makes that note. It takes effect only if the row opens.
    pub funding_move: Option<FundingMove>,
}

impl Open {
    /// The hash that the order signs. It is the ticket's only once that has been checked.
    pub fn ticket_hash(&self) -> TicketHash {
        self.signed.order.ticket
    }

    /// The most fills that its signature allows.
    pub fn fills_max(&self) -> u32 {
        self.signed.order.last_step.saturating_sub(self.signed.order.first_step())
    }

    /// A copy with its move decrypted. `None` if it has no sealed move.
    pub fn unseal(&self, key: &MoveKey) -> Result<Option<Self>, Decline> {
        let Some(FundingMove::Sealed(sealed)) = &self.funding_move else { return Ok(None) };
        let action = key.0.unseal_action(sealed).map_err(|breach| Decline::Move(breach.into()))?;
        Ok(Some(Self { funding_move: Some(action.into()), signed: self.signed.clone(), ..*self }))
    }

    /// Checks all that needs no state, signatures included (rule M3). It passes over a sealed move.
    pub fn check(&self, rules: &Rules) -> Result<(), Decline> {
        Self::check_each(&[self], rules).remove(0)
    }

    /// [`Self::check`] for each, at a fraction of the cost.
    pub fn check_each(opens: &[&Self], rules: &Rules) -> Vec<Result<(), Decline>> {
        let mut orders = Self::check_orders(opens, &rules.chain);
        // No proof from before the sixth rules could cover a fill under a pin.
        for (open, verdict) in opens.iter().zip(&mut orders) {
            if open.signed.order.pin.is_some() && !rules.version.has_pins() {
                *verdict = Err(BadTicket::from(Breach::LineTooNew).into());
            }
        }
        let moves = Self::check_moves(opens, orders, |moves| Action::check_all(moves, rules));
        moves.into_iter().map(|verdict| verdict.map(drop)).collect()
    }

    /// [`Self::check_each`] without the moves, which are not an exchange's to check.
    pub fn check_orders(opens: &[&Self], chain: &ChainId) -> Vec<Result<(), Decline>> {
        let unsigned = Self::check_unsigned_orders(opens, chain);
        let sound = opens.iter().zip(&unsigned).filter(|(_, verdict)| verdict.is_ok());
        let orders = Vec::from_iter(sound.map(|(open, _)| &open.signed));
        let mut signed = SignedStandingOrder::each_is_signed(&orders, chain).into_iter();
        let confirm = |verdict: Result<(), BadTicket>| {
            verdict?;
            let is_signed = signed.next() == Some(true);
            is_signed.then_some(()).ok_or(BadTicket::from(Breach::Unsigned).into())
        };
        unsigned.into_iter().map(confirm).collect()
    }

    /// [`Self::check`] without the signatures. Returns the move, which it has executed.
    pub fn check_unsigned(&self, rules: &Rules) -> Result<Option<CheckedAction>, Decline> {
        Self::check_each_unsigned(&[self], rules).remove(0)
    }

    /// [`Self::check_unsigned`] for each, with the moves' hashes in vector lanes.
    pub fn check_each_unsigned(
        opens: &[&Self],
        rules: &Rules,
    ) -> Vec<Result<Option<CheckedAction>, Decline>> {
        let orders = Self::check_unsigned_orders(opens, &rules.chain);
        let orders = orders.into_iter().map(|verdict| Ok(verdict?)).collect();
        Self::check_moves(opens, orders, |moves| Action::execute_all(moves, rules))
    }

    /// Nothing checks a pin again at a fill, and a fill under a false one could not be proven (rule L16).
    fn check_unsigned_orders(opens: &[&Self], chain: &ChainId) -> Vec<Result<(), BadTicket>> {
        let check = |(open, note): (&&Self, Commitment)| {
            open.check_order(chain)?;
            let is_for_note = open.signed.order.pin.is_none_or(|pin| pin == note);
            is_for_note.then_some(()).ok_or(Breach::Unsigned.into())
        };
        opens.iter().zip(Self::first_notes(opens)).map(check).collect()
    }

    /// The commitment of each one's first note.
    fn first_notes(opens: &[&Self]) -> Vec<Commitment> {
        let steps = Step::of_each(opens.iter().map(|open| open.signed.order.head));
        let notes = steps.iter().zip(opens).map(|(step, open)| (step.id, open.balances));
        Step::commitments(&Vec::from_iter(notes))
    }

    /// Runs `check` once, on the moves of all whose `orders` have passed.
    fn check_moves(
        opens: &[&Self],
        orders: Vec<Result<(), Decline>>,
        check: impl FnOnce(Vec<Action>) -> Vec<Result<CheckedAction, Breach>>,
    ) -> Vec<Result<Option<CheckedAction>, Decline>> {
        let moves = opens.iter().zip(orders).map(|(open, order)| order.and(open.plain_move()));
        let moves = Vec::from_iter(moves);
        let moving = opens.iter().zip(&moves).filter(|(_, action)| matches!(action, Ok(Some(_))));
        let notes = Self::first_notes(&Vec::from_iter(moving.map(|(open, _)| *open)));
        let actions = moves.iter().flatten().flatten().copied().cloned().collect();
        let mut checked = check(actions).into_iter().zip(notes);
        let confirm = |(open, action): (&&Self, Result<Option<&Action>, Decline>)| {
            let Some(_) = action? else { return Ok(None) };
            let (action, note) = checked.next().expect("each move was checked");
            let action = action.map_err(|breach| Decline::Move(breach.into()))?;
            open.is_funded_by(&action, note)
                .then_some(Some(action))
                .ok_or(BadTicket::Mismatched.into())
        };
        opens.iter().zip(moves).map(confirm).collect()
    }

    fn plain_move(&self) -> Result<Option<&Action>, Decline> {
        let Some(FundingMove::Plain(action)) = &self.funding_move else { return Ok(None) };
        action.check_submittable().map_err(|breach| Decline::Move(breach.into()))?;
        Ok(Some(action))
    }

    fn check_order(&self, chain: &ChainId) -> Result<(), BadTicket> {
        let (ticket, order) = (&self.ticket, &self.signed.order);
        ticket.check()?;
        order.check()?;
        self.signed.signature.schnorr().ok_or(Breach::Unsigned)?;
        let terms = ticket.terms(&self.balances, order.terms.give_slot, order.terms.get_slot)?;
        let is_bound = order.ticket == ticket.hash(chain)
            && order.head.posted_key() == ticket.note
            && order.terms == terms;
        is_bound.then_some(()).ok_or(BadTicket::Mismatched)
    }

    /// `commitment` is that of the order's first note.
    fn is_funded_by(&self, action: &CheckedAction, commitment: Commitment) -> bool {
        let legs = action.posted().legs();
        // A successor can have the key of a note that the move spends, and is then born spent.
        let makes_note = legs.iter().any(|leg| leg.commitment == commitment)
            && legs.iter().all(|leg| leg.key != self.ticket.note);
        makes_note && action.posted().withdrawal().is_none()
    }
}

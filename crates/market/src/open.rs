//! The message that places an order.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    Action, Balances, Breach, ChainId, CheckedAction, Commitment, PublicKey, Rules,
    SignedStandingOrder, Step, TicketHash,
};

use crate::{BadTicket, Blind, Decline, FundingMove, MoveKey, Side, Ticket, sale_room};

/// It announces a blind, where an order with none has the 0 or 1 of its optional move.
const BLIND_MARK: u8 = 2;

/// Makes a row, or gets the outcome that its id already has. Nothing in it has been checked.
#[derive(Clone)]
pub struct Open {
    pub ticket: Ticket,
    pub signed: SignedStandingOrder,
    /// What the order's first note holds.
    pub balances: Balances,
    /// It unmasks the name of that note in the ticket.
    pub blind: Option<Blind>,
    /// A swap that makes that note. It takes effect only if the row opens.
    pub funding_move: Option<FundingMove>,
}

/// Where an order's funds are.
pub struct Funding {
    /// The commitment of its first note.
    pub note: Commitment,
    /// The move that makes that note, which has been executed.
    pub action: Option<Arc<CheckedAction>>,
}

impl Open {
    /// The hash that the order signs. It is the ticket's only once that has been checked.
    pub fn ticket_hash(&self) -> TicketHash {
        self.signed.order.ticket
    }

    /// The key or name that its ticket gives for the first fill to post.
    pub fn note_name(&self) -> PublicKey {
        self.blind.map_or(self.ticket.note, |blind| blind.applied_to(&self.ticket.note))
    }

    /// The most fills that its signature allows.
    pub fn fills_max(&self) -> u32 {
        self.signed.order.last_step.saturating_sub(self.signed.order.first_step())
    }

    /// Whether its note has the [`sale_room`], if it is a sale. Earlier logs have orders that lack it,
    /// so only the sequencers' leader asks.
    pub fn has_room(&self) -> bool {
        let terms = &self.signed.order.terms;
        let held = self.balances.slot(terms.get_slot).amount;
        self.ticket.order.side == Side::Buy
            || held.checked_add(sale_room(terms.price.get)).is_some()
    }

    /// A copy with its move decrypted. `None` if it has no sealed move.
    pub(crate) fn unseal_move(&self, key: &MoveKey) -> Result<Option<Self>, Decline> {
        let Some(FundingMove::Sealed(sealed)) = &self.funding_move else { return Ok(None) };
        let action = key.open_move(sealed).map_err(|breach| Decline::Move(breach.into()))?;
        Ok(Some(Self { funding_move: Some(action.into()), signed: self.signed.clone(), ..*self }))
    }

    /// Checks all that needs no state, signatures included (rule M3). It passes over a sealed move.
    pub fn check(&self, rules: &Rules) -> Result<(), Decline> {
        Self::check_each(&[self], rules).remove(0)
    }

    /// [`Self::check`] for each, at a fraction of the cost.
    pub fn check_each(opens: &[&Self], rules: &Rules) -> Vec<Result<(), Decline>> {
        let orders = Self::check_unsigned_orders(opens, &rules.chain);
        let moves = Self::execute_moves(opens, &orders, rules);
        let (moves, signed) =
            CheckedAction::confirm_beside(moves, &Self::sound_orders(opens, &orders), rules);
        let (mut moves, mut signed) = (moves.into_iter(), signed.into_iter());
        let verdict = |(open, order): (&&Self, Result<Commitment, BadTicket>)| {
            let funded = order.map(|note| open.take_move(note, rules, &mut moves));
            let order = confirm(order, &mut signed);
            // No proof from before the sixth rules could cover a fill under a pin.
            if open.signed.order.pin.is_some() && !rules.version.has_pins() {
                return Err(BadTicket::from(Breach::LineTooNew).into());
            }
            order.and(funded?.map(drop))
        };
        opens.iter().zip(orders).map(verdict).collect()
    }

    /// [`Self::check_each`] without the moves, which are not an exchange's to check.
    pub fn check_orders(opens: &[&Self], chain: &ChainId) -> Vec<Result<(), Decline>> {
        let orders = Self::check_unsigned_orders(opens, chain);
        let sound = Self::sound_orders(opens, &orders);
        let mut signed = SignedStandingOrder::each_is_signed(&sound, chain).into_iter();
        orders.into_iter().map(|order| confirm(order, &mut signed)).collect()
    }

    /// [`Self::check`] without the signatures.
    pub fn check_unsigned(&self, rules: &Rules) -> Result<Funding, Decline> {
        Self::check_each_unsigned(&[self], rules).remove(0)
    }

    /// [`Self::check_unsigned`] for each, with the hashes in vector lanes.
    pub fn check_each_unsigned(opens: &[&Self], rules: &Rules) -> Vec<Result<Funding, Decline>> {
        let orders = Self::check_unsigned_orders(opens, &rules.chain);
        let mut moves = Self::execute_moves(opens, &orders, rules).into_iter();
        opens
            .iter()
            .zip(orders)
            .map(|(open, note)| open.take_move(note?, rules, &mut moves))
            .collect()
    }

    /// Gives the commitment of each one's first note. Nothing checks a pin again at a fill, and a
    /// fill under a false one could not be proven (rule L16).
    fn check_unsigned_orders(
        opens: &[&Self],
        chain: &ChainId,
    ) -> Vec<Result<Commitment, BadTicket>> {
        let steps = Step::of_each(opens.iter().map(|open| open.signed.order.head));
        let notes = steps.iter().zip(opens).map(|(step, open)| (step.id, open.balances));
        let notes = Step::commitments(&Vec::from_iter(notes));
        let check = |((open, step), note): ((&&Self, &Step), Commitment)| {
            open.check_order(step, chain)?;
            let is_for_note = open.signed.order.pin.is_none_or(|pin| pin == note);
            is_for_note.then_some(note).ok_or(Breach::Unsigned.into())
        };
        opens.iter().zip(&steps).zip(notes).map(check).collect()
    }

    fn sound_orders<'a>(
        opens: &[&'a Self],
        orders: &[Result<Commitment, BadTicket>],
    ) -> Vec<&'a SignedStandingOrder> {
        sound(opens, orders).map(|open| &open.signed).collect()
    }

    /// The moves of all whose `orders` have passed, for [`Self::take_move`].
    fn execute_moves(
        opens: &[&Self],
        orders: &[Result<Commitment, BadTicket>],
        rules: &Rules,
    ) -> Vec<Result<CheckedAction, Breach>> {
        let moves = sound(opens, orders).filter_map(|open| open.plain_move().ok()?);
        Action::execute_all(moves.cloned().collect(), rules)
    }

    /// Takes the next of `moves`, if it has one that was executed.
    fn take_move(
        &self,
        note: Commitment,
        rules: &Rules,
        moves: &mut impl Iterator<Item = Result<CheckedAction, Breach>>,
    ) -> Result<Funding, Decline> {
        let Some(signed) = self.plain_move()? else { return Ok(Funding { note, action: None }) };
        let action = moves.next().expect("each move was executed");
        let action = action.map_err(|breach| Decline::Move(breach.into()))?;
        match self.is_funded_by(&action, note) {
            true => Ok(Funding { note, action: Some(Arc::new(action)) }),
            // Under a lower fee it executes, and makes another note.
            false if !signed.is_made_for(rules.fee) => {
                Err(Decline::Move(Breach::FeeChanged.into()))
            }
            false => Err(BadTicket::Mismatched.into()),
        }
    }

    fn plain_move(&self) -> Result<Option<&Action>, Decline> {
        let Some(FundingMove::Plain(action)) = &self.funding_move else { return Ok(None) };
        action.check_submittable().map_err(|breach| Decline::Move(breach.into()))?;
        Ok(Some(action))
    }

    fn check_order(&self, first: &Step, chain: &ChainId) -> Result<(), BadTicket> {
        let (ticket, order) = (&self.ticket, &self.signed.order);
        ticket.check()?;
        order.check()?;
        self.signed.signature.schnorr().ok_or(Breach::Unsigned)?;
        let terms = ticket.terms(&self.balances, order.terms.give_slot, order.terms.get_slot)?;
        let is_bound = order.ticket == ticket.hash(chain)
            && first.posted_key == self.note_name()
            && order.terms == terms;
        is_bound.then_some(()).ok_or(BadTicket::Mismatched)
    }

    /// `commitment` is that of the order's first note.
    fn is_funded_by(&self, action: &CheckedAction, commitment: Commitment) -> bool {
        let legs = action.posted().legs();
        // A successor can have the key of a note that the move spends, and is then born spent.
        let makes_note = legs.iter().any(|leg| leg.commitment == commitment)
            && legs.iter().all(|leg| leg.key != self.note_name());
        makes_note && action.posted().withdrawal().is_none()
    }

    /// Writes all but the ticket.
    pub(crate) fn write_rest(&self, writer: &mut impl Write) -> io::Result<()> {
        (&self.signed, self.balances).serialize(writer)?;
        self.blind.iter().try_for_each(|blind| (BLIND_MARK, blind).serialize(writer))?;
        self.funding_move.serialize(writer)
    }

    pub(crate) fn read_rest(ticket: Ticket, reader: &mut impl Read) -> io::Result<Self> {
        let (signed, balances, next) = BorshDeserialize::deserialize_reader(reader)?;
        let (blind, funding_move) = match next {
            BLIND_MARK => {
                (Some(Blind::deserialize_reader(reader)?), Option::deserialize_reader(reader)?)
            }
            _ => (None, Option::deserialize_reader(&mut [next].chain(reader))?),
        };
        Ok(Self { ticket, signed, balances, blind, funding_move })
    }
}

impl BorshSerialize for Open {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.ticket.serialize(writer)?;
        self.write_rest(writer)
    }
}

impl BorshDeserialize for Open {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_rest(Ticket::deserialize_reader(reader)?, reader)
    }
}

/// Those whose `orders` have passed.
fn sound<'a>(
    opens: &[&'a Open],
    orders: &[Result<Commitment, BadTicket>],
) -> impl Iterator<Item = &'a Open> {
    opens.iter().zip(orders).filter(|(_, order)| order.is_ok()).map(|(open, _)| *open)
}

/// An `order` that has passed so far takes the next of `signed`.
fn confirm(
    order: Result<Commitment, BadTicket>,
    signed: &mut impl Iterator<Item = bool>,
) -> Result<(), Decline> {
    order?;
    (signed.next() == Some(true)).then_some(()).ok_or(BadTicket::from(Breach::Unsigned).into())
}

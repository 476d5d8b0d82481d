//! Seals orders for the sequencers, so that an exchange learns nothing of their notes (journal/sealed-orders.md).

use std::sync::Arc;

use rand::RngExt;
use veil_market::{Blind, Open, OrderId, Row, SentOpen};
use veil_protocol::{Action, Breach, Salt, hash_of};

use super::state::Desk;

impl Desk {
    /// The secret that masks the note's name in the ticket of the order with this `salt`. The salt
    /// depends on that name, so no two names get one mask.
    pub(super) fn blind(&self, id: OrderId, salt: Salt) -> Blind {
        Blind(hash_of("veil/desk/blind", &(&self.seed, self.chain_id(), id, salt)))
    }

    /// Gives the row its note's true name. That of a stranger's row comes out as noise.
    pub(super) fn unmask(&self, row: &mut Row) {
        if row.ticket.masks_note() {
            row.ticket.note = self.blind(row.ticket.id, row.salt).applied_to(&row.ticket.note);
        }
    }

    /// What the exchange gets of an order and the move that makes its note.
    pub(super) fn seal(&mut self, open: Open, action: Option<Action>) -> Result<SentOpen, Breach> {
        let move_key = self.chain.move_key.ok_or(Breach::BadSeal);
        if !self.chain.seals_orders() {
            let seal = |action| move_key?.seal_action(&action).ok_or(Breach::BadSeal);
            let funding_move = action.map(seal).transpose()?.map(Into::into);
            return Ok(Arc::new(Open { funding_move, ..open }).into());
        }
        let name = (open.ticket.exchange, move_key?.0);
        if !self.agreed_keys.contains_key(&name) {
            // Every start agrees the same key, which the sequencers may still have. Each exchange
            // sees another, and knows the trader already.
            let material = hash_of("veil/desk/seal", &(&self.seed, self.chain_id(), name));
            self.agreed_keys.insert(name, move_key?.agree(&material).ok_or(Breach::BadSeal)?);
        }
        let open = Open { funding_move: action.map(Into::into), ..open };
        Ok(SentOpen::sealed(&open, &self.agreed_keys[&name], self.rng.random()))
    }
}

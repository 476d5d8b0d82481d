//! Paying on a chain that has standing orders and lacks the sixth rules.
//!
//! There a signature holds whatever its note's balances are, and gives all that is above its floor.
//! A split's new note has a ceiling and starts empty, so no history can make it hold more.

use veil_protocol::{Fill, Height, Nullifier};

use super::exact::{Drafted, Exact};
use super::{Draft, Prepared, Purse, PurseError, Ticket, need_of, random_keys};
use crate::{OwnedNote, Rollup};

impl Purse {
    /// For an owner whose notes may come from orders' fills.
    pub(crate) fn knowing_finality(mut self, is_final: impl Fn(&Nullifier) -> bool) -> Self {
        let notes = self.notes().iter().map(OwnedNote::nullifier);
        self.unsettled = notes.filter(|note| !is_final(note)).collect();
        self
    }

    /// [`Self::spend_one`], from a new split if the operator could otherwise make the leg give more.
    pub(super) fn spend_no_more(
        &mut self,
        rollup: &Rollup,
        exact: Exact,
        expiry: Height,
    ) -> Result<Prepared<(Ticket, Draft, Fill)>, PurseError> {
        let direct = self.spend_one(rollup, exact, expiry)?;
        let (ticket, Draft { order, .. }, _) = &direct.then;
        let moved = direct.moves.iter().flat_map(|action| action.spends.iter().copied());
        let is_exposed = order.pin.is_none()
            && rollup.takes_orders()
            && moved.chain([order.head.nullifier()]).any(|note| self.unsettled.contains(&note));
        if !is_exposed {
            return Ok(direct);
        }
        self.take_back_all(direct.moves.iter().map(|unsent| unsent.ticket).chain([*ticket]));

        let Prepared { mut moves, then: (split, key) } =
            self.split_off(rollup, need_of(&exact), (random_keys(rollup), None), expiry)?;
        moves.push(split);
        let note = self.notes().iter().find(|note| note.key() == key).expect("the split made it");
        let Drafted { draft, fill, successor } = (exact.draft(&self.seed, rollup, note))
            .inspect_err(|_| self.take_back_all(moves.iter().map(|unsent| unsent.ticket)))?;
        Ok(Prepared { moves, then: (self.ahead.spend([(key, successor)]), draft, fill) })
    }
}

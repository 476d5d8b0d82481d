//! Taking over a request that a quoter began. Whatever it left undone, a command then does as for any rerun.

use std::collections::HashSet;

use veil_protocol::Nullifier;

use super::immediate::{Immediates, Signing};
use super::{Effect, Intent, Request};
use crate::wallet::orders::Tracked;
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Mark, OwnedNote};

impl Wallet {
    /// Turns the running intent, whose file is written, into the quoter's with its id, if there is one.
    pub(super) fn adopt_immediate(&mut self) -> Result<bool, Error> {
        let intent = self.intent();
        let is_blank = intent.conclusion.is_none()
            && intent.attempts.is_empty()
            && !self.is_awaited(intent)
            && !self.has_acted(intent);
        let Some(id) = intent.id.clone().filter(|id| is_blank && self.quoter_may_have_run(id))
        else {
            return Ok(false);
        };
        let Some((signing, conclusion)) =
            Immediates::of(&self.vault, self.rollup().chain()).find(&id)?
        else {
            return Ok(false);
        };
        let Signing { request, mut order, batch, cost, .. } = signing;
        let mut intent =
            Intent { cost, ..Intent::new(intent.name.clone(), Some(id), Request::Place(request)) };
        match conclusion {
            Some(conclusion) => intent.conclusion = Some(conclusion.map(Effect::Placed)),
            None => {
                intent.attempts.push(order.id);
                self.count_settled_fills(&mut order, batch)?;
                self.state.orders.retain(|known| known.id != order.id);
                self.state.orders.push(order);
            }
        }
        *self.intent_mut() = intent;
        self.save().map(|()| true)
    }

    /// The exchange may have forgotten them. A catch-up finds those that have not settled.
    fn count_settled_fills(&self, order: &mut Tracked, batch: u64) -> Result<(), Error> {
        let (trades, closed) =
            (self.own_trades_since(batch)?, self.closed_since(|it| it.batch < Some(batch))?);
        let legs = closed.iter().flat_map(|it| &it.receipt).flat_map(|it| &it.promise.legs);
        let spent: HashSet<_> =
            legs.map(|leg| leg.nullifier).chain(closed.iter().map(|it| it.event.id)).collect();
        for &[note, successor] in order.chains.concat().array_windows() {
            if let Some(swap) = trades.get(&note)
                && (self.settled.holds(&successor) || spent.contains(&successor))
            {
                let entry = closed.iter().find(|it| it.event.id == note);
                order.count_fill(note, *swap, entry.and_then(|it| it.receipt.as_ref()));
            }
        }
        Ok(())
    }

    /// Adds what a quoter has signed for immediate orders to what an exit must get ahead of.
    pub(in crate::wallet) fn cover_immediates(&mut self, view: &View) -> Result<(), Error> {
        let held = self.settled.notes().map(|found| &found.note).chain(view.notes());
        let passed = self.state.receipted.iter().map(|held| held.event.id);
        let live: HashSet<Nullifier> = held.map(OwnedNote::nullifier).chain(passed).collect();
        let (height, signatures) =
            (view.ledger.finalized.rollup.height, &mut self.state.signatures);
        let cover = |Signing { order, key, salt, .. }| {
            let (notes, expiry) = (order.chains.concat(), order.terms.expiry);
            if expiry >= height && notes.iter().any(|note| live.contains(note)) {
                signatures.add_chain(key, salt, (notes.len() - 1, Mark::Immediate), expiry);
            }
        };
        let stored = Immediates::of(&self.vault, self.connection.rollup.chain());
        self.state.immediates_covered = stored.each_after(self.state.immediates_covered, cover)?;
        Ok(())
    }
}

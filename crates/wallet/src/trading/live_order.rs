//! An order that has been signed, and the note that its fills move along.

use veil_api::exchange::{Chain, Fill, Flaw, Kind, LimitOrder, OrderId, Rate, Repricing};
use veil_api::ledger::ScanLeg;
use veil_protocol::{Fee, NoteKeys, Nullifier, Seed};

use crate::chain::sign_links;
use crate::{GenuineReceipt, Mark, OwnedNote, Rollup};

/// An order that is, or may be, on a book.
pub struct LiveOrder {
    /// The owner's name for it at the exchange.
    pub id: OrderId,
    /// With the worst price that it may trade at.
    pub signed: LimitOrder,
    /// As the fills that have been followed leave it.
    pub note: OwnedNote,
    /// The most times that it can fill.
    pub links: usize,
    /// How many fills have been followed.
    pub fills: u32,
    /// The base units that they traded.
    pub filled: u64,
    revision: u64,
    /// The keys of the note after each link.
    successors: Vec<NoteKeys>,
}

/// One fill, as the owner's note shows it. The exchange's own figures count for nothing.
pub struct Followed {
    /// The note that it spent.
    pub spent: Nullifier,
    /// In the base asset.
    pub size: u64,
    /// In the quote asset.
    pub value: u64,
    /// This side's share.
    pub fee: Fee,
    /// What the ledger will show of this side.
    pub leg: ScanLeg,
}

impl LiveOrder {
    /// Signs `order` on `note`, to fill up to `links` times. The chain is for the exchange. One that
    /// never takes is signed as a quote.
    pub fn sign(
        seed: &Seed,
        rollup: &Rollup,
        note: &OwnedNote,
        id: OrderId,
        order: LimitOrder,
        links: usize,
    ) -> Result<(Self, Chain), Flaw> {
        let mark = if order.kind == Kind::PostOnly { Mark::Quote } else { Mark::ordering(&order) };
        let (chain, successors) = sign_links(seed, rollup, note, order, (links, mark))?;
        let note = note.clone();
        Ok((
            Self { id, signed: order, note, links, fills: 0, filled: 0, revision: 0, successors },
            chain,
        ))
    }

    /// The note that its last link makes.
    pub fn last_note(&self) -> Option<Nullifier> {
        self.successors.last().map(|keys| Nullifier::of_key(&keys.key()))
    }

    /// The request that moves it to `price`. Send these in the order in which they are made.
    pub fn reprice(&mut self, price: Rate) -> Repricing {
        self.revision += 1;
        Repricing { id: self.id, revision: self.revision, price }
    }

    /// Moves on to the note after `fill`, whose receipt is `receipt`. After `None`, which means that
    /// it is not this order's next, nothing has changed.
    pub fn follow(
        &mut self,
        seed: &Seed,
        rollup: &Rollup,
        receipt: &GenuineReceipt,
        fill: &Fill,
    ) -> Option<Followed> {
        let (leg, spent) = (ScanLeg::from(&fill.leg), self.note.nullifier());
        let (keys, before) =
            (self.successors.get(self.fills as usize).cloned(), &self.note.balances);
        let (note, change) =
            OwnedNote::expected_successor(seed, rollup.chain(), before, &leg, keys).filter(
                |_| leg.key == self.note.key() && receipt.promises(&spent, &leg.commitment),
            )?;
        let (size, value) = self.signed.side.give_and_get(change.give, change.get);
        (self.note, self.fills) = (note, self.fills + 1);
        self.filled = self.filled.saturating_add(size);
        Some(Followed { spent, size, value, fee: change.fee, leg })
    }
}

//! The immediate orders that are under way, and the spare notes that they take turns on. It does no I/O.

use std::collections::{HashMap, HashSet};

use tokio::sync::watch;
use veil_api::exchange::{LimitOrder, OrderId};
use veil_protocol::Nullifier;

use crate::{LiveOrder, NotePool, OrderFill, OwnedNote, Rollup};

#[derive(Default)]
pub(super) struct Takings {
    pool: NotePool,
    /// How often the wallet has taken the notes back. One that was lent before then does not return.
    recalls: u64,
    /// How many notes are lent.
    lent: watch::Sender<usize>,
    pub orders: HashMap<OrderId, Taking>,
    /// Those whose last event is yet to come, which may be after their answer.
    pub unended: HashSet<OrderId>,
}

pub(super) struct Taking {
    pub order: LiveOrder,
    /// Every note that it can spend or make.
    pub notes: Vec<Nullifier>,
    pub fills: watch::Sender<Vec<OrderFill>>,
}

/// A note that one order has to itself.
pub(super) struct Loan {
    pub note: OwnedNote,
    recalls: u64,
}

impl Takings {
    pub fn lend(&mut self, rollup: &Rollup, order: &LimitOrder, links: usize) -> Option<Loan> {
        let note = self.pool.lend(rollup, order, links)?;
        self.lent.send_replace(self.pool.lent().len());
        Some(Loan { note, recalls: self.recalls })
    }

    /// `now` is what has become of the note, if that is certain.
    pub fn give_back(&mut self, loan: &Loan, now: Option<OwnedNote>) {
        self.pool.give_back(&loan.note.balances, now.filter(|_| loan.recalls == self.recalls));
        self.lent.send_replace(self.pool.lent().len());
    }

    /// How many lent notes hold what `order` gives, if one of them could back it.
    pub fn worth_waiting_for(&self, order: &LimitOrder) -> Option<usize> {
        let holds =
            |held: &&veil_protocol::Balances| held.held().any(|it| it.asset == order.assets().0);
        self.pool.would_do(order).then(|| self.pool.lent().iter().filter(holds).count())
    }

    pub fn watch_loans(&self) -> watch::Receiver<usize> {
        self.lent.subscribe()
    }

    pub fn stock(&mut self, notes: Vec<OwnedNote>) {
        notes.into_iter().for_each(|note| self.pool.add(note));
    }

    /// Events have been lost, and with them perhaps the last of orders that have their answers.
    pub fn forget_unended(&mut self) {
        self.unended.retain(|order| self.orders.contains_key(order));
    }

    pub fn recall(&mut self) {
        self.pool.drain();
        self.recalls += 1;
    }
}

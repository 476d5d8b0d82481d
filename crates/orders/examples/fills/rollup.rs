//! The work that a sequencer's core does beside the table's.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use veil_index::HashIndex;
use veil_market::RowId;
use veil_orders::testing::MemoryRollup;
use veil_orders::{EndedRow, FinalRow, Outcome, Rollup, Trade};
use veil_protocol::{CheckedAction, Commitment, Height, Nullifier, Promise, Refusal, Rules};

/// A sequencer keeps about this many in memory.
const RECENT_NULLIFIERS: usize = 200_000;

#[derive(Default)]
pub struct Indexes {
    /// It gives only the rules, the height and the tokens.
    chain: MemoryRollup,
    live: HashIndex<Commitment>,
    notes: u64,
    spent: HashIndex<Nullifier>,
    recent: VecDeque<Nullifier>,
    trades: Vec<Arc<Trade>>,
    outcomes: Vec<(RowId, Outcome)>,
}

impl Indexes {
    pub fn create(&mut self, note: Commitment) {
        self.live.insert(note, self.notes);
        self.notes += 1;
    }

    /// Drops the oldest nullifiers.
    pub fn tidy(&mut self) {
        while self.recent.len() > RECENT_NULLIFIERS + 128 {
            self.spent.prefetch(self.recent.range(..128));
            self.recent.drain(..128).for_each(|nullifier| _ = self.spent.remove(&nullifier));
        }
    }

    /// Frees what a sequencer gives to another thread.
    pub fn hand_over(&mut self) {
        self.trades.clear();
        self.outcomes.clear();
    }
}

impl Rollup for Indexes {
    fn rules(&self) -> &Rules {
        self.chain.rules()
    }

    fn height(&self) -> Height {
        self.chain.height()
    }

    fn decimals(&self) -> &[u8] {
        self.chain.decimals()
    }

    fn is_live(&self, note: &Commitment) -> io::Result<bool> {
        Ok(self.live.get(note).is_some())
    }

    fn is_spent(&self, nullifier: &Nullifier) -> io::Result<bool> {
        Ok(self.spent.get(nullifier).is_some())
    }

    fn refusal_of(&self, _: &CheckedAction) -> io::Result<Option<Refusal>> {
        unreachable!("this traffic has no moves")
    }

    fn place_move(&mut self, _: &Arc<CheckedAction>) -> io::Result<Promise> {
        unreachable!("this traffic has no moves")
    }

    fn place_trade(&mut self, trade: &Arc<Trade>) -> io::Result<Promise> {
        let legs = trade.legs.iter().map(|leg| (leg.nullifier(), leg.successor()));
        let promise = Promise::of_legs(0, 0, self.height(), self.notes, legs);
        for leg in &trade.legs {
            assert!(self.spent.insert(leg.nullifier(), self.notes).is_none());
            self.recent.push_back(leg.nullifier());
            self.live.remove(&leg.input()).expect("the input is live");
            self.create(leg.successor());
        }
        self.trades.push(trade.clone());
        Ok(promise)
    }

    fn remember(&mut self, id: RowId, outcome: Outcome) {
        self.outcomes.push((id, outcome));
    }

    fn recall(&self, _: &RowId) -> io::Result<Option<Outcome>> {
        Ok(None)
    }

    fn keep_row(&mut self, row: EndedRow) {
        std::hint::black_box(row);
    }

    fn recall_row(&self, _: &RowId, _: &RowId) -> io::Result<Option<FinalRow>> {
        Ok(None)
    }

    fn prefetch(&self, notes: &[Commitment], nullifiers: &[Nullifier]) {
        self.live.prefetch(notes.iter());
        self.spent.prefetch(nullifiers.iter());
    }
}

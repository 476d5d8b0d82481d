//! Runs the order table on the live notes, the nullifiers and the open batch.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use veil_market::RowId;
use veil_orders::{Applied, FinalRow, Input, Outcome, Prepared, Rollup, Trade};
use veil_protocol::{
    BATCH_ACTIONS_MAX, CheckedAction, Commitment, Height, Nullifier, Promise, Refusal, Rules,
};

use super::OrderingState;
use super::batched::Batched;
use super::orders::Orders;
use super::table_entry::CommittedEntry;
use super::transcript::Transcript;
use crate::history::Probe;

/// The most exits that the table is told of in one entry.
const ENTRY_EXITS_MAX: usize = 1024;

impl OrderingState {
    /// Adds to `entry` the exits that the table has not heard of, and applies it.
    pub fn apply_to_table(
        &mut self,
        entry: &mut CommittedEntry,
    ) -> io::Result<(Applied, Transcript)> {
        // A batch that fills up takes the inbox, and an exit there could spend a note whose fill is
        // judged and not yet placed. So the inbox goes first whenever this entry could fill the batch.
        let actions_max: usize = entry.inputs.iter().map(Prepared::actions_max).sum();
        let could_fill = self.state.open.actions.len() + actions_max >= BATCH_ACTIONS_MAX;
        if could_fill && !self.state.inbox.is_empty() {
            self.next_batch()?;
        }

        let Orders { table, record, ids, rows, decimals, genesis_tokens } = &mut self.orders;
        let exited = record.exited.drain(..record.exited.len().min(ENTRY_EXITS_MAX));
        entry.inputs.extend(exited.map(|key| Prepared::from(Input::Exited(key))));
        if let Some(has_lost) = entry.break_has_lost {
            record.break_index = Some(entry.index);
            if has_lost {
                record.given_up = self.state.lineage.given_up;
                self.state.heights.orders_ended_at = Some(self.state.height);
            }
        }
        ids.trim();
        rows.trim();
        let listed = &self.state.charter.listed;
        if decimals.len() != *genesis_tokens + listed.len() {
            let first = decimals[..*genesis_tokens].iter().copied();
            *decimals = first.chain(listed.iter().map(|token| token.decimals)).collect();
        }

        let transcript = Transcript::new(self.rules, self.state.height, decimals.clone());
        let mut table = table.take().expect("the table is between entries");
        let mut rollup = Recorder { ordering: self, transcript, ahead: RefCell::default() };
        let applied = table.apply(&mut rollup, entry.time, &entry.inputs);
        let transcript = rollup.transcript;
        if entry.sets_rules {
            self.orders.record.rules_set_at = table.moment().time;
        }
        self.orders.table = Some(table);
        Ok((applied?, transcript))
    }
}

/// Answers the table from the ordering state, and writes each answer down.
struct Recorder<'a> {
    ordering: &'a mut OrderingState,
    transcript: Transcript,
    ahead: RefCell<LookedUp>,
}

/// What the stored sets said of the next few commands, which were looked up together.
#[derive(Default)]
struct LookedUp {
    probes: HashMap<Nullifier, Probe>,
    unstored_ids: HashSet<RowId>,
}

impl Recorder<'_> {
    fn has_spent(&self, nullifier: &Nullifier) -> io::Result<bool> {
        let probe = self.ahead.borrow().probes.get(nullifier).copied().unwrap_or_default();
        Ok(self.ordering.spent.index_of(nullifier, probe)?.is_some())
    }

    fn find_refusal(&self, action: &CheckedAction) -> io::Result<Option<Refusal>> {
        for (leg, spend) in (0..).zip(action.spends()) {
            if self.has_spent(&spend.nullifier)? {
                return Ok(Some(Refusal::Spent { leg }));
            }
        }
        let action = crate::parcel::Prepared::new(action.clone(), &mut std::iter::empty());
        let missing = self.ordering.missing_input(&action, |_| false)?;
        Ok(self.ordering.bar(&action).or(missing.map(|(leg, _)| Refusal::UnknownNote { leg })))
    }

    fn place(
        &mut self,
        action: Batched,
        legs: impl Iterator<Item = (Nullifier, Option<Commitment>, Commitment)> + Clone,
    ) -> io::Result<Promise> {
        let at = self.ordering.place(action, legs.clone())?;
        let promised = legs.map(|(nullifier, _, successor)| (nullifier, successor));
        Ok(Promise::of_legs(at.batch, at.index, at.height, at.position, promised))
    }
}

impl Rollup for Recorder<'_> {
    fn rules(&self) -> &Rules {
        &self.transcript.rules
    }

    fn height(&self) -> Height {
        self.transcript.height
    }

    fn decimals(&self) -> &[u8] {
        &self.transcript.decimals
    }

    fn is_live(&self, note: &Commitment) -> io::Result<bool> {
        Ok(self.transcript.flags.record(self.ordering.position_of(note)?.is_some()))
    }

    fn is_spent(&self, nullifier: &Nullifier) -> io::Result<bool> {
        Ok(self.transcript.flags.record(self.has_spent(nullifier)?))
    }

    fn refusal_of(&self, action: &CheckedAction) -> io::Result<Option<Refusal>> {
        Ok(self.transcript.refusals.record(self.find_refusal(action)?))
    }

    fn place_move(&mut self, action: &Arc<CheckedAction>) -> io::Result<Promise> {
        let legs = action.spends().iter().zip(action.posted().legs());
        let legs = legs.map(|(spend, leg)| (spend.nullifier, spend.input, leg.commitment));
        let promise = self.place(Batched::Action(action.clone()), legs)?;
        Ok(self.transcript.promises.record(promise))
    }

    fn place_trade(&mut self, trade: &Arc<Trade>) -> io::Result<Promise> {
        let legs =
            trade.legs.iter().map(|leg| (leg.nullifier(), Some(leg.input()), leg.successor()));
        let promise = self.place(Batched::Fill(trade.clone(), self.transcript.rules), legs)?;
        Ok(self.transcript.promises.record(promise))
    }

    fn remember(&mut self, id: RowId, outcome: Outcome) {
        self.ordering.orders.ids.insert(id, outcome.0);
    }

    fn recall(&self, id: &RowId) -> io::Result<Option<Outcome>> {
        let is_unstored = self.ahead.borrow().unstored_ids.contains(id);
        Ok(self
            .transcript
            .outcomes
            .record(self.ordering.orders.ids.get(id, is_unstored)?.map(Outcome)))
    }

    fn keep_row(&mut self, key: RowId, row: FinalRow) {
        self.ordering.orders.rows.insert(key, row);
    }

    fn recall_row(&self, key: &RowId) -> io::Result<Option<FinalRow>> {
        Ok(self.transcript.rows.record(self.ordering.orders.rows.get(key, false)?))
    }

    fn prefetch(&self, notes: &[Commitment], nullifiers: &[Nullifier], ids: &[RowId]) {
        self.ordering.prefetch(notes.iter());
        self.ordering.spent.prefetch(nullifiers.iter());
        let LookedUp { probes, unstored_ids } = &mut *self.ahead.borrow_mut();
        probes.clear();
        probes.extend(
            nullifiers.iter().copied().zip(self.ordering.spent.history.probe_all(nullifiers)),
        );
        unstored_ids.clear();
        unstored_ids.reserve(ids.len());
        unstored_ids.extend(self.ordering.orders.ids.unstored_among(ids));
    }
}

//! Runs the order table on the live notes, the nullifiers and the open batch.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use veil_market::RowId;
use veil_orders::{Applied, EndedRow, FinalRow, Input, Outcome, Prepared, Rollup, Trade};
use veil_protocol::{
    BATCH_ACTIONS_MAX, CheckedAction, Commitment, Height, Nullifier, Promise, Refusal, Rules,
};

use super::OrderingState;
use super::batched::Batched;
use super::looked_up::LookedUp;
use super::orders::Orders;
use super::table_entry::CommittedEntry;

/// The most exits that the table is told of in one entry.
const ENTRY_EXITS_MAX: usize = 1024;

/// What an entry leaves for the clerk to store.
#[derive(Default)]
pub struct ToFile {
    pub ids: Vec<(RowId, Outcome)>,
    pub rows: Vec<EndedRow>,
}

impl OrderingState {
    /// Adds to `entry` the exits that the table has not heard of, and applies it.
    pub fn apply_to_table(&mut self, entry: &mut CommittedEntry) -> io::Result<(Applied, ToFile)> {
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
        let looked_up = std::mem::take(&mut entry.looked_up);
        ids.trim(looked_up.stored_ids);
        rows.trim(rows.stored.count());
        let listed = &self.state.charter.listed;
        if decimals.len() != *genesis_tokens + listed.len() {
            let first = decimals[..*genesis_tokens].iter().copied();
            *decimals = first.chain(listed.iter().map(|token| token.decimals)).collect();
        }

        let mut table = table.take().expect("the table is between entries");
        let mut rollup =
            EntryRollup { ordering: self, looked_up: looked_up.into(), to_file: ToFile::default() };
        let applied = table.apply(&mut rollup, entry.time, &entry.inputs);
        let to_file = rollup.to_file;
        if entry.sets_rules {
            self.orders.record.rules_set_at = table.moment().time;
        }
        self.orders.table = Some(table);
        Ok((applied?, to_file))
    }
}

/// The ordering state, as the table sees it during one entry.
struct EntryRollup<'a> {
    ordering: &'a mut OrderingState,
    looked_up: RefCell<LookedUp>,
    to_file: ToFile,
}

impl EntryRollup<'_> {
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

impl Rollup for EntryRollup<'_> {
    fn rules(&self) -> &Rules {
        &self.ordering.rules
    }

    fn height(&self) -> Height {
        self.ordering.state.height
    }

    fn decimals(&self) -> &[u8] {
        &self.ordering.orders.decimals
    }

    fn is_live(&self, note: &Commitment) -> io::Result<bool> {
        Ok(self.ordering.position_of(note)?.is_some())
    }

    fn is_spent(&self, nullifier: &Nullifier) -> io::Result<bool> {
        let probe = self.looked_up.borrow().probes.get(nullifier).copied().unwrap_or_default();
        Ok(self.ordering.spent.index_of(nullifier, probe)?.is_some())
    }

    fn refusal_of(&self, action: &CheckedAction) -> io::Result<Option<Refusal>> {
        for (leg, spend) in (0..).zip(action.spends()) {
            if self.is_spent(&spend.nullifier)? {
                return Ok(Some(Refusal::Spent { leg }));
            }
        }
        let action = crate::parcel::Prepared::new(action.clone(), &mut std::iter::empty());
        let missing = self.ordering.missing_input(&action, |_| false)?;
        Ok(self.ordering.bar(&action).or(missing.map(|(leg, _)| Refusal::UnknownNote { leg })))
    }

    fn place_move(&mut self, action: &Arc<CheckedAction>) -> io::Result<Promise> {
        let legs = action.spends().iter().zip(action.posted().legs());
        let legs = legs.map(|(spend, leg)| (spend.nullifier, spend.input, leg.commitment));
        self.place(Batched::Action(action.clone()), legs)
    }

    fn place_trade(&mut self, trade: &Arc<Trade>) -> io::Result<Promise> {
        let legs =
            trade.legs.iter().map(|leg| (leg.nullifier(), Some(leg.input()), leg.successor()));
        self.place(Batched::Fill(trade.clone(), self.ordering.rules), legs)
    }

    fn remember(&mut self, id: RowId, outcome: Outcome) {
        self.ordering.orders.ids.insert(id, outcome);
        self.to_file.ids.push((id, outcome));
    }

    fn recall(&self, id: &RowId) -> io::Result<Option<Outcome>> {
        let ids = &self.ordering.orders.ids;
        match ids.in_memory(id) {
            Some(outcome) => Ok(Some(*outcome)),
            None if self.looked_up.borrow().absent_ids.contains(id) => Ok(None),
            None => Ok(ids.on_disk(id)?.map(Outcome)),
        }
    }

    fn keep_row(&mut self, row: EndedRow) {
        self.ordering.orders.rows.insert(row.id(), row.clone());
        self.to_file.rows.push(row);
    }

    fn recall_row(&self, id: &RowId, key: &RowId) -> io::Result<Option<FinalRow>> {
        let rows = &self.ordering.orders.rows;
        match rows.in_memory(id).map(EndedRow::masked) {
            Some((own_key, row)) if own_key == *key => Ok(Some(row)),
            _ => rows.on_disk(key),
        }
    }

    fn prefetch(&self, notes: &[Commitment], nullifiers: &[Nullifier]) {
        let spent = &self.ordering.spent;
        self.ordering.prefetch(notes.iter());
        spent.prefetch(nullifiers.iter());
        self.looked_up.borrow_mut().probe(nullifiers.iter().copied(), &spent.history);
    }
}

//! The order table's part of the ordering state.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Era, Time};
use veil_orders::{EndedRow, FINAL_ROW_BYTES, Limits, Outcome, Table};
use veil_protocol::{Genesis, Height, Nullifier};

use super::ended_ids::EndedIds;

/// The table, and what only it needs.
pub struct Orders {
    /// It is taken out only while it applies an entry.
    pub(super) table: Option<Box<Table>>,
    pub record: TableRecord,
    pub(super) ids: EndedIds<Outcome>,
    pub(super) rows: EndedIds<EndedRow, FINAL_ROW_BYTES>,
    /// Those of the tokens of genesis, and then of those listed since.
    pub(super) decimals: Arc<[u8]>,
    pub(super) genesis_tokens: usize,
}

/// What the log keeps about the table, outside it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct TableRecord {
    /// The index of the entry that began the era.
    pub break_index: Option<u64>,
    /// The latest `given_up` of the lineage for which the rows were ended.
    pub given_up: Height,
    /// The time of the last entry that set a market's rules.
    pub rules_set_at: Time,
    /// The held keys that exits have reached, and that the table has yet to be told of.
    pub exited: VecDeque<Nullifier>,
}

/// That of a log with no entry for the table yet. Its first leader begins an era.
pub fn empty_table() -> Table {
    Table::new(Era(0), Limits::default())
}

impl Orders {
    pub fn new(
        table: Table,
        record: TableRecord,
        ids: EndedIds<Outcome>,
        rows: EndedIds<EndedRow, FINAL_ROW_BYTES>,
        genesis: &Genesis,
    ) -> Self {
        let decimals = genesis.tokens.iter().map(|token| token.decimals).collect();
        let genesis_tokens = genesis.tokens.len();
        Self { table: Some(Box::new(table)), record, ids, rows, decimals, genesis_tokens }
    }

    pub fn table(&self) -> &Table {
        self.table.as_ref().expect("the table is between entries")
    }

    /// Rule M14. An exit or a closure has spent a note under `key`.
    pub(super) fn note_exit(&mut self, key: Nullifier) {
        if self.table().holds_key(&key) {
            self.record.exited.push_back(key);
        }
    }
}

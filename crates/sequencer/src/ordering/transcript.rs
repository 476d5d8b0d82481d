//! What the ordering state told the table during one entry. With it, a copy of the table follows the
//! log and needs no notes of its own.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use veil_market::RowId;
use veil_orders::{FinalRow, Outcome, Rollup, Trade};
use veil_protocol::{CheckedAction, Commitment, Height, Nullifier, Promise, Refusal, Rules};

pub struct Transcript {
    pub(super) rules: Rules,
    pub(super) height: Height,
    pub(super) decimals: Arc<[u8]>,
    pub(super) flags: Answers<bool>,
    pub(super) promises: Answers<Promise>,
    pub(super) refusals: Answers<Option<Refusal>>,
    pub(super) outcomes: Answers<Option<Outcome>>,
    pub(super) rows: Answers<Option<FinalRow>>,
    /// The copy of the table adds each id that it ends, and each row that it keeps.
    pub ended: Vec<(RowId, Outcome)>,
    pub kept: Vec<(RowId, FinalRow)>,
}

/// The answers of one type, in order.
pub(super) struct Answers<T>(RefCell<VecDeque<T>>);

impl<T: Clone> Answers<T> {
    pub fn record(&self, answer: T) -> T {
        self.0.borrow_mut().push_back(answer.clone());
        answer
    }

    fn repeat(&self) -> io::Result<T> {
        let answer = self.0.borrow_mut().pop_front();
        answer.ok_or_else(|| io::Error::other("the two copies of the order table differ"))
    }
}

impl Transcript {
    pub(super) fn new(rules: Rules, height: Height, decimals: Arc<[u8]>) -> Self {
        Self {
            rules,
            height,
            decimals,
            flags: Answers(RefCell::default()),
            promises: Answers(RefCell::default()),
            refusals: Answers(RefCell::default()),
            outcomes: Answers(RefCell::default()),
            rows: Answers(RefCell::default()),
            ended: Vec::new(),
            kept: Vec::new(),
        }
    }
}

impl Rollup for Transcript {
    fn rules(&self) -> &Rules {
        &self.rules
    }

    fn height(&self) -> Height {
        self.height
    }

    fn decimals(&self) -> &[u8] {
        &self.decimals
    }

    fn is_live(&self, _: &Commitment) -> io::Result<bool> {
        self.flags.repeat()
    }

    fn is_spent(&self, _: &Nullifier) -> io::Result<bool> {
        self.flags.repeat()
    }

    fn refusal_of(&self, _: &CheckedAction) -> io::Result<Option<Refusal>> {
        self.refusals.repeat()
    }

    fn place_move(&mut self, _: &Arc<CheckedAction>) -> io::Result<Promise> {
        self.promises.repeat()
    }

    fn place_trade(&mut self, _: &Arc<Trade>) -> io::Result<Promise> {
        self.promises.repeat()
    }

    fn remember(&mut self, id: RowId, outcome: Outcome) {
        self.ended.push((id, outcome));
    }

    fn recall(&self, _: &RowId) -> io::Result<Option<Outcome>> {
        self.outcomes.repeat()
    }

    fn keep_row(&mut self, key: RowId, row: FinalRow) {
        self.kept.push((key, row));
    }

    fn recall_row(&self, _: &RowId) -> io::Result<Option<FinalRow>> {
        self.rows.repeat()
    }
}

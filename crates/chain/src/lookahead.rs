//! Starts the checks of groups before their block is made.

use std::collections::BTreeMap;

use veil_protocol::Height;

use crate::rollup::Rollup;
use crate::{Call, ChainState, Hash, Place, Refusal, Transaction, Verifier};

/// Runs ahead of the chain on the assumption that every proof is good, and starts their checks.
///
/// A batch's successor state needs no proof, so this is how a chain of groups is checked in
/// parallel. It decides nothing: a wrong guess only wastes work.
pub struct Lookahead {
    rollup: Rollup,
    /// Pieces that came too early, by the batch that they wait for, with their ids.
    early: BTreeMap<(Wait, Hash), Transaction>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wait {
    /// The piece waits until this batch is the next to settle.
    Turn(u64),
    Data(u64),
}

impl Lookahead {
    pub fn new(state: &ChainState) -> Self {
        Self { rollup: state.rollup.clone(), early: BTreeMap::new() }
    }

    /// Takes in the operator's pieces, in any order. Whatever is of no use is ignored.
    pub fn offer(&mut self, transaction: &Transaction, verifier: &Verifier) {
        if !verifier.checks_ahead() {
            return;
        }
        let mut due = vec![transaction.clone()];
        while let Some(transaction) = due.pop() {
            let Some(over) = self.take(transaction, verifier) else { continue };
            let waiting = (over, Hash([0; 32]))..=(over, Hash([u8::MAX; 32]));
            due.extend(self.early.extract_if(waiting, |_, _| true).map(|(_, early)| early));
        }
    }

    /// Returns the wait that the piece may have ended.
    fn take(&mut self, transaction: Transaction, verifier: &Verifier) -> Option<Wait> {
        let batch = transaction.piece()?.batch;
        if batch < self.rollup.state.batches {
            return None;
        }
        let (mut rollup, nowhere) = (self.rollup.clone(), Place { height: 0, index: 0 });
        let wait = match rollup.receive(transaction.call(), nowhere, Height::MAX) {
            Ok(None) => {
                self.rollup = rollup;
                return matches!(transaction.call(), Call::Data(_)).then_some(Wait::Data(batch));
            }
            Ok(Some(candidate)) => {
                rollup.advance_to(&candidate.statements.last()?.next);
                self.rollup = rollup;
                verifier.start(candidate);
                return Some(Wait::Turn(self.rollup.state.batches));
            }
            Err(Refusal::BatchAhead { .. }) => Wait::Turn(batch),
            Err(Refusal::DataMissing { batch }) => Wait::Data(batch),
            Err(_) => return None,
        };
        self.early.insert((wait, transaction.id()), transaction);
        None
    }
}

//! All that the table needs of the rest of a sequencer.

use std::io;
use std::sync::Arc;

use veil_market::RowId;
use veil_protocol::{CheckedAction, Commitment, Height, Nullifier, Promise, Refusal, Rules};

use crate::{EndedRow, FinalRow, Outcome, Trade};

/// The live notes, the nullifiers, the open batch and the ids on disk.
///
/// Every answer must follow from the log alone, or replicas would disagree. While the table applies
/// an entry, nothing else may change them. In particular, a batch that fills up meanwhile must leave
/// the inbox for later, since an exit could spend a note whose fill is judged and not yet placed.
///
/// An error means that a disk has failed, and the replica must stop.
pub trait Rollup {
    /// Those of the open batch.
    fn rules(&self) -> &Rules;

    /// No batch that takes an action now has a greater height.
    fn height(&self) -> Height;

    /// Those of each token, by its number. Tokens are only ever added.
    fn decimals(&self) -> &[u8];

    fn is_live(&self, note: &Commitment) -> io::Result<bool>;

    fn is_spent(&self, nullifier: &Nullifier) -> io::Result<bool>;

    /// Why `action` cannot be placed now, if it cannot. The table looks for holds itself.
    fn refusal_of(&self, action: &CheckedAction) -> io::Result<Option<Refusal>>;

    /// Puts an action that has no refusal into the open batch.
    fn place_move(&mut self, action: &Arc<CheckedAction>) -> io::Result<Promise>;

    /// Puts a trade into the open batch. Its inputs are live, and its nullifiers are not spent.
    fn place_trade(&mut self, trade: &Arc<Trade>) -> io::Result<Promise>;

    /// Keeps the outcome of an id that is not remembered. [`Self::recall`] must find it from now on.
    fn remember(&mut self, id: RowId, outcome: Outcome);

    fn recall(&self, id: &RowId) -> io::Result<Option<Outcome>>;

    /// Keeps the row of a remembered id, whose key is new. It must be found from now on.
    fn keep_row(&mut self, row: EndedRow);

    /// The row of `id` that has this `key`. See [`EndedRow::masked`].
    fn recall_row(&self, id: &RowId, key: &RowId) -> io::Result<Option<FinalRow>>;

    /// Says what will soon be asked about, so that the look-ups can wait for memory or the disk side by side.
    /// No answer may depend on it.
    fn prefetch(&self, _notes: &[Commitment], _nullifiers: &[Nullifier]) {}
}

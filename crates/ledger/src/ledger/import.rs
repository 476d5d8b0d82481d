//! Taking final blocks that this state has lost, from an export.

use std::io;

use veil_chain::export::Refused;
use veil_chain::{BadBlock, Block};
use veil_protocol::Height;

use super::Ledger;

/// Why a block cannot be taken.
#[derive(Debug, thiserror::Error)]
pub enum Misfit {
    #[error(
        "this replica has another final block {0}, as when a ledger has run on since it was \
         restored; restore its backup again or empty its data directory, and import before it starts"
    )]
    Diverged(Height),
    #[error("block {0} of the export is invalid: {1}")]
    Invalid(Height, BadBlock),
}

impl Ledger {
    /// Makes `block` final after checking all of it, or confirms that it is. Give the blocks in order,
    /// and then call [`Self::end_import`].
    pub fn import(&mut self, block: &Block) -> io::Result<Result<(), Misfit>> {
        let height = block.header.height;
        if let Some(own) = self.archive.header(height)? {
            return Ok(if own == block.header { Ok(()) } else { Err(Misfit::Diverged(height)) });
        }
        if self.recent.front().is_none_or(|next| *next.state.header() != block.header) {
            let mut state = self.finalized.clone();
            let effects = match state.replay(block, &self.verifier) {
                Ok(effects) => effects,
                Err(flaw) => return Ok(Err(Misfit::Invalid(height, flaw))),
            };
            self.forget_unfinal();
            self.close_full_volume()?;
            let stored = self.archive.stage(block.header.clone(), &effects.transactions)?;
            self.push(state, stored, effects);
            self.controls.settings.limits = block.header.limits;
            self.controls.reorgs = self.controls.reorgs.max(block.header.fork);
        }
        self.controls.revision += 1;
        self.finalize_oldest(true).map(Ok)
    }

    /// The head was at `height` before the import, and as in a reorg it never goes back.
    ///
    /// Returns whether any of the `refusals`, which only an export from before the seventh rules has, is new.
    pub fn end_import(&mut self, height: Height, refusals: Vec<Refused>) -> io::Result<bool> {
        let is_open = |((sender, nonce, _), _): &Refused| *nonce >= self.finalized.nonce(sender);
        let is_any_new = self.barred.import(refusals.into_iter().filter(is_open));
        // One may have been waiting when the backup was made.
        self.pool.retain(|waiting| self.barred.get(waiting).is_none());
        while self.head().header().height < height {
            self.extend()?;
        }
        Ok(is_any_new)
    }

    /// The export went another way, and has whichever of these transactions took effect.
    fn forget_unfinal(&mut self) {
        let (undone, waiting) = (std::mem::take(&mut self.recent), std::mem::take(&mut self.pool));
        let shown = undone.iter().flat_map(|block| &block.transactions).chain(waiting.iter());
        self.dropped.add(shown.map(|signed| &**signed), &self.finalized);
        self.included.undo_above(self.finalized.header().height);
        self.refused.undo_above(self.finalized.header().height);
    }
}
